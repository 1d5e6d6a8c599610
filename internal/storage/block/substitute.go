package block

import "github.com/veltra-grid/wattshed/internal/data/point"

// Substitute returns the rows of a cursor of some selector, but for the meters that are chosen. It takes all rows of such a meter from
// the cursor that open returns, once the first cursor has come to it. Closing the result closes the cursors.
//
// So the first cursor may use all its hints, which would be wrong for a meter whose rows are hidden afterwards.
func Substitute[T Piece](rows point.Cursor[T], sel point.Selector, chosen func(meter []byte) bool, open func(meter string) point.Cursor[T]) point.Cursor[T] {
	return &substitute[T]{shape: shapeOf[T](), rows: rows, sel: sel, chosen: chosen, open: open}
}

type substitute[T Piece] struct {
	shape  shape[T]
	rows   point.Cursor[T]
	sel    point.Selector
	chosen func(meter []byte) bool
	open   func(meter string) point.Cursor[T]

	meter     string          // the last that was chosen
	own       point.Cursor[T] // its rows, until they end
	passed    int             // the rows that have been passed over since the last piece
	milestone T
}

// passedPerMilestone is how many rows a substitute passes over before it says how far it has come.
const passedPerMilestone = 1 << 12

// Next implements point.Cursor.
func (s *substitute[T]) Next() (*T, error) {
	for {
		if s.own != nil {
			if piece, err := s.nextOwn(); piece != nil || err != nil {
				return piece, err
			}
		}
		piece, err := s.rows.Next()
		if piece == nil || err != nil {
			return nil, err
		}
		switch meter, _, times := s.shape.header(piece); {
		case string(meter) == s.meter:
			s.passed += len(times)
		case !s.chosen(meter):
			s.passed = 0
			return piece, nil
		default:
			s.meter, s.passed = string(meter), s.passed+len(times)
			if s.own = s.open(s.meter); s.passed >= passedPerMilestone {
				if piece, err := s.pause(); piece != nil || err != nil {
					return piece, err
				}
			}
		}
	}
}

// nextOwn returns the next piece of the chosen meter, and closes its cursor at the end.
func (s *substitute[T]) nextOwn() (*T, error) {
	piece, err := s.own.Next()
	if piece != nil || err != nil {
		s.passed = 0
	} else {
		s.own.Close()
		s.own = nil
	}
	return piece, err
}

// pause comes before the first row of a chosen meter. It returns a milestone if the selector allows one.
func (s *substitute[T]) pause() (*T, error) {
	switch s.passed = 0; {
	case s.sel.Milestones:
		return asMilestone(&s.milestone, []byte(s.meter), 0, s.sel.Fields), nil
	case s.sel.Stopped != nil:
		return nil, s.sel.Stopped()
	}
	return nil, nil
}

// Close implements point.Cursor.
func (s *substitute[T]) Close() {
	if s.rows.Close(); s.own != nil {
		s.own.Close()
		s.own = nil
	}
}

// ScanAround returns one meter's selected rows outside some joined spans, by a scan of each stretch between those.
func ScanAround[T Piece](sel point.Selector, meter string, holes []point.Span, scan func(point.Selector) point.Cursor[T]) point.Cursor[T] {
	var cursors []point.Cursor[T]
	for _, span := range (point.Span{From: sel.From, To: sel.To}).Without(holes) {
		sel.Meters, sel.From, sel.To, sel.Milestones = []string{meter}, span.From, span.To, false
		cursors = append(cursors, scan(sel))
	}
	return Merge(cursors...)
}
