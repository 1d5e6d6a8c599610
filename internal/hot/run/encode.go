package run

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/point"
)

// pageRows is the most rows in a page. Every column of a page has a fixed width, so that a look-up decodes
// only the rows that it wants.
const pageRows = 256

// maxWidth is the most bits that lie within one load of 8 bytes wherever they start. Wider columns take 64.
const maxWidth = 56

// timeUnits are the steps in which a page may count time.
var timeUnits = [...]int64{1, 1e3, 1e6, 1e9}

// pageEncoder gathers the rows of a page.
type pageEncoder struct {
	rows       Rows
	gaps       [pageRows]int64 // from each row's rank to that of the row before
	codes      [pageRows]int64
	exceptions []point.Value
}

func (e *pageEncoder) encode(page []byte) []byte {
	count := e.rows.Len()
	page = appendColumn(append(page, byte(count-1)), e.gaps[:count])
	page = appendColumn(page, e.column(partitionCell))
	page = appendTimes(page, e.column(timeCell))
	for cell := valueCells; cell < e.rows.width; cell++ {
		page = e.appendValues(page, e.column(cell))
	}
	return page
}

// column returns one cell of each row, in scratch space.
func (e *pageEncoder) column(cell int) []int64 {
	codes, cells, width := e.codes[:e.rows.Len()], e.rows.cells, e.rows.width
	for i := range codes {
		codes[i], cell = int64(cells[cell]), cell+width
	}
	return codes
}

// appendTimes writes times as distances from the first, in the largest unit that divides them all.
func appendTimes(page []byte, times []int64) []byte {
	base, unit := times[0], 0
	var divided [pageRows]int64
	for i := range times {
		times[i] -= base
	}
	for spare := divided[:len(times)]; unit < len(timeUnits)-1 && divide(spare, times); unit++ {
		times, spare = spare, times
	}
	return appendColumn(append(binary.AppendUvarint(page, uint64(base)), byte(unit)), times)
}

// divide sets quotients to a thousandth of the numbers, and reports whether that was exact.
func divide(quotients, numbers []int64) bool {
	for i, number := range numbers {
		if quotients[i] = number / 1000; quotients[i]*1000 != number {
			return false
		}
	}
	return true
}

// appendValues writes a field as mantissas at one scale. The values that do not fit are listed as they are,
// and the codes just below the least mantissa point into that list.
func (e *pageEncoder) appendValues(page []byte, codes []int64) []byte {
	const exception = 1 << 62
	common, least := 0, int64(exception)
	for _, code := range codes {
		if _, scale, ok := point.Value(code).Decimal(); ok && scale > common {
			common = scale
		}
	}
	var factors, limits [16]int64 // by scale
	for scale := range common + 1 {
		factors[scale] = point.Pow10[common-scale]
		limits[scale] = point.MantissaLimit / factors[scale]
	}
	exceptions := e.exceptions[:0]
	for i, code := range codes {
		mantissa, scale, ok := point.Value(code).Decimal()
		if ok && mantissa < limits[scale] && -mantissa < limits[scale] {
			codes[i] = mantissa * factors[scale]
			least = min(least, codes[i])
			continue
		}
		if len(exceptions) == 0 || point.Value(code) != exceptions[len(exceptions)-1] {
			exceptions = append(exceptions, point.Value(code))
		}
		codes[i] = exception + int64(len(exceptions)-1)
	}
	page = binary.AppendUvarint(append(page, byte(common)), uint64(len(exceptions)))
	for _, value := range exceptions {
		page = binary.LittleEndian.AppendUint64(page, uint64(value))
	}
	for i := 0; len(exceptions) > 0 && i < len(codes); i++ {
		if codes[i] >= exception {
			codes[i] += least%exception - exception - int64(len(exceptions))
		}
	}
	e.exceptions = exceptions
	return appendColumn(page, codes)
}

// appendColumn writes the least of the numbers, and then each one's excess in just enough bits.
func appendColumn(page []byte, numbers []int64) []byte {
	least, most := int64(math.MaxInt64), int64(math.MinInt64)
	for _, number := range numbers {
		least, most = min(least, number), max(most, number)
	}
	width := uint(bits.Len64(uint64(most - least)))
	if width > maxWidth {
		width = 64
	}
	page = append(binary.AppendVarint(page, least), byte(width))
	if width == 0 {
		return page
	}
	start, length := len(page), (len(numbers)*int(width)+7)/8
	page = slices.Grow(page, length+slack)
	packed, pending, filled := page[start:start+length+slack], uint64(0), uint(0)
	for _, number := range numbers {
		excess := uint64(number - least)
		pending |= excess << (filled & 63)
		if filled += width; filled >= 64 {
			binary.LittleEndian.PutUint64(packed, pending)
			filled -= 64
			packed, pending = packed[8:], excess>>(width-filled)
		}
	}
	binary.LittleEndian.PutUint64(packed, pending)
	return page[:start+length]
}
