package consensus

import (
	"io"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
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
		job := h.Scheduler.Begin(sched.Upkeep, scrubDue)
		for _, r := range h.Replicas() {
			r.scrub(pacer{h.Runtime, job})
		}
		job.End()
	}
}

func (r *Replica) scrub(pace pacer) {
	for _, name := range r.files() {
		r.check(name, pace)
	}
}

// check reads a file through, and has it mended if it is the checkpoint's and is damaged or missing.
func (r *Replica) check(name string, pace io.Writer) {
	err := disk.ReadSealed(r.host.FS, path.Join(r.dir, name), pace)
	if err != nil && !disk.Exhausted(err) && slices.Contains(r.files(), name) {
		r.Damage(&disk.CorruptError{Path: path.Join(r.dir, name), Reason: err.Error()})
	}
	r.locked(func() {
		// A replica with peers reads the file again when it reopens. A lone one stays open.
		if err == nil && len(r.damaged) > 0 && r.alone() {
			r.damaged = slices.DeleteFunc(r.damaged, func(other string) bool { return other == name })
		}
	})
}

// pacer is a writer that takes its time, and then waits for its job's next slice.
type pacer struct {
	rt  sched.Runtime
	job *sched.Job
}

func (p pacer) Write(data []byte) (int, error) {
	p.job.Aside(func() { sched.Sleep(p.rt, time.Duration(len(data))*time.Second/scrubBytesPerSecond) })
	return len(data), nil
}

// files returns none once the replica has stopped, since its folder may then be removed.
func (r *Replica) files() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return nil
	}
	return r.note.Checkpoint.Files
}
