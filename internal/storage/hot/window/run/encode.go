package run

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// pageRows is the most rows in a page. The rows of one meter and partition in a page are a piece. Times and
// values have one column for the first row of each piece, and one for the steps to the others. Columns have
// fixed widths, so that a look-up decodes only the piece that it wants.
const pageRows = 1 << placeBits

// pageEncoder gathers the rows of a page.
type pageEncoder struct {
	times  [pageRows]int64
	values [][pageRows]point.Value // by field
	rows   int
	pieces int

	gaps       [pageRows]uint64     // by piece: from its rank to that of the piece before
	partitions [pageRows]uint64     // by piece
	starts     [pageRows + 1]uint16 // by piece: its first row
	stepped    [pageRows]uint16     // the other rows

	columns       [3 + 2*(1+point.MaxFields)]columnEncoder
	column        int // the next of them
	patches       patches
	codes         [pageRows]point.Value
	firsts, steps [pageRows]uint64
	exceptions    []point.Value
}

// encode appends the page, and forgets its rows.
func (e *pageEncoder) encode(page []byte) []byte {
	lengths := e.firsts[:e.pieces]
	e.starts[e.pieces] = uint16(e.rows)
	for piece := range lengths {
		lengths[piece] = uint64(e.starts[piece+1] - e.starts[piece])
	}
	page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(e.pieces-1)), uint64(e.rows-e.pieces))
	page = e.append(e.append(page, e.gaps[:e.pieces]), lengths)
	page = e.appendTimes(e.append(page, e.partitions[:e.pieces]))
	for field := range e.values {
		page = e.appendValues(page, &e.values[field])
	}
	e.rows, e.pieces, e.column = 0, 0, 0
	return page
}

func (e *pageEncoder) append(page []byte, numbers []uint64) []byte {
	e.column++
	return e.columns[e.column-1].append(page, numbers, &e.patches)
}

// appendSteps is append for zigzag steps, which have only the used bits.
func (e *pageEncoder) appendSteps(page []byte, steps []uint64, used uint64) []byte {
	e.column++
	return e.columns[e.column-1].appendAbove(page, steps, 0, loadable(bits.Len64(used)), &e.patches)
}

func (e *pageEncoder) appendTimes(page []byte) []byte {
	firsts, steps, base := e.firsts[:e.pieces], e.steps[:e.rows-e.pieces], e.times[0]
	for piece, row := range e.starts[:len(firsts)] {
		firsts[piece] = uint64(e.times[row%pageRows] - base)
	}
	for i, row := range e.stepped[:len(steps)] {
		steps[i] = uint64(e.times[row%pageRows] - e.times[(row-1)%pageRows])
	}
	page = binary.AppendUvarint(page, uint64(base))
	page = e.append(binary.AppendUvarint(page, divide(firsts)), firsts)
	return e.append(binary.AppendUvarint(page, divide(steps)), steps)
}

// divide divides signed numbers by their greatest common divisor, which it returns. That is mostly a millisecond, or
// the number that most of them are.
func divide(numbers []uint64) uint64 {
	const millisecond = 1_000_000
	divisor, previous := int64(0), uint64(0)
	for i, number := range numbers {
		if number == previous || divisor != 0 && int64(number)%divisor == 0 {
			previous = number
			continue
		}
		for rest := max(int64(number), -int64(number)); rest != 0; {
			divisor, rest = rest, divisor%rest
		}
		if divisor == 1 {
			return 1
		}
		if divisor == millisecond && allMultiples(numbers[i:], millisecond) {
			for i, number := range numbers {
				numbers[i] = uint64(int64(number) / millisecond)
			}
			return millisecond
		}
		previous = number
	}
	previous, quotient := 0, uint64(0)
	for i, number := range numbers {
		if number != previous {
			previous, quotient = number, uint64(int64(number)/divisor)
		}
		numbers[i] = quotient
	}
	return uint64(divisor)
}

