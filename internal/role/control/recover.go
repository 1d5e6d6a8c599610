package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A group that has lost its majority is rebuilt from its best copy. While a member is missing, that takes an
// operator's request, since the member may hold acknowledged points. Once every member has shown what it has, there
// is nothing to wait for.

// electionPatience is how long a group may be without a leader before its majority counts as lost.
const electionPatience = 3 * time.Second

const reportPoll = 50 * time.Millisecond

func (s *Service) serveRecover(_ string, order member.Ticketed[cluster.RecoverRequest]) (plan cluster.Recovery, err error) {
	ticket, req := order.Ticket, order.Request
	if !req.OnlyAsks() {
		s.recoveries.Add(1)
		defer s.recoveries.Add(-1)
	}
	if earlier, found := s.answerOf(ticket); found {
		return earlier, nil
	}
	if i := slices.IndexFunc(req.Without, func(name string) bool { return s.agent.View().Node(name) == nil }); i >= 0 && s.agent.View().Formed() {
		return plan, rpc.Errorf(rpc.NotFound, "the cluster has no node named %.140q, so nothing was recovered", req.Without[i])
	}
	if _, err := s.agent.Fresh(electionPatience); err != nil {
		return s.serveRecoverControl(ticket, req)
	}
	l, err := s.leading()
	if err != nil {
		return plan, err
	}
	if l.listened() < downAfter {
		return plan, rpc.Errorf(rpc.Unavailable, "the new control leader has not heard from every node yet")
	}
	if earlier, err := admit(l.view(), ticket); err != nil {
		return plan, err
	} else if earlier == nil {
		if plan.Orders, err = l.reviewOrders(ticket, req); err != nil {
			return plan, err
		}
	}
	if len(req.Groups)+len(req.Without) > 0 {
		l.awaitReports()
	}
	err = l.amendAfterRollCall(req.Stopped, func(d *draft, dismissed cluster.RollCall) (err error) {
		if earlier, err := admit(d.view, ticket); earlier != nil || err != nil {
			return err
		}
		if err := checkLossConsent(d.view, ticket, req); err != nil {
			return err
		}
		plan.Losses, err = l.recoverGroups(d, ticket, req.Groups, req.Without, dismissed)
		if after, invalid := d.view.With(d.Update); err == nil && invalid == nil {
			ticket.Losses, req.Listing = after.LossMark(), 0 // The consent covers what this very request gives up.
		}
		return err
	})
	if err != nil {
		return plan, err
	}
	err = l.obey(ticket, &plan, func(d *draft) error {
		if err := checkLossConsent(d.view, ticket, req); err != nil {
			return err
		}
		plan.Lost, plan.SetAside = l.reviewLosses(d, req.AcceptLoss)
		if d.view.Formed() {
			plan.Listing = d.view.LossMark()
		}
		if req.OnlyAsks() {
			return errNoChange
		}
		return nil
	})
	return plan, err
}

func errControlFirst(recovered bool) error {
	if recovered {
		return rpc.Errorf(rpc.Conflict, "control is recovered, but no group is; repeat the command without --control")
	}
	return rpc.Errorf(rpc.Conflict, "control has no majority, so no group was recovered; see `wattshed recover --dry-run`")
}

// awaitReports returns once every node has reported again or counts as down, so that a store which has just died is
// not taken for a survivor.
func (l *leader) awaitReports() {
	began := l.rt.Elapsed()
	for len(l.fresh(l.rt.Elapsed()-began)) < len(l.fresh(downAfter)) {
		sched.Sleep(l.rt, reportPoll)
	}
}

// recoverGroups describes every data group that has lost its majority or is stalled. It drafts the
// recovery of the chosen groups, and of those whose silent members are all on the lost nodes.
func (l *leader) recoverGroups(d *draft, ticket cluster.Ticket, chosen []timeline.GroupID, lost []string, dismissed cluster.RollCall) (losses []cluster.GroupRecovery, err error) {
	var rebuilt []assessment
	var silent []string
	reports := l.fresh(downAfter)
	leaders := leadersOf(reports)
	for _, g := range d.view.Groups[1:] {
		a, wanted := assess(d.view, g, reports), slices.Contains(chosen, g.ID)
		switch minority := cannotElect(a.live) && !leaders[g.ID].Leads && !a.starting(); {
		case minority || len(stalledOn(&g, reports)) > 0 || outdated(&g, reports):
			wanted = wanted || a.lacksOnly(lost)
			loss := a.describe(d.view, wanted)
			loss.AwaitingProof = !minority
			losses = append(losses, loss)
			if wanted {
				if err := checkOutageConsent(d.view, ticket, a); err != nil {
					return nil, err
				}
				rebuilt, silent = append(rebuilt, a), append(silent, a.silentStores()...)
			}
		case wanted && g.RebuiltAt != 0:
			losses = append(losses, cluster.GroupRecovery{Group: g.ID, Effect: "It has been rebuilt already.", Recovered: true})
		}
	}
	for _, id := range chosen {
		if !slices.ContainsFunc(losses, func(loss cluster.GroupRecovery) bool { return loss.Group == id }) {
			return nil, rpc.Errorf(rpc.Conflict, "group %d has not lost its majority, so nothing was recovered", id)
		}
	}
	if err := l.checkDismissed(d.view, silent, dismissed); err != nil {
		return nil, err
	}
	for _, a := range rebuilt {
		err = cmp.Or(err, l.rebuild(d, a))
	}
	return losses, err
}

