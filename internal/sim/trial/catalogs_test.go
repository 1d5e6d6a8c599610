package trial

import (
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// cataloguer is the state machine of a data replica.
type cataloguer interface {
	Catalog() *catalog.Catalog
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
	for _, h := range t.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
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
