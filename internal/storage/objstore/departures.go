package objstore

import (
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A store on an old disk may look for its notes in a bucket that the cluster has left. So that bucket gets an empty object, named by a
// revision of the view that has the move. The name has no site, since the old disk may start at another.

func departurePrefix(clusterID string) string { return "wattshed-left-" + clusterID + "-" }

func noteDeparture(b bucket.Bucket, clusterID string, revision uint64) error {
	return b.Put(departurePrefix(clusterID)+strconv.FormatUint(revision, 10), strings.NewReader(""), 0)
}

// LastDeparture returns the highest revision that such an object names, or 0 if none is news to a view of a node at a site.
//
// A copy of the cluster that takes a bucket of its own leaves one too. But a move counts only once it is also in the record of orders
// here, which each site keeps by itself. So a view that was made at this site need heed only the moves of that record.
func LastDeparture(rt sched.Runtime, b bucket.Bucket, view *cluster.View, site uint64) (last uint64, _ error) {
	prefix := departurePrefix(view.Cluster)
	err := b.List(prefix, func(name string, _ int64) error {
		// Format 4 left other names with the same prefix.
		if revision, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); err == nil {
			last = max(last, revision)
		}
		return nil
	})
	if err != nil || last <= view.Revision || view.Record.Site != site {
		return last, err
	}
	for req := (cluster.RecordRequest{Cluster: view.Cluster, Site: site, After: view.Record.Last}); ; {
		page, err := readOrders(rt, b, &req, pageOrders)
		if err != nil || slices.ContainsFunc(page.Entries, func(o cluster.Order) bool { return o.MovesFrom != "" || o.Unknown }) {
			return last, err
		}
		if !page.More {
			return 0, nil
		}
		req.After = page.Entries[len(page.Entries)-1].Slot
	}
}
