package store

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A gap begins at the floor of the state that survived. So control has to know of every addition to closed time, which a later
// loss might take again: see cluster.Group.Mended. It infers that from a group's gaps, and is told of any other.

// mendingTimeout outlasts a report, and control's round of chores.
const mendingTimeout = 3 * time.Second

// salvageClosed settles the outcomes of the points that were too old for the log.
func (s *Store) salvageClosed(r *consensus.Replica, points *batch.Points, outcomes []point.Outcome, source byte) error {
	m, snap, err := s.current(r, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	closed, err := s.compare(snap, points, outcomes)
	if r.Damage(err) || err != nil {
		return err
	}
	// Mirrored blocks may hold more than the copy, and come back most cheaply where the group has no layer. Format 1 would give them up.
	c, searching := snap.catalog, m.searching(snap.catalog)
	heldBack, own := searching || len(c.Stranded) > 0, source&fromOwnGroup != 0
	if m.Format() < cluster.Format2 {
		if !own {
			return nil
		}
		return closed.Add(heldBack)
	}
	from := int64(math.MaxInt64)
	for i, outcome := range outcomes {
		if outcome == point.TooOld && points.Times[i] >= c.Below {
			from = min(from, points.Times[i])
		}
	}
	// While the cold store is away a checkpoint's points are served all the same. Those of a log may never have been acknowledged,
	// and would displace values that were. The search may yet show that their time is cold, so the copy has to offer them again.
	provisional := searching && source&fromCheckpoint != 0 && s.tier.Unreachable() != nil
	inferred := own && len(m.group().Gaps) > 0
	err = closed.Add(heldBack && !provisional || from != math.MaxInt64 && !inferred && !m.announceMending(from))
	for i, outcome := range outcomes {
		if searching && outcome.Accepted() {
			outcomes[i] = point.Unavailable
		}
	}
	return err
}

// compareOnly answers salvage for a group with no room, if none of the points needs any. A copy that it holds can then still go.
func (s *Store) compareOnly(r *consensus.Replica, points *batch.Points) ([]byte, error) {
	m, snap, err := s.current(r, commitTimeout)
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	outcomes := slices.Repeat([]point.Outcome{point.TooOld}, points.Len())
	if _, err := s.compare(snap, points, outcomes); r.Damage(err) || err != nil {
		return nil, err
	}
	answer, searching := make([]byte, len(outcomes)), m.searching(snap.catalog)
	for i, outcome := range outcomes {
		if searching || outcome == point.TooOld && points.Times[i] >= snap.catalog.Below {
			return nil, errNoRoom
		}
		answer[i] = byte(outcome)
	}
	return answer, nil
}

func (s *Store) compare(snap *snapshot, points *batch.Points, outcomes []point.Outcome) (*hot.Closed, error) {
	job := s.host.Scheduler.Begin(sched.CatchUp, salvageTimeout/4)
	defer job.End()
	return snap.Compare(points, outcomes, job)
}

// announceMending reports whether control has noted that the group stores points from a time on, which is below its floor.
func (m *machine) announceMending(from int64) bool {
	noted := func(view *cluster.View) bool {
		mended := view.Groups[m.replica.Group].Mended
		return mended.From <= from && mended.To > m.Floor()+int64(view.Settings.LateWindow/2)
	}
	notice := &cluster.Mending{From: from}
	m.mending.Store(notice)
	defer m.mending.CompareAndSwap(notice, nil)
	return noted(m.store.agent.Await(mendingTimeout, noted))
}
