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

// priorityRules has the class of each Priority, and its speeds in bytes a second. A copy takes the processor time that live writes
// leave over. It is overdue once it is more than grace behind its due speed, and its class's share then grows.
var priorityRules = [...]struct {
	class        admit.Class
	due, ceiling float64
	grace        time.Duration
}{
	Routine:  {admit.CatchUp, 16e6, 128e6, 30 * time.Second},
	Flushing: {admit.Flush, 16e6, 128e6, 30 * time.Second},
	Urgent:   {admit.CatchUp, 34e6, 500e6, 0},
}

const (
	// longestHold bounds the wait of a chunk that is to be sent, so that its caller does not take the node for dead.
	longestHold = time.Second
	// mostOverdue bounds how late a copy counts as, since a slow source is no reason to take ever more of the processor.
	mostOverdue = 20 * time.Second
)

func timeFor(bytes int64, perSecond float64) time.Duration {
	return time.Duration(float64(bytes) / perSecond * float64(time.Second))
}

// Pace shares one node's processor, disk and link between its live writes and all the copies that it makes or serves.
type Pace struct {
	Runtime   sched.Runtime
	Scheduler *admit.Scheduler
	Uplink    Uplink

	writing sched.Pacer

	mu sync.Mutex
	// sendDue is when the next urgent chunk should go, and sentAt when the last was asked for.
	sendDue, sentAt time.Duration
}

// write adds a chunk to a file. The chunk is overdue after within.
func (p *Pace) write(w *disk.SealedWriter, chunk []byte, priority Priority, within time.Duration) error {
	if wait, _ := p.writing.Book(p.Runtime.Elapsed(), 0, sched.Forever); wait > 0 {
		sched.Sleep(p.Runtime, wait)
	}
	job := p.Scheduler.Begin(priorityRules[priority].class, max(within, -mostOverdue))
	job.AwaitTraffic(len(chunk)) // It has come, but the next is asked for only afterwards.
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
	began, within := p.Runtime.Elapsed(), priorityRules[Routine].grace
	if urgent {
		within = p.urgentDue(began) - began
	}
	job := p.Scheduler.Begin(admit.CatchUp, within)
	job.AwaitTraffic(ChunkBytes)
	job.End()
	return p.Runtime.Elapsed() - began
}

// urgentDue returns when an urgent chunk that is asked for now should have gone, at the due speed for all of the node's together. So a
// sender that is full falls overdue, as a receiver does.
func (p *Pace) urgentDue(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sentAt == 0 || now-p.sentAt > 2*longestHold {
		p.sendDue = now
	}
	p.sendDue, p.sentAt = min(max(p.sendDue+timeFor(ChunkBytes, priorityRules[Urgent].due), now-mostOverdue), now), now
	return p.sendDue
}