// rebuildStranded drafts the recovery of the groups whose members are all there, with most of them set aside. It does
// the same for a group that has stalled before it was live, which has no points for a silent member to hold.
func (l *leader) rebuildStranded(d *draft, reports map[string]*cluster.Report) (err error) {
	for _, g := range d.view.Groups[1:] {
		if l.leaderless.age(g.ID, l.rt.Elapsed()) < electionPatience {
			continue
		}
		a := assess(d.view, g, reports)
		stranded := len(a.absent) == a.forgotten && len(a.aside)+a.forgotten > 0 || a.peerIsEmptied(d.view)
		if stranded && cannotElect(a.live) || !g.Live && len(stalledOn(&g, reports)) > 0 {
			err = cmp.Or(err, l.rebuild(d, a))
		}
	}
	return err
}

// peerIsEmptied reports whether one of two replicas runs, and the other's store has joined again on an empty disk. The first has every
// committed entry, unless its disk has gone back as well.
func (a assessment) peerIsEmptied(view *cluster.View) bool {
	if view.Settings.Replicas != 2 || len(a.absent) != 1 || !a.oneOfTwoRanOn() {
		return false
	}
	m := a.absent[0]
	report := a.reports[m.Node]
	return report != nil && report.Disk != m.Disk && report.Disk == view.Node(m.Node).Disk
}

// cannotElect reports whether the running replicas are too few to elect a leader. It takes the
// voters from the most up-to-date of them, since the view does not say which members vote.
func cannotElect(running []cluster.ReplicaReport) bool {
	var newest cluster.ReplicaReport
	for _, r := range running {
		if r.CaughtUp {
			return false
		}
		if cmp.Or(cmp.Compare(r.LastTerm, newest.LastTerm), cmp.Compare(r.LastIndex, newest.LastIndex), cmp.Compare(r.Commit, newest.Commit)) > 0 {
			newest = r
		}
	}
	return !cluster.Majority(newest.Voters, newest.Outgoing, func(id uint64) bool {
		return slices.ContainsFunc(running, func(r cluster.ReplicaReport) bool { return r.Replica == id })
	})
}

// replicaData describes one node's data of a group that may need rebuilding: a running replica, or a copy that is set aside.
type replicaData struct {
	cluster.AsideReport
	node string
}

// outranks reports whether r is the better copy to go on from. Raft's own rule decides, unless one
// has committed beyond the other's end. Of two histories that have parted, the one with the higher
// floor wins, since the group may have made its points cold, where salvage cannot reach them.
func (r replicaData) outranks(other replicaData) bool {
	if r.Floor != other.Floor && (r.partsFrom(other) || other.partsFrom(r)) {
		return r.Floor > other.Floor
	}
	if ahead, behind := r.Commit > other.LastIndex, other.Commit > r.LastIndex; ahead || behind {
		return ahead
	}
	order := cmp.Or(cmp.Compare(r.LastTerm, other.LastTerm), cmp.Compare(r.LastIndex, other.LastIndex))
	return order > 0 || order == 0 && r.Whole && !other.Whole
}

// partsFrom reports whether other has committed up to r's end or beyond, and r's log cannot belong
// to that history.
func (r replicaData) partsFrom(other replicaData) bool {
	contested := r.LastTerm == other.LastTerm && r.Leadership != other.Leadership && r.Leadership != 0 && other.Leadership != 0
	return r.LastIndex <= other.Commit && (r.LastTerm > other.LastTerm || contested)
}

// assessment lists the replicas and copies that remain of a group that may need rebuilding.
type assessment struct {
	group          cluster.Group
	reports        map[string]*cluster.Report
	running, aside []replicaData
	live           []cluster.ReplicaReport // the reports of the running replicas
	absent         []cluster.Member        // the members with neither a replica nor a copy
	forgotten      int                     // how many of those were on a disk that is back, and was set aside without them
	missedEdit     bool                    // an operator has taken an import or a replace that perhaps only those had
	survivor       replicaData             // the best copy to rebuild from; its node is "" if there is none
}

