package store

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	maxCheckingBytes = 64 << 20
	// callBytes is what a write counts for beside its body.
	callBytes = 4 << 10
	// viewWait is how long a write may wait for this node's view to catch up with the router's.
	viewWait = 700 * time.Millisecond
)

// checker is the scratch memory for one write.
type checker struct {
	points batch.Points
	entry  []byte
}

var checkers = sync.Pool{New: func() any { return new(checker) }}

func (s *Store) serveWrite(req *rpc.Request) {
	r, segments, err := s.leaderFor(req)
	if err != nil {
		req.Reply(nil, err)
		return
	}
	size := int64(len(segments) + callBytes)
	if !s.checking.Acquire(size, 0) {
		req.Reply(nil, rpc.Errorf(rpc.Overloaded, "the store has too many writes waiting"))
		return
	}
	s.rt.Go(func() {
		defer s.checking.Release(size)
		c := checkers.Get().(*checker)
		defer checkers.Put(c)
		if err := s.write(r, c, segments, req); err != nil {
			req.Reply(nil, err)
		}
	})
}

// write proposes the points if all of them belong to the group. Unless it fails, the log answers the request.
func (s *Store) write(r *consensus.Replica, c *checker, segments []byte, req *rpc.Request) error {
	m, _ := r.Machine().(*machine)
	if m == nil {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	if err := c.points.Decode(segments, m.fields); err != nil {
		return rpc.Errorf(rpc.Invalid, "the batch is malformed: %v", err)
	}
	m.load.count(&c.points, s.rt.Rand())
	if err := s.confirmPlacement(&c.points, r.Group, req.From); err != nil {
		return err
	}
	if !hasRoom(s.agent.View(), r.Group) {
		return errNoRoom
	}
	c.entry = append(append(c.entry[:0], entryPoints), segments...)
	return r.Propose(c.entry, req.Reply)
}

var errNoRoom = rpc.Errorf(rpc.Failed, "the disks of the group's stores are full")

// hasRoom reports whether a group can take points without a majority that has to use a disk's reserve.
func hasRoom(view *cluster.View, group timeline.GroupID) bool {
	var members, roomy, full int
	for _, m := range view.Groups[group].Members {
		if m.Leaving {
			continue
		}
		if members++; view.Node(m.Node).Full {
			full++
		} else if !view.Node(m.Node).Down {
			roomy++
		}
	}
	return full == 0 || 2*roomy > members
}

// confirmPlacement holds every point against this node's own view. The router's word counts for nothing,
// though its copy of the timeline is as good as anyone's.
func (s *Store) confirmPlacement(points *batch.Points, group timeline.GroupID, router string) error {
	view := s.agent.View()
	confirmed, err := checkPlacement(view, points, group, 0)
	if rpc.CodeOf(err) != rpc.Unsure {
		return err
	}
	if view.Timeline.Partition(timeline.PartitionID(points.Partitions[confirmed])) == nil {
		s.rt.Go(func() { _ = s.agent.Pull(router, viewWait) })
	}
	s.agent.Await(viewWait, func(view *cluster.View) bool {
		confirmed, err = checkPlacement(view, points, group, confirmed)
		return rpc.CodeOf(err) != rpc.Unsure
	})
	return err
}

var errUnsure = rpc.Errorf(rpc.Unsure, "the group's leader is not yet sure of the scheme at a point's timestamp")

// checkPlacement checks the points from an index on, and returns the index of the first that fails.
func checkPlacement(view *cluster.View, points *batch.Points, group timeline.GroupID, from int) (int, error) {
	for i := from; i < points.Len(); i++ {
		p, time := view.Timeline.Partition(timeline.PartitionID(points.Partitions[i])), points.Times[i]
		switch {
		case p == nil || time >= view.Sure(p):
			return i, errUnsure
		case p.Group != group || time < p.From || time >= p.Until || !p.Keys.Contains(points.Meter(i)):
			return i, rpc.Errorf(rpc.Invalid, "a point does not belong to partition %d of group %d", p.ID, group)
		}
	}
	return points.Len(), nil
}
