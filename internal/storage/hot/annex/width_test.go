package annex

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const widest = point.FieldSetSize

// points is the values of some points, by meter and time.
type points map[string][widest]point.Value

func (p points) add(s *point.Series) error {
	for row, time := range s.Times {
		var values [widest]point.Value
		for field := range values {
			values[field] = s.Values[field][row]
		}
		p[fmt.Sprint(string(s.Meter), " ", time)] = values
	}
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// offer returns a batch of so many fields, and adds it to want. Its values depend only on their place, so none conflicts.
func offer(rng *rand.Rand, fields int, want points) *batch.Points {
	offered := &batch.Points{Fields: fields}
	for range 300 {
		meter, time, values := rng.IntN(20), 1+rng.Int64N(40), slices.Repeat([]point.Value{point.Missing}, widest)
		key := fmt.Sprint("m", meter, " ", time)
		whole, stored := want[key]
		if !stored {
			whole = [widest]point.Value(values)
		}
		for range 1 + rng.IntN(1+meter%3*20) {
			field := []int{fields - 1, rng.IntN(fields)}[rng.IntN(2)]
			values[field] = point.FromDecimal(time*100+int64(field), field%6)
			whole[field] = values[field]
		}
		want[key] = whole
		offered.Add(1, fmt.Append(nil, "m", meter), time, values[:fields])
	}
	return offered
}

func requireHolds(t *testing.T, v *Version, want points) {
	t.Helper()
	sel, scanned, fed, sifted := point.Selector{To: math.MaxInt64, Fields: widest}, points{}, points{}, points{}
	must(0, block.Each(v.Join(sel, nil, block.Merge), scanned.add))
	must(0, block.Each(v.Changes(sel, point.Span{To: math.MaxInt64}, catalog.ErasureTable{}, block.Merge[point.Series]()), fed.add))
	for _, f := range v.Files {
		must(Remains(f.source, f.Bytes, widest, func(s *point.Series, _ point.Version) error { return sifted.add(s) }))
	}
	for how, got := range map[string]points{"a scan": scanned, "the change feed": fed, "salvage": sifted} {
		if !maps.Equal(got, want) {
			t.Fatalf("%s gives %d points, which differ from the %d that were posted", how, len(got), len(want))
		}
	}
	always := func(int64) (start, end int64) { return 0, math.MaxInt64 }
	sums := block.NewSums(widest, 0, always, func(int) error { return nil })
	for _, r := range v.Readers(sel) {
		must(0, must(block.PlanSum(r, sel, always)).AddStretch(sel.Keys, sums))
	}
	for field, total := range sums.At(0).Fields {
		count, _, _, _ := total.Result()
		for _, values := range want {
			if values[field] != point.Missing {
				count--
			}
		}
		if count != 0 || sums.At(0).Count != int64(len(want)) {
			t.Fatalf("a sum has %d of %d points, and %d values too many in field %d", sums.At(0).Count, len(want), count, field)
		}
	}
	if n := must(v.CountNew(0, 20, func() {})) + must(v.CountNew(20, 50, func() {})); n != int64(len(want)) {
		t.Fatalf("%d of %d points count as new", n, len(want))
	}
}

func TestAnnexesOfAGrowingClusterAreReadAndMergedTogether(t *testing.T) {
	rng, want, cache := rand.New(rand.NewPCG(1, 1)), points{}, block.NewCache(1<<20)
	for _, widths := range [][]int{{1, 3, 16}, {3, 32, 33, 40}, {31, 61, 62, 63, 64}, {64, 64}} {
		clear(want)
		v := &Version{}
		for i, fields := range widths {
			// The second batch is from a router that has yet to learn of the new fields.
			for j, offered := range []*batch.Points{offer(rng, fields, want), offer(rng, widths[0], want)} {
				closed := Closed{Catalog: &catalog.Catalog{}, Floor: 100, Fields: fields, Annexes: v}
				posting := must(closed.Compare(Batch{Points: offered, Outcomes: make([]point.Outcome, offered.Len()), Now: int64(1+2*i+j) * 1e9}))
				v.Files = append(v.Files, must(Of(*posting, cache)))
			}
			requireHolds(t, v, want)
		}
		// The first stays outside the first merge, whose result therefore has prior fields.
		for _, kept := range []int{1, 0} {
			var body bytes.Buffer
			merged, _, err := writeMerged(&body, v.Files[kept:], catalog.Purged{}, catalog.ErasureTable{}, func() error { return nil })
			must(0, err)
			v.Files = append(v.Files[:kept], must(Open(merged, bytes.NewReader(body.Bytes()), "merged", cache)))
			requireHolds(t, v, want)
		}
	}
}

func TestANarrowBatchKeepsTheFieldsOfWiderPostingsAhead(t *testing.T) {
	rng, want, cache := rand.New(rand.NewPCG(1, 2)), points{}, block.NewCache(1<<20)
	closed := Closed{Catalog: &catalog.Catalog{}, Floor: 100, Fields: 3, Annexes: &Version{}}
	var ahead []*File
	for _, fields := range []int{4, 3, 40, 2, 4} {
		offered := offer(rng, fields, want)
		posting := must(closed.Compare(Batch{Points: offered, Outcomes: make([]point.Outcome, offered.Len()), Now: 1e9, Ahead: ahead}))
		ahead = append(ahead, must(Of(*posting, cache)))
	}
	requireHolds(t, &Version{Files: ahead}, want)
}
