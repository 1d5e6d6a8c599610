package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A recovery reads the record in the bucket that the survivors know. If they are older than a move of the cold store, and the former
// bucket lacks that move, nothing shows them that the record goes on elsewhere. So after a move no order counts as recorded until the
// former bucket has the move, or every node has it on its disk. Control goes on trying the bucket even then, since a disk may go back.
// A fence that stands alone waits likewise, since its note would be missed too.

// A former bucket may be gone for good, so the pause between attempts doubles up to longestFarewellPause.
const longestFarewellPause = 10 * time.Minute

var errMoveUnknown = rpc.Errorf(rpc.Unavailable, "the cold store has moved, and neither the former bucket nor every node knows of that yet; see `wattshed status`")

// addFarewell drafts that an entry is due in the former bucket, if it is a move.
func (d *draft) addFarewell(o cluster.Order) {
	if o.MovesFrom == "" {
		return
	}
	same := func(f cluster.Farewell) bool { return f.Move.ID == o.ID }
	d.Record.Farewells = append(slices.DeleteFunc(slices.Clone(d.Record.Farewells), same), cluster.Farewell{Move: o, Revision: d.Revision})
}

func (l *leader) farewellLoop() {
	pause, due := chorePause, time.Duration(0)
	for ; l.leads(); sched.Sleep(l.rt, chorePause/4) {
		view := l.view()
		if len(view.Record.Farewells) == 0 || view.Record.MayBeMissed() {
			pause, due = chorePause, min(due, l.rt.Elapsed()+chorePause)
		}
		if len(view.Record.Farewells) == 0 || l.rt.Elapsed() < due {
			continue
		}
		owed := view.Record.Farewells
		_ = sched.Parallel(l.rt, len(owed), len(owed), func(i int) error {
			_ = l.sayFarewell(view, owed[i]) // The next round repeats it, and status shows what orders wait for.
			return nil
		})
		pause, due = min(2*pause, longestFarewellPause), l.rt.Elapsed()+pause
	}
}

// sayFarewell takes one move a step further. It asks the nodes first, since a bucket that is away may be slow to fail.
func (l *leader) sayFarewell(view *cluster.View, f cluster.Farewell) error {
	former := l.recordRequest(view)
	former.URL, former.Nonce, former.LeftAt = f.Move.MovesFrom, 0, f.Revision
	saved := !f.Saved && l.savedByAll(view, f.Revision)
	if !saved {
		if err := l.putEntryBy(former, view, f.Move); err != nil {
			return err
		}
	}
	return l.amend(func(d *draft) error {
		d.revise()
		d.Record.Farewells = slices.Clone(d.Record.Farewells)
		switch i := slices.IndexFunc(d.Record.Farewells, func(due cluster.Farewell) bool { return due.Move.ID == f.Move.ID }); {
		case i < 0:
		case saved:
			d.Record.Farewells[i].Saved = true
		default:
			d.Record.Farewells = slices.Delete(d.Record.Farewells, i, i+1)
		}
		return nil
	})
}

// savedByAll reports whether every node that is not retired has a revision of the view on its disk.
func (l *leader) savedByAll(view *cluster.View, revision uint64) bool {
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return n.Down && isRetired(view, n) })
	if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Down }) {
		return false
	}
	return sched.Parallel(l.rt, len(nodes), gatherWidth, func(i int) error {
		saved, err := rpc.AskJSON[uint64](l.agent.Endpoint, view.Callee(&nodes[i]), rpc.KindSavedView, gatherTimeout, none{})
		if err == nil && saved < revision {
			return errMoveUnknown
		}
		return err
	}) == nil
}

func isRetired(view *cluster.View, n cluster.Node) bool {
	return n.Retiring && !view.HoldsReplica(n.Name)
}

func moveProblems(view *cluster.View) []cluster.Problem {
	var down []string
	for _, n := range view.Nodes {
		if n.Down && !isRetired(view, n) {
			down = append(down, n.Name)
		}
	}
	if len(down) == 0 || !view.Record.MayBeMissed() {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("move_unrecorded", "The cold store has moved, the former bucket takes no note of that, and %s may not know of it. "+
		"Edits, new fields and longer retentions get a 503, since a recovery could forget them. No range leaves a group that has no majority. "+
		"Bring that bucket back, or start or retire what is down.",
		cluster.Named("node", down))}
}
