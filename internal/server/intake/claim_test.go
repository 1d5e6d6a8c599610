package intake

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/router"
)

// claimingRouter has its first measurement only from some time on.
type claimingRouter struct {
	slowRouter
	claimedAt time.Time
}

func (r *claimingRouter) Claim([]byte, time.Duration) (router.Result, bool) {
	time.Sleep(time.Until(r.claimedAt))
	return router.Result{}, true
}

func TestWritesThatWaitBehindAQuestionToControlAreNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(&claimingRouter{claimedAt: time.Now().Add(2 * time.Second)}, 1)
		var senders sync.WaitGroup
		for range 20 {
			senders.Go(func() {
				if stored, took := send(q, new(Sender), Identity, nil); !stored {
					t.Errorf("a write was refused after %v", took)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		senders.Wait()
	})
}