func assess(view *cluster.View, g cluster.Group, reports map[string]*cluster.Report) assessment {
	a := assessment{group: g, reports: reports}
	for _, m := range g.Members {
		r := replicaOf(reports[m.Node], m)
		copies := copiesOf(reports[m.Node], g.ID)
		copies = slices.DeleteFunc(copies, func(c replicaData) bool { return c.Replica != m.Replica })
		switch {
		case len(copies) > 0:
			found := best(copies)
			if found.node == "" { // The group cannot go on from a copy that shows no log, but salvage can still use it.
				found = copies[0]
			}
			a.aside = append(a.aside, found)
		case r.LastIndex > 0:
			a.live = append(a.live, r)
			a.running = append(a.running, replicaData{cluster.AsideReport{
				ID: m.Replica, Replica: m.Replica, Sound: true, Whole: r.Votes,
				LastTerm: r.LastTerm, LastIndex: r.LastIndex, Commit: r.Commit, Leadership: r.Leadership, Floor: r.Floor, Final: r.Final,
			}, m.Node})
		case r.Replica == 0: // a newcomer that runs is not absent, though it has nothing yet
			a.absent = append(a.absent, m)
			if reports[m.Node] != nil && slices.ContainsFunc(reports[m.Node].Aside, func(c cluster.AsideReport) bool { return c.Disk == m.Disk && c.Disk != reports[m.Node].Disk }) {
				a.forgotten++
			}
		}
	}
	a.missedEdit = view.Record.TookValues && len(a.absent) > 0
	a.survivor = best(slices.Concat(a.running, a.aside))
	if a.survivor.node == "" && len(a.aside) == 0 {
		// At most a former member's copy is left. It is never whole, since the group went on after it. If a
		// member's own copy is unusable, no former one is used, since it may be the very copy that the
		// unusable one was made from.
		var former []replicaData
		for _, n := range view.Nodes {
			former = append(former, copiesOf(reports[n.Name], g.ID)...)
		}
		a.survivor = best(former)
		a.survivor.Whole = false
	}
	return a
}

// lacksOnly reports whether some members are silent, and all of those are on the lost nodes.
func (a assessment) lacksOnly(lost []string) bool {
	silent := slices.DeleteFunc(slices.Clone(a.absent), func(m cluster.Member) bool { return a.reports[m.Node] != nil })
	return len(silent) > 0 && !slices.ContainsFunc(silent, func(m cluster.Member) bool { return !slices.Contains(lost, m.Node) })
}

// starting reports whether the group has just been founded or rebuilt, and most of its stores are
// up, though some have not reported their replicas yet.
func (a assessment) starting() bool {
	g, ready := a.group, 0
	for _, m := range g.Members {
		if a.reports[m.Node] != nil && a.reports[m.Node].Disk == m.Disk {
			ready++
		}
	}
	fresh := !g.Live || g.RebuiltAt != 0 && len(g.Members) == 1
	return fresh && len(a.aside) == 0 && len(a.absent) > 0 && 2*ready > len(g.Members)
}

// copiesOf returns what a report, which may be nil, has set aside of a group.
func copiesOf(report *cluster.Report, group timeline.GroupID) (copies []replicaData) {
	if report == nil {
		return nil
	}
	for _, a := range report.Aside {
		if a.Group == group {
			copies = append(copies, replicaData{a, report.Name})
		}
	}
	return copies
}

func best(candidates []replicaData) (found replicaData) {
	for _, r := range candidates {
		if r.LastIndex > 0 && r.outranks(found) {
			found = r
		}
	}
	return found
}

func (a assessment) describe(view *cluster.View, recovered bool) cluster.GroupRecovery {
	loss := cluster.GroupRecovery{Group: a.group.ID, Survivor: a.survivor.node, Recovered: recovered}
	for _, m := range a.absent {
		loss.Missing = append(loss.Missing, m.Node)
	}
	for _, p := range view.Timeline.Partitions() {
		if p.Group == a.group.ID && p.Until > a.survivor.Final {
			loss.Partitions = append(loss.Partitions, p.ID)
		}
	}
	from := time.Unix(0, a.survivor.Final).UTC().Format(time.RFC3339)
	switch {
	case a.survivor.node == "":
		loss.Effect = "No copy is left. The group starts again, empty, and reads of its past say that points are missing."
	case a.knownLoss().Needed > 0:
		loss.Effect = fmt.Sprintf("The copy on %s goes on. Points stamped %s or later may be missing, and reads of them say so. Earlier ones are all there.", a.survivor.node, from)
	default:
		loss.Effect = fmt.Sprintf("The copy on %s goes on. Points stamped %s or later are lost if only the missing nodes had them. Earlier ones are all there.", a.survivor.node, from)
	}
	return loss
}

