package admit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func simulate(t *testing.T, script func(*sim.World)) {
	t.Helper()
	if err := sim.Run(1, script); err != nil {
		t.Fatal(err)
	}
}

// fill takes one at a time for as long as that succeeds, and returns how many it took.
func fill(b *admit.Budget, owner admit.Owner) (taken int64) {
	for b.Take(owner, 1, 0) {
		taken++
	}
	return taken
}

func TestAPartGrowsToItsCeilingButNotIntoAnothersFloor(t *testing.T) {
	simulate(t, func(w *sim.World) {
		all := admit.NewBudget(w, "all", 100)
		a, b, c := all.Part("a", 0.1, 0.5), all.Part("b", 0.2, 1), all.Part("c", 0, 1)
		got := []int64{fill(a, admit.Nobody), fill(c, admit.Nobody), fill(b, admit.Nobody), all.Used()}
		if want := []int64{50, 30, 20, 100}; !slices.Equal(got, want) {
			t.Errorf("the parts took %v; want %v", got, want)
		}
		a.Give(admit.Nobody, 50)
		if got := c.Free(); got != 40 {
			t.Errorf("%d are free once a part is back at its floor of 10; want 40", got)
		}
	})
}

func TestAFloorHoldsWhileAnotherPartIsChargedPastTheLimit(t *testing.T) {
	simulate(t, func(w *sim.World) {
		all := admit.NewBudget(w, "all", 100)
		measured, asked := all.Part("measured", 0, 1), all.Part("asked", 0.1, 0.5)
		if most := measured.Set(120); most != 90 {
			t.Errorf("the measured part may hold %d; want 90", most)
		}
		if got := fill(asked, admit.Nobody); got != 10 {
			t.Errorf("the other took %d; want its floor of 10", got)
		}
		waiting := asked.Ask(admit.Nobody, 20)
		if measured.Set(70); !waiting.Wait(0) {
			t.Error("what one part gave up did not go to a request in another")
		}
	})
}

func TestACacheGivesWayToMemoryThatIsMeasured(t *testing.T) {
	simulate(t, func(w *sim.World) {
		all := admit.NewBudget(w, "all", 100)
		measured, cache := all.Part("measured", 0, 1), all.Part("caches", 0.1, 0.5).Part("cache", 0, 1)
		cache.Reclaim(func(bytes int64) { cache.Give(admit.Nobody, bytes) })
		fill(cache, admit.Nobody)
		for _, want := range []struct{ set, cached int64 }{{50, 50}, {70, 30}, {200, 10}, {0, 10}} {
			if most := measured.Set(want.set); most != 90 || cache.Used() != want.cached {
				t.Errorf("at %d, the measured part may hold %d, and the cache holds %d; want 90 and %d", want.set, most, cache.Used(), want.cached)
			}
		}
	})
}

func TestOwnersComeToEqualSharesAndLeaveRoomForANewcomer(t *testing.T) {
	simulate(t, func(w *sim.World) {
		b := admit.NewBudget(w, "all", 1000)
		if got := fill(b, "greedy"); got != 750 {
			t.Errorf("a lone owner took %d of 1000", got)
		}
		held := map[admit.Owner]int64{"greedy": 750, "second": fill(b, "second")}
		for range 1000 {
			b.Give("greedy", 1)
			held["second"] += fill(b, "second")
			held["greedy"] += fill(b, "greedy") - 1
		}
		if gap := held["greedy"] - held["second"]; gap < -5 || gap > 5 || !b.Take("third", 100, 0) {
			t.Errorf("the owners hold %v, and %d are free", held, b.Free())
		}
	})
}

func TestSmallRequestsDoNotStarveALargeOne(t *testing.T) {
	simulate(t, func(w *sim.World) {
		b := admit.NewBudget(w, "all", 10)
		for i := range 20 {
			w.Go(func() {
				for w.Sleep(time.Duration(i) * time.Millisecond); b.Take(admit.Nobody, 1, time.Hour); {
					w.Sleep(20 * time.Millisecond)
					b.Give(admit.Nobody, 1)
				}
			})
		}
		w.Sleep(time.Second)
		if !b.Take(admit.Nobody, 10, 100*time.Millisecond) {
			t.Error("the large request was not served in its turn")
		}
	})
}

func TestARequestThatLeavesOrCanNeverFitHoldsUpNoOther(t *testing.T) {
	simulate(t, func(w *sim.World) {
		b := admit.NewBudget(w, "all", 10)
		b.Charge(admit.Nobody, 5)
		huge, large, small := b.Ask(admit.Nobody, 11), b.Ask(admit.Nobody, 8), b.Ask(admit.Nobody, 2)
		if small.Wait(time.Second) || large.Withdraw() || !small.Wait(0) || huge.Withdraw() || b.Used() != 7 {
			t.Errorf("%d are in use; want the 5 charged and the small request's 2", b.Used())
		}
	})
}

func TestTheFloorsOfEveryMixOfRolesFitItsLimit(t *testing.T) {
	simulate(t, func(w *sim.World) {
		for roles := range 4 {
			const limit = 256 << 20
			m := admit.NewMemory(w, limit, roles&1 != 0, roles&2 != 0)
			for _, b := range []*admit.Budget{m.Hot, m.Pages, m.Caches, m.Upkeep, m.Writes, m.Queries} {
				b.Take(admit.Nobody, b.Free(), 0)
			}
			if used := m.All.Used(); used != m.All.Ceiling() || used > limit*7/8 {
				t.Errorf("roles %d can take %d of %d", roles, used, m.All.Ceiling())
			}
		}
	})
}
