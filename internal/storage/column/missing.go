package column

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

var noValues = [MaxRows]point.Value(slices.Repeat([]point.Value{point.Missing}, MaxRows))

// NoValues returns a column of up to MaxRows for a field that no row has. All such columns share their memory, so nothing may write to it.
func NoValues(rows int) []point.Value { return noValues[:rows:rows] }

// IsNoValues reports whether a column, which is not empty, is the start of one from NoValues.
func IsNoValues(values []point.Value) bool { return &values[0] == &noValues[0] }

// OwnFields returns the fields that some row has, given the columns of at least one row.
func OwnFields(columns [][]point.Value) (own point.FieldSet) {
	for field, values := range columns {
		if !IsNoValues(values) && hasValue(values) {
			own = own.With(field)
		}
	}
	return own
}

func hasValue(values []point.Value) bool {
	return slices.ContainsFunc(values, func(v point.Value) bool { return v != point.Missing })
}

// SetEmpty makes f the summaries of a field that none of so many buckets has, in its own memory.
func SetEmpty(f *point.FieldSummaries, rows int) {
	none := NoValues(rows)
	f.Counts, f.Min, f.Max, f.Sum = Resized(f.Counts, rows), append(f.Min[:0], none...), append(f.Max[:0], none...), append(f.Sum[:0], none...)
	clear(f.Counts)
}
