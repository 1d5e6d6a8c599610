package energy

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestARegistersFalseReadingsAddNothing(t *testing.T) {
	for _, c := range []struct {
		kind     string
		readings []float64
		gain     float64
		breaks   int64
	}{
		{"register", []float64{500, 500.2, 0, 500.5}, 0.5, 1},
		{"register", []float64{500, 500.2, 0, 0.3}, 0.5, 1},
		{"register", []float64{215.6, 215.7, 215.6, 215.8}, 0.2, 0},
		{"register:modulus=100000", []float64{99998, 99999, 2}, 4, 0},
		{"register:modulus=100000", []float64{1, 1e300, -1.7e308, 1.7e308, 3, 5}, 2, 4},
		{"register", []float64{8000, 8004, 120, 123}, 7, 1},
		{"register", []float64{8000, 8004, 9000, 9003}, 7, 1},
		{"register", []float64{100, 102, 0, 3}, 5, 1},
		{"register", []float64{5, 5.1, 0.1, 0.2, 5.4, 5.5}, 0.5, 1},
		{"register", []float64{5, 5.1, 4294967.295, 0, 5.4}, 0.4, 2},
		{"register", []float64{5, 0.1, 0.5, 1, 6}, 5.9, 1},
		{"register", []float64{510, 510.1, 504.2, 504.3, 510.4, 510.5}, 0.5, 1},
		{"register", []float64{500, 500.1, 7.2, 500.3, 7.4, 7.5}, 0.5, 1},
		{"register", []float64{500, 500.1, 9999, 500.3, 9999, 500.5}, 0.5, 1},
		{"register", []float64{8, 4, 4, 0, 4.1, 8.2}, 0.2, 2},
		{"register", []float64{2, 4, 6, 0, 0, 0, 2.5, 0, 0, 0, 2.75, 5.5, 0, 0, 1, 0, 0, 2.75, 5.5}, 18.5, 4},
		{"register", []float64{-4, -2, 0, 2}, 6, 1},
		{"register", []float64{0.8, 0.3, -0.2, 0.3, 0.8}, 0, 1},
		{"register", []float64{0.9, 0.4, 0.1, 0, -0.5, -1}, -1.9, 1},
		{"register", []float64{0.9, 0.4, -0.1, -0.6}, -1.5, 1},
		{"register", []float64{1, 0.5, 0, -0.5, -1}, -2, 1},
		{"register:modulus=100000", []float64{99990, 99995, 0, 5}, 15, 1},
	} {
		// A Flow's gain begins with its third reading, so the first is given twice.
		kind, err := point.ParseFieldKind(c.kind)
		if err != nil {
			t.Fatal(err)
		}
		b := NewFlowBuilder(kind)
		for i, v := range append(c.readings[:1:1], c.readings...) {
			b.add(point.Reading{Time: int64(i) * 300 * second, Value: point.FromFloat(v)})
		}
		if flow := b.Take(); flow.Gain != point.FromFloat(c.gain) || flow.Breaks != c.breaks {
			t.Errorf("%v gives %v with %d breaks", c.readings, flow.Gain.Float(), flow.Breaks)
		}
	}
}

func TestFlowsJoinAlikeWhereverTheyAreCutAndCoverNoTimeTwice(t *testing.T) {
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}
	for _, values := range [][]float64{{1, 1, 0, 0, 0, 0, 65535, 7, 7}, {9, 9, 0, 0, 65535, 2, 2}, {0.9, 0.9, 0.4, 0.1, 0.04, -0.3}} {
		var whole point.Flow
		for cut := range values {
			joined, part := NewFlowBuilder(kind), NewFlowBuilder(kind)
			for i, v := range values {
				if part.add(point.Reading{Time: int64(i) * 60 * second, Value: point.FromFloat(v)}); i == cut || i == len(values)-1 {
					joined.AddFlow(new(part.Take()))
				}
			}
			got := joined.Take()
			if cut == 0 {
				whole = got
			}
			if got != whole || got.Covered > got.Last().Time-got.Ends[1].Time {
				t.Errorf("%v, cut after %d, gives %+v, and else %+v", values, cut, got, whole)
			}
		}
	}
}

func TestARegisterThatRunsBackThroughZeroCountsNoModulus(t *testing.T) {
	const modulus, readings = 100_000_00, 12 // in hundredths
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1, Modulus: modulus / 100}
	for _, interval := range []int64{15, 60, 900} {
		for fall := 1; fall < 100; fall++ {
			for start := 5 * fall; start < 6*fall; start++ {
				b := NewFlowBuilder(kind)
				for i := range readings {
					shown := (start - i*fall + modulus) % modulus
					b.add(point.Reading{Time: int64(i) * interval * second, Value: point.FromFloat(float64(shown) / 100)})
				}
				if got, want := b.Take().Gain.Float(), -float64((readings-2)*fall)/100; got != want {
					t.Fatalf("falls of %d hundredths from %d, every %d s, give %v, want %v", fall, start, interval, got, want)
				}
			}
		}
	}
}

