package store

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// callBytes is what a write counts for beside its points.
	callBytes = 4 << 10
	// viewWait is how long a write may wait for this node's view to catch up with the router's.
	viewWait = 700 * time.Millisecond
)

var decoded = sync.Pool{New: func() any { return new(sheet.Call) }}

// A write is a router's call on its way to the log.
type write struct {
	request *rpc.Request
	replica *consensus.Replica
	machine *machine
	body    []byte // the bundles of sheets
	rules   []byte // by which the router read their lines, or nil
	points  *sheet.Call
	// If someLate is set, the points below lateBelow are late. allLate is set if there are no others.
	lateBelow         int64
	someLate, allLate bool
	awaited           bool // it has waited for other nodes, which says nothing of this one
	placed            int  // how many of the points are known to belong to the group
	// denials counts, by a point's place, the former groups of its meter that do not know it.
	denials map[int]int
	known   map[int]bool // some former group does know it
}

// serveWrite proposes the points if all of them belong to the group, and leaves the answer to the log. It works
// on the task that brought the call, which has its bytes in the processor's cache, unless it has to wait.
func (s *Store) serveWrite(req *rpc.Request) {
	w := &write{request: req, points: decoded.Get().(*sheet.Call)}
	rival.Time("transit", req.Age())
	err := s.decode(w)
	if err == nil {
		// No scheme can move late points, so the autopilot is not told of them.
		if w.findLate(s.agent.View()); !w.allLate {
			w.machine.load.count(w.points, s.rt.Rand())
		}
		err = w.place(s.agent.View())
	}
	size, unsure := int64(len(req.Body)+w.points.Size()+callBytes), rpc.CodeOf(err) == rpc.Unsure
	waits := unsure || err == nil && !w.allLate && len(w.questions(s.agent.View())) > 0
	switch {
	case waits && s.checking.Take(admit.Nobody, size, 0):
		s.rt.Go(func() {
			defer s.checking.Give(admit.Nobody, size)
			s.conclude(w, s.await(w))
		})
	case unsure:
		s.conclude(w, rpc.Errorf(rpc.Overloaded, "the store has too many writes waiting"))
	default:
		s.conclude(w, err)
	}
}

// await gets what a write needs from other nodes.
func (s *Store) await(w *write) error {
	w.awaited = true
	err := s.awaitView(w)
	if err == nil {
		s.askFormerGroups(w, w.questions(s.agent.View()))
	}
	return err
}

