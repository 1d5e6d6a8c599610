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
	missing, _ := s.gatherViews(nil)
	view := s.agent.View()
	vouched := storesVouch(view, s.host.Name, missing)
	addrs := slices.DeleteFunc(slices.Clone(s.agent.Control), func(addr string) bool {
		// It may still be given the addresses of members that a recovery gave up, or of the one node that control has moved from.
		former := view.Node(nodeAt(view, addr))
		return addr == s.agent.Endpoint.Addr() || former != nil && (former.Down && vouched || former.Retiring && len(s.agent.Control) < planner.SafeControl)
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

// hearUnknownMember takes the view of a member that has called a lone one, though it is no node of the lone one's view. It
// fails if there is such a member, and it does not answer.
func (s *Service) hearUnknownMember() error {
	view, addr := s.agent.View(), s.host.ControlPeer()
	if addr == "" || !view.Formed() || len(view.Groups[cluster.ControlGroup].Members) != 1 || nodeAt(view, addr) != "" {
		return nil
	}
	return s.agent.Pull(addr, gatherTimeout)
}

// storesVouch reports whether other stores are in service, and all of them have given their views. They would have heard of new members.
func storesVouch(view *cluster.View, self string, missing []string) bool {
	stores := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return n.Name == self || !n.Has(cluster.Store) || !isAwaited(view, n) })
	return len(stores) > 0 && !slices.ContainsFunc(stores, func(n cluster.Node) bool { return slices.Contains(missing, n.Name) })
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
