package consensus

import (
	"sync/atomic"
	"time"
)

// pulse tells for how long a node has run since it last stood still. Messages that came before then have waited for this node, so
// the rest of their age says nothing of their sender or its link. It reads no clock, and any task may use it.
type pulse struct{ tickedAt, resumedAt atomic.Int64 }

// beat notes a tick.
func (p *pulse) beat(now time.Duration) {
	p.ranFor(now)
	p.tickedAt.Store(int64(now))
}

// ranFor does not wait for the tick to notice a standstill, since the messages may be read first.
func (p *pulse) ranFor(now time.Duration) time.Duration {
	if now-time.Duration(p.tickedAt.Load()) > tickInterval+chokedAge {
		p.resumedAt.Store(int64(now))
	}
	return now - time.Duration(p.resumedAt.Load())
}
