package consensus

import (
	"sync"
	"time"
)

// A follower that lags gets twice its group's new entries. When a store or a zone returns, all of a node's groups have one, and a busy
// node has no time for that. So they take turns.
const (
	// A group keeps the turn, or goes on waiting for it, until it has not asked for turnLapse.
	turnLapse = time.Second
	// After waiting for longestTurn a group goes ahead without the turn, since another's follower may never catch up.
	longestTurn = time.Minute
)

// feeding is a node's turn to send entries from its disk.
type feeding struct {
	mu     sync.Mutex
	holder *feeder
}

// feeder is one group's claim to the turn. The feeding's lock guards it.
type feeder struct{ since, until time.Duration }

// allows takes the turn if that is free, and reports whether the group may go ahead.
func (f *feeding) allows(group *feeder, now time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.holder == nil || now >= f.holder.until {
		f.holder = group
	}
	if now >= group.until {
		group.since = now
	}
	group.until = now + turnLapse
	return f.holder == group || now-group.since >= longestTurn
}
