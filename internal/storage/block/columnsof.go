package block

import "github.com/veltra-grid/wattshed/internal/data/point"

// ColumnsOf yields the pieces of a cursor as Columns. Closing the result closes the source.
func ColumnsOf(source point.Cursor[point.Series]) point.Cursor[Columns] {
	return &convertedSeries{Cursor: source}
}

type convertedSeries struct {
	point.Cursor[point.Series]
	out, milestone Columns
}

// Next implements point.Cursor.
func (c *convertedSeries) Next() (*Columns, error) {
	piece, err := c.Cursor.Next()
	if piece == nil {
		return nil, err
	}
	if piece.Times[0] == point.Milestone {
		return asMilestone(&c.milestone, piece.Meter, piece.Partition, 0), nil
	}
	c.out.Meter, c.out.Partition = piece.Meter, piece.Partition
	c.out.SetSeries(piece)
	c.out.Reduce()
	return &c.out, nil
}
