package hot

import (
	"errors"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Post applies a posting of late points, and reports whether it has taken effect. A void one changes nothing. An error other than
// ErrClosed means that the entry is malformed.
func (e *Engine) Post(p entry.Posting) (taken bool, err error) {
	if !e.enter() {
		return false, ErrClosed
	}
	defer e.leave()
	file, err := e.AnnexOf(p)
	if err != nil {
		return false, err
	}
	e.shelf.Change(func(c *catalog.Catalog) *catalog.Catalog {
		var next *catalog.Catalog
		if next, err = c.Post(file.Annex, p.After, e.window.Floor()); err != nil {
			return c
		}
		e.annexes.Receive(file)
		return next
	})
	if errors.Is(err, catalog.ErrOvertaken) {
		return false, nil
	}
	return err == nil, err
}

// AnnexOf returns the annex that a posting adds if it takes effect. That lies in memory, and needs no release.
func (e *Engine) AnnexOf(p entry.Posting) (*annex.File, error) {
	return annex.Of(p, e.cfg.Shared.cache)
}

// PostedBy returns the whole points of a posting, whether or not it takes effect.
func (e *Engine) PostedBy(p entry.Posting) (*batch.Points, error) {
	file, err := e.AnnexOf(p)
	if err != nil {
		return nil, err
	}
	points := &batch.Points{Fields: max(e.cfg.Fields, file.Fields())}
	values := make([]point.Value, points.Fields)
	return points, file.Each(points.Fields, func(series *point.Series, _ point.Version) error {
		for row, time := range series.Times {
			for field := range values {
				values[field] = series.Values[field][row]
			}
			points.Add(series.Partition, series.Meter, time, values)
		}
		return nil
	})
}

// MergeFreshAnnexes and MergeOlderAnnexes are background work like Maintain, on the two kinds of merges.
func (e *Engine) MergeFreshAnnexes() (worked bool, err error) { return e.mergeAnnexes(annex.Fresh) }

// MergeOlderAnnexes is described with MergeFreshAnnexes.
func (e *Engine) MergeOlderAnnexes() (worked bool, err error) { return e.mergeAnnexes(annex.Older) }

func (e *Engine) mergeAnnexes(kind annex.MergeKind) (worked bool, err error) {
	return e.work(func() (bool, error) { return e.annexes.Merge(kind, e.Editor()) })
}

// Backlogged reports whether so many annexes wait for a merge that no more should be posted.
func (e *Engine) Backlogged() bool { return e.annexes.Backlogged(e.Catalog()) }

// Floor returns a time such that the snapshot has every point that is, or ever will be, posted below it. A point that came on time
// counts as posted at its timestamp.
func (s *Snapshot) Floor() int64 { return s.floor }

// CompareLate judges late points by the rules of Apply, as annex.Closed.Compare says. The snapshot must lack no block.
func (s *Snapshot) CompareLate(points annex.Batch) (*entry.Posting, error) {
	if s.version == nil {
		return nil, ErrClosed
	}
	return s.closed().Compare(points)
}

func (s *Snapshot) closed() annex.Closed {
	v := s.version
	onTime := []annex.Source{{From: max(v.Sealed, s.open.Oldest()), To: math.MaxInt64, Scan: s.open.Scan}}
	for _, b := range v.Closed {
		onTime = append(onTime, annex.SourceOf(b.Reader))
	}
	return annex.Closed{Catalog: v.Catalog, Floor: s.floor, Fields: s.Fields(), OnTime: onTime, Annexes: s.annexes, SilentFrom: s.engine.silentFrom}
}

// silentFrom is the window's SilentFrom, and reports false if the engine is closed.
func (e *Engine) silentFrom(points *batch.Points, times []int64) bool {
	if !e.enter() {
		return false
	}
	defer e.leave()
	return e.window.SilentFrom(points, times)
}

// Recognize compares the salvaged points whose outcome is TooOld with all of hot time, and stores none. An outcome becomes Repeat if the
// snapshot has all the point's values or an edit has superseded them, and Conflict if the snapshot has another value in some field. The
// others stay TooOld. The snapshot must lack no block.
func (s *Snapshot) Recognize(points *batch.Points, version point.Version, outcomes []point.Outcome, job *admit.Job) error {
	if s.version == nil {
		return ErrClosed
	}
	if !slices.Contains(outcomes, point.TooOld) {
		return nil
	}
	// Nothing is posted, so time that is shut or still open can be compared too.
	all, found := s.closed(), make([]point.Outcome, len(outcomes))
	all.Catalog, all.Floor = &catalog.Catalog{Below: all.Catalog.Below, Edited: all.Catalog.Edited}, slices.Max(points.Times)+1
	origins := slices.Repeat([]annex.Origin{{Version: version, Salvaged: true}}, len(outcomes))
	_, err := all.Compare(annex.Batch{Points: points, Origins: origins, Outcomes: found, Job: job})
	for i := 0; err == nil && i < len(found); i++ {
		if outcomes[i] == point.TooOld && (found[i] == point.Repeat || found[i] == point.Conflict) {
			outcomes[i] = found[i]
		}
	}
	return err
}

// Changes returns the selected points that were posted in a span, in order of meter and timestamp. Each piece has three more columns
// after the fields: the posted time in units of catalog.PostedUnit, and the version's halves. Those are Missing for a point that came on
// time, and lateOnly leaves such points out. If a point was posted several times, its earlier versions may be left out. The span must not
// begin in cold time.
func (s *Snapshot) Changes(sel point.Selector, posted point.Span, lateOnly bool) point.Cursor[point.Series] {
	if s.version == nil {
		return &heldCursor{}
	}
	sel = s.withFields(sel)
	sel.Newest, sel.During = false, nil
	if lateOnly {
		return s.hold(s.annexes.LateChanges(sel, posted, s.Catalog().Erasures))
	}
	onTime := sel
	onTime.From, onTime.To = max(sel.From, posted.From), min(sel.To, posted.To)
	return s.hold(s.annexes.Changes(sel, posted, s.Catalog().Erasures, s.withoutErased(onTime, new(annex.Version))))
}

// ScanPosted returns, in the form of Changes, at least the selected rows that annexes have got since the floor was at some time.
func (s *Snapshot) ScanPosted(sel point.Selector, since int64) point.Cursor[point.Series] {
	if s.version == nil {
		return &heldCursor{}
	}
	return s.hold(s.annexes.Changes(s.withFields(sel), point.Span{From: since, To: math.MaxInt64}, s.Catalog().Erasures, block.Merge[point.Series]()))
}

// History yields the changes that annexes have of the selected meters, erased ones included. It may give those of other times too, and is
// valid until Release.
func (s *Snapshot) History(sel point.Selector) trail.Cursor {
	if s.version == nil {
		return trail.Failing(ErrClosed)
	}
	return s.annexes.History(sel)
}

// CountLate returns how many of the points stamped in [from, to) are in annexes alone.
func (s *Snapshot) CountLate(from, to int64, job *admit.Job) (int64, error) {
	if s.version == nil {
		return 0, ErrClosed
	}
	return s.annexes.CountNew(from, to, job.Yield)
}
