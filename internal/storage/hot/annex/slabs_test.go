package annex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A replica may have merged the same postings in other steps, and must come to the same bytes.
func TestAMergeInSlabsWritesWhatAPlainMergeDoes(t *testing.T) {
	for seed := range uint64(6) {
		random, cache, v := rand.New(rand.NewPCG(seed, 2)), block.NewCache(1<<20), &Version{}
		fields, format := []int{3, 40, 64}[seed%3], []string{"%x", "north/feeder/%05d"}[seed%2]
		for n := range int64(6) {
			offered, values := &batch.Points{Fields: fields}, make([]point.Value, fields)
			for range 500 + random.IntN(2500) {
				for field := range values {
					values[field] = point.Missing
				}
				values[random.IntN(fields)] = []point.Value{point.FromDecimal(random.Int64N(5000), random.IntN(4)), point.FromFloat(random.Float64())}[random.IntN(8)/7]
				meter, time := random.IntN(3000), random.Int64N(4)
				if random.IntN(3) == 0 {
					meter, time = 1500, random.Int64N(1e5)
				}
				offered.Add(uint32(time%2), fmt.Appendf(nil, format, meter), time, values)
			}
			closed := Closed{Catalog: &catalog.Catalog{}, Floor: 1e6, Fields: fields, Annexes: v}
			posting := must(closed.Compare(Batch{Points: offered, Outcomes: make([]point.Outcome, offered.Len()), Now: (1 + n) * 1e9}))
			v.Files = append(v.Files, must(Of(*posting, cache)))
		}
		write := func(rows point.Cursor[block.Columns]) []byte {
			var body bytes.Buffer
			w := newRowWriter(&body, fields, 1<<20)
			must(0, eachPausing(rows, func() error { return nil }, w.add))
			must(w.close())
			return body.Bytes()
		}
		var plain []point.Cursor[block.Columns]
		for _, f := range v.Files {
			plain = append(plain, f.reposted(block.AsColumns(f.whole).Scan(everything), 0, latestDate(f, v.Files)))
		}
		slabs, ok := mergedRows(v.Files, 0).(*slabMerge)
		if !ok || !bytes.Equal(write(slabs), write(block.Merge(plain...))) {
			t.Errorf("seed %d: the merges differ, or none is in slabs: %v", seed, ok)
		}
	}
}
