// Package health finds the problems that clients would meet. Control knows only what each node says
// of itself. So a router also probes the groups' leaders, even with no traffic, and watches the
// outcomes of its writes.
package health

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	roundPause = 3 * time.Second
	// eagerPause replaces roundPause while no group answers, so that a router is ready as soon as it can be.
	eagerPause = 100 * time.Millisecond
	// probeTimeout outlasts an election.
	probeTimeout = 2500 * time.Millisecond
	// lasting is how long trouble must have lasted to count. It spans two rounds.
	lasting = 4 * time.Second
	// leastProbed is how many groups each router tries at least. Beyond that the routers share them out.
	leastProbed = 8
	probeWidth  = 64
)

// Probe is one router's picture of what it can serve. A node that is not a router has a nil Probe,
// which is ready and has no problems.
type Probe struct {
	agent *member.Agent
	rt    sched.Runtime
	cut   cutState

	mu      sync.Mutex
	groups  []probed // of the last round
	writes  func() Writes
	refused refusals
	unsure  trouble
}

type probed struct {
	id       timeline.GroupID
	answered bool // the group has answered at least once
	trouble
}

// trouble is a failure that has come in every round since some moment.
type trouble struct {
	err          error
	since, until time.Duration
}

func (t *trouble) note(err error, began, now time.Duration) {
	if t.err == nil {
		t.since = began
	}
	t.err, t.until = err, now
}

func (t *trouble) lasts() bool { return t.err != nil && t.until-t.since >= lasting }

// Start probes for as long as the node runs.
func Start(agent *member.Agent) *Probe {
	p := &Probe{agent: agent, rt: agent.Runtime, writes: func() Writes { return Writes{} }}
	p.rt.Go(func() {
		agent.Await(sched.Forever, (*cluster.View).Formed)
		p.rt.Go(p.watchForCut)
		for {
			next := sched.After(p.rt, roundPause)
			if !p.round() {
				next = sched.After(p.rt, eagerPause)
			}
			sched.Sleep(p.rt, next.Left())
		}
	})
	return p
}

// Watch has the Probe follow the outcomes of the router's writes.
func (p *Probe) Watch(writes func() Writes) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writes = writes
}

