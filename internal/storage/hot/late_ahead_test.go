package hot

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func reading(meter string, second int64, value float64) row {
	return row{pointKey{meter, second * 1e9}, 1, [...]point.Value{point.FromFloat(value), point.Missing, point.Missing}}
}

func TestAPostingThatFollowsAnotherTakesEffectOnlyAfterThatOne(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		g := newLateTrio(t)
		g.now = 40e9
		g.raiseFloor(10e9)
		_, rival := g.compare([]row{reading("b", 5, 9)})
		_, first := g.compare([]row{reading("a", 5, 1)})
		ahead, err := g.leader.AnnexOf(*first)
		check(err)
		outcomes, second := g.compare([]row{reading("a", 5, 2), reading("b", 5, 3)}, ahead)
		if outcomes[0] != point.Conflict || outcomes[1] != point.Stored {
			t.Fatalf("beside a posting that is on its way, the outcomes are %v", outcomes)
		}
		if overtaken {
			g.post(rival)
		}
		if g.post(first) == overtaken || g.post(second) == overtaken {
			t.Errorf("with a rival's posting first (%v), the annexes are %v", overtaken, g.leader.Catalog().Annexes)
		}
	}
}
