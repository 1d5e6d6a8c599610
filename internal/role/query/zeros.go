package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// firstZeros finds each field's first zero in a cold bucket that several groups share, so that the folded row is like one
// of block.WholeRests. Groups count in the order in which they first owned the meter in that bucket. A nil *firstZeros does
// nothing.
type firstZeros struct {
	partitions []*timeline.Partition
	start      int64 // of the bucket
	// fields has, for each field, the first zero of each run of rows.
	fields [][]groupZero
}

type groupZero struct {
	group timeline.GroupID
	value point.Value
}

func (z *firstZeros) begin(start int64) {
	for f := 0; z != nil && f < len(z.fields); f++ {
		z.start, z.fields[f] = start, z.fields[f][:0]
	}
}

// add looks at a group's rows from index from up to to. Each group's rows must come in order.
func (z *firstZeros) add(group timeline.GroupID, r *Rows, from, to int) {
	for f := 0; z != nil && f < len(z.fields); f++ {
		var values []point.Value
		if r.Raw() {
			values = r.Values[f][from:to]
		} else {
			values = slices.Concat(r.Fields[f].Min[from:to], r.Fields[f].Max[from:to])
		}
		if i := slices.IndexFunc(values, point.Value.IsZero); i >= 0 {
			z.fields[f] = append(z.fields[f], groupZero{group, values[i]})
		}
	}
}

func (z *firstZeros) firstOwned(group timeline.GroupID, meter []byte) int64 {
	first := int64(math.MaxInt64)
	for _, p := range z.partitions {
		if p.Group == group && p.Until > z.start && p.Keys.Contains(meter) {
			first = min(first, p.From)
		}
	}
	return first
}

// setExtremes puts the first zeros in the place of the row's extremes that are zero.
func (z *firstZeros) setExtremes(row *Rows) {
	for f := 0; z != nil && f < len(z.fields); f++ {
		zeros := z.fields[f]
		if len(zeros) == 0 {
			continue
		}
		first := zeros[0]
		if slices.ContainsFunc(zeros, func(other groupZero) bool { return other.value != first.value }) {
			first = slices.MinFunc(zeros, func(a, b groupZero) int {
				return cmp.Compare(z.firstOwned(a.group, row.Meter), z.firstOwned(b.group, row.Meter))
			})
		}
		for _, extreme := range []*point.Value{&row.Fields[f].Min[0], &row.Fields[f].Max[0]} {
			if extreme.IsZero() {
				*extreme = first.value
			}
		}
	}
}
