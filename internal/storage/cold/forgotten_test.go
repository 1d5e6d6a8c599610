package cold

import (
	"testing"
	"time"
)

func TestAnImportThatARebuiltGroupTakesBackIsNotDeclaredLost(t *testing.T) {
	r := newEditRig(t, false)
	r.commit(grid(r.Rng, 0, 3, 300, 298), 0)
	r.MustRun(r.keeper, 5*time.Second, time.Second)
	old := r.Applied
	r.commit(grid(r.Rng, 0, 3, 100, 98), 0)
	r.MustRun(r.keeper, 30*time.Second, time.Second)
	r.Applied, r.Clock = old, r.Clock+second
	r.Rebuilt = r.Clock
	r.lead()
	if r.MustRun(r.keeper, 20*time.Second, time.Second); r.leader.Asked.ID != 0 || r.keeper.Health().Doubts {
		t.Fatalf("it asks to declare %+v, and reports %+v", r.leader.Asked, r.keeper.Health())
	}
	r.check()
}
