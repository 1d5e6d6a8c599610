package run

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// maxWidth is the most bits that lie within one load of 8 bytes wherever they start. Wider numbers take 64.
	maxWidth = 56
	// placeBits holds a place in a column.
	placeBits = 9
	// widthSamples is about how many numbers of a column decide its width.
	widthSamples = 64
)

func loadable(width int) int {
	if width > maxWidth {
		return 64
	}
	return width
}

// columnEncoder holds the scratch space for writing columns.
type columnEncoder struct {
	places, highs [pageRows]uint64
}

// append writes the least of the numbers, and then the low bits of each one's excess over it. The few excesses
// that need more bits are patched from a list.
func (e *columnEncoder) append(page []byte, numbers []uint64) []byte {
	least, most := int64(math.MaxInt64), int64(math.MinInt64)
	for _, number := range numbers {
		least, most = min(least, int64(number)), max(most, int64(number))
	}
	if len(numbers) == 0 {
		least, most = 0, 0
	}
	full := loadable(bits.Len64(uint64(most - least)))
	width := chooseWidth(numbers, uint64(least), full)
	page = appendPacked(append(binary.AppendVarint(page, least), byte(width)), numbers, uint64(least), width)
	patches := 0
	if width < full {
		for place, number := range numbers {
			high := (number - uint64(least)) >> (width & 63)
			e.places[patches%pageRows], e.highs[patches%pageRows] = uint64(place), high
			patches += int((high | -high) >> 63)
		}
	}
	if page = binary.AppendUvarint(page, uint64(patches)); patches > 0 {
		page = appendPacked(append(page, byte(loadable(full-width))), e.highs[:patches], 0, loadable(full-width))
		page = appendPacked(page, e.places[:patches], 0, placeBits)
	}
	return page
}

// chooseWidth returns the width at which a sample of the excesses, with their patches, is shortest.
func chooseWidth(numbers []uint64, least uint64, full int) int {
	var needing [65]uint8
	sampled := 0
	for i, stride := 0, len(numbers)/widthSamples|1; i < len(numbers); i += stride {
		needing[bits.Len64(numbers[i]-least)]++
		sampled++
	}
	best, shortest, patched := full, sampled*full, 0
	for width := full - 1; width >= 0; width-- {
		patched += int(needing[width+1])
		if length := sampled*width + patched*(placeBits+full-width); length < shortest && width <= maxWidth {
			best, shortest = width, length
		}
	}
	return best
}

// appendPacked appends the low bits of each number's excess over least.
func appendPacked(page []byte, numbers []uint64, least uint64, width int) []byte {
	if width == 0 {
		return page
	}
	start, length := len(page), (len(numbers)*width+7)/8
	page = slices.Grow(page, length+slack)
	packed, mask, pending, filled := page[start:start+length+slack], uint64(1)<<width-1, uint64(0), 0
	for _, number := range numbers {
		low := (number - least) & mask
		pending |= low << (filled & 63)
		if filled += width; filled >= 64 {
			binary.LittleEndian.PutUint64(packed, pending)
			filled -= 64
			packed, pending = packed[8:], low>>(width-filled)
		}
	}
	binary.LittleEndian.PutUint64(packed, pending)
	return page[:start+length]
}

// packed reads what appendPacked wrote.
type packed struct {
	bytes []byte // with slack
	width uint
}

func (p *packed) parse(d *varint.Reader, count, width int) {
	if p.bytes, p.width = d.Take((count*width+7)/8), uint(width); !d.Bad {
		p.bytes = p.bytes[:len(p.bytes)+slack]
	}
}

func (p *packed) at(place int) uint64 {
	bit := uint(place) * p.width
	return binary.LittleEndian.Uint64(p.bytes[bit/8:]) >> (bit & 7) & (1<<p.width - 1)
}

// column reads what a columnEncoder wrote.
type column struct {
	least               uint64
	lows, highs, places packed
	patches             int
}

func (c *column) parse(d *varint.Reader, count int) {
	c.least = uint64(d.Int())
	c.lows.parse(d, count, d.Below(65))
	if c.patches = d.Below(count + 1); c.patches > 0 {
		c.highs.parse(d, c.patches, d.Below(65))
		c.places.parse(d, c.patches, placeBits)
	}
}

// unpack sets numbers to those of the column from a place on.
func (c *column) unpack(numbers []uint64, first int) []uint64 {
	bytes, width, mask, least := c.lows.bytes, c.lows.width, uint64(1)<<c.lows.width-1, c.least
	for i, bit := 0, uint(first)*width; i < len(numbers); i, bit = i+1, bit+width {
		numbers[i] = least + binary.LittleEndian.Uint64(bytes[bit/8:bit/8+8])>>(bit&7)&mask
	}
	for patch := range c.patches {
		if place := int(c.places.at(patch)) - first; place >= len(numbers) {
			break
		} else if place >= 0 {
			numbers[place] += c.highs.at(patch) << width
		}
	}
	return numbers
}
