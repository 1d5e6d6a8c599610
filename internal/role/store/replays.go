package store

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// Segments of fewer than minReplayPoints are not worth remembering.
	minReplayPoints = 16
	// A replica remembers the last few digests of each bucket: at most 524,288 in all.
	maxBuckets = 1 << 17
	// bucketDigests fill one cache line.
	bucketDigests = 4
)

// digestSeeds never leave the process, so no writer can make two segments collide on purpose.
var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// A digest is 128 bits that stand for a segment's bytes.
type digest [2]uint64

// digestOf hashes the segment as a string, which maphash takes in one piece and three times as fast as bytes.
func digestOf(segment []byte) digest {
	text := unsafe.String(unsafe.SliceData(segment), len(segment))
	return digest{maphash.Comparable(digestSeeds[0], text), maphash.Comparable(digestSeeds[1], text)}
}

// replays recognises the segments of a batch that was sent again, which spares a look-up on disk for each of
// their points. A segment whose points were all accepted is all repeats from then on, until the floor passes one
// of them. So outcomes are the same whatever a replica remembers.
type replays struct {
	buckets [][bucketDigests]digest // each with the newest first; their number is a power of two
	added   int
	// These describe the entry that was decoded last.
	fresh   []digest
	skipped []skip
}

// A skip is a number of points that were left out, and how many of the kept ones came before them.
type skip struct{ after, points int }

// decode sets points to those of a log entry, less the segments that are known to be all repeats.
func (r *replays) decode(points *batch.Points, data []byte, fields int, floor int64) error {
	r.fresh, r.skipped = r.fresh[:0], r.skipped[:0]
	for points.Reset(fields); len(data) > 0; {
		first := points.Len()
		rest, err := points.AddSegment(data)
		if err != nil {
			return err
		}
		segment, times := data[:len(data)-len(rest)], points.Times[first:]
		if data = rest; len(times) < minReplayPoints {
			continue
		}
		d := digestOf(segment)
		if r.knows(d) && slices.Min(times) >= floor {
			r.skipped = append(r.skipped, skip{first, len(times)})
			points.Truncate(first)
		} else {
			r.fresh = append(r.fresh, d)
		}
	}
	return nil
}

func (r *replays) bucket(d digest) []digest { return r.buckets[d[0]&uint64(len(r.buckets)-1)][:] }

func (r *replays) knows(d digest) bool { return r.added > 0 && slices.Contains(r.bucket(d), d) }

// remember is told that all the points of the entry were accepted.
func (r *replays) remember() {
	if r.buckets == nil {
		r.buckets = make([][bucketDigests]digest, 1)
	}
	for _, d := range r.fresh {
		if r.added++; r.added > len(r.buckets) && len(r.buckets) < maxBuckets {
			// Each half of a bucket that splits starts with all its digests, and the wrong ones age out.
			r.buckets = append(r.buckets, r.buckets...)
		}
		bucket := r.bucket(d)
		copy(bucket[1:], bucket)
		bucket[0] = d
	}
}

// spread returns an outcome for each point of the entry, given those of the points that were kept.
func (r *replays) spread(kept []point.Outcome) []byte {
	all := make([]byte, len(kept))
	for i, outcome := range kept {
		all[i] = byte(outcome)
	}
	for _, s := range slices.Backward(r.skipped) {
		all = slices.Insert(all, s.after, slices.Repeat([]byte{byte(point.Repeat)}, s.points)...)
	}
	return all
}
