package cold

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	// scanBytes is the read-ahead that one scan shares among its segments. It starts with a quarter of that,
	// which is about what one page of an answer takes.
	scanBytes = 16 << 20
	// wideScans is how many scans get scanBytes at once. Others get minReadAhead for each
	// segment, which holds one meter's month.
	wideScans    = 12
	minReadAhead = 128 << 10
	// joinGap is about what a bucket delivers in a tenth of the time that a request takes.
	joinGap = 64 << 10
	// segmentsAtOnce and readsAtOnce bound a scan's requests: across segments, and within each.
	segmentsAtOnce = 64
	readsAtOnce    = 16
	// uploadsAtOnce bounds the handovers and merges of one process, and so their memory and CPU.
	uploadsAtOnce = 2
)

// Tier is one process's access to the bucket, shared by all its groups. It is safe for concurrent use.
type Tier struct {
	rt      sched.Runtime
	bucket  bucket.Bucket
	pages   *block.Cache
	readers *block.LRU[string, any] // a *block.Reader for each file name
	uploads *sched.Semaphore
	wide    *sched.Semaphore
}

// NewTier returns a Tier whose caches of indexes hold about cacheBytes at most.
func NewTier(rt sched.Runtime, b bucket.Bucket, cacheBytes int64) *Tier {
	return &Tier{
		rt: rt, bucket: b, uploads: sched.NewSemaphore(rt, uploadsAtOnce), wide: sched.NewSemaphore(rt, wideScans),
		pages: block.NewCache(cacheBytes / 2), readers: block.NewLRU[string, any](cacheBytes / 2),
	}
}

// Summaries returns the selected meters' retained buckets that start in the selected time. Nothing is read
// until the first call of Next. A missing or corrupt object gives ErrDamaged.
func (t *Tier) Summaries(c *Catalog, sel point.Selector) point.Cursor[point.Summaries] {
	return newScan[point.Summaries](t, c, sel)
}

// Raw is like Summaries, for the points that a cluster with keep-raw holds at full resolution.
func (t *Tier) Raw(c *Catalog, sel point.Selector) point.Cursor[point.Series] {
	return newScan[point.Series](t, c, sel)
}

// readAhead is for a file that may have about so many bytes read ahead.
func (t *Tier) readAhead(bytes int) block.ReadAhead {
	return block.ReadAhead{
		First: int64(max(bytes/4, minReadAhead)),
		Most:  int64(max(bytes, minReadAhead)),
		Gap:   joinGap,
		Run:   func(reads int, read func(int) error) error { return sched.Parallel(t.rt, reads, readsAtOnce, read) },
	}
}

func cachedReader[T block.Piece](t *Tier, s segment) (*block.Reader[T], error) {
	r, err := t.readers.Get(fileOf[T](s).name, func() (any, int64, error) {
		r, err := openFile[T](t.bucket, s, t.pages)
		if err != nil {
			return nil, 0, err
		}
		return r, r.Memory(), nil
	})
	if err != nil {
		return nil, err
	}
	return r.(*block.Reader[T]), nil
}

// scan merges the segments that a selector touches.
type scan[T block.Piece] struct {
	tier     *Tier
	sel      point.Selector
	segments []segment
	merged   point.Cursor[T] // nil until the first call of Next
	wide     bool            // it holds one of the Tier's wideScans
	err      error
}

func newScan[T block.Piece](t *Tier, c *Catalog, sel point.Selector) *scan[T] {
	s := &scan[T]{tier: t, sel: sel}
	s.sel.From = max(sel.From, c.RetainedFrom())
	for _, segment := range c.state.Segments {
		if max(segment.From, s.sel.From) < min(segment.To, sel.To) {
			s.segments = append(s.segments, segment)
		}
	}
	return s
}

// Next implements point.Cursor.
func (s *scan[T]) Next() (*T, error) {
	if s.merged == nil {
		s.err = s.begin()
	}
	var piece *T
	if s.err == nil {
		piece, s.err = s.merged.Next()
	}
	return piece, blameBucket(s.err)
}

// begin opens all the segments and reads their first pages at once, so that years cost one segment's wait.
func (s *scan[T]) begin() error {
	cursors := make([]point.Cursor[T], len(s.segments))
	ahead := s.tier.readAhead(0)
	if s.wide = len(cursors) > 0 && s.tier.wide.Acquire(1, 0); s.wide {
		ahead = s.tier.readAhead(scanBytes / len(cursors))
	}
	err := sched.Parallel(s.tier.rt, len(cursors), segmentsAtOnce, func(i int) error {
		cursor := &primed[T]{}
		cursors[i] = cursor
		r, err := cachedReader[T](s.tier, s.segments[i])
		if err == nil {
			cursor.rest = r.WithReadAhead(ahead).Scan(s.sel)
			cursor.first, err = cursor.rest.Next()
		}
		return err
	})
	s.merged = block.Merge(cursors...)
	return firstOf(err)
}

// firstOf keeps one of many joined errors, which mostly have one cause.
func firstOf(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return joined.Unwrap()[0]
	}
	return err
}

// Close implements point.Cursor.
func (s *scan[T]) Close() {
	if s.merged != nil {
		s.merged.Close()
	}
	if s.wide {
		s.wide = false
		s.tier.wide.Release(1)
	}
}

// primed is a cursor whose first piece has been read.
type primed[T any] struct {
	first *T
	rest  point.Cursor[T]
}

func (p *primed[T]) Next() (*T, error) {
	if first := p.first; first != nil {
		p.first = nil
		return first, nil
	}
	return p.rest.Next()
}

func (p *primed[T]) Close() {
	if p.rest != nil {
		p.rest.Close()
	}
}
