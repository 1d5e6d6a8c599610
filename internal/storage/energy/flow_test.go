package energy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const bucket = 300 * second

func kindOf(text string) point.FieldKind {
	kind, err := point.ParseFieldKind(text)
	if err != nil {
		panic(err)
	}
	return kind
}

func termsOf(kind point.FieldKind) Terms {
	return Terms{Kind: kind, First: kind, Hold: time.Hour, Bucket: time.Duration(bucket)}
}

// oneRow has all time.
type oneRow struct{ Sum }

func (r *oneRow) At(int64) Place {
	return Place{point.Span{From: math.MinInt64, To: math.MaxInt64}, &r.Sum}
}

func (*oneRow) Unplaced(point.Span) (*Sum, int64) { return nil, 0 }

func integrate(terms Terms, facts Facts, rows Rows, feed func(Integrator)) {
	n := NewIntegrator(terms, rows)
	n.Begin(facts)
	feed(n)
	n.Finish(n.End())
}

func sumOfRows(terms Terms, facts Facts, rows []Row) Sum {
	var all oneRow
	integrate(terms, facts, &all, func(n Integrator) {
		for i := range rows {
			n.AddRow(&rows[i])
		}
	})
	return all.Sum
}

func takeRow(b *FlowBuilder, total *block.Total) Row {
	row := Row{Flow: new(b.Take())}
	row.Count, row.Least, row.Greatest, row.Sum = total.Result()
	*total = block.Total{}
	return row
}

// coldRows returns the rows of some readings by bucket, and by hour, as a file has them.
func coldRows(kind point.FieldKind, bare bool, times []int64, values column.Scaled) (buckets, hours []Row) {
	b, joiner := NewFlowBuilder(kind, bare), NewJoiner(kind)
	var total block.Total
	for from, to := 0, 0; from < len(times); from = to {
		part := func() column.Scaled { return column.Scaled{Integers: values.Integers[from:to], Scale: values.Scale} }
		to, _ = slices.BinarySearch(times, point.AlignDown(times[from], bucket)+bucket)
		to = from + b.Room(times[from:to], part())
		b.Add(times[from:to], part())
		for i := from; i < to; i++ {
			total.Add([]point.Value{values.At(i)})
		}
		buckets = append(buckets, takeRow(&b, &total))
	}
	hourOf := func(i int) int64 { return buckets[i].Flow.Ends[0].Time / int64(time.Hour) }
	for i, row := range buckets {
		if joins := joiner.Joins(row); i > 0 && (!joins || hourOf(i) != hourOf(i-1)) {
			hours = append(hours, takeRow(&b, &total))
		}
		b.AddFlow(row.Flow)
		total.AddSummary(row.Count, row.Least, row.Greatest, row.Sum)
	}
	return buckets, append(hours, takeRow(&b, &total))
}

// tiersOf returns the energy of some readings, and of the buckets and the hours that a kind has made of them.
func tiersOf(madeBy point.FieldKind, bare bool, terms Terms, facts Facts, times []int64, values column.Scaled) [3]Sum {
	var hot oneRow
	integrate(terms, facts, &hot, func(n Integrator) { n.AddPoints(times, values) })
	buckets, hours := coldRows(madeBy, bare, times, values)
	return [3]Sum{hot.Sum, sumOfRows(terms, facts, buckets), sumOfRows(terms, facts, hours)}
}

func near(a Amount, b float64) bool { return math.Abs(a.Float()-b) <= 1e-9*(1+math.Abs(b)) }

// alike reports whether a cold Sum has what a hot one has. It may have more in doubt.
func alike(cold, hot Sum) bool {
	return near(cold.Gain, hot.Gain.Float()) && near(cold.Loss, hot.Loss.Float()) && near(cold.Covered, hot.Covered.Float()) &&
		cold.Breaks == hot.Breaks && cold.Estimated == hot.Estimated && cold.InDoubt.Float() >= hot.InDoubt.Float()-1e-6
}

func columnOf(every int64, values ...float64) (times []int64, c column.Scaled) {
	c = column.Scaled{Integers: make([]int64, len(values)), Scale: column.AsValues}
	for i, v := range values {
		times, c.Values()[i] = append(times, second+int64(i)*every*second), point.FromFloat(v)
	}
	return times, c
}

