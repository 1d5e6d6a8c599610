package member

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/rpc"
	"github.com/veltra-grid/wattshed/internal/sched"
)

// freshTimeout outlasts an election of the control leader.
const freshTimeout = 3 * time.Second

// rounds lets many callers share one call: each is served by the first round that starts after it came.
type rounds struct {
	mu                    sync.Mutex
	wanted, started, done uint64
	err                   error // of round done
	finished              sched.Watch
}

func (r *rounds) join(rt sched.Runtime, timeout time.Duration, call func() error) error {
	r.mu.Lock()
	round, idle := r.started+1, r.wanted == r.done
	r.wanted = round
	r.mu.Unlock()
	if idle {
		rt.Go(func() { r.run(call) })
	}
	err := rpc.Errorf(rpc.Unavailable, "the control group did not confirm the timeline in time")
	r.finished.Await(rt, timeout, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.done >= round {
			err = r.err
		}
		return r.done >= round
	})
	return err
}

func (r *rounds) run(call func() error) {
	for more := true; more; r.finished.Changed() {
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
	err := a.fresh.join(a.Runtime, timeout, func() error {
		u, err := callControl[*cluster.Update](a, rpc.KindFreshView, freshTimeout, a.View().Position())
		if err != nil {
			return err
		}
		return a.Adopt(u)
	})
	return a.View(), err
}

// Covering returns a view whose timeline names every partition that holds an acknowledged point of sel.
func (a *Agent) Covering(sel point.Selector, timeout time.Duration) (*cluster.View, error) {
	if view := a.View(); view.Formed() && sel.To <= view.Horizon() {
		return view, nil
	}
	view, err := a.Fresh(timeout)
	if err == nil && !view.Formed() {
		err = ErrNotFormed
	}
	return view, err
}
