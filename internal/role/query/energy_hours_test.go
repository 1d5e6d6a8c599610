package query_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const (
	oneHour, fiveMinutes = int64(time.Hour), int64(5 * time.Minute)
	longHours            = 9 * 24
	longBegin            = 1_800_057_600 * second
	longEnd              = longBegin + longHours*oneHour
)

// longPoints returns enough readings of a power, a power_end and a register for the cold files to keep hours. There are gaps on both
// sides of the default hold, in one field or in all.
func longPoints(rng *rand.Rand, ids []string) (points []querytest.Point) {
	for _, id := range ids {
		register, jitter := int64(990_000), []int64{0, 1e6, 1}[rng.IntN(3)]
		var lackingUntil [3]int64
		for t := longBegin; t < longEnd; t += 100*second + jitter*rng.Int64N(400) + rng.Int64N(300)/299*rng.Int64N(12)*fiveMinutes {
			register += rng.Int64N(300) - rng.Int64N(600)/599*200 + rng.Int64N(900)/899*rng.Int64N(900_000)
			values := []point.Value{
				point.FromDecimal(rng.Int64N(9000)-2000, 3), point.FromDecimal(rng.Int64N(900)-200, 1), point.FromDecimal(register%1e6*min(1, rng.Int64N(600)), 3),
			}
			if rng.IntN(300) == 0 {
				lackingUntil[rng.IntN(3)] = t + rng.Int64N(oneHour)
			}
			for field, until := range lackingUntil[:2] {
				if t < until {
					values[field] = point.Missing
				}
			}
			points = append(points, querytest.Point{Meter: id, Time: t, Values: values})
		}
	}
	querytest.Sort(points)
	return points
}

// newLongNetwork returns cold days in which the layout and each meter's feeder change so many times. Each change of layout is soon
// followed by another, so that a meter can leave a group and come back between two of its readings there.
func newLongNetwork(seed uint64, groups, changes int) *network {
	rng, n := rand.New(rand.NewPCG(seed, 4)), &network{ids: []string{"a", "b", "c"}}
	n.points = longPoints(rng, n.ids)
	var thresholds []int64
	for range changes {
		at := longBegin + rng.Int64N(longHours*3600)*second
		thresholds = append(thresholds, at, at+rng.Int64N(600)*second)
	}
	settings := querytest.Settings(time.Duration(fiveMinutes))
	settings.HotRetention, settings.FieldKinds = time.Hour, cluster.FieldKinds{
		settings.Fields[0]: {Quantity: point.Power}, settings.Fields[1]: {Quantity: point.PowerEnd},
		settings.Fields[2]: {Quantity: point.Register, Rate: 50, Slack: 0.3505, Modulus: float64(1000 * rng.IntN(2))},
	}
	n.world = &world{Cluster: querytest.New(settings, querytest.Timeline(rng, groups, n.ids, thresholds...), n.points), rng: rng}
	n.reader, n.Current.Clock.Time = query.NewReader(sched.Real{}, n.world), longEnd+oneHour
	n.SetTiers(querytest.Tiers{ColdBelow: longEnd})
	for _, id := range n.ids {
		for from := int64(0); from < longEnd; from = max(from, longBegin) + (1+rng.Int64N(24*longHours/int64(changes)))*fiveMinutes {
			n.labels = append(n.labels, querytest.LabelRow{Meter: id, From: from, Values: []string{someFeeder(rng), ""}})
		}
	}
	n.ImportLabels(labelNames, n.labels)
	return n
}

// checkLongEnergy holds an answer by feeder against the oracle, and returns how many rows it read for each meter and hour.
func (n *network) checkLongEnergy(t *testing.T, asked querytest.EnergyQuery) float64 {
	t.Helper()
	asked.By = []string{"feeder"}
	a, err := n.reader.Run(t.Context(), asked.Planned())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	want := querytest.EnergyOracle{Kind: n.Current.Settings.FieldKinds[a.Fields[0]], From: a.From, To: a.To, Hold: int64(asked.Hold), Grain: fiveMinutes, ColdBelow: longEnd}
	want.Present = n.Current.Clock.Now()
	want.RowOf = func(meter string, at int64) (querytest.EnergyRow, bool) {
		key, chosen := n.keyOf(asked.Plan, asked.By, meter, at)
		return querytest.EnergyRow{Key: key, Time: at - at%int64(asked.Step)}, chosen
	}
	want.Add(n.points, asked.Field)
	if err := want.Check(a); err != nil {
		t.Fatalf("%+v: %v", asked, err)
	}
	return float64(a.Explain().RowsScanned) / float64(len(n.ids)) / time.Duration(a.To-a.From).Hours()
}

