package summary

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const (
	// maxScale is the most decimal places that figures have as integers.
	maxScale = 6
	// These stand for the scale of figures that are the bits of Values, or are Totals.
	asValues, asTotals = column.AsValues, column.AsValues - 1
)

// The columns of figures.
const (
	least = iota
	greatest
	sum
)

// table is some summaries in the form in which they are coded and added up. Its cost depends only on the fields that it has.
type table struct {
	times, counts []int64
	has           point.FieldSet
	fields        []figures // by field; only those in has count
	stamps        []stamps  // of the first rows; the others have none
}

// figures is one field of a table. With a scale of 0 or more, each integer is below point.MantissaLimit in magnitude. Rows whose
// count is 0 hold the integer 0.
type figures struct {
	scale   int
	counts  []int64
	columns [3][]int64
	totals  []block.Total // in place of the counts and columns, if the scale is asTotals
	flows   []point.Flow  // of the first rows; the others have none
	marks   []uint32      // likewise; as in stamps, of a row's points that have the field, if others lack it
	lone    []int64       // the time of each row's only reading, if a scan has decoded those in the place of the flows
}

func valuesOf(list []int64) []point.Value { return (&column.Scaled{Integers: list}).Values() }

// magnitude returns a power of two that no member of the list exceeds in magnitude.
func magnitude(list []int64) float64 {
	var all int64
	for _, n := range list {
		all |= n ^ n>>63
	}
	return math.Ldexp(1, bits.Len64(uint64(all)))
}

func padded[E any](list []E, length int) []E { return append(list, make([]E, length-len(list))...) }

func (t *table) reset() {
	t.times, t.counts, t.has, t.stamps = t.times[:0], t.counts[:0], 0, t.stamps[:0]
}

// field returns the figures of a field. If the table lacked them, they are empty.
func (t *table) field(field int) *figures {
	if field >= len(t.fields) {
		t.fields = padded(t.fields, field+1)
	}
	f := &t.fields[field]
	if !t.has.Has(field) {
		t.has, f.scale, f.totals, f.flows = t.has.With(field), 0, f.totals[:0], f.flows[:0]
		f.marks, f.lone = f.marks[:0], f.lone[:0]
		f.resize(0)
	}
	return f
}

// resize gives the figures so many rows. Any that it adds may hold anything.
func (f *figures) resize(rows int) {
	f.counts = column.Resized(f.counts, rows)
	for i := range f.columns {
		f.columns[i] = column.Resized(f.columns[i], rows)
	}
}

// pad appends rows that lack the field, until there are so many.
func (f *figures) pad(rows int) {
	if len(f.counts) < rows {
		f.counts = padded(f.counts, rows)
		for i := range f.columns {
			f.columns[i] = padded(f.columns[i], rows)
		}
	}
}

func (t *table) pad() {
	for field := range t.has.All() {
		t.fields[field].pad(len(t.times))
	}
}

// takes reports whether the figures can be integers at a scale.
func (f *figures) takes(scale int) bool {
	if f.scale < 0 || scale <= f.scale {
		return f.scale >= 0 && scale == f.scale
	}
	largest := max(magnitude(f.columns[least]), magnitude(f.columns[greatest]), magnitude(f.columns[sum]))
	return largest*float64(point.Pow10[scale-f.scale]) < point.MantissaLimit
}

// rescale changes the figures to asValues, or to a scale that they take.
func (f *figures) rescale(scale int) {
	for i := 0; i < len(f.columns) && scale != f.scale; i++ {
		if list := f.columns[i]; scale == asValues {
			(&column.Scaled{Integers: list, Scale: f.scale}).ToValues()
		} else {
			for row := range list {
				list[row] *= point.Pow10[scale-f.scale]
			}
		}
	}
	f.scale = scale
}

// toValues is rescale(asValues). The rows of a meter that reports once a bucket or less have one value thrice, which it converts once.
func (f *figures) toValues() {
	if lows := f.columns[least]; f.scale >= 0 && slices.Equal(lows, f.columns[sum]) && slices.Equal(lows, f.columns[greatest]) {
		(&column.Scaled{Integers: lows, Scale: f.scale}).ToValues()
		copy(f.columns[greatest], lows)
		copy(f.columns[sum], lows)
		f.scale = asValues
	}
	f.rescale(asValues)
}

// extend appends the rows of src from index from up to to. It may rescale either.
func (f *figures) extend(src *figures, from, to int) {
	if len(f.counts) == 0 {
		f.scale = src.scale
	} else if scale := max(f.scale, src.scale); f.scale != src.scale {
		if !f.takes(scale) || !src.takes(scale) {
			scale = asValues
		}
		f.rescale(scale)
		src.rescale(scale)
	}
	if from < len(src.flows) {
		f.flows = append(padded(f.flows, len(f.counts)), src.flows[from:min(to, len(src.flows))]...)
	}
	if from < len(src.marks) {
		f.marks = append(padded(f.marks, len(f.counts)), src.marks[from:min(to, len(src.marks))]...)
	}
	f.counts = append(f.counts, src.counts[from:to]...)
	for i := range f.columns {
		f.columns[i] = append(f.columns[i], src.columns[i][from:to]...)
	}
}