func TestTheEstimateLeavesOutFalseReadings(t *testing.T) {
	for _, c := range []struct {
		kind     string
		readings []float64
		energy   float64
		breaks   int64
	}{
		{"register", []float64{500, 500.2, 0, 500.5}, 0.5, 2},
		{"register", []float64{500, 500.2, 0, 0.3}, 0.5, 1},
		{"register", []float64{8000, 8004, 9000, 9003}, 7, 1},
		{"register", []float64{100, 102, 0, 3}, 5, 1},
		{"register", []float64{6.04, 6.1, 11.6, 6.22, 6.28}, 0.24, 1},
		{"register", []float64{5, 5.1, 0.1, 0.2, 5.4, 5.5}, 0.5, 1},
		{"register", []float64{5, 5.1, 4294967.295, 0, 5.4}, 0.4, 2},
		{"register", []float64{5, 0.1, 0.5, 4, 6}, 5.9, 1},
		{"register", []float64{510, 510.1, 504.2, 504.3, 510.4, 510.5}, 0.5, 1},
		{"register", []float64{500, 501, 502, 99999, 99999, 505, 506}, 6, 2},
		{"register", []float64{500, 500.1, 9999, 500.3, 9999, 500.5}, 0.5, 4},
		{"register", []float64{400, 400.8, 4016, 4024, 4032, 404, 404.8}, 4.8, 2},
		{"register", []float64{0, 2, 4, 6, 0, 0, 2.5, 0, 0, 2, 4}, 12.5, 2},
		{"register", []float64{-4, -2, 0, 2}, 6, 0},
		{"register:modulus=100000", []float64{99998, 99999, 2}, 4, 0},
		{"register:modulus=100000", []float64{99990, 99995, 0, 5}, 15, 0},
		{"register:modulus=100000", []float64{99992, 99993, 0.1, 99995, 99996}, 4, 1},
		{"register:modulus=100000", []float64{1, 1e300, -1.7e308, 1.7e308, 3, 5}, 4, 4},
		{"counter", []float64{1, 3, 9999, 5, 0, 1}, 5, 1},
		{"net", []float64{1, 0.5, 9999, -0.5, -1}, -2, 2},
	} {
		kind := kindOf(c.kind)
		times, values := columnOf(300, c.readings...)
		for tier, sum := range tiersOf(kind, false, termsOf(kind), Facts{}, times, values) {
			if !near(sum.Net(), c.energy) || sum.Breaks != c.breaks || sum.Estimated != (c.breaks > 0) {
				t.Errorf("%s %v give %v with %d breaks in tier %d", c.kind, c.readings, sum.Net().Float(), sum.Breaks, tier)
			}
		}
	}
}

func TestAWideWrapCountsAndIsABreakUntilAnExchangeCoversIt(t *testing.T) {
	kind := kindOf("register:modulus=100000")
	times, values := columnOf(86400, 99700, 99900, 100, 300)
	wrap := Facts{Exchanges: []Exchange{{times[2], point.FromFloat(100000), point.Zero}}}
	for breaks, facts := range []Facts{wrap, {}} {
		if sum := tiersOf(kind, false, termsOf(kind), facts, times, values)[0]; !near(sum.Gain, 600) || sum.Breaks != int64(breaks) || sum.Estimated != (breaks > 0) {
			t.Errorf("with %v it gives %+v", facts, sum)
		}
	}
}

// wander returns some hours of readings that rise unevenly, stand still, and at times fall.
func wander(rng *rand.Rand) (times []int64, c column.Scaled) {
	every, pace, falls := []int64{15, 15, 60, 200}[rng.IntN(4)]*second, []int64{3, 300, 900, 2500}[rng.IntN(4)], rng.IntN(3)
	t, wh := second, int64(50_000)
	for c.Scale = 3; len(times) < 500; t += every + rng.Int64N(40)/39*rng.Int64N(1200)*second {
		switch rise := pace/2 + rng.Int64N(pace); {
		case rng.IntN(400) < falls*falls*falls:
			wh -= rise
		case len(times)/50%3 > 0:
			wh += rise
		}
		times, c.Integers = append(times, t), append(c.Integers, wh)
	}
	return times, c
}

// Whatever kind made the summaries, and whatever is declared later, they give what the readings would, or say that they may not.
func TestSummariesFollowALaterKindOrAreMarked(t *testing.T) {
	kinds := []string{
		"power", "power_end", "energy", "energy_end", "register", "register:rate=20", "register:rate=900", "register:slack=0.1", "net", "net:rate=900", "counter",
	}
	var exact, marked int
	for seed := range uint64(6000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		madeBy, terms := kindOf(kinds[rng.IntN(len(kinds))]), termsOf(kindOf(kinds[rng.IntN(len(kinds))]))
		if rng.IntN(3) == 0 {
			terms.Kind = madeBy
		}
		terms.First = madeBy
		times, values := wander(rng)
		var facts Facts
		if rng.IntN(4) == 0 {
			facts.Rates = []Dated[float64]{{point.AlignDown(times[rng.IntN(len(times))], bucket), []float64{30, 900}[rng.IntN(2)]}}
		}
		bare := !madeBy.Quantity.IsNew() && rng.IntN(3) == 0
		sums := tiersOf(madeBy, bare, terms, facts, times, values)
		for tier, sum := range sums {
			switch same := terms.Kind == madeBy && facts.Rates == nil && (!bare || !sums[0].Estimated); {
			case alike(sum, sums[0]):
				exact++
			case sum.Estimated && !same:
				marked++
			default:
				t.Fatalf("seed %d: made by %v and read as %v, tier %d gives %+v, and the readings %+v", seed, madeBy, terms.Kind, tier, sum, sums[0])
			}
		}
	}
	if marked == 0 || exact < 2*marked {
		t.Errorf("%d are as the readings, and %d are marked", exact, marked)
	}
}

