package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
)

const second = 1000 * millisecond

var testKinds = []point.FieldKind{
	{Quantity: point.Power}, {Quantity: point.PowerEnd}, {},
	{Quantity: point.Register, Rate: 100, Slack: 1}, {Quantity: point.Register, Rate: 100, Slack: 1, Modulus: 1000},
}

// byTheRules is what the manual's rules make of readings. It shares no code with package energy.
type byTheRules struct {
	kind            point.FieldKind
	seen            []point.Reading
	gain, loss      float64
	covered, breaks int64
}

func (e *byTheRules) rise(a, b point.Reading) (float64, bool) {
	d := math.Round((b.Value.Float()-a.Value.Float())*1e9) / 1e9
	from, to, hours := a.Value.Float(), b.Value.Float(), float64(b.Time-a.Time)/float64(hour)
	if to == 0 {
		hours = 0
	}
	if math.Abs(d) <= e.kind.Slack && (to == 0 && from != 0 || to > 0 && 2*to < from) {
		return d, false
	}
	for e.kind.Modulus > 0 && d < -e.kind.Slack {
		d += e.kind.Modulus
	}
	for e.kind.Modulus > 0 && d >= e.kind.Modulus-e.kind.Slack {
		d -= e.kind.Modulus
	}
	return d, d >= -e.kind.Slack && d <= e.kind.Slack+e.kind.Rate*hours
}

func (e *byTheRules) read(next point.Reading) {
	n := len(e.seen)
	if e.seen = append(e.seen, next); n == 0 {
		return
	}
	if last := e.seen[n-1]; e.kind.Quantity != point.Register {
		held := map[point.Quantity]point.Value{point.Power: last.Value, point.PowerEnd: next.Value}[e.kind.Quantity].Float() * float64(next.Time-last.Time) / 1e9
		e.gain, e.loss = e.gain+max(0, held), e.loss+min(0, held)
		return
	}
	starts := []point.Reading{e.seen[n-1]}
	last, before := e.seen[n-1], max(0, n-2)
	for before > 0 && last.Value == point.Zero && e.seen[before].Value == point.Zero {
		before--
	}
	if _, plausible := e.rise(e.seen[before], last); !plausible && next.Value != point.Zero {
		if starts = append(starts, e.seen[before]); starts[1].Value == point.Zero {
			starts[1].Time = last.Time
		}
	}
	least, since := math.Inf(1), int64(0)
	for _, start := range starts {
		if d, plausible := e.rise(start, next); plausible && (since == 0 ||
			(last.Value == point.Zero || d < least && start.Value != point.Zero) && (d >= 0 || next.Value.Float() > e.kind.Slack)) {
			least, since = d, start.Time
		}
	}
	if since == 0 {
		e.breaks++
	} else {
		e.gain += least
	}
	if last.Value == point.Zero || next.Value == point.Zero {
		since = last.Time
	}
	if since != 0 {
		e.covered += next.Time - since
	}
}

// join takes a Flow in the place of its readings.
func (e *byTheRules) join(flow point.Flow) {
	heads := 1
	if e.kind.Quantity == point.Register {
		heads = min(2, flow.Known)
	}
	for _, reading := range flow.Ends[:heads] {
		e.read(reading)
	}
	e.seen = append(e.seen, flow.Ends[heads:flow.Known]...)
	e.gain, e.loss, e.covered, e.breaks = e.gain+flow.Gain.Float(), e.loss+flow.Loss.Float(), e.covered+flow.Covered, e.breaks+flow.Breaks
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

func flowsOf(windows [][][]byte) (flows [fields][]point.Flow) {
	s := newShelf()
	must(0, block.Each(Scan(s.windows(windows), everything(point.KeyRange{}), s.ahead(1<<20)), func(s *point.Summaries) error {
		for field, f := range s.Fields {
			for row, flow := range f.Flows {
				if f.Counts[row] > 0 {
					flows[field] = append(flows[field], flow)
				}
			}
		}
		return nil
	}))
	return flows
}

func TestFlowsGiveTheEnergyOfTheirReadingsThoughAMeterLeavesAndReturnsWithinABucket(t *testing.T) {
	for seed := range uint64(6) {
		rng, window := rand.New(rand.NewPCG(seed, 9)), Window{origin, origin + 3*day, 5 * minute}
		groups := wanderingMeter(rng, window, 20*second, []int64{0, millisecond, 1}[seed%3], seed >= 3)
		stays := slices.SortedFunc(slices.Values(slices.Concat(groups[:]...)), func(a, b point.Series) int { return int(a.Partition) - int(b.Partition) })
		var stored [2][fields][]point.Flow
		for g, series := range groups {
			all := layouts(series, rng, window, 3<<(seed%2), testKinds...)
			if stored[g] = flowsOf(all[2]); fmt.Sprint(stored[g]) != fmt.Sprint(flowsOf(all[0])) {
				t.Fatalf("seed %d: merging changed the flows", seed)
			}
		}
		for field, kind := range testKinds {
			flows := slices.SortedFunc(slices.Values(slices.Concat(stored[0][field], stored[1][field])), func(a, b point.Flow) int { return int(a.Ends[0].Time - b.Ends[0].Time) })
			if kind.Quantity == 0 {
				if len(flows) > 0 {
					t.Errorf("a field with no kind has flows")
				}
				continue
			}
			got, want := byTheRules{kind: kind}, byTheRules{kind: kind}
			for _, s := range stays {
				for i, v := range s.Values[field] {
					if v != point.Missing {
						want.read(point.Reading{Time: s.Times[i], Value: v})
					}
				}
			}
			for _, flow := range flows {
				got.join(flow)
			}
			if got.seen, want.seen = nil, nil; !(math.Abs(got.gain-want.gain)+math.Abs(got.loss-want.loss) < 1e-11*want.gain) || got.covered != want.covered || got.breaks != want.breaks {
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

func TestOnlyUnstampedFlowsThatFellAndCameBackAreDoubted(t *testing.T) {
	s := point.Series{Meter: []byte("m"), Values: make([][]point.Value, 1)}
	for i, v := range []int64{40, 40, 41, 0, 0, 42, 43} {
		s.Times, s.Values[0] = append(s.Times, origin+int64(i+1)*5*minute), append(s.Values[0], point.FromDecimal(v, 1))
	}
	const rightGain, gainByTheEarlierRule = 3, 44
	window := Window{origin, origin + day, hour}
	for _, gain := range []int64{rightGain, gainByTheEarlierRule} {
		for _, old := range []bool{false, true} {
			file := written(window, tiny, func(w *Writer) error {
				// At this rate the zeros end no session, so the bucket stays in one row, as an earlier release kept it.
				w.Kinds, w.Unstamped = []point.FieldKind{{Quantity: point.Register, Rate: 1, Slack: 1}}, old
				points := block.ColumnsOf(&pieces{series: []point.Series{s}, sel: point.Selector{From: window.From, To: window.To}})
				return newSummarizer(hour, w.Kinds).summarize(points, func(meter []byte, buckets *table) error {
					buckets.fields[0].flows[0].Gain = point.FromDecimal(gain, 1)
					w.addTable(meter, buckets)
					return w.err
				})
			})
			for _, files := range [][][]byte{{file}, joined([][]byte{file}, window, tiny, 1000)} {
				if flow := flowsOf([][][]byte{files})[0][0]; flow.Doubted != (old && gain != rightGain) {
					t.Errorf("a gain of %d, unstamped %v, is doubted: %v", gain, old, flow.Doubted)
				}
			}
		}
	}
}
