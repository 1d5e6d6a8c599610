package planner

import (
	"slices"
	"testing"
	"time"
)

// joinBesideADeadStore kills a store of zone a, and starts a new one in some zone 10 s later.
func joinBesideADeadStore(t *testing.T, zone string) (f *farm, changes, groups int) {
	f = filledFarm(t, 15, 0.2, "a", "b", "c")
	changes, groups = len(f.changes), len(f.view.Groups)
	f.view.Node(storeName(12)).Down = true
	f.run(10 * time.Second)
	f.addWithDisk(zone, 100*gigabyte)
	return f, changes, groups
}

func TestAStoreThatJoinsAfterADeathTakesTheDeadOnesPlace(t *testing.T) {
	f, changes, groups := joinBesideADeadStore(t, "a")
	f.run(25 * time.Minute)
	elsewhere := slices.ContainsFunc(f.changes[changes:], func(c GroupChange) bool { return len(c.Add) > 0 && !slices.Equal(c.Add, []string{"new"}) })
	if c := f.census(); elsewhere || f.copiesSince(changes) != 3 || len(f.view.Groups) != groups || c.groups["new"] != 3 || c.groups[storeName(12)] != 0 {
		t.Errorf("%+v", f.changes[changes:])
	}
}

func TestAStoreThatIsNotNeededForARepairIsPutToWork(t *testing.T) {
	for name, c := range map[string]struct {
		zone    string
		returns bool
	}{"in another zone": {"b", false}, "once the other has returned": {"a", true}} {
		f, _, _ := joinBesideADeadStore(t, c.zone)
		f.run(5 * time.Second)
		f.view.Node(storeName(12)).Down = !c.returns
		if f.run(10 * time.Second); f.census().groups["new"] < 3 {
			t.Errorf("%s: it has %d groups", name, f.census().groups["new"])
		}
	}
}

func TestADeadStoresReplicasGoToTheStoresWithMostTime(t *testing.T) {
	f := filledFarm(t, 21, 0.2, "a", "b", "c")
	quick := []string{storeName(12), storeName(15), storeName(18)}
	for i := 0; i < 21; i += 3 {
		if !slices.Contains(quick, storeName(i)) {
			f.machines[storeName(i)].speed /= 1.6
		}
	}
	f.run(30 * time.Second)
	changes := len(f.changes)
	f.view.Node(storeName(6)).Down = true
	f.run(RepairDelay(&f.view.Settings) + 10*time.Second)
	var chosen []string
	for _, c := range f.changes[changes:] {
		chosen = append(chosen, c.Add...)
	}
	if slices.Sort(chosen); !slices.Equal(chosen, quick) {
		t.Errorf("the replicas went to %v", chosen)
	}
}
