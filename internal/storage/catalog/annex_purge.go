package catalog

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Erased values mostly go with their annex. But a row that is stamped ahead keeps its own annex and all later ones, so those are written again.

// Purged says that an annex has zeros for the values of the rows before Below that a delete up to Edit hides.
type Purged struct {
	Edit  uint64 `json:"edit"`
	Below int64  `json:"below"`
}

// With returns what covers both.
func (p Purged) With(other Purged) Purged {
	return Purged{max(p.Edit, other.Edit), max(p.Below, other.Below)}
}

// Clears reports whether that holds for a row of some time and rank, given the erasures of its meter.
func (p Purged) Clears(erasures Erasures, time int64, rank uint64) bool {
	return time < p.Below && slices.ContainsFunc(erasures, func(e Erasure) bool { return rank < e.Edit && e.Edit <= p.Edit && e.Span().Contains(time) })
}

// mayHold reports whether an annex may have values that an erasure hides.
func (c *Edited) mayHold(a Annex, e Erasure) bool {
	return a.overlaps(e.From, e.To) && c.mayPredate(a, e) && (e.Edit > a.Purged.Edit || e.To > a.Purged.Below)
}

// AnnexToPurge returns the index of an annex that has outlasted one of its erasures by more than a period of postings, or -1.
func (c *Catalog) AnnexToPurge(period int64) int {
	return slices.IndexFunc(c.Annexes, func(a Annex) bool {
		return c.Format >= cluster.Format4 && a.FirstDate+period < c.Below &&
			slices.ContainsFunc(c.Erasures.Terms(), func(e Erasure) bool { return max(e.To, e.Posted+period) < c.Below && c.mayHold(a, e) })
	})
}
