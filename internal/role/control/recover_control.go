package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	gatherTimeout = time.Second
	gatherWidth   = 256
	// revisionLeap puts a rebuilt view ahead of any that the old control group made and no one saw.
	revisionLeap = 1 << 20
	// Every running node calls a member of control within offerWait of its start.
	offerWait = 3 * time.Second
)

// A recovered is the answer to the call that has rebuilt control. A long record of orders can make that outlast its first attempt.
type recovered struct {
	call uint64
	plan cluster.Recovery
}

// answerOf returns that answer, if the ticket is of the same call.
func (s *Service) answerOf(ticket cluster.Ticket) (_ cluster.Recovery, found bool) {
	if last := s.recovered.Load(); last != nil && ticket.Call != 0 && last.call == ticket.Call {
		return last.plan, true
	}
	return cluster.Recovery{}, false
}

// serveRecoverControl answers a request to recover while control has no leader.
func (s *Service) serveRecoverControl(ticket cluster.Ticket, req cluster.RecoverRequest) (plan cluster.Recovery, _ error) {
	loss, orders, err := s.recoverControl(ticket, req)
	if earlier, found := s.answerOf(ticket); found { // This attempt has waited behind that one.
		return earlier, nil
	}
	if err == nil && req.AcceptLoss && !loss.Recovered {
		err = rpc.Errorf(rpc.Conflict, "control has no majority, so no loss was accepted; see `wattshed recover --dry-run`")
	}
	if err == nil && slices.ContainsFunc(req.Groups, func(id timeline.GroupID) bool { return id != cluster.ControlGroup }) {
		err = errControlFirst(loss.Recovered)
	}
	if plan = (cluster.Recovery{Losses: []cluster.GroupRecovery{loss}, Orders: orders}); err == nil && loss.Recovered {
		s.recovered.Store(&recovered{ticket.Call, plan})
	}
	return plan, err
}

// recoverControl describes a recovery of control, and makes it if asked to. It refuses while the other nodes show that
// this member is merely cut off from the rest.
func (s *Service) recoverControl(ticket cluster.Ticket, req cluster.RecoverRequest) (cluster.GroupRecovery, []cluster.LackedOrder, error) {
	// A member on an empty disk knows no other node until one has called it.
	s.agent.Await(offerWait, (*cluster.View).Formed)
	return s.restartControl(&req, func(missing []string) (bool, error) {
		before := s.agent.View()
		answered := func(n cluster.Node) bool {
			return n.Has(cluster.Store) && !n.Retiring && !slices.Contains(missing, n.Name)
		}
		if !slices.ContainsFunc(before.Nodes, answered) {
			return false, rpc.Errorf(rpc.Conflict, "%s reaches no store, so it may be cut off from a control that still works; "+
				"start the stores, on empty disks if theirs are lost, or ask at a node that reaches them", s.host.Name)
		}
		sched.Sleep(s.rt, 2*before.Settings.Pulse()+chorePause)
		s.gatherViews(nil)
		if s.agent.View().Clock.Horizon > before.Clock.Horizon {
			return false, rpc.Errorf(rpc.Conflict, "control still renews the horizon, so it needs no recovery; %s cannot reach its leader, "+
				"so mend that link, or ask at another node", s.host.Name)
		}
		if !s.othersLackControl(before) {
			return false, rpc.Errorf(rpc.Conflict, "no router or other node is looking for control at %s, so it may be cut off from a control that still works; "+
				"if all of them are lost, first start a router, or one of them on an empty disk, that reaches it", s.host.Name)
		}
		if err := checkControlConsent(s.agent.View(), ticket); err != nil {
			return false, err
		}
		if !slices.Contains(req.Groups, cluster.ControlGroup) {
			if len(req.Without) == 0 {
				return false, nil
			}
			if err := checkWithout(before, missing, req.Without); err != nil {
				return false, err
			}
		}
		// No store is dismissed for a request that has yet to take or drop some order.
		if _, err := s.reviewRecord(s.agent.View(), missing, &req, true, false); err != nil {
			return false, err
		}
		err := s.dismissMissing(missing, req.Stopped)
		return err == nil, err
	})
}

// checkWithout returns an error unless an operator has named every missing node that may hold a later state of control's.
func checkWithout(view *cluster.View, missing, lost []string) error {
	unnamed := slices.DeleteFunc(slices.Clone(missing), func(name string) bool {
		n := view.Node(name)
		return slices.Contains(lost, name) || n == nil || !n.Has(cluster.Control) && (n.Down || !n.Has(cluster.Store))
	})
	switch {
	case len(unnamed) > 0:
		return rpc.Errorf(rpc.Conflict, "control also lacks %s, so nothing was recovered; start what is missing, or name it too", cluster.Named("node", unnamed))
	case !slices.ContainsFunc(lost, func(name string) bool { return slices.Contains(missing, name) }):
		return rpc.Errorf(rpc.Conflict, "control does not lack %s, so nothing was recovered; see `wattshed recover --dry-run`", cluster.Named("node", lost))
	}
	return nil
}