// allMultiples is inlined, and so divides by a constant.
func allMultiples(numbers []uint64, divisor int64) bool {
	for _, number := range numbers {
		if int64(number)%divisor != 0 {
			return false
		}
	}
	return true
}

func mantissa(v point.Value) int64 { return int64(v<<(64-scaleShift)) >> (64 - scaleShift) }

// appendValues writes a field as mantissas at one scale. The values that have none are listed as they are,
// and the codes just below the least mantissa point into that list.
func (e *pageEncoder) appendValues(page []byte, values *[pageRows]point.Value) []byte {
	firsts, steps := e.firsts[:e.pieces], e.steps[:e.rows-e.pieces]
	_, scale, decimal := values[0].Decimal()
	unlike, used := e.split(values)
	if decimal && unlike>>scaleShift == 0 {
		page = append(page, byte(scale), 0)
	} else {
		page = e.appendScale(page, values[:e.rows])
		_, used = e.split(&e.codes)
	}
	return e.appendSteps(e.append(page, firsts), steps, used)
}

// split sets the firsts and the steps from the values' mantissas. It returns the bits in which any two values differ, and
// those that any step has.
func (e *pageEncoder) split(values *[pageRows]point.Value) (unlike point.Value, used uint64) {
	firsts, lead := e.firsts[:e.pieces], values[0]
	for piece, row := range e.starts[:len(firsts)] {
		value := values[row%pageRows]
		firsts[piece], unlike = uint64(mantissa(value)), unlike|(value^lead)
	}
	// Two values of one scale and sign differ as their mantissas do, so the mantissas are taken out only if need be.
	steps := e.steps[:e.rows-e.pieces]
	stepped := e.stepped[:len(steps)]
	for i, row := range stepped {
		value := values[row%pageRows]
		step := varint.Zigzag(int64(value - values[(row-1)%pageRows]))
		steps[i], used, unlike = step, used|step, unlike|(value^lead)
	}
	if unlike>>(scaleShift-1) == 0 {
		return unlike, used
	}
	used = 0
	for i, row := range stepped {
		steps[i] = varint.Zigzag(mantissa(values[row%pageRows]) - mantissa(values[(row-1)%pageRows]))
		used |= steps[i]
	}
	return unlike, used
}

// appendScale appends the scale and the exceptions of values of any kind, and sets their codes.
func (e *pageEncoder) appendScale(page []byte, values []point.Value) []byte {
	// Codes stay within a mantissa's bits, with room below for those of the exceptions.
	const codeLimit, exception = point.MantissaLimit - 2*pageRows, 1 << 62
	scale := 0
	for _, value := range values {
		if _, own, ok := value.Decimal(); ok {
			scale = max(scale, own)
		}
	}
	var factors, limits [16]int64 // by scale
	for own := range scale + 1 {
		factors[own] = point.Pow10[scale-own]
		limits[own] = codeLimit / factors[own]
	}
	codes, least := e.codes[:len(values)], int64(math.MaxInt32)
	e.exceptions = e.exceptions[:0]
	for row, value := range values {
		if mantissa, own, ok := value.Decimal(); ok && mantissa < limits[own] && -mantissa < limits[own] {
			codes[row], least = point.Value(mantissa*factors[own]), min(least, mantissa*factors[own])
			continue
		}
		if value = Reduce(value); len(e.exceptions) == 0 || value != e.exceptions[len(e.exceptions)-1] {
			e.exceptions = append(e.exceptions, value)
		}
		codes[row] = point.Value(exception + len(e.exceptions) - 1)
	}
	page = binary.AppendUvarint(append(page, byte(scale)), uint64(len(e.exceptions)))
	if len(e.exceptions) == 0 {
		return page
	}
	first := least - int64(len(e.exceptions))
	for row, code := range codes {
		if int64(code) >= exception {
			codes[row] = code - exception + point.Value(first)
		}
	}
	page = binary.AppendVarint(page, first)
	for _, value := range e.exceptions {
		page = binary.LittleEndian.AppendUint64(page, uint64(value))
	}
	return page
}
