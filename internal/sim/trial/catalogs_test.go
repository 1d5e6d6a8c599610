package trial

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// cataloguer is the state machine of a data replica.
type cataloguer interface {
	Catalog() *catalog.Catalog
	Leading() bool
	SealedSnapshot() (objstore.Snapshot, error)
}

// watched is a machine that the trial has seen. It is looked at once more after its end, since it may have answered just before.
type watched struct {
	cataloguer
	host  *host
	group timeline.GroupID
}

// expiries has, for each group, the time below which some replica has applied the expiry of its points.
type expiries map[timeline.GroupID]int64

// observeCatalogs returns the expiries so far.
func (t *trial) observeCatalogs() expiries {
	var running []watched
	for _, h := range cmp.Or(t.heir, t.site).where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
		for _, r := range h.node.Host.Replicas() {
			if m, ok := r.Machine().(cataloguer); ok {
				running = append(running, watched{m, h, r.Group})
			}
		}
	}
	expired := expiries{}
	maps.Copy(expired, t.expired)
	for _, w := range slices.Concat(t.watched, running) {
		expired[w.group] = max(expired[w.group], w.Catalog().RetainedFrom)
	}
	t.watched, t.expired = running, expired
	return expired
}

// auditCatalogs audits each leader whose catalog has changed since the last call.
func (t *trial) auditCatalogs() {
	var led []*catalog.Catalog
	t.observeCatalogs()
	for _, w := range t.watched {
		if c := w.Catalog(); w.Leading() && t.heir == nil { // An heir has a timeline of its own.
			if led = append(led, c); !slices.Contains(t.audited, c) {
				w.host.spawn(func() { t.check(w.host.Name, t.auditCatalog(w)) })
			}
		}
	}
	t.audited = led
}

// auditCatalog requires that each row of sealed time lies in a partition of its group, and that the catalog's counts equal a scan.
// A replica that cannot be read breaks no promise.
func (t *trial) auditCatalog(w watched) (broken error) {
	if w.host.node.Agent.View().Edits.LastDelete > w.Catalog().Erased {
		return nil // The snapshot would commit a delete for the store, which must do that by itself.
	}
	snap, err := w.SealedSnapshot()
	if err == nil {
		defer snap.Release()
		broken = t.auditSnapshot(snap, w.group)
	}
	return broken
}

func (t *trial) auditSnapshot(snap objstore.Snapshot, group timeline.GroupID) (broken error) {
	c := snap.Catalog()
	sel := point.Selector{From: c.Below, To: c.Sealed, Skip: point.AllFields}
	var all, onTime, least, most int64
	late, lateErr := snap.CountLate(sel.From, sel.To, nil)
	hidden, hiddenErr := snap.CountHidden(sel.From, sel.To, nil)
	whole := errors.Join(lateErr, hiddenErr, block.Each(snap.ScanOnTime(sel), func(s *point.Series) error {
		onTime += int64(len(s.Times))
		return nil
	}), block.Each(snap.Scan(point.Selector{From: c.Below, To: math.MaxInt64, Skip: point.AllFields}), func(s *point.Series) error {
		if int(s.Partition) > len(t.history.partitions) {
			t.observeViews()
		}
		for _, at := range s.Times {
			if at < c.Sealed {
				all++
			}
			if p, e := t.history.partitions[s.Partition-1], (entry{identity: identity{string(s.Meter), at}}); p.Group != group || !owns(p, &e) {
				broken = fmt.Errorf("misplaced: group %d has %v under partition %d, of group %d", group, e.identity, p.ID, p.Group)
			}
		}
		return nil
	})) == nil
	for _, b := range c.Blocks {
		if b.From < c.Sealed {
			most += b.Points
		}
		if b.To <= c.Sealed && !b.Uncounted {
			least += b.Points
		}
	}
	if whole {
		t.counts["catalogs audited"]++
		if onTime < least || onTime > most || all+hidden != onTime+late {
			return fmt.Errorf("diverged: group %d counts %d to %d points in blocks, %d late and %d erased, and scans find %d in blocks and %d in all",
				group, least, most, late, hidden, onTime, all)
		}
	}
	return broken
}

// retention says whether an answer may have a point, and whether it must.
type retention func(meter string, at int64) (may, must bool)

// retentionOf judges an answer that has just ended, given the expiries at its start. It begins at its RetainedFrom, unless the cold
// retention has been lengthened. It then has just the earlier points that their own groups have not expired.
func (t *trial) retentionOf(answer *query.Answer, before expiries) retention {
	whole, after := max(answer.From, answer.RetainedFrom), t.observeCatalogs()
	if answer.Begins == whole {
		return func(_ string, at int64) (may, must bool) { return at >= whole, at >= whole }
	}
	expired := slices.ContainsFunc(slices.Collect(maps.Values(after)), func(below int64) bool { return below >= whole })
	if !t.lengthened || !expired || answer.Begins < answer.From || answer.Begins > whole {
		t.Fail(fmt.Errorf("lost: an answer from %s begins at %s, and is whole from %s", clock(answer.From), clock(answer.Begins), clock(whole)))
	}
	t.counts["answers that began before their retained time"]++
	t.observeViews()
	begins, owners := answer.Begins, slices.Clone(t.history.partitions)
	for i := range t.history.schemes[0].Begins {
		owners[i].From = 0 // A backdated scheme may have taken the time of points that these have expired.
	}
	return func(meter string, at int64) (may, must bool) {
		must = true
		for _, p := range owners {
			if owns(p, &entry{identity: identity{meter, at}}) {
				may, must = may || at >= max(begins, before[p.Group]), must && at >= max(begins, after[p.Group])
			}
		}
		return may || at >= whole, may && must || at >= whole
	}
}
