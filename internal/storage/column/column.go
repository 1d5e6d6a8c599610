// Package column encodes one meter's run of rows, a chunk, column by column. A chunk needs nothing outside
// itself but its first timestamp, so it can be copied from file to file. Every value comes back bit for bit.
// docs/formats/blocks.md gives the layout.
package column

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const rowBits = 10

// MaxRows is the most rows that a chunk holds.
const MaxRows = 1 << rowBits

// MaxColumns is the most that a chunk of points holds: the fields, and room for what a file keeps beside them.
const MaxColumns = point.FieldSetSize + 5

// ErrMalformed reports bytes that no Codec wrote.
var ErrMalformed = errors.New("a chunk is malformed")

// Codec holds the scratch space for encoding and decoding. The zero Codec is ready for use.
type Codec struct {
	writer               bitWriter
	reader               bitReader
	lists                [3][MaxRows]int64
	codes, runs, escapes [MaxRows]uint64
	large                [MaxRows]uint64
	quotients            [2*MaxRows + 8]byte // the room beyond MaxRows spares a check of bounds
	mixed                [MaxRows]point.Value

	// These describe the chunk of points that is being read.
	rows      int
	unpacking bool

	sums   []bulk.Sum // of the columns that were last packed
	series Points     // the last that AppendSeries was given
}

// Rows returns how many rows a chunk holds, without decoding it.
func Rows(chunk []byte) int {
	if len(chunk) < 2 {
		return 1
	}
	return int(binary.LittleEndian.Uint16(chunk))%MaxRows + 1
}

// AppendSeries appends the chunk of s, which has 1 to MaxRows points. It may scribble on dst's spare capacity.
func (c *Codec) AppendSeries(dst []byte, s *point.Series) []byte {
	c.series.SetSeries(s)
	return c.AppendPoints(dst, &c.series)
}

// DecodeSeries fills the times and values of s, reusing their memory. s.Values must have one entry a field. The skipped
// fields get their length and nothing else.
func (c *Codec) DecodeSeries(s *point.Series, chunk []byte, firstTime int64, skip point.FieldSet) error {
	s.Times = c.Begin(s.Times, chunk, firstTime)
	wanted := WantedFields(len(s.Values), skip)
	for f := range s.Values {
		s.Values[f] = Resized(s.Values[f], len(s.Times))
		if !skip.Has(f) {
			c.ReadField(s.Values[f])
		} else if f < wanted {
			c.SkipField()
		}
	}
	if wanted < len(s.Values) {
		return c.Err()
	}
	return c.Verdict()
}

// WantedFields returns how many fields there are up to the last that is not skipped.
func WantedFields(fields int, skip point.FieldSet) int {
	return bits.Len64(uint64(point.FirstFields(fields) &^ skip))
}

// writeTimes begins a chunk.
func (c *Codec) writeTimes(dst []byte, times []int64) {
	c.writer.begin(dst)
	steps := c.lists[0][:len(times)-1]
	c.writer.bits(uint64(len(steps)), rowBits)
	if len(steps) > 1 && isEven(times) {
		steps = steps[:1] // Its residuals are one bit, however many they are.
	}
	for i := range steps {
		steps[i] = times[i+1] - times[i]
	}
	c.writeLevel(steps)
}

// readTimes begins to decode a chunk.
func (c *Codec) readTimes(times []int64, chunk []byte, first int64) []int64 {
	c.reader.begin(chunk)
	times = Resized(times, int(c.reader.bits(rowBits))+1)
	times[0] = first
	if len(times) == 1 {
		return times
	}
	level := c.reader.round()
	codes, factor := c.readCodes(len(times) - 1)
	steps := times[1:]
	if factor == 0 {
		for i := range steps {
			first += level
			steps[i] = first
		}
		return times
	}
	for i, code := range codes[:len(steps)] {
		first += level + varint.Unzigzag(code)*factor
		steps[i] = first
	}
	return times
}

// Verdict fails unless the chunk made sense, and was used up.
func (c *Codec) Verdict() error {
	if r := &c.reader; r.failed() || (r.at+7)/8 != r.size/8 {
		return ErrMalformed
	}
	return nil
}

// Resized returns a column of n elements with any content, in the memory of s if that has room.
func Resized[E any](s []E, n int) []E {
	if n <= cap(s) {
		return s[:n]
	}
	return slices.Grow(s[:0], n)[:n]
}
