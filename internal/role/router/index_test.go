package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
)

func search(starts []string, id []byte) int {
	return sort.Search(len(starts), func(i int) bool { return starts[i] > string(id) }) - 1
}

func numbered(starts []string) *index[int] {
	numbers := make([]int, len(starts))
	for i := range numbers {
		numbers[i] = i
	}
	return newIndex(starts, numbers)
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
		x, way := numbered(starts), new(trail[int])
		for _, id := range ids {
			if got, want := *x.find([]byte(id), way), search(starts, []byte(id)); got != want {
				t.Fatalf("seed %d: %q is in range %d, not %d", seed, id, want, got)
			}
		}
	}
}

func BenchmarkFind(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 0))
	for name, draw := range map[string]func() string{
		"scattered": func() string { return fmt.Sprintf("%016x", rng.Uint64()) },
		"prefixed":  func() string { return fmt.Sprintf("region%d/f%03d/m%05d", rng.IntN(8), rng.IntN(100), rng.IntN(50000)) },
	} {
		starts, ids := make([]string, 2000), make([][]byte, 1<<14)
		for i := range ids {
			ids[i], starts[1+i%(len(starts)-1)] = []byte(draw()), draw()
		}
		slices.Sort(starts)
		x, way := numbered(starts), new(trail[int])
		b.Run(name+"/index", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				x.find(ids[i&(len(ids)-1)], way)
			}
		})
		b.Run(name+"/sort.Search", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				search(starts, ids[i&(len(ids)-1)])
			}
		})
	}
}
