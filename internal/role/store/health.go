package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// stuckAfter is how far background work may be overdue before it counts against the cluster's health.
const stuckAfter = 5 * time.Minute

// serveProbe answers as a write to the group would be answered before it is proposed. A probe with a body also waits
// for a majority to confirm the leader.
func (s *Store) serveProbe(req *rpc.Request) {
	r, body, err := s.leaderFor(req)
	if err == nil && !r.HasRoom() {
		err = recovery.ErrNoRoom
	} else if err == nil && !r.CanCommit() {
		err = rpc.Errorf(rpc.Unavailable, "its leader cannot store anything, for a damaged file or for disks that hang")
	}
	if err != nil || len(body) == 0 {
		req.Reply(nil, err)
		return
	}
	s.rt.Go(func() {
		_, err := r.Read(time.Second)
		req.Reply(nil, err)
	})
}

func (s *Store) overdueWork() (problems []cluster.Problem) {
	for class, stats := range s.host.Scheduler.Stats() {
		if stats.Arrears > stuckAfter {
			problems = append(problems, cluster.Problemf("work_overdue",
				"The %v work of store %s is over %v behind, so its disk and memory fill. Give it more processor time, or add stores.",
				admit.Class(class), s.host.Name, stuckAfter))
		}
	}
	for _, r := range s.host.Replicas() {
		if m := s.machine(r.Group); m != nil {
			problems = append(problems, m.failingChores()...)
		}
	}
	return problems
}

func (m *machine) failingChores() (problems []cluster.Problem) {
	m.stuck.Range(func(what, err any) bool {
		problems = append(problems, m.stuckProblem(what.(string), err.(error)))
		return true
	})
	return cluster.Ranked(problems)
}

func (m *machine) stuckProblem(what string, cause error) cluster.Problem {
	return cluster.Problemf("work_stuck", "Store %s has failed for over a minute to %s in group %d: %v. Mend that cause, or else report it as a bug.",
		m.store.host.Name, what, m.replica.Group, cause)
}

func (m *machine) stuckWork() (problems []cluster.Problem) {
	for _, answer := range m.engine.Editor().Stuck() {
		problems = append(problems, cluster.Problemf("work_stuck",
			"Group %d cannot merge some files or make them cold, so its disks fill and it may miscount: %v. Finish any upgrade. If this stays, report it as a bug.",
			m.replica.Group, answer))
	}
	return problems
}
