package control

import (
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	gatherTimeout = time.Second
	gatherWidth   = 256
	// revisionLeap puts a rebuilt view ahead of any that the old control group made and no one saw.
	revisionLeap = 1 << 20
)

// recoverControl starts a new control group, of the members that answer, from the newest view that any node has.
func (s *Service) recoverControl(apply bool) (loss cluster.Loss, err error) {
	s.founding.Acquire(1, sched.Forever)
	defer s.founding.Release(1)
	founders, _ := s.founders()
	if len(founders) == 0 || founders[0].Name != s.host.Name {
		return loss, &rpc.Error{Code: rpc.NotLeader}
	}
	s.gatherViews() // the first round may bring word of more nodes
	loss = cluster.Loss{Missing: s.gatherViews(), Survivor: s.host.Name}
	view := s.agent.View()
	if !view.Formed() {
		return loss, rpc.Errorf(rpc.Conflict, "no node that can be reached has a timeline to recover from")
	}
	loss.Effect = fmt.Sprintf("Control starts again from scheme %d, with %d members. No point is deleted. ", view.Timeline.Version(), len(founders))
	if len(loss.Missing) == 0 {
		loss.Effect += "Every node was asked, so no scheme that is in use is missing."
	} else {
		loss.Effect += "A later scheme known only to the missing nodes is lost, with the points written under it; such a node stops when it meets the new control, and must come back on an empty disk."
	}
	if folded := view.Timeline.Past().Version; folded > 0 {
		loss.Effect += fmt.Sprintf(" Schemes up to %d are no longer listed; their points can still be read.", folded)
	}
	loss.Recovered = apply
	if !apply {
		return loss, nil
	}
	leap := *view
	leap.Revision += revisionLeap
	d := &draft{view.Since(view.Position()), &leap}
	d.Incarnation = view.Incarnation.Next(s.rt.Rand())
	group := planner.GroupChange{New: true, Leader: s.host.Name}
	for _, f := range founders {
		d.setNode(cluster.Node{Identity: f.Identity})
		group.Add = append(group.Add, f.Name)
	}
	d.setGroup(s.changed(&cluster.View{Nodes: d.Nodes, Revision: leap.Revision}, cluster.Group{}, group))
	// The old group may have published a horizon that none of these nodes saw.
	d.Clock.Horizon = max(d.Clock.Horizon, floorMilli(s.agent.NextHorizon()))
	s.log.Warn("rebuilding the control group", "version", view.Timeline.Version(), "missing", loss.Missing)
	return loss, s.agent.Adopt(d.Update)
}

// gatherViews brings this node's view up to every other's, and returns the nodes that did not answer.
func (s *Service) gatherViews() (missing []string) {
	view := s.agent.View()
	failed := make([]bool, len(view.Nodes))
	_ = sched.Parallel(s.rt, len(view.Nodes), gatherWidth, func(i int) error {
		err := s.agent.Pull(view.Nodes[i].Addr, gatherTimeout)
		failed[i] = err != nil && rpc.CodeOf(err) != rpc.Denied // a router's view is not believed
		return nil
	})
	for i, n := range view.Nodes {
		if failed[i] && (!n.Retiring || view.HoldsReplica(n.Name)) {
			missing = append(missing, n.Name)
		}
	}
	return missing
}
