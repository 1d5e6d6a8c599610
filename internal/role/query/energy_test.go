package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// The sorts of troubledRegister.
const (
	resetting = iota
	wrapping
	netMetered
	garbling
	sortsOfRegister
	// These count on while they are false: on a lower level for a while, or on a higher at every other reading.
	sagging  = sortsOfRegister
	flipping = sagging + 1
)

// troubledRegister returns the readings of a register with gaps and runs of false zeros, and what it truly counted. After a
// reset it starts lower than it ever stood, since otherwise nothing could tell the two apart.
func troubledRegister(rng *rand.Rand, sort uint64) (kind point.FieldKind, points []querytest.Point, truth float64) {
	kind = point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}
	t, pace := longBegin+oneHour, []int64{40, 100, 900, 7200}[rng.IntN(4)]*second
	register, direction := []int64{100, 20_000, 1_500_000}[rng.IntN(3)], int64(1)
	switch sort {
	case wrapping:
		kind.Modulus, register, pace = 200, 20_000, max(pace, 900*second)
	case netMetered:
		kind.Quantity, register = point.Net, -3000
	case garbling:
		// It is so slow that its whole count would be a plausible rise.
		register, pace = 20_000, 7200*second
	case sagging, flipping:
		kind.Rate, register = 2000, 1_500_000
	}
	read := func(wh int64) {
		v := point.FromDecimal(wh, 3)
		points = append(points, querytest.Point{Meter: "a", Time: t, Values: []point.Value{v, v, v}})
		t += pace + rng.Int64N(2)*second + rng.Int64N(200)/199*rng.Int64N(20*3600)*second
	}
	for read(register); t < longEnd-48*oneHour || register == 0 || sort == netMetered && direction < 0; read(register) {
		rise := 10 + rng.Int64N(30)
		switch troubled := (register >= 10 || sort != resetting) && rng.IntN(12) == 0; {
		case troubled && sort == sagging:
			// Its return is plausible in one step.
			for i, drop := rng.Int64N(12), 10_000+rng.Int64N(min(700_000, pace/second*200)); i >= 0; i-- {
				register, truth = register+rise, truth+float64(rise)/1000
				read(register - drop)
			}
		case troubled && sort == flipping:
			for i := range 2 * (1 + rng.Int64N(5)) {
				register, truth, t = register+rise, truth+float64(rise)/1000, points[len(points)-1].Time+pace
				read(register + (1-i%2)<<30)
			}
		case troubled && sort == garbling:
			for i := range 1 + rng.Int64N(5) {
				read([]int64{0, 100, 100 + rng.Int64N(50), 4_294_967_295}[rng.Int64N(4-i%2)])
			}
		case troubled && (sort != netMetered || max(register, -register) > 1500):
			for range 1 + rng.IntN(1<<rng.IntN(6)) {
				read(0)
			}
			if rng.IntN(6) == 0 && sort == resetting {
				register, rise = 0, 1+rng.Int64N(9)
			}
		}
		switch sort {
		case wrapping:
			rise = 2000 * (1 + rng.Int64N(3))
		case netMetered:
			if register*direction > 3000 {
				direction = -direction
			}
			rise = direction * 100 * (1 + rng.Int64N(5))
		}
		register, truth = register+rise, truth+float64(rise)/1000
		if sort == wrapping {
			register %= 200_000
		}
	}
	return kind, points, truth
}

func energyCluster(kind point.FieldKind, line *timeline.Timeline, points []querytest.Point) *querytest.Cluster {
	settings := querytest.Settings(time.Duration(fiveMinutes))
	settings.FieldKinds = cluster.FieldKinds{settings.Fields[0]: kind}
	return querytest.New(settings, line, points)
}