// extend appends the rows of src from index from up to to.
func (t *table) extend(src *table, from, to int) {
	for field := range src.has.All() {
		if anyPoints(src.fields[field].counts[from:to]) {
			f := t.field(field)
			f.pad(len(t.times))
			f.extend(&src.fields[field], from, to)
		}
	}
	if from < len(src.stamps) {
		t.stamps = append(padded(t.stamps, len(t.times)), src.stamps[from:min(to, len(src.stamps))]...)
	}
	t.times, t.counts = append(t.times, src.times[from:to]...), append(t.counts, src.counts[from:to]...)
	t.pad()
}

func anyPoints(counts []int64) bool {
	return slices.ContainsFunc(counts, func(count int64) bool { return count != 0 })
}

func addUp(counts []int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// keep drops all rows but those from index from up to to.
func (t *table) keep(from, to int) {
	if to-from == len(t.times) {
		return
	}
	t.times, t.counts, t.stamps = kept(t.times, from, to), kept(t.counts, from, to), kept(t.stamps, from, to)
	for field := range t.has.All() {
		f := &t.fields[field]
		f.counts, f.totals, f.flows = kept(f.counts, from, to), kept(f.totals, from, to), kept(f.flows, from, to)
		f.marks, f.lone = kept(f.marks, from, to), kept(f.lone, from, to)
		for i := range f.columns {
			f.columns[i] = kept(f.columns[i], from, to)
		}
	}
}

// kept moves what a list has of some rows to its start.
func kept[E any](list []E, from, to int) []E {
	return list[:copy(list, list[min(from, len(list)):min(to, len(list))])]
}

// load makes the table a copy of the rows of s from index from up to to, at least one.
func (t *table) load(s *point.Summaries, from, to int) {
	t.reset()
	t.times, t.counts = append(t.times, s.Times[from:to]...), append(t.counts, s.Counts[from:to]...)
	for field := range s.Fields {
		if src := &s.Fields[field]; anyPoints(src.Counts[from:to]) {
			f := t.field(field)
			f.load(src.Counts[from:to], [3][]point.Value{src.Min[from:to], src.Max[from:to], src.Sum[from:to]})
			if len(src.Flows) > 0 {
				f.flows = append(f.flows, src.Flows[from:to]...)
			}
		}
	}
}

// load sets the figures, as integers if they are short decimals.
func (f *figures) load(counts []int64, columns [3][]point.Value) {
	f.resize(len(counts))
	copy(f.counts, counts)
	var scale uint64
	var largest float64
	for i, values := range columns {
		own := valuesOf(f.columns[i])
		var mantissas [16]int64 // all the bits of those of each scale
		for row, v := range values {
			if counts[row] == 0 {
				v = point.Zero
			}
			mantissa, places := v.Parts()
			own[row], scale = v, max(scale, places)
			mantissas[places%16] |= max(mantissa, -mantissa)
		}
		for places, mantissa := range mantissas[:maxScale+1] {
			largest = max(largest, float64(mantissa)/float64(point.Pow10[places]))
		}
	}
	if f.scale = asValues; scale <= maxScale && largest*float64(point.Pow10[scale]) < point.MantissaLimit/2 {
		f.scale = int(scale)
		for _, list := range f.columns {
			bulk.Integers(list, valuesOf(list), f.scale)
		}
	}
}

// lacking is a field that no row has. All pieces share its memory.
var lacking = func() point.FieldSummaries {
	missing := slices.Repeat([]point.Value{point.Missing}, column.MaxRows)
	return point.FieldSummaries{Counts: make([]int64, column.MaxRows), Min: missing, Max: missing, Sum: missing}
}()

// show makes s share the rows of the table, at most column.MaxRows, with so many fields. The table is then of no other use.
func (t *table) show(s *point.Summaries, fields int) {
	rows := len(t.times)
	s.Times, s.Counts, s.Fields = t.times, t.counts, column.Resized(s.Fields, fields)
	for field := range s.Fields {
		if !t.has.Has(field) {
			s.Fields[field] = point.FieldSummaries{Counts: lacking.Counts[:rows:rows], Min: lacking.Min[:rows:rows], Max: lacking.Max[:rows:rows], Sum: lacking.Sum[:rows:rows]}
			continue
		}
		f := &t.fields[field]
		shown := point.FieldSummaries{Counts: f.counts, Min: valuesOf(f.columns[least]), Max: valuesOf(f.columns[greatest]), Sum: valuesOf(f.columns[sum])}
		if len(f.lone) > 0 {
			shown.Lone = point.LoneReadings{Times: f.lone, Integers: f.columns[least], Scale: f.scale}
			s.Fields[field] = shown
			continue
		}
		if f.toValues(); len(f.flows) > 0 {
			f.flows = padded(f.flows, rows)
			shown.Flows = f.flows
		}
		for row, count := range f.counts {
			if count == 0 {
				shown.Min[row], shown.Max[row], shown.Sum[row] = point.Missing, point.Missing, point.Missing
			}
		}
		s.Fields[field] = shown
	}
}
