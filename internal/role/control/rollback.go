package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// All of control's disks may have been put back to an earlier state. Its members cannot detect that
// from each other, but the other nodes' views show it. So a control that has just started issues
// nothing until it has heard from a quorum of the stores outside it, and a control that meets a
// newer view issues nothing until that view is in its log.

// assurance says how sure a leader is that its log is the cluster's newest history.
type assurance int

const (
	listening assurance = iota // the leader waits for the nodes' first reports
	timing                     // the leader has heard enough, and must renew the horizon before anything else
	assured
)

// rollbackWatch watches the reports for views that the log lacks. It is guarded by the leader's mu.
type rollbackWatch struct {
	assurance assurance
	// grown is set if the record shows that a lone control has had more members since. growthDue is when to look for that again.
	grown     bool
	growthDue time.Duration
	newer     map[string]*cluster.Report  // by node
	forked    map[string]cluster.Position // the nodes whose views cannot be joined with the log's
}

// isNewer reports whether a node has held a view that this one does not cover.
func isNewer(r *cluster.Report, view *cluster.View) bool {
	at := r.Position
	if at.Incarnation != view.Incarnation {
		return at.Incarnation > view.Incarnation
	}
	return at.Revision > view.Revision || at.Revision == view.Revision && r.Horizon > view.Clock.Horizon
}

// contradicts reports whether a node's view and this one cannot both come from one history.
func contradicts(r *cluster.Report, view *cluster.View) bool {
	at, version := r.Position, view.Timeline.Version()
	switch {
	case at.Incarnation != view.Incarnation:
		return false
	case at.Version == version:
		return r.Hash != view.Timeline.Hash()
	case at.Version > version:
		return at.Revision <= view.Revision
	}
	return at.Revision >= view.Revision
}

// check notes a report of a newer view, and returns why its node may not serve, or nil.
func (o *rollbackWatch) check(r *cluster.Report, view *cluster.View) error {
	if r.Format < view.Format {
		return rpc.Errorf(rpc.Conflict, "%v", cluster.ErrTooOld)
	}
	if contradicts(r, view) {
		o.forked[r.Name] = r.Position
	}
	if at, ok := o.forked[r.Name]; ok && at == r.Position {
		return rpc.Errorf(rpc.Conflict, "%v", cluster.ErrSuperseded)
	}
	delete(o.forked, r.Name)
	if isNewer(r, view) {
		o.newer[r.Name] = r
	}
	return nil
}

// newerViews returns the reports of views that the log still lacks, in order of node.
func (l *leader) newerViews() (reports []*cluster.Report) {
	view := l.view()
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.rollbackWatch.newer, func(_ string, r *cluster.Report) bool { return !isNewer(r, view) })
	for _, name := range slices.Sorted(maps.Keys(l.rollbackWatch.newer)) {
		reports = append(reports, l.rollbackWatch.newer[name])
	}
	return reports
}

func (l *leader) assurance() assurance {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rollbackWatch.assurance
}

func (l *leader) setAssurance(a assurance) {
	defer l.assured.Changed()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rollbackWatch.assurance = a
}

var errUnassured = rpc.Errorf(rpc.Unavailable, "control has just started, and waits for the stores to show that its state is the newest")

// mayIssue returns nil if the leader may commit changes and confirm views, and otherwise the reason why not.
func (l *leader) mayIssue() error {
	if newer := l.newerViews(); len(newer) > 0 {
		return rpc.Errorf(rpc.Unavailable, "control waits for the newer view that %s holds", newer[0].Name)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.rollbackWatch.assurance == assured:
		return nil
	case l.rollbackWatch.grown:
		return errOutgrown
	}
	return errUnassured
}

// quorumOf returns the stores outside control that have not reported, and whether control may go on
// without them. It may once half of those stores have reported, with the cold store counted as one
// if it has shown its newest scheme. All must report if the cold store shows that some disks are
// old. A store with the control role does not count, since its disk would have been put back too.
func quorumOf(view *cluster.View, reports map[string]*cluster.Report) (silent []string, quorate bool) {
	var heard int
	var noted timeline.Version
	var forgetful bool
	for _, n := range view.Nodes {
		report := reports[n.Name]
		if report != nil {
			noted, forgetful = max(noted, report.NotedScheme), forgetful || report.Forgetful
		}
		switch {
		case !n.Has(cluster.Store) || n.Has(cluster.Control):
		case report != nil:
			heard++
		case isAwaited(view, n):
			silent = append(silent, n.Name)
		}
	}
	if forgetful || noted > view.Timeline.Version() {
		return silent, len(silent) == 0
	}
	if noted > 0 {
		heard++
	}
	return silent, heard >= len(silent)
}

// isAwaited reports whether the view records a node as up and still in use, so
// that control waits for its report.
func isAwaited(view *cluster.View, n cluster.Node) bool {
	return !n.Down && (!n.Retiring || view.HoldsReplica(n.Name))
}