func TestAdjacentRangesAddUpToWhatARegisterTrulyCounted(t *testing.T) {
	for seed := range uint64(96) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, sort := rand.New(rand.NewPCG(seed, 8)), uint64(resetting)
			if seed >= 72 {
				sort = sagging + seed%3/2
			} else if seed >= 48 {
				sort = 1 + seed%(sortsOfRegister-1)
			}
			kind, points, truth := troubledRegister(rng, sort)
			var moves []int64
			for range rng.IntN(4) {
				at := points[rng.IntN(len(points))].Time
				moves = append(moves, at, at+rng.Int64N(600)*second)
			}
			c, last := energyCluster(kind, querytest.Timeline(rng, 2, []string{"a", "b"}, moves...), points), points[len(points)-1].Time
			coldBelow := longBegin + rng.Int64N((last-longBegin)/oneHour)*oneHour
			c.Current.Clock.Time, c.Current.Settings.HotRetention = last+oneHour, time.Duration(last+oneHour-coldBelow)
			c.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
			reader, sum := query.NewReader(querytest.Unhurried{}, c), 0.0
			for from := longBegin; from < last; {
				q := querytest.EnergyQuery{Group: plan.Group{Step: []time.Duration{1, 24}[rng.IntN(2)] * time.Hour}}
				q.Meters, q.From, q.To = []string{"a", "b", "c", "d", "e"}, from, from+(1+rng.Int64N(2<<rng.IntN(11)))*fiveMinutes
				if seed%4 >= 2 {
					q.Meters = nil
				}
				want := querytest.EnergyOracle{Kind: kind, From: q.From, To: q.To, Grain: fiveMinutes, ColdBelow: coldBelow}
				want.Present = c.Current.Clock.Now()
				want.RowOf = func(_ string, at int64) (querytest.EnergyRow, bool) {
					return querytest.EnergyRow{Time: at - at%int64(q.Step)}, true
				}
				want.Add(points, 0)
				for _, row := range want.Rows {
					sum += row.Value
				}
				a, err := reader.Run(t.Context(), q.Planned())
				if err == nil {
					err = want.Check(a)
					a.Close()
				}
				if err != nil {
					t.Fatalf("from %d to %d, cold below %d: %v", q.From, q.To, coldBelow, err)
				}
				from, sum = q.To, sum+want.Unplaced
			}
			// A false zero of so small a register may be a sound wrap, and its end a sound rise.
			if math.Abs(sum-truth) > 1e-6 && sort != wrapping {
				t.Errorf("the ranges add up to %v, and the register counted %v", sum, truth)
			}
		})
	}
}

// alternating returns a timeline in which the meters from d on go from one of two groups to the other at each of some times.
func alternating(t *testing.T, moves ...int64) *timeline.Timeline {
	line := new(timeline.Timeline)
	for i, at := range append([]int64{0}, moves...) {
		scheme := timeline.Scheme{Version: line.Version() + 1, Effective: at}
		scheme.Begins = []timeline.Partition{{ID: timeline.PartitionID(i + 2), Group: timeline.GroupID(i%2 + 1), Keys: point.KeyRange{Start: "d"}}}
		if i == 0 {
			scheme.Begins = []timeline.Partition{{ID: 1, Group: 1, Keys: point.KeyRange{End: "d"}}, scheme.Begins[0]}
		} else {
			scheme.Ends = []timeline.PartitionID{timeline.PartitionID(i + 1)}
		}
		var err error
		if line, err = line.Append(scheme); err != nil {
			t.Fatal(err)
		}
	}
	return line
}

func steadyPoints(meter string, from, to, every int64) (points []querytest.Point) {
	for t := from; t < to; t += every {
		points = append(points, querytest.Point{Meter: meter, Time: t, Values: querytest.Values(1.37, 1, 1)})
	}
	return points
}

func TestEnergyIsCountedOnceIfAMeterLeavesAndReturnsWithinAnHoursOnlyBucket(t *testing.T) {
	const at = longBegin + 130*oneHour
	n := newLongNetwork(1, 1, 1)
	n.points = append(steadyPoints("a", longBegin+second, longEnd, 30*second), steadyPoints("d", longBegin+second, longEnd, 30*second)...)
	for _, p := range n.points {
		// A file keeps hours only if they take far less room than the buckets.
		p.Values[0] = point.FromDecimal(n.rng.Int64N(5000), 3)
	}
	before := n.Current
	n.Cluster = querytest.New(before.Settings, alternating(t, at+60*second, at+120*second, at+180*second), n.points)
	n.Current.Clock = before.Clock
	n.SetTiers(querytest.Tiers{ColdBelow: longEnd})
	n.ImportLabels(labelNames, n.labels)
	asked := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}, Hold: query.DefaultHold}
	asked.From, asked.To = longBegin+oneHour, longEnd-oneHour
	n.checkLongEnergy(t, asked)
}

