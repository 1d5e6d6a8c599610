// Package sheet is the form in which points go from a router to a leader and into its group's log, which docs/formats/sheets.md draws.
//
// A sheet has up to 256 points as columns of integers. It names each point's meter twice: by its id, and by the number that the
// leader's table has for it. The numbers only spare a replica the look-ups. So a sheet can be read with no other entry and no
// table, and whatever is lost, a point is never filed under another meter.
package sheet

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// MaxPoints is the most points in a sheet.
	MaxPoints = batch.MaxTransposed
	// Unnumbered is the number of a meter that the table lacks.
	Unnumbered = math.MaxUint32
	// Whole is the scale of a column that has the bits of each point.Value.
	Whole = 15

	// guessPoints is how many points a column's scale is guessed from.
	guessPoints = 8
	// Partitions are written as runs if those have about runPoints on average.
	runPoints = 12
)

// A Table numbers meters.
type Table interface {
	// Number sets a number, or Unnumbered, for the meter of each point. It returns the identity of the numbering, under which
	// a number always stands for the same meter, or 0 if it has set none. The first number is a guess when it is called.
	Number(points *batch.Points, numbers []uint32) (identity uint64)
}

// encoder is the space in which sheets are worked out.
type encoder struct {
	batch.Transposed
	form     Form
	kept     []byte // records that the encoder has made itself
	lengths  []int  // of the parcels of the bundle in hand
	records  batch.Records
	sheets   []byte // those so far, so that their own memory is taken once
	numbers  [MaxPoints]uint32
	integers [MaxPoints]int64
	codes    [MaxPoints]int64
	values   [MaxPoints]point.Value
	places   [MaxPoints]uint8
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// takeEncoder returns one of the encoders, which the caller puts back.
func takeEncoder(form Form) *encoder {
	e := encoders.Get().(*encoder)
	e.form = form
	return e
}

// AppendPoints appends the sheets of some points, with no numbers. It fails unless they are all valid.
func AppendPoints(dst []byte, points *batch.Points) ([]byte, error) {
	if err := points.Validate(); err != nil {
		return dst, err
	}
	e := takeEncoder(Plain)
	defer encoders.Put(e)
	e.kept = points.AppendRecords(e.kept[:0])
	e.records.Set(e.kept)
	return e.appendSheets(dst, 0, points.Len()), nil
}

// appendSheets appends the encoder's records from one place up to another, in sheets of even sizes with no numbers.
func (e *encoder) appendSheets(dst []byte, from, to int) []byte {
	sheets := (to - from + MaxPoints - 1) / MaxPoints
	for i := range sheets {
		e.Set(&e.records, from+(to-from)*i/sheets, from+(to-from)*(i+1)/sheets)
		dst = appendRun(append(dst, byte(e.Len()-1)), 0, e.Len())
		dst = binary.LittleEndian.AppendUint64(e.appendBody(dst), 0)
	}
	return dst
}

// appendBody appends what the sheet of the encoder's points has between its numbers and its identity.
func (e *encoder) appendBody(dst []byte) []byte {
	count := e.Len()
	integers := e.integers[:count]
	dst = append(dst, byte(len(e.Shapes)-1))
	dst = e.appendTimes(e.appendPartitions(dst))
	if len(e.Shapes) > 1 {
		for i, shape := range e.ShapeOf[:count] {
			integers[i] = int64(shape)
		}
		dst = bulk.AppendColumn(dst, integers)
	}
	for i, shape := range e.Shapes {
		places := inOrder[:count]
		if len(e.Shapes) > 1 {
			places = placesOf(e.places[:0], e.ShapeOf[:count], uint8(i))
		}
		dst = binary.AppendUvarint(dst, shape.Fields)
		for k := range bits.OnesCount64(shape.Fields) {
			dst = e.appendField(dst, places, k, shape.Coded)
		}
	}
	return e.AppendMeters(dst)
}

// inOrder has the places of a sheet's points.
var inOrder = func() (places [MaxPoints]uint8) {
	for i := range places {
		places[i] = uint8(i)
	}
	return places
}()

// placesOf appends the places of the points that have one shape.
func placesOf(places, shapeOf []uint8, shape uint8) []uint8 {
	for i, own := range shapeOf {
		if own == shape {
			places = append(places, uint8(i))
		}
	}
	return places
}

// appendNumbers appends the runs of numbers that rise by one, or that are all Unnumbered. A run is the step to its first number from
// the end of the last that had any, above a bit that says whether its length follows. The step 0 stands for Unnumbered.
func appendNumbers(dst []byte, numbers []uint32) []byte {
	for expected := uint32(0); len(numbers) > 0; {
		first, length, rise, step := numbers[0], 1, uint32(0), uint64(0)
		if first != Unnumbered {
			rise, step = 1, 1+varint.Zigzag(int64(first)-int64(expected))
		}
		for next := first + rise; length < len(numbers) && numbers[length] == next; next += rise {
			length++
		}
		dst = appendRun(dst, step, length)
		if numbers = numbers[length:]; first != Unnumbered {
			expected = first + uint32(length)
		}
	}
	return dst
}

func appendRun(dst []byte, step uint64, length int) []byte {
	if length == 1 {
		return binary.AppendUvarint(dst, step<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, step<<1|1), uint64(length-1))
}

// appendPartitions appends how many runs of one partition there are, and the partition and length of each. If they are many, it appends 0
// and a column.
func (e *encoder) appendPartitions(dst []byte) []byte {
	start, partitions := len(dst), e.Partitions
	dst = append(dst, 0)
	for rest := partitions; int(dst[start]) <= len(partitions)/runPoints; {
		length := 1
		for length < len(rest) && rest[length] == rest[0] {
			length++
		}
		dst[start]++
		dst, rest = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(rest[0])), uint64(length-1)), rest[length:]
		if len(rest) == 0 {
			return dst
		}
	}
	for i, partition := range partitions {
		e.integers[uint8(i)] = int64(partition)
	}
	return bulk.AppendColumn(append(dst[:start], 0), e.integers[:len(partitions)])
}

