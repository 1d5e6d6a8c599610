package planner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

const frontStores, leastFront = 48, 3

// lightFarm returns a cluster whose stores are so busy while all take points. It has yet to run.
func lightFarm(t *testing.T, busy float64) *farm {
	t.Parallel()
	w := newWorld(t, 1, frontStores, "a", "b", "c").addCollectors(frontStores, false)
	w.view.Format, w.view.Settings.MinFront, w.view.Settings.LateWindow = cluster.FormatFront, leastFront, 3*time.Minute
	f := newFarm(w, frontStores, busy)
	f.scattered = 100
	return f
}

// narrowFarm returns one whose front has narrowed and come to rest.
func narrowFarm(t *testing.T, busy float64) *farm {
	f := lightFarm(t, busy)
	f.refusesNothing(3*time.Minute, "while the front narrowed")
	f.requireNarrow()
	return f
}

func (w *world) width() int { return len(w.view.Front()) }

// frontStores counts the groups of the front that each store is in.
func (w *world) frontStores() map[string]int {
	stores := map[string]int{}
	for id := range w.view.Front() {
		for _, m := range w.view.Groups[id].Staying() {
			stores[m.Node]++
		}
	}
	return stores
}

func (w *world) requireNarrow() {
	w.Helper()
	if stores := len(w.frontStores()); stores != w.width()*w.view.Settings.Replicas || w.width() < w.view.Settings.LeastFront() {
		w.Fatalf("the front has %d groups on %d stores:\n%s", w.width(), stores, w.reasons())
	}
}

func (w *world) someFrontStore() string {
	return slices.Min(slices.Collect(maps.Keys(w.frontStores())))
}

func (w *world) leaves(store string, limit time.Duration) {
	w.Helper()
	w.until(limit, "the front leaves "+store, func() bool { return w.frontStores()[store] == 0 })
}

func (w *world) makesNoScheme(d time.Duration) {
	w.Helper()
	version := w.version()
	if w.run(d); w.version() > version {
		w.Fatalf("schemes followed number %d:\n%s", version, w.reasons())
	}
}

func (w *world) isWide() bool {
	return len(w.frontStores()) == frontStores && w.width() > frontStores*3/4
}

func (w *world) staysWide() {
	w.Helper()
	w.stays(2*time.Minute, "the wide front", w.isWide)
}

func (f *farm) busiestMachine() (most float64) {
	for _, m := range f.machines {
		most = max(most, m.work)
	}
	return most
}

func TestTheFrontNarrowsToWhatTheLoadNeedsAndStays(t *testing.T) {
	f := narrowFarm(t, 0.07)
	if busy := f.busiestMachine(); busy < easyBusy/2 || busy > hardBusy {
		t.Fatalf("the busiest store is %.2f busy, in a front of %d:\n%s", busy, f.width(), f.reasons())
	}
	f.Planner = New() // Control has changed its leader.
	f.makesNoScheme(2 * time.Minute)
}

func TestTheFrontNarrowsThoughMostOfTheStoresTimeGoesToOtherThingsThanPoints(t *testing.T) {
	f := lightFarm(t, 0.01)
	for _, m := range f.machines {
		m.others = 0.15
	}
	f.refusesNothing(4*time.Minute, "while the front narrowed")
	if f.requireNarrow(); f.width() > leastFront+1 {
		t.Fatal(f.reasons())
	}
}

func TestANewLeaderOfControlLearnsWhatAPointCostsAsTheLoadVaries(t *testing.T) {
	f := lightFarm(t, 0.01)
	f.view.Settings.MinFront = 8
	f.run(time.Minute)
	for _, g := range dataGroups(f.view) {
		f.machines[g.Leader].others = 0.25 * float64(oneIf(f.view.Front()[g.ID])) // for the routers' calls
	}
	f.Planner, f.view.Settings.MinFront = New(), leastFront
	f.stays(2*time.Minute, "the width", func() bool { return f.width() == 8 })
	f.pace(f.fleet, period/2)
	f.until(2*time.Minute, "the front narrows", func() bool { return f.width() < 8 })
}

