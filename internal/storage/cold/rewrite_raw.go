package cold

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A cluster that keeps raw points in the cold tier judges each imported point by itself, as the hot tier does. The segment's summaries
// are then computed again from the resulting points.

// OtherValueCause is why an import's point is refused if it is stored with another value.
const OtherValueCause = "the meter already has another value at that timestamp; only a replace changes it"

// revisedPoints returns the selected old points that are not erased, with the new ones.
func (r *revision) revisedPoints(l *objstore.Labour, sel point.Selector, found *outcome) point.Cursor[block.Columns] {
	old := &sieve{source: scanWindows(l, r.old, sel, r.keeper.scanRaw), holes: r.erased, drop: func(_ []byte, times []int64) {
		found.Gained, found.Changed = found.Gained-int64(len(times)), true
	}}
	return &overlay{old: reading{source: old}, fresh: reading{source: r.newPoints(l, found)}, replace: r.piece.Replace != 0, outcome: found}
}

// scanRaw returns the selected points of some segments of one window, erased ones included.
func (k *Keeper) scanRaw(l *objstore.Labour, window []segment, sel point.Selector, ahead block.ReadAhead) point.Cursor[block.Columns] {
	return objstore.Yielding(&windowCursor[block.Columns]{later: window, open: func(s segment) (point.Cursor[block.Columns], error) {
		r, err := objstore.OpenFile[point.Series](l.ReaderOf(s), s, k.tier.pages)
		if err != nil {
			return nil, err
		}
		return block.AsColumns(r).WithReadAhead(ahead).Scan(sel), nil
	}}, l.Job)
}

// reading is a place among the rows of a cursor.
type reading struct {
	source point.Cursor[block.Columns]
	piece  *block.Columns // nil at the end
	at     int
	begun  bool
	taken  block.Columns
}

// fill makes sure that the reading is at a row, or at the end. It reports whether it has moved to another piece.
func (r *reading) fill() (moved bool, err error) {
	for ; err == nil && (!r.begun || r.piece != nil && r.at == len(r.piece.Times)); r.begun, r.at, moved = true, 0, true {
		r.piece, err = r.source.Next()
	}
	return moved, err
}

// times returns the timestamps of the piece's remaining rows.
func (r *reading) times() []int64 { return r.piece.Times[r.at:] }

// before returns how many of the piece's remaining rows are earlier than a time.
func (r *reading) before(time int64) int {
	n, _ := slices.BinarySearch(r.times(), time)
	return n
}

// take returns the next rows of the piece.
func (r *reading) take(rows int) *block.Columns {
	r.taken.Meter, r.taken.Partition = r.piece.Meter, r.piece.Partition
	r.taken.View(&r.piece.Points, r.at, r.at+rows)
	r.at += rows
	return &r.taken
}

// ahead returns how many of the piece's rows come before the place of another reading.
func (r *reading) ahead(other *reading) int {
	switch {
	case r.piece == nil:
		return 0
	case other.piece == nil || bytes.Compare(r.piece.Meter, other.piece.Meter) < 0:
		return len(r.times())
	case bytes.Equal(r.piece.Meter, other.piece.Meter):
		return r.before(other.times()[0])
	}
	return 0
}

// sieve yields the points of a cursor that lie in none of their meter's holes, and tells drop of the others.
type sieve struct {
	source point.Cursor[block.Columns]
	holes  func(meter []byte) []point.Span
	drop   func(meter []byte, times []int64)

	rows  reading
	ahead []point.Span // the holes that the piece has yet to pass
}

// Next implements point.Cursor.
func (s *sieve) Next() (*block.Columns, error) {
	for s.rows.source = s.source; ; s.ahead = s.ahead[1:] {
		moved, err := s.rows.fill()
		if s.rows.piece == nil || err != nil {
			return nil, err
		} else if moved {
			s.ahead = s.holes(s.rows.piece.Meter)
		}
		if len(s.ahead) == 0 {
			return s.rows.take(len(s.rows.times())), nil
		} else if clear := s.rows.before(s.ahead[0].From); clear > 0 {
			return s.rows.take(clear), nil
		}
		if gone := s.rows.take(s.rows.before(s.ahead[0].To)); len(gone.Times) > 0 {
			s.drop(gone.Meter, gone.Times)
		}
	}
}

