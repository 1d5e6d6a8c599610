package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// watchControl looks for the other members at all their addresses, whenever control stays without a leader that can commit.
// They or the witnesses may have moved, or most of them may have set their replicas aside.
func (s *Service) watchControl() {
	var moved []cluster.Node
	relocate := func(view *cluster.View, found []founder) {
		moved = append(movedNodes(view, found), slices.DeleteFunc(slices.Clone(moved), func(old cluster.Node) bool {
			return slices.ContainsFunc(found, func(f founder) bool { return f.Name == old.Name })
		})...)
		s.host.Relocate(moved)
	}
	for patience := sched.After(s.rt, electionPatience); ; sched.Sleep(s.rt, chorePause) {
		unheard := s.hearUnknownMember() // To rebuild control without it would stop a sound majority.
		view := s.agent.View()
		// A follower needs those addresses too, or it could not take over the lead.
		for _, id := range s.callers.identities(s.rt.Elapsed()) {
			relocate(view, []founder{{Identity: id}})
		}
		if r := s.host.Replica(cluster.ControlGroup); !view.Formed() || r != nil && goesOn(r.Report()) {
			patience = sched.After(s.rt, electionPatience)
		}
		if patience.Left() > 0 {
			continue
		}
		founders, _ := s.founders()
		relocate(view, founders)
		if unheard == nil && len(founders) > 0 && founders[0].Name == s.host.Name && stranded(view.Groups[cluster.ControlGroup], founders) {
			s.rebuildControl()
			patience = sched.After(s.rt, electionPatience)
		}
	}
}

func goesOn(r cluster.ReplicaReport) bool { return r.CaughtUp && len(r.Awaits) == 0 }

// caller returns who sends a report, if control is not at work. Only a working control
// could record a new address, and it may first need the node as a witness.
func (s *Service) caller(req *rpc.Request) (nobody cluster.Identity) {
	view := s.agent.View()
	if !view.Formed() || !s.agent.Overdue() || member.CheckReport(req, view) != nil {
		return nobody
	}
	r, err := cluster.DecodeReport(req.Body)
	if err == nil && view.Node(r.Name) != nil {
		return r.Identity
	}
	return nobody
}

// movedNodes returns the records of the founders that have their disks at other addresses, with those addresses.
func movedNodes(view *cluster.View, founders []founder) (moved []cluster.Node) {
	for _, f := range founders {
		if n := view.Node(f.Name); n != nil && n.Disk == f.Disk && n.Addr != f.Addr {
			moved = append(moved, cluster.Node{Identity: f.Identity, Revision: n.Revision})
		}
	}
	return moved
}

// stranded reports whether control must be rebuilt: every member's node answers, too few of them
// run their replicas to elect a leader, and at least one has set a replica aside. Empty disks alone
// are left for an operator to judge. Any replica that was set aside counts, since a disk that was
// put back may hold an earlier replica than the member's, and another such disk may have dropped
// its own as replaced.
func stranded(g cluster.Group, founders []founder) bool {
	var running []cluster.ReplicaReport
	aside := false
	for _, m := range g.Members {
		if i := slices.IndexFunc(founders, func(f founder) bool { return f.Running.Replica == m.Replica }); i >= 0 {
			running = append(running, founders[i].Running)
		} else if i := slices.IndexFunc(founders, func(f founder) bool { return f.Name == m.Node }); i >= 0 {
			aside = aside || len(founders[i].Aside) > 0
		} else {
			return false
		}
	}
	return aside && cannotElect(running)
}

// rebuildControl recovers control as an operator would, unless a node that could hold a newer
// scheme does not answer.
func (s *Service) rebuildControl() {
	if _, _, err := s.restartControl(nil, func(missing []string) (bool, error) { return len(missing) == 0, nil }); err != nil {
		s.log.Error("cannot rebuild the control group", "error", err)
	}
}

// seekLoop asks the nodes that are down for their views, for two reasons. A recovery may have
// formed another control beyond a network cut: when the two meet, the earlier incarnation ends, and
// its nodes join the later one or stop. And a node on an empty disk may know only the addresses of
// members that have since been replaced.
func (l *leader) seekLoop() {
	for turn := 0; l.leads(); turn++ {
		for _, control := range []bool{true, false} {
			down := slices.DeleteFunc(slices.Clone(l.view().Nodes), func(n cluster.Node) bool {
				return !n.Down || n.Has(cluster.Control) != control || n.Retiring && !control
			})
			if len(down) > 0 {
				_ = l.agent.Pull(down[turn%len(down)].Addr, gatherTimeout) // most are dead
			}
		}
		sched.Sleep(l.rt, chorePause)
	}
}
