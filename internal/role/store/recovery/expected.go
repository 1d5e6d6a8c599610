package recovery

import (
	"math"
	"sync"
	"time"
)

// Salvage cannot add to cold time. So time stays hot while it is known to lack points, and briefly while some may be on their way.

// offerPatience is how long a store may take to start with the others and offer its tail, or to repeat an offer.
const offerPatience = 15 * time.Second

// expected says that points from some timestamp on may soon be offered for salvage, and how long to wait for them.
type expected struct {
	mu    sync.Mutex
	from  int64
	until time.Duration
}

// AwaitTails keeps time hot for a while. Call it when a new leader may have replaced acknowledged entries.
func (m *Replica) AwaitTails(from int64) { m.expect(from, offerPatience) }

func (m *Replica) expect(from int64, patience time.Duration) {
	a, now := &m.expected, m.rt.Elapsed()
	a.mu.Lock()
	defer a.mu.Unlock()
	if now < a.until {
		from = min(from, a.from)
	}
	a.from, a.until = from, max(a.until, now+patience)
}

// RetentionsInDoubt reports whether a recovery of control may have lost a longer retention.
func (m *Replica) RetentionsInDoubt() bool { return m.agent.View().OrdersInDoubt() }

// AwaitedFrom implements cold.Group.
func (m *Replica) AwaitedFrom() int64 {
	if m.RetentionsInDoubt() {
		return 0
	}
	from, below := int64(math.MaxInt64), m.engine.Catalog().Below
	for _, loss := range m.group().Losses {
		// What a copy has of cold time cannot be added, however long the rest waits.
		if !loss.CutOff && (loss.Until > below || loss.Shown.Index == 0) {
			from = min(from, loss.From)
		}
	}
	m.expected.mu.Lock()
	defer m.expected.mu.Unlock()
	if m.rt.Elapsed() < m.expected.until {
		from = min(from, m.expected.from)
	}
	return from
}
