package hot

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// Blocks returns the blocks and annexes that touch the selector's time, and the part of the selector that may be read in them. They are
// valid until Release, and only for sums. Their sums leave out the edited meters, which SumOpen adds.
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
	files = append(files, s.annexes.Readers(sel)...)
	edited := s.Catalog().EditedMeters(sel)
	for i := range files {
		files[i] = files[i].SummedWithout(edited)
	}
	return files, sel
}

// OpenFrom returns a lower bound of the open window's times.
func (s *Snapshot) OpenFrom() int64 {
	if s.version == nil {
		return math.MinInt64
	}
	return s.open.Oldest()
}

// SumsOpen reports whether SumOpen may add any point.
func (s *Snapshot) SumsOpen(sel point.Selector) bool {
	if sel.To > s.OpenFrom() {
		return true
	}
	sel.From = max(sel.From, s.Catalog().Below)
	return len(s.Catalog().EditedMeters(sel)) > 0
}

// SumOpen adds up the selected points that the sums of Blocks leave out. The work is divided into shares, and one call does the share
// with the given index.
func (s *Snapshot) SumOpen(sel point.Selector, share, shares int, into *block.Sums) error {
	if s.version == nil {
		return ErrClosed
	}
	sel.From = max(sel.From, s.version.Catalog.Below)
	edited := s.Catalog().EditedMeters(sel)
	for _, part := range edited[len(edited)*share/shares : len(edited)*(share+1)/shares].Selectors(sel) {
		part.Milestones = false
		if err := block.Each(s.Scan(part), into.AddSeries); err != nil {
			return err
		}
	}
	if sel.From = max(sel.From, s.version.Sealed); sel.From >= sel.To {
		return nil
	}
	return s.open.Sum(sel, edited, share, shares, into)
}

// SumSpans divides the selector's time into the spans that are best added up apart. A sum scans the edited meters over all its time, so
// the time in which many have been corrected gets a span of its own.
func (s *Snapshot) SumSpans(sel point.Selector) []point.Span {
	all := point.Span{From: sel.From, To: sel.To}
	if s.version == nil {
		return []point.Span{all}
	}
	wide := s.Catalog().WidelyCorrected(sel)
	if wide.Empty() {
		return []point.Span{all}
	}
	wide = all.Within(point.AlignDown(wide.From, block.TotalsGrain), point.AlignDown(wide.To-1, block.TotalsGrain)+block.TotalsGrain)
	return append(all.Without([]point.Span{wide}), wide)
}
