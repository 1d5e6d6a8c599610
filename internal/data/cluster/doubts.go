package cluster

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Some faults leave the cluster unable to tell whether an answer is right. Refusing such reads would stop a live majority, and
// calling them exact would be a guess. So the answer lists its doubts, and nothing waits for them.

// DoubtKind says what may be wrong, and what ends the doubt.
type DoubtKind uint8

const (
	// Unverified points may be short of some that were acknowledged. That ends once the missing nodes are back or replaced.
	Unverified DoubtKind = iota
	// Disputed points may have the wrong one of two values. That ends when an operator chooses.
	Disputed
	// DoubtKinds is the number of kinds.
	DoubtKinds
)

func (k DoubtKind) String() string { return [DoubtKinds]string{"unverified", "disputed"}[k] }

// Doubt is the meters and the times, From up to To, of which the cluster cannot tell whether it has the right points.
type Doubt struct {
	Kind     DoubtKind
	Keys     point.KeyRange
	From, To int64
}

// Within returns the part of the doubt in some ids and times, and reports whether there is any.
func (d Doubt) Within(keys point.KeyRange, from, to int64) (Doubt, bool) {
	d.Keys.Start = max(d.Keys.Start, keys.Start)
	if d.Keys.End == "" || keys.End != "" && keys.End < d.Keys.End {
		d.Keys.End = keys.End
	}
	d.From, d.To = max(d.From, from), min(d.To, to)
	return d, d.From < d.To && (d.Keys.End == "" || d.Keys.Start < d.Keys.End)
}

// Touches reports whether a read may have a point of the doubt.
func (d Doubt) Touches(sel point.Selector) bool {
	return d.From < sel.To && sel.From < d.To && sel.Touches(d.Keys)
}

// with returns the least doubt that covers d and a later one in the order of JoinDoubts.
func (d Doubt) with(later Doubt) Doubt {
	if d.Keys.End != "" && (later.Keys.End == "" || later.Keys.End > d.Keys.End) {
		d.Keys.End = later.Keys.End
	}
	d.From, d.To = min(d.From, later.From), max(d.To, later.To)
	return d
}

// JoinDoubts sorts doubts in place, and makes one of those that have the same kind and ids and whose times meet. While more than
// most are left, it widens neighbours of a kind into one, so the result always covers all that was given.
func JoinDoubts(doubts []Doubt, most int) []Doubt {
	slices.SortFunc(doubts, func(a, b Doubt) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Keys.Start, b.Keys.Start), cmp.Compare(a.Keys.End, b.Keys.End), cmp.Compare(a.From, b.From))
	})
	doubts = joinNeighbours(doubts, func(last, next Doubt, _ int) bool { return last.Keys == next.Keys && next.From <= last.To })
	for len(doubts) > max(most, 2*int(DoubtKinds)) {
		doubts = joinNeighbours(doubts, func(_, _ Doubt, at int) bool { return at%2 == 1 })
	}
	return doubts
}

func joinNeighbours(doubts []Doubt, joins func(last, next Doubt, at int) bool) []Doubt {
	joined := doubts[:0]
	for at, next := range doubts {
		if last := len(joined) - 1; last >= 0 && joined[last].Kind == next.Kind && joins(joined[last], next, at) {
			joined[last] = joined[last].with(next)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// Doubts returns those that the view itself raises about a group's points. A reader cuts them to the group's partitions.
func (v *View) Doubts(timeline.GroupID) []Doubt {
	return append(v.doubtOfOrders(), v.doubtOfOtherSide()...)
}
