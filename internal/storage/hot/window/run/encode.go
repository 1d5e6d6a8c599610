package run

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// pageRows is the most rows in a page. The rows of one meter and partition in a page are a piece. Times and
// values have one column for the first row of each piece, and one for the steps to the others. Columns have
// fixed widths, so that a look-up decodes only the piece that it wants.
const pageRows = 1 << placeBits

// layout maps the rows of some pieces to an array of the pieces' first numbers followed by their steps.
type layout struct {
	pieces int
	places []uint16 // by row
	steps  []int8   // by row: -1 if it has a step, and 0 if it is the first of its piece
}

// set lays out the pieces that start at the given rows. One more row is where the last one ends.
func (l *layout) set(starts []uint16) {
	l.pieces = len(starts) - 1
	rows := int(starts[l.pieces] - starts[0])
	places, steps := slices.Grow(l.places[:0], rows)[:rows], slices.Grow(l.steps[:0], rows)[:rows]
	for row := range steps {
		steps[row] = -1
	}
	for _, start := range starts[:l.pieces] {
		steps[start-starts[0]] = 0
	}
	piece := -1
	for row, step := range steps {
		piece += 1 + int(step)
		places[row] = uint16(piece + (l.pieces+row-1-2*piece)&int(step))
	}
	l.places, l.steps = places, steps
}

// pageEncoder gathers the rows of a page.
type pageEncoder struct {
	rows   Rows
	gaps   []uint64 // by piece: from its rank to that of the piece before
	starts []uint16 // by piece: its first row

	layout         layout
	columns        columnEncoder
	codes, numbers [pageRows]uint64
	scales         [point.MaxFields]int // that the last page needed
	exceptions     []point.Value
}

// encode appends the page, and forgets its rows.
func (e *pageEncoder) encode(page []byte) []byte {
	e.starts = append(e.starts, uint16(e.rows.Len()))
	e.layout.set(e.starts)
	numbers := e.numbers[:len(e.gaps)]
	page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(len(e.gaps)-1)), uint64(e.rows.Len()-len(e.gaps)))
	page = e.columns.append(page, e.gaps)
	for piece := range numbers {
		numbers[piece] = uint64(e.starts[piece+1] - e.starts[piece])
	}
	page = e.columns.append(page, numbers)
	for piece := range numbers {
		numbers[piece] = uint64(e.rows.Row(int(e.starts[piece])).Partition())
	}
	page = e.appendTimes(e.columns.append(page, numbers))
	for field := range e.rows.width - valueCells {
		page = e.appendValues(page, field)
	}
	e.rows.Reset()
	e.gaps, e.starts = e.gaps[:0], e.starts[:0]
	return page
}

// split turns one code for each row into the first codes and the steps.
func (e *pageEncoder) split(codes []uint64) (firsts, steps []uint64) {
	places, hasStep, previous := e.layout.places[:len(codes)], e.layout.steps[:len(codes)], uint64(0)
	for row, code := range codes {
		e.numbers[places[row]%pageRows] = code - previous&uint64(hasStep[row])
		previous = code
	}
	return e.numbers[:e.layout.pieces], e.numbers[e.layout.pieces:len(codes)]
}

func (e *pageEncoder) appendTimes(page []byte) []byte {
	codes, base := e.codes[:e.rows.Len()], e.rows.time(0)
	for row := range codes {
		codes[row] = uint64(e.rows.time(row) - base)
	}
	firsts, steps := e.split(codes)
	page = binary.AppendUvarint(page, uint64(base))
	page = e.columns.append(binary.AppendUvarint(page, divide(firsts)), firsts)
	return e.columns.append(binary.AppendUvarint(page, divide(steps)), steps)
}

// divide divides signed numbers by their greatest common divisor, which it returns. A number is often the
// same as the one before it.
func divide(numbers []uint64) uint64 {
	divisor, previous := int64(0), uint64(0)
	for _, number := range numbers {
		if number != previous && (divisor == 0 || int64(number)%divisor != 0) {
			for rest := max(int64(number), -int64(number)); rest != 0; {
				divisor, rest = rest, divisor%rest
			}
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

// exception is the code of the first value that has no mantissa, until the least mantissa is known.
const exception = 1 << 62

// appendValues writes a field as mantissas at one scale. The values that do not fit are listed as they are,
// and the codes just below the least mantissa point into that list.
func (e *pageEncoder) appendValues(page []byte, field int) []byte {
	codes := e.codes[:e.rows.Len()]
	for needed := e.toMantissas(codes, field); needed != e.scales[field]; needed = e.toMantissas(codes, field) {
		e.scales[field] = needed
	}
	page = binary.AppendUvarint(append(page, byte(e.scales[field])), uint64(len(e.exceptions)))
	if len(e.exceptions) > 0 {
		page = e.appendExceptions(page, codes)
	}
	firsts, steps := e.split(codes)
	for i, step := range steps {
		steps[i] = varint.Zigzag(int64(step))
	}
	return e.columns.append(e.columns.append(page, firsts), steps)
}

// toMantissas sets the codes of a field at the scale that the last page needed, and returns the one that this
// page needs.
func (e *pageEncoder) toMantissas(codes []uint64, field int) (needed int) {
	var factors, limits [16]int64 // by scale
	for scale := range e.scales[field] + 1 {
		factors[scale] = point.Pow10[e.scales[field]-scale]
		limits[scale] = point.MantissaLimit / factors[scale]
	}
	e.exceptions = e.exceptions[:0]
	cells, width := e.rows.cells, e.rows.width
	for row, cell := 0, valueCells+field; row < len(codes); row, cell = row+1, cell+width {
		mantissa, scale, ok := cells[cell].Decimal()
		if ok {
			needed = max(needed, scale)
		}
		if ok && mantissa < limits[scale] && -mantissa < limits[scale] {
			codes[row] = uint64(mantissa * factors[scale])
		} else {
			codes[row] = e.except(cells[cell])
		}
	}
	return needed
}

func (e *pageEncoder) except(value point.Value) uint64 {
	if len(e.exceptions) == 0 || value != e.exceptions[len(e.exceptions)-1] {
		e.exceptions = append(e.exceptions, value)
	}
	return exception + uint64(len(e.exceptions)-1)
}

func (e *pageEncoder) appendExceptions(page []byte, codes []uint64) []byte {
	least := int64(math.MaxInt32)
	for _, code := range codes {
		least = min(least, int64(code))
	}
	first := least - int64(len(e.exceptions))
	for row, code := range codes {
		if int64(code) >= exception {
			codes[row] = code - exception + uint64(first)
		}
	}
	page = binary.AppendVarint(page, first)
	for _, value := range e.exceptions {
		page = binary.LittleEndian.AppendUint64(page, uint64(value))
	}
	return page
}
