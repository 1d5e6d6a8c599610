package admit

import (
	"sync/atomic"
	"time"
)

const (
	// sparePeriod is how often spare time is counted, and the spans about how far back the figures look. The kernel counts idle time
	// in steps of 10 ms.
	sparePeriod, spareSpan, nowSpan = 100 * time.Millisecond, time.Second, 300 * time.Millisecond
	usualSpan                       = 5 * time.Second
	// mostOverbilled bounds how far the Jobs' bills, some of which are estimates, may run ahead of what the process has really used.
	mostOverbilled = 20 * time.Millisecond
)

// ledger counts where the processor time of the process's cores goes. Live work never asks for any, so its part is what the
// process has used, less what Jobs were billed.
type ledger struct {
	machine *Machine

	readAt    time.Duration
	accounted time.Duration // of the process's time: as live work, or in bills
	live      time.Duration

	countedAt time.Duration
	idle      time.Duration // the machine's count at countedAt
	// vacant is what Jobs have used since countedAt while no live work was ready, and yieldable the part that could as well have waited.
	vacant, yieldable     time.Duration
	reading               time.Duration // the part of yieldable that went to reads
	upkeep                time.Duration // what could have been put off since countedAt
	spare, spareNow       float64
	unused, usuallyUnused float64
	inNeed, usuallyInNeed float64

	sent     time.Duration // the price of what has been sent since countedAt, and could have waited
	liveThen time.Duration // live at countedAt
	// unsent is the share of the cores that is spare even beside sending, and liveShare that of live work.
	unsent, liveShare float64

	published atomic.Pointer[spareFigures] // any task may read this
}

// spareFigures are shares of the cores, as they were counted at some time.
type spareFigures struct {
	at                              time.Duration
	spare, spareNow, unused, inNeed float64
}

var allSpare = spareFigures{spare: 1, spareNow: 1, unused: 1, inNeed: 1}

func (l *ledger) publish() {
	l.published.Store(&spareFigures{
		l.countedAt, min(1, l.spare), min(1, l.spareNow), min(1, l.unused, l.usuallyUnused), min(1, l.inNeed, l.usuallyInNeed),
	})
}

func (l *ledger) open(machine *Machine, now time.Duration) {
	*l = ledger{machine: machine, readAt: now, countedAt: now, spare: 1, spareNow: 1, unsent: 1, unused: 1, usuallyUnused: 1, inNeed: 1, usuallyInNeed: 1}
	if machine.Used != nil {
		l.accounted = machine.Used()
	}
	if machine.Idle != nil {
		l.idle, l.usuallyUnused, l.usuallyInNeed = machine.Idle(), 0, 0 // A process that has just started has yet to meet its work.
	}
	l.publish()
}

// bill notes time that was not live work's.
func (l *ledger) bill(cost time.Duration, vacant, canWait bool) {
	l.accounted += cost
	if vacant {
		l.vacant += cost
	}
	if vacant && canWait {
		l.yieldable += cost
	}
}

// read brings the ledger up to date, and returns what live work has used since the last reading.
func (l *ledger) read(now time.Duration) (live time.Duration) {
	if now-l.readAt < slice {
		return 0
	}
	l.readAt = now
	if l.machine.Used != nil {
		used := l.machine.Used()
		live = max(0, used-l.accounted)
		l.accounted = min(l.accounted+live, used+mostOverbilled)
		l.live += live
	}
	l.countSpare(now)
	return live
}

func (l *ledger) countSpare(now time.Duration) {
	period := now - l.countedAt
	if l.machine.Idle == nil || period < sparePeriod {
		return
	}
	idle := l.machine.Idle()
	average := func(share *float64, used, span time.Duration) {
		*share += (float64(used)/float64(period)/l.machine.capacity() - *share) * min(1, float64(period)/float64(span))
	}
	idled := idle - l.idle
	average(&l.spare, idled+l.yieldable+l.sent, spareSpan)
	average(&l.spareNow, idled+l.vacant+l.sent, nowSpan)
	average(&l.unsent, idled+l.vacant, trafficSpan)
	average(&l.liveShare, l.live-l.liveThen, trafficSpan)
	average(&l.unused, idled+l.reading, spareSpan)
	average(&l.usuallyUnused, idled+l.reading, usualSpan)
	average(&l.inNeed, idled+l.reading+l.upkeep, spareSpan)
	average(&l.usuallyInNeed, idled+l.reading+l.upkeep, usualSpan)
	l.liveThen, l.reading, l.upkeep = l.live, 0, 0
	l.countedAt, l.idle, l.vacant, l.yieldable, l.sent = now, idle, 0, 0, 0
	l.publish()
}
