package cold

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// An import's cost should depend on its points, and not on how they are cut into files and pieces. So new time gets a window of its own,
// new ids get a segment beside the old ones, and a window that is filled a day at a time is divided first. Merges wait until imports have
// stopped changing their time.

const (
	// minBesideRows is how many summaries a segment needs before new ids go beside it. Fewer cost less to copy than a file costs.
	minBesideRows = 1 << 18
	// maxDividedRows bounds a window that is divided, since that is one upload.
	maxDividedRows = 1 << 28
)

// A step is the next thing to do for a piece. Its revision has no staged points if there is nothing.
type step struct {
	revision
	// expired is set if the staged points can no longer be stored.
	expired bool
	// divide, if set, is a window that is to be divided before anything else.
	divide []segment
	// left has the ids and times that remain afterwards. The last comes next.
	left []point.Selector
}

// nextStep plans the step for the earliest of the piece's points within a selector. After an error, the step's old segment may be the
// cause.
func (im *Importer) nextStep(l *objstore.Labour, p *Piece, sel point.Selector) (s step, err error) {
	k := im.keeper
	s.revision = revision{keeper: k, catalog: k.catalog, piece: p}
	survey := func() bool {
		s.staged, err = strip.Survey(p.Parts, sel, l.Job.Yield)
		return s.staged.Points > 0
	}
	if !survey() {
		return s, err
	}
	window := im.windowAt(s.catalog, s.staged)
	end := window[0].To
	if s.expired = s.staged.From < s.catalog.RetainedFrom; s.expired {
		end = s.catalog.RetainedFrom
	}
	s.left = []point.Selector{{Keys: sel.Keys, From: end, To: sel.To}}
	if sel.To, s.window = min(sel.To, end), window[0]; !survey() || s.expired || window[0].Name == "" {
		return s, err
	}
	if inDamagedWindow(s.catalog, window[0]) {
		return s, fmt.Errorf("%w in the time of these points, so it takes none until that is mended", objstore.ErrDamaged)
	}
	old := window[slices.IndexFunc(window, func(old segment) bool { return old.Keys().Contains([]byte(s.staged.Keys.Start)) })]
	s.old, s.window = []segment{old}, boundsOf(old)
	ofWindow := s.staged
	if old.End != "" {
		s.left = append(s.left, point.Selector{Keys: point.KeyRange{Start: old.End}, From: sel.From, To: sel.To})
		if sel.Keys.End = old.End; !survey() {
			return s, err
		}
	}
	if im.worthDividing(window, ofWindow) {
		// A repeat needs no rewrite at all.
		found, err := s.compareIn(l, k.wholeBuckets(s.staged))
		if found.Changed {
			s.divide = window
		}
		return s, err
	}
	err = s.goBeside(l)
	return s, err
}

// windowAt returns the window that holds the earliest of some points. If there is none, it returns the bounds of a new one, with no Name.
// Those are multiples of a handover's width where the neighbours allow, and lie within one width of the last level of merge.
func (im *Importer) windowAt(c *catalog.Catalog, points strip.Bounds) []segment {
	narrow, wide := im.keeper.ages.widths[0], im.keeper.ages.widest()
	hole := segment{
		From: max(point.AlignDown(points.From, narrow), c.RetainedFrom),
		To:   min(point.AlignDown(points.To-1, narrow)+narrow, point.AlignDown(points.From, wide)+wide, c.Below),
	}
	for _, window := range windowsOf(c.Segments) {
		switch s := window[0]; {
		case s.To <= points.From:
			hole.From = max(hole.From, s.To)
		case s.From > points.From:
			hole.To = min(hole.To, s.From)
		default:
			return window
		}
	}
	return []segment{hole}
}

// goBeside changes the step to add a segment beside the old one, if all the new ids lie above the old rows or all below. The old segment
// then needs no rewrite.
func (s *step) goBeside(l *objstore.Labour) error {
	old, fresh, k := s.old[0], s.staged.Keys, s.keeper
	if old.Rows < k.tier.minBesideRows {
		return nil
	}
	next, err := k.firstMeter(l, old, fresh.Start)
	switch {
	case err != nil || next != "" && next < fresh.End:
		return err
	case next == "":
		old.End, s.window.Start = fresh.Start, fresh.Start
	default:
		if first, err := k.firstMeter(l, old, old.Start); first != next {
			return err
		}
		old.Start, s.window.End = next, next
	}
	s.old, s.narrowed = nil, &old
	return nil
}

// firstMeter returns the first id from start on of which a segment has a row, erased or not, or "".
func (k *Keeper) firstMeter(l *objstore.Labour, s segment, start string) (string, error) {
	sel := selectorOf(s)
	sel.Keys.Start = start
	rows := k.scanAny(l, []segment{s}, sel, l.ReadAhead(objstore.MinReadAhead))
	defer rows.Close()
	piece, err := rows.Next()
	if piece == nil {
		return "", err
	}
	return string(piece.Meter), nil
}

// worthDividing reports whether to divide a window before storing some points. That pays if they cover a small part of its time densely,
// as one of a series of daily files does. It does not pay for a few corrections.
func (im *Importer) worthDividing(window []segment, points strip.Bounds) bool {
	length, has := window[0].To-window[0].From, catalog.UsageOf(window)
	share := length / max(points.To-points.From, im.keeper.ages.widths[0])
	return share >= minFanIn && points.Points*share*minFanIn >= max(has.Points, im.keeper.tier.minBesideRows*minFanIn) &&
		has.Rows <= maxDividedRows
}
