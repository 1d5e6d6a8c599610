package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func segmentOf(prefix string, time, value int64) []byte {
	points := batch.Points{Fields: 1}
	for i := range minReplayPoints {
		points.Add(1, fmt.Appendf(nil, "%s%d", prefix, i), time+int64(i), []point.Value{point.FromReduced(value, 0)})
	}
	return points.Encode(nil)
}

func TestOnlyASegmentThatWasAcceptedIsSkipped(t *testing.T) {
	var r replays
	var points batch.Points
	expect := func(name string, floor int64, entry, kept []byte) {
		t.Helper()
		if err := r.decode(&points, entry, 1, floor); err != nil || !bytes.Equal(points.Encode(nil), kept) {
			t.Fatalf("%s: %d points were kept: %v", name, points.Len(), err)
		}
	}
	first, changed := segmentOf("a", 100, 1), segmentOf("a", 100, 2)
	expect("new", 0, first, first)
	expect("not accepted", 0, first, first)
	r.remember()
	expect("again", 100, first, nil)
	expect("a point below the floor", 101, first, first)
	expect("another value among replays", 0, slices.Concat(first, changed, first), changed)

	repeats := bytes.Repeat([]byte{byte(point.Repeat)}, minReplayPoints)
	want := slices.Concat(repeats, bytes.Repeat([]byte{byte(point.Conflict)}, minReplayPoints), repeats)
	if got := r.spread(slices.Repeat([]point.Outcome{point.Conflict}, minReplayPoints)); !bytes.Equal(got, want) {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestOldSegmentsAreForgotten(t *testing.T) {
	var r replays
	const segments = (bucketDigests + 1) * maxBuckets
	for i := range uint64(segments) {
		r.fresh = append(r.fresh, digest{i, 1})
	}
	r.remember()
	if kept := uint64(segments - bucketDigests*maxBuckets); r.knows(digest{kept - 1, 1}) || !r.knows(digest{kept, 1}) {
		t.Errorf("%d buckets do not hold just the last segments", len(r.buckets))
	}
}
