package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// While a request's hold lasts, its cuts stay and its partitions are left alone. But a split asks
// only for cuts. So once its pieces have had time to settle, they may move or be cut again if
// nothing else relieves a store.

// settleTime returns how long a split's pieces are left alone whatever the load. It also serves as the hold of a scheme
// that has none recorded.
func settleTime(s cluster.Settings) time.Duration { return max(time.Minute, s.LateWindow*2/3) }

// holds reports whether a scheme was requested by an operator, and its hold
// still lasts.
func (l *layout) holds(s *timeline.Scheme) bool {
	hold := settleTime(l.view.Settings)
	if s.Hold != nil {
		hold = *s.Hold
	}
	return requested(s) && time.Duration(l.view.Clock.Now()-s.Effective) < hold
}

// hold marks a piece if a request that is still held began its partition.
func (l *layout) hold(p *piece) {
	began := &l.view.Timeline.After(p.origin.Version - 1)[0]
	p.held = began.Version == p.origin.Version && l.holds(began)
	p.split = p.held && len(began.Begins) > len(began.Ends)
	p.yielding = p.split && l.age(p.origin) >= settleTime(l.view.Settings)
}

// release frees the held pieces that yield, and reports whether there were any.
func (l *layout) release() (some bool) {
	for _, p := range l.pieces {
		if p.yielding {
			p.held, some = false, true
		}
	}
	return some
}

// lastingCuts returns the cuts that no merge may remove, in order.
func (l *layout) lastingCuts() (cuts []string) {
	add := func(s *timeline.Scheme) {
		for _, part := range s.Begins {
			cuts = append(cuts, part.Keys.Start)
		}
	}
	add(new(l.foundation()))
	schemes := l.view.Timeline.Schemes()
	for i := range schemes {
		if l.holds(&schemes[i]) {
			add(&schemes[i])
		}
	}
	slices.Sort(cuts)
	return cuts
}
