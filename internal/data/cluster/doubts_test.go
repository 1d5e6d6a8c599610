package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestJoinedDoubtsAreFewAndCoverAllThatWereGiven(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		given := make([]Doubt, rng.IntN(40))
		for i := range given {
			start, from := string(rune('a'+rng.IntN(9))), rng.Int64N(50)
			keys := []point.KeyRange{point.MeterRange(start), {Start: start}, {Start: start, End: "k"}}[rng.IntN(3)]
			given[i] = Doubt{Kind: DoubtKind(rng.IntN(2)), Keys: keys, From: from, To: from + 1 + rng.Int64N(5)}
		}
		most := 4 + rng.IntN(20)
		joined := JoinDoubts(slices.Clone(given), most)
		for _, d := range given {
			covers := func(j Doubt) bool {
				part, _ := d.Within(j.Keys, j.From, j.To)
				return j.Kind == d.Kind && part == d
			}
			if len(joined) > most || !slices.ContainsFunc(joined, covers) {
				t.Fatalf("%v is not within %v, of at most %d", d, joined, most)
			}
		}
	}
}
