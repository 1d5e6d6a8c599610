package query_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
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
			register += rng.Int64N(300) - 10 + rng.Int64N(60)/59*rng.Int64N(900_000)
			values := []point.Value{
				point.FromDecimal(rng.Int64N(9000)-2000, 3), point.FromDecimal(rng.Int64N(900)-200, 1), point.FromDecimal(register%1e6*min(1, rng.Int64N(15)), 3),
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
		settings.Fields[2]: {Quantity: point.Register, Rate: 50, Slack: 0.0505, Modulus: float64(1000 * rng.IntN(2))},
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
func (n *network) checkLongEnergy(t *testing.T, asked query.EnergyQuery) float64 {
	t.Helper()
	asked.By = []string{"feeder"}
	a, err := n.reader.Energy(t.Context(), asked)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	want := querytest.EnergyOracle{Kind: n.Current.Settings.FieldKinds[a.Fields[0]], From: a.From, To: a.To, Hold: int64(asked.Hold), Grain: fiveMinutes}
	want.RowOf = func(meter string, at int64) (querytest.EnergyRow, bool) {
		key, chosen := n.keyOf(asked.Query, asked.By, meter, at)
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
					asked := query.EnergyQuery{Field: i % 3, Hold: []time.Duration{5, 15, 15, 15, 20, 90}[n.rng.IntN(6)] * time.Minute}
					asked.Step = []time.Duration{30, 60, 180, 1440, 1440, 1440}[n.rng.IntN(6)] * time.Minute
					asked.From = longBegin + n.rng.Int64N(20)*oneHour + n.rng.Int64N(6)/5*fiveMinutes
					asked.To = longEnd - n.rng.Int64N(20)*oneHour - n.rng.Int64N(6)/5*fiveMinutes
					if n.rng.IntN(3) == 0 {
						asked.Labels = []query.Label{{Name: "feeder", Value: "F1"}}
					}
					if rows := n.checkLongEnergy(t, asked); rows < 3 && asked.Labels == nil {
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
	asked := query.EnergyQuery{Grouping: query.Grouping{Step: 24 * time.Hour}, Hold: query.DefaultHold}
	asked.From, asked.To = longBegin+oneHour, longEnd-oneHour
	if rows := newLongNetwork(1, 1, 1).checkLongEnergy(t, asked); rows > 3 {
		t.Errorf("with few changes it read %.1f rows for each meter and hour", rows)
	}
	if rows := newLongNetwork(1, 1, 60).checkLongEnergy(t, asked); rows < 10 {
		t.Errorf("with many changes it read %.1f rows for each meter and hour, so not the buckets", rows)
	}
}
