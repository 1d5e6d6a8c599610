package store

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// Salvage writes again the points that a copy holds and its group lacks. They take the ordinary way through the log,
// so a repeat stores nothing and the first value stands. Closed time takes none, so there they are only compared. One that
// is missing there, or whose value clashes, stays in the copy, and its span stays declared.

const (
	salvageBatchPoints = 4096
	salvageTimeout     = 10 * time.Second
	// salvageTime is how long a group keeps its floor still for salvage, once it is known to lack points.
	salvageTime = 2 * time.Minute
)

// Floor tells consensus from when on a history that parts here can differ.
func (m *machine) Floor() int64 { return m.engine.Floor() }

// awaitsSalvage reports whether a group should close no more time yet.
func awaitsSalvage(view *cluster.View, group timeline.GroupID) bool {
	g := &view.Groups[group]
	return len(g.Gaps) > 0 && view.Clock.Horizon < g.ReckonedAt+int64(salvageTime)
}

// salvager sends the points of one copy.
type salvager struct {
	*Store
	job      *sched.Job
	engine   *hot.Engine
	fields   int
	waiting  map[timeline.GroupID]*batch.Points
	leftover consensus.Leftover
}

// Salvage adds the surplus of a copy to the groups that own its points, and returns the times of those that it cannot.
func (s *Store) Salvage(surplus consensus.Surplus) (consensus.Leftover, error) {
	settings := &s.agent.View().Settings
	v := &salvager{Store: s, fields: len(settings.Fields), waiting: map[timeline.GroupID]*batch.Points{}}
	var saved state
	if len(surplus.State) > 0 {
		if err := json.Unmarshal(surplus.State, &saved); err != nil {
			return v.leftover, err
		}
	}
	var err error
	v.engine, err = hot.Open(hot.Config{
		Runtime: s.rt, FS: s.newBorrower(saved.Borrowed), Dir: surplus.Dir, Fields: v.fields, Shared: hot.NewShared(),
		LateWindow: settings.LateWindow, HotRetention: settings.HotRetention, ColdCatalog: saved.Cold,
	}, saved.Hot)
	if err != nil {
		return v.leftover, err
	}
	defer v.engine.Close()
	v.job = s.host.Scheduler.Begin(sched.CatchUp, salvageTime/4)
	defer v.job.End()
	if surplus.InCheckpoint {
		err = v.offerCheckpoint(surplus.From, surplus.Floor)
	}
	if err == nil {
		err = v.replay(surplus)
	}
	if err == nil {
		err = v.sendAll()
	}
	return v.leftover, err
}

// offerCheckpoint offers the checkpoint's points from a time on, and leaves its cold time over. There may be days of
// closed time, so the first point that the group lacks there leaves all of it over.
func (v *salvager) offerCheckpoint(from, floor int64) error {
	snap := v.engine.Snapshot()
	defer snap.Release()
	err := v.scan(snap.Scan(point.Selector{From: from, To: max(from, floor)}), func() bool { return v.leftover.Until != 0 })
	if err == nil {
		err = v.sendAll()
	}
	if err != nil {
		return err
	}
	if oldest, _ := snap.Oldest(); v.leftover.Until != 0 {
		v.leftover.Cover(max(from, oldest), floor)
	}
	for _, segment := range snap.Catalog().Segments {
		if segment.To > from {
			v.leftover.Cover(max(from, segment.From), segment.To)
		}
	}
	return v.scan(snap.Scan(point.Selector{From: max(from, floor), To: math.MaxInt64}), func() bool { return false })
}

// scan offers a cursor's points until it has seen enough.
func (v *salvager) scan(cursor point.Cursor[point.Series], enough func() bool) error {
	defer cursor.Close()
	values := make([]point.Value, v.fields)
	for !enough() {
		series, err := cursor.Next()
		if series == nil || err != nil {
			return err
		}
		for i, stamp := range series.Times {
			for field := range values {
				values[field] = series.Values[field][i]
			}
			if err := v.offer(series.Meter, stamp, values); err != nil {
				return err
			}
		}
		v.job.Yield()
	}
	return nil
}

