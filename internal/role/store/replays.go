package store

import (
	"hash/maphash"
	"slices"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

const (
	// Parcels of fewer than minReplayPoints are not worth remembering.
	minReplayPoints = 4
	// A leader remembers the last few digests of each bucket: at most 524,288 in all.
	maxBuckets = 1 << 17
	// bucketDigests fill one cache line.
	bucketDigests = 4
	// goldenRatio, as a fraction of 2^64, spreads times over the buckets.
	goldenRatio = 0x9e3779b97f4a7c15
)

// digestSeeds never leave the process, so no writer can make two parcels collide on purpose.
var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// A digest is 128 bits that stand for a parcel's bytes.
type digest [2]uint64

// digestOf hashes the bytes as a string, which maphash takes in one piece and three times as fast as bytes.
func digestOf(content []byte) digest {
	text := unsafe.String(unsafe.SliceData(content), len(content))
	return digest{maphash.Comparable(digestSeeds[0], text), maphash.Comparable(digestSeeds[1], text)}
}

// A parcel is the points of a call, from one place up to another, that one request has brought.
type parcel struct {
	from, to int
	digest   digest
	// home chooses its bucket, by its first point. Unlike the digest it is the same in every process, so which parcels a leader forgets, and with
	// that the course of a simulation, is not left to chance. Writers that crowd a bucket on purpose only lose the short cut.
	home uint64
}

// replays recognises the parcels of a request that was sent again. They stay out of the log, which spares every replica a look-up
// on disk for each point. A parcel whose points were all accepted is all repeats from then on, until an edit passes one of them, or it is too old.
// So outcomes are the same whatever a leader remembers.
type replays struct {
	mu      sync.Mutex
	buckets [][bucketDigests]digest // each with the newest first; their number is a power of two
	added   int
}

// sort returns the parcels of a call that are known to be all repeats, and the others that are worth remembering.
func (r *replays) sort(points *sheet.Call, floor int64) (repeats, fresh []parcel) {
	fresh = make([]parcel, 0, min(len(points.Parcels), points.Len()/minReplayPoints))
	for _, p := range points.Parcels {
		if p.To-p.From >= minReplayPoints {
			home := xxhash.Sum64(points.Meter(p.From)) ^ uint64(points.Times[p.From])*goldenRatio>>32
			fresh = append(fresh, parcel{p.From, p.To, digestOf(points.Content(p)), home})
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fresh = slices.DeleteFunc(fresh, func(p parcel) bool {
		known := r.added > 0 && slices.Contains(r.bucket(p.home), p.digest)
		for i := p.from; known && points.Oldest < floor && i < p.to; i++ {
			known = points.Times[i] >= floor
		}
		if known {
			repeats = append(repeats, p)
		}
		return known
	})
	return repeats, fresh
}

func (r *replays) bucket(home uint64) []digest { return r.buckets[home&uint64(len(r.buckets)-1)][:] }

// remember is told the outcomes of a call, of which there are none if all its points were accepted.
func (r *replays) remember(parcels []parcel, outcomes []byte) {
	if len(parcels) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.buckets == nil {
		r.buckets = make([][bucketDigests]digest, 1)
	}
	for _, p := range parcels {
		if len(outcomes) > 0 && !allAccepted(outcomes[p.from:p.to]) {
			continue
		}
		if r.added++; r.added > len(r.buckets) && len(r.buckets) < maxBuckets {
			// Each half of a bucket that splits starts with all its digests, and the wrong ones age out.
			r.buckets = append(r.buckets, r.buckets...)
		}
		bucket := r.bucket(p.home)
		copy(bucket[1:], bucket)
		bucket[0] = p.digest
	}
}

func allAccepted(outcomes []byte) bool {
	return len(outcomes) == 0 || point.Outcome(slices.Max(outcomes)).Accepted()
}
