package rollcall

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

var sample = call{Occasion: cluster.Occasion{By: "db-1.a", At: cluster.Moment{Incarnation: 1 << 40, Revision: 9}, OfControl: true}, nonce: 7, addr: 11}

func TestTheFirstVerdictStands(t *testing.T) {
	for _, offers := range [][2]verdict{{works, dismissed}, {dismissed, works}} {
		r := register{membucket.New(), "s1/"}
		if err := r.put(sample); err != nil {
			t.Fatal(err)
		}
		for _, offer := range offers {
			if got, err := r.decide(sample, offer); got != offers[0] || err != nil {
				t.Errorf("after the offers %v the verdict is %v: %v", offers, got, err)
			}
		}
		wanted := sample
		wanted.verdict = offers[0]
		if calls, err := r.read(); len(calls) != 1 || calls[0] != wanted || err != nil {
			t.Errorf("the register has %+v: %v", calls, err)
		}
	}
}

func FuzzParseCall(f *testing.F) {
	f.Add(sample.name())
	f.Fuzz(func(t *testing.T, name string) {
		if c, ok := parseCall(name); ok && c.name() != name {
			t.Errorf("%q is read as %+v", name, c)
		}
	})
}