func TestAGroupIsGivenNoMoreThanOneCoreCanApply(t *testing.T) {
	f := lightFarm(t, 0.07)
	for _, m := range f.machines {
		m.cores = 16
	}
	f.refusesNothing(3*time.Minute, "while the front narrowed")
	f.requireNarrow()
	calm := f.width()
	f.pace(f.fleet, period*2/5)
	f.until(25*time.Second, "the front widens", func() bool { return f.width() > calm })
}

func TestABusyClusterKeepsAllItsGroups(t *testing.T) {
	lightFarm(t, 0.4).staysWide()
}

func TestTheFrontIsNarrowOnlyWhileRequestsAreScattered(t *testing.T) {
	f := lightFarm(t, 0.02)
	f.scattered = 0
	f.staysWide()
	f.scattered = 5
	f.until(time.Minute, "the front narrows", func() bool { return !f.isWide() })
	f.scattered = 1
	f.stays(2*time.Minute, "the narrow front", func() bool { return !f.isWide() })
	f.scattered = 0
	f.until(2*time.Minute, "all groups take points", f.isWide)
}

func TestASmallClusterHasNoReserves(t *testing.T) {
	f := lightFarm(t, 0.01)
	f.view.Settings.MinFront = 0
	f.staysWide()
}

func TestTheFrontWaitsForTheClustersFormat(t *testing.T) {
	f := lightFarm(t, 0.01)
	f.view.Format = cluster.BaseFormat
	f.staysWide()
}

func TestAHeatwaveWidensTheFrontAndItNarrowsAfterwards(t *testing.T) {
	f := narrowFarm(t, 0.05)
	calm, version := f.width(), f.version()
	f.pace(f.fleet[:len(f.fleet)/2], period/3)
	f.until(20*time.Second, "the front widens", func() bool { return f.width() > calm })
	f.run(40 * time.Second)
	f.refusesNothing(2*time.Minute, "in the heat")
	if f.requireNarrow(); f.busiestMachine() > hardBusy {
		t.Fatalf("a store is %.2f busy:\n%s", f.busiestMachine(), f.reasons())
	}
	hot := f.width()
	f.pace(f.fleet, period)
	f.stays(settleTime(f.view.Settings), "the wide front", func() bool { return f.width() == hot })
	f.refusesNothing(5*time.Minute, "after the heat")
	if f.requireNarrow(); !worthNarrowing(f.width(), hot) || f.version() > version+8 {
		t.Fatalf("the front went from %d groups to %d and %d:\n%s", calm, hot, f.width(), f.reasons())
	}
}

func TestTheFrontWidensForItsSlowestLeaderButNotWithoutEnd(t *testing.T) {
	f := narrowFarm(t, 0.05)
	width, slow := f.width(), f.machines[f.view.Groups[f.view.Timeline.Current()[0].Group].Leader]
	slow.speed *= slow.work / 0.55
	f.stays(time.Minute, "the width", func() bool { return f.width() == width })
	for _, m := range f.machines {
		m.speed /= 1.35 // The median stays well under hardBusy.
	}
	f.until(time.Minute, "the front widens", func() bool { return f.width() > width })
	if f.run(time.Minute); f.busiestMachine() > hardBusy {
		t.Fatalf("a store is %.2f busy:\n%s", f.busiestMachine(), f.reasons())
	}
	slow.others = 0.25
	if f.run(5 * time.Minute); f.width() > 3*width {
		t.Fatal(f.reasons())
	}
}

func TestTheFrontWidensForItsFlushesAndNotForScans(t *testing.T) {
	f := narrowFarm(t, 0.05)
	width := f.width()
	fill := func(work cluster.Work) {
		for name := range f.frontStores() {
			f.machines[name].background = work
		}
	}
	fill(cluster.Work{admit.Scan: 600})
	f.stays(time.Minute, "the width", func() bool { return f.width() == width })
	fill(cluster.Work{admit.Flush: 600})
	f.until(15*time.Second, "the front widens", func() bool { return f.width() > width })
}

func TestAFloodTakesEveryGroup(t *testing.T) {
	f := narrowFarm(t, 0.05)
	f.pace(f.fleet, period/10)
	f.until(40*time.Second, "all groups take points", f.isWide)
	f.run(40 * time.Second)
	f.refusesNothing(time.Minute, "in the flood")
}

