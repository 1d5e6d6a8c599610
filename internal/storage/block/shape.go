package block

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Piece is what a file holds and a cursor yields: raw points or summaries.
type Piece interface {
	point.Series | point.Summaries
}

// header is the part of a piece that places it.
type header struct {
	meter     []byte
	partition uint32
	times     []int64
	fields    int
}

func (h header) first() key { return key{h.meter, h.times[0]} }

// shape is all that differs between the two kinds of piece.
type shape[T Piece] interface {
	kind() uint8
	pageBytes() int
	// grain is the span of time at whose multiples long chunks end.
	grain() int64
	// leads reports whether a row at that time must be in one chunk with the next.
	leads(t int64) bool
	// versionOf returns the oldest version of the format that has such a chunk.
	versionOf(chunk record) uint16
	header(piece *T) header
	// reset empties the piece and names it, keeping its memory.
	reset(piece *T, meter []byte, partition uint32, fields int)
	// view makes dst share the rows of src from index from up to to.
	view(dst, src *T, from, to int)
	extend(dst, src *T, from, to int)
	encode(c *column.Codec, dst []byte, piece *T) []byte
	// decode may leave out what the selector's hints allow.
	decode(c *column.Codec, piece *T, chunk []byte, firstTime int64, sel *point.Selector) error
}

func shapeOf[T Piece]() shape[T] {
	if s, ok := any(seriesShape{}).(shape[T]); ok {
		return s
	}
	return any(summariesShape{}).(shape[T])
}

type seriesShape struct{}

func (seriesShape) kind() uint8 { return 1 }

// Raw points are read from local disks, where a small page makes one meter's read cheap.
func (seriesShape) pageBytes() int { return 4 << 10 }

func (seriesShape) grain() int64 { return int64(time.Hour) }

func (seriesShape) leads(int64) bool { return false }

func (seriesShape) versionOf(record) uint16 { return plainVersion }

func (seriesShape) header(s *point.Series) header {
	return header{s.Meter, s.Partition, s.Times, len(s.Values)}
}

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

func (seriesShape) encode(c *column.Codec, dst []byte, s *point.Series) []byte {
	return c.AppendSeries(dst, s)
}

func (seriesShape) decode(c *column.Codec, s *point.Series, chunk []byte, firstTime int64, sel *point.Selector) error {
	if !sel.Newest {
		return c.DecodeSeries(s, chunk, firstTime, sel.Skip)
	}
	rows, gap := c.BeginEven(chunk)
	row, newest := rows-1, firstTime+gap*int64(rows-1)
	if gap == 0 || newest < firstTime || newest >= sel.To {
		s.Times = c.Begin(s.Times, chunk, firstTime)
		for row > 0 && s.Times[row] >= sel.To {
			row--
		}
		newest = s.Times[row]
	}
	s.Times = append(s.Times[:0], newest)
	wanted := column.WantedFields(len(s.Values), sel.Skip)
	for f := range s.Values {
		s.Values[f] = column.Resized(s.Values[f], 1)
		if !sel.Skip.Has(f) {
			s.Values[f][0] = c.ReadOne(row)
		} else if f < wanted {
			c.SkipField()
		}
	}
	return c.Err()
}

type summariesShape struct{}

func (summariesShape) kind() uint8 { return 2 }

// Summaries are read from a bucket, where a request costs more than its bytes, and large pages keep the
// index shallow.
func (summariesShape) pageBytes() int { return 32 << 10 }

func (summariesShape) grain() int64 { return int64(24 * time.Hour) }

func (summariesShape) header(s *point.Summaries) header {
	return header{s.Meter, 0, s.Times, len(s.Fields)}
}

func (summariesShape) reset(s *point.Summaries, meter []byte, _ uint32, fields int) {
	s.Meter, s.Times, s.Counts = append(s.Meter[:0], meter...), s.Times[:0], s.Counts[:0]
	s.Fields = column.Resized(s.Fields, fields)
	for i := range s.Fields {
		f := &s.Fields[i]
		f.Counts, f.Min, f.Max, f.Sum = f.Counts[:0], f.Min[:0], f.Max[:0], f.Sum[:0]
	}
}

func (summariesShape) view(dst, src *point.Summaries, from, to int) {
	dst.Meter, dst.Times, dst.Counts = src.Meter, src.Times[from:to], src.Counts[from:to]
	dst.Fields = column.Resized(dst.Fields, len(src.Fields))
	for i := range src.Fields {
		d, f := &dst.Fields[i], &src.Fields[i]
		d.Counts, d.Min, d.Max, d.Sum = f.Counts[from:to], f.Min[from:to], f.Max[from:to], f.Sum[from:to]
	}
}

func (summariesShape) extend(dst, src *point.Summaries, from, to int) {
	dst.Times, dst.Counts = append(dst.Times, src.Times[from:to]...), append(dst.Counts, src.Counts[from:to]...)
	for i := range src.Fields {
		d, f := &dst.Fields[i], &src.Fields[i]
		d.Counts, d.Sum = append(d.Counts, f.Counts[from:to]...), append(d.Sum, f.Sum[from:to]...)
		d.Min, d.Max = append(d.Min, f.Min[from:to]...), append(d.Max, f.Max[from:to]...)
	}
}
