package admit

import "time"

// A process sees only its own live work, and the kernel ranks all threads alike. So where a router or another store shares the cores,
// upkeep would take them from that one's writes. While such cores are full, upkeep therefore gets only its share beside all that runs on
// them. See journal/passes.md.

const (
	// Cores are full if they idle for under fullBelow of the time, and shared if other processes have over sharedAbove of it.
	fullBelow, sharedAbove = 0.05, 0.2
)

// neighbours counts what other processes take of the cores.
type neighbours struct {
	usedThen  time.Duration // the process's own time at the last count
	crowded   bool          // the cores were then full and shared
	restUntil time.Duration
}

// count takes the cores' time in a period, how much of that was idle, and the process's time so far.
func (n *neighbours) count(all, idle, used time.Duration) {
	others := all - idle - (used - n.usedThen)
	n.usedThen, n.crowded = used, float64(idle) < fullBelow*float64(all) && float64(others) > sharedAbove*float64(all)
}

// restAfter notes that upkeep with some weight has had a slice.
func (s *Scheduler) restAfter(cost time.Duration, weight float64, now time.Duration) {
	if n := &s.ledger.neighbours; n.crowded {
		n.restUntil = max(n.restUntil, now) + time.Duration(float64(cost)*liveWeight/weight/s.machine.capacity())
	}
}

// restLeft returns how long a class must still leave the cores to other processes.
func (s *Scheduler) restLeft(q *queue, now time.Duration) time.Duration {
	if n := &s.ledger.neighbours; q.class == Upkeep && n.crowded {
		return max(0, n.restUntil-now)
	}
	return 0
}