func TestLabelsOfThePresentMoveOnWhileControlIsDown(t *testing.T) {
	c := energyCluster(point.FieldKind{}, alternating(t), steadyPoints("a", longBegin, longBegin+1, 1))
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "a", Values: []string{"F1"}}, {Meter: "a", From: longBegin + fiveMinutes, Values: []string{"F2"}}})
	c.Current.Clock.Time, c.ViewAge = longBegin, time.Hour
	q := plan.Plan{Scan: point.Selector{From: longBegin, To: longEnd}, Filter: plan.Filter{Tests: []plan.Test{plan.Is("feeder", "F2")}}}
	if rows, _ := whole(t)(query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Reduced(plan.Last{}))); len(rows) != 1 {
		t.Errorf("the new feeder has %d meters", len(rows))
	}
}

func TestARouterThatStartedWithoutControlTakesThePresentFromThePledges(t *testing.T) {
	c := energyCluster(point.FieldKind{}, alternating(t), steadyPoints("a", longBegin, longBegin+1, 1))
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "a", Values: []string{"F1"}}, {Meter: "a", From: longBegin + fiveMinutes, Values: []string{"F2"}}})
	c.Current.Clock.Time, c.Current.Clock.Horizon = longBegin, longBegin+second
	c.Current.Groups = []cluster.Group{{}, {ID: 1, Members: []cluster.Member{{Node: "s"}}}}
	c.Current = c.Current.WithPledges(map[string]cluster.Pledge{"s": {Below: longBegin + oneHour}})
	q := plan.Plan{Scan: point.Selector{From: longBegin, To: longEnd}, Filter: plan.Filter{Tests: []plan.Test{plan.Is("feeder", "F2")}}}
	if rows, _ := whole(t)(query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Reduced(plan.Last{}))); len(rows) != 1 {
		t.Errorf("the new feeder has %d meters", len(rows))
	}
}

// unforgiving is a cluster whose stores' refusals are final.
type unforgiving struct{ *querytest.Cluster }

func (u unforgiving) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	page, err := u.Cluster.CallGroup(id, kind, timeout, body...)
	if err != nil {
		err = rpc.Errorf(rpc.Invalid, "%v", err)
	}
	return page, err
}

// allocatedBy returns the MiB that the first pages of an answer allocate.
func allocatedBy(t *testing.T, agent query.Agent, q querytest.EnergyQuery) (uint64, error) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	a, err := query.NewReader(querytest.Unhurried{}, agent).Run(t.Context(), q.Planned())
	if runtime.ReadMemStats(&after); err == nil {
		a.Close()
	}
	return (after.TotalAlloc - before.TotalAlloc) >> 20, err
}

func TestAPageOfEnergyTakesNoMemoryThatItWasRefused(t *testing.T) {
	c := energyCluster(point.FieldKind{Quantity: point.Power}, alternating(t), steadyPoints("a", longBegin, longBegin+oneHour, fiveMinutes))
	c.Stores.TakeMemory()
	q := querytest.EnergyQuery{Group: plan.Group{Step: time.Millisecond}}
	q.From, q.To = longBegin, longBegin+oneHour
	if size, err := allocatedBy(t, unforgiving{c}, q); err == nil || size > 16 {
		t.Errorf("it allocated %d MiB: %v", size, err)
	}
}

func TestLabelsThatChangeTogetherTakeTheMemoryOfOneHistory(t *testing.T) {
	var rows []querytest.LabelRow
	for m := range 500 {
		for meter, i := fmt.Sprintf("%03d", m), int64(0); i < 2000; i++ {
			rows = append(rows, querytest.LabelRow{Meter: meter, From: longBegin + i*fiveMinutes, Values: labelNames[i%2:][:1]})
		}
	}
	c := energyCluster(point.FieldKind{Quantity: point.Power}, alternating(t), steadyPoints("000", longBegin, longBegin+1, 1))
	c.ImportLabels([]string{"tariff"}, rows)
	var q querytest.EnergyQuery
	q.From, q.To, q.Tests = longBegin, longEnd, []plan.Test{plan.Is("tariff", labelNames[0])}
	_, _ = allocatedBy(t, c, q) // This fills the cache of labels.
	if size, err := allocatedBy(t, c, q); err != nil || size > 16 {
		t.Errorf("it allocated %d MiB: %v", size, err)
	}
}

