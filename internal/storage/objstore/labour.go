package objstore

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Labour is one piece of work on whole segments. It computes in the time that live writes leave, and waits for
// the bucket outside that time. It is for one task.
type Labour struct {
	*Store
	Job *sched.Job // nil lets it run at once
	// Meanwhile, if set, is called after each wait, and outside the slices too. It is for a duty of the task that long work would put off.
	Meanwhile func()
	// waiting is set while the task is outside its slices. Only then do other tasks read for it.
	waiting bool
}

// Labour runs work in the time that a scheduler gives. The work is overdue after within.
func (t *Store) Labour(scheduler *sched.Scheduler, within time.Duration, work func(*Labour) error) error {
	l := &Labour{Store: t, Job: scheduler.Begin(sched.Upkeep, within)}
	defer l.Job.End()
	return work(l)
}

// Aside runs something that waits, outside the labour's share of the processor.
func (l *Labour) Aside(wait func() error) (err error) {
	if l.waiting {
		return wait()
	}
	l.waiting = true
	l.Job.Aside(func() {
		if err = wait(); err == nil && l.Meanwhile != nil {
			l.Meanwhile()
		}
	})
	l.waiting = false
	return err
}

// ReaderOf returns the bucket for the labour's reads of a segment.
func (l *Labour) ReaderOf(s catalog.Segment) bucket.Bucket { return labourReader{l.HomeOf(s), l} }

// PutFile uploads what write produces, and asks proceed before each object. The last goes only if write succeeds.
func (l *Labour) PutFile(f File, proceed func() error, write func(io.Writer) error) error {
	out := &stripeWriter{labour: l, file: f, proceed: proceed, pending: make([]byte, 0, min(f.Size, StripeBytes))}
	if err := write(out); err != nil {
		return err
	}
	return out.flush()
}

// CopySegment copies a segment of some Store into the labour's bucket under another name. The caller reads it back.
func (l *Labour) CopySegment(from *Store, original, copied catalog.Segment, proceed func() error) error {
	for _, pair := range [][2]File{
		{FileOf[point.Summaries](original), FileOf[point.Summaries](copied)}, {FileOf[point.Series](original), FileOf[point.Series](copied)},
	} {
		if err := l.copyFile(from.HomeOf(original), pair[0], pair[1], proceed); err != nil {
			return err
		}
	}
	return nil
}

// copiesAtOnce is how many objects of a file are copied at a time. Each is held in memory.
const copiesAtOnce = 6

// copyFile asks proceed before each object. The last goes alone, since a bucket that has it is taken to have the others.
func (l *Labour) copyFile(source bucket.Bucket, original, copied File, proceed func() error) error {
	stripes := (original.Size + StripeBytes - 1) / StripeBytes
	buffers := make([][]byte, copiesAtOnce)
	for first, count := int64(0), int64(0); first < stripes; first += count {
		count = max(1, min(copiesAtOnce, stripes-1-first))
		l.Job.Yield()
		err := l.Aside(func() error {
			for range count {
				if err := proceed(); err != nil {
					return err
				}
			}
			return sched.Parallel(l.Runtime, int(count), copiesAtOnce, func(i int) error {
				index := first + int64(i)
				size := min(StripeBytes, original.Size-index*StripeBytes)
				buffers[i] = slices.Grow(buffers[i][:0], int(size))[:size]
				if err := source.ReadAt(original.Stripe(index), buffers[i], 0); err != nil {
					return BlameBucket(err)
				}
				return l.putObject(copied.Stripe(index), buffers[i])
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// putObject fails with an ErrNotPut.
func (t *Store) putObject(name string, data []byte) error {
	if err := t.Bucket.Put(name, bytes.NewReader(data), int64(len(data))); err != nil {
		return fmt.Errorf("%w: %w", ErrNotPut, err)
	}
	return nil
}

type labourReader struct {
	bucket.Bucket
	labour *Labour
}

func (r labourReader) ReadAt(name string, p []byte, offset int64) error {
	return r.labour.Aside(func() error { return r.Bucket.ReadAt(name, p, offset) })
}

// ReadAhead is that of the Store, with its waits set aside.
func (l *Labour) ReadAhead(bytes int) block.ReadAhead {
	ahead := l.Store.ReadAhead(bytes)
	run := ahead.Run
	ahead.Run = func(reads int, read func(int) error) error {
		return l.Aside(func() error { return run(reads, read) })
	}
	return ahead
}

// In returns the same piece of work on the bucket of another Store.
func (l *Labour) In(other *Store) *Labour { return &Labour{Store: other, Job: l.Job} }
