package hot

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// Blocks returns the blocks and annexes that touch the selector's time, and what of the selector may be read in them. They are
// valid until Release.
func (s *Snapshot) Blocks(sel point.Selector) (files []*block.Reader[point.Series], _ point.Selector) {
	if s.version == nil {
		return nil, sel
	}
	sel.From = max(sel.From, s.version.Catalog.Below)
	for _, b := range slices.Concat(s.version.Closed, s.open.Blocks()) {
		if info := b.Info(); info.From < sel.To && info.To > sel.From {
			files = append(files, b.Reader)
		}
	}
	return append(files, s.annexes.Readers(sel)...), sel
}

// OpenFrom returns a lower bound of the times that SumOpen may add.
func (s *Snapshot) OpenFrom() int64 {
	if s.version == nil {
		return math.MinInt64
	}
	return s.open.Oldest()
}

// SumOpen adds one of so many shares of the selected points that are in none of Blocks.
func (s *Snapshot) SumOpen(sel point.Selector, share, shares int, into *block.Sums) error {
	if s.version == nil {
		return ErrClosed
	}
	sel.From = max(sel.From, s.version.Catalog.Below)
	if sel.From = max(sel.From, s.version.Sealed); sel.From >= sel.To {
		return nil
	}
	return s.open.Sum(sel, share, shares, into)
}
