package hot

import (
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// Erased points stay in their files until their time goes cold. Every scan but ScanOnTime leaves them out here.

// withoutErased is scan, less the hidden points.
func (s *Snapshot) withoutErased(sel point.Selector, annexes *annex.Version) point.Cursor[point.Series] {
	return hideErased(s, s.scan(sel, annexes), sel, annexes, func(c point.Cursor[point.Series]) point.Cursor[point.Series] { return c })
}

// hideErased returns a cursor of stored rows without the hidden ones. It reads a meter that has an erasure again, and converts its rows.
func hideErased[T block.Piece](s *Snapshot, stored point.Cursor[T], sel point.Selector, annexes *annex.Version, convert func(point.Cursor[point.Series]) point.Cursor[T]) point.Cursor[T] {
	c := s.Catalog()
	if c == nil {
		return stored
	}
	if sel.From = max(sel.From, c.Below); !c.Erasures.Touch(sel) {
		return stored
	}
	sel, s = s.withFields(sel), s.share()
	erased := func(meter []byte) bool { return c.Erasures.Of(meter).Overlap(sel.From, sel.To) }
	return &sharingCursor[T]{block.Substitute(stored, sel, erased, func(meter string) point.Cursor[T] {
		own := sel
		own.Meters = []string{meter}
		return convert(annexes.JoinUnerased(own, c.Erasures, block.ScanAround(sel, meter, c.Hidden([]byte(meter), 0), s.ScanOnTime)))
	}), s}
}

// share returns a Snapshot of the same moment, which needs its own Release.
func (s *Snapshot) share() *Snapshot {
	s.open.Retain()
	s.annexes.Retain()
	s.version.Retain()
	return new(*s)
}

// sharingCursor releases a snapshot when it is closed.
type sharingCursor[T any] struct {
	point.Cursor[T]
	snapshot *Snapshot
}

func (c *sharingCursor[T]) Close() {
	c.Cursor.Close()
	c.snapshot.Release()
}

// CountHidden returns how many of the stored points that are stamped in [from, to) are erased.
func (s *Snapshot) CountHidden(from, to int64, job *admit.Job) (hidden int64, _ error) {
	if s.version == nil {
		return 0, ErrClosed
	}
	var meters []string
	for e := range s.Catalog().Erasures.Touching(point.Selector{From: from, To: to}) {
		meters = append(meters, e.Meter)
	}
	if meters == nil {
		return 0, nil
	}
	count := func(rows point.Cursor[point.Series], sign int64) error {
		return block.Each(rows, func(series *point.Series) error {
			hidden += sign * int64(len(series.Times))
			job.Yield()
			return nil
		})
	}
	sel := point.Selector{Meters: slices.Compact(meters), From: from, To: to, Skip: point.AllFields}
	err := errors.Join(count(s.scan(sel, s.annexes), 1), count(s.Scan(sel), -1))
	return hidden, err
}

// Claims returns the claims that the group must add before it can post some points of a version.
func (e *Engine) Claims(points *batch.Points, version point.Version) catalog.Claims {
	return annex.Closed{Catalog: e.Catalog(), Floor: e.Floor()}.Claims(points, version)
}
