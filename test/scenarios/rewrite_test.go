package scenarios_test

import (
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// checkRewrite requires the summaries that a release made to count every point, both before and after the leaders have rewritten them.
func (r *rig) checkRewrite() {
	r.Helper()
	r.checkCounts()
	localtest.Eventually(r.T, func() (err error) {
		for _, store := range r.WithRole(cluster.Store) {
			err = errors.Join(err, localtest.Contains(r.metrics(store.Name), "\nwattshed_cold_untiled_bytes 0\n"))
		}
		return err
	})
	r.checkCounts()
	r.checkReadings()
}

func (r *rig) checkCounts() {
	r.Helper()
	for _, byMeter := range []bool{false, true} {
		rows, err := r.api.Aggregate(r.Context(), client.Query{From: time.Now().Add(-time.Hour), To: time.Now(), Step: 2 * time.Second, ByMeter: byMeter})
		r.must(err)
		count := 0
		for rows.Next() {
			count += int(rows.Row().Count)
		}
		if r.must(rows.Err()); count != len(r.acked) {
			r.Fatalf("the aggregate counts %d of %d points", count, len(r.acked))
		}
	}
}
