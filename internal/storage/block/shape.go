package block

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Piece is what a file holds and a cursor yields: raw points in either form, or summaries.
type Piece interface {
	Raw | point.Summaries
}

// Raw is points in either form. Only those are written.
type Raw interface{ point.Series | Columns }

// shape is all that differs between the kinds of piece.
type shape[T Piece] interface {
	kind() uint8
	// header returns what places the piece. A struct would be copied through memory, which costs as much as packing a short column.
	header(piece *T) (meter []byte, partition uint32, times []int64)
	// reset empties the piece and names it, keeping its memory.
	reset(piece *T, meter []byte, partition uint32, fields int)
	// view makes dst share the rows of src from index from up to to.
	view(dst, src *T, from, to int)
	extend(dst, src *T, from, to int)
	// read makes the piece hold a chunk's rows. It may leave out what the selector's hints allow.
	read(d *decoder, piece *T, chunk *record, sel *point.Selector) error
}

// rawShape is what a Writer needs too.
type rawShape[T Raw] interface {
	shape[T]
	// fits reports whether the piece can go into a file of so many fields.
	fits(piece *T, fields int) bool
	// write appends the chunk of a piece, which it may change. It also returns the columns that the chunk has.
	write(e *encoder, dst []byte, piece *T) ([]byte, *column.Points)
}

func shapeOf[T Piece]() shape[T] {
	if s, ok := any(seriesShape{}).(shape[T]); ok {
		return s
	}
	if s, ok := any(columnsShape{}).(shape[T]); ok {
		return s
	}
	return any(summariesShape{}).(shape[T])
}

// encoder is the memory for writing chunks.
type encoder struct {
	decoder
	points column.Points
}

// decoder is the memory for reading the chunks of one file.
type decoder struct {
	column.Codec
	// fields is how many of the file's columns may be read, and hidden is set if more follow them.
	fields int
	hidden bool
	values []point.Value
}

// width returns how many columns the selector's pieces have.
func (d *decoder) width(sel *point.Selector) int { return cmp.Or(sel.Fields, d.fields) }

// end fails unless what was read of a chunk made sense. If that was all its fields, nothing may be left over.
func (d *decoder) end(readAll bool) error {
	if readAll && !d.hidden {
		return d.Verdict()
	}
	return d.Err()
}

type summariesShape struct{}

func (summariesShape) header(s *point.Summaries) (meter []byte, partition uint32, times []int64) {
	return s.Meter, 0, s.Times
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
		dst.Fields[i] = src.Fields[i].Slice(from, to)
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