func TestAHigherRateOrAnotherTotalIsExactInSummaries(t *testing.T) {
	for seed := range uint64(300) {
		times, values := wander(rand.New(rand.NewPCG(seed, 2)))
		for _, later := range []string{"register:rate=900", "net:rate=900", "counter"} {
			terms := termsOf(kindOf(later))
			sums := tiersOf(kindOf("register"), false, terms, Facts{}, times, values)
			if !alike(sums[1], sums[0]) || !alike(sums[2], sums[0]) {
				t.Fatalf("seed %d: as %s they give %+v", seed, later, sums)
			}
		}
	}
}

func TestAnExchangeWithinASummaryCountsUnlessThatShowsItToBeUnsound(t *testing.T) {
	kind, steady := kindOf("register"), make([]float64, 400)
	for i := range steady {
		steady[i] = float64(1000+i) / 10
	}
	times, values := columnOf(15, steady...)
	for offset, breaks := range map[float64]int64{0.5: 0, -0.05: 0, -50: 1, 5000: 1} {
		facts := Facts{Exchanges: []Exchange{{times[110], point.FromFloat(111 + offset), point.FromFloat(111)}}}
		for tier, sum := range tiersOf(kind, false, termsOf(kind), facts, times, values) {
			if sum.Breaks != breaks || sum.Estimated != (breaks > 0) || breaks == 0 && !near(sum.Gain, 39.9+offset) {
				t.Errorf("an exchange that adds %v gives %+v in tier %d", offset, sum, tier)
			}
		}
	}
}

func TestAnEarlierReleasesFlowIsMarkedUnlessItLooksPlain(t *testing.T) {
	for _, c := range []struct {
		ends                  []float64
		least, greatest, gain float64
		breaks                int64
		marked                bool
	}{
		{[]float64{20, 20.1, 20.8, 20.9}, 20, 20.9, 0.8, 0, false},
		{[]float64{0, 0.3}, 0, 0.3, 0, 0, false},
		{[]float64{0, 0, 0}, 0, 0, 0, 0, false},
		{[]float64{20, 20.1, 20.8, 20.9}, 0, 20.9, 0.8, 1, true},
		{[]float64{20, 20.1, 20.8, 20.9}, 19.9, 20.9, 0.8, 0, true},
		{[]float64{20, 20.1, 20.8, 20.9}, 20, 20.9, 20.8, 0, true},
		{[]float64{0.1, 0.1, 2.08, 2.09}, 0.1, 9999, 1.99, 1, true},
		{[]float64{0.6, 0.7, 0.1, 0.2}, 0.1, 0.7, -0.5, 0, true},
		{[]float64{20, 20.1, 0, 0}, 0, 20.1, 0, 2, true},
	} {
		flow := point.Flow{Known: len(c.ends), Gain: point.FromFloat(c.gain), Loss: point.Zero, Breaks: c.breaks}
		for i, v := range c.ends {
			flow.Ends[i] = point.Reading{Time: int64(i) * 90 * second, Value: point.FromFloat(v)}
		}
		row := Row{Flow: &flow, Count: 10, Least: point.FromFloat(c.least), Greatest: point.FromFloat(c.greatest)}
		sum := sumOfRows(termsOf(kindOf("register")), Facts{}, []Row{row})
		if sum.Estimated != c.marked || !c.marked && !near(sum.Gain, c.greatest-c.least) {
			t.Errorf("%+v gives %+v", c, sum)
		}
	}
}

func TestALongRunOfBreaksTakesBoundedMemory(t *testing.T) {
	var all oneRow
	kind, most := kindOf("register"), 0
	integrate(termsOf(kind), Facts{}, &all, func(n Integrator) {
		for day := range int64(60) {
			times, values := make([]int64, 1440), column.Scaled{Integers: make([]int64, 1440)}
			for i := range int64(1440) {
				times[i], values.Integers[i] = (day*1440+i)*60*second, (day*1440+i)*(1-i%10/9)
			}
			n.AddPoints(times, values)
			most = max(most, n.Bytes())
		}
	})
	// The last reading is a false one.
	if most > 8<<20 || !near(all.Gain, 60*1440-2) || all.Breaks != 2*60*144-1 {
		t.Errorf("it took %d bytes, and gave %+v", most, all.Sum)
	}
}
