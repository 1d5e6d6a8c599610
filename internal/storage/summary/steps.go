package summary

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// steps gives the step that holds a time.
type steps = func(t int64) (start, end int64)

// runs appends the index after the last row of each step that has some of the times.
func runs(ends []int, times []int64, steps steps) []int {
	for row := 0; row < len(times); ends = append(ends, row) {
		_, end := steps(block.FirstTimeOf(times[row]))
		for row++; row < len(times) && (times[row] < end-1 || block.FirstTimeOf(times[row]) < end); {
			row++
		}
	}
	return ends
}

// fold adds up the integers from index from up to to.
func (f *figures) fold(from, to int) (count, low, high, total int64) {
	low, high = math.MaxInt64, math.MinInt64
	counts := f.counts[from:to]
	lows, highs, sums := f.columns[least][from:][:len(counts)], f.columns[greatest][from:][:len(counts)], f.columns[sum][from:][:len(counts)]
	for row, n := range counts {
		if n != 0 {
			count, low, high, total = count+n, min(low, lows[row]), max(high, highs[row]), total+sums[row]
		}
	}
	if count == 0 {
		return 0, 0, 0, 0
	}
	return count, low, high, total
}

// reduce makes one row of each run, at the time of its first. It leaves the table as it is unless every sum is sure to stay
// exact, so no answer depends on whether it has run. A table with a -0 is left too, since the order of zeros matters.
// Each field that has flows must have a kind.
func (t *table) reduce(ends []int, kinds []point.FieldKind) {
	longest := ends[0]
	for i, end := range ends[1:] {
		longest = max(longest, end-ends[i])
	}
	for field := range t.has.All() {
		if f := &t.fields[field]; longest == 1 || f.scale < 0 || magnitude(f.columns[sum])*float64(longest) >= point.MantissaLimit {
			return
		}
	}
	for field := range t.has.All() {
		f, from := &t.fields[field], 0
		for row, to := range ends {
			f.counts[row], f.columns[least][row], f.columns[greatest][row], f.columns[sum][row] = f.fold(from, to)
			from = to
		}
		if len(f.flows) > 0 {
			f.joinFlows(kinds[field], ends)
		}
	}
	from := 0
	for row, to := range ends {
		t.times[row], t.counts[row], from = t.times[from], addUp(t.counts[from:to]), to
	}
	t.keep(0, len(ends))
}

// addTo adds the rows from index from up to to.
func (f *figures) addTo(total *block.Total, from, to int) {
	switch f.scale {
	case asTotals:
		for row := from; row < to; row++ {
			total.Join(&f.totals[row])
		}
	case asValues:
		for row := from; row < to; row++ {
			total.AddSummary(f.counts[row], point.Value(f.columns[least][row]), point.Value(f.columns[greatest][row]), point.Value(f.columns[sum][row]))
		}
	default:
		count, low, high, all := f.fold(from, to)
		total.AddScaled(count, low, high, all, f.scale)
	}
}
