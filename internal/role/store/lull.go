package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A lullTeller keeps control's record of a group's cluster.Lull up to date. It looks once in a late window.
type lullTeller struct {
	*machine
	// At the elapsed time lookedAt, the imports and replaces up to the number ended had ended.
	lookedAt time.Duration
	ended    uint64
}

func (t *lullTeller) step() (more bool, _ error) {
	view, group := t.store.agent.View(), t.replica.Group
	now, before, ended := t.store.rt.Elapsed(), t.lookedAt, t.ended
	if !t.Leading() || now < before+view.Settings.LateWindow {
		return false, nil
	}
	t.lookedAt, t.ended = now, endedEdits(view)
	c, told := t.Catalog(), view.LullOf(group)
	if lull := lullOf(view, group, c, ended); lull.Below == 0 || lull.Edit < told.Edit || lull.Below <= told.Below && lull.Edit == told.Edit {
		return false, nil
	}
	// A commit may outlast its edit, and a recovery may bring notices of a lost history.
	if t.store.staging.any(func(p *stagedPiece) bool {
		return p.machine == t.machine && p.stage != pieceEnded && p.id.Edit <= ended
	}) ||
		t.store.tier.Busy(objstore.Folder(view.Cluster, group), before) ||
		t.doubt() != nil || t.recovery.Searching(c) || len(c.Stranded) > 0 || len(t.group().Losses) > 0 {
		return false, nil
	}
	// This changes nothing, and is applied after any rewrite that is still in the log.
	if _, err := t.engine.Editor().Propose(catalog.Edit{Kind: catalog.Erase}); err != nil {
		return false, err
	}
	lull := lullOf(view, group, t.Catalog(), ended)
	lull.RebuiltAt = view.Groups[group].RebuiltAt
	return false, t.store.agent.RecordLull(lull)
}

// endedEdits returns the highest number up to which no edit runs.
func endedEdits(view *cluster.View) uint64 {
	for i := range view.Edits.Records {
		if e := &view.Edits.Records[i]; e.State == cluster.EditRunning {
			return e.Number - 1
		}
	}
	return view.Edits.Last
}

// lullOf returns what a catalog shows. Its Below is the end of one of the group's partitions, so it seldom changes.
func lullOf(view *cluster.View, group timeline.GroupID, c *catalog.Catalog, ended uint64) cluster.Lull {
	lull, below := cluster.Lull{Group: group, Since: c.Below, Edit: ended, Incarnation: view.Incarnation}, c.Below
	for _, a := range c.Annexes {
		below = min(below, a.From)
	}
	for _, p := range view.Timeline.Touching(point.Selector{To: below}) {
		if p.Group == group && p.Until <= below {
			lull.Below = max(lull.Below, p.Until)
		}
	}
	for untaken := range view.Edits.Deletes(c.Erased) {
		lull.Edit = min(lull.Edit, untaken.Number-1)
	}
	for _, n := range c.Notices {
		lull.Since = max(lull.Since, n.Posted+1)
	}
	if c.Erasures.Len() > 0 {
		lull.ErasedBefore = c.Erasures.LastPosted() + 1
	}
	return lull
}
