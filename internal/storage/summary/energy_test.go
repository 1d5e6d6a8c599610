package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

const second = 1000 * millisecond

var testKinds = []point.FieldKind{
	{Quantity: point.Power}, {Quantity: point.PowerEnd}, {},
	{Quantity: point.Register, Rate: 100, Slack: 1}, {Quantity: point.Register, Rate: 100, Slack: 1, Modulus: 1000},
}

// allTime is one row for all of a meter's energy.
type allTime struct{ energy.Sum }

func (r *allTime) At(int64) energy.Place {
	return energy.Place{Span: point.Span{To: math.MaxInt64}, Sum: &r.Sum}
}

func (*allTime) Unplaced(point.Span) (*energy.Sum, int64) { return nil, 0 }

func energyOf(kind point.FieldKind, feed func(energy.Integrator)) energy.Sum {
	var row allTime
	n := energy.NewIntegrator(energy.Terms{Kind: kind, First: kind, Hold: 5 * time.Minute, Bucket: 5 * time.Minute}, &row)
	n.Begin(energy.Facts{})
	feed(n)
	n.Finish(n.End())
	return row.Sum
}

// wanderingMeter returns the stays of a meter that moves between two groups, mostly within a bucket. Its registers wrap, jump and
// give false zeros.
func wanderingMeter(rng *rand.Rand, window Window, gap, unit int64, long bool) (groups [2][]point.Series) {
	register := int64(999_000)
	for t, partition := window.From, uint32(0); t < window.To; partition++ {
		s := point.Series{Meter: []byte("m"), Partition: partition, Values: make([][]point.Value, fields)}
		for n := 1 + rng.IntN(1<<rng.IntN(7)); n > 0 && t < window.To; n, t = n-1, t+gap+rng.Int64N(2)*rng.Int64N(40)*unit {
			register += rng.Int64N(300) - 20 + rng.Int64N(60)/59*rng.Int64N(900_000)
			s.Times = append(s.Times, t)
			for f, v := range []point.Value{
				valueKinds[2](rng), valueKinds[map[bool]int{false: 3, true: exactKinds}[long]](rng), valueKinds[zerosKind](rng),
				point.FromDecimal(register*min(1, rng.Int64N(9)), 3), point.FromDecimal(register%1e6*min(1, rng.Int64N(9)), 3),
			} {
				s.Values[f] = append(s.Values[f], []point.Value{v, point.Missing}[rng.IntN(10)/9])
			}
		}
		groups[partition%2] = append(groups[partition%2], s)
	}
	return groups
}

func flowRowsOf(windows [][][]byte) (rows [fields][]energy.Row) {
	s := newShelf()
	must(0, block.Each(Scan(s.windows(windows), everything(point.KeyRange{}), s.ahead(1<<20)), func(s *point.Summaries) error {
		for field, f := range s.Fields {
			for i, flow := range f.Flows {
				if f.Counts[i] > 0 {
					rows[field] = append(rows[field], energy.Row{Flow: &flow, Count: f.Counts[i], Least: f.Min[i], Greatest: f.Max[i], Sum: f.Sum[i]})
				}
			}
		}
		return nil
	}))
	return rows
}

func flowsOf(windows [][][]byte) (flows [fields][]point.Flow) {
	for field, rows := range flowRowsOf(windows) {
		for _, row := range rows {
			flows[field] = append(flows[field], *row.Flow)
		}
	}
	return flows
}