// rebuild drafts the group as a single member that takes over the survivor's log, or starts an empty
// one if there is no survivor. The member's id is new, so the old members cannot rejoin if they come
// back. The planner then adds members, as to any group that has too few.
func (l *leader) rebuild(d *draft, a assessment) error {
	home := cmp.Or(a.survivor.node, a.newHome(d.view))
	if home == "" {
		return rpc.Errorf(rpc.Conflict, "no store is up to take group %d, so nothing was recovered; start one on an empty disk", a.group.ID)
	}
	l.log.Warn("rebuilding a group", "group", a.group.ID, "survivor", a.survivor.node)
	horizon := l.reachedHorizon()
	bound := max(horizon, d.view.Clock.Horizon)
	g := a.successor(horizon)
	g.Unchecked = a.unchecked(d.view)
	if settings := &d.view.Settings; slices.ContainsFunc(d.view.Nodes, cluster.Node.IsUnheard) {
		g.ClosedBelow = max(g.ClosedBelow, point.AlignDown(l.shownTime()-int64(settings.LateWindow), int64(settings.FloorStep())))
	}
	g = l.changed(d.view, g, planner.GroupChange{New: a.survivor.node == "", Add: []string{home}, Leader: home})
	g.Members[0].Disk = a.reports[home].Disk // its record may not show a new identity yet
	g.Members[0].Inherits, g.Members[0].FencesFrom = a.survivor.ID, horizon
	// No scheme names a group before it is live, so until then it has nothing to lose.
	if loss := a.knownLoss(); loss.Needed > 0 && g.Live {
		loss.ID, loss.Until = rebuildingLoss(&g), bound
		switch {
		case len(a.absent) == 0:
			// The group took no point beyond the horizon that held when it lost its leader.
			loss.Until = cmp.Or(l.leaderless[g.ID].horizon, bound)
		case a.mostAreSilent() && l.routerIsSilent(d.view): // they may be cut off together, and go on
			loss.Until = timeline.Open
		}
		l.declare(&g, loss)
	}
	a.markGivenUp(d)
	d.setGroup(g)
	return nil
}

// markGivenUp drafts the GivenUp field of the stores of the silent members.
func (a assessment) markGivenUp(d *draft) {
	for _, m := range a.absent {
		if n := *d.view.Node(m.Node); a.group.Live && a.reports[m.Node] == nil && d.view.Intact(m) {
			n.GivenUp = m.Disk
			d.setNode(n)
		}
	}
}

// successor returns the record of the group once it is rebuilt, as yet with no member.
func (a assessment) successor(horizon int64) cluster.Group {
	old, g := a.group, a.group
	g.Members, g.Founders, g.Witnesses, g.RebuiltAt, g.RebuiltFrom = nil, nil, nil, max(horizon, old.RebuiltAt+1), a.survivor.Final
	if a.survivor.node == "" && old.Live {
		g.Origin = nil // its source may be long gone, and all of its past is declared lost
	}
	if old.AcceptedAt < old.LossChangedAt {
		g.Closed = nil // the survivor may lack what salvage had added, so those copies count again
	}
	if old.RebuiltAt > old.AcceptedAt {
		g.RebuiltFrom = min(g.RebuiltFrom, old.RebuiltFrom)
	}
	if old.Live && old.RebuiltAt != 0 {
		g.RebuiltBefore = append(slices.Clip(old.RebuiltBefore), old.RebuiltAt)
	}
	if !old.Live {
		g.EmptyAt = g.RebuiltAt
	}
	return g
}

func (a assessment) mostAreSilent() bool {
	silent := 0
	for _, m := range a.absent {
		if a.reports[m.Node] == nil {
			silent++
		}
	}
	return 2*silent > len(a.group.Members)
}

// routerIsSilent reports whether some router lacks a current report. It does not wait for
// downAfter, since a router may have reported just before a cut.
func (l *leader) routerIsSilent(view *cluster.View) bool {
	reports := l.fresh(currentFor)
	return slices.ContainsFunc(view.Routers(), func(n *cluster.Node) bool { return reports[n.Name] == nil })
}

// newHome returns a store that can take a group with no copy, or "". It prefers the group's former
// stores, where the lost replicas have left room, and of those the ones that were to stay. It spreads the groups over the candidates.
func (a assessment) newHome(view *cluster.View) string {
	g := a.group
	var staying, former, others []string
	for _, n := range view.Nodes {
		switch {
		case !n.Has(cluster.Store) || a.reports[n.Name] == nil || n.Retiring:
		case !view.Leaves(&g, n.Name):
			staying = append(staying, n.Name)
		case g.Has(n.Name):
			former = append(former, n.Name)
		default:
			others = append(others, n.Name)
		}
	}
	for _, names := range [][]string{staying, former, others} {
		if len(names) > 0 {
			return names[int(g.ID)%len(names)]
		}
	}
	return ""
}
