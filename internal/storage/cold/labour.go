package cold

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// labour is one piece of work on whole segments. It computes in the time that live writes leave, and waits for
// the bucket outside that time. It is for one task.
type labour struct {
	*Tier
	job *sched.Job // nil lets it run at once
	// waiting is set while the task is outside its slices. Only then do other tasks read for it.
	waiting bool
}

// labour runs work that is overdue after some time.
func (k *Keeper) labour(within time.Duration, work func(*labour) error) error {
	l := &labour{Tier: k.tier, job: k.scheduler.Begin(sched.Upkeep, max(within, k.settings.LateWindow))}
	defer l.job.End()
	return work(l)
}

func (l *labour) aside(wait func() error) (err error) {
	if l.waiting {
		return wait()
	}
	l.waiting = true
	l.job.Aside(func() { err = wait() })
	l.waiting = false
	return err
}

// reader returns the bucket for the labour's reads.
func (l *labour) reader() bucket.Bucket { return labourReader{l.bucket, l} }

type labourReader struct {
	bucket.Bucket
	labour *labour
}

func (r labourReader) ReadAt(name string, p []byte, offset int64) error {
	return r.labour.aside(func() error { return r.Bucket.ReadAt(name, p, offset) })
}

func (l *labour) readAhead(bytes int) block.ReadAhead {
	ahead := l.Tier.readAhead(bytes)
	run := ahead.Run
	ahead.Run = func(reads int, read func(int) error) error {
		return l.aside(func() error { return run(reads, read) })
	}
	return ahead
}