func TestARouterReadsNoFurtherAheadThanThePagesTrueSizeAllows(t *testing.T) {
	breadth.FullOnly(t, "it makes over 100 MB of pages")
	var points []querytest.Point
	for m := range 24 {
		points = append(points, steadyPoints(fmt.Sprint(m), longBegin, longEnd, 3*fiveMinutes)...)
	}
	c := energyCluster(point.FieldKind{Quantity: point.Power}, alternating(t), points)
	agent, q := &weighed{Agent: c}, querytest.EnergyQuery{Group: plan.Group{Step: time.Second, ByMeter: true}}
	q.From, q.To = longBegin, longEnd
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		c.Stores = query.NewServer(rt, nil)
		rt.Go(func() {
			a, err := query.NewReader(rt, agent).Run(t.Context(), q.Planned())
			if err != nil {
				t.Error(err)
				return
			}
			defer a.Close()
			sched.Sleep(rt, 10*time.Second)
		})
		w.Sleep(time.Minute)
	})
	if size := agent.bytes.Load() >> 20; err != nil || size > 140 {
		t.Errorf("it holds %d MiB for a client that reads nothing: %v", size, err)
	}
}

func TestHotEnergyIsAnEstimateIfTheColdReadingBeforeItCannotBeHad(t *testing.T) {
	c := energyCluster(point.FieldKind{Quantity: point.Register}, alternating(t), steadyPoints("a", longBegin, longEnd, 48*oneHour))
	c.Current.Clock.Time, c.Current.Settings.HotRetention = longEnd, time.Duration(longEnd-longBegin-oneHour)
	c.SetTiers(querytest.Tiers{ColdBelow: longBegin + oneHour})
	var q querytest.EnergyQuery
	q.From, q.To = longBegin+24*oneHour, longEnd
	for _, fails := range []bool{false, true} {
		agent := &coldless{Cluster: c}
		c.OnColdScan = func(point.Selector) { agent.failed.Store(fails) }
		a, err := query.NewReader(querytest.Unhurried{}, agent).Run(t.Context(), q.Planned())
		for rows := new(query.Rows); rows != nil && err == nil; {
			rows, err = a.Next()
		}
		if err != nil || (a.Figures.TotalValues[0] != point.Zero) != fails {
			t.Fatalf("the answer should be an estimate only if the cold store fails, which is %v: %v", fails, err)
		}
		a.Close()
	}
}

func TestANewMetersEnergyNeedsNoGroupThatItsRangeLeftLongAgo(t *testing.T) {
	c := energyCluster(point.FieldKind{Quantity: point.Register}, alternating(t, longBegin), steadyPoints("d", longBegin+9*oneHour, longBegin+12*oneHour, fiveMinutes))
	c.Current.Clock.Time = longBegin + 12*oneHour
	c.BeforePage = func(id timeline.GroupID, _ *querytest.Tiers) error {
		if id == 1 {
			return rpc.Errorf(rpc.Unavailable, "it has no leader")
		}
		return nil
	}
	var q querytest.EnergyQuery
	q.Meters, q.From, q.To = []string{"d"}, longBegin+8*oneHour, longBegin+10*oneHour
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Planned())
	for rows := new(query.Rows); rows != nil && err == nil; {
		rows, err = a.Next()
	}
	if err != nil || a.Figures.TotalValues[0] == point.Zero {
		t.Fatalf("the answer should be an estimate: %v", err)
	}
	a.Close()
}

// timed is a cluster whose group 2 is dead. It adds up how long its callers would wait for that.
type timed struct {
	*querytest.Cluster
	waited atomic.Int64
}

func (c *timed) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if id == 2 {
		c.waited.Add(int64(timeout))
		return nil, rpc.Errorf(rpc.Unavailable, "it has no leader")
	}
	return c.Cluster.CallGroup(id, kind, timeout, body...)
}