// othersLackControl reports whether some other node cannot find control's leader either, which
// suggests that this member is not merely cut off. That node must lack the control role, if the
// cluster has any such node. No other node is needed if this member has a leader, or if the cluster
// is up to three control nodes and no majority of them can be running elsewhere.
func (s *Service) othersLackControl(view *cluster.View) bool {
	if r := s.host.Replica(cluster.ControlGroup); r != nil && r.Report().CaughtUp {
		return true
	}
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return n.Retiring })
	excluded := s.agent.ControlAddrs()
	if !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return !n.Has(cluster.Control) }) {
		if len(nodes) <= planner.SafeControl && !s.mostMembersSilent(view) {
			return true
		}
		excluded = []string{s.agent.Endpoint.Addr()}
	}
	return slices.ContainsFunc(s.callers.recent(s.rt.Elapsed(), 0), func(addr string) bool { return !slices.Contains(excluded, addr) })
}

// mostMembersSilent reports whether a majority of control may be running beyond a network cut. A
// member whose machine refuses the connection is known not to run.
func (s *Service) mostMembersSilent(view *cluster.View) bool {
	members, silent := view.Groups[cluster.ControlGroup].Staying(), 0
	for _, m := range members {
		_, err := rpc.CallJSON[founder](s.agent.Endpoint, view.Node(m.Node).Addr, rpc.KindFound, founderTimeout, none{})
		if err != nil && !rpc.NoListener(err) {
			silent++
		}
	}
	return 2*silent > len(members)
}

// restartControl starts a new control group, of the members that answer, from the newest view that
// any node has. It first calls decide with the nodes that did not answer, and changes nothing
// unless that returns true. With an operator's request it also lists the recorded orders that the view lacks, and seals the choice.
func (s *Service) restartControl(req *cluster.RecoverRequest, decide func(missing []string) (bool, error)) (loss cluster.GroupRecovery, orders []cluster.LackedOrder, err error) {
	s.founding.Acquire(1, sched.Forever)
	defer s.founding.Release(1)
	founders, _ := s.founders()
	if len(founders) == 0 || founders[0].Name != s.host.Name {
		return loss, nil, &rpc.Error{Code: rpc.NotLeader}
	}
	s.gatherViews(founders) // the first round may bring word of more nodes
	missing, witnessed := s.gatherViews(founders)
	loss = cluster.GroupRecovery{Missing: missing, Survivor: s.host.Name}
	awaited, _ := s.serveAwaited("", none{})
	loss.AwaitingProof = len(awaited) > 0 && 2*len(founders) > len(s.agent.ControlAddrs())
	if !s.agent.View().Formed() {
		return loss, nil, rpc.Errorf(rpc.Conflict, "no node that can be reached has a timeline to recover from")
	}
	if loss.Recovered, err = decide(loss.Missing); err != nil {
		return loss, nil, err
	}
	view := s.agent.View()
	review, err := s.reviewRecord(view, missing, req, loss.Recovered, loss.Recovered)
	if err != nil {
		return cluster.GroupRecovery{}, nil, err
	}
	loss.Effect = fmt.Sprintf("Control starts again from scheme %d, with %d of its members. No point is deleted. ", view.Timeline.Version(), len(founders))
	var emptied []string
	if !witnessed {
		emptied = emptiedMajority(view, founders)
	}
	switch {
	case len(loss.Missing)+len(emptied) == 0:
		loss.Effect += "Every node was asked, so no scheme that is in use is missing."
	case len(loss.Missing) == 0:
		loss.Effect += fmt.Sprintf("The lost disks of %s may have held later schemes and known losses.", cluster.Named("node", emptied))
	default:
		loss.Effect += "Missing stores that are cut off from the cold store too may still serve, and reads on each side are then `unverified`. " +
			"A later scheme that only the missing nodes know is lost, with the points written under it. Such a node stops as `forked` if it returns, and keeps its disk. " +
			"Later known losses are missing until those nodes return."
	}
	if covered := review.read && view.Record.Covers; !covered && len(missing)+len(emptied) > 0 {
		loss.Effect += " No record in the cold store shows whether later deletes, revocations, fields or retentions are missing, so orders stay in doubt."
	}
	if folded := view.Timeline.Past().Version; folded > 0 {
		loss.Effect += fmt.Sprintf(" Schemes up to %d come back from the cold store or a member's disk. Until then they are not listed, and imports of their time wait.", folded)
	}
	if !loss.Recovered {
		return loss, review.listed, nil
	}
	next := s.nextIncarnation(view, founders, loss.Missing, emptied)
	next.markHalted(s.refusing(view, missing))
	if err := s.sealRecord(next, review, missing, emptied); err != nil {
		return cluster.GroupRecovery{}, nil, err
	}
	s.log.Warn("rebuilding the control group", "version", view.Timeline.Version(), "missing", loss.Missing)
	return loss, review.listed, s.agent.Adopt(next.Update)
}

