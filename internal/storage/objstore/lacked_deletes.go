package objstore

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A copy of the cluster's disks from before a delete still has the erased values, and would put them back into the bucket. But the
// bucket has the record of orders of every site, so the copy can find that delete before it uploads.

// LackedDelete is a delete that the bucket records, and that the cluster at Site has neither carried out nor dropped.
type LackedDelete struct {
	Order cluster.Order
	Site  uint64
	// Elsewhere is set if the record is another site's.
	Elsewhere bool
}

func (d *LackedDelete) Error() string {
	return fmt.Sprintf("the bucket records an order that it lacks: %.200s", d.Order.Describe())
}

// FindLackedDelete returns a *LackedDelete if there is one. The bucket's home heeds only its own record, since the others are copies'.
// It also reports whether the site is another than the home, and so may be a copy.
func (t *Store) FindLackedDelete(current func() *cluster.View, site uint64) (away bool, err error) {
	view := current()
	if !view.HasMarkedBucket() {
		return false, nil
	}
	var home uint64
	err = sched.Together(t.Runtime,
		func() error { return t.findDeleteAt(current, site, site, view.Record.Last) },
		func() (err error) { home, err = Home(t.Bucket, view.Cluster); return err },
	)
	if err != nil || home == site {
		return false, err
	}
	others := view.Record.Leaving(site, view.Record.Last)
	if !slices.ContainsFunc(others, func(left cluster.Parting) bool { return left.Site == home }) {
		others = append(slices.Clip(others), cluster.Parting{Site: home})
	}
	return true, sched.Parallel(t.Runtime, len(others), len(others), func(i int) error {
		return t.findDeleteAt(current, site, others[i].Site, others[i].Last)
	})
}

// findDeleteAt looks in one site's record, after a slot.
func (t *Store) findDeleteAt(current func() *cluster.View, own, site, after uint64) error {
	var entries []cluster.Order
	req := cluster.RecordRequest{Cluster: current().Cluster, Site: site, After: after}
	for more := true; more; {
		page, err := readOrders(t.Runtime, t.Bucket.Bucket, &req, pageOrders)
		if err != nil {
			return err
		}
		if entries, more = append(entries, page.Entries...), page.More; more {
			req.After = entries[len(entries)-1].Slot
		}
	}
	view := current() // The cluster's own delete may have begun meanwhile.
	for _, o := range entries {
		deletes := o.Edit != nil && o.Edit.Kind == cluster.EditDelete && !o.VoidedBy(entries)
		passed := site == own && o.Slot <= view.Record.Last
		pending := slices.ContainsFunc(view.Record.Pending, func(p cluster.Order) bool { return site == own && p.ID == o.ID })
		if deletes && !passed && !pending && !view.Edits.Has(o.Edit) {
			return &LackedDelete{Order: o, Site: own, Elsewhere: site != own}
		}
	}
	return nil
}