// Close implements point.Cursor.
func (s *sieve) Close() { s.source.Close() }

// overlay yields old points and new ones together, and counts what becomes of the new.
type overlay struct {
	old, fresh reading
	replace    bool
	*outcome

	series point.Series
	joined block.Columns
}

// Next implements point.Cursor.
func (o *overlay) Next() (*block.Columns, error) {
	for _, r := range []*reading{&o.old, &o.fresh} {
		if _, err := r.fill(); err != nil {
			return nil, err
		}
	}
	if rows := o.old.ahead(&o.fresh); rows > 0 {
		o.changes.note(o.old.piece.Meter, o.old.times()[:rows], false)
		return o.old.take(rows), nil
	}
	if rows := o.fresh.ahead(&o.old); rows > 0 {
		o.Accepted, o.Gained, o.Changed = o.Accepted+int64(rows), o.Gained+int64(rows), true
		o.changes.note(o.fresh.piece.Meter, o.fresh.times()[:rows], true)
		added := o.fresh.take(rows)
		o.recordPoints(new(block.Columns), added)
		return added, nil
	}
	if o.old.piece == nil {
		return nil, nil
	}
	rows := 1
	for a, b := o.old.times(), o.fresh.times(); rows < min(len(a), len(b)) && a[rows] == b[rows]; {
		rows++
	}
	return o.join(o.old.take(rows), o.fresh.take(rows)), nil
}

// recordPoints tells record of the points that a replace offers. Unless the old ones have no field, they have the same timestamps.
func (o *overlay) recordPoints(old, fresh *block.Columns) {
	for row := 0; o.record != nil && row < len(fresh.Times); row++ {
		change := &trail.Change{Position: trail.Position{Meter: string(fresh.Meter), Time: fresh.Times[row]}}
		for field := range fresh.Fields.All() {
			if given := valueOf(fresh, field, row); given != point.Missing {
				change.AddValue(field, valueOf(old, field, row), given)
			}
		}
		o.record(change)
	}
}

// join combines old and new points that have the same timestamps, and counts each new one as accepted or refused.
func (o *overlay) join(old, fresh *block.Columns) *block.Columns {
	o.recordPoints(old, fresh)
	fields, s := old.Fields|fresh.Fields, &o.series
	s.Times, s.Values = old.Times, column.Resized(s.Values, fields.Len())
	for i := range s.Values {
		s.Values[i] = column.Resized(s.Values[i], len(s.Times))
	}
	for row := range s.Times {
		refused := false
		for field := range (old.Fields & fresh.Fields).All() {
			had, given := valueOf(old, field, row), valueOf(fresh, field, row)
			refused = refused || !o.replace && had != given && had != point.Missing && given != point.Missing
		}
		i, changed := 0, false
		for field := range fields.All() {
			value := valueOf(old, field, row)
			if given := valueOf(fresh, field, row); !refused && given != point.Missing && given != value {
				value, changed, o.Changed = given, true, true
			}
			s.Values[i][row], i = value, i+1
		}
		o.changes.note(old.Meter, s.Times[row:row+1], changed)
		if refused {
			o.refusals.RefuseAt(old.Meter, s.Times[row:row+1], point.Conflict, OtherValueCause)
		} else {
			o.Accepted++
		}
	}
	o.joined.SetSeries(s)
	o.joined.Meter, o.joined.Partition, o.joined.Fields = old.Meter, old.Partition, fields
	return &o.joined
}

func valueOf(points *block.Columns, field, row int) point.Value {
	if !points.Fields.Has(field) {
		return point.Missing
	}
	return points.Columns[(points.Fields & point.FirstFields(field)).Len()].At(row)
}

// Close implements point.Cursor.
func (o *overlay) Close() {
	o.old.source.Close()
	o.fresh.source.Close()
}
