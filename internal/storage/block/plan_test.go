package block

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func stepsOf(width, offset int64) func(int64) (int64, int64) {
	return func(t int64) (start, end int64) {
		start = point.AlignDown(t-offset, width) + offset
		return start, start + width
	}
}

func figuresOf(s *Sums) (all []string) {
	for _, step := range s.Steps() {
		for f := range step.Fields {
			if count, least, greatest, sum := step.Fields[f].Result(); !s.skip.Has(f) {
				all = append(all, fmt.Sprintf("%d %d %d %v %v %.11g", step.Start, step.Count, count, least.Float(), greatest.Float(), sum.Float()))
			}
		}
	}
	return all
}

// partitioned returns 20 minutes of a fleet in three partitions, of which the last two are merged after 7 minutes.
// Some meters report on the edges of cells, lack a field or have a long decimal.
func partitioned(t *testing.T) (pieces []point.Series) {
	const meters, merged = 4500, 28
	for i, s := range fleetSeries(t, traffic[0].alter, meters, 80) {
		for row := range s.Times {
			if i%2 == 0 {
				s.Times[row] = point.AlignDown(s.Times[row], int64(reportEvery))
			}
			if i%7 == 0 || i%11 == 0 && row%3 == 0 {
				s.Values[2][row] = point.Missing
			}
		}
		if i%100 == 0 {
			s.Values[0][i%len(s.Times)] = point.FromFloat(math.Pi * float64(i))
		}
		var before, after point.Series
		seriesShape{}.view(&before, &s, 0, merged)
		seriesShape{}.view(&after, &s, merged, len(s.Times))
		before.Partition, after.Partition = uint32(1+i*3/meters), uint32(1+3*min(1, i*3/meters))
		pieces = append(pieces, before, after)
	}
	return pieces
}

func sumByPlan(t *testing.T, r *Reader[point.Series], sel point.Selector, into *Sums) (plan *SumPlan) {
	plan, err := PlanSum(r, sel, into.span)
	if err != nil {
		t.Fatal(err)
	}
	stretches, more, err := plan.Stretches(50<<10, 1000)
	for i := 0; i < len(stretches) && err == nil; i++ {
		err = plan.AddStretch(stretches[i], into)
	}
	if err == nil {
		err = plan.AddTotals(into)
	}
	if err != nil || more {
		t.Fatal(err, more)
	}
	return plan
}

func TestAPlannedSumEqualsTheSumOfTheRows(t *testing.T) {
	rng, pieces := rand.New(rand.NewPCG(8, 8)), partitioned(t)
	whole := fileOf(t, &sliceCursor[point.Series]{pieces})
	begin := point.AlignDown(whole.Info().From, TotalsGrain)
	// The first part is too small to keep totals.
	var parts []*Reader[point.Series]
	for _, span := range [][2]int64{{0, begin + int64(reportEvery)}, {begin + int64(reportEvery), begin + 2*TotalsGrain}, {begin + 2*TotalsGrain, math.MaxInt64}} {
		parts = append(parts, fileOf(t, whole.Scan(point.Selector{From: span[0], To: span[1]})))
	}
	var joined bytes.Buffer
	info, _, err := Compact(&joined, parts, point.KeyRange{}, math.MaxInt64)
	if err != nil || parts[0].hasTotals() || !parts[2].hasTotals() {
		t.Fatal(err, parts[0].totals, parts[2].totals)
	}
	compacted, err := Open[point.Series](bytes.NewReader(joined.Bytes()), info.Size, "joined", NewCache(1<<20))
	if err != nil || !compacted.hasTotals() {
		t.Fatal(err, compacted.totals)
	}
	anyID := func() string { return []string{"", string(pieces[rng.IntN(len(pieces))].Meter)}[rng.IntN(2)] }
	mixed := 0
	for range 150 {
		offset := []int64{0, 0, 1, 2, 7e9}[rng.IntN(5)]
		sel := point.Selector{Keys: point.KeyRange{Start: anyID(), End: anyID()}, Skip: point.FieldSet(rng.IntN(7))}
		sel.From = begin + (rng.Int64N(4)-1)*TotalsGrain + offset*rng.Int64N(2)
		sel.To = point.AlignDown(sel.From, TotalsGrain) + (1+rng.Int64N(5))*TotalsGrain + offset*rng.Int64N(2)
		steps := stepsOf([]int64{TotalsGrain, 2 * TotalsGrain, int64(24 * time.Hour), int64(time.Minute)}[rng.IntN(4)], offset)
		newSums := func() *Sums { return NewSums(3, sel.Skip, steps, func(int) error { return nil }) }
		r, want, got := []*Reader[point.Series]{whole, compacted, parts[2]}[rng.IntN(3)], newSums(), newSums()
		if err := Each(r.Scan(point.Selector{Keys: sel.Keys, From: sel.From, To: sel.To}), want.AddSeries); err != nil {
			t.Fatal(err)
		}
		if plan := sumByPlan(t, r, sel, got); len(plan.covered) > 0 && plan.Scans() {
			mixed++
		}
		if !reflect.DeepEqual(figuresOf(got), figuresOf(want)) {
			t.Fatalf("%+v:\n got %v\nwant %v", sel, figuresOf(got), figuresOf(want))
		}
	}
	if mixed == 0 {
		t.Error("no sum took both totals and pages")
	}
}

