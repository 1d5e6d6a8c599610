package annex

import (
	"math/rand/v2"
	"testing"
)

func TestAGapShowsNoPointToBeNewTwice(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		const from = 1 << 40
		g, taken, step := gap{top: from - 1, until: 1 << 50}, map[int64]bool{}, int64(1)<<random.IntN(30)
		for range 500 {
			time := g.top + step*(random.Int64N(12)-6)
			switch random.IntN(30) {
			case 0:
				step = 1 + random.Int64N(1<<random.IntN(30))
			case 1:
				time = g.top + step*(random.Int64N(200)-100)
			}
			above := time > g.top
			if shown := g.take(time); shown && (taken[time] || time < from) || above && !shown {
				t.Fatalf("seed %d: %+v shows %d to be new: %v", seed, g, time, shown)
			}
			taken[time] = true
		}
	}
}
