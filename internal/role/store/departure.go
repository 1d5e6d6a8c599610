package store

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A recovery of control may go back to a former cold URL, and a rebuilt group searches for its history only once. So a cluster
// leaves an empty object in a bucket that it moves away from.

const (
	// The former bucket may be gone for good.
	departureTries = 12
	departurePause = 5 * time.Second
)

// departure writes and looks for that note.
type departure struct {
	agent   *member.Agent
	buckets *objstore.Store
}

// name includes the URL, since the operator copies the note to the next bucket.
func (d departure) name(view *cluster.View, url string) string {
	return fmt.Sprintf("wattshed-left-%s-%x-%016x", view.Cluster, d.agent.Site(), xxhash.Sum64String(url))
}

// found reports whether the orders are in doubt, and the cluster has once left the bucket that its settings name.
func (d departure) found() (bool, error) {
	view := d.agent.View()
	if len(view.Unheard()) == 0 {
		return false, nil
	}
	return objstore.Has(d.buckets.Bucket, d.name(view, view.Settings.ColdURL))
}

func (d departure) run() {
	for view := d.agent.Await(sched.Forever, (*cluster.View).Formed); ; {
		left := view.Settings.ColdURL
		view = d.agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Settings.ColdURL != left })
		if left == "" || view.FormerColdURL != left {
			continue
		}
		for try := 0; try < departureTries && d.note(view) != nil; try++ {
			sched.Sleep(d.agent.Runtime, departurePause)
		}
	}
}

// note also removes the note of the present bucket, to which the cluster may have moved back.
func (d departure) note(view *cluster.View) error {
	stale := d.buckets.Bucket.Delete(d.name(view, view.Settings.ColdURL))
	former, err := d.buckets.OpenOther(view.FormerColdURL)
	if err == nil {
		err = objstore.Recognize(former, view.Cluster, 0)
	}
	if err == nil {
		err = former.Put(d.name(view, view.FormerColdURL), strings.NewReader(""), 0)
	}
	return cmp.Or(err, stale)
}
