package store

import (
	"encoding/json"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	// coldWait is how long a call waits for a group to hand over empty time that is due to be cold.
	coldWait = 2 * time.Second
	// importViewWait is how long it waits for the view by which its points were placed.
	importViewWait = 2 * time.Second
)

// imports serves the calls of package importer.
type imports struct {
	*Store
}

func (s *Store) serveImports() (err error) {
	if s.staging, err = newStaging(s); err != nil {
		return err
	}
	i := imports{s}
	s.agent.Endpoint.HandleBlocking(rpc.KindStage, i.serveStage)
	s.agent.Endpoint.HandleBlocking(rpc.KindPiece, leaderCall(s, i.servePiece))
	s.agent.Endpoint.HandleBlocking(rpc.KindCede, leaderCall(s, i.serveCede))
	return nil
}

// leading returns the machine that a call is for, if it leads, and the call's body.
func (s *Store) leading(req *rpc.Request) (*machine, []byte, error) {
	r, body, err := s.leaderFor(req)
	if err != nil {
		return nil, nil, err
	}
	applied, err := r.Read(readTimeout)
	if err != nil {
		return nil, nil, err
	}
	return applied.(*machine), body, nil
}

// leaderCall returns the handler of a call in JSON, which a leader serves once it has applied all that was committed.
func leaderCall[Call, Answer any](s *Store, serve func(*machine, Call) (Answer, error)) func(*rpc.Request) ([]byte, error) {
	return func(req *rpc.Request) ([]byte, error) {
		m, body, err := s.leading(req)
		if err != nil {
			return nil, err
		}
		var call Call
		if err := json.Unmarshal(body, &call); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "the call is malformed: %v", err)
		}
		answer, err := serve(m, call)
		if err != nil {
			return nil, err
		}
		return json.Marshal(answer)
	}
}

var errUnanswered = rpc.Errorf(rpc.Failed, "an attempt went unanswered, so the points may or may not be stored; send them again")

// serveStage stores a call's hot points, and stages its cold ones. It takes none if an earlier attempt of the call went unanswered, since
// that may have stored points which this one, or the piece's commit, would refuse for good.
func (i imports) serveStage(req *rpc.Request) ([]byte, error) {
	m, body, err := i.leading(req)
	if err != nil {
		return nil, err
	}
	if groupcall.DoubtFrom(req.Body) != 0 {
		return nil, errUnanswered
	}
	call, err := importer.ReadStageCall(body)
	if err != nil {
		return nil, err
	}
	var times point.Span
	view := i.agent.View()
	if view.Revision < call.Revision {
		_, _ = i.agent.Fresh(importViewWait) // The view may also come by itself.
	}
	view = i.agent.Await(importViewWait, func(view *cluster.View) bool {
		times, err = placeStrips(view, m.replica.Group, &call)
		return rpc.CodeOf(err) != rpc.Unsure
	})
	if err != nil {
		return nil, err
	}
	edit, err := editlog.Running(view, call.Edit)
	if err != nil {
		return nil, err
	}
	d := delivery{cold: make([]byte, 0, len(call.Strips))}
	if d.coldBelow, d.hotFrom, err = i.tiersOf(m, times); err != nil {
		return nil, err
	}
	if times.From < d.coldBelow && view.Timeline.Backdating().Version == 0 && importer.Backdatable(view.Timeline, times.From) {
		return json.Marshal(importer.StageAnswer{Unprepared: true})
	}
	d.answer.ColdBelow = d.coldBelow
	if err := strip.Each(call.Strips, d.add); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	if err := i.staging.add(m, call.PieceID, call.Part, d.cold, d.answer.Staged); err != nil {
		return nil, err
	}
	if err := d.storeHot(m, edit, call.Strips); err != nil {
		return nil, err
	}
	if d.stored && view.Settings.ColdURL != "" && !view.Settings.KeepRaw {
		i.staging.keepPosted(m, call.PieceID, d.posted(call.Strips))
	}
	d.answer.Stamp = m.replica.Stamp()
	return json.Marshal(d.answer)
}

// placeStrips requires all of a call's points to belong to a group, and returns their time.
func placeStrips(view *cluster.View, group timeline.GroupID, call *importer.StageCall) (point.Span, error) {
	times := point.Span{From: math.MaxInt64}
	if view.Revision < call.Revision {
		return times, errUnsure
	}
	err := strip.Each(call.Strips, func(s *strip.Strip) error {
		times = point.Span{From: min(times.From, s.First), To: max(times.To, s.Last+1)}
		switch p := view.Timeline.Partition(timeline.PartitionID(s.Partition)); {
		case p == nil && s.First >= 0 && s.Last < view.Timeline.Past().Effective: // Only control has that partition.
		case p == nil || p.Group != group || s.First < p.From || s.Last >= p.Until || !p.Keys.Contains(s.Meter):
			return rpc.Errorf(rpc.Failed, "a point does not belong to partition %d of group %d", s.Partition, group)
		case s.Last >= view.Sure(p):
			return errUnsure
		}
		return nil
	})
	return times, err
}

