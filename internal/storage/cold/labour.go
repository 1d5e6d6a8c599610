package cold

import (
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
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
	return k.tier.labour(k.scheduler, max(within, k.settings.LateWindow), work)
}

func (t *Tier) labour(scheduler *sched.Scheduler, within time.Duration, work func(*labour) error) error {
	l := &labour{Tier: t, job: scheduler.Begin(sched.Upkeep, within)}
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

// readerOf returns the bucket for the labour's reads of a segment.
func (l *labour) readerOf(s segment) bucket.Bucket { return labourReader{l.homeOf(s), l} }

// putFile uploads what write produces, and asks proceed before each object. The last goes only if write succeeds.
func (l *labour) putFile(f file, proceed func() error, write func(io.Writer) error) error {
	out := &stripeWriter{labour: l, file: f, proceed: proceed}
	if err := write(out); err != nil {
		return err
	}
	return out.flush()
}

// copySegment copies a segment of some Tier into the labour's bucket under another name, and reads it back.
func (l *labour) copySegment(from *Tier, original, copied segment, proceed func() error) error {
	source := labourReader{from.homeOf(original), l}
	for _, pair := range [][2]file{
		{fileOf[point.Summaries](original), fileOf[point.Summaries](copied)}, {fileOf[point.Series](original), fileOf[point.Series](copied)},
	} {
		if err := l.putFile(pair[1], proceed, func(w io.Writer) error { return pair[0].copyTo(w, source) }); err != nil {
			return err
		}
	}
	return l.verify(copied)
}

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
