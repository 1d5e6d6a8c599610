package annex

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The first of two values for one point wins, so the order of equal points matters.
func TestPlacesAreSortedAsByAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 420 {
		size := n + max(n-400, 0)*500
		points, places, meter := &batch.Points{Fields: 1}, []int32{}, 0
		format, runLength := []string{"%d", "north/feeder/%03d", "%07d\x00", "%x/and/a/long/ending", "%.0dthe/same"}[n%5], 1+random.IntN(50)
		for i := range size {
			if meter += random.IntN(2); random.IntN(runLength) == 0 {
				meter = random.IntN(1 + n%7*size)
			}
			points.Add(0, fmt.Appendf(nil, format, meter), random.Int64N(3), []point.Value{point.Zero})
			if random.IntN(10) > 0 {
				places = append(places, int32(i))
			}
		}
		want := slices.Clone(places)
		slices.SortStableFunc(want, func(a, b int32) int {
			return cmp.Or(bytes.Compare(points.Meter(int(a)), points.Meter(int(b))), cmp.Compare(points.Times[a], points.Times[b]))
		})
		if new(sorter).sortPlaces(points, places); !slices.Equal(places, want) {
			t.Fatalf("%d points are in the order %v, want %v", size, places, want)
		}
	}
}