func (s *Store) decode(w *write) error {
	r, body, err := s.admit(w.request, false)
	if err != nil {
		return err
	}
	m, _ := r.Machine().(*machine)
	if m == nil {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	w.replica, w.machine, w.rules = r, m, groupcall.Rules(w.request.Body)
	return w.read(body)
}

// read takes the write's points from the body of its call.
func (w *write) read(body []byte) error {
	w.body = body
	if err := w.points.Read(body); err != nil {
		return rpc.Errorf(rpc.Invalid, "the batch is malformed: %v", err)
	}
	return nil
}

// conclude proposes a write, or answers it with an error.
func (s *Store) conclude(w *write, err error) {
	view := s.agent.View()
	defer decoded.Put(w.points)
	switch {
	case err != nil:
		w.request.Reply(nil, err)
	case !w.replica.HasRoom():
		w.request.Reply(nil, recovery.ErrNoRoom)
	case w.allLate:
		w.machine.offerLate(&lateCall{call: w.whole(), outcomes: bytes.Repeat([]byte{byte(point.TooOld)}, w.points.Len())}, w.points.Newest)
	default:
		s.offer(w, view)
	}
}

// findLate takes a point for late if the floor has passed it or is due to, so a group whose floor lags closes that time first.
func (w *write) findLate(view *cluster.View) {
	if w.points.Len() > 0 && view.Settings.TakesLate() {
		w.lateBelow = max(w.machine.engine.Floor(), view.DueFloorOf(w.machine.replica.Group))
		w.someLate, w.allLate = w.points.Oldest < w.lateBelow, w.points.Newest < w.lateBelow
	}
}

func (w *write) isLate(i int) bool { return w.someLate && w.points.Times[i] < w.lateBelow }

// whole returns the call of all the write's points, whose answer goes straight to the router. It has no entry yet.
func (w *write) whole() call {
	return call{bundles: w.body, unpacked: w.points.Size(), points: w.points.Len(), from: w.request.From, reply: w.reply}
}

// withEntry returns a call like c, with its entry. That lacks the points at some places, which are answered as Unavailable. It also
// lacks the late ones, which are TooOld, and the parcels that are known to be repeats.
//
// Those are judged here and not in the log, so that holds only if the replica has applied all edits of earlier leaders, and no other
// has led by the time that the entry is committed.
func (w *write) withEntry(c call, refused []int, lead interface{ Leads() (term uint64) }) call {
	m, next, term := w.machine, c, lead.Leads()
	unedited := int64(math.MaxInt64)
	if term != 0 {
		unedited = m.Catalog().EditedUntil
	}
	repeats, fresh := m.replays.sort(w.points, max(m.engine.Floor(), w.lateBelow, unedited))
	var settled []byte // nil, or an outcome for each point, which is Stored for those of the entry
	if next.points = w.points.Len(); len(refused) > 0 || len(repeats) > 0 || w.someLate {
		settled = w.settle(refused, repeats)
		next.points = bytes.Count(settled, []byte{byte(point.Stored)})
	}
	next.entry = w.points.AppendNumbered(entry.Points{}.Encode(), m.engine, settled)
	next.reply = func(encoded []byte, err error) {
		if err == nil && len(repeats) > 0 && lead.Leads() != term {
			err = errLeadMoved
		}
		answer, _ := batch.ReadAnswer(encoded)
		if settled != nil {
			answer.Points, answer.Outcomes = len(settled), fillIn(settled, answer.Outcomes)
			encoded = answer.Append(nil)
		}
		if err == nil {
			m.replays.remember(fresh, answer.Outcomes)
		}
		c.reply(encoded, err)
	}
	return next
}

func (w *write) settle(refused []int, repeats []parcel) []byte {
	outcomes := make([]byte, w.points.Len())
	for _, i := range refused {
		outcomes[i] = byte(point.Unavailable)
	}
	for _, p := range repeats {
		for i := p.from; i < p.to; i++ {
			outcomes[i] = byte(point.Repeat)
		}
	}
	for i := range outcomes {
		if w.isLate(i) {
			outcomes[i] = byte(point.TooOld)
		}
	}
	return outcomes
}

// fillIn puts an entry's outcomes, if it has any, in place of those that are Stored. It returns none if all are accepted.
func fillIn(all, logged []byte) []byte {
	for i := 0; i < len(all) && len(logged) > 0; i++ {
		if all[i] == byte(point.Stored) {
			all[i], logged = logged[0], logged[1:]
		}
	}
	if allAccepted(all) {
		return nil
	}
	return all
}

// thenLate returns a call like c, whose points are taken as late ones if they come out TooOld. The floor may pass one on its way to the log,
// and an edit may have closed its time.
// Those below lateBelow come out so whatever the floor.
func (m *machine) thenLate(c call, lateBelow int64) call {
	first := c
	first.reply = func(encoded []byte, err error) {
		answer, _ := batch.ReadAnswer(encoded)
		if err != nil || !slices.Contains(answer.Outcomes, byte(point.TooOld)) || !m.postsBelowFloor() {
			c.reply(encoded, err)
		} else {
			m.offerLate(&lateCall{call: c, outcomes: answer.Outcomes, liveCredit: answer.Credit}, lateBelow-1)
		}
	}
	return first
}

// postsBelowFloor reports whether a point that the window finds TooOld may yet be posted. Wrong clocks can leave a floor within the late window,
// and settings that control has not confirmed may be outdated.
func (m *machine) postsBelowFloor() bool {
	return m.Settings().TakesLate() || m.Catalog().EditedUntil != 0 || m.engine.Floor() > m.store.agent.View().Oldest() || m.store.agent.Overdue()
}

func (w *write) reply(answer []byte, err error) {
	if err == nil && !w.someLate && !w.awaited {
		w.replica.NoteWait(w.request.Age())
	}
	answer = w.machine.excuseClosedPresent(answer)
	if doubtFrom := groupcall.DoubtFrom(w.request.Body); doubtFrom != 0 && err == nil {
		w.machine.store.rt.Go(func() {
			w.machine.vouchForConflicts(w.body, answer, doubtFrom)
			w.send(answer, nil)
		})
		return
	}
	w.send(answer, err)
}

func (w *write) send(answer []byte, err error) {
	w.request.Release()
	w.request.Reply(w.replica.Stamp().Append(answer), err)
}

// awaitView places a write's points once this node's view has caught up. The router's word counts for nothing,
// though its copy of the timeline is as good as anyone's.
func (s *Store) awaitView(w *write) (err error) {
	view := s.agent.View()
	if view.Timeline.Partition(timeline.PartitionID(w.points.Partitions[w.placed])) == nil || w.checkSettings(view) != nil {
		s.rt.Go(func() { _ = s.agent.Pull(w.request.From, viewWait) })
	}
	s.agent.Await(viewWait, func(view *cluster.View) bool {
		err = w.place(view)
		return rpc.CodeOf(err) != rpc.Unsure
	})
	return err
}

var (
	errUnsure   = rpc.Errorf(rpc.Unsure, "the group's leader is not yet sure of the scheme at a point's timestamp")
	errNewField = rpc.Errorf(rpc.Unsure, "the group's leader has not yet heard of a point's field")
	errRules    = rpc.Errorf(rpc.Unsure, "the group's leader has other settings for tags and measurements than the router")
)

// checkSettings fails if a view's settings would not have made these points of the router's lines. Either node may be the one that is behind.
func (w *write) checkSettings(view *cluster.View) error {
	switch {
	case w.points.Width() > len(view.Settings.Fields):
		return errNewField
	case w.rules == nil && view.Format >= cluster.FormatNamedRules:
		return groupcall.ErrUnnamedRules
	case w.rules != nil && !view.Settings.Admits(w.rules):
		return errRules
	}
	return nil
}

// place holds the remaining points against a view, up to the first that fails.
func (w *write) place(view *cluster.View) error {
	points, group := w.points, w.replica.Group
	if err := w.checkSettings(view); err != nil {
		return err
	}
	known := plots.Get().(*plotCache)
	defer plots.Put(known)
	for i := known.admit(view, points, w.placed, group); i < points.Len(); i = known.admit(view, points, i+1, group) {
		p, time := view.Timeline.Partition(timeline.PartitionID(points.Partitions[i])), points.Times[i]
		switch {
		case p == nil || time >= view.Sure(p):
			w.placed = i
			return errUnsure
		case p.Group != group || time < p.From || time >= p.Until || !p.Keys.Contains(points.Meter(i)):
			return rpc.Errorf(rpc.Invalid, "a point does not belong to partition %d of group %d", p.ID, group)
		}
		known.learn(p)
	}
	return nil
}
