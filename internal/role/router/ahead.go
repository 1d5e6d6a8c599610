package router

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Clocks that come back slow from a stop of all nodes look like a shorter stop, and only the meters' own clocks show it. They
// also show whether control is right when its clocks alone have jumped ahead.
// A fast meter among right ones must still be refused for good, or its collector would repeat the whole batch.

// crowdMeters is how many meters of a request must be ahead to put cluster time in doubt.
const crowdMeters = 3

var crowdAhead = &failure{point.SchemeUnsure, "many meters are ahead of cluster time, which is in doubt since a stop of all nodes or a jump of control's clocks; " +
	"mend the nodes' clocks, or run `wattshed accept-clocks` if control's are right"}

// doubtedStamps has the latest stamp that has put cluster time in doubt. No point up to there is called one from the future, since
// in a repeat of its request, or in a backlog, such points may be the few.
type doubtedStamps struct {
	mu     sync.Mutex
	latest int64
}

// doubtedUntil returns the time up to which the request's held points may be live, though fresh takes them for future ones.
func (q *request) doubtedUntil(fresh *cluster.View) int64 {
	if fresh == nil || !fresh.Clock.Resumed && fresh.Clock.Jump-fresh.Clock.Followed <= cluster.SmallJump {
		return 0
	}
	held, newest, meters := &q.unsure, fresh.Newest(), map[string]bool{}
	var ahead int
	var latest, latestNear int64
	for i, time := range held.Times {
		if time <= newest {
			continue
		}
		if ahead, latest = ahead+1, max(latest, time); len(meters) < crowdMeters {
			meters[string(held.Meter(i))] = true
		}
		// One sender's clock may hold up the other senders' fast meters, but not until their batches are too old.
		if time-newest < int64(fresh.Settings.LateWindow/2) {
			latestNear = max(latestNear, time)
		}
	}
	c := &q.router.doubted
	c.mu.Lock()
	defer c.mu.Unlock()
	if 2*ahead <= q.points || len(meters) < crowdMeters {
		return c.latest
	}
	c.latest = max(c.latest, latestNear)
	return latest
}