// totalsOf returns whether a register's answer is an estimate, and its unplaced energy.
func totalsOf(t *testing.T, agent query.Agent, q querytest.EnergyQuery) (estimated bool, unplaced float64) {
	t.Helper()
	a, err := query.NewReader(querytest.Unhurried{}, agent).Run(t.Context(), q.Planned())
	for rows := new(query.Rows); rows != nil && err == nil; {
		rows, err = a.Next()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	return a.Figures.TotalValues[0] != point.Zero, a.Figures.TotalValues[2].Float()
}

func TestPastEnergyDoesNotWaitForALaterGroupThatIsDown(t *testing.T) {
	c := &timed{Cluster: energyCluster(point.FieldKind{Quantity: point.Register}, alternating(t, longBegin+10*oneHour), steadyPoints("d", longBegin, longBegin+9*oneHour, fiveMinutes))}
	c.Current.Clock.Time, c.Current.Nodes = longBegin+12*oneHour, []cluster.Node{{Identity: cluster.Identity{Name: "s"}, Down: true}}
	c.Current.Clock.Horizon, c.Current.Groups = c.Current.Clock.Time, []cluster.Group{{}, {ID: 1}, {ID: 2, Members: []cluster.Member{{Node: "s"}}}}
	var q querytest.EnergyQuery
	q.From, q.To = longBegin+oneHour, longBegin+2*oneHour
	if estimated, _ := totalsOf(t, c, q); !estimated || c.waited.Load() > second {
		t.Errorf("it waited %v, and estimated is %v", time.Duration(c.waited.Load()), estimated)
	}
}

func TestTheRowsNearTimeThatCannotBeReadAreMarked(t *testing.T) {
	const moved = longBegin + 40*oneHour
	c := &timed{Cluster: energyCluster(kindOf(t, "register"), alternating(t, moved), readingsOf(longBegin, fiveMinutes, seriesOf(40*12, func(i int) float64 { return float64(i) })...))}
	c.Current.Clock.Time, c.Current.Nodes = moved+oneHour, []cluster.Node{{Identity: cluster.Identity{Name: "s"}, Down: true}}
	c.Current.Clock.Horizon, c.Current.Groups = c.Current.Clock.Time, []cluster.Group{{}, {ID: 1}, {ID: 2, Members: []cluster.Member{{Node: "s"}}}}
	q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}}
	q.From, q.To = longBegin, longBegin+30*oneHour
	rows, err := energyRows(t, c, q)
	if far, near := rows[q.From], rows[q.To-oneHour]; err != nil || far.estimated || !near.estimated || !near.warned || near.part != near.value {
		t.Errorf("the first row is %+v, and the last %+v: %v", far, near, err)
	}
}

func TestSilentRegistersAmongThousandsAreUnplacedOrTheAnswerIsAnEstimate(t *testing.T) {
	// The readings lie beyond the margins of the range.
	const meters, far = 9000, 20 * oneHour
	for _, silent := range []int{3, meters} {
		var points []querytest.Point
		for m := range meters {
			for i := range int64(7) {
				if v := float64(100 + i); m >= silent || i == 0 || i == 6 {
					points = append(points, querytest.Point{Meter: fmt.Sprintf("%04d", m), Time: longBegin + i*far, Values: querytest.Values(v, v, v)})
				}
			}
		}
		c := energyCluster(point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, alternating(t), points)
		c.Current.Clock.Time = longBegin + 12*far
		var q querytest.EnergyQuery
		q.From, q.To = longBegin+2*far, longBegin+4*far
		if estimated, unplaced := totalsOf(t, c, q); estimated != (silent == meters) || !estimated && unplaced != float64(2*silent) {
			t.Errorf("of %d silent meters, %v is unplaced, and estimated is %v", silent, unplaced, estimated)
		}
	}
}

// coldless is a cluster that fails a page during which failed was set.
type coldless struct {
	*querytest.Cluster
	failed atomic.Bool
}

func (c *coldless) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	page, err := c.Cluster.CallGroup(id, kind, timeout, body...)
	if len(page) > 0 && c.failed.Swap(false) {
		return nil, rpc.Errorf(rpc.Invalid, "the cold store is away")
	}
	return page, err
}

