package query

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// These bound the gap between a router's calls to a group that has no room. Below the least, calls are not spaced.
const leastGap, firstGap, longestGap = time.Millisecond, 10 * time.Millisecond, 500 * time.Millisecond

// callClass is the calls of one class to one group.
type callClass struct {
	group timeline.GroupID
	class class
}

// gaps spaces out a router's calls to a store that refuses some, since on a full machine a refusal costs as much as a
// small page. Each refusal doubles the gap between calls, and each page shortens it by a quarter.
type gaps struct {
	mu      sync.Mutex
	byClass map[callClass]*gap
}

type gap struct {
	length        time.Duration
	next, widened time.Duration // when a call may go, and when the length last grew
}

// try returns 0 if a call may go now, and otherwise the least that it must wait.
func (g *gaps) try(l callClass, now time.Duration) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch s := g.byClass[l]; {
	case s == nil || s.length == 0:
		return 0
	case now < s.next:
		return s.next - now
	default:
		s.next = now + s.length
		return 0
	}
}

// refused doubles a class's gap after a refusal, unless the refused call was sent before the gap last grew.
func (g *gaps) refused(l callClass, sent, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byClass[l] == nil {
		g.byClass[l] = new(gap)
	}
	if s := g.byClass[l]; sent >= s.widened || s.length == 0 {
		s.length = min(max(2*s.length, firstGap), longestGap)
		s.next, s.widened = now+s.length, now
	}
}

func (g *gaps) served(l callClass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.byClass[l]; s != nil {
		s.length -= s.length / 4
		if s.length < leastGap {
			s.length = 0
		}
	}
}
