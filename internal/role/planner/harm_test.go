package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// steadyFarm returns a cluster that has run for over a minute.
func steadyFarm(t *testing.T, stores int, busy float64, zones ...string) *farm {
	t.Parallel()
	f := newFarm(newWorld(t, 1, stores, zones...).addCollectors(10*stores, false), 10*stores, busy)
	f.run(70 * time.Second)
	f.moved = 0
	return f
}

func (f *farm) refusesNothing(d time.Duration, when string) {
	f.Helper()
	if refused := f.refusedIn(d); refused > 0 {
		f.Fatalf("%s, %.1f%% of the points were refused; schemes:\n%s", when, 100*refused, f.reasons())
	}
}

func TestADeathAtThePeakMovesNoMeter(t *testing.T) {
	for _, busy := range []float64{0.6, 0.8} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			f := steadyFarm(t, 12, busy)
			f.view.Node("s0004").Down = true
			f.run(40 * time.Second)
			f.start("s0004")
			f.run(time.Minute)
			f.refusesNothing(3*time.Minute, "after the return")
			if f.moved > 0 {
				t.Fatal(f.reasons())
			}
		})
	}
}

func (f *farm) reportsSlow(store string) bool {
	return slices.ContainsFunc(f.Problems(), func(p cluster.Problem) bool { return p.Kind == "slow_store" && strings.Contains(p.Message, store) })
}

func TestAStoreThatHasGivenWayForItsDiskIsReportedAndControlMovesNothing(t *testing.T) {
	f := steadyFarm(t, 12, 0.7)
	changes := len(f.changes)
	f.machines["s0004"].slowDisk = true
	f.run(10 * time.Minute)
	if len(f.changes) > changes || f.moved > 0 || !f.reportsSlow("s0004") {
		t.Fatalf("%+v\n%v\n%s", f.changes[changes:], f.Problems(), f.reasons())
	}
	f.machines["s0004"].slowDisk = false
	f.gaveWay = map[timeline.GroupID]string{}
	f.until(5*time.Second, "the problem ends", func() bool { return len(f.Problems()) == 0 })
}

func TestASlowStoreGivesUpLeadershipBeforeMeters(t *testing.T) {
	f := steadyFarm(t, 12, 0.55)
	slow := f.machines["s0004"]
	slow.taken, slow.speed = slow.disk*92/100, slow.speed/2
	f.run(6 * time.Second)
	f.refusesNothing(10*time.Minute, "with half a CPU")
	if leads := f.census().leads["s0004"]; leads > 0 || f.moved > 0 {
		t.Fatalf("the store leads %d groups; schemes:\n%s", leads, f.reasons())
	}
	slow.speed *= 2
	f.until(30*time.Second, "its leadership returns", func() bool { return f.census().leads["s0004"] == 1 })
}

func TestAVerySlowStoreGivesUpMetersOneStepAtATime(t *testing.T) {
	f := steadyFarm(t, 12, 0.45)
	f.machines["s0004"].speed /= 5
	f.run(3 * time.Minute)
	f.refusesNothing(5*time.Minute, "with a fifth of a CPU")
	if f.version() > 6 {
		t.Fatal(f.reasons())
	}
}

func TestRangesSoonLeaveAGroupThatHoldsUpAllSenders(t *testing.T) {
	for _, busy := range []float64{0.5, 0.65} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			f := steadyFarm(t, 30, busy, "a", "b", "c")
			f.inStep = true
			for _, m := range f.serving(&f.view.Groups[5])[:2] { // so that the leader has no heir
				f.machines[m.Node].speed *= busy / 1.8
			}
			start := f.clock
			f.until(3*time.Minute, "the senders catch up", func() bool { return f.clock > start+time.Second && f.arrivals[1] >= 1 })
			if t.Logf("after %v:\n%s", f.clock-start, f.reasons()); f.clock-start > 30*time.Second || f.version() > 6 {
				t.Fail()
			}
			f.until(5*time.Minute, "the backlog is gone", func() bool { return f.backlog[1] < 1 })
			f.refusesNothing(3*time.Minute, "afterwards")
		})
	}
}

