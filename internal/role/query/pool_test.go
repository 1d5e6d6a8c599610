package query

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestOwnersComeToEqualSharesAndLeaveRoomForANewcomer(t *testing.T) {
	p, held := newPool(sched.Real{}, 1000), map[string]int{}
	fill := func(owner string) {
		for p.take(WithOwner(t.Context(), owner), 10, 0, 0) {
			held[owner] += 10
		}
	}
	fill("early")
	if held["early"] != 750 {
		t.Errorf("one owner alone got %d of 1000", held["early"])
	}
	for range 100 {
		fill("late")
		p.give(WithOwner(t.Context(), "early"), 10)
		held["early"] -= 10
		fill("late")
		fill("early")
	}
	if difference := held["early"] - held["late"]; max(difference, -difference) > 20 {
		t.Errorf("two greedy owners hold %v", held)
	}
	if !p.take(WithOwner(t.Context(), "new"), 100, 0, 0) {
		t.Error("a newcomer found no room")
	}
}
