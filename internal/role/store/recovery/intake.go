package recovery

import (
	"bytes"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// ErrNoRoom refuses points for a group whose stores are down to their reserves.
var ErrNoRoom = rpc.Errorf(rpc.Failed, "the disks of the group's stores are full")

// serveSalvage commits an entry of refusals, or stores a batch of salvaged points. It answers with their outcomes.
func (s *Service) serveSalvage(req *rpc.Request) ([]byte, error) {
	r, body, err := s.store.LeaderFor(req)
	if err != nil {
		return nil, err
	}
	request := varint.Reader{Rest: body}
	source, version := request.Uint(), point.VersionOf(int64(request.Uint()), int64(request.Uint()))
	e, _ := entry.Decode(request.Rest)
	if _, ok := e.(entry.Refusals); ok {
		return r.Commit(request.Rest, commitTimeout)
	}
	in := &intake{Service: s, replica: r, version: version}
	if offered, ok := e.(entry.Points); !ok || offered.Spread(&in.points) != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the salvaged batch is malformed")
	}
	in.committed, in.outcomes = source&fromCheckpoint != 0, slices.Repeat([]point.Outcome{point.TooOld}, in.points.Len())
	if err := in.take(); err != nil {
		return nil, err
	}
	if err := in.dispute(source); err != nil {
		return nil, err
	}
	answer := make([]byte, len(in.outcomes))
	for i, outcome := range in.outcomes {
		answer[i] = byte(outcome)
	}
	return answer, nil
}

// intake is a leader's work on one batch of salvaged points.
type intake struct {
	*Service
	replica   *consensus.Replica
	points    batch.Points
	version   point.Version
	committed bool // the points are from a checkpoint
	// outcomes has TooOld for each point that no step has settled yet.
	outcomes []point.Outcome
}

// take gives each point its outcome.
func (in *intake) take() error {
	if _, err := entry.EncodePoints(&in.points); err != nil {
		return rpc.Errorf(rpc.Invalid, "the salvaged batch is malformed: %v", err)
	}
	m, view := in.store.Of(in.replica), in.agent.View()
	if m == nil {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	if !in.replica.HasRoom() || !view.HasRoom(m.group()) {
		return in.takeWithoutRoom()
	}
	if in.version.Edit() == 0 && slices.ContainsFunc(in.points.Times, func(time int64) bool { return time >= m.engine.Floor() }) {
		if err := in.takeOpen(); err != nil {
			return err
		}
	}
	if !slices.Contains(in.outcomes, point.TooOld) {
		return nil
	}
	err := in.takeClosed()
	if slices.Contains(in.outcomes, point.Unavailable) {
		m.expect(slices.Min(in.points.Times), offerPatience+view.Settings.LateWindow/salvageRetries)
	}
	return err
}

// takeOpen settles the points that the open window takes.
//
// Senders have nearly always sent a former leader's last points again, and by now those are flushed. Comparing each takes a read, and
// within Apply all live writes would wait for that. So the log gets only the points that the group is not found to have.
// See journal/the-fall.md.
func (in *intake) takeOpen() error {
	if err := in.settleOpenRepeats(); err != nil {
		return err
	}
	places := in.unsettled()
	if len(places) == 0 {
		return nil
	}
	encoded, err := entry.EncodePoints(in.pointsAt(places))
	if err != nil {
		return err
	}
	answer, err := in.replica.Commit(encoded, commitTimeout)
	switch {
	case err != nil:
		return err
	case len(answer) == 0:
		answer = bytes.Repeat([]byte{byte(point.Stored)}, len(places)) // or repeats, which count the same here
	case len(answer) != len(places):
		return rpc.Errorf(rpc.Failed, "the replicas could not make sense of the salvaged batch")
	}
	for n, outcome := range answer {
		in.outcomes[places[n]] = point.Outcome(outcome)
	}
	return nil
}

func (in *intake) settleOpenRepeats() error {
	m, snap, err := in.store.Current(in.replica, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	canTell := !m.Searching(snap.Catalog()) && in.recognize(snap) == nil
	for i, outcome := range in.outcomes {
		if !canTell || outcome != point.Repeat || in.points.Times[i] < snap.Floor() {
			in.outcomes[i] = point.TooOld
		}
	}
	return nil
}

// takeClosed settles the other points, by the path of late writes. A point stays TooOld only if its time is cold, or is closed in order to go cold.
func (in *intake) takeClosed() error {
	m, snap, err := in.store.Current(in.replica, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	// The bucket may hold more than the copy, and its blocks come back most cheaply into time that has no annex. While it is away,
	// a checkpoint's points are stored all the same. Those of a log may never have been acknowledged, and would displace values that were.
	searching := m.Searching(snap.Catalog())
	waits := m.HoldsLate(snap) && (!searching || !in.committed || in.tier.Unreachable() == nil)
	places := in.unsettled()
	if !waits {
		err = in.post(m, places)
	}
	if err == nil {
		err = in.recognize(snap)
	}
	for _, i := range places {
		// The search may yet show that the time of a point is cold, so the copy has to offer it again.
		missing := waits && in.outcomes[i] == point.TooOld && in.points.Times[i] >= snap.Catalog().Below
		if missing || searching && in.outcomes[i].Accepted() {
			in.outcomes[i] = point.Unavailable
		}
	}
	return err
}

func (in *intake) unsettled() (places []int) {
	for i, outcome := range in.outcomes {
		if outcome == point.TooOld {
			places = append(places, i)
		}
	}
	return places
}

func (in *intake) pointsAt(places []int) *batch.Points {
	some := &batch.Points{Fields: in.points.Fields}
	for _, i := range places {
		some.Add(in.points.Partitions[i], in.points.Meter(i), in.points.Times[i], in.points.ValuesOf(i))
	}
	return some
}

// post stores the points at some places in an annex.
func (in *intake) post(m *Replica, places []int) error {
	outcomes, err := m.storeLate(in.pointsAt(places), in.version, false)
	for n := 0; err == nil && n < len(places); n++ {
		in.outcomes[places[n]] = outcomes[n]
	}
	return err
}

// recognize settles the points that the group has already, and stores none.
func (in *intake) recognize(snap *hot.Snapshot) error {
	if snap.Lacks(math.MinInt64, math.MaxInt64) {
		return nil
	}
	job := in.host.Scheduler.Begin(admit.CatchUp, salvageTimeout/4)
	defer job.End()
	err := snap.Recognize(&in.points, in.version, in.outcomes, job)
	in.replica.Files.Damage(err)
	return err
}

// takeWithoutRoom answers for a group whose disks are full, provided that no point has to be stored. So a copy that adds nothing can still be removed.
func (in *intake) takeWithoutRoom() error {
	m, snap, err := in.store.Current(in.replica, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	if err := in.recognize(snap); err != nil {
		return err
	}
	if m.Searching(snap.Catalog()) || slices.ContainsFunc(in.unsettled(), func(i int) bool { return in.points.Times[i] >= snap.Catalog().Below }) {
		return ErrNoRoom
	}
	return nil
}