func TestAHeatwaveWithNoRoomIsNotChased(t *testing.T) {
	f := steadyFarm(t, 12, 0.85)
	f.pace(f.fleet[:60], period/3)
	f.run(5 * time.Minute)
	if f.version() > 5 || strings.Contains(f.reasons(), "heat has passed") {
		t.Fatal(f.reasons())
	}
	f.pace(f.fleet[:60], period)
	f.run(6 * time.Minute)
	f.refusesNothing(2*time.Minute, "after the heat")
}

func TestAHeatwaveThatOverloadsOneStoreIsSpread(t *testing.T) {
	t.Parallel()
	f := newFarm(newWorld(t, 1, 12).addCollectors(120, false), 12, 0.55)
	f.run(70 * time.Second)
	f.pace(f.fleet[30:45], period/3)
	f.run(45 * time.Second)
	f.refusesNothing(3*time.Minute, "in the heat")
	if f.version() > 5 {
		t.Fatal(f.reasons())
	}
}

// The same history is played with the autopilot, and with leaderships and ranges left where they are.
func TestOnUnequalAndChangingMachinesTheAutopilotRefusesLess(t *testing.T) {
	for seed := range breadth.Of[uint64](1, 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play := func(steered bool) (*farm, float64) {
				f := newFarm(newWorld(t, seed, 9).addCollectors(45, false), 36, 0.5)
				f.frozen, f.view.Settings.Autopilot = !steered, steered
				dice, speed := rand.New(rand.NewPCG(seed, 1)), f.machines["s0000"].speed
				for i := range 9 {
					f.machines[storeName(i)].speed = speed * (0.75 + dice.Float64()/2)
				}
				for range 6 {
					f.machines[storeName(dice.IntN(9))].speed = speed * (0.35 + dice.Float64())
					f.pace(f.fleet, period)
					f.pace(f.fleet[dice.IntN(38):][:7], period/time.Duration(1+2*dice.IntN(2)))
					f.run(150 * time.Second)
				}
				return f, float64(f.lines.Refused) / float64(f.lines.Stored)
			}
			f, steered := play(true)
			_, still := play(false)
			if t.Logf("%.2f%% refused against %.2f%%, with %d schemes", 100*steered, 100*still, f.version()-1); steered > still || f.version() > 20 {
				t.Fatal(f.reasons())
			}
		})
	}
}

func TestNoLoadMovesTowardsDeadStores(t *testing.T) {
	f := steadyFarm(t, 9, 0.4)
	f.view.Settings.LateWindow = 2 * time.Hour // so that they are not replaced meanwhile
	f.view.Node("s0000").Down, f.view.Node("s0001").Down = true, true
	f.run(10 * time.Second)
	before, _ := f.loads()
	f.refusesNothing(4*time.Minute, "with two stores dead")
	if after, _ := f.loads(); after["s0000"] > 1.05*before["s0000"] || after["s0001"] > 1.05*before["s0001"] {
		t.Fatalf("the loads went from %v to %v\n%s", before, after, f.reasons())
	}
}

func TestRepairCopiesOnlyWhatFits(t *testing.T) {
	f := steadyFarm(t, 4, 0.4)
	f.fill(20*gigabyte, 0.71)
	f.view.Node("s0003").Down = true
	f.refusesNothing(15*time.Minute, "with one of four stores away")
	if len(f.Problems()) == 0 || slices.ContainsFunc(f.view.Nodes, func(n cluster.Node) bool { return n.Full }) {
		t.Fatalf("the problems are %v, and the nodes %+v", f.Problems(), f.view.Nodes)
	}
}

func TestRangesLeaveFullStores(t *testing.T) {
	for _, added := range []int{2, 3} {
		t.Run(fmt.Sprint(added), func(t *testing.T) {
			f := steadyFarm(t, 3, 0.4)
			f.fill(20*gigabyte, 0.96)
			f.run(10 * time.Second)
			for i := range added {
				f.add(storeName(3 + i))
			}
			f.run(15 * time.Second)
			f.refusesNothing(3*time.Minute, "with new stores")
		})
	}
}

func TestAStoreThatCannotWriteIsReplaced(t *testing.T) {
	f := steadyFarm(t, 6, 0.4)
	f.view.Node("s0002").Stuck = true
	f.until(2*time.Minute, "its replicas leave", func() bool { return f.census().groups["s0002"] == 0 })
}

func TestRangesLeaveADeadStoreThatCannotBeReplaced(t *testing.T) {
	f := steadyFarm(t, 9, 0.3)
	f.fill(20*gigabyte, 0.7)
	f.view.Node("s0004").Down = true
	f.until(2*time.Minute, "its ranges leave", func() bool { return f.share("s0004") == 0 })
	f.refusesNothing(time.Minute, "afterwards")
}

