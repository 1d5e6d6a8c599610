package sheet

import (
	"encoding/binary"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Small parcels share sheets, so their bytes differ each time that they are sent. Their content is therefore spelt out as rows. Those are
// made for a whole call a column at a time, which costs a third of taking each point's values by itself.

// rowHead is the words of a row before its values: the time, and the set of fields.
const rowHead = 2

// contents is the memory of Content.
type contents struct {
	rows []uint64
	ends []uint32 // of each point's row, after a 0; empty until the rows are made
	last []byte
}

// Content returns bytes that only a parcel with the same points has. A parcel that is sent again has the same ones, unless it
// shares a sheet with finer values than before. They are valid until those of another are asked for.
func (c *Call) Content(p Parcel) []byte {
	if p.bundle != nil {
		return p.bundle
	}
	t := &c.content
	if len(t.ends) == 0 {
		c.makeRows()
	}
	content := binary.AppendUvarint(append(t.last[:0], 1), uint64(p.To-p.From)) // A bundle of one parcel begins with 0.
	idEnds := c.ids.IDEnds[p.From:p.To]
	first := idEnds[0] - uint32(len(c.Meter(p.From)))
	start := first
	for _, end := range idEnds {
		content, start = append(content, byte(end-start)), end
	}
	rows := t.rows[t.ends[p.From]:t.ends[p.To]]
	t.last = append(append(content, c.ids.IDs[first:start]...), unsafe.Slice((*byte)(unsafe.Pointer(&rows[0])), 8*len(rows))...)
	return t.last
}

func (c *Call) makeRows() {
	t := &c.content
	t.ends, t.rows = extend(t.ends[:0], c.Len()+1), extend(t.rows[:0], rowHead*c.Len()+c.values)
	t.ends[0] = 0
	for i := range c.Sheets {
		s := &c.Sheets[i]
		starts := t.ends[s.From : s.To+1]
		for k := range s.Shapes {
			for _, place := range s.Shapes[k].Places {
				starts[int(place)+1] = uint32(rowHead + len(s.Shapes[k].Columns))
			}
		}
		for place := range starts[1:] {
			starts[place+1] += starts[place]
		}
		for k := range s.Shapes {
			c.fillRows(&s.Shapes[k], starts, c.Times[s.From:s.To])
		}
	}
}

// fillRows takes the starts of the rows of a shape's sheet, and its times.
func (c *Call) fillRows(shape *Shape, starts []uint32, times []int64) {
	rows, integers := c.content.rows, c.integers[:len(shape.Places)]
	for _, place := range shape.Places {
		rows[starts[place]], rows[starts[place]+1] = uint64(times[place]), uint64(shape.Fields)
	}
	for k := range shape.Columns {
		column, values := &shape.Columns[k], rows[rowHead+k:]
		bulk.UnpackColumn(integers, &column.Column, 0)
		// A decimal gets its column's scale, though it may end in zeros.
		zero, mask := uint64(0), ^uint64(0)
		if column.Scale != Whole {
			zero, mask = uint64(point.FromReduced(0, column.Scale)), 2*point.MantissaLimit-1
		}
		for n, place := range shape.Places {
			values[starts[place]] = zero | uint64(integers[n])&mask
		}
	}
}
