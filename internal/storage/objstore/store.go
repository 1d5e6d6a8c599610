// Package objstore is the layout of a group's files in a bucket, which the cold tier and backups share: the names of the
// objects, how a file is cut into them, and how to upload it and read it back. docs/formats/cold.md describes the objects.
package objstore

import (
	"io"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const (
	// ScanBytes is the read-ahead that one scan shares among its segments. It starts with a quarter of that,
	// which is about what one page of an answer takes.
	ScanBytes = 16 << 20
	// MinReadAhead holds one meter's month.
	MinReadAhead = 128 << 10
	// JoinGap is about what a bucket delivers in a tenth of the time that a request takes.
	JoinGap = 64 << 10
	// SegmentsAtOnce and ReadsAtOnce bound a scan's requests: across segments, and within each. A few segments share the former.
	SegmentsAtOnce = 64
	ReadsAtOnce    = 16
	// otherBuckets is how many clients of other buckets are kept.
	otherBuckets = 16
)

// Store is one process's access to a bucket. It is safe for concurrent use.
type Store struct {
	Runtime sched.Runtime
	Bucket  *meteredBucket
	// CopyTurns has a place for each file that the process may be backing up.
	CopyTurns *sched.Semaphore

	// Open reaches other buckets: those of backups, and the one that the cluster was restored from.
	Open   func(url string) (bucket.Bucket, error)
	others *block.LRU[string, bucket.Bucket]
}

// New returns a Store that reaches no other bucket until Open is set.
func New(rt sched.Runtime, b bucket.Bucket) *Store {
	return &Store{Runtime: rt, Bucket: &meteredBucket{Bucket: b}, CopyTurns: sched.NewSemaphore(rt, FilesAtOnce), others: block.NewLRU[string, bucket.Bucket](otherBuckets)}
}

// OpenOther returns the bucket at a URL.
func (t *Store) OpenOther(url string) (bucket.Bucket, error) {
	return t.others.Get(url, func() (bucket.Bucket, int64, error) {
		b, err := t.Open(url)
		return b, 1, err
	})
}

// HomeOf returns the bucket from which to read a segment.
func (t *Store) HomeOf(s catalog.Segment) bucket.Bucket {
	if s.Source == "" {
		return t.Bucket
	}
	return borrowedBucket{store: t, url: s.Source}
}

// borrowedBucket is only read.
type borrowedBucket struct {
	bucket.Bucket
	store *Store
	url   string
}

func (b borrowedBucket) ReadAt(name string, p []byte, offset int64) error {
	source, err := b.store.OpenOther(b.url)
	if err != nil {
		return err
	}
	return source.ReadAt(name, p, offset)
}

// Traffic returns how many reads the Store has made of the bucket, and how many bytes it has put there.
func (t *Store) Traffic() (reads, writtenBytes int64) {
	return t.Bucket.reads.Load(), t.Bucket.written.Load()
}

// ReadAhead is for a file that may have about so many bytes read ahead.
func (t *Store) ReadAhead(bytes int) block.ReadAhead {
	width := max(ReadsAtOnce, SegmentsAtOnce*bytes/ScanBytes)
	return block.ReadAhead{
		First: int64(max(bytes/4, MinReadAhead)),
		Most:  int64(max(bytes, MinReadAhead)),
		Gap:   JoinGap,
		Run:   func(reads int, read func(int) error) error { return sched.Parallel(t.Runtime, reads, width, read) },
	}
}

// meteredBucket counts the traffic of a bucket.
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
