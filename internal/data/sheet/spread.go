package sheet

import (
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// AppendSheet adds the points of one of the Sheets to others, which must have the call's Width at least. It works a column at a time.
func (c *Call) AppendSheet(dst *batch.Points, s *Sheet) {
	first, idsAt, ids := dst.Len(), len(dst.IDs), c.MetersOf(s)
	dst.Extend(s.To-s.From, len(ids.IDs))
	copy(dst.Partitions[first:], c.Partitions[s.From:s.To])
	copy(dst.Times[first:], c.Times[s.From:s.To])
	copy(dst.IDs[idsAt:], ids.IDs)
	for i, end := range ids.IDEnds {
		dst.IDEnds[first+i] = uint32(idsAt) + end
	}
	values := dst.Values[first*dst.Fields:]
	for i := range values {
		values[i] = point.Missing
	}
	for i := range s.Shapes {
		shape := &s.Shapes[i]
		numbers := c.integers[:len(shape.Places)]
		for k := range shape.Columns {
			column := &shape.Columns[k]
			bulk.UnpackColumn(numbers, &column.Column, 0)
			for n, place := range shape.Places {
				value := point.Value(numbers[n])
				if column.Scale != Whole {
					value = point.FromReduced(numbers[n], column.Scale)
				}
				values[int(place)*dst.Fields+column.Field] = value
			}
		}
	}
	bulk.Reduce(values)
}
