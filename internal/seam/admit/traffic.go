package admit

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Most of what a byte on the network costs falls to the kernel or a tunnel, which stand back for nothing. A duty that sent or fetched
// whenever no live work was ready would fill the machine, and live packets would queue behind its own. So beyond its class's share it
// pays with time that the machine has really had spare. That leaves some of it whatever a byte costs. See journal/full-stores.md.

const (
	// megabyteCost is what a small machine spends on sending or receiving a megabyte, and ownCost the part of that in the process.
	megabyteCost, ownCost = 6 * time.Millisecond, time.Millisecond
	// sparePrice is the spare time that pays for a megabyte.
	sparePrice = 3 * time.Millisecond
	// keptShare of the spare time pays for nothing, in case a byte costs far more.
	keptShare = 0.05
	// Other programs may leave no time spare, and live work too little to have a share beside. A class pays as if leastShare were.
	leastShare = 0.025
	// trafficSpan is about how far back the spare time counts. A shorter one would make traffic swing between all and nothing.
	trafficSpan = 500 * time.Millisecond
	// A class may make up for trafficSlack in which it had no traffic, since sleeps are coarse.
	trafficSlack = 10 * time.Millisecond
)

// traffic spaces out the bytes of one class.
type traffic struct {
	turn      *Budget       // of the task that goes next. The others wait in order, and are priced only when they are next.
	paidUntil time.Duration // the Scheduler's mutex guards this
}

// AwaitTraffic waits until some bytes of a duty may be sent or asked for, and bills its class. Any task may call it. It waits for
// a second at most, once the callers before it have gone.
func (s *Scheduler) AwaitTraffic(class Class, bytes int) { s.awaitTraffic(class, bytes, sched.Forever) }

// AwaitTraffic is that of the Scheduler for a Job that a peer waits for, and takes a second at most in all.
func (j *Job) AwaitTraffic(bytes int) {
	if j != nil {
		j.Aside(func() { j.scheduler.awaitTraffic(j.queue.class, bytes, longestWait) })
	}
}

func (s *Scheduler) awaitTraffic(class Class, bytes int, timeout time.Duration) {
	if s == nil || s.machine.Idle == nil {
		return
	}
	q, limit := &s.queues[class], sched.After(s.rt, timeout)
	if q.traffic.turn.Take(Nobody, 1, timeout) {
		defer q.traffic.turn.Give(Nobody, 1)
	}
	if wait := min(s.bookTraffic(q, bytes), limit.Left()); wait > 0 {
		sched.Sleep(s.rt, wait)
	}
}

// bookTraffic returns how long it is until the class's earlier bytes are paid for.
func (s *Scheduler) bookTraffic(q *queue, bytes int) (wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, l := s.rt.Elapsed(), &s.ledger
	s.readLedger(now)
	// These are the shares of the cores that would pay for traffic at the price.
	bySpare := l.unsent - keptShare
	byRight := max(leastShare, l.liveShare*s.ownWeight(q, now)/liveWeight*float64(sparePrice)/float64(megabyteCost))
	each := func(perMegabyte time.Duration) time.Duration { return perMegabyte * time.Duration(bytes) >> 20 }
	length := time.Duration(float64(each(sparePrice)) / max(bySpare, byRight) / s.machine.capacity())
	wait = q.traffic.paidUntil - now
	q.traffic.paidUntil = min(max(q.traffic.paidUntil, now-trafficSlack)+length, now+longestWait)
	if bySpare > byRight {
		l.sent += each(sparePrice)
	}
	s.charge(q, each(megabyteCost), now)
	l.bill(each(ownCost), false, false)
	return wait
}