// appendField appends the kth values of the points at some places.
func (e *encoder) appendField(dst []byte, places []uint8, k int, coded bool) []byte {
	if integers := e.integers[:len(places)]; e.Short() {
		few := e.codes[:min(len(places), guessPoints)]
		e.Codes(few, places[:len(few)], k)
		scale, _ := measure(few)
		if least, greatest := e.ShortIntegers(integers, places, k, &factors[scale]); least > -tooFine && greatest < tooFine {
			return bulk.AppendAbove(append(dst, byte(scale)), integers, least, bits.Len64(uint64(greatest-least)))
		}
	}
	e.Codes(e.codes[:], places, k)
	return e.appendValues(dst, e.codes[:len(places)], coded)
}

// appendValues appends a scale, and a column of integers in its units. The numbers are codes, or else whole values.
func (e *encoder) appendValues(dst []byte, numbers []int64, coded bool) []byte {
	integers, values := e.integers[:len(numbers)], e.values[:len(numbers)]
	if !coded {
		for i, n := range numbers {
			values[i] = point.Value(n)
		}
		if !bulk.Codes(numbers, values, 1) {
			return bulk.AppendColumn(append(dst, Whole), values)
		}
	}
	scale, magnitudes := measure(numbers)
	if magnitudes >= point.MantissaLimit/point.Pow10[scale]-1 && !fit(numbers, scale) {
		for i, code := range numbers {
			values[i] = point.FromDecimal(batch.Mantissa(code), batch.Scale(code))
		}
		return bulk.AppendColumn(append(dst, Whole), values)
	}
	least, greatest := rescale(integers, numbers, &factors[scale])
	return bulk.AppendAbove(append(dst, byte(scale)), integers, least, bits.Len64(uint64(greatest-least)))
}

// tooFine is a factor that takes every short mantissa but 0 out of the usual range, and makes none overflow.
const tooFine = 1 << 35

// factors has, for each scale, what turns a mantissa of each smaller one into its units. For a larger one it has tooFine.
var factors = func() (all [point.MaxScale + 1][16]int64) {
	for scale := range all {
		for own := range all[scale] {
			if all[scale][own] = tooFine; own <= scale {
				all[scale][own] = point.Pow10[scale-own]
			}
		}
	}
	return all
}()

// measure returns the greatest scale of some codes, and a bound of their mantissas' magnitudes less one.
func measure(codes []int64) (scale int, magnitudes int64) {
	for _, code := range codes {
		scale, magnitudes = max(scale, batch.Scale(code)), magnitudes|(code^code>>63)
	}
	return scale, batch.Mantissa(magnitudes)
}

// fit reports whether every code is still a mantissa in the units of a scale.
func fit(codes []int64, scale int) bool {
	for _, code := range codes {
		if mantissa := batch.Mantissa(code); max(mantissa, -mantissa) > (point.MantissaLimit-1)/factors[scale][batch.Scale(code)] {
			return false
		}
	}
	return true
}

func rescale(integers, codes []int64, factors *[16]int64) (least, greatest int64) {
	integers, least, greatest = integers[:len(codes)], math.MaxInt64, math.MinInt64
	for i, code := range codes {
		n := batch.Mantissa(code) * factors[batch.Scale(code)]
		integers[i], least, greatest = n, min(least, n), max(greatest, n)
	}
	return least, greatest
}
