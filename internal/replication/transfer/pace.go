package transfer

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Priority says how urgent a copy is, which depends on what waits for it.
type Priority uint8

const (
	Routine  Priority = iota // nothing waits
	Flushing                 // a flush waits, and would otherwise make the file itself
	Urgent                   // a replica cannot serve without it, so its group may be short of a member
)

// priorityRules has the speeds of each Priority, in bytes a second. A copy uses the processor time that live writes leave
// over, up to its ceiling. Once it is more than grace behind its floor, it competes with live writes too.
var priorityRules = [...]struct {
	class          admit.Class
	floor, ceiling float64
	grace          time.Duration
}{
	Routine:  {admit.CatchUp, 16e6, 128e6, 30 * time.Second},
	Flushing: {admit.Flush, 16e6, 128e6, 30 * time.Second},
	Urgent:   {admit.CatchUp, 120e6, 500e6, 0},
}

const (
	// A node with no processor time to spare still sends leastSending bytes a second for all urgent copies together, and as many for
	// all the others. Unless its live writes are waiting, urgent ones get urgentSending, so that two survivors make up their floor.
	leastSending, urgentSending = 20e6, 60e6
	// longestHold bounds the wait of a chunk that is to be sent, so that its caller does not take the node for dead.
	longestHold = time.Second
	// mostOverdue bounds how late a copy counts as, since a slow source is no reason to take ever more of the processor.
	mostOverdue = 20 * time.Second

	// StrainPeriod is the least time between two calls of Pace.Strained.
	StrainPeriod = 100 * time.Millisecond
	// Urgent copies lose their floor for leastBackoff after live writes have waited. That doubles, up to mostBackoff, whenever
	// they wait again soon after the floor is back.
	leastBackoff, mostBackoff = time.Second, 2 * time.Minute
)

func timeFor(bytes int64, perSecond float64) time.Duration {
	return time.Duration(float64(bytes) / perSecond * float64(time.Second))
}

// Pace shares one node's processor, disk and link between its live writes and all the copies that it makes or serves.
type Pace struct {
	Runtime   sched.Runtime
	Scheduler *admit.Scheduler
	// Strained reports whether a live write has been waiting at the node ever since the last call.
	Strained func() bool

	Uplink Uplink

	writing, sending, sendingUrgent sched.Pacer

	mu                    sync.Mutex
	sampleAt              time.Duration
	backoff, backoffUntil time.Duration
}

// calm reports whether urgent copies may compete with live writes, which they may unless those have lately waited. The
// cost of a byte differs tenfold between machines, so no fixed floor is both useful and safe on all of them.
func (p *Pace) calm() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.Runtime.Elapsed()
	if now >= max(p.sampleAt, p.backoffUntil) {
		p.sampleAt = now + StrainPeriod
		if p.Strained() {
			if now > p.backoffUntil+2*leastBackoff {
				p.backoff = 0
			}
			p.backoff = min(max(2*p.backoff, leastBackoff), mostBackoff)
			p.backoffUntil = now + p.backoff
		}
	}
	return now >= p.backoffUntil
}

// write adds a chunk to a file. The chunk is overdue after within.
func (p *Pace) write(w *disk.SealedWriter, chunk []byte, priority Priority, within time.Duration) error {
	if wait, _ := p.writing.Book(p.Runtime.Elapsed(), 0, sched.Forever); wait > 0 {
		sched.Sleep(p.Runtime, wait)
	}
	if priority == Urgent && within < 0 && !p.calm() {
		within = 0
	}
	job := p.Scheduler.Begin(priorityRules[priority].class, max(within, -mostOverdue))
	_, err := w.Write(chunk)
	job.End()
	if err != nil {
		return err
	}
	began := p.Runtime.Elapsed()
	err = w.SyncIfDue()
	// After a slow sync all the node's copies rest for as long, which leaves the log half of the disk.
	if now := p.Runtime.Elapsed(); now-began > queueLimit {
		p.writing.Book(now, min(now-began, longestHold), longestHold)
	}
	return err
}

// hold waits until a chunk may be sent, and returns how long that took.
func (p *Pace) hold(urgent bool) time.Duration {
	if p.Scheduler.MaySend(ChunkBytes) {
		return 0
	}
	turns, length := &p.sending, timeFor(ChunkBytes, leastSending)
	if urgent {
		if turns = &p.sendingUrgent; p.calm() {
			length = timeFor(ChunkBytes, urgentSending)
		}
	}
	began := p.Runtime.Elapsed()
	wait, booked := turns.Book(began, length, longestHold)
	for turn := sched.After(p.Runtime, min(wait, longestHold)); turn.Left() > 0; {
		sched.Sleep(p.Runtime, min(turn.Left(), queueLimit/2))
		if turn.Left() > 0 && p.Scheduler.MaySend(ChunkBytes) {
			if booked {
				turns.Book(p.Runtime.Elapsed(), -length, sched.Forever)
			}
			break
		}
	}
	return p.Runtime.Elapsed() - began
}
