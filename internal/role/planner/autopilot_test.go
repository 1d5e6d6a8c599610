package planner

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const even = 1.25

// stays fails unless the condition holds throughout d.
func (w *world) stays(d time.Duration, what string, holds func() bool) {
	w.Helper()
	for end := w.clock + d; w.clock < end; {
		if w.run(time.Second); !holds() {
			w.Fatalf("%s: not at %v; the busiest store has %.2f times the mean; schemes:\n%s", what, w.clock, w.busiest(), w.reasons())
		}
	}
}

func (w *world) balanced() bool { return w.busiest() <= even }

func (w *world) quiet(d time.Duration) {
	w.Helper()
	version := w.version()
	w.stays(d, "no more schemes", func() bool { return w.version() == version })
}

func TestHeatwave(t *testing.T) {
	for _, c := range []struct {
		name                                string
		stores, collectors, partitions, hot int
		scattered                           bool
	}{
		{name: "on one partition", stores: 12, collectors: 120, partitions: 12, hot: 10},
		{name: "on a handful", stores: 20, collectors: 200, partitions: 20, hot: 25},
		{name: "on a quarter", stores: 10, collectors: 100, partitions: 5, hot: 25},
		{name: "in few large batches", stores: 9, collectors: 45, partitions: 9, hot: 5},
		{name: "on many small partitions", stores: 9, collectors: 120, partitions: 500, hot: 30},
		{name: "with scattered ids", stores: 9, collectors: 60, partitions: 18, hot: 15, scattered: true},
	} {
		for seed := range breadth.Of[uint64](1, 2) {
			t.Run(fmt.Sprint(c.name, seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed, c.stores).addCollectors(c.collectors, c.scattered).form(c.partitions)
				w.run(time.Minute)
				calm := len(w.view.Timeline.Current())
				region := w.fleet[w.rng.IntN(c.collectors-c.hot):][:c.hot]
				w.pace(region, period/3)
				w.run(19 * time.Second)
				w.stays(time.Minute, "balance in the heat", w.balanced)
				w.quiet(time.Minute)

				w.pace(region, period)
				w.run(2 * time.Minute)
				if now := len(w.view.Timeline.Current()); !w.balanced() || now > calm+c.stores/3 {
					t.Fatalf("%d partitions after the heat, %d before; busiest %.2f\n%s", now, calm, w.busiest(), w.reasons())
				}
				w.quiet(time.Minute)
			})
		}
	}
}

func TestGroupsAreEvenedWhenEveryStoreHoldsAll(t *testing.T) {
	w := newWorld(t, 1, 3).addCollectors(120, false).form(6)
	w.run(40 * time.Second)
	w.pace(w.fleet[:20], period/3)
	w.run(20 * time.Second)
	if _, groups := w.loads(); peak(groups) > even {
		t.Fatalf("group loads %v\n%s", groups, w.reasons())
	}
	if limit := 20 * 5000; w.moved > limit {
		t.Fatalf("moved %d meters, more than the %d that are hot", w.moved, limit)
	}
}

func TestEvenLoadIsLeftAlone(t *testing.T) {
	newWorld(t, 1, 12).addCollectors(96, false).form(48).quiet(5 * time.Minute)
}

func TestBurstsAreNotChased(t *testing.T) {
	for name, reshape := range map[string]func(*collector){
		"at random":     func(c *collector) { c.erratic = true },
		"once a minute": func(c *collector) { c.every, c.next = 4*c.every, 4*c.next },
		"all at once":   func(c *collector) { c.next = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 12).addCollectors(120, false).form(12)
			for _, c := range w.fleet {
				reshape(c)
			}
			w.run(3 * time.Minute)
			before := w.version()
			if w.run(10 * time.Minute); w.version() > before+3 {
				t.Fatal(w.reasons())
			}
		})
	}
}

func TestSplittingStopsAtARunawayMeter(t *testing.T) {
	for _, stores := range []int{3, 10} {
		w := newWorld(t, 1, stores).addCollectors(100, false).form(20)
		w.run(40 * time.Second)
		runaway := w.fleet[37].meters[20]
		w.fleet = append(w.fleet, &collector{meters: []string{runaway}, weight: 3000, every: step, next: w.clock})
		w.run(2 * time.Minute)
		w.quiet(3 * time.Minute)
		_, groups := w.loads()
		if load := groups[w.place(runaway, w.view.Clock.Time).Group]; load > 31_000 || w.version() > 8 {
			t.Fatalf("%d stores: the runaway's group has %.0f points/s, of which it sends 30,000\n%s", stores, load, w.reasons())
		}
	}
}

func TestNewStoresArePutToWork(t *testing.T) {
	for _, c := range []struct{ stores, added int }{{3, 1}, {4, 1}, {6, 1}, {3, 3}, {30, 1}, {12, 12}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, c.stores).addCollectors(150, false).form(4 * c.stores)
			w.run(40 * time.Second)
			for i := range c.added {
				w.addNode(storeName(c.stores+i), "", cluster.Store)
			}
			w.until(15*time.Second, "work for the new store", func() bool { return w.share(storeName(c.stores)) > 0.75 && w.balanced() })
			w.run(time.Minute)
			w.quiet(time.Minute)
		})
	}
}