// replay applies the copy's log, and offers what its surplus entries store. What they refuse was refused at the time.
func (v *salvager) replay(surplus consensus.Surplus) error {
	var points batch.Points
	var outcomes []point.Outcome
	return surplus.Replay(func(entry []byte, wanted bool) error {
		v.job.Yield()
		if entry[0] == entryFloor && len(entry) == 9 {
			v.engine.RaiseFloor(int64(binary.LittleEndian.Uint64(entry[1:])))
		}
		if entry[0] != entryPoints {
			return nil
		}
		if err := points.Decode(entry[1:], v.fields); err != nil {
			return err
		}
		outcomes = slices.Grow(outcomes[:0], points.Len())[:points.Len()]
		err := v.engine.Apply(&points, outcomes)
		for i := 0; wanted && err == nil && i < len(outcomes); i++ {
			if outcomes[i] == point.Stored {
				err = v.offer(points.Meter(i), points.Times[i], points.ValuesOf(i))
			}
		}
		return err
	})
}

// offer places a point afresh, since a copy that was cut off may have missed a scheme.
func (v *salvager) offer(meter []byte, stamp int64, values []point.Value) error {
	view := v.agent.View()
	p := view.Timeline.Place(meter, stamp)
	if p == nil {
		v.leftover.Cover(stamp, stamp+1)
		return nil
	}
	if stamp >= view.Sure(p) {
		return errUnsure
	}
	if v.waiting[p.Group] == nil {
		v.waiting[p.Group] = &batch.Points{Fields: v.fields}
	}
	points := v.waiting[p.Group]
	points.Add(uint32(p.ID), meter, stamp, values)
	if points.Len() < salvageBatchPoints {
		return nil
	}
	return v.send(p.Group)
}

func (v *salvager) sendAll() (err error) {
	for group := range timeline.GroupID(len(v.agent.View().Groups)) {
		if err == nil && v.waiting[group] != nil {
			err = v.send(group)
		}
	}
	return err
}

func (v *salvager) send(group timeline.GroupID) (err error) {
	points := v.waiting[group]
	delete(v.waiting, group)
	var outcomes []byte
	v.job.Aside(func() {
		for deadline := sched.After(v.rt, salvageTimeout); ; sched.Sleep(v.rt, salvageTimeout/100) {
			outcomes, err = v.agent.CallGroup(group, rpc.KindSalvage, salvageTimeout, points.Encode([]byte{entryPoints}))
			if rpc.CodeOf(err) != rpc.Overloaded || deadline.Left() <= 0 {
				return
			}
		}
	})
	for i, outcome := range outcomes {
		if !point.Outcome(outcome).Accepted() {
			v.leftover.Cover(points.Times[i], points.Times[i]+1)
		}
	}
	return err
}

// serveSalvage commits an entry of salvaged points, and answers with their outcomes unless all were accepted.
func (s *Store) serveSalvage(req *rpc.Request) ([]byte, error) {
	r, entry, err := s.leaderFor(req)
	if err != nil {
		return nil, err
	}
	view := s.agent.View()
	var points batch.Points
	if len(entry) == 0 || entry[0] != entryPoints || points.Decode(entry[1:], len(view.Settings.Fields)) != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the salvaged batch is malformed")
	}
	if !view.HasRoom(&view.Groups[r.Group]) {
		return nil, errNoRoom
	}
	outcomes, err := r.Commit(entry, commitTimeout)
	if err != nil || len(outcomes) != points.Len() || !slices.Contains(outcomes, byte(point.TooOld)) {
		return outcomes, err
	}
	_, snap, err := s.current(r, commitTimeout)
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	return outcomes, s.findRepeats(snap, &points, outcomes)
}

// findRepeats gives the outcome Repeat to each point that is too old, if the hot tier has all its values.
func (s *Store) findRepeats(snap *snapshot, points *batch.Points, outcomes []byte) error {
	job := s.host.Scheduler.Begin(sched.CatchUp, salvageTimeout/4)
	defer job.End()
	places, sel := map[string][]int{}, point.Selector{From: math.MaxInt64}
	for i, stamp := range points.Times {
		if point.Outcome(outcomes[i]) == point.TooOld {
			meter := string(points.Meter(i))
			places[meter], sel.From, sel.To = append(places[meter], i), min(sel.From, stamp), max(sel.To, stamp+1)
		}
	}
	sel.Meters = slices.Sorted(maps.Keys(places))
	cursor := snap.Scan(sel)
	defer cursor.Close()
	for {
		series, err := cursor.Next()
		if series == nil {
			return err
		}
		for _, i := range places[string(series.Meter)] {
			row, same := slices.BinarySearch(series.Times, points.Times[i])
			for field, value := range points.ValuesOf(i) {
				same = same && (value == point.Missing || value == series.Values[field][row])
			}
			if same {
				outcomes[i] = byte(point.Repeat)
			}
		}
		job.Yield()
	}
}
