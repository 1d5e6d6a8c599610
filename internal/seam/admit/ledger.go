package admit

import "time"

const (
	// sparePeriod is how often spare time is counted, and spareSpan about how far back the figure looks. The kernel counts idle time
	// in steps of 10 ms.
	sparePeriod, spareSpan = 100 * time.Millisecond, time.Second
	// mostOverbilled bounds how far the Jobs' bills, some of which are estimates, may run ahead of what the process has really used.
	mostOverbilled = 20 * time.Millisecond
	// Each moment of spare time pays for sendingFactor as much sending, which so takes two thirds of what live work leaves. It always
	// gets leastSending of the cores, and all of them while live work takes under quietShare.
	sendingFactor, leastSending, quietShare = 2, 0.02, 0.05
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
	yieldable time.Duration // what Jobs have used since countedAt, and would have left to live work
	liveThen  time.Duration // live at countedAt
	spare     float64
	quiet     bool
	sendable  time.Duration // what may be spent on sending to peers that catch up
}

func newLedger(machine *Machine, now time.Duration) ledger {
	l := ledger{machine: machine, readAt: now, countedAt: now, spare: 1}
	if machine.Used != nil {
		l.accounted = machine.Used()
	}
	if machine.Idle != nil {
		l.idle = machine.Idle()
	}
	return l
}

// bill notes time that was not live work's.
func (l *ledger) bill(cost time.Duration, yieldable bool) {
	l.accounted += cost
	if yieldable {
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
	spareTime := idle - l.idle + l.yieldable
	spare := float64(spareTime) / float64(period) / l.machine.capacity()
	l.spare += (spare - l.spare) * min(1, float64(period)/float64(spareSpan))
	l.allowSending(spareTime, period)
	l.countedAt, l.idle = now, idle
	l.yieldable, l.liveThen = 0, l.live
}

func (l *ledger) allowSending(spareTime, period time.Duration) {
	all := float64(period) * l.machine.capacity()
	allowed := sendingFactor*spareTime + time.Duration(leastSending*all)
	// Other programs may leave no idle time, but without live work there is nothing to protect.
	if l.quiet = l.machine.Used != nil && float64(l.live-l.liveThen) < quietShare*all; l.quiet {
		allowed = time.Duration(all)
	}
	// Only a debt is carried over, and a long period counts as a usual one.
	allowed = min(allowed, time.Duration(float64(allowed)*float64(2*sparePeriod)/float64(period)))
	l.sendable = min(l.sendable, 0) + allowed
}