func TestNeitherAFleetsSumNorABusyMetersNewestRowReadsTheFile(t *testing.T) {
	r := fileOf(t, &sliceCursor[point.Series]{fleetSeries(t, traffic[0].alter, 1, 300_000)})
	reads := &countedReads{ReaderAt: r.source}
	r.source = reads
	var newest int64
	err := Each(r.Scan(point.Selector{To: math.MaxInt64, Newest: true}), func(s *point.Series) error {
		newest = s.Times[len(s.Times)-1]
		return nil
	})
	if err != nil || newest != r.Info().To-1 || reads.bytes > 32<<10 {
		t.Errorf("the newest row took %d bytes: %d, %v", reads.bytes, newest, err)
	}
	r = fileOf(t, &sliceCursor[point.Series]{partitioned(t)})
	reads = &countedReads{ReaderAt: r.source}
	r.source = reads
	sumByPlan(t, r, point.Selector{To: math.MaxInt64}, NewSums(3, 0, stepsOf(TotalsGrain, 0), func(int) error { return nil }))
	if reads.bytes > 8<<10 {
		t.Errorf("the sum took %d bytes", reads.bytes)
	}
}

func TestStretchesTileAFileWithSeveralLevelsOfIndex(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	pieces := make([]point.Series, 60_000)
	for i := range pieces {
		// Long ids that share little fill index pages soon.
		id := fmt.Appendf(nil, "%05d%0120d", i, rng.Uint64())
		pieces[i] = point.Series{Meter: id, Times: []int64{1}, Values: [][]point.Value{{point.Missing}, {point.Missing}, {point.Missing}}}
	}
	r := fileOf(t, &sliceCursor[point.Series]{pieces})
	for _, bytes := range []int64{1, 8 << 10, 100 << 10, 3 << 20, 1 << 30} {
		plan, into := &SumPlan{file: r, sel: everything, scanned: []point.KeyRange{{}}}, NewSums(3, 0, stepsOf(10, 0), func(int) error { return nil })
		stretches, more, err := plan.Stretches(bytes, int(r.Info().Size/max(bytes, int64(dataPageBytes)))+2)
		for i := 0; i < len(stretches) && err == nil; i++ {
			err = plan.AddStretch(stretches[i], into)
		}
		if least := r.Info().Size / (bytes + 20<<10); err != nil || more || r.levels < 2 || int64(len(stretches)) < least || into.At(1).Count != int64(len(pieces)) {
			t.Errorf("%d stretches of %d bytes have %d rows: %v, %v", len(stretches), bytes, into.At(1).Count, more, err)
		}
	}
}
