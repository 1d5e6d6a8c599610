package backup

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func sizeOf(c *catalog.Catalog) int64 {
	size := c.Usage().SummaryBytes + c.Usage().RawBytes
	for _, hotBlock := range c.Closed() {
		size += hotBlock.Bytes
	}
	for _, a := range c.Annexes {
		size += a.Bytes
	}
	return size
}

// addCopied counts more bytes as being in the target. DoneBytes leaves out the group's growth since the first attempt, so a backup that
// only keeps up with new data shows no progress.
func (b *Job) addCopied(size int64) {
	b.locked(func() {
		b.copied += size
		b.DoneBytes.Store(max(0, b.copied-b.grown))
	})
}

func (b *Job) locked(use func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	use()
}

// copyFiles returns the manifest of the snapshot's files as the target has them. It copies several at a time, so that the link is
// busy while one is being read back.
func (b *Job) copyFiles(hot objstore.Snapshot) (*catalog.Manifest, error) {
	c := hot.Catalog()
	m := &catalog.Manifest{Catalog: *c}
	m.Segments, m.Merging, m.Intents, m.Copies, m.AnnexCopies, m.Mirrored = nil, nil, nil, nil, nil, c.Sealed
	m.Labels, m.Unsettled = nil, nil
	m.Blocks, m.Early = c.Closed(), 0 // the tail has the points of the early blocks
	b.addCopied(-b.copied)
	b.TotalBytes.Store(sizeOf(c))
	var copies []func() error
	// The snapshot keeps its hot files, but a segment may expire or be merged away, and that fails the attempt. So segments go first.
	var segments []catalog.Segment
	for _, s := range catalog.FilesOf(c) {
		copied := s
		copied.Name, copied.Source, copied.Damaged = b.nameOf(s.Name, s.To), "", false
		segments, copies = append(segments, copied), append(copies, func() error { return b.copySegment(s, copied) })
	}
	for _, hotBlock := range m.Blocks {
		copied := catalog.Copy{Block: hotBlock, Object: b.nameOf(hotBlock.Name, hotBlock.To)}
		m.Copies, copies = append(m.Copies, copied), append(copies, func() error { return b.copyBlock(hot, copied) })
	}
	for _, a := range c.Annexes {
		copied := catalog.AnnexCopy{Annex: a, Object: b.nameOf(a.Name, a.PostedTo)}
		m.AnnexCopies, copies = append(m.AnnexCopies, copied), append(copies, func() error { return b.copyBlock(hot, copied.File()) })
	}
	var failure atomic.Pointer[error] // the first, after which no copy begins
	_ = sched.Parallel(b.Own.Runtime, len(copies), objstore.FilesAtOnce, func(i int) error {
		if failure.Load() != nil {
			return nil
		}
		if err := copies[i](); err != nil {
			failure.CompareAndSwap(nil, &err)
		}
		return nil
	})
	if err := failure.Load(); err != nil {
		return nil, *err
	}
	for _, s := range segments {
		s.Damaged = b.lost[s.Name]
		catalog.AddFile(&m.Catalog, s)
	}
	return m, nil
}

// labour runs the work on one file, in one of the process's turns for copying.
func (b *Job) labour(work func(*objstore.Labour) error) error {
	for !b.Own.CopyTurns.Acquire(1, time.Second) {
		if err := b.Stopped(); err != nil {
			return err
		}
	}
	defer b.Own.CopyTurns.Release(1)
	if err := b.Stopped(); err != nil {
		return err
	}
	return b.to.Labour(b.Scheduler, overdueAfter, work)
}

// counting returns the callbacks that keep DoneBytes current while files of some size are copied. Call proceed before each object, and
// done after the last.
func (b *Job) counting(size int64) (proceed func() error, done func()) {
	counted, sent := int64(0), int64(0)
	return func() error {
		b.addCopied(min(sent, size) - counted)
		counted, sent = min(sent, size), sent+objstore.StripeBytes
		return b.Stopped()
	}, func() { b.addCopied(size - counted) }
}

func (b *Job) copyBlock(hot objstore.Snapshot, copied catalog.Copy) (err error) {
	proceed, done := b.counting(copied.Bytes)
	var there bool
	if b.locked(func() { there = b.held.LacksCopy(copied) == nil }); !there {
		err = b.labour(func(l *objstore.Labour) error {
			return l.CopyFile(objstore.FileOfCopy(copied), proceed, func(w io.Writer) error { return hot.CopyBlock(w, copied.Name) })
		})
	}
	if err == nil {
		b.locked(func() { b.held.Bytes[copied.Object] = copied.Bytes })
		done()
	}
	return err
}
