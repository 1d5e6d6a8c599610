package run

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/point"
)

// Rows gathers one meter's points, in any order. A point that gained fields may be there several times.
type Rows struct {
	Fields     int
	Times      []int64
	Partitions []uint32
	Values     []point.Value // row i has Values[i*Fields : (i+1)*Fields]

	order []int32
	spare *Rows
}

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.Times) }

// Row returns the values of row i.
func (r *Rows) Row(i int) []point.Value { return r.Values[i*r.Fields : (i+1)*r.Fields] }

// Reset empties r.
func (r *Rows) Reset() { r.Times, r.Partitions, r.Values = r.Times[:0], r.Partitions[:0], r.Values[:0] }

// Add appends a row, and returns its values for the caller to set.
func (r *Rows) Add(time int64, partition uint32) []point.Value {
	r.Times, r.Partitions = append(r.Times, time), append(r.Partitions, partition)
	start := len(r.Values)
	r.Values = slices.Grow(r.Values, r.Fields)[:start+r.Fields]
	return r.Values[start:]
}

// Settle sorts the rows by time, and joins those of the same time.
func (r *Rows) Settle() {
	for i := 1; i < len(r.Times); i++ {
		if r.Times[i] <= r.Times[i-1] {
			r.sort()
			return
		}
	}
}

func (r *Rows) sort() {
	r.order = r.order[:0]
	for i := range r.Times {
		r.order = append(r.order, int32(i))
	}
	slices.SortFunc(r.order, func(a, b int32) int { return cmp.Compare(r.Times[a], r.Times[b]) })
	if r.spare == nil {
		r.spare = &Rows{Fields: r.Fields}
	}
	sorted := r.spare
	sorted.Reset()
	for _, i := range r.order {
		if last := sorted.Len() - 1; last >= 0 && sorted.Times[last] == r.Times[i] {
			Fill(sorted.Row(last), r.Row(int(i)))
		} else {
			copy(sorted.Add(r.Times[i], r.Partitions[i]), r.Row(int(i)))
		}
	}
	r.Times, sorted.Times = sorted.Times, r.Times
	r.Partitions, sorted.Partitions = sorted.Partitions, r.Partitions
	r.Values, sorted.Values = sorted.Values, r.Values
}

// Fill gives row the fields that it lacks and other has.
func Fill(row, other []point.Value) {
	for field, value := range row {
		if value == point.Missing {
			row[field] = other[field]
		}
	}
}
