package run

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Rows is some points, column by column. Its values are loose: a decimal may have trailing zeros, so that a column keeps
// one scale and is coded without a branch. Only values that have been through Reduce may be compared or shown.
type Rows struct {
	Times      []int64
	Partitions []uint32
	Values     [][]point.Value // by field
}

// NewRows returns no rows of the given number of fields.
func NewRows(fields int) Rows { return Rows{Values: make([][]point.Value, fields)} }

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.Times) }

// Resize sets the number of rows. Any that it adds have arbitrary contents.
func (r *Rows) Resize(n int) {
	r.Times, r.Partitions = resized(r.Times, n), resized(r.Partitions, n)
	for field, values := range r.Values {
		r.Values[field] = resized(values, n)
	}
}

func resized[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, n-len(s))
	}
	return s[:n]
}

// Insert adds a row before the one at a place.
func (r *Rows) Insert(at int, time int64, partition uint32, values []point.Value) {
	r.Times, r.Partitions = inserted(r.Times, at, time), inserted(r.Partitions, at, partition)
	for field, value := range values {
		r.Values[field] = inserted(r.Values[field], at, value)
	}
}

func inserted[T any](s []T, at int, item T) []T {
	if at == len(s) {
		return append(s, item)
	}
	return slices.Insert(s, at, item)
}

// Append appends the rows [from, to) of other.
func (r *Rows) Append(other *Rows, from, to int) {
	r.Times, r.Partitions = append(r.Times, other.Times[from:to]...), append(r.Partitions, other.Partitions[from:to]...)
	for field, values := range other.Values {
		r.Values[field] = append(r.Values[field], values[from:to]...)
	}
}

// Pick appends the rows of other at some places. The skipped fields get arbitrary values.
func (r *Rows) Pick(other *Rows, places []int32, skip point.FieldSet) {
	start := r.Len()
	r.Resize(start + len(places))
	gather(r.Times[start:], other.Times, places)
	gather(r.Partitions[start:], other.Partitions, places)
	for field, from := range other.Values {
		if !skip.Has(field) {
			gather(r.Values[field][start:], from, places)
		}
	}
}

// Reduce reduces all values but those of the skipped fields.
func (r *Rows) Reduce(skip point.FieldSet) {
	for field, values := range r.Values {
		if !skip.Has(field) {
			bulk.Reduce(values)
		}
	}
}

func gather[T any](to, from []T, places []int32) {
	to = to[:len(places)]
	for i, place := range places {
		to[i] = from[place]
	}
}

// Reduce returns the Value that a loose one stands for.
func Reduce(loose point.Value) point.Value {
	if mantissa, scale, ok := loose.Decimal(); ok {
		return point.FromDecimal(mantissa, scale)
	}
	return loose
}

// A point.Value has its scale above the bits of its mantissa.
const (
	scaleShift   = 47
	mantissaMask = 1<<scaleShift - 1
)

// Batch is the rows of some meters, in any order, with a list of each meter's.
type Batch struct {
	Rows
	Order []int32 // places in Rows: the first meter's, then the second's, and so on
	Ends  []int32 // by meter: where its places end in Order
}

// Reset leaves no rows and no meters.
func (b *Batch) Reset() {
	b.Resize(0)
	b.Order, b.Ends = b.Order[:0], b.Ends[:0]
}

// Of returns the places of a meter's rows.
func (b *Batch) Of(meter int) []int32 {
	if meter == 0 {
		return b.Order[:b.Ends[0]]
	}
	return b.Order[b.Ends[meter-1]:b.Ends[meter]]
}

// InOrder lists the rows as they lie.
func (b *Batch) InOrder() {
	b.Order = resized(b.Order, b.Len())
	for i := range b.Order {
		b.Order[i] = int32(i)
	}
}

// Settle leaves in each meter's list the rows stamped in [from, to), by time. A point that gained fields may have several
// rows, which it joins.
func (b *Batch) Settle(from, to int64) {
	times, order, span := b.Times, b.Order, uint64(max(to, from)-from)
	read, kept := int32(0), int32(0)
	for meter, end := range b.Ends {
		start, last, sorted := kept, from-1, true
		for _, place := range order[read:end] {
			if time := times[place]; uint64(time-from) < span {
				order[kept], kept = place, kept+1
				sorted, last = sorted && time > last, time
			}
		}
		if !sorted {
			kept = start + int32(b.sort(order[start:kept]))
		}
		b.Ends[meter], read = kept, end
	}
	b.Order = order[:kept]
}

// maxInsertedRows is the most rows that are sorted by insertion, which is quickest when few are out of place.
const maxInsertedRows = 256

// sort returns how many places are left.
func (b *Batch) sort(places []int32) int {
	times := b.Times
	if len(places) > maxInsertedRows {
		slices.SortStableFunc(places, func(x, y int32) int { return cmp.Compare(times[x], times[y]) })
	}
	sorted := 0
	for _, place := range places {
		at := sorted
		for at > 0 && times[places[at-1]] > times[place] {
			at--
		}
		if at > 0 && times[places[at-1]] == times[place] {
			b.fill(places[at-1], place)
			continue
		}
		if at < sorted {
			copy(places[at+1:], places[at:sorted])
		}
		places[at], sorted = place, sorted+1
	}
	return sorted
}

// fill gives a row the fields that it lacks and another has.
func (r *Rows) fill(row, other int32) {
	for _, values := range r.Values {
		if values[row] == point.Missing {
			values[row] = values[other]
		}
	}
}
