package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func plainSearch(starts []string, id []byte) int {
	return sort.Search(len(starts), func(i int) bool { return starts[i] > string(id) }) - 1
}

func TestIndexAgreesWithPlainSearch(t *testing.T) {
	for seed := range uint64(200) {
		rng, ids := rand.New(rand.NewPCG(seed, 0)), []string{""}
		for range 600 {
			id := ids[rng.IntN(len(ids))]
			id = id[:min(len(id), rng.IntN(2*len(id)+1))]
			for range rng.IntN(12) {
				id += []string{"\x00", "a", "b", "\xff"}[rng.IntN(4)]
			}
			ids = append(ids, id)
		}
		starts := slices.Compact(slices.Sorted(slices.Values(ids[:1+rng.IntN(300)])))
		if seed%2 == 0 {
			slices.Sort(ids) // so neighbours share their way
		}
		x, s := newRanges(starts), new(search)
		for stage := range slices.Chunk(ids, 1+rng.IntN(1+rng.IntN(batch.StageLen))) {
			x.findAll(s, staged(stage))
			for i, id := range stage {
				if got, want := s.found[i], plainSearch(starts, []byte(id)); got != want {
					t.Fatalf("seed %d: %q is in range %d, not %d", seed, id, want, got)
				}
			}
		}
	}
}

func staged(ids []string) *batch.Stage {
	stage := new(batch.Stage)
	for _, id := range ids {
		stage.Add([]byte(id), 0, 1, []point.Value{point.Zero})
	}
	return stage
}

func BenchmarkFind(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 0))
	for name, draw := range map[string]func() string{
		"scattered": func() string { return fmt.Sprintf("%016x", rng.Uint64()) },
		"prefixed":  func() string { return fmt.Sprintf("region%d/f%03d/m%05d", rng.IntN(8), rng.IntN(100), rng.IntN(50000)) },
	} {
		starts, ids := make([]string, 2000), make([]string, 1<<14)
		for i := range ids {
			ids[i], starts[1+i%(len(starts)-1)] = draw(), draw()
		}
		slices.Sort(starts)
		x, s, stages := newRanges(starts), new(search), []*batch.Stage{}
		for stage := range slices.Chunk(ids, batch.StageLen) {
			stages = append(stages, staged(stage))
		}
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				x.findAll(s, stages[i%len(stages)])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.StageLen), "ns/id")
		})
	}
}
