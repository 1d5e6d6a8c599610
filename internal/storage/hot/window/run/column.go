package run

import (
	"encoding/binary"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// A column of words is squeezed: each bit field keeps only the bits that its range within the column needs, and the bit fields move together.
// The lowest bit field is also divided by its grain, which suits times. That is exact for any words, whatever they stand for.

// quadFields is how many bit fields one pass moves, which is all that a usual word has.
const quadFields = 4

// squeezing is how the words of one column are squeezed.
type squeezing struct {
	base      uint64 // the least of every bit field
	grain     uint64
	bitFields int
	// Each bit field has its mask in a squeezed word, and moves down so many bits to get there.
	masks [64]uint64
	moves [64]uint8
	width int
}

// addBitField adds the bit field that begins at a bit, and keeps so many. Only the lowest is listed if it keeps none.
func (s *squeezing) addBitField(start uint8, width int) {
	if start == 0 {
		s.bitFields, s.width = 0, 0
		clear(s.masks[:quadFields])
	} else if width == 0 {
		return
	}
	s.masks[s.bitFields], s.moves[s.bitFields] = (1<<width-1)<<s.width, start-uint8(s.width)
	s.bitFields, s.width = s.bitFields+1, s.width+width
}

// appendSqueezed appends some words, at least one, whose bit fields begin at the cuts. It uses as much scratch space as there are words.
func (s *squeezing) appendSqueezed(page []byte, words, scratch []uint64, cuts []uint8) []byte {
	leasts, greatests := bitFieldExtremes(words, cuts)
	for i, start := range cuts[:len(cuts)-1] {
		least, greatest := leasts&bitFieldMask(cuts, i), greatests&bitFieldMask(cuts, i)
		span := (greatest - least) >> start
		if start == 0 {
			s.grain = grainOf(words, 1<<cuts[1]-1, least, span)
			span /= s.grain
		}
		s.addBitField(start, bits.Len64(span))
		page = append(page, byte(bits.Len64(span)))
	}
	s.base = leasts
	page = binary.AppendUvarint(binary.LittleEndian.AppendUint64(page, s.base), s.grain)
	s.squeeze(scratch, words, 1<<cuts[1]-1)
	for bitField := quadFields; bitField < s.bitFields; bitField++ {
		base, move, mask := s.base, s.moves[bitField]%64, s.masks[bitField]
		for i, w := range words {
			scratch[i] |= (w - base) >> move & mask
		}
	}
	return bulk.AppendAbove(page, scratch[:len(words)], 0, s.width)
}

func bitFieldMask(cuts []uint8, bitField int) uint64 { return 1<<cuts[bitField+1] - 1<<cuts[bitField] }

// bitFieldExtremes returns the words that have the least and the greatest of every bit field.
func bitFieldExtremes(words []uint64, cuts []uint8) (leasts, greatests uint64) {
	for bitField, last := 0, len(cuts)-2; bitField <= last; bitField += 2 {
		least, greatest := pairExtremes(words, bitFieldMask(cuts, bitField), bitFieldMask(cuts, min(bitField+1, last)))
		leasts, greatests = leasts|least, greatests|greatest
	}
	return leasts, greatests
}

//go:noinline
func pairExtremes(words []uint64, a, b uint64) (leasts, greatests uint64) {
	leastA, leastB, greatestA, greatestB := a, b, uint64(0), uint64(0)
	for _, w := range words {
		leastA, leastB, greatestA, greatestB = min(leastA, w&a), min(leastB, w&b), max(greatestA, w&a), max(greatestB, w&b)
	}
	return leastA | leastB, greatestA | greatestB
}

// grainOf returns the greatest number that divides each masked word's excess over the least, the greatest of which is span.
func grainOf(words []uint64, mask, least, span uint64) uint64 {
	grain := max(span, 1)
	for grain > 1 {
		divisor, limit := word.DivisorOf(grain), span/grain
		for len(words) > 0 && divisor.Divide(words[0]&mask-least) <= limit {
			words = words[1:]
		}
		if len(words) == 0 {
			break
		}
		for rest := words[0]&mask - least; rest != 0; {
			grain, rest = rest, grain%rest
		}
	}
	return grain
}

// squeeze moves the first quadFields.
//
//go:noinline
func (s *squeezing) squeeze(squeezed, words []uint64, lowest uint64) {
	divisor := word.DivisorOf(s.grain)
	squeezed = squeezed[:len(words)]
	for i, w := range words {
		w -= s.base
		squeezed[i] = divisor.Divide(w&lowest) | w>>(s.moves[1]%64)&s.masks[1] | w>>(s.moves[2]%64)&s.masks[2] | w>>(s.moves[3]%64)&s.masks[3]
	}
}

// expand undoes squeeze.
//
//go:noinline
func (s *squeezing) expand(words, squeezed []uint64) {
	grain, second, third, fourth := s.grain, uint64(1)<<s.moves[1], uint64(1)<<s.moves[2], uint64(1)<<s.moves[3]
	words = words[:len(squeezed)]
	for i, x := range squeezed {
		words[i] = s.base + x&s.masks[0]*grain + x&s.masks[1]*second + x&s.masks[2]*third + x&s.masks[3]*fourth
	}
}

// squeezed reads what appendSqueezed wrote.
type squeezed struct {
	cuts, widths []byte
	base, grain  uint64
	packed       bulk.Column
}

func (c *squeezed) parse(d *varint.Reader, count int, cuts []uint8) {
	c.cuts, c.widths = cuts, d.Take(len(cuts)-1)
	for i, width := range c.widths {
		if width > cuts[i+1]-cuts[i] {
			d.Fail()
		}
	}
	if base := d.Take(8); base != nil {
		c.base, c.grain = binary.LittleEndian.Uint64(base), d.Uint()
	}
	c.packed.Read(d, count)
}

// unpack sets words to those of the column from a place on.
func (c *squeezed) unpack(words []uint64, first int, room *scratch) {
	if len(words) == 0 {
		return
	}
	s, numbers := &room.squeezing, room.numbers[:len(words)]
	s.base, s.grain = c.base, c.grain
	for i, width := range c.widths {
		s.addBitField(c.cuts[i], int(width))
	}
	bulk.UnpackColumn(numbers, &c.packed, first)
	s.expand(words, numbers)
	for bitField := quadFields; bitField < s.bitFields; bitField++ {
		move, mask := s.moves[bitField]%64, s.masks[bitField]
		for i, x := range numbers {
			words[i] += x & mask << move
		}
	}
}