// checkEveryRange holds a register's energy from each of its buckets on against the oracle, hot and cold.
func checkEveryRange(t *testing.T, kind point.FieldKind, every int64, values ...float64) {
	t.Helper()
	var points []querytest.Point
	for i, v := range values {
		points = append(points, querytest.Point{Meter: "a", Time: longBegin + second + int64(i)*every, Values: querytest.Values(v, v, v)})
	}
	points = slices.DeleteFunc(points, func(p querytest.Point) bool { return p.Values[0].Float() < 0 })
	for _, coldBelow := range []int64{longBegin, longEnd} {
		c := energyCluster(kind, alternating(t), points)
		c.Current.Clock.Time, c.Current.Settings.HotRetention = longEnd+oneHour, time.Duration(longEnd+oneHour-coldBelow)
		c.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
		for from := longBegin; from < points[len(points)-1].Time; from += fiveMinutes {
			q := querytest.EnergyQuery{Group: plan.Group{Step: time.Duration(fiveMinutes)}}
			q.Meters, q.From, q.To = []string{"a"}, from, longBegin+24*oneHour
			want := querytest.EnergyOracle{Kind: kind, From: q.From, To: q.To, Grain: fiveMinutes, ColdBelow: coldBelow}
			want.Present = c.Current.Clock.Now()
			want.RowOf = func(_ string, at int64) (querytest.EnergyRow, bool) {
				return querytest.EnergyRow{Time: at - at%fiveMinutes}, true
			}
			want.Add(points, 0)
			a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Planned())
			if err == nil {
				err = want.Check(a)
				a.Close()
			}
			if err != nil {
				t.Errorf("%v every %d s, from minute %d, cold %v: %v", values, every/second, (from-longBegin)/second/60, coldBelow == longEnd, err)
				return
			}
		}
	}
}

func TestZerosAndThenAJumpCoverTheSameTimeHotAndCold(t *testing.T) {
	// A negative value stands for no reading.
	checkEveryRange(t, point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, 60*second, slices.Concat([]float64{90, 90}, slices.Repeat([]float64{-1}, 13), []float64{0, 0, 0, 0, 5, 5.1})...)
}

func TestAWrapInDoubtIsAnEstimateInEveryRange(t *testing.T) {
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1, Modulus: 100_000}
	checkEveryRange(t, kind, 4*oneHour, 99620, 99860, 99900, 140, 380)
	checkEveryRange(t, kind, 4*oneHour, 99660, 99680, 99700, 4, 14)
	checkEveryRange(t, kind, 4*oneHour, 99420, 99660, 99900, 0, 380)
	checkEveryRange(t, kind, 100*second, slices.Concat([]float64{99978, 99979, 99980}, make([]float64, 20), []float64{1, 2})...)
}

func TestSmallSessionsAddTheSameInEveryRange(t *testing.T) {
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}
	for _, every := range []int64{100 * second, 900 * second, oneHour} {
		checkEveryRange(t, kind, every, 0, 2, 4, 6, 0, 0, 0, 2.5, 0, 0, 0, 0, 0, 0, 2.75, 5.5, 0, 0, 1, 0, 0, 2.75, 5.5)
	}
}

func TestASlightFallIsAnEstimateInEveryRange(t *testing.T) {
	checkEveryRange(t, point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, 100*second, 5000, 5000.1, 5000.2, 4998.3, 4998.4, 5000.5, 5000.6)
}

func TestABreakAfterAPlausibleFallIsAnEstimateInEveryRange(t *testing.T) {
	checkEveryRange(t, point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, 100*second, 1.8, 1.4, 0.9, 0.3, 0.5, 0.7)
	checkEveryRange(t, point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1, Modulus: 100_000}, 900*second, 99978, 99979, 99980, 0.1, 99982, 99983)
}

func TestALeapAfterAReturnAddsTheSameInEveryRange(t *testing.T) {
	checkEveryRange(t, point.FieldKind{Quantity: point.Register, Rate: 1e9}, fiveMinutes, 16e6, 1, 65536, 1, 65536, 16e6, 1, 65536, 65537)
}

func TestAReturnFromSeveralFalseLevelsAddsTheSameInEveryRange(t *testing.T) {
	kind := point.FieldKind{Quantity: point.Register, Rate: 1000, Slack: 1}
	checkEveryRange(t, kind, 100*second, 7.3, 7.34, 7.36, 7.39, 7.41, 7.42, 0, 1e6, 0.1, 9, 0, 0.1, 9.06, 12.05)
	checkEveryRange(t, kind, 400*second, 7.52, 7.68, 1.02, 1.03, 1.05, 1.07, 0, 1.13, 1.15, 1.15, 1.16, 1.16, 1.18, 7.86)
}
