package api

import (
	"context"
	"slices"
	"sync"
	"time"
)

// lookEvery is how often a line that is not empty looks for room.
const lookEvery = 5 * time.Millisecond

// A line holds the senders that have asked for room, and invites them in the order in which their batches were first
// tried. If each question were answered by the luck of its moment, some batches would lose every draw.
type line struct {
	// invite reports whether there is room for a body now, and if so expects it.
	invite func(bytes int64) bool

	mu      sync.Mutex
	askers  []*asker // oldest first
	looking bool
}

type asker struct {
	since   time.Time
	bytes   int64
	invited chan struct{}
}

// await reports whether a body is invited within maxTurnWait. Its sender has been trying for as long as waited.
func (l *line) await(ctx context.Context, bytes int64, waited time.Duration) bool {
	a := &asker{time.Now().Add(-waited), bytes, make(chan struct{})}
	l.join(a)
	select {
	case <-a.invited:
		return true
	case <-time.After(maxTurnWait):
	case <-ctx.Done():
	}
	return !l.leave(a)
}

func (l *line) join(a *asker) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := slices.BinarySearchFunc(l.askers, a.since, func(b *asker, since time.Time) int { return b.since.Compare(since) })
	if l.askers = slices.Insert(l.askers, i, a); !l.looking {
		l.advanceLocked()
	}
}

// leave reports false if the asker has just been invited.
func (l *line) leave(a *asker) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.askers, a)
	if i >= 0 {
		l.askers = slices.Delete(l.askers, i, i+1)
	}
	return i >= 0
}

// advanceLocked invites as many as there is room for, and looks again later if any are left.
func (l *line) advanceLocked() {
	n := 0
	for ; n < len(l.askers) && l.invite(l.askers[n].bytes); n++ {
		close(l.askers[n].invited)
	}
	l.askers = slices.Delete(l.askers, 0, n)
	if l.looking = len(l.askers) > 0; l.looking {
		time.AfterFunc(lookEvery, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.advanceLocked()
		})
	}
}