// emptiedMajority returns the members of control that answer with nothing of their former disks, unless most members still have theirs.
func emptiedMajority(view *cluster.View, founders []founder) (emptied []string) {
	members, kept := view.Groups[cluster.ControlGroup].Staying(), 0
	for _, m := range members {
		switch i := slices.IndexFunc(founders, func(f founder) bool { return f.Name == m.Node }); {
		case i < 0:
		case founders[i].Disk == m.Disk || len(founders[i].Aside) > 0:
			kept++
		default:
			emptied = append(emptied, m.Node)
		}
	}
	if 2*kept > len(members) {
		return nil
	}
	return emptied
}

// nextIncarnation returns the draft that gives a view a new control group.
func (s *Service) nextIncarnation(view *cluster.View, founders []founder, missing, emptied []string) *draft {
	leap := *view
	leap.Revision += revisionLeap
	d := &draft{view.Since(view.Position()), &leap}
	d.Incarnation = view.Incarnation.Next(s.rt.Rand())
	group := planner.GroupChange{New: true, Leader: s.host.Name}
	for _, f := range founders {
		n := recordOf(&cluster.Report{Identity: f.Identity}, view.Node(f.Name))
		if slices.Contains(emptied, n.Name) {
			n.Unheard, n.Waived = cmp.Or(n.Told(), view.Moment()), cluster.Moment{}
			n.LostDisk = cmp.Or(n.LostDisk, view.Node(n.Name).Disk)
		}
		d.setNode(n)
		group.Add = append(group.Add, f.Name)
	}
	d.setGroup(withBoots(s.changed(&cluster.View{Nodes: d.Nodes, Revision: leap.Revision}, cluster.Group{}, group), group, marksOf(founders)))
	for _, n := range view.Nodes {
		// The new leader must neither wait for these, nor take them for members.
		if slices.Contains(missing, n.Name) && !slices.Contains(group.Add, n.Name) {
			n.Down = true
			switch told := cmp.Or(n.Told(), view.Moment()); {
			case n.Has(cluster.Control) || n.Has(cluster.Store):
				n.Unheard, n.Waived = told, cluster.Moment{}
			case n.Host == "": // A router's certificate does not let it vouch for an order.
				n.Waived = told
			}
			d.setNode(n)
		}
	}
	// A group may have followed a later record from the old control, and obeys only a record that is
	// newer still.
	for _, g := range view.Groups[1:] {
		d.setGroup(g)
	}
	// The old group may have published a horizon that none of these nodes saw.
	d.Clock.Horizon = max(d.Clock.Horizon, floorMilli(s.agent.SecondedHorizon()))
	return d
}

// gatherViews brings this node's view up to every other's, and returns the nodes that did not answer. It also reports whether the
// view is witnessed as control's last: the stores and routers that have run since they saw control at work outnumber the other stores.
func (s *Service) gatherViews(founders []founder) (missing []string, witnessed bool) {
	view := s.agent.View()
	// Only a working control could have recorded new addresses.
	for _, id := range s.callers.identities(s.rt.Elapsed()) {
		founders = append(slices.Clip(founders), founder{Identity: id})
	}
	moved := map[string]string{}
	for _, n := range movedNodes(view, founders) {
		moved[n.Name] = n.Addr
	}
	failed, firstHand := make([]bool, len(view.Nodes)), make([]bool, len(view.Nodes))
	_ = sched.Parallel(s.rt, len(view.Nodes), gatherWidth, func(i int) (err error) {
		n := view.Nodes[i]
		n.Addr = cmp.Or(moved[n.Name], n.Addr)
		firstHand[i], err = s.agent.Consult(view.Callee(&n), gatherTimeout)
		failed[i] = err != nil && rpc.CodeOf(err) != rpc.Denied // a router's view is not believed
		return nil
	})
	lead := 0
	for i, n := range view.Nodes {
		if failed[i] && (!n.Retiring || view.HoldsReplica(n.Name)) {
			missing = append(missing, n.Name)
		}
		switch {
		case firstHand[i] && placesPoints(n.Identity):
			lead++
		case n.Has(cluster.Store) && !n.Retiring:
			lead--
		}
	}
	return missing, lead > 0
}