func TestFlowsGiveTheEnergyOfTheirReadingsThoughAMeterLeavesAndReturnsWithinABucket(t *testing.T) {
	for seed := range uint64(6) {
		rng, window := rand.New(rand.NewPCG(seed, 9)), Window{origin, origin + 3*day, 5 * minute}
		groups := wanderingMeter(rng, window, 20*second, []int64{0, millisecond, 1}[seed%3], seed >= 3)
		stays := slices.SortedFunc(slices.Values(slices.Concat(groups[:]...)), func(a, b point.Series) int { return int(a.Partition) - int(b.Partition) })
		var stored [2][fields][]energy.Row
		for g, series := range groups {
			all := layouts(series, rng, window, 3<<(seed%2), testKinds...)
			if stored[g] = flowRowsOf(all[2]); fmt.Sprint(flowsOf(all[2])) != fmt.Sprint(flowsOf(all[0])) {
				t.Fatalf("seed %d: merging changed the flows", seed)
			}
		}
		for field, kind := range testKinds {
			flows := slices.SortedFunc(slices.Values(slices.Concat(stored[0][field], stored[1][field])), func(a, b energy.Row) int { return int(a.Flow.Ends[0].Time - b.Flow.Ends[0].Time) })
			if kind.Quantity == 0 {
				if len(flows) > 0 {
					t.Errorf("a field with no kind has flows")
				}
				continue
			}
			want := energyOf(kind, func(n energy.Integrator) {
				for _, s := range stays {
					values := column.Scaled{Integers: make([]int64, len(s.Times)), Scale: column.AsValues}
					copy(values.Values(), s.Values[field])
					n.AddPoints(s.Times, values)
				}
			})
			got := energyOf(kind, func(n energy.Integrator) {
				for _, row := range flows {
					n.AddRow(&row)
				}
			})
			miss := math.Abs(got.Gain.Float()-want.Gain.Float()) + math.Abs(got.Loss.Float()-want.Loss.Float())
			if !(miss < 1e-11*want.Gain.Float()) || got.Covered != want.Covered || got.Breaks != want.Breaks || got.Estimated != want.Estimated {
				t.Errorf("seed %d: the flows give %+v, and the readings %+v", seed, got, want)
			}
		}
	}
}

func TestABucketWithMorePartitionsThanPiecesKeepsEveryPointAndNoWrongFlow(t *testing.T) {
	rng, window := rand.New(rand.NewPCG(1, 9)), Window{origin, origin + 2*day, day}
	series := wanderingMeter(rng, window, second, 0, false)[0]
	file, s, sel := summarized(series, rng, window, tiny, testKinds...), newShelf(), point.Selector{To: math.MaxInt64, Fields: fields}
	steps := point.Selector{Steps: every(day, 0)}
	sameRows(t, "the buckets", answer(t, block.WholeBuckets(Scan(s.windows([][][]byte{{file}}), sel, s.ahead(1<<20))), steps, false),
		answer(t, blocktest.Summarize(&pieces{series: series, sel: sel}, day), steps, false))
	flows := flowsOf([][][]byte{{file}})[0]
	for _, flow := range flows {
		if within := func(s point.Series) bool {
			return s.Times[0] <= flow.Ends[0].Time && flow.Last().Time <= s.Times[len(s.Times)-1]
		}; flow.Known > 0 && !slices.ContainsFunc(series, within) {
			t.Fatalf("%+v spans partitions", flow)
		}
	}
	if !slices.Contains(flows, point.Flow{}) {
		t.Error("no bucket ran out of pieces")
	}
}

func TestOnlyFlowsOfTheirFieldsPresentKindAreJoinedByHour(t *testing.T) {
	s := point.Series{Meter: []byte("m"), Values: make([][]point.Value, 1)}
	for at := origin; at < origin+3*day; at += minute {
		s.Times, s.Values[0] = append(s.Times, at), append(s.Values[0], point.FromDecimal(at/minute*7919%1000, 2))
	}
	window, power, powerEnd := Window{origin, origin + 3*day, 5 * minute}, testKinds[:1], testKinds[1:2]
	for _, c := range []struct {
		bare, changed, joined bool
		kinds                 []point.FieldKind
	}{{false, false, true, power}, {true, false, true, power}, {false, true, true, power}, {true, true, false, powerEnd}, {false, true, false, powerEnd}} {
		file := written(window, tiny, func(w *Writer) error {
			points := block.ColumnsOf(&pieces{series: []point.Series{s}, sel: point.Selector{From: window.From, To: window.To}})
			if w.Kinds = c.kinds; c.changed {
				w.Changed = w.Changed.With(0)
			}
			return newSummarizer(window.Bucket, power, c.bare).summarize(points, func(meter []byte, buckets *table) error {
				w.addTable(meter, buckets)
				return w.err
			})
		})
		opened, flow := must(newShelf().windows([][][]byte{{file}})[0][0]()), flowsOf([][][]byte{{file}})[0][0]
		if opened.Unjoined.Has(0) == c.joined || (flow.Quantity == 0) != c.bare {
			t.Errorf("%+v: the fields %b are not joined, and the first flow is %+v", c, opened.Unjoined, flow)
		}
	}
}
