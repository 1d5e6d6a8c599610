package block

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestASumLeavesOutSomeMeters(t *testing.T) {
	const meters, rows, perPartition = 4000, 40, 500
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	id := func(meter int) string { return fmt.Sprintf("m%05d", meter) }
	step := func(t int64) (start, end int64) {
		return point.AlignDown(t, TotalsGrain), point.AlignDown(t, TotalsGrain) + TotalsGrain
	}
	for name, c := range map[string]struct {
		left  []int
		odd   float64 // is among the values of the first of them, unless it is 0
		wide  bool    // all ids from the first to the last are left out
		cheap bool
	}{
		"usual meters":           {left: []int{3, 700, 1200, 1201, 3999}, cheap: true},
		"one in each partition":  {left: []int{0, 500, 1000, 1500, 2000, 2500, 3000, 3500}},
		"the greatest value":     {left: []int{700}, odd: 1e6},
		"the least value":        {left: []int{700}, odd: -1e6},
		"the only float":         {left: []int{700}, odd: math.Pi},
		"a range of many meters": {left: []int{450, 1100}, wide: true},
	} {
		var left point.KeyRanges
		for _, meter := range c.left {
			left = append(left, point.MeterRange(id(meter)))
		}
		if c.wide {
			left = point.KeyRanges{{Start: left[0].Start, End: left[1].End}}
		}
		var file bytes.Buffer
		w, random := NewWriter[point.Series](&file, 1), rand.New(rand.NewPCG(1, 2))
		got := NewSums(1, 0, step, func(int) error { return nil })
		want := got.empty()
		for meter := range meters {
			series := point.Series{Meter: []byte(id(meter)), Partition: uint32(meter / perPartition), Values: make([][]point.Value, 1)}
			for row := range int64(rows) {
				series.Times, series.Values[0] = append(series.Times, 1+row*15e9), append(series.Values[0], point.FromDecimal(random.Int64N(500), 1))
			}
			if meter == c.left[0] && c.odd != 0 {
				series.Values[0][5] = point.FromFloat(c.odd)
			}
			if check(w.Add(&series)); !left.Contains(series.Meter) {
				check(want.AddSeries(&series))
			}
		}
		_, err := w.Close()
		check(err)
		reader, source := mustOpen(t, file.Bytes())
		plan, err := PlanSum(reader.SummedWithout(left), point.Selector{To: math.MaxInt64}, step)
		check(err)
		stretches, _, err := plan.Stretches(1<<20, math.MaxInt)
		check(errors.Join(err, plan.AddTotals(got)))
		for _, keys := range stretches {
			check(plan.AddStretch(keys, got))
		}
		describe := func(sums *Sums) (text string) {
			for _, s := range sums.Steps() {
				text += fmt.Sprintln(s.Start, s.Count) + fmt.Sprintln(s.Fields[0].Result())
			}
			return text
		}
		if describe(got) != describe(want) || c.cheap && source.bytes > file.Len()/4 {
			t.Errorf("without %s, %d of %d bytes give\n%swant\n%s", name, source.bytes, file.Len(), describe(got), describe(want))
		}
	}
}
