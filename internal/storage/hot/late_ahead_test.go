package hot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func reading(meter string, second int64, value float64) row {
	return row{pointKey{meter, second * 1e9}, 1, [...]point.Value{point.FromFloat(value), point.Missing, point.Missing}}
}

func TestAPostingThatFollowsAnotherTakesEffectOnlyAfterThatOne(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		g := newLateTrio(t)
		g.now = 40e9
		g.raiseFloor(10e9)
		_, other := g.compare([]row{reading("b", 5, 9)})
		_, first := g.compare([]row{reading("a", 5, 1)})
		ahead, err := g.leader.AnnexOf(*first)
		check(err)
		outcomes, second := g.compare([]row{reading("a", 5, 2), reading("b", 5, 3)}, ahead)
		if outcomes[0] != point.Conflict || outcomes[1] != point.Stored {
			t.Fatalf("beside a posting that is on its way, the outcomes are %v", outcomes)
		}
		if overtaken {
			g.post(other)
		}
		if g.post(first) == overtaken || g.post(second) == overtaken {
			t.Errorf("with the other posting first (%v), the annexes are %v", overtaken, g.leader.Catalog().Annexes)
		}
	}
}

// Meters go over the same stretches of time again and again, mostly with the values that they had before. That makes the leader keep
// vacancies, expectations and filters, and none of those may change an outcome.
func TestBacklogsThatAreSentAgainAgreeWithAPlainMap(t *testing.T) {
	eachSeed(t, breadth.Of(3, 30), func(t *testing.T, seed uint64) {
		g, random := newLateTrio(t), rand.New(rand.NewPCG(seed, 1))
		g.each(func(m *member) { g.known[m] = annex.NewVacancies(1 << (11 + 4*(seed%3))) })
		const times, step = 400, 30
		g.now = (times*step + 60) * 1e9
		g.raiseFloor(g.now - 30e9)
		var reached [12]int64
		for range 1500 {
			var rows []row
			for meter := range reached {
				if random.IntN([]int{1, 60, 60}[meter%3]) == 0 {
					reached[meter] = random.Int64N(times)
				}
				for range random.IntN(3) {
					reached[meter] = reached[meter]%times + 1
					r := reading(fmt.Sprint("m", meter), reached[meter]*step, float64(reached[meter]))
					if random.IntN(40) == 0 {
						r.values[random.IntN(testFields)] = point.FromFloat(float64(random.IntN(2)))
					}
					rows = append(rows, r)
				}
			}
			if g.send(rows); random.IntN(20) == 0 {
				g.mergeAnnexes(g.leader)
			} else if random.IntN(100) == 0 {
				g.leader = g.members[random.IntN(3)]
			}
		}
		g.requireRight(g.leader, everything)
	})
}
