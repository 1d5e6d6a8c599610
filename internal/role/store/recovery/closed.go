package recovery

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// serveSalvage commits an entry of refusals, or one of salvaged points. It answers with their outcomes unless all were accepted.
func (s *Service) serveSalvage(req *rpc.Request) ([]byte, error) {
	r, body, err := s.store.LeaderFor(req)
	if err != nil {
		return nil, err
	}
	var e entry.Entry
	if len(body) > 0 {
		e, _ = entry.Decode(body[1:])
	}
	if _, ok := e.(entry.Refusals); ok {
		return r.Commit(body[1:], commitTimeout)
	}
	view := s.agent.View()
	var points batch.Points
	if offered, ok := e.(entry.Points); !ok || points.Decode(offered.Segments, len(view.Settings.Fields)) != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the salvaged batch is malformed")
	}
	if !r.HasRoom() || !view.HasRoom(&view.Groups[r.Group]) {
		return s.compareOnly(r, &points)
	}
	answer, err := r.Commit(body[1:], commitTimeout)
	if err != nil || len(answer) != points.Len() || !slices.Contains(answer, byte(point.TooOld)) {
		return answer, err
	}
	outcomes := make([]point.Outcome, len(answer))
	for i := range answer {
		outcomes[i] = point.Outcome(answer[i])
	}
	err = s.salvageClosed(r, &points, outcomes, body[0])
	for i := range answer {
		answer[i] = byte(outcomes[i])
	}
	if m := s.store.Of(r); m != nil && slices.Contains(outcomes, point.Unavailable) {
		m.expect(slices.Min(points.Times), offerPatience+view.Settings.LateWindow/salvageRetries)
	}
	return answer, err
}

// salvageClosed settles the outcomes of the points that were too old for the log.
func (s *Service) salvageClosed(r *consensus.Replica, points *batch.Points, outcomes []point.Outcome, source byte) error {
	m, snap, err := s.store.Current(r, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	closed, err := s.compare(snap, points, outcomes)
	if r.Files.Damage(err) || err != nil {
		return err
	}
	// Mirrored blocks may hold more than the copy, and come back most cheaply where the group has no layer.
	c, searching := snap.Catalog(), m.Searching(snap.Catalog())
	heldBack := searching || len(c.Stranded) > 0
	// While the cold store is away a checkpoint's points are served all the same. Those of a log may never have been acknowledged,
	// and would displace values that were. The search may yet show that their time is cold, so the copy has to offer them again.
	provisional := searching && source == fromCheckpoint && s.tier.Unreachable() != nil
	err = closed.Add(heldBack && !provisional)
	for i, outcome := range outcomes {
		if searching && outcome.Accepted() {
			outcomes[i] = point.Unavailable
		}
	}
	return err
}

// ErrNoRoom refuses points for a group whose stores are down to their reserves.
var ErrNoRoom = rpc.Errorf(rpc.Failed, "the disks of the group's stores are full")

// compareOnly answers salvage for a group with no room, if none of the points needs any. A copy that it holds can then still go.
func (s *Service) compareOnly(r *consensus.Replica, points *batch.Points) ([]byte, error) {
	m, snap, err := s.store.Current(r, commitTimeout)
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	outcomes := slices.Repeat([]point.Outcome{point.TooOld}, points.Len())
	if _, err := s.compare(snap, points, outcomes); r.Files.Damage(err) || err != nil {
		return nil, err
	}
	answer, searching := make([]byte, len(outcomes)), m.Searching(snap.Catalog())
	for i, outcome := range outcomes {
		if searching || outcome == point.TooOld && points.Times[i] >= snap.Catalog().Below {
			return nil, ErrNoRoom
		}
		answer[i] = byte(outcome)
	}
	return answer, nil
}

func (s *Service) compare(snap *hot.Snapshot, points *batch.Points, outcomes []point.Outcome) (*hot.Closed, error) {
	job := s.host.Scheduler.Begin(sched.CatchUp, salvageTimeout/4)
	defer job.End()
	return snap.Compare(points, outcomes, job)
}
