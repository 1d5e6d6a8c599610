package admit

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Most of what sending costs comes later, in the kernel or a tunnel, where it stands back for nothing. A Job that sent whenever no
// live work was ready would fill the machine, and live packets would queue behind its own. So beyond its class's share it pays with
// time that the machine has really had spare. That leaves some of it whatever a byte costs.

const (
	// megabyteCost is what a small machine spends on sending a megabyte, and sparePrice the spare time that pays for it.
	megabyteCost, sparePrice = 6 * time.Millisecond, 3 * time.Millisecond
	// keptShare pays for nothing, in case a byte costs far more.
	keptShare = 0.05
	// Other programs may leave no time spare. Live work that takes under lightShare of the cores needs none kept for it.
	lightShare = 0.15
	// sendingSpan is about how far back the spare time counts. A shorter one would make sending swing between all and nothing.
	sendingSpan  = 500 * time.Millisecond
	sendingPause = 5 * time.Millisecond
)

// AwaitSending waits until the Job may give some bytes to the network, for a second at most, and bills it for them.
func (j *Job) AwaitSending(bytes int) {
	if j == nil {
		return
	}
	rt := j.scheduler.rt
	for limit := sched.After(rt, longestWait); !j.paysFor(bytes, limit.Left() <= 0); {
		j.Aside(func() { sched.Sleep(rt, sendingPause) })
	}
}

func (j *Job) paysFor(bytes int, must bool) bool {
	s := j.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	now, l := s.rt.Elapsed(), &s.ledger
	if s.readLedger(now); s.machine.Idle == nil {
		return true
	}
	if s.sentUntil > now && !must {
		return false
	}
	// These are the shares of the cores that would pay for sending at the price.
	bySpare, byLightness := l.unsent-keptShare, lightShare-l.liveShare
	byWeight := l.liveShare * j.queue.weight(now) / liveWeight * float64(sparePrice) / float64(megabyteCost)
	price := sparePrice * time.Duration(bytes) >> 20
	length := time.Duration(float64(price) / max(bySpare, byLightness, byWeight) / s.machine.capacity())
	s.sentUntil = min(max(s.sentUntil, now-2*sendingPause)+length, now+longestWait)
	if j.vacant {
		l.sent += price
	}
	s.bill(j.queue, megabyteCost*time.Duration(bytes)>>20, false, now)
	return true
}
