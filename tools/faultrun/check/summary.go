package check

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// sumTolerance is the promised accuracy of a sum, and as much again for the checker's own additions.
const sumTolerance = 2e-12

// summaryProblem says what is wrong with a summary of the points, if anything.
func (c *checker) summaryProblem(read *record.Read, row record.Row, points []*point) string {
	cells := row.Cells()
	if row.Count == 0 || row.Count != cells[record.MarkField].Count {
		return "the count is not that of the marks"
	}
	for field, cell := range cells {
		if low, high := limits(read, field, points); !within(low, cell, high) {
			return fmt.Sprintf("%s is not between %+v and %+v", record.Fields[field], low, high)
		}
	}
	must, may, distinct := marks(read, points)
	if !distinct {
		return ""
	}
	c.Seen["summaries traced to their very points"]++
	if sum := uint64(math.Round(cells[record.MarkField].Sum)); sum&must != must || sum&^may != 0 || bits.OnesCount64(sum) != row.Count {
		return fmt.Sprintf("the marks %b are not between %b and %b", sum, must, may)
	}
	return ""
}

// limits returns the least and the greatest that each number of a field's summary can be.
func limits(read *record.Read, field int, points []*point) (low, high record.Cell) {
	low.Min, high.Min = math.Inf(1), math.Inf(1)
	for _, p := range points {
		if p.mustShow(field, read) {
			value := cmp.Or(p.owed(field, read), p.known[field])
			low.Count, low.Sum, low.Max, high.Min = low.Count+1, low.Sum+value, max(low.Max, value), min(high.Min, value)
		}
		if values := p.mayShow(field, read.End); len(values) > 0 {
			most := slices.Max(values)
			high.Count, high.Sum, high.Max, low.Min = high.Count+1, high.Sum+most, max(high.Max, most), min(low.Min, slices.Min(values))
		}
	}
	return low, high
}

func within(low, cell, high record.Cell) bool {
	between := func(low, x, high float64) bool { return low <= x && x <= high }
	if cell.Count == 0 {
		return low.Count == 0
	}
	return low.Count <= cell.Count && cell.Count <= high.Count && between(low.Min, cell.Min, high.Min) && between(low.Max, cell.Max, high.Max) &&
		between(low.Sum*(1-sumTolerance), cell.Sum, high.Sum*(1+sumTolerance))
}

// marks returns those of the points that must and that may be counted, and whether no two share a mark.
func marks(read *record.Read, points []*point) (must, may uint64, distinct bool) {
	for _, p := range points {
		if values := p.mayShow(record.MarkField, read.End); len(values) > 0 {
			mark := uint64(values[0])
			if may&mark != 0 {
				return 0, 0, false
			}
			if may |= mark; p.mustExist(read) {
				must |= mark
			}
		}
	}
	return must, may, true
}
