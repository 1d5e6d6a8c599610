package point

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// Contains reports whether a time lies in the span.
func (s Span) Contains(t int64) bool { return s.From <= t && t < s.To }

// Within returns the part of the span that lies in [from, to), which may be empty.
func (s Span) Within(from, to int64) Span { return Span{max(s.From, from), min(s.To, to)} }

// Empty reports whether the span has no time.
func (s Span) Empty() bool { return s.From >= s.To }

// JoinSpans returns the same time as spans that are in order, apart and not empty. It reuses the slice.
func JoinSpans(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range slices.DeleteFunc(spans, Span.Empty) {
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// WholeBuckets returns the buckets of some width that lie wholly within joined spans.
func WholeBuckets(spans []Span, bucket int64) (whole []Span) {
	for _, s := range spans {
		if inner := (Span{AlignDown(s.From+bucket-1, bucket), AlignDown(s.To, bucket)}); !inner.Empty() {
			whole = append(whole, inner)
		}
	}
	return whole
}

// Without returns the parts of the span that lie in none of some joined spans.
func (s Span) Without(holes []Span) (rest []Span) {
	for _, hole := range holes {
		rest, s.From = append(rest, s.Within(s.From, hole.From)), max(s.From, hole.To)
	}
	return slices.DeleteFunc(append(rest, s), Span.Empty)
}

// MeterRange returns the range that has one id.
func MeterRange(meter string) KeyRange { return KeyRange{meter, meter + "\x00"} }

// IsMeter reports whether Start is the range's only id.
func (r KeyRange) IsMeter() bool { return r == MeterRange(r.Start) }

// KeyRanges is a set of ids. Its ranges are in order and disjoint, and each has an End.
type KeyRanges []KeyRange

// JoinRanges returns the set of the ids in some ranges, each of which has an End. It reuses the slice.
func JoinRanges(ranges []KeyRange) KeyRanges {
	slices.SortFunc(ranges, func(a, b KeyRange) int { return strings.Compare(a.Start, b.Start) })
	joined := ranges[:0]
	for _, r := range ranges {
		if last := len(joined) - 1; last >= 0 && r.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, r.End)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// Contains reports whether the meter is in the set.
func (k KeyRanges) Contains(meter []byte) bool {
	i := sort.Search(len(k), func(i int) bool { return k[i].End > string(meter) })
	return i < len(k) && k[i].Start <= string(meter)
}

// Within returns the part of the set that lies in a range.
func (k KeyRanges) Within(keys KeyRange) (part KeyRanges) {
	first := sort.Search(len(k), func(i int) bool { return k[i].End > keys.Start })
	for _, r := range k[first:] {
		if !r.Overlaps(keys) {
			break
		}
		part = append(part, KeyRange{max(r.Start, keys.Start), min(r.End, cmp.Or(keys.End, r.End))})
	}
	return part
}

// Without returns the parts of the range that lie outside a set.
func (r KeyRange) Without(holes KeyRanges) (rest []KeyRange) {
	for _, hole := range holes.Within(r) {
		if r.Start < hole.Start {
			rest = append(rest, KeyRange{r.Start, hole.Start})
		}
		r.Start = hole.End
	}
	if r.End == "" || r.Start < r.End {
		rest = append(rest, r)
	}
	return rest
}

// Selectors returns selectors like sel that between them choose each id of the set once, in no order.
func (k KeyRanges) Selectors(sel Selector) (all []Selector) {
	sel.Meters = nil
	listed := sel
	for _, sel.Keys = range k {
		if sel.Keys.IsMeter() {
			listed.Meters = append(listed.Meters, sel.Keys.Start)
		} else {
			all = append(all, sel)
		}
	}
	if len(listed.Meters) > 0 {
		all = append(all, listed)
	}
	return all
}
