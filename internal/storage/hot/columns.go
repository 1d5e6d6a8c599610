package hot

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// ScanColumns is Scan with the points as columns of integers, which for sealed time costs about half as much. The selector must
// not have Newest. The cursor is valid only until Release.
func (s *Snapshot) ScanColumns(sel point.Selector) point.Cursor[block.Columns] {
	v := s.version
	if v == nil {
		return block.ColumnsOf(s.Scan(sel))
	}
	sel = s.withFields(sel)
	sel.From = max(sel.From, v.Catalog.Below)
	// An annex's row is the whole point. Of rows with one timestamp, a merge gives that of its first cursor first.
	var cursors []point.Cursor[block.Columns]
	for _, late := range s.annexes.Readers(sel) {
		cursors = append(cursors, block.AsColumns(late).Scan(sel))
	}
	for _, b := range v.Closed {
		if info := b.Info(); info.From < sel.To && info.To > sel.From {
			cursors = append(cursors, block.AsColumns(b.Reader).Scan(sel))
		}
	}
	if open := sel; sel.To > max(v.Sealed, sel.From) {
		open.Milestones = false
		cursors = append(cursors, s.open.ScanColumnsApart(open)...)
	}
	return hideErased(s, &withoutRepeats{Cursor: block.Merge(cursors...)}, sel, s.annexes, block.ColumnsOf)
}

// withoutRepeats keeps the first of the rows that have one meter and timestamp. A merge gives those in separate pieces.
type withoutRepeats struct {
	point.Cursor[block.Columns]
	meter []byte
	last  int64
	rest  block.Columns
}

func (c *withoutRepeats) Next() (*block.Columns, error) {
	for {
		piece, err := c.Cursor.Next()
		if piece == nil || piece.Times[0] == point.Milestone {
			return piece, err
		}
		repeats := piece.Times[0] == c.last && bytes.Equal(piece.Meter, c.meter)
		c.meter, c.last = append(c.meter[:0], piece.Meter...), piece.Times[len(piece.Times)-1]
		switch {
		case !repeats:
			return piece, nil
		case len(piece.Times) > 1:
			c.rest.Meter, c.rest.Partition = piece.Meter, piece.Partition
			c.rest.View(&piece.Points, 1, len(piece.Times))
			return &c.rest, nil
		}
	}
}