func TestNewIDsAtTheTopAreFollowed(t *testing.T) {
	w := newWorld(t, 1, 9).addCollectors(90, false).form(36)
	w.run(40 * time.Second)
	for range 100 {
		w.addCollectors(1, false)
		w.stays(3*time.Second, "balance while the fleet doubles", func() bool { return w.busiest() < 1.35 })
	}
	w.until(20*time.Second, "balance", w.balanced)
}

func TestAClusterWithNoSampleSpreads(t *testing.T) {
	for _, scattered := range []bool{false, true} {
		w := newWorld(t, 1, 12).addCollectors(240, scattered).form(1)
		w.until(12*time.Second, "a first spread", func() bool { return w.busiest() < 2 })
		w.run(15 * time.Second)
		w.stays(2*time.Minute, "balance", w.balanced)
		w.quiet(time.Minute)
	}
}

func TestAnOperatorsChangeStandsForAWhile(t *testing.T) {
	w := newWorld(t, 1, 6).addCollectors(60, false).form(6)
	w.run(40 * time.Second)
	s := w.request(cluster.Change{Move: 1, To: "s0003"}, cluster.Change{Move: 3, To: "s0003"}, cluster.Change{Move: 5, To: "s0003"})
	inForce := func() bool {
		return !slices.ContainsFunc(w.view.Timeline.Schemes(), func(later timeline.Scheme) bool {
			return slices.ContainsFunc(s.Begins, func(p timeline.Partition) bool { return slices.Contains(later.Ends, p.ID) })
		})
	}
	w.stays(settleTime(w.view.Settings), "the operator's partitions", inForce)
	if !w.balanced() {
		t.Fatalf("the other partitions did not make room\n%s", w.reasons())
	}
}

func TestAHeldPartitionIsSplitOnceItsTimeIsUp(t *testing.T) {
	w := newWorld(t, 1, 6).addCollectors(60, false).form(2)
	w.request(cluster.Change{Merge: ids{2, 1}})
	w.quiet(settleTime(w.view.Settings))
	w.until(15*time.Second, "balance", w.balanced)
}

func TestAStrainedStoreIsSpared(t *testing.T) {
	for resource, usage := range map[string]cluster.Usage{
		"CPU": {CPU: 0.99}, "memory": {MemoryBytes: 95, MemoryLimit: 100}, "disk": {DiskFree: 2, DiskTotal: 100},
	} {
		w := newWorld(t, 1, 10).addCollectors(100, false).form(40)
		w.run(40 * time.Second)
		w.usage["s0004"] = usage
		w.until(time.Minute, "relief from "+resource, func() bool { return w.share("s0004") < 0.75 })
		if !strings.Contains(w.reasons(), "s0004, short of "+resource) {
			t.Fatal(w.reasons())
		}
	}
}

func TestNoStoreIsSparedWhenAllAreBusy(t *testing.T) {
	w := newWorld(t, 1, 10).addCollectors(100, false).form(40)
	w.run(40 * time.Second)
	for _, node := range w.view.Nodes {
		w.usage[node.Name] = cluster.Usage{CPU: 0.88}
	}
	w.usage["s0004"] = cluster.Usage{CPU: 0.95}
	w.quiet(time.Minute)
}

func TestRangesLeaveAGroupThatLostItsMajority(t *testing.T) {
	w := newWorld(t, 1, 7).addCollectors(70, false).form(28)
	w.run(40 * time.Second)
	w.view.Node("s0000").Down, w.view.Node("s0001").Down = true, true
	w.until(5*time.Second, "evacuation", func() bool { return w.version() > 1 })
	for _, part := range w.view.Timeline.Current() {
		if !w.hasMajority(w.view, &w.view.Groups[part.Group]) {
			t.Fatalf("partition %d is still on group %d", part.ID, part.Group)
		}
	}
}

func TestADryRunChangesNothing(t *testing.T) {
	play := func(dryRuns bool) *world {
		w := newWorld(t, 7, 10).addCollectors(100, false).form(10)
		for second := range 120 {
			if w.run(time.Second); second == 40 {
				w.pace(w.fleet[:20], period/3)
			}
			if dryRuns {
				w.Next(w.view, w.clock+time.Hour)
				w.Rates()
			}
		}
		return w
	}
	a, b := play(false), play(true)
	if a.version() == 1 || !reflect.DeepEqual(a.view, b.view) {
		t.Fatalf("one run:\n%sthe other:\n%s", a.reasons(), b.reasons())
	}
}

func TestRatesAddUpToTheFleet(t *testing.T) {
	w := newWorld(t, 1, 3).addCollectors(90, true).form(6)
	w.run(40 * time.Second)
	if total := 6 * mean(w.Rates()); total < 27_000 || total > 33_000 {
		t.Fatalf("%.0f points/s of 30,000", total)
	}
}

