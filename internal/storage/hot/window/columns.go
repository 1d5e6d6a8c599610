package window

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// ScanColumns is like Scan, but yields the columns of integers that a block's writer wants. Most rows hold those
// already.
func (s Snapshot) ScanColumns(sel point.Selector) point.Cursor[block.Columns] {
	if len(s.version.blocks) > 0 {
		return &seriesAsColumns{Cursor: s.Scan(sel)}
	}
	sel.From = max(sel.From, s.version.sealed)
	s.version.Retain()
	return &heldCursor[block.Columns]{&columnsCursor{cursor: newCursor(s, sel)}, s.version}
}

// ScanColumnsApart returns cursors whose merge has the points of Scan, as a block would give them. Of a point that two have, the first
// has the whole row. They are valid only until Release.
func (s Snapshot) ScanColumnsApart(sel point.Selector) []point.Cursor[block.Columns] {
	sel = s.complete(sel)
	cursors := []point.Cursor[block.Columns]{&columnsCursor{cursor: newCursor(s, sel), skip: sel.Skip | ^point.FirstFields(sel.Fields), reduces: true}}
	for _, b := range s.version.blocks {
		if b.overlaps(sel.From, sel.To) {
			cursors = append(cursors, block.AsColumns(b.Reader).Scan(sel))
		}
	}
	return cursors
}

type columnsCursor struct {
	*cursor
	skip    point.FieldSet
	reduces bool
	piece   block.Columns
}

func (c *columnsCursor) Next() (*block.Columns, error) {
	s, more := c.nextStretch()
	if !more {
		return nil, c.err
	}
	p, fields := &c.piece, s.Fields&^c.skip
	p.Meter, p.Partition, p.Times, p.Fields, p.Columns = c.meter, s.Partition, s.Times(p.Times), fields, column.Resized(p.Columns, fields.Len())
	columns := p.Columns
	for field := range fields.All() {
		own, scaled := &columns[0], false
		own.Integers, columns = column.Resized(own.Integers, len(p.Times)), columns[1:]
		if own.Scale, scaled = s.Integers(own.Integers, field); !scaled {
			own.Scale = column.AsValues
			s.Values(own.Values(), field)
		}
	}
	if c.reduces {
		p.Reduce()
	}
	return p, nil
}

type seriesAsColumns struct {
	point.Cursor[point.Series]
	piece block.Columns
}

func (c *seriesAsColumns) Next() (*block.Columns, error) {
	series, err := c.Cursor.Next()
	if series == nil {
		return nil, err
	}
	c.piece.Meter, c.piece.Partition = series.Meter, series.Partition
	c.piece.SetSeries(series)
	return &c.piece, nil
}
