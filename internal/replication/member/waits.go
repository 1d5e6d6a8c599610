package member

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A store cannot see how long a write waited before it was read, so the routers say which leaders are slow. A majority
// can do without one slow follower, so the cause is the leader's own: its disk, its link or its share of a CPU.

const (
	// An answer is late if it takes over longWait, and waitRatio times as long as most leaders' do. A leader is slow if its
	// answers are late on average, or a quarter of them are, as when it is stopped for a part of each second.
	longWait, waitRatio = 100 * time.Millisecond, 3
	// It is named only after leastLong long waits. Among many stores each gets few calls, and a lost packet would decide its average.
	leastLong = 3
	// unanswered is the least that a write with no answer counts for.
	unanswered = time.Second
)

// waits follows how long each store takes to answer this node's writes.
type waits struct {
	mu     sync.Mutex
	period map[string]waitSum       // since the last report, by address
	means  map[string]time.Duration // of each store's last period with a write
	mute   map[string]bool          // it has left a probe unanswered, and answered nothing since
	usual  time.Duration            // the median of the means, at the last report
	long   map[string]int           // its waits over longWait, since its last period that was not slow
}

type waitSum struct {
	total                 time.Duration
	calls, answered, late int
}

// note takes one attempt at a call. A probe counts only if it gets no answer, since it does none of a write's work.
func (w *waits) note(addr string, kind rpc.Kind, waited time.Duration, err error) {
	if kind != rpc.KindWrite && kind != rpc.KindProbe {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.period == nil {
		w.period, w.means, w.mute, w.long = map[string]waitSum{}, map[string]time.Duration{}, map[string]bool{}, map[string]int{}
	}
	answered := 1
	if rpc.CodeOf(err) == rpc.Unavailable {
		waited, answered = max(waited, unanswered), 0
		w.mute[addr] = w.mute[addr] || kind == rpc.KindProbe
	} else if delete(w.mute, addr); err != nil {
		return
	}
	if kind == rpc.KindProbe && err == nil {
		// With no traffic, that is all there is to compare a silent store with.
		if mean, known := w.means[addr]; !known || mean >= unanswered {
			w.means[addr] = waited
		}
		return
	}
	if waited > longWait {
		w.long[addr]++
	}
	sum := w.period[addr]
	if waited > w.lateFrom() {
		sum.late++
	}
	w.period[addr] = waitSum{sum.total + waited, sum.calls + 1, sum.answered + answered, sum.late}
}

func (w *waits) lateFrom() time.Duration { return max(longWait, waitRatio*w.usual) }

// keepOnly forgets the addresses at which no node is up. Their last waits would pass for what is usual.
func (w *waits) keepOnly(view *cluster.View) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.means) == 0 {
		return
	}
	up := make(map[string]bool, len(view.Nodes))
	for _, n := range view.Nodes {
		up[n.Addr] = up[n.Addr] || !n.Down
	}
	maps.DeleteFunc(w.means, func(addr string, _ time.Duration) bool { return !up[addr] })
	maps.DeleteFunc(w.mute, func(addr string, _ bool) bool { return !up[addr] })
	maps.DeleteFunc(w.long, func(addr string, _ int) bool { return !up[addr] })
}

// takeSlow returns the addresses of the stores that have been slow since the last call, in order, and those of them that gave no answer.
func (w *waits) takeSlow() (slow, silent []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.period) == 0 {
		return nil, nil
	}
	for addr, sum := range w.period {
		w.means[addr] = sum.total / time.Duration(sum.calls)
	}
	means := slices.Sorted(maps.Values(w.means))
	before := w.lateFrom()
	w.usual = means[(len(means)-1)/2]
	for addr, sum := range w.period {
		// Most stores may be beyond a cut. That is not this node's own fault while it reaches some.
		cut := w.mute[addr] && means[0] < unanswered
		// If all have slowed down, the late answers were counted against too low a bound.
		if often := 4*sum.late >= sum.calls && w.lateFrom() < 2*before; !cut && !often && w.means[addr] <= w.lateFrom() {
			delete(w.long, addr)
		} else if w.long[addr] >= leastLong || sum.answered == 0 {
			slow = append(slow, addr)
		}
	}
	slices.Sort(slow)
	for _, addr := range slow {
		if w.period[addr].answered == 0 {
			silent = append(silent, addr)
		}
	}
	clear(w.period)
	return slow, silent
}