func BenchmarkThousandStores(b *testing.B) {
	w := newWorld(b, 1, 1000, "a", "b", "c").addCollectors(8000, false)
	b.Run("Form", func(b *testing.B) {
		for b.Loop() {
			New().Groups(w.view, 0)
		}
	})
	w.form(2000).view.Settings.Autopilot = false
	w.run(40 * time.Second)
	next := func(b *testing.B) {
		for b.Loop() {
			w.Next(w.view, w.clock)
		}
	}
	b.Run("Groups", func(b *testing.B) {
		for b.Loop() {
			w.Groups(w.view, w.clock)
		}
	})
	b.Run("NextWhenCalm", next)
	w.pace(w.fleet[:2000], period/3)
	w.run(10 * time.Second)
	b.Run("NextInAHeatwave", next)
	w.view.Settings.Autopilot = true
	w.run(10 * time.Second)
	b.Run("NextAfterTheSplits", next)
	b.Logf("busiest %.2f\n%s", w.busiest(), w.reasons())
}

func TestLateTrafficIsMovedOnce(t *testing.T) {
	w := newWorld(t, 1, 9).addCollectors(90, false).form(9)
	for _, c := range w.fleet {
		c.behind = 5 * time.Minute
	}
	w.pace(w.fleet[:20], period/3)
	w.run(time.Minute)
	w.quiet(4 * time.Minute)
	if !w.balanced() {
		t.Fatal(w.reasons())
	}
}

// Stores that hold the same groups carry the same load, so a newcomer must share groups with all of them or none.
func TestANewStoreEvensOutWhereverItsNameSorts(t *testing.T) {
	for place := range 3 {
		w := newWorld(t, 1, 9).addCollectors(100, false).form(72)
		w.run(25 * time.Second)
		w.addNode(storeName(place)+"x", "", cluster.Store)
		if w.run(15 * time.Second); w.busiest() > 1.1 {
			t.Errorf("after store %d: the busiest has %.2f times the mean", place, w.busiest())
		}
	}
}

func TestBurstsAndACoreThatIsNearlyFullMoveNoRange(t *testing.T) {
	w := newWorld(t, 1, 10).addCollectors(100, false).form(40)
	for _, node := range w.view.Nodes {
		w.usage[node.Name] = cluster.Usage{CPU: 0.4}
	}
	w.run(40 * time.Second)
	for range 3 {
		w.usage["s0004"] = cluster.Usage{CPU: 1}
		w.quiet(6 * time.Second)
		w.usage["s0004"] = cluster.Usage{CPU: 0.4}
		w.quiet(39 * time.Second)
	}
	w.usage["s0004"] = cluster.Usage{CPU: 0.85}
	w.quiet(time.Minute)
}

func TestAStoreIsSparedForAFullCoreButNotForFlushesOrSealing(t *testing.T) {
	w := newWorld(t, 1, 10).addCollectors(100, false).form(40)
	for _, node := range w.view.Nodes {
		w.usage[node.Name] = cluster.Usage{CPU: 0.4}
	}
	w.run(40 * time.Second)
	for range 3 {
		w.usage["s0004"] = cluster.Usage{CPU: 1, Background: 0.6}
		w.quiet(6 * time.Second)
		w.usage["s0004"] = cluster.Usage{CPU: 0.4}
		w.quiet(39 * time.Second)
	}
	w.usage["s0004"] = cluster.Usage{CPU: 0.99, Background: 0.5}
	if w.quiet(time.Minute); w.census().leads["s0004"] != 1 {
		t.Error("the store gave up its leadership")
	}
	w.usage["s0004"] = cluster.Usage{CPU: 0.99}
	w.until(time.Minute, "relief", func() bool { return w.share("s0004") < 0.75 })
}

func TestAStoreIsSparedIfItsFlushesAndSealsLeaveItNoTimeForLong(t *testing.T) {
	w := newWorld(t, 1, 30).addCollectors(100, false).form(120)
	for _, node := range w.view.Nodes {
		w.usage[node.Name] = cluster.Usage{CPU: 0.72, Background: 0.1, Work: cluster.Work{admit.Flush: 30, admit.Upkeep: 50}}
	}
	w.run(40 * time.Second)
	w.usage["s0004"] = cluster.Usage{CPU: 1, Background: 0.22, Work: cluster.Work{admit.Flush: 60, admit.Upkeep: 140}}
	w.until(time.Minute, "relief", func() bool { return w.share("s0004") < 0.85 })
}

func TestStoresThatAreEquallyFullPassNoLoadAround(t *testing.T) {
	w := newWorld(t, 1, 10).addCollectors(100, false).form(40)
	w.run(40 * time.Second)
	for _, node := range w.view.Nodes {
		w.usage[node.Name] = cluster.Usage{DiskFree: 3, DiskTotal: 100, MemoryBytes: 92, MemoryLimit: 100}
		w.run(time.Second)
	}
	version := w.version()
	if w.run(3 * time.Minute); w.version() > version || w.nodes["s0000"].shed > 0 {
		t.Fatal(w.reasons())
	}
}
