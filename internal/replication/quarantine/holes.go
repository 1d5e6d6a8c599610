package quarantine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A hole is a run of entries that a damaged log has lost. An entry's outcome depends on all those before it: without one, a line
// that was refused as a conflict would be stored. So before a copy's log is applied, its holes are filled from the other copies
// of its history. After a hole that none can fill, the lines that the log itself lists as refused are left out.

const (
	// fillPatience is how long a store that is up may take to read its copies through.
	fillPatience = 30 * time.Second
	retryPause   = 200 * time.Millisecond
	fillBytes    = 32 << 20
	fillWidth    = 256
)

// holeRequest asks for the entries that follow one, up to an index.
type holeRequest struct {
	Group timeline.GroupID
	After cluster.Stamp
	Last  uint64
	// Term is that of After, if it is set. Only copies with this RebuiltAt then answer, and the term
	// does for an id that either side's hole hides.
	Term      uint64 `json:",omitempty"`
	RebuiltAt int64  `json:",omitempty"`
}

// continuedBy reports whether a copy has entries that follow the request's.
func (req holeRequest) continuedBy(c *Copy) bool {
	if c.Replica.Group != req.Group || c.End <= req.After.Index || req.Term != 0 && c.Replica.RebuiltAt != req.RebuiltAt {
		return false
	}
	own := c.Lineage.UpTo(req.After.Index).Newest()
	hidden := own.Hidden() || durable.Leadership{ID: req.After.Leadership, Term: req.Term}.Hidden()
	return c.Lineage.Allows(req.After) || hidden && own.Term == req.Term
}

var errEnough = errors.New("no more entries are needed")

// serveHole returns, for each copy that continues req.After, the consecutive entries that follow it.
func (k *Keeper) serveHole(_ string, req holeRequest) (runs [][]wal.Entry, _ error) {
	size := 0
	for _, c := range k.copies() {
		if !req.continuedBy(c) {
			continue
		}
		var run []wal.Entry
		// A copy that cannot be read to the end still gives what it can.
		_ = c.entries(req.After.Index, func(e wal.Entry) error {
			if e.Index != req.After.Index+1+uint64(len(run)) || e.Index > req.Last || size > fillBytes {
				return errEnough
			}
			e.Data, size = bytes.Clone(e.Data), size+len(e.Data)
			run = append(run, e)
			return nil
		})
		runs = append(runs, run)
	}
	return runs, nil
}

// askHole returns the runs that the stores have. It asks them all, since the view does not say which of them keep a copy.
func (k *Keeper) askHole(req holeRequest) [][]wal.Entry {
	view := k.View()
	answers := make([][][]wal.Entry, len(view.Nodes))
	_ = sched.Parallel(k.Runtime, len(view.Nodes), fillWidth, func(i int) error {
		node, deadline := &view.Nodes[i], sched.After(k.Runtime, fillPatience)
		if node.Down {
			deadline = sched.After(k.Runtime, AccountTimeout) // it may just have started
		}
		for node.Has(cluster.Store) && deadline.Left() > 0 {
			runs, err := rpc.CallJSON[[][]wal.Entry](k.Endpoint, node.Addr, rpc.KindHole, deadline.Left(), req)
			if answers[i] = runs; err == nil || k.View().Node(node.Name).Down {
				break
			}
			sched.Sleep(k.Runtime, retryPause)
		}
		return nil
	})
	return slices.Concat(answers...)
}

// between returns the longest run of entries that is known to belong in a hole. term is that of the
// entry before the hole, and next is the entry after it. A run that contains next belongs there. So
// does a run of that term if next has the same term, since no entry is replaced within a term.
func between(term uint64, next wal.Entry, runs [][]wal.Entry) (longest []wal.Entry) {
	for _, run := range runs {
		n := slices.IndexFunc(run, func(e wal.Entry) bool { return same(e, next) })
		if n >= 0 {
			return run[:n]
		}
		n = 0
		for term == next.Term && n < len(run) && run[n].Index < next.Index && run[n].Term == term && run[n].Type != durable.EntryLeadership {
			n++
		}
		if n > len(longest) {
			longest = run[:n]
		}
	}
	return longest
}

// bridge returns entries that belong in a hole across which the lead has moved. It strings runs together until one reaches the term
// of next, which shows that next's leader had them all. The hole follows an entry of a lineage, with some index and term.
func (c *Copy) bridge(lineage durable.Lineage, index, term uint64, next wal.Entry) (found []wal.Entry) {
	for {
		var best []wal.Entry
		for _, run := range c.keeper.askHole(holeRequest{c.Replica.Group, lineage.Stamp(index), next.Index, term, c.Replica.RebuiltAt}) {
			run = slices.DeleteFunc(run, func(e wal.Entry) bool { return e.Term > next.Term }) // Those have replaced next.
			if len(run) == 0 {
				continue
			}
			end := run[len(run)-1]
			contested := end.Index == next.Index && !same(end, next)
			if !contested && (best == nil || cmp.Or(cmp.Compare(end.Term, best[len(best)-1].Term), len(run)-len(best)) > 0) {
				best = run
			}
		}
		if best == nil {
			break
		}
		for _, e := range best {
			index, term, lineage = e.Index, e.Term, lineage.Put(e)
		}
		if found = append(found, best...); term == next.Term {
			return slices.DeleteFunc(found, func(e wal.Entry) bool { return e.Index == next.Index })
		}
	}
	return nil
}

func same(a, b wal.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

// Refusals collects the lines that a log's later entries list as refused, and removes them from its earlier entries.
type Refusals interface {
	// Note is shown each entry, which it must not keep.
	Note(entry []byte)
	// Strike returns an entry without the lines that a later one lists as refused. It may return nothing.
	Strike(index uint64, entry []byte) []byte
}

// striker returns a function that takes the refused lines out of an entry of the copy.
func (c *Copy) striker() (func(wal.Entry) wal.Entry, error) {
	if c.Replica.Group == cluster.ControlGroup || c.keeper.NewRefusals == nil {
		return func(e wal.Entry) wal.Entry { return e }, nil
	}
	refusals := c.keeper.NewRefusals()
	err := c.entries(c.Replica.Checkpoint.Index, func(e wal.Entry) error {
		if e.Type == durable.EntryOrdinary {
			refusals.Note(e.Data)
		}
		return nil
	})
	return func(e wal.Entry) wal.Entry {
		e.Data = refusals.Strike(e.Index, e.Data)
		return e
	}, err
}

// filledEntries is like entries for all that follow the checkpoint, and also passes on the entries of holes that other copies
// have.
func (c *Copy) filledEntries(visit func(wal.Entry) error) error {
	cp := c.Replica.Checkpoint
	index, term, lineage := cp.Index, cp.Term, cp.Lineage
	take := func(e wal.Entry) error {
		index, term, lineage = e.Index, e.Term, lineage.PutPast(index, term, e)
		return visit(e)
	}
	return c.entries(cp.Index, func(next wal.Entry) error {
		for index+1 < next.Index {
			found := between(term, next, c.keeper.askHole(holeRequest{Group: c.Replica.Group, After: lineage.Stamp(index), Last: next.Index}))
			if len(found) == 0 {
				found = c.bridge(lineage, index, term, next)
			}
			if len(found) == 0 {
				break
			}
			for _, e := range found {
				if err := take(e); err != nil {
					return err
				}
			}
		}
		return take(next)
	})
}