func TestARoundOfRebootsLeavesEveryStoreItsShare(t *testing.T) {
	for name, disk := range map[string]int64{"large": 1000 * gigabyte, "small": gigabyte} {
		t.Run(name, func(t *testing.T) {
			f := steadyFarm(t, 9, 0.4, "a", "b", "c")
			f.fill(disk, 0.1)
			groups, originals := len(f.view.Groups), f.replicas()
			for _, store := range []string{"s0000", "s0003", "s0006"} {
				f.view.Node(store).Down = true
				f.run(80 * time.Second)
				f.start(store)
				f.run(30 * time.Second)
			}
			f.run(2 * time.Minute)
			c := f.census()
			if least, most := c.spread(func(n string) int { return c.groups[n] }); len(f.view.Groups) != groups || len(c.groups) != 9 || least != most || !f.balanced() {
				t.Fatalf("%d groups became %d, placed as %v\n%s", groups-1, len(f.view.Groups)-1, c.groups, f.reasons())
			}
			// A small copy is done before its original returns.
			if name == "large" && !maps.Equal(f.replicas(), originals) {
				t.Fatalf("the replicas were %v, and are %v", originals, f.replicas())
			}
		})
	}
}

func (w *world) replicas() map[uint64]string {
	nodes := map[uint64]string{}
	for _, g := range dataGroups(w.view) {
		for _, m := range g.Members {
			nodes[m.Replica] = m.Node
		}
	}
	return nodes
}

func TestAStoreInMaintenanceLeadsNothingAndIsNotReplaced(t *testing.T) {
	f := steadyFarm(t, 6, 0.4)
	changes, node := len(f.changes), f.view.Node("s0002")
	node.MaintenanceUntil = f.view.Clock.Time + int64(10*time.Minute)
	if f.run(time.Second); f.census().leads["s0002"] > 0 {
		t.Fatal("it still leads")
	}
	node.Down = true
	if f.quiet(9 * time.Minute); f.addedSince(changes) > 0 {
		t.Fatalf("%+v", f.changes[changes:])
	}
	f.until(2*time.Minute, "its replacement, once the time is up", func() bool { return f.census().groups["s0002"] == 0 })
}

func TestGrowingAndShrinkingReusesGroups(t *testing.T) {
	f := steadyFarm(t, 3, 0.3)
	var counts []int
	for round := range 3 {
		for i := range 9 {
			f.add(storeName(3 + 9*round + i))
		}
		f.run(2 * time.Minute)
		stores, _ := f.loads()
		if maps.DeleteFunc(stores, func(name string, _ float64) bool { return f.view.Node(name).Retiring }); peak(stores) > even {
			t.Fatalf("round %d: the loads are %v\n%s", round, stores, f.reasons())
		}
		for i := range 9 {
			f.view.Node(storeName(3 + 9*round + i)).Retiring = true
		}
		f.run(3 * time.Minute)
		carrying := map[timeline.GroupID]bool{}
		for _, part := range f.view.Timeline.Current() {
			carrying[part.Group] = true
		}
		if counts = append(counts, len(f.view.Groups)-1); len(carrying) > minGroups || counts[round] > counts[0] {
			t.Fatalf("round %d: %d groups take points, of %v\n%s", round, len(carrying), counts, f.reasons())
		}
	}
}

func TestASplitAheadOfAHeatwaveStandsForItsHold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6).addCollectors(24, false).form(24)
	w.run(40 * time.Second)
	cuts := []string{w.fleet[3].meters[10], w.fleet[3].meters[11], w.fleet[3].meters[12]}
	s, err := w.Resolve(w.view, []cluster.Change{{Split: w.place(cuts[0], w.view.Clock.Time).ID, At: cuts}})
	if err != nil {
		t.Fatal(err)
	}
	s.RequestID, s.Hold = "request", new(30*time.Minute)
	w.commit(s)
	stand := func() bool {
		return !slices.ContainsFunc(cuts, func(cut string) bool { return w.place(cut, timeline.Open-1).Keys.Start != cut })
	}
	w.stays(30*time.Minute, "the cuts", stand)
	w.until(6*time.Minute, "the cuts go", func() bool { return !stand() })
}

