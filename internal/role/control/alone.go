package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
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

var errOutgrown = rpc.Errorf(rpc.Unavailable, "the cold store shows that control has gained members since this one's disk was copied; "+
	"start those and name them in --control, or run `wattshed recover --control` if they are lost")

// findsGrowth reports whether the leader is all of control by its log, but not by the record of orders. It then commits only the doubt,
// so that the nodes which follow it say so. A record that cannot be read shows nothing, since control has to run without the cold store.
func (l *leader) findsGrowth() bool {
	view, watch := l.view(), &l.rollbackWatch
	if !view.RecordsOrders() || len(view.Groups[cluster.ControlGroup].Members) != 1 {
		return false
	}
	l.mu.Lock()
	grown, due := watch.grown, l.rt.Elapsed() >= watch.growthDue
	l.mu.Unlock()
	if due {
		if entries, _, err := l.readRecord(view, false, false); err == nil {
			grown = slices.ContainsFunc(lackedOf(view, entries, false), func(o cluster.Order) bool { return o.Grown })
		}
		l.mu.Lock()
		watch.grown, watch.growthDue = grown, l.rt.Elapsed()+lookPause
		l.mu.Unlock()
	}
	if grown && !view.Record.Foreign {
		d := &draft{view.Since(view.Position()), view}
		d.revise()
		d.Record.Foreign = true
		_ = l.commit(d.Update) // The next pulse repeats it.
	}
	return grown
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
