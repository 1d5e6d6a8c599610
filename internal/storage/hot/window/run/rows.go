package run

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The cells of a row.
const (
	timeCell = iota
	partitionCell
	valueCells
)

// maxInsertedRows is the most rows that are sorted by insertion, which is quickest when few are out of place.
const maxInsertedRows = 256

// Row is one point: its time, its partition and its values.
type Row []point.Value

// Time returns the point's timestamp.
func (r Row) Time() int64 { return int64(r[timeCell]) }

// Partition returns the partition that the point was stored under.
func (r Row) Partition() uint32 { return uint32(r[partitionCell]) }

// Values returns the point's values.
func (r Row) Values() []point.Value { return r[valueCells:] }

// Fill gives r the fields that it lacks and values has.
func (r Row) Fill(values []point.Value) {
	for field, value := range values {
		if r[valueCells+field] == point.Missing {
			r[valueCells+field] = value
		}
	}
}

// Rows gathers one meter's points, in any order. A point that gained fields may be there several times.
type Rows struct {
	width, count int
	cells        []point.Value // row after row
}

// NewRows returns no rows of the given number of fields.
func NewRows(fields int) Rows { return Rows{width: valueCells + fields} }

// Len returns the number of rows.
func (r *Rows) Len() int { return r.count }

// Row returns row i.
func (r *Rows) Row(i int) Row { return r.cells[i*r.width : (i+1)*r.width] }

func (r *Rows) time(i int) int64 { return int64(r.cells[i*r.width]) }

// Reset empties r.
func (r *Rows) Reset() { r.count = 0 }

// extend appends n rows, and returns their cells for the caller to set.
func (r *Rows) extend(n int) []point.Value {
	start, end := r.count*r.width, (r.count+n)*r.width
	if r.count += n; end > len(r.cells) {
		r.cells = append(r.cells, make([]point.Value, end)...)
	}
	return r.cells[start:end]
}

// Add appends a row, and returns its values for the caller to set.
func (r *Rows) Add(time int64, partition uint32) []point.Value {
	row := r.extend(1)
	row[timeCell], row[partitionCell] = point.Value(time), point.Value(partition)
	return row[valueCells:]
}

// Append appends the rows [from, to) of other.
func (r *Rows) Append(other *Rows, from, to int) {
	copy(r.extend(to-from), other.cells[from*r.width:to*r.width])
}

// WantedFrom returns the oldest time that a selector may still want, once r holds some of a meter's rows.
func (r *Rows) WantedFrom(sel *point.Selector) int64 {
	from := sel.From
	for i := 0; sel.Newest && i < r.count; i++ {
		from = max(from, r.time(i))
	}
	return from
}

// Settle sorts the rows by time, and joins those of the same time.
func (r *Rows) Settle() {
	settled := 1
	for settled < r.count && r.time(settled) > r.time(settled-1) {
		settled++
	}
	if settled >= r.count {
		return
	}
	if r.count > maxInsertedRows {
		sort.Stable((*byTime)(r))
		settled = 1
	}
	var held [valueCells + point.MaxFields]point.Value
	for next := settled; next < r.count; next++ {
		time, at := r.time(next), settled
		for at > 0 && r.time(at-1) >= time {
			at--
		}
		if at < settled && r.time(at) == time {
			r.Row(at).Fill(r.Row(next).Values())
			continue
		}
		if at < next {
			copy(held[:], r.Row(next))
			copy(r.cells[(at+1)*r.width:], r.cells[at*r.width:settled*r.width])
			copy(r.Row(at), held[:])
		}
		settled++
	}
	r.count = settled
}

type byTime Rows

func (r *byTime) Len() int           { return r.count }
func (r *byTime) Less(i, j int) bool { return (*Rows)(r).time(i) < (*Rows)(r).time(j) }

func (r *byTime) Swap(i, j int) {
	a, b := (*Rows)(r).Row(i), (*Rows)(r).Row(j)
	for cell := range a {
		a[cell], b[cell] = b[cell], a[cell]
	}
}

// pieceEnd returns where the rows that share the partition of row from end, which is at most at limit.
func (r *Rows) pieceEnd(from, limit int) int {
	end, at := from+1, from*r.width+partitionCell
	for end < limit && r.cells[at+r.width] == r.cells[at] {
		end, at = end+1, at+r.width
	}
	return end
}

// Piece sets all of s but its meter to the rows that start at from and share a partition. It reuses the
// memory of s, which must have one column for each field.
func (r *Rows) Piece(s *point.Series, from int) {
	count, cells := r.pieceEnd(from, r.count)-from, r.cells[from*r.width:]
	s.Partition, s.Times = r.Row(from).Partition(), gather(s.Times, count, cells, r.width)
	for field := range s.Values {
		s.Values[field] = gather(s.Values[field], count, cells[valueCells+field:], r.width)
	}
}

// gather returns count cells that lie width apart, in the memory of column.
func gather[T int64 | point.Value](column []T, count int, cells []point.Value, width int) []T {
	column = slices.Grow(column[:0], count)[:count]
	for i := range column {
		column[i] = T(cells[i*width])
	}
	return column
}