// tiersOf returns the time below which a group stages points, and the time from which it takes them as hot. The time in between is about
// to go cold. If some of the given time lies there, tiersOf first closes the time that is due, and waits a moment for it to go cold.
func (i imports) tiersOf(m *machine, times point.Span) (coldBelow, hotFrom int64, _ error) {
	settings := m.Settings()
	if settings.ColdURL == "" {
		return 0, m.Catalog().Below, nil
	}
	settled := func() bool {
		c := m.Catalog()
		coldBelow, hotFrom = c.Below, max(c.Below, cold.EmptyBelow(settings, c, m.Aged()))
		return times.Within(coldBelow, hotFrom).Empty()
	}
	if !settled() {
		if err := m.closeDue(); err != nil {
			return 0, 0, err
		}
		m.keeper.WantCold()
		m.prompt()
		m.changed.Await(i.rt, coldWait, settled)
	}
	return coldBelow, hotFrom, nil
}

// recall finds the points that an edit has posted.
func (m *machine) recall(edit uint64) cold.Recall {
	return func(sel point.Selector, job *admit.Job, visit func(*block.Columns) error) error {
		snapshot := m.engine.Snapshot()
		defer snapshot.Release()
		err := snapshot.EachPostedBy(edit, sel, job, visit)
		m.damage(err)
		return err
	}
}

func (i imports) servePiece(m *machine, call importer.PieceCall) (importer.PieceState, error) {
	switch call.Verb {
	case importer.Drop:
		i.staging.drop(func(p *stagedPiece) bool { return p.machine == m && p.id == call.PieceID })
	case importer.Share:
		if _, err := i.agent.WithEdit(call.Edit, importViewWait); err != nil {
			return importer.PieceState{}, err
		} else if err := i.staging.share(m, &call); err != nil {
			return importer.PieceState{}, err
		}
	case importer.Review, importer.Commit:
		if err := m.takeErasures(); err != nil {
			return importer.PieceState{}, err
		}
		i.staging.submit(m, &call)
		ended := i.staging.changed.Await(i.rt, importer.CommitWait, func() bool {
			state, err := i.staging.stateOf(m, call.PieceID)
			return state.Done || call.Verb == importer.Review && state.Vetoes != nil || state.Staged != call.Staged || err != nil
		})
		if trouble := m.keeper.Health().Importing; !ended && trouble != nil {
			return importer.PieceState{}, rpc.Errorf(rpc.Failed, "group %d cannot store the piece yet: %v", m.replica.Group, trouble)
		}
	case importer.Ask:
	}
	return i.staging.stateOf(m, call.PieceID)
}

func (i imports) serveCede(m *machine, call importer.CedeCall) (answer importer.ColdTime, err error) {
	if call.Until > 0 {
		if m.Catalog().Ceded != call.Until {
			_, err = m.engine.Editor().Propose(catalog.Edit{Kind: catalog.Cede, To: call.Until})
		}
		return answer, err
	}
	if _, _, err := i.tiersOf(m, point.Span{To: math.MaxInt64}); err != nil {
		return answer, err
	}
	c := m.Catalog()
	if m.recovery.Searching(c) || m.keeper.Health().Doubts || c.Below == 0 && m.recovery.AwaitedFrom() == math.MaxInt64 {
		return answer, rpc.Errorf(rpc.Failed, "group %d cannot yet tell where its cold points begin", m.replica.Group)
	}
	if answer = (importer.ColdTime{Below: c.Below, EmptyBelow: c.Below, RetainedFrom: c.RetainedFrom}); len(c.Segments) > 0 {
		answer.EmptyBelow = c.Segments[0].From
	}
	for _, loss := range m.group().Losses {
		answer.EmptyBelow = min(answer.EmptyBelow, max(loss.From, 0))
	}
	return answer, nil
}

// refuseUnbackdated refuses a read by a router that would look in this group for points that the backdated scheme has placed in others.
// A group that was rebuilt may have lost its record of that, but then has a view with the scheme.
func refuseUnbackdated(sel point.Selector, c *catalog.Catalog, view *cluster.View) error {
	if !sel.Backdated && sel.From < max(c.Ceded, view.Timeline.Backdating().Until) {
		return query.ErrBackdated
	}
	return nil
}
