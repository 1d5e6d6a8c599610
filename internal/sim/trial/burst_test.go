package trial

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The burst is more than a store reads at once, of cold data or of any, and less than the routers' memory allows.
func TestABurstOfColdQueriesWaitsItsTurn(test *testing.T) {
	const perRouter = 150
	err := sim.Run(1, func(w *sim.World) {
		t := plainTrial(w, nil)
		t.addHost("", cluster.Router)
		t.addHost("", cluster.Router)
		t.await("becoming whole", formLimit, t.whole)
		routers, old := t.with(cluster.Router), w.Now()
		t.await("taking writes", recoveryLimit, t.writeEverywhere)
		t.settings.HotRetention = t.settings.LateWindow
		t.restoreRetentions()
		w.Sleep(t.settings.HotRetention + t.settings.FeedLag() + 3*t.settings.ColdBucket)

		q := plan.Plan{Scan: point.Selector{Meters: t.meters[:1], From: old - int64(time.Hour), To: w.Now()}}
		read := func(h *host) error {
			answer, err := h.reader.Run(context.Background(), q)
			if err != nil {
				return err
			}
			defer answer.Close()
			if rows, err := answer.Next(); rows == nil || rows.Raw() {
				return errors.Join(err, errors.New("the answer has no summary"))
			}
			return nil
		}
		var failures []error
		start := w.Elapsed()
		_ = sched.Parallel(w, perRouter*len(routers), perRouter*len(routers), func(i int) error {
			h := routers[i%len(routers)]
			if err := t.ask(h, func() error { return read(h) }); err != nil {
				failures = append(failures, err)
			}
			return nil
		})
		test.Log("the burst took", w.Elapsed()-start)
		if len(failures) > 0 {
			test.Errorf("%d queries failed, the first with: %v", len(failures), failures[0])
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}
