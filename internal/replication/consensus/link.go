package consensus

import (
	"sync"
	"time"
)

// linkMeter measures the standing queue on a node's link from its Raft messages. It goes by the quickest message in each direction,
// so a slow peer or a burst does not count. It reads no clock, and the zero linkMeter is ready for use.
type linkMeter struct {
	mu      sync.Mutex
	in, out leastWait
	blinded bool // the period has had a message that says nothing
}

// leastWait is the shortest wait in the last period that had any message.
type leastWait struct {
	wait  time.Duration
	fresh bool // that period is the present one
}

func (l *leastWait) note(wait time.Duration) {
	if wait > 0 && (!l.fresh || wait < l.wait) {
		*l = leastWait{wait, true}
	}
}

// note takes how long a message to this node and one from it were held up. Either is 0 if it is not known.
// A peer that is short of time sends and reads late, so its messages say nothing of the link.
func (m *linkMeter) note(in, out time.Duration, peerShort bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if peerShort {
		m.blinded = true
		return
	}
	m.in.note(in)
	m.out.note(out)
}

// endPeriod returns how long even the quickest round trip has queued.
func (m *linkMeter) endPeriod() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.blinded && !m.in.fresh {
		m.in.wait, m.out.wait = 0, 0
	}
	m.in.fresh, m.out.fresh, m.blinded = false, false, false
	return m.in.wait + m.out.wait
}
