// Package column encodes one meter's run of rows, a chunk, column by column. A chunk needs nothing outside
// itself but its first timestamp, so it can be copied from file to file.
package column

import (
	"encoding/binary"
	"errors"

	"github.com/veltra-grid/wattshed/internal/point"
)

// MaxRows is the most rows that a chunk holds.
const MaxRows = 1024

// ErrMalformed reports bytes that no Codec wrote.
var ErrMalformed = errors.New("a chunk is malformed")

// Codec holds the scratch space for encoding and decoding. The zero Codec is ready for use.
type Codec struct {
	in  []byte
	bad bool
}

func appendDeltas[N int64 | point.Value](dst []byte, column []N, previous N) []byte {
	for _, n := range column {
		dst, previous = binary.AppendVarint(dst, int64(n-previous)), n
	}
	return dst
}

func readDeltas[N int64 | point.Value](c *Codec, column []N, rows int, previous N) []N {
	column = column[:0]
	for range rows {
		delta, size := binary.Varint(c.in)
		c.bad = c.bad || size <= 0
		c.in, previous = c.in[max(size, 0):], previous+N(delta)
		column = append(column, previous)
	}
	return column
}

func (c *Codec) begin(chunk []byte) int {
	c.in, c.bad = chunk, len(chunk) < 2
	if c.bad {
		return 1
	}
	c.in = chunk[2:]
	return int(binary.LittleEndian.Uint16(chunk))%MaxRows + 1
}

func (c *Codec) end() error {
	if c.bad {
		return ErrMalformed
	}
	return nil
}

// AppendSeries appends the chunk of s, which has 1 to MaxRows points.
func (c *Codec) AppendSeries(dst []byte, s *point.Series) []byte {
	dst = appendDeltas(binary.LittleEndian.AppendUint16(dst, uint16(len(s.Times)-1)), s.Times, s.Times[0])
	for _, values := range s.Values {
		dst = appendDeltas(dst, values, 0)
	}
	return dst
}

// DecodeSeries fills the times and values of s, reusing their memory. s.Values must have one entry a field.
func (c *Codec) DecodeSeries(s *point.Series, chunk []byte, firstTime int64) error {
	rows := c.begin(chunk)
	s.Times = readDeltas(c, s.Times, rows, firstTime)
	for f := range s.Values {
		s.Values[f] = readDeltas(c, s.Values[f], rows, 0)
	}
	return c.end()
}

// AppendSummaries appends the chunk of s, which has 1 to MaxRows buckets.
func (c *Codec) AppendSummaries(dst []byte, s *point.Summaries) []byte {
	dst = appendDeltas(binary.LittleEndian.AppendUint16(dst, uint16(len(s.Times)-1)), s.Times, s.Times[0])
	dst = appendDeltas(dst, s.Counts, 0)
	for _, f := range s.Fields {
		dst = appendDeltas(appendDeltas(appendDeltas(appendDeltas(dst, f.Counts, 0), f.Min, 0), f.Max, 0), f.Sum, 0)
	}
	return dst
}

// DecodeSummaries fills the columns of s, reusing their memory. s.Fields must have one entry a field.
func (c *Codec) DecodeSummaries(s *point.Summaries, chunk []byte, firstTime int64) error {
	rows := c.begin(chunk)
	s.Times = readDeltas(c, s.Times, rows, firstTime)
	s.Counts = readDeltas(c, s.Counts, rows, 0)
	for i := range s.Fields {
		f := &s.Fields[i]
		f.Counts = readDeltas(c, f.Counts, rows, 0)
		f.Min = readDeltas(c, f.Min, rows, 0)
		f.Max = readDeltas(c, f.Max, rows, 0)
		f.Sum = readDeltas(c, f.Sum, rows, 0)
	}
	return c.end()
}

// Rows returns how many rows a chunk holds, without decoding it.
func Rows(chunk []byte) int { return new(Codec).begin(chunk) }
