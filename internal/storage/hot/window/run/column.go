package run

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// Numbers that are wider than maxWidth take 64 bits.
	maxWidth = bulk.MaxWidth
	// placeBits holds a place in a column.
	placeBits = 9
	// widthSamples is about how many numbers of a column decide its width.
	widthSamples = 128
)

func loadable(width int) int {
	if width > maxWidth {
		return 64
	}
	return width
}

// columnEncoder writes one column of page after page.
type columnEncoder struct {
	width int // that suited a recent page
	pages int
}

// A column's width is chosen again after widthPages.
const widthPages = 8

// patches is the scratch space for writing columns.
type patches struct{ places, highs [pageRows]uint64 }

// append writes the least of the numbers, and then the low bits of each one's excess over it. The few excesses
// that need more bits are patched from a list.
func (e *columnEncoder) append(page []byte, numbers []uint64, list *patches) []byte {
	var least, most int64
	if len(numbers) > 0 {
		least, most = bulk.Extremes(numbers)
	}
	return e.appendAbove(page, numbers, least, loadable(bits.Len64(uint64(most-least))), list)
}

// appendAbove is append for numbers whose excesses over least are known to have at most full bits.
func (e *columnEncoder) appendAbove(page []byte, numbers []uint64, least int64, full int, list *patches) []byte {
	if full == 0 {
		return append(binary.AppendVarint(page, least), 0, 0)
	}
	count, width := 0, min(e.width, full)
	if e.pages%widthPages != 0 && width < full {
		count = list.find(numbers, uint64(least), width)
	}
	if e.pages%widthPages == 0 || count > len(numbers)/4 {
		e.width = chooseWidth(numbers, uint64(least), full)
		if count, width = 0, e.width; width < full {
			count = list.find(numbers, uint64(least), width)
		}
	}
	e.pages++
	page = appendPacked(append(binary.AppendVarint(page, least), byte(width)), numbers, uint64(least), width)
	if page = binary.AppendUvarint(page, uint64(count)); count > 0 {
		page = appendPacked(append(page, byte(loadable(full-width))), list.highs[:count], 0, loadable(full-width))
		page = appendPacked(page, list.places[:count], 0, placeBits)
	}
	return page
}

// find lists the numbers whose excess needs more than a width, and returns how many there are.
func (p *patches) find(numbers []uint64, least uint64, width int) int {
	count := bulk.Above(p.places[:], numbers, least, 1<<width-1)
	for i, place := range p.places[:count] {
		p.highs[i] = (numbers[place] - least) >> (width & 63)
	}
	return count
}

// chooseWidth returns the width at which a sample of the excesses, with their patches, is shortest.
func chooseWidth(numbers []uint64, least uint64, full int) int {
	var needing [65]uint16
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
	bulk.Pack(page[start:start+length+slack], numbers, uint(width), least)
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

// A column is summed in place if it has at most this width, and about this many patches.
const maxSummedWidth, maxSummedPatches = 4, 16

// lowestBits has, for each such width, the lowest bit of every number that fits in one load.
var lowestBits = [maxSummedWidth + 1]uint64{1: 1<<56 - 1, 2: (1<<56 - 1) / 3, 3: (1<<54 - 1) / 7, 4: (1<<56 - 1) / 15}

// sum returns the total of the first numbers.
func (c *column) sum(count int) uint64 {
	total, width := c.least*uint64(count), c.lows.width
	lowest, stride := lowestBits[width], uint(bits.Len64(lowestBits[width]))+width-1
	for bit, end := uint(0), uint(count)*width; bit < end; bit += stride {
		word := binary.LittleEndian.Uint64(c.lows.bytes[bit/8:]) >> (bit & 7) & (1<<(min(end-bit, stride)&63) - 1)
		for plane := range width {
			total += uint64(bits.OnesCount64(word>>(plane&63)&lowest)) << (plane & 63)
		}
	}
	for patch := 0; patch < c.patches && int(c.places.at(patch)) < count; patch++ {
		total += c.highs.at(patch) << width
	}
	return total
}

// unpack sets numbers to those of the column from a place on.
func (c *column) unpack(numbers []uint64, first int) []uint64 {
	width := c.lows.width
	bulk.Unpack(numbers, c.lows.bytes, uint(first)*width, width, c.least)
	patch := 0
	if first > 0 {
		patch = sort.Search(c.patches, func(patch int) bool { return int(c.places.at(patch)) >= first })
	}
	for ; patch < c.patches; patch++ {
		place := uint(int(c.places.at(patch)) - first)
		if place >= uint(len(numbers)) {
			break
		}
		numbers[place] += c.highs.at(patch) << width
	}
	return numbers
}
