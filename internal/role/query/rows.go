package query

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Rows is a run of one meter's rows in rising order of time: raw points if it has Values, and otherwise
// summaries. Meter is empty in an aggregate over several meters.
type Rows struct {
	point.Summaries
	Values [][]point.Value
	// In an answer of Changes, Posted has when each row was posted, and Edits the number of the edit that made it, or 0.
	Posted, Edits []int64
	// Labels has the values of the answer's By labels, if its rows have meters too. See LabelValues.
	Labels []byte
	// An answer of plan.Windows has only Samples, at the ends of their windows. The key of a group is then in Labels.
	Samples []float64

	// ends has where each row ends, if those are breaks.
	ends []int64
	// mixed marks a summary into which the router folded raw points.
	mixed bool
	// scales is set only for points on their way to a sum or a report. Each of the Values is then the memory of a column.Scaled.
	scales []int
	// room holds the Values of rows that were decoded from a page.
	room []point.Value
}

// cursor yields rows in order of meter, then time, and nil from the end on. They are valid until the next call.
type cursor func() (*Rows, error)

// Raw reports whether the rows are points rather than summaries.
func (r *Rows) Raw() bool { return len(r.Values) > 0 }

// Without returns the rows after the first n, which share r's memory.
func (r *Rows) Without(n int) *Rows { return new(Rows).view(r, n, len(r.Times)) }

// First returns the first n rows, which share r's memory.
func (r *Rows) First(n int) *Rows { return new(Rows).view(r, 0, n) }

// hasNegativeZero reports whether a value, or the maximum of a summary, is -0.
func (r *Rows) hasNegativeZero() bool {
	has := func(values []point.Value) bool { return slices.Contains(values, point.NegativeZero) }
	if r.Raw() {
		return slices.ContainsFunc(r.Values, has)
	}
	return slices.ContainsFunc(r.Fields, func(f point.FieldSummaries) bool { return has(f.Max) })
}

// setSeries makes r share the points of s.
func (r *Rows) setSeries(s *point.Series, skip point.FieldSet) {
	r.Meter, r.Times, r.Values = s.Meter, s.Times, kept(r.Values, s.Values, skip)
}

// setSummaries makes r share the summaries of s.
func (r *Rows) setSummaries(s *point.Summaries, skip point.FieldSet) {
	r.Meter, r.Times, r.Counts, r.Fields = s.Meter, s.Times, s.Counts, kept(r.Fields, s.Fields, skip)
}

// kept returns the columns of the fields that are not skipped, in the memory of dst unless that is all of them.
func kept[Column any](dst, columns []Column, skip point.FieldSet) []Column {
	if skip == 0 {
		return columns
	}
	return among(dst, columns, point.FirstFields(len(columns))&^skip)
}

// among returns the columns of some fields, in the memory of dst. Any that follow the last possible field are included.
func among[Column any](dst, columns []Column, fields point.FieldSet) []Column {
	dst = dst[:0]
	for f := range fields.All() {
		dst = append(dst, columns[f])
	}
	return append(dst, columns[min(len(columns), point.FieldSetSize):]...)
}

// OwnFields returns the fields that some of the rows have.
func (r *Rows) OwnFields() (own point.FieldSet) {
	if r.Raw() {
		return column.OwnFields(r.Values)
	}
	for f := range r.Fields {
		if slices.ContainsFunc(r.Fields[f].Counts, func(count int64) bool { return count != 0 }) {
			own = own.With(f)
		}
	}
	return own
}

// view makes r share the rows of src from index from up to to, and returns it.
func (r *Rows) view(src *Rows, from, to int) *Rows {
	r.Meter, r.Times, r.mixed, r.scales = src.Meter, src.Times[from:to], src.mixed, src.scales
	r.Labels = src.Labels
	r.ends = src.ends[min(from, len(src.ends)):min(to, len(src.ends))]
	r.Values = column.Resized(r.Values, len(src.Values))
	for f, values := range src.Values {
		r.Values[f] = values[from:to]
	}
	if !src.Raw() {
		r.Counts, r.Fields = src.Counts[from:to], column.Resized(r.Fields, len(src.Fields))
		for f := range src.Fields {
			r.Fields[f] = src.Fields[f].Slice(from, to)
		}
	}
	return r
}

// reset makes r an empty run of summaries, keeping its memory.
func (r *Rows) reset(meter []byte, fields int) {
	r.Meter, r.Times, r.Counts = append(r.Meter[:0], meter...), r.Times[:0], r.Counts[:0]
	r.Values, r.Fields, r.mixed = r.Values[:0], column.Resized(r.Fields, fields), false
	for i := range r.Fields {
		f := &r.Fields[i]
		f.Counts, f.Min, f.Max, f.Sum = f.Counts[:0], f.Min[:0], f.Max[:0], f.Sum[:0]
	}
}

// copyRow makes r a copy of row i of src.
func (r *Rows) copyRow(src *Rows, i int) {
	r.reset(src.Meter, len(src.Fields))
	r.Values, r.mixed = column.Resized(r.Values, len(src.Values)), src.mixed
	r.Labels = append(r.Labels[:0], src.Labels...)
	r.appendPoint(src, i)
	if !src.Raw() {
		r.Counts = append(r.Counts, src.Counts[i])
		for f := range src.Fields {
			s := &src.Fields[f]
			r.Fields[f].Append(s.Counts[i], s.Min[i], s.Max[i], s.Sum[i])
		}
	}
}

// appendPoint appends the time and any raw values of row i of src. Whatever r has beyond its Times is overwritten.
func (r *Rows) appendPoint(src *Rows, i int) {
	for f, values := range src.Values {
		r.Values[f] = append(r.Values[f][:len(r.Times)], values[i])
	}
	r.Times = append(r.Times, src.Times[i])
}

// reach returns the index of the first row from index from on that starts at or after t.
func (r *Rows) reach(from int, t int64) int {
	n, _ := slices.BinarySearch(r.Times[from:], t)
	return from + n
}

// tally adds up rows of either kind into one summary.
type tally block.Step

func newTally(fields int) *tally { return &tally{Fields: make([]block.Total, fields)} }

func (t *tally) add(r *Rows, from, to int) {
	t.Count += r.points(from, to)
	for f := range t.Fields {
		r.addField(&t.Fields[f], f, from, to)
	}
}

// points returns how many the rows from index from up to to stand for.
func (r *Rows) points(from, to int) (points int64) {
	if r.Raw() {
		return int64(to - from)
	}
	for _, count := range r.Counts[from:to] {
		points += count
	}
	return points
}

// addField adds one field of the rows from index from up to to.
func (r *Rows) addField(total *block.Total, f, from, to int) {
	switch integers := r.integers(f); {
	case integers != nil:
		total.AddIntegers(integers[from:to], r.scales[f])
	case r.Raw():
		total.Add(r.Values[f][from:to])
	default:
		total.AddSummaries(&r.Fields[f], from, to)
	}
}

// moveTo appends the summary to r as a row that begins at start, and empties the tally.
func (t *tally) moveTo(r *Rows, start int64) {
	r.Times, r.Counts = append(r.Times, start), append(r.Counts, t.Count)
	for f := range t.Fields {
		t.Fields[f].AppendTo(&r.Fields[f])
	}
	t.Count = 0
	clear(t.Fields)
}