func liveGroups(view *cluster.View) (ids []timeline.GroupID) {
	for _, g := range view.Groups {
		if g.ID != cluster.ControlGroup && g.Live {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

// share returns the groups that this router tries. They stay the same, so its connections do not grow with the cluster.
func (p *Probe) share(view *cluster.View) (ids []timeline.GroupID) {
	live := liveGroups(view)
	routers := slices.DeleteFunc(view.Routers(), func(n *cluster.Node) bool { return n.Down && n.Name != p.agent.Identity.Name })
	place := max(0, slices.IndexFunc(routers, func(n *cluster.Node) bool { return n.Name == p.agent.Identity.Name }))
	each := len(live)/max(1, len(routers)) + 1
	for i := range min(len(live), max(each, leastProbed)) {
		ids = append(ids, live[(place*each+i)%len(live)])
	}
	slices.Sort(ids)
	return ids
}

// round tries each group of the share once, and reports whether any answered.
func (p *Probe) round() (answered bool) {
	ids, began := p.share(p.agent.View()), p.rt.Elapsed()
	errs := make([]error, len(ids))
	var first sync.Once
	var body []byte
	if p.agent.Silence().HoldsUpCalls() || p.cutOff() {
		body = withMajority
	}
	_ = sched.Parallel(p.rt, len(ids), probeWidth, func(i int) error {
		_, errs[i] = p.agent.CallGroup(ids[i], rpc.KindProbe, probeTimeout, body)
		if errs[i] == nil {
			p.firstAnswer(ids[i])
			first.Do(func() { p.cut.noteRoundTrip(p.rt.Elapsed() - began) })
		}
		return nil
	})
	// Control cannot pass on what the other routers find when it is the cause, so this covers every group.
	unsure, _ := p.unsureGroups()
	now := p.rt.Elapsed()
	// Time during which this process was paused does not count against a group.
	began = max(began, now-probeTimeout)
	p.mu.Lock()
	defer p.mu.Unlock()
	groups := make([]probed, len(ids))
	for i, id := range ids {
		groups[i] = probed{id: id}
		if at := slices.IndexFunc(p.groups, func(g probed) bool { return g.id == id }); at >= 0 {
			groups[i] = p.groups[at]
		}
		groups[i].note(errs[i], began, now)
		groups[i].answered = groups[i].answered || errs[i] == nil
	}
	p.groups = groups
	p.unsure.note(unsureError(unsure), now, now)
	p.refused.count(p.writes(), now)
	return slices.Contains(errs, nil)
}

// firstAnswer makes a starting router ready without waiting for the groups that are silent.
func (p *Probe) firstAnswer(id timeline.GroupID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.groups) == 0 {
		p.groups = []probed{{id: id, answered: true}}
	}
}

// unsureGroups returns the groups that take points of the present, for which the router cannot place those. It reports whether that is all of them.
func (p *Probe) unsureGroups() (unsure []timeline.GroupID, all bool) {
	if p.agent.Live() {
		return nil, false
	}
	view, now := p.agent.View(), p.rt.Now()
	ids := view.GroupsBeyondHorizon()
	unsure = slices.DeleteFunc(slices.Clone(ids), func(id timeline.GroupID) bool { return view.Pledged(id) > now })
	return unsure, len(unsure) == len(ids)
}

func unsureError(unsure []timeline.GroupID) error {
	if len(unsure) == 0 {
		return nil
	}
	return errors.New(cluster.Named("group", unsure))
}

// Ready returns why the router can store nothing, or nil. A router that can store some points is
// ready, since in an outage of control or of stores the other routers can do no better.
func (p *Probe) Ready() error {
	if p == nil {
		return nil
	}
	var reached []timeline.GroupID
	var cause error
	p.mu.Lock()
	for _, g := range p.groups {
		if g.answered && !g.lasts() {
			reached = append(reached, g.id)
		} else {
			cause = g.err
		}
	}
	p.mu.Unlock()
	switch _, placesNone := p.unsureGroups(); {
	case len(reached) == 0 && cause == nil:
		return errors.New("the router has not reached a store yet")
	case len(reached) == 0:
		return fmt.Errorf("no group takes writes from this router: %w", cause)
	case p.cutOff():
		return errors.New("the router reaches no leader that has a majority")
	case placesNone:
		return errors.New("the router has no current horizon")
	}
	return nil
}

// Problems returns the lasting trouble of the router's callers.
func (p *Probe) Problems() (problems []cluster.Problem) {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	name := p.agent.Identity.Name
	var failed []timeline.GroupID
	var cause error
	for _, g := range p.groups {
		if g.lasts() {
			failed, cause = append(failed, g.id), g.err
		}
	}
	if len(failed) > 0 {
		problems = append(problems, cluster.Problemf("unreachable",
			"Router %s cannot write to %s (%v). If their stores are up and have room, check the network from the router to them.",
			name, cluster.Named("group", failed), cause))
	}
	if p.unsure.lasts() {
		problems = append(problems, cluster.Problemf("no_horizon",
			"Router %s has no current horizon for %v, and refuses their new points as scheme_unsure. Without control, it needs every store of a group, and a store that has restarted meanwhile may not count. "+
				"Bring back a majority of control, or the router's link to it; if control's disks are lost, run `wattshed recover --control`.",
			name, p.unsure.err))
	}
	if p.refused.lasts() && len(problems) == 0 {
		problems = append(problems, cluster.Problemf("writes_refused",
			"Router %s keeps telling %v writes to come again, and their points age meanwhile. wattshed_points_refused_total has the reason; for overloaded, add stores or routers.",
			name, p.refused.err))
	}
	return problems
}
