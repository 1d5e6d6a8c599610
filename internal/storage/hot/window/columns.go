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

type columnsCursor struct {
	*cursor
	piece block.Columns
}

func (c *columnsCursor) Next() (*block.Columns, error) {
	s, more := c.nextStretch()
	if !more {
		return nil, c.err
	}
	p := &c.piece
	p.Meter, p.Partition, p.Times, p.Fields, p.Columns = c.meter, s.Partition, s.Times(p.Times), s.Fields, column.Resized(p.Columns, s.Fields.Len())
	columns := p.Columns
	for field := range s.Fields.All() {
		own, scaled := &columns[0], false
		own.Integers, columns = column.Resized(own.Integers, len(p.Times)), columns[1:]
		if own.Scale, scaled = s.Integers(own.Integers, field); !scaled {
			own.Scale = column.AsValues
			s.Values(own.Values(), field)
		}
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
