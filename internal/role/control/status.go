package control

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// currentFor is how long a report counts as the current state of its replicas: a little over
	// the time between two reports.
	currentFor = 1500 * time.Millisecond
	// A status is given at most once in statusGap for each node that it lists, or a crowd of callers could keep the
	// leader from its heartbeats. A caller waits for its turn for up to maxStatusWait.
	statusGap     = 100 * time.Microsecond
	maxStatusWait = time.Second
)

func (l *leader) awaitStatusTurn() error {
	wait, booked := l.statusTurns.Book(l.rt.Elapsed(), statusGap*time.Duration(len(l.view().Nodes)), maxStatusWait)
	if !booked {
		return rpc.Errorf(rpc.Overloaded, "too many callers are asking for the cluster's status")
	}
	if wait == 0 {
		return nil
	}
	sched.Sleep(l.rt, wait)
	if !l.leads() {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	return nil
}

func (l *leader) status(none) (*cluster.Status, error) {
	if err := l.awaitStatusTurn(); err != nil {
		return nil, err
	}
	view, reports, current := l.view(), l.fresh(downAfter), l.fresh(currentFor)
	if l.listened() < currentFor &&
		slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return !n.Down && reports[n.Name] == nil }) {
		return nil, rpc.Errorf(rpc.Unavailable, "the new control leader has not heard from every node yet")
	}
	status := &cluster.Status{Settled: view.Formed() && l.mayIssue() == nil, Leaders: make([]string, len(view.Groups)), ColdBelow: l.coldBelow()}
	leaders := leadersOf(reports)
	holding, behind, leads := map[string]bool{}, map[string]bool{}, map[string]int{}
	for _, g := range view.Groups {
		status.Leaders[g.ID] = leaders[g.ID].node
		control := g.ID == cluster.ControlGroup
		if !control {
			leads[leaders[g.ID].node]++
		}
		if leaders[g.ID].Benched {
			status.Benched++
		}
		witnessed := (leaders[g.ID].Witnessed || leaders[g.ID].Benched) && slices.Equal(leaders[g.ID].Witnesses, g.Witnesses)
		whole := control || witnessed && len(g.Members) >= view.Settings.Replicas
		for _, m := range g.Members {
			holding[m.Node] = true
			behind[m.Node] = behind[m.Node] || !view.Intact(m) || !m.Leaving && !replicaOf(reports[m.Node], m).CaughtUp
			// A control member that is away does not keep the cluster from being settled, since it holds no
			// partition. One that is rejoining does.
			away := control && reports[m.Node] == nil
			whole = whole && (away || !m.Leaving && replicaOf(current[m.Node], m).CaughtUp)
		}
		status.Settled = status.Settled && whole
	}
	status.Settled = status.Settled && len(planner.Witnesses(view, l.ableWitnesses(view, reports))) == 0
	awaited := l.awaited(view, reports)
	for _, n := range view.Nodes {
		node := cluster.NodeStatus{
			Name: n.Name, Roles: n.Roles, Zone: n.Zone, HTTP: n.HTTP, ControlLeader: n.Name == l.host.Name, Leads: leads[n.Name],
			State: stateOf(view, n, reports[n.Name], holding[n.Name], behind[n.Name]),
		}
		if report := reports[n.Name]; report != nil {
			node.PointsApplied, node.Work = report.PointsApplied, report.Usage.Work.Shares()
		} else if awaited[n.Name] != nil {
			node.State = cluster.Unknown
		}
		if view.InMaintenance(&n) {
			node.MaintenanceUntil = time.Unix(0, n.MaintenanceUntil).UTC()
		}
		status.Nodes = append(status.Nodes, node)
	}
	status.Headroom = headroomOf(view, reports)
	maps.Copy(reports, awaited)
	status.Problems = slices.Concat(l.historyProblems(), lossProblems(view), orderProblems(view), moveProblems(view), problemsOf(view, reports))
	l.mu.Lock()
	defer l.mu.Unlock()
	status.Rates, status.Problems = l.planner.Rates(), append(status.Problems, l.planner.Problems()...)
	return status, nil
}

func headroomOf(view *cluster.View, reports map[string]*cluster.Report) *cluster.Headroom {
	var serving []*cluster.Report
	for _, n := range view.Nodes {
		if report := reports[n.Name]; report != nil && !n.Retiring {
			serving = append(serving, report)
		}
	}
	headroom := cluster.HeadroomOf(serving)
	if headroom != nil {
		headroom.Fragility = view.Fragility()
	}
	return headroom
}

// awaited returns an empty report for each node that a new leader has not heard from, and may not count as down yet.
func (l *leader) awaited(view *cluster.View, reports map[string]*cluster.Report) map[string]*cluster.Report {
	if l.listened() >= downAfter {
		return nil
	}
	awaited := map[string]*cluster.Report{}
	for _, n := range view.Nodes {
		if !n.Down && !n.Retiring && reports[n.Name] == nil {
			awaited[n.Name] = &cluster.Report{Identity: n.Identity, Clock: l.rt.Now()}
		}
	}
	return awaited
}

// replicaOf returns what a report, which may be nil, says of a member.
func replicaOf(report *cluster.Report, m cluster.Member) cluster.ReplicaReport {
	if report != nil {
		if i := slices.IndexFunc(report.Replicas, func(r cluster.ReplicaReport) bool { return r.Replica == m.Replica }); i >= 0 {
			return report.Replicas[i]
		}
	}
	return cluster.ReplicaReport{}
}

// mayKeepCopy reports whether a node that is in no group may still have a copy on its disk, which
// may be the last. A silent store may have any point that is known to be missing, and a store that
// was given up may have points whose loss is not known yet.
func mayKeepCopy(view *cluster.View, n cluster.Node, report *cluster.Report) bool {
	switch {
	case n.GivenUp != 0:
		return true
	case report != nil:
		return len(report.Replicas)+len(report.Aside) > 0
	}
	return n.Has(cluster.Store) && !n.Retired && slices.ContainsFunc(view.Groups, func(g cluster.Group) bool { return len(g.Losses) > 0 })
}

func stateOf(view *cluster.View, n cluster.Node, report *cluster.Report, holding, behind bool) cluster.State {
	switch {
	case n.Retiring && (holding || mayKeepCopy(view, n, report)):
		return cluster.Retiring
	case n.Retiring:
		return cluster.Retired
	case report == nil:
		return cluster.Down
	case behind || !report.Ready:
		return cluster.CatchingUp
	}
	return cluster.Up
}

// problemsOf lists what control and the nodes have found wrong.
func problemsOf(view *cluster.View, reports map[string]*cluster.Report) (problems []cluster.Problem) {
	shared := true
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		problems = append(problems, report.Problems...)
		shared = shared && time.Duration(report.Clock-view.Clock.Time) > view.Clock.Jump/2
	}
	problems = append(problems, view.ClockProblems(shared)...)
	problems = append(problems, disputeProblems(view, reports)...)
	return slices.Concat(problems, nodeProblems(view, reports), groupProblems(view, reports), stallProblems(view, reports))
}
