package run

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/point"
)

// pageRows is the most rows in a page. Every column of a page has a fixed width, so that a look-up decodes
// only the rows that it wants.
const pageRows = 256

// timeUnits are the steps in which a page may count time.
var timeUnits = [...]uint64{1e9, 1e6, 1e3, 1}

// pageEncoder gathers the rows of a page.
type pageEncoder struct {
	rows              int
	ranks, partitions [pageRows]int64
	times             [pageRows]int64
	values            [][pageRows]point.Value
	codes             [pageRows]int64
	exceptions        []point.Value
}

func (e *pageEncoder) encode(page []byte) []byte {
	codes := e.codes[:e.rows]
	page = append(page, byte(e.rows-1))
	codes[0] = 0
	for i := 1; i < len(codes); i++ {
		codes[i] = e.ranks[i] - e.ranks[i-1]
	}
	page = appendColumn(page, codes)
	page = appendColumn(page, e.partitions[:e.rows])
	page = e.appendTimes(page)
	for field := range e.values {
		page = e.appendValues(page, e.values[field][:e.rows])
	}
	return page
}

func (e *pageEncoder) appendTimes(page []byte) []byte {
	times, codes := e.times[:e.rows], e.codes[:e.rows]
	base := slices.Min(times)
	for i, time := range times {
		codes[i] = time - base
	}
	unit := len(timeUnits) - 1
	for ; unit > 0 && !slices.ContainsFunc(codes, func(code int64) bool { return uint64(code)%1000 != 0 }); unit-- {
		for i, code := range codes {
			codes[i] = int64(uint64(code) / 1000)
		}
	}
	return appendColumn(append(binary.AppendUvarint(page, uint64(base)), byte(unit)), codes)
}

// appendValues writes a field as mantissas at one scale. The values that do not fit are listed as they are,
// and the codes just below the least mantissa point into that list.
func (e *pageEncoder) appendValues(page []byte, values []point.Value) []byte {
	const exception = 1 << 62
	common, least, codes := 0, int64(exception), e.codes[:len(values)]
	for _, value := range values {
		if _, scale, ok := value.Decimal(); ok {
			common = max(common, scale)
		}
	}
	e.exceptions = e.exceptions[:0]
	limit, odd := point.MantissaLimit/point.Pow10[common], false
	for i, value := range values {
		mantissa, scale, ok := value.Decimal()
		if ok && (max(mantissa, -mantissa) < limit || scale == common) {
			codes[i] = mantissa * point.Pow10[common-scale]
			least = min(least, codes[i])
			continue
		}
		if !odd || value != e.exceptions[len(e.exceptions)-1] {
			e.exceptions = append(e.exceptions, value)
		}
		codes[i], odd = exception+int64(len(e.exceptions)-1), true
	}
	page = binary.AppendUvarint(append(page, byte(common)), uint64(len(e.exceptions)))
	for _, value := range e.exceptions {
		page = binary.LittleEndian.AppendUint64(page, uint64(value))
	}
	for i := 0; odd && i < len(codes); i++ {
		if codes[i] >= exception {
			codes[i] += least%exception - exception - int64(len(e.exceptions))
		}
	}
	return appendColumn(page, codes)
}

// appendColumn writes the least of the numbers, and then each one's excess in just enough bits.
func appendColumn(page []byte, numbers []int64) []byte {
	least, most := numbers[0], numbers[0]
	for _, number := range numbers {
		least, most = min(least, number), max(most, number)
	}
	width := uint(bits.Len64(uint64(most - least)))
	if width > 56 {
		width = 64 // a wider number might not lie within one load
	}
	page = append(binary.AppendUvarint(page, uint64(least<<1^least>>63)), byte(width))
	if width == 0 {
		return page
	}
	start, length := len(page), (len(numbers)*int(width)+7)/8
	page = slices.Grow(page, length+slack)
	packed, pending, filled := page[start:start+length+slack], uint64(0), uint(0)
	for _, number := range numbers {
		pending |= uint64(number-least) << (filled & 7)
		binary.LittleEndian.PutUint64(packed[filled/8:], pending)
		pending >>= (filled&7 + width) &^ 7
		filled += width
	}
	return page[:start+length]
}

// column reads what appendColumn wrote.
type column struct {
	packed []byte
	least  int64
	width  uint
	mask   uint64
}

func (c *column) parse(d *decoder, rows int) {
	zigzag := d.number()
	c.least, c.width = int64(zigzag>>1)^-int64(zigzag&1), uint(d.below(65))
	c.mask = 1<<c.width - 1
	if c.packed = d.take((rows*int(c.width) + 7) / 8); !d.bad {
		c.packed = c.packed[:len(c.packed)+slack]
	}
}

func (c *column) excess(row int) uint64 {
	bit := uint(row) * c.width
	return binary.LittleEndian.Uint64(c.packed[bit/8:]) >> (bit & 7) & c.mask
}

func (c *column) at(row int) int64 { return c.least + int64(c.excess(row)) }

type valueColumn struct {
	column
	scale      int
	exceptions []byte
}

func (c *valueColumn) value(row int) point.Value {
	excess := c.excess(row)
	if excess < uint64(len(c.exceptions)/8) {
		return point.Value(binary.LittleEndian.Uint64(c.exceptions[8*excess:]))
	}
	return point.FromDecimal(c.least+int64(excess), c.scale)
}

// page is a parsed page.
type page struct {
	rows                    int
	gaps, partitions, times column
	timeBase, timeUnit      int64
	values                  []valueColumn
}

// parse reports whether data, which must have slack after it, is a page with the given number of fields.
func (p *page) parse(data []byte, fields int) bool {
	if len(data) == 0 {
		return false
	}
	d := decoder{rest: data[1:]}
	p.rows = int(data[0]) + 1
	p.gaps.parse(&d, p.rows)
	p.partitions.parse(&d, p.rows)
	p.timeBase, p.timeUnit = int64(d.number()), int64(timeUnits[d.below(len(timeUnits))])
	p.times.parse(&d, p.rows)
	p.values = slices.Grow(p.values[:0], fields)[:fields]
	for field := range p.values {
		c := &p.values[field]
		c.scale = d.below(point.MaxScale + 1)
		c.exceptions = d.take(8 * d.below(pageRows+1))
		c.parse(&d, p.rows)
	}
	return !d.bad && len(d.rest) == 0
}

func (p *page) time(row int) int64 { return p.timeBase + p.times.at(row)*p.timeUnit }

func (p *page) copyRow(dst *Rows, row int, time int64) {
	values := dst.Add(time, uint32(p.partitions.at(row)))
	for field := range values {
		values[field] = p.values[field].value(row)
	}
}
