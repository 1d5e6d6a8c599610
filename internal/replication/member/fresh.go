package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// freshTimeout outlasts an election of the control leader.
	freshTimeout = 3 * time.Second
	// controlPatience is how long a read waits for control before it turns to pledges.
	controlPatience = 200 * time.Millisecond
	pledgePatience  = time.Second
	// controlRounds is how often a read asks control before it fails.
	controlRounds = 2
	// One meter with a fast clock makes each of its requests ask control. A node's rounds start at least
	// roundGapPerNode apart for each node of the cluster, up to maxRoundGap, so that they cannot swamp the leader.
	roundGapPerNode, maxRoundGap = 250 * time.Microsecond, 100 * time.Millisecond
)

var errUnconfirmed = rpc.Errorf(rpc.Unavailable, "the control group did not confirm the timeline in time")

// rounds lets many callers share one call: each is served by the first round that starts after it came.
type rounds struct {
	mu                    sync.Mutex
	wanted, started, done uint64
	err                   error // of round done
	finished              sched.Watch
	nextStart             time.Duration // used only by the task that runs the rounds
}

func never() bool { return false }

// enter asks for a round, and returns a function that waits for it. The wait also ends if needless holds when finished
// changes.
func (r *rounds) enter(rt sched.Runtime, gap time.Duration, call func() error) func(timeout time.Duration, needless func() bool) error {
	r.mu.Lock()
	round, idle := r.started+1, r.wanted == r.done
	r.wanted = round
	r.mu.Unlock()
	if idle {
		rt.Go(func() { r.run(rt, gap, call) })
	}
	return func(timeout time.Duration, needless func() bool) error {
		err := errUnconfirmed
		r.finished.Await(rt, timeout, func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.done >= round {
				err = r.err
			}
			return r.done >= round || needless()
		})
		return err
	}
}

func (r *rounds) run(rt sched.Runtime, gap time.Duration, call func() error) {
	for more := true; more; r.finished.Changed() {
		if wait := r.nextStart - rt.Elapsed(); wait > 0 {
			sched.Sleep(rt, wait)
		}
		r.nextStart = rt.Elapsed() + gap
		r.mu.Lock()
		r.started++
		r.mu.Unlock()
		err := call()
		r.mu.Lock()
		r.done, r.err, more = r.started, err, r.wanted > r.started
		r.mu.Unlock()
	}
}

// Fresh returns a view that has all that control had committed when the call began.
func (a *Agent) Fresh(timeout time.Duration) (*cluster.View, error) {
	return a.viewAfter(a.fresh.enter(a.Runtime, a.roundGap(), a.confirm)(timeout, never))
}

func (a *Agent) roundGap() time.Duration {
	return min(maxRoundGap, roundGapPerNode*time.Duration(len(a.View().Nodes)))
}

// viewAfter returns the view with the outcome of a round.
func (a *Agent) viewAfter(err error) (*cluster.View, error) {
	view := *a.View()
	view.Present = a.present.Load()
	return &view, err
}

// FreshRequest asks control for what it has committed beyond a position.
type FreshRequest struct {
	cluster.Position
	// Borne is the latest timestamp that has waited for the horizon at the caller.
	Borne int64 `json:",omitempty"`
}

// confirm brings the view up to the control leader's.
func (a *Agent) confirm() error {
	have := a.View().Position()
	if have.Cluster == "" {
		return ErrNotFormed // only followLoop may choose the node's cluster
	}
	request, _ := json.Marshal(FreshRequest{have, a.borne.Load()}) // it has only strings and numbers
	reply, leader, err := a.AskControl(rpc.KindFreshView, freshTimeout, request)
	if err != nil {
		return err
	}
	var confirmed Delivery
	if err := json.Unmarshal(reply, &confirmed); err != nil {
		return fmt.Errorf("cannot decode the view of %s: %w", leader, err)
	}
	a.present.Store(confirmed.Present)
	err = a.receive(leader, confirmed, freshTimeout, true)
	if errors.Is(err, cluster.ErrForked) {
		err = fmt.Errorf("%w (%w)", cluster.ErrSuperseded, err)
	}
	a.stopIfOutcast(err)
	return err
}

// Covering returns a view whose timeline names every partition that holds an acknowledged point of sel. For
// a range that reaches past the horizon it asks control or, if control is silent, the groups themselves.
func (a *Agent) Covering(sel point.Selector, timeout time.Duration) (*cluster.View, error) {
	view, deadline := a.View(), sched.After(a.Runtime, timeout)
	if view.Formed() && sel.To <= view.Horizon() {
		return view, nil
	}
	confirmed := a.fresh.enter(a.Runtime, a.roundGap(), a.confirm)
	if !a.Overdue() {
		if view, err := a.viewAfter(confirmed(min(controlPatience, timeout), never)); err == nil && view.Formed() {
			return view, nil
		}
	}
	// A failed node may hold up control and the pledges alike, so the read takes whichever comes first.
	var pledged atomic.Pointer[cluster.View]
	var over atomic.Bool
	defer over.Store(true)
	a.Runtime.Go(func() {
		// A silent store may start, or a detour to it may be found.
		for ; !over.Load(); sched.Sleep(a.Runtime, groupcall.ScoutTime) {
			if view := a.coveringByPledges(sel, pledgePatience); view != nil {
				pledged.Store(view)
				a.fresh.finished.Changed()
				return
			}
		}
	})
	for round := 1; ; round++ {
		view, err := a.viewAfter(confirmed(deadline.Left(), func() bool { return pledged.Load() != nil }))
		switch {
		case pledged.Load() != nil:
			return pledged.Load(), nil
		case !view.Formed():
			return view, ErrNotFormed
		case err == nil || round == controlRounds || deadline.Left() <= 0:
			return view, err
		}
		confirmed = a.fresh.enter(a.Runtime, a.roundGap(), a.confirm)
	}
}

// coveringByPledges returns the view if pledges show that no open partition which sel touches ends
// below sel.To, and otherwise nil. Only pledges given after the read began can show that.
func (a *Agent) coveringByPledges(sel point.Selector, timeout time.Duration) *cluster.View {
	doubtful := func(view *cluster.View) (partitions []*timeline.Partition, groups []cluster.Group) {
		for _, p := range view.Timeline.Touching(sel) {
			if p.Until == timeline.Open && view.Sure(p) < sel.To {
				partitions, groups = append(partitions, p), append(groups, view.Groups[p.Group])
			}
		}
		return partitions, groups
	}
	_, groups := doubtful(a.View())
	pledges := a.gather(a.View(), stayingStores(groups), timeout, func(addr string, wanted int64, timeout time.Duration) cluster.Pledge {
		return a.PledgeAnyWay(addr, timeout, func() cluster.Pledge { return a.askPledge(addr, wanted, timeout) })
	})
	view := a.View()
	partitions, _ := doubtful(view)
	pledged := view.WithPledges(pledges)
	if !view.Formed() || slices.ContainsFunc(partitions, func(p *timeline.Partition) bool { return !pledged.Unended(p, sel.To) }) {
		return nil
	}
	return view
}