func TestEnergyFromTheHoursIsThatOfTheReadings(t *testing.T) {
	const seeds, questions = 16, 9
	var byHour atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(seeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				n := newLongNetwork(seed, 2, 2+int(seed%4))
				n.reader.LimitWork(1 << (4 + n.rng.IntN(14)))
				for i := range questions {
					asked := querytest.EnergyQuery{Field: i % 3, Hold: []time.Duration{5, 15, 15, 15, 20, 90}[n.rng.IntN(6)] * time.Minute}
					asked.Step = []time.Duration{30, 60, 180, 1440, 1440, 1440}[n.rng.IntN(6)] * time.Minute
					asked.From = longBegin + n.rng.Int64N(20)*oneHour + n.rng.Int64N(6)/5*fiveMinutes
					asked.To = longEnd - n.rng.Int64N(20)*oneHour - n.rng.Int64N(6)/5*fiveMinutes
					if n.rng.IntN(3) == 0 {
						asked.Tests = []plan.Test{plan.Is("feeder", "F1")}
					}
					if rows := n.checkLongEnergy(t, asked); rows < 3 && asked.Tests == nil {
						byHour.Add(1)
					}
				}
			})
		}
	})
	if byHour.Load() < seeds {
		t.Errorf("only %d answers came from the hours", byHour.Load())
	}
}

func TestEnergyGivesUpTheHoursIfManyOfThemAreCut(t *testing.T) {
	asked := querytest.EnergyQuery{Group: plan.Group{Step: 24 * time.Hour}, Hold: query.DefaultHold}
	asked.From, asked.To = longBegin+oneHour, longEnd-oneHour
	if rows := newLongNetwork(1, 1, 1).checkLongEnergy(t, asked); rows > 3 {
		t.Errorf("with few changes it read %.1f rows for each meter and hour", rows)
	}
	if rows := newLongNetwork(1, 1, 60).checkLongEnergy(t, asked); rows < 10 {
		t.Errorf("with many changes it read %.1f rows for each meter and hour, so not the buckets", rows)
	}
}

// pacedGroups is a cluster whose pages each take 20 ms on the link.
type pacedGroups struct {
	*querytest.Cluster
	rt sched.Runtime
}

func (p pacedGroups) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	sched.Sleep(p.rt, 20*time.Millisecond)
	return p.Cluster.CallGroup(group, kind, timeout, body...)
}

func TestAllGroupsWorkAtOnceOnAReportOfSmallPages(t *testing.T) {
	const groups, pagesEach = 15, 20
	scheme := timeline.Scheme{Version: 1}
	var points []querytest.Point
	var rows []querytest.LabelRow
	for g := range groups {
		scheme.Begins = append(scheme.Begins, timeline.Partition{ID: timeline.PartitionID(g + 1), Group: timeline.GroupID(g + 1), Keys: point.PrefixRange(string(rune('a' + g)))})
		for i := range pagesEach * 10 {
			meter := fmt.Sprintf("%c%03d", 'a'+g, i)
			points = append(points, querytest.Point{Meter: meter, Time: begin, Values: querytest.Values(1, 1, 1)})
			rows = append(rows, querytest.LabelRow{Meter: meter, Values: []string{fmt.Sprint("F", i%10)}})
		}
	}
	scheme.Begins[0].Keys.Start, scheme.Begins[groups-1].Keys.End = "", ""
	line, err := new(timeline.Timeline).Append(scheme)
	if err != nil {
		t.Fatal(err)
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), line, points)
	c.Current.Settings.FieldKinds = cluster.FieldKinds{c.Current.Settings.Fields[0]: {Quantity: point.Power}}
	c.ImportLabels([]string{"feeder"}, rows)
	q := querytest.EnergyQuery{Plan: plan.Plan{Scan: point.Selector{From: begin, To: end}}}
	q.Tests = []plan.Test{plan.Is("feeder", "F0")}
	err = sim.Run(1, func(w *sim.World) {
		rt, openLabels := w.NewMachine("router").Boot(), c.Stores.OpenLabels
		c.Stores = query.NewServer(rt, admit.NewScheduler(rt, admit.Machine{Cores: groups}))
		c.Stores.OpenLabels, c.DuringPage = openLabels, func(timeline.GroupID) { sched.Sleep(rt, 100*time.Millisecond) }
		c.Stores.LimitChosen(1)
		rt.Go(func() {
			began := rt.Elapsed()
			a, err := query.NewReader(rt, pacedGroups{c, rt}).Run(t.Context(), q.Planned())
			if err != nil {
				t.Error(err)
				return
			}
			defer a.Close()
			_, err = a.Next()
			if took, pages := rt.Elapsed()-began, a.Explain().Pages; err != nil || pages < groups*pagesEach || took > pagesEach*180*time.Millisecond {
				t.Errorf("%d pages took %v of simulated time: %v", pages, took, err)
			}
		})
		w.Sleep(time.Hour)
	})
	if err != nil {
		t.Fatal(err)
	}
}
