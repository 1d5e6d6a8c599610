package api

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAFormWaitsItsTurnWhileQueriesMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queries, r := admit.NewMemory(sched.Real{}, 1<<30, false, true).Queries, httptest.NewRequest(http.MethodPost, "/", nil)
		var progress atomic.Int64
		gate := newFormGate(queries, nil, progress.Load)
		answers := queries.Part("answers", 0, 1)
		taken := answers.Free()
		answers.Charge(admit.Nobody, taken)

		list, large := formCost(2*smallFormBytes), formCost(maxReadFormBytes)
		if began := time.Now(); !gate.take(r, list) || time.Since(began) > 0 {
			t.Error("answers shut out a list of meters")
		}
		if began := time.Now(); gate.take(r, large) || time.Since(began) != formPatience {
			t.Errorf("beside answers that stand still, a large form was not refused after %v", formPatience)
		}
		go func() {
			for range 20 {
				time.Sleep(time.Second)
				progress.Add(1)
			}
			answers.Give(admit.Nobody, taken)
		}()
		if began := time.Now(); !gate.take(r, large) || time.Since(began) != 20*time.Second {
			t.Error("a large form did not wait for answers that move")
		}
		gate.give(r, list)
		if gate.give(r, large); queries.Used() != 0 {
			t.Errorf("%d bytes stay in use", queries.Used())
		}
	})
}
