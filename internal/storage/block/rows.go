package block

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// ScanRows returns all of a file's points as Columns. It spares most chunks of one row from being made into columns, and gives their Row.
func ScanRows(r *Reader[point.Series]) point.Cursor[Columns] {
	return &rowScan{scan: newScan(AsColumns(r), point.Selector{To: math.MaxInt64})}
}

type rowScan struct {
	*scan[Columns]
	row  Columns
	time [1]int64
}

// Next implements point.Cursor.
func (s *rowScan) Next() (piece *Columns, _ error) {
	for piece == nil && s.err == nil && s.scanState != nil {
		var chunk *record
		if chunk, s.err = s.chunks.next(); chunk == nil {
			break
		}
		row := &s.row
		row.Fields = chunk.fieldsOf(s.codec.fields)
		row.Row = column.Resized(row.Row, row.Fields.Len())
		if s.codec.fields > point.FieldSetSize || !s.codec.ReadRow(row.Row, chunk.body) {
			piece, s.err = s.decode(chunk)
			continue
		}
		s.time[0] = chunk.key.time
		row.Meter, row.Partition, row.Times = chunk.key.meter, chunk.partition, s.time[:]
		return row, nil
	}
	return piece, s.err
}
