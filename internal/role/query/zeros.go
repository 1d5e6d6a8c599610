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
	partitions   []*timeline.Partition
	start, width int64 // of the bucket
	// fields has, for each field, the first zero of each run of rows.
	fields [][]groupZero
	// guessed is set once the groups' order has not settled which zero came first.
	guessed bool
}

// GuessedAZero reports whether an extreme so far may be the wrong one of 0 and -0, since its meter left a group and came back within a
// cold bucket, or the schemes of that time are folded.
func (a *Answer) GuessedAZero() bool { return a.zeros != nil && a.zeros.guessed }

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

// ownedInTurn reports whether each group is known to have owned the meter for one unbroken part of the bucket.
func (z *firstZeros) ownedInTurn(meter []byte) bool {
	var stays []*timeline.Partition
	for _, p := range z.partitions {
		if p.Until > z.start && p.From < z.start+z.width && p.Keys.Contains(meter) {
			stays = append(stays, p)
		}
	}
	slices.SortFunc(stays, func(a, b *timeline.Partition) int { return cmp.Compare(a.From, b.From) })
	var groups []timeline.GroupID
	for _, p := range stays {
		if folded := p.ID == 0; folded {
			return false
		}
		groups = append(groups, p.Group)
	}
	groups = slices.Compact(groups)
	return len(groups) == len(slices.Compact(slices.Sorted(slices.Values(groups))))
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
			z.guessed = z.guessed || !z.ownedInTurn(row.Meter)
		}
		for _, extreme := range []*point.Value{&row.Fields[f].Min[0], &row.Fields[f].Max[0]} {
			if extreme.IsZero() {
				*extreme = first.value
			}
		}
	}
}
