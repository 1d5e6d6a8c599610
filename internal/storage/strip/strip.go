// Package strip holds the points of an import on their way from a file to the cold tier. A strip is up to 1,024 points of one meter,
// coded as in a block. The command's temporary file, the compact body of a request and a leader's staged points are all series of
// strips. docs/formats/imports.md gives the layout.
package strip

import (
	"encoding/binary"
	"errors"
	"math"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// MediaType is the Content-Type of a request whose body is strips.
const MediaType = "application/vnd.wattshed.strips.v1"

// ErrMalformed reports bytes that no Codec wrote.
var ErrMalformed = errors.New("a strip of points is malformed")

// Strip refers to the bytes that it was cut from.
type Strip struct {
	Meter       []byte
	Partition   uint32 // 0 until a router has placed it
	First, Last int64  // its first and last timestamp
	Fields      point.FieldSet
	Chunk       []byte
}

// Points returns how many points the strip holds.
func (s *Strip) Points() int { return column.Rows(s.Chunk) }

// Append appends the bytes that Cut reads.
func (s *Strip) Append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(s.Meter))), s.Meter...)
	for _, n := range [...]uint64{uint64(s.Partition), varint.Zigzag(s.First), uint64(s.Last - s.First), uint64(s.Fields), uint64(len(s.Chunk))} {
		dst = binary.AppendUvarint(dst, n)
	}
	return append(dst, s.Chunk...)
}

// Cut makes s the first strip of data, and returns the rest. It does not look into the chunk.
func (s *Strip) Cut(data []byte) (rest []byte, _ error) {
	r := varint.Reader{Rest: data}
	s.Meter, s.Partition, s.First = r.Bytes(), uint32(r.Uint()), r.Int()
	s.Last, s.Fields, s.Chunk = s.First+int64(r.Uint()), point.FieldSet(r.Uint()), r.Bytes()
	if r.Bad || len(s.Meter) == 0 || len(s.Meter) > point.MaxMeterLen || s.Last < s.First || s.Fields == 0 {
		return nil, ErrMalformed
	}
	return r.Rest, nil
}

// Each visits the strips of data in turn.
func Each(data []byte, visit func(*Strip) error) (err error) {
	for s := new(Strip); len(data) > 0 && err == nil; {
		if data, err = s.Cut(data); err == nil {
			err = visit(s)
		}
	}
	return err
}

// Codec holds the scratch space for coding strips. The zero Codec is ready for use.
type Codec struct {
	columns column.Codec
	points  column.Points
	strip   Strip
}

// Append appends the strips of the points from index from up to to. Their times must rise.
func (c *Codec) Append(dst []byte, points *block.Columns, from, to int) []byte {
	for ; from < to; from += column.MaxRows {
		dst = c.encode(points, from, min(to, from+column.MaxRows)).Append(dst)
	}
	return dst
}

// encode returns the strip of up to column.MaxRows points, which is valid until the next call.
func (c *Codec) encode(points *block.Columns, from, to int) *Strip {
	p := &c.points
	p.Times = p.Times[:0]
	p.Extend(&points.Points, from, to)
	p.Reduce()
	c.strip = Strip{points.Meter, points.Partition, p.Times[0], p.Times[len(p.Times)-1], p.Fields, c.columns.AppendPoints(c.strip.Chunk[:0], p)}
	return &c.strip
}

// Decode puts the strip's points into the memory of into, which then shares its Meter.
func (c *Codec) Decode(s *Strip, into *block.Columns) error {
	into.Meter, into.Partition, into.Fields = s.Meter, s.Partition, s.Fields
	into.Times, into.Columns = c.columns.Begin(into.Times, s.Chunk, s.First), column.Resized(into.Columns, s.Fields.Len())
	for i := range into.Columns {
		c.columns.ReadColumn(&into.Columns[i])
	}
	if c.columns.Verdict() != nil || len(into.Times) != s.Points() || into.Times[len(into.Times)-1] != s.Last {
		return ErrMalformed
	}
	return nil
}

// DecodeUntrusted is Decode for a strip from outside the cluster. It takes only points that line protocol could have brought.
func (c *Codec) DecodeUntrusted(s *Strip, into *block.Columns) error {
	if err := c.Decode(s, into); err != nil {
		return err
	}
	sound, dense := utf8.Valid(s.Meter) && rises(into.Times), false
	for i := range into.Columns {
		sound, dense = sound && holdsNumbers(&into.Columns[i]), dense || into.Columns[i].Scale != column.AsValues
	}
	for row := 0; sound && !dense && row < len(into.Times); row++ {
		sound = hasValue(into.Columns, row)
	}
	if !sound {
		return ErrMalformed
	}
	return nil
}

// rises reports whether each time is later than the one before.
func rises(times []int64) bool {
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] {
			return false
		}
	}
	return true
}

func hasValue(columns []column.Scaled, row int) bool {
	for i := range columns {
		if columns[i].At(row) != point.Missing {
			return true
		}
	}
	return false
}

// holdsNumbers reports whether each value is missing, or is the one Value of a finite number.
func holdsNumbers(c *column.Scaled) bool {
	if c.Scale == column.AsValues {
		for _, v := range c.Values() {
			if f := v.Float(); v != point.Missing && (math.IsNaN(f) || math.IsInf(f, 0) || point.FromFloat(f) != v) {
				return false
			}
		}
		return true
	}
	for _, n := range c.Integers {
		for scale := c.Scale; n <= -point.MantissaLimit || n >= point.MantissaLimit; n, scale = n/10, scale-1 {
			if scale == 0 || n%10 != 0 {
				return false
			}
		}
	}
	return c.Scale <= point.MaxScale
}
