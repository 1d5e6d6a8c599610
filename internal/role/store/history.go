package store

import (
	"errors"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A store reads historyPagesAtOnce pages of the history of readings at a time, and as many that may wait for the cold store.
const historyPagesAtOnce = 8

var (
	errHistoryBusy  = rpc.Errorf(rpc.Overloaded, "the store is reading too many histories")
	errHistoryWaits = rpc.Errorf(rpc.Overloaded, "the group cannot take salvaged changes yet")
)

func (s *Store) serveHistory() {
	hotTurns, coldTurns := sched.NewSemaphore(s.rt, historyPagesAtOnce), sched.NewSemaphore(s.rt, historyPagesAtOnce)
	s.agent.Endpoint.HandleBlocking(rpc.KindOldValues, leaderCall(s, func(m *machine, call query.HistoryCall) (query.HistoryPage, error) {
		turns := hotTurns
		if call.Probe {
			return m.readHistory(call)
		} else if len(cold.Touched(m.Catalog(), call.Selector())) > 0 {
			turns = coldTurns
		}
		if !turns.Acquire(1, readTimeout) {
			return query.HistoryPage{}, errHistoryBusy
		}
		defer turns.Release(1)
		return m.readHistory(call)
	}))
	s.agent.Endpoint.HandleBlocking(rpc.KindSalvageOld, func(req *rpc.Request) ([]byte, error) {
		m, body, err := s.leading(req)
		if err != nil {
			return nil, err
		}
		changes, err := trail.Decode(body)
		if err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		return nil, m.storeHistory(changes)
	})
}

// readHistory serves a page from both tiers of one snapshot.
func (m *machine) readHistory(call query.HistoryCall) (page query.HistoryPage, _ error) {
	m.awaitCheck()
	if err := m.takeErasures(); err != nil {
		return page, err
	}
	doubts := m.doubts.Load()
	snap, err := m.snapshot()
	if err != nil {
		return page, err
	}
	defer snap.Release()
	source, sel, c := &pageSource{machine: m, snapshot: snap, doubts: doubts}, call.Selector(), snap.catalog
	if err := source.Whole(sel); err != nil || call.Probe {
		return page, err
	}
	// An annex keeps its changes for a while after a segment has taken them.
	hot := snap.History(sel).Where(func(change *trail.Change) bool { return change.Time >= c.Below })
	page, err = call.Serve(source, trail.Merge(snap.tier.History(m.keeper.Readable(c, sel), sel), hot), c.Shows)
	err = m.borrower.blame(err)
	m.keeper.Suspect(err)
	if _, coded := errors.AsType[*rpc.Error](err); err == nil || m.replica.Files.Damage(err) || coded {
		return page, err
	}
	return page, rpc.Errorf(rpc.Failed, "%v", err)
}

// notesFor returns, for each point of an edit, a change with what the comparison cannot tell. It is nil unless the edit keeps history.
func (m *machine) notesFor(points *batch.Points, edit *cluster.Edit) []*trail.Change {
	note := trail.NoteOf(edit)
	if note.Edit == 0 {
		return nil
	}
	notes, gaps := slices.Repeat([]*trail.Change{{Note: note}}, points.Len()), m.gaps()
	uncertain := &trail.Change{Note: note, Uncertain: true}
	for i, time := range points.Times {
		if gaps.Touch(points.Meter(i), point.Span{From: time, To: time + 1}) {
			notes[i] = uncertain
		}
	}
	return notes
}

// gaps returns all of which a read would now say that it is lost or unverified.
func (m *machine) gaps() trail.Gaps {
	view, all := m.store.agent.View(), point.Selector{To: math.MaxInt64}
	source := pageSource{machine: m, doubts: m.doubts.Load(), imported: m.keeper.Health().Imported}
	gaps := slices.DeleteFunc(slices.Concat(source.Doubts(all), view.Doubts(m.replica.Group)), func(d cluster.Doubt) bool { return d.Kind == cluster.Disputed })
	for _, lost := range view.Lost(all) {
		gaps = append(gaps, cluster.Doubt{Keys: lost.Keys, From: lost.From, To: lost.Until})
	}
	return gaps
}

// storeHistory stores those salvaged changes that the group lacks, each beside a new row of its point. Only a leader can.
func (m *machine) storeHistory(changes []*trail.Change) error {
	changes, err := m.lackedAmong(changes)
	if err != nil || len(changes) == 0 {
		return err
	}
	if !m.store.agent.View().HasRoom(m.group()) {
		return recovery.ErrNoRoom
	}
	points := batch.Points{Fields: 1}
	for _, c := range changes {
		points.Add(0, []byte(c.Meter), c.Time, []point.Value{point.Zero}) // The row takes its partition and values from the stored one.
	}
	outcomes, err := m.storeAnyAge(&points, &lateCall{salvaged: true, history: changes})
	if err == nil && slices.ContainsFunc(outcomes, point.Outcome.Retryable) {
		return errHistoryWaits
	}
	return err
}

// lackedAmong returns the changes of hot time that the group does not have. One of cold time is there, or else its point was lost too.
func (m *machine) lackedAmong(changes []*trail.Change) (lacked []*trail.Change, _ error) {
	snap, err := m.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	trail.Sort(changes)
	sel := point.Selector{From: snap.catalog.Below, To: math.MaxInt64}
	for _, c := range changes {
		sel.Meters = append(sel.Meters, c.Meter)
	}
	sel.Meters = slices.Compact(sel.Meters)
	stored := snap.History(sel)
	next, err := stored()
	for _, c := range changes {
		for next != nil && trail.Compare(next, c) < 0 {
			next, err = stored()
		}
		known := next != nil && trail.Compare(next, c) == 0 && next.Covers(c)
		// The open window may still take a point that no replace has reached, and the change then has no row to go with.
		placed := c.Time >= sel.From && snap.catalog.Claims.Of([]byte(c.Meter)).Span().Contains(c.Time)
		if !known && placed && snap.catalog.Shows(c) {
			lacked = append(lacked, c)
		}
	}
	m.damage(err)
	return lacked, m.borrower.blame(err)
}

// StoreHistory implements cold.Group.
func (g coldGroup) StoreHistory(changes []*trail.Change) (bool, error) {
	err := g.storeHistory(changes)
	if errors.Is(err, errHistoryWaits) || errors.Is(err, errLateBusy) || errors.Is(err, recovery.ErrNoRoom) {
		return false, nil
	}
	return err == nil, err
}
