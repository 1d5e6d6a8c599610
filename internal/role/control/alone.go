package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A member whose log makes it all of control may be on an old disk, from before control grew. Nothing on that disk can show
// it. So it is not elected until it has the views at all the addresses in its --control, which is not on the disk. And if any
// node later shows it members that its log lacks, it stands aside.

// AskOtherMembers brings the node's view up to those of all nodes that answer, and returns the addresses of control that are silent.
func (s *Service) AskOtherMembers() (silent []string) {
	s.gatherViews()
	view := s.agent.View()
	addrs := slices.DeleteFunc(slices.Clone(s.agent.Control), func(addr string) bool {
		// A control of one that has moved to another node may still be given the old address.
		former := view.Node(nodeAt(view, addr))
		return addr == s.agent.Endpoint.Addr() || former != nil && former.Retiring && len(s.agent.Control) < planner.SafeControl
	})
	errs := make([]error, len(addrs))
	_ = sched.Parallel(s.rt, len(addrs), gatherWidth, func(i int) error {
		errs[i] = s.agent.Pull(addrs[i], gatherTimeout)
		return nil
	})
	for i, addr := range addrs {
		if errs[i] != nil {
			silent = append(silent, addr)
		}
	}
	return silent
}

// nodeAt returns the name of the node at an address, or "". One that is not retiring comes first.
func nodeAt(view *cluster.View, addr string) (name string) {
	for _, n := range view.Nodes {
		if n.Addr == addr && (name == "" || !n.Retiring) {
			name = n.Name
		}
	}
	return name
}

// Ordered reports whether the log has named every member in a record of control's group. Its leader brings about no other record.
func (m *machine) Ordered(group *cluster.Group) bool {
	groups := m.view.Load().Groups
	return len(groups) > 0 && !slices.ContainsFunc(group.Members, func(member cluster.Member) bool {
		return len(groups[cluster.ControlGroup].NodesOf([]uint64{member.Replica})) == 0
	})
}
