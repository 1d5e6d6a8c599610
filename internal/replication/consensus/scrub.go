package consensus

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// scrubBytesPerSecond reads a terabyte in three days. It spares the disk, whose load the scheduler does not see.
	scrubBytesPerSecond = 4 << 20
	scrubPause          = 10 * time.Second
	// scrubDue is so far off that all other upkeep goes first.
	scrubDue = 30 * 24 * time.Hour
)

// scrubLoop reads every checkpoint's files over and over, to find damage in data that no one reads.
func (h *Host) scrubLoop() {
	for {
		sched.Sleep(h.Runtime, scrubPause)
		job := h.Scheduler.Begin(admit.Upkeep, scrubDue)
		for _, r := range h.Replicas() {
			for _, name := range r.Files.live() {
				r.Files.check(name, pacer{h.Runtime, job})
			}
		}
		job.End()
	}
}

// pacer is a writer that discards data at scrubBytesPerSecond, and waits for its job's next slice after each write.
type pacer struct {
	rt  sched.Runtime
	job *admit.Job
}

func (p pacer) Write(data []byte) (int, error) {
	p.job.Aside(func() { sched.Sleep(p.rt, time.Duration(len(data))*time.Second/scrubBytesPerSecond) })
	return len(data), nil
}
