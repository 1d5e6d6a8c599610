package catalog

import (
	"slices"
	"sort"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Claim closes some ids and time to the open window, so that postings can have points there that are not below the floor.
type Claim struct {
	Start string `json:"start"`
	End   string `json:"end"`
	From  int64  `json:"from"`
	To    int64  `json:"to"`
	// Replaces is set if postings may change values there. The files' totals are then wrong for those ids.
	Replaces bool `json:"replaces,omitempty"`
}

// Keys returns the claim's ids.
func (c Claim) Keys() point.KeyRange { return point.KeyRange{Start: c.Start, End: c.End} }

// Span returns the claim's time.
func (c Claim) Span() point.Span { return point.Span{From: c.From, To: c.To} }

// with returns the least claim that covers both.
func (c Claim) with(other Claim) Claim {
	return Claim{min(c.Start, other.Start), max(c.End, other.End), min(c.From, other.From), max(c.To, other.To), c.Replaces || other.Replaces}
}

// Claims are in order of id, and no id is in two of them.
type Claims []Claim

// MaxClaims is how many claims a catalog keeps apart. One that covers too much costs time, and changes no outcome or answer.
const MaxClaims = 4096

// Of returns the claim of a meter, or one with no time.
func (all Claims) Of(meter []byte) Claim {
	if i := sort.Search(len(all), func(i int) bool { return all[i].End > string(meter) }); i < len(all) && all[i].Start <= string(meter) {
		return all[i]
	}
	return Claim{}
}

// JoinClaims returns at most MaxClaims that cover all the given ones. It reuses the slice.
func JoinClaims(claims []Claim) Claims {
	slices.SortFunc(claims, func(a, b Claim) int { return strings.Compare(a.Start, b.Start) })
	claims = joinNeighbours(claims, func(a, b Claim) bool { return b.Start < a.End })
	// Ids that share a longer prefix are likely to have fewer others between them.
	for shared, spare := point.MaxMeterLen, len(claims)-MaxClaims; spare > 0; shared-- {
		claims = joinNeighbours(claims, func(a, b Claim) bool {
			near := spare > 0 && len(b.Start) >= shared && strings.HasPrefix(a.End, b.Start[:shared])
			if near {
				spare--
			}
			return near
		})
	}
	return claims
}

func joinNeighbours(claims []Claim, joins func(a, b Claim) bool) []Claim {
	joined := claims[:0]
	for _, claim := range claims {
		if last := len(joined) - 1; last >= 0 && joins(joined[last], claim) {
			joined[last] = joined[last].with(claim)
		} else {
			joined = append(joined, claim)
		}
	}
	return joined
}

func (c *Edited) claim(e *Edit) {
	c.Claims, c.LastEdit = JoinClaims(slices.Concat(c.Claims, e.Claims)), max(c.LastEdit, e.Number)
	for _, claim := range e.Claims {
		c.EditedUntil = max(c.EditedUntil, claim.To)
	}
}

// EditedMeters returns those of a range of ids that may have hidden or replaced rows in the selector's time.
func (c *Edited) EditedMeters(sel point.Selector) point.KeyRanges {
	var ranges []point.KeyRange
	for e := range c.Erasures.Touching(sel) {
		ranges = append(ranges, point.MeterRange(e.Meter))
	}
	for _, claim := range c.Claims {
		if claim.Replaces && !claim.Span().Within(sel.From, sel.To).Empty() && claim.Keys().Overlaps(sel.Keys) {
			ranges = append(ranges, claim.Keys())
		}
	}
	return point.JoinRanges(ranges).Within(sel.Keys)
}

// WidelyCorrected returns the least span that has all the selected time in which whole ranges of the selected ids may have replaced rows.
func (c *Edited) WidelyCorrected(sel point.Selector) point.Span {
	wide := point.Span{From: sel.To, To: sel.From}
	for _, claim := range c.Claims {
		if span := claim.Span().Within(sel.From, sel.To); claim.Replaces && !span.Empty() && claim.Keys().Overlaps(sel.Keys) && !claim.Keys().IsMeter() {
			wide = point.Span{From: min(wide.From, span.From), To: max(wide.To, span.To)}
		}
	}
	return wide
}
