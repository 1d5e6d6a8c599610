// Package cold is the cold tier of one replica group. A Tier reads the segments that a catalog names. A Keeper hands sealed time over,
// mirrors hot files, stores imports, and merges, expires, sweeps and scrubs. docs/formats/cold.md describes the objects.
//
// A segment holds the summaries of a range of ids and a span of time, and a window is all the segments of one span. Before any upload, a
// leader commits an intent, whose revision names the new objects. An intent falls if it is abandoned, and its objects can then never be
// committed. An object is live while the catalog names it, and dead once no later catalog can. A manifest is a copy of the catalog in the
// bucket.
package cold

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

const (
	// uploadsAtOnce bounds the handovers and merges of one process, and so their memory and CPU.
	uploadsAtOnce = 2
)

type segment = catalog.Segment

// Tier is one process's access to the bucket, shared by all its groups. It is safe for concurrent use.
type Tier struct {
	*objstore.Store
	pages   *block.Cache
	lists   *summary.Cache
	readers *block.LRU[string, any] // a *block.Reader or a *summary.File for each file name
	uploads *sched.Semaphore
	// relabelling is held while a version of the labels or exchanges is made, since a group has one intent for that.
	relabelling *sched.Semaphore
	bulk        *requestQueue
	// connections is shared by all the queues of reads, of which there have been so many.
	connections *admit.Budget
	queues      atomic.Int64

	// Former, if set, returns the URL that the bucket has moved from, or "".
	Former func() string
	// Record, if set, returns what control knows of the record of orders.
	Record func() cluster.Record
	// SuspectTables, if set, has an operator asked about the versions in a manifest of a history that the group may have forgotten.
	SuspectTables func(cluster.Tables, *cluster.Portrait) error
	// CheckDeletes, if set, returns an *objstore.LackedDelete if the bucket records one, and whether this site may be a copy.
	CheckDeletes func() (away bool, _ error)
	// Bequeath, if set, returns once control has declared lost the strays in the manifest of a group's lost history.
	// GivenUp then reports whether an operator has accepted that, and which rows are to go.
	Bequeath func(folder string, _ *catalog.Catalog, _ *cluster.Portrait) ([]catalog.Stray, error)
	GivenUp  func(catalog.Stray) (point.Selector, bool)
	// Cores is how many the process has. Bulk scans may have more bytes on their way with each.
	Cores int

	probe     probe
	activity  activity
	answered  atomic.Int64 // the reads of queries that have succeeded
	started   time.Duration
	mu        sync.Mutex
	writers   map[uint64]bool // those of its Keepers that have proposed an edit
	suspected map[string]bool // the copies whose download has found damage

	minMergeRows, minBesideRows int64 // the constants, which tests lower
	unstamped                   bool  // set by tests, to make the summaries of cluster format 3
}

// NewTier returns a Tier whose caches of indexes hold about cacheBytes at most.
func NewTier(rt sched.Runtime, b bucket.Bucket, cacheBytes int64) *Tier {
	t := &Tier{
		Store: objstore.New(rt, b), uploads: sched.NewSemaphore(rt, uploadsAtOnce), relabelling: sched.NewSemaphore(rt, 1),
		pages: block.NewCache(cacheBytes / 4), lists: summary.NewCache(cacheBytes / 4),
		readers: block.NewLRU[string, any](cacheBytes / 2), minMergeRows: minMergeRows, minBesideRows: minBesideRows,
		connections: admit.NewBudget(rt, "connections", connections), started: rt.Elapsed(), writers: map[uint64]bool{},
		suspected: map[string]bool{},
	}
	t.bulk = t.newRequestQueue()
	return t
}

// CacheWithin has the caches of indexes take a share of a Budget in place of their own size. The tiles that lists share may take as much
// again, while the Budget has room. It must be called before any read.
func (t *Tier) CacheWithin(memory *admit.Budget, share float64) {
	t.pages.Within(memory, "cold_indexes", share/4)
	t.lists.Within(memory, "cold_lists", share/4)
	t.lists.ShareWithin(t.Runtime, memory, "cold_tiles", share)
	t.readers.Within(memory, "cold_files", share/2)
}

// servingBucket is a segment's bucket as queries read it. After the bucket has moved, it falls back to the former address, which may have
// the only copy of what went cold during the move. The sweep and the scrub do not look there, so status still reports those objects as
// missing.
type servingBucket struct {
	bucket.Bucket
	tier *Tier
}

func (b servingBucket) ReadAt(name string, p []byte, offset int64) error {
	err := b.Bucket.ReadAt(name, p, offset)
	if err == nil {
		b.tier.answered.Add(1)
	} else if b.Bucket == b.tier.Bucket {
		b.tier.probe.noteRead(failedRead{name, offset, len(p)}, err)
	}
	if errors.Is(err, bucket.ErrNotFound) && b.tier.Former != nil {
		if former := b.tier.Former(); former != "" && b.tier.HomeOf(segment{Source: former}).ReadAt(name, p, offset) == nil {
			return nil
		}
	}
	return err
}

func (t *Tier) enrol(writer uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writers[writer] = true
}

// signed reports whether a writer is one of this process's Keepers. A rival can have inherited that writer's objects only if it started
// after this process did.
func (t *Tier) signed(writer uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writers[writer]
}

// cached returns the open file of Ts of a segment, as queries read it.
func cached[T block.Piece, File interface{ Memory() int64 }](t *Tier, s segment, open func(bucket.Bucket) (File, error)) (File, error) {
	return cachedAs(t, objstore.FileOf[T](s).Name, s, open)
}

func cachedAs[File interface{ Memory() int64 }](t *Tier, key string, s segment, open func(bucket.Bucket) (File, error)) (File, error) {
	found, err := t.readers.Get(key, func() (any, int64, error) {
		f, err := open(servingBucket{t.HomeOf(s), t})
		if err != nil {
			return nil, 0, err
		}
		return f, f.Memory(), nil
	})
	f, _ := found.(File)
	return f, err
}

func cachedReader[T block.Piece](t *Tier, s segment) (*block.Reader[T], error) {
	return cached[T](t, s, func(b bucket.Bucket) (*block.Reader[T], error) { return objstore.OpenFile[T](b, s, t.pages) })
}

// sources returns the summaries of tiled segments.
func (t *Tier) sources(segments []segment) []summary.Source {
	sources := make([]summary.Source, len(segments))
	for i, s := range segments {
		sources[i] = func() (*summary.File, error) {
			return cached[point.Summaries](t, s, func(b bucket.Bucket) (*summary.File, error) { return objstore.OpenTiled(b, s, t.lists) })
		}
	}
	return sources
}
