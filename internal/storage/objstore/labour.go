package objstore

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Labour is one piece of work on whole segments. It computes in the time that live writes leave, and waits for
// the bucket outside that time. It is for one task.
type Labour struct {
	*Store
	Job       *admit.Job // nil lets it run at once
	scheduler *admit.Scheduler
	// Meanwhile, if set, is called after each wait, and outside the slices too. It is for a duty of the task that long work would put off.
	Meanwhile func()
	// New, if set, keeps its uploads from replacing any object.
	New *NewNames
	// waiting is set while the task is outside its slices. Only then do other tasks read for it.
	waiting bool
}

// Labour runs work in the time that a scheduler gives. The work is overdue after within.
func (t *Store) Labour(scheduler *admit.Scheduler, within time.Duration, work func(*Labour) error) error {
	l := &Labour{Store: t, Job: scheduler.Begin(admit.Upkeep, within), scheduler: scheduler}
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

// putStripe is putObject for an object of one of the labour's files.
func (l *Labour) putStripe(name string, data []byte) error {
	if l.New != nil {
		return l.New.put(l.Store, name, data)
	}
	return l.putObject(name, data)
}

// putObject fails with an ErrNotPut.
func (t *Store) putObject(name string, data []byte) error {
	return NotPut(t.Bucket.Put(name, bytes.NewReader(data), int64(len(data))))
}

// NotPut marks the error of an upload as an ErrNotPut. It keeps nil as nil.
func NotPut(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrNotPut, err)
}

type labourReader struct {
	bucket.Bucket
	labour *Labour
}

func (r labourReader) ReadAt(name string, p []byte, offset int64) error {
	return r.labour.Aside(func() error {
		r.labour.scheduler.AwaitTraffic(admit.Upkeep, len(p))
		return r.Bucket.ReadAt(name, p, offset)
	})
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
func (l *Labour) In(other *Store) *Labour {
	return &Labour{Store: other, Job: l.Job, scheduler: l.scheduler}
}