func TestANewMeterIsNoWrap(t *testing.T) {
	const quarter, day = 900 * second, 86400 * second
	for _, c := range []struct {
		every    int64
		readings []float64
		gain     float64
	}{
		{quarter, slices.Concat([]float64{99928, 99929, 99930}, make([]float64, 48), []float64{1, 2}), 3},
		{day, []float64{97980, 97990, 98000, 4, 14}, 20},
		{day, []float64{97980, 97990, 98000, 0, 4, 14}, 24},
		{day, []float64{99975, 99985, 99995, 5, 15}, 30},
		{day, []float64{96000, 97500, 99000, 500, 2000}, 4500},
		{day, []float64{99620, 99860, 99900, 140, 380}, 520},
		{day, []float64{99420, 99660, 99900, 0, 380}, 720},
		{day, []float64{99180, 99420, 0, 99900, 140}, 720},
	} {
		b := NewFlowBuilder(point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1, Modulus: 100_000})
		for i, v := range c.readings {
			b.add(point.Reading{Time: int64(i) * c.every, Value: point.FromFloat(v)})
		}
		if got := b.Take().Gain.Float(); got != c.gain {
			t.Errorf("%v gives %v, want %v", c.readings, got, c.gain)
		}
	}
}

// oneRow has all time.
type oneRow struct{ Sum }

func (r *oneRow) At(int64) Place { return Place{point.Span{To: math.MaxInt64}, &r.Sum} }

func (r *oneRow) Unplaced(point.Span) (*Sum, int64) { return nil, 0 }

func TestAnEarlierReleasesRunThatEndsInZerosIsNotCountedAgain(t *testing.T) {
	at := func(hour int64, v float64) point.Reading {
		return point.Reading{Time: hour * 3600 * second, Value: point.FromFloat(v)}
	}
	var row oneRow
	n := NewIntegrator(point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, time.Hour, time.Hour, &row)
	n.Join(&Run{Flow: point.Flow{Ends: [4]point.Reading{at(0, 5000), at(1, 5001), at(23, 0), at(24, 0)}, Known: 4}})
	n.Join(&Run{Flow: point.Flow{Ends: [4]point.Reading{at(25, 5025)}, Known: 1}})
	if n.EndJoin(); row.Gain.Float() != 1 || !row.Estimated {
		t.Errorf("joining adds %v, and estimated is %v", row.Gain.Float(), row.Estimated)
	}
}

func TestAReturnWithinAnEarlierReleasesFlowAddsNothing(t *testing.T) {
	flowOf := func(minute int64, gain float64, values ...float64) point.Flow {
		flow := point.Flow{Known: len(values), Gain: point.FromFloat(gain)}
		for i, v := range values {
			flow.Ends[i] = point.Reading{Time: (minute + int64(i)) * 60 * second, Value: point.FromFloat(v)}
		}
		flow.Abrupt = IsAbrupt(&flow)
		return flow
	}
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}
	abrupt := flowOf(5, 1.99, 0.1, 0.1, 2.08, 2.09)
	if sum := sumOfFlows(kind, []point.Flow{flowOf(1, 0, 2, 2.01), flowOf(3, 0, 0.1, 0.1), abrupt}); sum.Gain.Float() != 0.09 || !sum.Estimated {
		t.Errorf("after a fall it gives %+v", sum)
	}
	if sum := sumOfFlows(kind, []point.Flow{flowOf(3, 0, 0.1, 0.1), abrupt}); sum.Gain.Float() != 1.99 || sum.Estimated {
		t.Errorf("with no fall it gives %+v", sum)
	}
}

func TestAZeroMayBeginARunAfterAnEarlierReleasesFlow(t *testing.T) {
	at := func(minute int64, v float64) point.Reading {
		return point.Reading{Time: minute * 60 * second, Value: point.FromFloat(v)}
	}
	sum := sumOfFlows(point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, []point.Flow{
		{Ends: [4]point.Reading{at(1, 500), at(2, 501), at(3, 502)}, Known: 3, Gain: point.FromFloat(1), Doubted: true},
		{Ends: [4]point.Reading{at(5, 503), at(6, 0)}, Known: 2},
	})
	if sum.Gain.Float() != 3 {
		t.Errorf("it gives %+v", sum)
	}
}

func TestACounterThatRestsAtZeroLosesNoSessionUnmarked(t *testing.T) {
	for _, c := range []struct {
		sessions [][]int64
		exact    bool
	}{
		{[][]int64{{2, 8, 14}, {11}, {11}, {11}}, true},
		{[][]int64{{2, 4, 6}, {11}, {11}, {11}}, false},
		{[][]int64{{50, 100, 150}, {10, 30}, {45, 90}}, false},
		{[][]int64{{2, 4, 6}, append([]int64{1}, slices.Repeat([]int64{2}, 100)...), {3, 6}}, false},
	} {
		m := meter{kind: point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}}
		for _, session := range c.sessions {
			for _, kwh := range append([]int64{0, 0, 0}, session...) {
				m.now += 3600
				m.show(1000 * kwh)
			}
			m.used += 1000 * session[len(session)-1]
		}
		for tier, sum := range m.sums() {
			if !sum.Estimated || c.exact && !m.isRight(sum) {
				t.Errorf("%v give %+v in tier %d", c.sessions, sum, tier)
			}
		}
	}
}

func TestAnEarlierReleasesWrapIsNotDoubted(t *testing.T) {
	// With a negative gain, a small reset was taken for a fall.
	for gain, values := range map[float64][4]float64{0.3: {99999.8, 99999.9, 0.1, 0.2}, -0.7: {0.8, 0.9, 0.1, 0.2}} {
		flow := point.Flow{Known: 4, Gain: point.FromFloat(gain)}
		for i, v := range values {
			flow.Ends[i] = point.Reading{Time: int64(i) * second, Value: point.FromFloat(v)}
		}
		if doubted := MayBeWrong(&flow, flow.Ends[2].Value); doubted != (gain < 0) {
			t.Errorf("%v is doubted: %v", values, doubted)
		}
	}
}
