// Package cold is the cold tier of one replica group: the Tier that reads the segments which its catalog names, and
// the Keeper that hands sealed time over, merges, expires and sweeps. docs/formats/cold.md describes the objects.
package cold

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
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
	// segmentsAtOnce and readsAtOnce bound a scan's requests: across segments, and within each. A few segments share the former.
	segmentsAtOnce = 64
	readsAtOnce    = 16
	// uploadsAtOnce bounds the handovers and merges of one process, and so their memory and CPU.
	uploadsAtOnce = 2
	// otherBuckets is how many clients of other buckets are kept.
	otherBuckets = 16
)

type segment = catalog.Segment

// Tier is one process's access to the bucket, shared by all its groups. It is safe for concurrent use.
type Tier struct {
	rt      sched.Runtime
	bucket  *meteredBucket
	pages   *block.Cache
	readers *block.LRU[string, any] // a *block.Reader for each file name
	uploads *sched.Semaphore
	wide    *sched.Semaphore

	// Open reaches other buckets: those of backups, and the one that the cluster was restored from.
	Open   func(url string) (bucket.Bucket, error)
	others *block.LRU[string, bucket.Bucket]
	// Former, if set, returns the URL that the bucket has moved from, or "".
	Former func() string

	// Site, if set, chooses among the copies of a cluster that have written to the bucket, for a restore or a check.
	Site *uint64

	probe     probe
	started   time.Duration
	mu        sync.Mutex
	writers   map[uint64]bool // those of its Keepers that have proposed an op
	suspected map[string]bool // the copies whose download has found damage

	minMergeRows int64 // the constant, which tests lower
}

// NewTier returns a Tier whose caches of indexes hold about cacheBytes at most.
func NewTier(rt sched.Runtime, b bucket.Bucket, cacheBytes int64) *Tier {
	return &Tier{
		rt: rt, bucket: &meteredBucket{Bucket: b}, uploads: sched.NewSemaphore(rt, uploadsAtOnce), wide: sched.NewSemaphore(rt, wideScans),
		pages: block.NewCache(cacheBytes / 2), readers: block.NewLRU[string, any](cacheBytes / 2), minMergeRows: minMergeRows,
		others: block.NewLRU[string, bucket.Bucket](otherBuckets), started: rt.Elapsed(), writers: map[uint64]bool{},
		suspected: map[string]bool{},
	}
}

func (t *Tier) other(url string) (bucket.Bucket, error) {
	return t.others.Get(url, func() (bucket.Bucket, int64, error) {
		b, err := t.Open(url)
		return b, 1, err
	})
}

// homeOf returns the bucket from which to read a segment.
func (t *Tier) homeOf(s segment) bucket.Bucket {
	if s.Source == "" {
		return t.bucket
	}
	return borrowedBucket{tier: t, url: s.Source}
}

// servingBucket is a segment's home as queries read it. What went cold while the bucket was being copied to a new address is only
// at the old one for a while. The sweep and the scrub do not look there, so status says that it has yet to be copied.
type servingBucket struct {
	bucket.Bucket
	tier *Tier
}

func (b servingBucket) ReadAt(name string, p []byte, offset int64) error {
	err := b.Bucket.ReadAt(name, p, offset)
	if errors.Is(err, bucket.ErrNotFound) && b.tier.Former != nil {
		if former := b.tier.Former(); former != "" && (borrowedBucket{tier: b.tier, url: former}).ReadAt(name, p, offset) == nil {
			return nil
		}
	}
	return err
}

// borrowedBucket is only read.
type borrowedBucket struct {
	bucket.Bucket
	tier *Tier
	url  string
}

func (b borrowedBucket) ReadAt(name string, p []byte, offset int64) error {
	source, err := b.tier.other(b.url)
	if err != nil {
		return err
	}
	return source.ReadAt(name, p, offset)
}

func (t *Tier) enrol(writer uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writers[writer] = true
}

// signed reports whether a writer is one of this process's. No copy of the cluster inherits its objects without
// being started afresh.
func (t *Tier) signed(writer uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writers[writer]
}

// Traffic returns how many reads the Tier has made of the bucket, and how many bytes it has put there.
func (t *Tier) Traffic() (reads, writtenBytes int64) {
	return t.bucket.reads.Load(), t.bucket.written.Load()
}

// Summaries returns the selected meters' retained buckets that start in the selected time. Nothing is read
// until the first call of Next. A missing or corrupt object gives ErrDamaged.
func (t *Tier) Summaries(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Summaries] {
	rows := newScan[point.Summaries](t, c, sel)
	if sel.Parts {
		return rows
	}
	return block.WholeBuckets(rows)
}

// Raw is like Summaries, for the points that a cluster with keep-raw holds at full resolution.
func (t *Tier) Raw(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Series] {
	return newScan[point.Series](t, c, sel)
}

// readAhead is for a file that may have about so many bytes read ahead.
func (t *Tier) readAhead(bytes int) block.ReadAhead {
	width := max(readsAtOnce, segmentsAtOnce*bytes/scanBytes)
	return block.ReadAhead{
		First: int64(max(bytes/4, minReadAhead)),
		Most:  int64(max(bytes, minReadAhead)),
		Gap:   joinGap,
		Run:   func(reads int, read func(int) error) error { return sched.Parallel(t.rt, reads, width, read) },
	}
}

func cachedReader[T block.Piece](t *Tier, s segment) (*block.Reader[T], error) {
	r, err := t.readers.Get(fileOf[T](s).name, func() (any, int64, error) {
		r, err := openFile[T](servingBucket{t.homeOf(s), t}, s, t.pages)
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

type meteredBucket struct {
	bucket.Bucket
	reads, written atomic.Int64
}

func (b *meteredBucket) ReadAt(name string, p []byte, offset int64) error {
	b.reads.Add(1)
	return b.Bucket.ReadAt(name, p, offset)
}

func (b *meteredBucket) Put(name string, data io.Reader, size int64) error {
	b.written.Add(size)
	return b.Bucket.Put(name, data, size)
}