// heardEnough reports whether control may take its log for the newest history. With a quorum it still gives the other
// nodes one round of reports. Without one, no length of time ends the wait.
func (l *leader) heardEnough() bool {
	view, reports := l.view(), l.fresh(downAfter)
	_, quorate := quorumOf(view, reports)
	someSilent := slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return reports[n.Name] == nil && isAwaited(view, n) })
	return quorate && (!someSilent || l.listened() >= currentFor)
}

// pulse renews the horizon, once the log is known to hold the newest view.
func (l *leader) pulse() error {
	if l.assurance() == listening {
		if !l.heardEnough() {
			return errUnassured
		}
		l.setAssurance(timing)
	}
	if newer := l.newerViews(); len(newer) > 0 {
		return l.catchUp(newer)
	}
	if l.assurance() == timing && l.findsGrowth() {
		return errOutgrown
	}
	before := l.view().Clock
	err := l.editUnchecked(func(*draft) error { return nil })
	// Without the clocks of a majority the horizon cannot move. After a while the leader goes on
	// regardless, since a change to control's members may be the cure.
	if err == nil && (l.view().Clock != before || l.listened() >= downAfter) {
		l.setAssurance(assured)
	}
	return err
}

// catchUp fetches the newer views, and commits the newest as the start of another incarnation.
func (l *leader) catchUp(newer []*cluster.Report) error {
	for _, r := range newer {
		if !isNewer(r, l.agent.View()) {
			continue
		}
		err := l.agent.Pull(r.Addr, gatherTimeout)
		// Control does not trust a router's view. The new incarnation makes the router join control's
		// history, or stop.
		if rpc.CodeOf(err) == rpc.Denied && r.Position.Incarnation <= l.agent.View().Incarnation {
			continue
		}
		if err != nil && !errors.Is(err, cluster.ErrForked) && rpc.CodeOf(err) != rpc.Denied {
			return err
		}
		l.mu.Lock()
		if err != nil {
			l.rollbackWatch.forked[r.Name] = r.Position
		}
		if isNewer(r, l.agent.View()) {
			delete(l.rollbackWatch.newer, r.Name) // the node has forked, or has restarted with an older copy
		}
		l.mu.Unlock()
	}
	if !l.turn.Acquire(1, commitTimeout) {
		return errBusy
	}
	defer l.turn.Release(1)
	// A node can hear of a commit a moment before the leader has applied it.
	if _, err := l.replica.Read(commitTimeout); err != nil || len(l.newerViews()) == 0 {
		return err
	}
	own, newest := l.view(), *l.agent.View()
	if !slices.ContainsFunc(newest.Groups[cluster.ControlGroup].Members, func(m cluster.Member) bool { return m.Replica == l.replica.ID }) {
		return rpc.Errorf(rpc.Unavailable, "control has gone on without this member") // its replica is about to stop
	}
	if len(l.replica.Voters()) == 1 && !l.machine.Ordered(&newest.Groups[cluster.ControlGroup]) {
		l.replica.Outgrown()
		return rpc.Errorf(rpc.Unavailable, "control has grown since this member's disk was copied")
	}
	l.log.Warn("control's state is older than the nodes'; it takes theirs", "revision", own.Revision, "theirs", newest.Revision)
	newest.Incarnation, newest.Revision = newest.Incarnation.Next(l.rt.Rand()), newest.Revision+revisionLeap
	// The lost state may have carried out the order that a blank stands for, so its entry must not pass for void.
	newest.Record.Pending = slices.DeleteFunc(slices.Clone(newest.Record.Pending), func(o cluster.Order) bool { return o.HoldsPlace() })
	update := newest.Since(own.Position())
	update.Since = own.Position()
	if err := l.commit(update); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock, l.rollbackWatch.assurance = newTimekeeper(newest.Clock, l.rt.Elapsed()), timing
	return nil
}

// historyProblems describes what keeps control from issuing, and the nodes that it refuses.
func (l *leader) historyProblems() (problems []cluster.Problem) {
	if err := l.mayIssue(); err != nil {
		message := fmt.Sprintf("Nothing changes, and the horizon stands still: %v.", err)
		if silent, quorate := quorumOf(l.view(), l.fresh(downAfter)); !quorate {
			message += fmt.Sprintf(" Start %s. If their disks are lost, and control's are not old copies, run `wattshed recover --control`.", cluster.Named("store", silent))
		}
		problems = append(problems, cluster.Problem{Kind: "control_waits", Message: message})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(l.rollbackWatch.forked)) {
		problems = append(problems, cluster.Problem{Kind: "forked", Message: fmt.Sprintf("Node %s has stopped: %v.", name, cluster.ErrSuperseded)})
	}
	return problems
}
