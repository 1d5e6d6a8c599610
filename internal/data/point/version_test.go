package point

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Salvage orders two values by these ranges, so a range that misses the true rank loses a correction or undoes one.
func TestAVersionBoundsTheRankOfEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		truth, step := make([]uint64, []int{3, 9, 16, 17, MaxFields}[random.IntN(5)]), []uint64{3, 2000, 100_000}[random.IntN(3)]
		version, exact := Version{}, true
		for range 8 {
			rank, ranks := version.Rank()+1+random.Uint64N(step), make([]RankRange, len(truth))
			for field := range ranks {
				ranks[field] = version.RankOf(field)
			}
			for range 1 + random.IntN(3) {
				field := random.IntN(len(truth))
				truth[field], ranks[field] = rank, RankRange{rank, rank}
			}
			first, second := ReplacedBy(rank).WithRanks(ranks).Halves()
			if version = VersionOf(first, second); version.Rank() != rank || min(first, second) < 0 || max(first, second) >= MantissaLimit {
				t.Fatalf("the ranks %v are stored as %d and %d", truth, first, second)
			}
			exact = exact && fitsExactly(truth)
			for field, want := range truth {
				got := version.RankOf(field)
				if want < got.Least || want > got.Most || (got.Least == 0) != (got.Most == 0) || got.Least != got.Most && exact {
					t.Fatalf("field %d of %v has the rank %v", field, truth, got)
				}
			}
		}
	}
}

// fitsExactly reports whether RankOf promises to be exact for some ranks.
func fitsExactly(ranks []uint64) bool {
	distinct := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ranks))), func(rank uint64) bool { return rank == 0 })
	narrow := len(ranks) <= 16 || slices.Max(ranks[16:]) == 0
	return len(distinct) == 1 || narrow && len(distinct) <= 3 && slices.Max(distinct)-distinct[0] < 65535
}
