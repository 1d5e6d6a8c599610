package block

import (
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Columns is some of one meter's points as columns of integers. A file of points can be written and read as point.Series or
// as Columns, with the same bytes. Columns cost less, since nothing is turned into values or padded to the cluster's fields.
type Columns struct {
	Meter     []byte
	Partition uint32
	column.Points
	// Row is nil unless the piece comes from ScanRows. It then has the values of its only row, in place of Columns.
	Row []point.Value
}

// AsColumns returns a Reader of the same file whose scans yield Columns. Those leave out the fields that a selector skips.
func AsColumns(r *Reader[point.Series]) *Reader[Columns] { return &Reader[Columns]{r.file} }

// pointsShape is what the two forms of points have in common.
type pointsShape struct{}

const pointsKind = 1

func (pointsShape) kind() uint8 { return pointsKind }

type columnsShape struct{ pointsShape }

func (columnsShape) header(c *Columns) (meter []byte, partition uint32, times []int64) {
	return c.Meter, c.Partition, c.Times
}

func (columnsShape) fits(c *Columns, fields int) bool {
	return c.Fields&^point.FirstFields(fields) == 0 && len(c.Columns) == c.Fields.Len()+max(0, fields-point.FieldSetSize)
}

func (columnsShape) reset(c *Columns, meter []byte, partition uint32, _ int) {
	c.Meter, c.Partition, c.Times, c.Fields, c.Columns = append(c.Meter[:0], meter...), partition, c.Times[:0], 0, c.Columns[:0]
}

func (columnsShape) view(dst, src *Columns, from, to int) {
	dst.Meter, dst.Partition = src.Meter, src.Partition
	dst.View(&src.Points, from, to)
}

func (columnsShape) extend(dst, src *Columns, from, to int) { dst.Extend(&src.Points, from, to) }

func (columnsShape) write(e *encoder, dst []byte, c *Columns) ([]byte, *column.Points) {
	c.Reduce()
	return e.AppendPoints(dst, &c.Points), &c.Points
}

func (columnsShape) read(d *decoder, c *Columns, chunk *record, sel *point.Selector) error {
	c.Meter, c.Partition = append(c.Meter[:0], chunk.key.meter...), chunk.partition
	c.Times = d.Begin(c.Times, chunk.body, chunk.key.time)
	left := chunk.fieldsOf(d.fields)
	c.Fields = left &^ sel.Skip & point.FirstFields(d.width(sel))
	c.Columns = column.Resized(c.Columns, c.Fields.Len()+max(0, d.fields-point.FieldSetSize))
	for i := 0; i < len(c.Columns); left &= left - 1 {
		if left&-left&^c.Fields != 0 {
			d.SkipField()
		} else {
			d.ReadColumn(&c.Columns[i])
			i++
		}
	}
	return d.end(left == 0)
}

type seriesShape struct{ pointsShape }

func (seriesShape) header(s *point.Series) (meter []byte, partition uint32, times []int64) {
	return s.Meter, s.Partition, s.Times
}

func (seriesShape) fits(s *point.Series, fields int) bool { return len(s.Values) == fields }

func (seriesShape) reset(s *point.Series, meter []byte, partition uint32, fields int) {
	s.Meter, s.Partition, s.Times = append(s.Meter[:0], meter...), partition, s.Times[:0]
	s.Values = column.Resized(s.Values, fields)
	for f := range s.Values {
		s.Values[f] = s.Values[f][:0]
	}
}

func (seriesShape) view(dst, src *point.Series, from, to int) {
	dst.Meter, dst.Partition, dst.Times = src.Meter, src.Partition, src.Times[from:to]
	dst.Values = column.Resized(dst.Values, len(src.Values))
	for f, values := range src.Values {
		dst.Values[f] = values[from:to]
	}
}

func (seriesShape) extend(dst, src *point.Series, from, to int) {
	dst.Times = append(dst.Times, src.Times[from:to]...)
	for f, values := range src.Values {
		dst.Values[f] = append(dst.Values[f], values[from:to]...)
	}
}

func (seriesShape) write(e *encoder, dst []byte, s *point.Series) ([]byte, *column.Points) {
	e.points.SetSeries(s)
	e.points.Reduce()
	return e.AppendPoints(dst, &e.points), &e.points
}

// read gives s columns that lie in the decoder's memory, or in noValues.
func (seriesShape) read(d *decoder, s *point.Series, chunk *record, sel *point.Selector) error {
	s.Meter, s.Partition = append(s.Meter[:0], chunk.key.meter...), chunk.partition
	newest := 0
	if sel.Newest {
		s.Times, newest = d.beginNewest(s.Times, chunk, sel.To)
	} else {
		s.Times = d.Begin(s.Times, chunk.body, chunk.key.time)
	}
	rows, own := len(s.Times), chunk.fieldsOf(d.fields)
	s.Values = column.Resized(s.Values, d.width(sel))
	wanted := bits.Len64(uint64(own &^ sel.Skip & point.FirstFields(len(s.Values))))
	if d.fields > point.FieldSetSize {
		wanted = len(s.Values)
	}
	d.values = column.Resized(d.values, wanted*rows)
	for f, room := 0, d.values; f < wanted; f++ {
		switch {
		case (^own).Has(f):
			s.Values[f] = column.NoValues(rows)
		case sel.Skip.Has(f):
			s.Values[f] = column.NoValues(rows)
			d.SkipField()
		case sel.Newest:
			room[0] = d.ReadOne(newest)
			s.Values[f], room = room[:1:1], room[1:]
		default:
			d.ReadField(room[:rows])
			s.Values[f], room = room[:rows:rows], room[rows:]
		}
	}
	Pad(s, wanted)
	return d.end(own>>wanted == 0 && len(s.Values) >= d.fields)
}

// beginNewest begins to read a chunk, and returns only the time of its last row before a bound, and that row's index.
func (d *decoder) beginNewest(times []int64, chunk *record, before int64) ([]int64, int) {
	rows, gap := d.BeginEven(chunk.body)
	row, newest := rows-1, chunk.key.time+gap*int64(rows-1)
	if gap == 0 || newest < chunk.key.time || newest >= before {
		times = d.Begin(times, chunk.body, chunk.key.time)
		for row > 0 && times[row] >= before {
			row--
		}
		newest = times[row]
	}
	return append(times[:0], newest), row
}

// Pad makes the fields of s missing, from the given one on. The series has at most column.MaxRows, and those columns are read-only.
func Pad(s *point.Series, from int) {
	none := column.NoValues(len(s.Times))
	for rest := s.Values[from:]; len(rest) > 0; rest = rest[1:] {
		rest[0] = none
	}
}