func TestAFrontThatIsTooNarrowForItsFirstLoadWidensWithinAPeriod(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 8*firstWidth, "a", "b", "c").addCollectors(4*firstWidth, true)
	w.view.Format = cluster.FormatFront
	f := newFarm(w, 4*firstWidth, 0.2)
	f.until(period-time.Second, "the front widens", func() bool { return f.width() > firstWidth })
}

func TestAFrontStopsNarrowingBetweenBurstsThatRecur(t *testing.T) {
	f := narrowFarm(t, 0.05)
	burst := func() {
		f.pace(f.fleet, period/2)
		f.run(time.Minute)
		f.pace(f.fleet, period)
		f.run(4 * time.Minute)
	}
	for range 3 {
		burst()
	}
	width := f.width()
	f.pace(f.fleet, period/2)
	f.stays(time.Minute, "the width", func() bool { return f.width() == width })
}

func TestAnOperatorWidensTheFrontAhead(t *testing.T) {
	f := narrowFarm(t, 0.02)
	f.view.Settings.MinFront = 2 * leastFront
	f.until(10*time.Second, "the front widens", func() bool { return f.width() == 2*leastFront })
	f.requireNarrow()
	f.view.Settings.MinFront = frontStores
	f.until(time.Minute, "all groups take points", f.isWide)
}

func TestTheFrontWidensOnceForATableOfMetersThatFills(t *testing.T) {
	f := lightFarm(t, 0.01)
	for _, m := range f.machines {
		m.table = float64(len(f.fleet)) * 5000 / 4 / easyTable
	}
	f.run(4 * time.Minute)
	f.requireNarrow()
	before := f.width()
	for _, c := range f.fleet {
		c.weight *= 2
	}
	f.until(30*time.Second, "the front widens", func() bool { return f.width() > before })
	f.run(2 * time.Minute)
	if f.requireNarrow(); before < 4 || f.width() > 3*before {
		t.Fatalf("the front went from %d groups to %d:\n%s", before, f.width(), f.reasons())
	}
}

func TestTheFrontLeavesAStoreThatIsRobbedOrDead(t *testing.T) {
	f := narrowFarm(t, 0.03)
	width, robbed := f.width(), f.someFrontStore()
	f.machines[robbed].stolen = 0.5
	f.leaves(robbed, 15*time.Second)
	f.machines[robbed].stolen = 0 // An idle store hardly shows it.
	dead := f.someFrontStore()
	f.view.Node(dead).Down = true
	f.leaves(dead, awayFor+5*time.Second)
	f.run(3 * time.Minute)
	if f.requireNarrow(); f.width() != width || f.frontStores()[robbed] > 0 {
		t.Fatal(f.reasons())
	}
}

func TestTheFrontLeavesAStoreThatHasGivenWay(t *testing.T) {
	f := narrowFarm(t, 0.03)
	slow := f.view.Groups[f.view.Timeline.Current()[0].Group].Leader
	f.machines[slow].slowDisk = true
	f.leaves(slow, blindReturn+effectTime)
}

func TestTheFrontStopsFleeingWhereEveryLeaderIsSoonRobbed(t *testing.T) {
	f := narrowFarm(t, 0.03)
	flee := func(d time.Duration) (schemes int) {
		version := f.version()
		for end := f.clock + d; f.clock < end; f.run(time.Second) {
			for _, m := range f.machines {
				m.stolen = 0
			}
			f.machines[f.view.Groups[f.view.Timeline.Current()[0].Group].Leader].stolen = 0.3
		}
		return f.version() - version
	}
	if first, later := flee(2*time.Minute), flee(4*time.Minute); first < 2 || later > 1 {
		t.Fatalf("%d schemes, and then %d:\n%s", first, later, f.reasons())
	}
}

func TestTheRangesOfAGroupThatIsLostGoToOneReserve(t *testing.T) {
	f := narrowFarm(t, 0.03)
	width, lost := f.width(), f.view.Groups[f.view.Timeline.Current()[0].Group]
	f.view.Node(lost.Members[0].Node).Down, f.view.Node(lost.Members[1].Node).Down = true, true
	f.leaves(lost.Members[2].Node, lostFor+2*time.Second)
	if f.requireNarrow(); f.width() != width {
		t.Fatal(f.reasons())
	}
}