func TestAHeldSplitStillLetsAHeatwaveBeSpread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9).addCollectors(45, false).form(1)
	w.view.Settings.LateWindow = time.Minute
	s, err := w.Resolve(w.view, []cluster.Change{{Split: 1, At: []string{w.fleet[20].meters[0]}}})
	if err != nil {
		t.Fatal(err)
	}
	s.RequestID, s.Hold = "request", new(cluster.DefaultHold)
	w.commit(s)
	w.quiet(time.Minute)
	w.until(time.Minute, "balance", w.balanced)
	if cut := w.fleet[20].meters[0]; w.place(cut, timeline.Open-1).Keys.Start != cut {
		t.Fatal("the cut is gone")
	}
}

func TestAFullCoreThatNoCallerNoticesMovesNothing(t *testing.T) {
	f := steadyFarm(t, 12, 0.45)
	changes := len(f.changes)
	f.machines["s0004"].speed *= f.machines["s0004"].work / 0.92
	f.refusesNothing(5*time.Minute, "with a busy store")
	if len(f.changes) > changes || f.moved > 0 {
		t.Fatalf("%+v\n%s", f.changes[changes:], f.reasons())
	}
}

func TestAStoreThatRoutersCannotReachHandsOverAndIsSeldomTriedAgain(t *testing.T) {
	f := steadyFarm(t, 12, 0.7)
	f.machines["s0004"].taken = f.machines["s0004"].disk * 92 / 100
	leads := func() bool { return f.census().leads["s0004"] > 0 }
	for _, wait := range []time.Duration{2 * time.Minute, 4 * time.Minute} {
		f.silent = []string{"s0004"}
		f.until(5*time.Second, "it hands over", func() bool { return !leads() && f.reportsSlow("s0004") })
		f.silent = nil
		f.stays(wait, "it leads nothing", func() bool { return !leads() })
		f.until(time.Minute, "its leadership returns", leads)
	}
}

func TestAFullStoreThatARouterCallsSilentKeepsItsLeads(t *testing.T) {
	f := steadyFarm(t, 12, 0.45)
	changes := len(f.changes)
	f.machines["s0004"].speed *= f.machines["s0004"].work / 0.92
	f.run(2 * time.Second)
	f.silent = []string{"s0004"}
	f.run(20 * time.Second)
	f.silent, f.machines["s0004"].speed = nil, 2*f.machines["s0004"].speed
	if f.run(10 * time.Second); len(f.changes) > changes {
		t.Errorf("%+v", f.changes[changes:])
	}
}

func TestAStoreThatReturnsFromACutGetsTimeToReachTheColdStoreAgain(t *testing.T) {
	f := steadyFarm(t, 6, 0.3, "a", "b", "c")
	f.view.Node("s0001").Down = true
	f.run(10 * time.Second)
	f.start("s0001")
	f.machines["s0001"].coldless = true
	leads := func() bool { return f.census().leads["s0001"] > 0 }
	f.stays(25*time.Second, "its leadership", leads)
	f.until(10*time.Second, "it hands over", func() bool { return !leads() })
}

// On one-core machines a second leadership takes a store from 55% to 90%.
func TestLeadershipsDoNotGoRoundWhereLeadingIsDear(t *testing.T) {
	f := steadyFarm(t, 12, 0.35)
	f.leading = 4.5
	f.run(30 * time.Second)
	for _, name := range []string{"s0001", "s0004", "s0007", "s0010"} {
		f.machines[name].speed *= 0.75
		f.run(40 * time.Second)
	}
	for name, leads := range f.census().leads {
		if leads > 1 {
			t.Errorf("%s leads %d groups, and is asked for %.0f%% of its CPU", name, leads, 100*f.machines[name].work)
		}
	}
}

func TestAMachineThatStaysSlowIsGivenItsLeadershipBackOnlyOnce(t *testing.T) {
	f := steadyFarm(t, 15, 0.3)
	f.leading = 4
	f.run(30 * time.Second)
	slow := f.machines["s0004"]
	slow.speed *= slow.work / 1.05
	f.until(time.Minute, "it gives way", func() bool { return len(f.gaveWay) > 0 })
	changes := len(f.changes)
	if f.run(10 * time.Minute); len(f.changes) > changes+2 || slow.work > 0.97 {
		t.Errorf("there were more handovers: %+v", f.changes[changes:])
	}
}
