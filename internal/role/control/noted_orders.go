package control

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// notesTimeout is how long a recovery waits for the cold store.
const notesTimeout = 5 * time.Second

func (l *leader) noteLoop() {
	for l.leads() && l.takeNotes() != nil {
		sched.Sleep(l.rt, chorePause)
	}
}

// takeNotes takes back the orders that a store has noted in the cold store, if they are in doubt and this leader has yet to do so.
func (l *leader) takeNotes() error {
	view := l.view()
	if l.notesTaken.Load() || len(view.Unheard()) == 0 || view.Settings.ColdURL == "" {
		return nil
	}
	reports := l.fresh(downAfter)
	maps.DeleteFunc(reports, func(_ string, r *cluster.Report) bool {
		return !r.Has(cluster.Store) || r.Position.Incarnation != view.Incarnation
	})
	if len(reports) == 0 {
		return errUnheard
	}
	store := reports[slices.Sorted(maps.Keys(reports))[l.rt.Rand()%uint64(len(reports))]]
	notes, err := rpc.CallJSON[[]cluster.Bequest](l.agent.Endpoint, store.Addr, rpc.KindNotedOrders, notesTimeout, view.Incarnation)
	for i := 0; i < len(notes) && err == nil; i++ {
		err = l.amend(func(d *draft) error { return d.inheritNote(notes[i]) })
	}
	if err == nil {
		l.notesTaken.Store(true)
	}
	return err
}

// inheritNote drafts those orders of a note that an older bequest, which a node may yet bring, cannot undo.
func (d *draft) inheritNote(b cluster.Bequest) error {
	var latest cluster.Node
	for _, n := range d.view.Nodes {
		if b.After(n.Told()) && n.Told().After(latest.Told()) {
			latest = n
		}
	}
	if !latest.MayKnowMore() {
		return nil
	}
	d.revise()
	b.Revision = min(b.Revision, latest.Told().Revision) // The revisions of two recoveries from one view overlap.
	d.inheritRevocations(&b)
	d.changeEdits(editlog.Inherit(d.view, b.Edits))
	return d.inheritSettings(&b.Settings, latest.Overruled)
}