func TestTheLossOfAZoneNeitherMovesTheFrontNorLoadsAStoreMore(t *testing.T) {
	f := narrowFarm(t, 0.07)
	busiest := f.busiestMachine()
	for i := 0; i < frontStores; i += 3 {
		f.view.Node(storeName(i)).Down = true
	}
	if f.makesNoScheme(time.Minute); f.busiestMachine() > 1.01*busiest {
		t.Fatalf("the busiest store went from %.2f to %.2f", busiest, f.busiestMachine())
	}
	for i := 0; i < frontStores; i += 3 {
		f.start(storeName(i))
		f.makesNoScheme(step)
	}
	f.makesNoScheme(time.Minute)
}

func TestARangeThatAnOperatorHasPlacedKeepsItsGroupInTheFront(t *testing.T) {
	f := lightFarm(t, 0.02)
	f.run(10 * time.Second)
	s, err := f.Resolve(f.view, []cluster.Change{{Move: 1, To: storeName(frontStores - 5)}})
	if err != nil {
		t.Fatal(err)
	}
	s.RequestID, s.Hold = "request", new(time.Hour)
	f.commit(s)
	f.view.Settings.HotRetention = f.view.Settings.LateWindow
	f.stays(8*time.Minute, "the range", func() bool { return f.place("", timeline.Open-1).Group == s.Begins[0].Group })
	f.requireNarrow()
}

func TestTheFrontPassesOverEveryStoreAndCopiesNothing(t *testing.T) {
	f := lightFarm(t, 0.02)
	f.view.Settings.LateWindow, f.view.Settings.HotRetention = 15*time.Second, 3*time.Minute
	changes := len(f.changes)
	for _, m := range f.machines {
		m.disk = 2 * gigabyte
	}
	f.refusesNothing(15*time.Minute, "while the front moved")
	f.requireNarrow()
	held := map[string]float64{}
	for name := range f.machines {
		held[name] = float64(f.nodes[name].held)
	}
	least := slices.Min(slices.Collect(maps.Values(held))) / mean(held)
	// Each store has had about two turns.
	if f.addedSince(changes) > 0 || peak(held) > 1.6 || least < 0.5 {
		t.Fatalf("%d replicas were copied, and stores hold %.2f to %.2f of the mean:\n%s", f.addedSince(changes), least, peak(held), f.reasons())
	}
	homes := 0
	for _, c := range f.fleet {
		groups := map[timeline.GroupID]bool{}
		for _, p := range f.view.Timeline.Touching(point.Selector{Meters: c.meters[:1], To: f.view.Clock.Time}) {
			groups[p.Group] = true
		}
		homes += len(groups)
	}
	t.Logf("in %d schemes, stores came to hold %.2f to %.2f of the mean, and a meter was on %d groups", f.version(), least, peak(held), homes/len(f.fleet))
}

func TestTheFrontMovesEarlyOffDisksThatFill(t *testing.T) {
	f := narrowFarm(t, 0.02)
	store := f.someFrontStore()
	f.machines[store].disk = 10 * gigabyte
	for id := range f.view.Front() {
		f.bytes[id] += gigabyte
	}
	f.leaves(store, 10*time.Second)
	f.makesNoScheme(time.Minute)
}

func TestANewLargeClusterStartsOnAFront(t *testing.T) {
	for name, c := range map[string]struct{ stores, partitions int }{"with a sample": {1000, 2000}, "with none": {1000, 1}, "with little room": {150, 2000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := largeWorld(t, c.stores).addCollectors(400, true)
			w.view.Format = cluster.FormatFront
			w.form(c.partitions).run(12 * time.Second)
			leaders := map[string]int{}
			for id := range w.view.Front() {
				leaders[w.view.Node(w.view.Groups[id].Leader).Zone]++
			}
			if w.requireNarrow(); w.width() != firstWidth || slices.Max(slices.Collect(maps.Values(leaders))) > firstWidth/3+3 {
				t.Fatalf("the front has %d groups, with leaders in %v", w.width(), leaders)
			}
		})
	}
}
