package admit

import (
	"math"
	"time"
)

const (
	// burst is how much unused room is kept, so that a Job runs several slices for each time that it is woken.
	burst = 8 * slice
	// roomPeriod is how often room is measured. The kernel counts idle time in steps of 10 ms.
	roomPeriod = 100 * time.Millisecond
	// quietAfter is how long after the last live write the Jobs may fill the machine.
	quietAfter = time.Second
	// idleReserve is how much of one core is kept idle. It grows with the square root of the number of
	// cores, as queues need.
	idleReserve = 0.15
	// busySpan is about how far back busy looks.
	busySpan = 2 * time.Second
	// leastRoom keeps the cost of a slice finite, in cores.
	leastRoom = 0.02
)

// room is the processor time that Jobs may take. It follows the machine's idle time and not the process's own, since
// the network's work, a hypervisor and other processes take from the same cores.
type room struct {
	machine Machine
	cores   float64       // the rate at which Jobs may run
	freeAt  time.Duration // when the slices so far are paid for
	busy    float64       // the part of the cores that is neither idle nor taken by Jobs
	tight   bool          // less than the reserve was idle in the last period, beside live writes

	measuredAt, idle time.Duration
	taken            time.Duration // since measuredAt
	writes           int64
	wroteAt          time.Duration
}

func newRoom(machine Machine) room {
	return room{machine: machine, cores: float64(machine.Cores), wroteAt: -quietAfter}
}

// take charges a slice that ends now. It adds no debt beyond a limit, since slices that a class ran on its own share would otherwise
// add to it without end.
func (r *room) take(ran, now, limit time.Duration) {
	r.taken += ran
	if r.cores < float64(r.machine.Cores) {
		r.freeAt = min(max(r.freeAt, now-ran-burst)+time.Duration(float64(ran)/r.cores), max(r.freeAt, now+limit))
	}
}

// measure sets the rate from the last period: what the Jobs took, plus half of the idle time beyond
// the reserve. It takes only half, since other stores may see the same idle cores. A full machine
// does not show by how much it is short, so the rate then falls steeply.
func (r *room) measure(now time.Duration) {
	period := now - r.measuredAt
	if r.machine.Idle == nil || period < roomPeriod {
		return
	}
	idle, writes, all := r.machine.Idle(), r.machine.Writes(), float64(r.machine.Cores)
	if writes != r.writes {
		r.wroteAt = now
	}
	taken, free, reserve := float64(r.taken)/float64(period), float64(idle-r.idle)/float64(period), idleReserve*math.Sqrt(all)
	switch {
	case now-r.wroteAt >= quietAfter:
		r.cores = all
	case free < reserve/4:
		r.cores = taken * 0.6
	default:
		r.cores = taken + (free-reserve)/2
	}
	r.cores, r.tight = min(max(r.cores, leastRoom), all), free < reserve && now-r.wroteAt < quietAfter
	r.busy += (max(0, 1-(free+taken)/all) - r.busy) * min(1, float64(period)/float64(busySpan))
	r.measuredAt, r.idle, r.taken, r.writes = now, idle, 0, writes
}
