package run

import (
	"encoding/binary"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Runs of version 1 have a column for each field. Such a page is turned into one of words whenever it is read, so an upgrade changes
// no file. They are all sealed about a late window later.

const (
	legacyVersion   = 1
	legacyPlaceBits = 9
	legacyPageRows  = 1 << legacyPlaceBits
)

// legacyPage reads one such page.
type legacyPage struct {
	varint.Reader
	lengths []uint64 // by piece
	steps   int
	frame   word.Frame
	rows    []uint64
}

// fromLegacy returns the page of words, with its slack, that has the rows of an earlier one. It returns nil if that makes no sense.
func fromLegacy(data []byte, fields point.FieldSet, rank uint32) []byte {
	p := legacyPage{Reader: varint.Reader{Rest: data}, frame: word.Frame{Layout: word.Plain(fields)}}
	pieces := p.Below(legacyPageRows) + 1
	p.steps = p.Below(legacyPageRows - pieces + 1)
	gaps := p.column(pieces)
	p.lengths = p.column(pieces)
	partitions, rows := p.column(pieces), 0
	for _, length := range p.lengths {
		rows += int(min(length-1, legacyPageRows)) + 1
	}
	if rows != pieces+p.steps {
		return nil
	}
	p.rows = make([]uint64, rows*p.frame.Words)
	p.readTimes()
	for w := 1; w < p.frame.Words; w++ {
		p.readValues(w)
	}
	if p.Bad || len(p.Rest) > 0 {
		return nil
	}
	encoder, rest := new(pageEncoder), p.rows
	for piece, length := range p.lengths {
		rank += uint32(gaps[piece])
		encoder.add(rank, uint32(partitions[piece]), p.frame, rest[:int(length)*p.frame.Words])
		rest = rest[int(length)*p.frame.Words:]
	}
	page := encoder.encode(nil)
	return append(page, make([]byte, bulk.Slack)...)[:len(page)]
}

func (p *legacyPage) packed(count, width int) []uint64 {
	numbers, packed := make([]uint64, count), p.Take((count*width+7)/8)
	if !p.Bad {
		bulk.Unpack(numbers, packed[:len(packed)+bulk.Slack], 0, uint(width), 0)
	}
	return numbers
}

// column reads the least number, the low bits of each one's excess over it, and the patches for those that have more.
func (p *legacyPage) column(count int) []uint64 {
	least, width := uint64(p.Int()), p.Below(65)
	numbers := p.packed(count, width)
	for i := range numbers {
		numbers[i] += least
	}
	if patches := p.Below(count + 1); patches > 0 {
		highs := p.packed(patches, p.Below(65))
		for i, place := range p.packed(patches, legacyPlaceBits) {
			numbers[int(place)%count] += highs[i] << width
		}
	}
	return numbers
}

// addUp sets a word of every row to the sum of its piece's first number and the steps so far.
func (p *legacyPage) addUp(w int, firsts, steps []uint64) {
	for piece, sum := range firsts {
		p.rows[w], w = sum, w+p.frame.Words
		for range p.lengths[piece] - 1 {
			sum, steps = sum+steps[0], steps[1:]
			p.rows[w], w = sum, w+p.frame.Words
		}
	}
}

func (p *legacyPage) readTimes() {
	scaled := func(base uint64, count int) []uint64 {
		unit, numbers := p.Uint(), p.column(count)
		for i, n := range numbers {
			numbers[i] = base + n*unit
		}
		return numbers
	}
	p.addUp(0, scaled(p.Uint(), len(p.lengths)), scaled(0, p.steps))
}

// readValues reads a field, whose codes are mantissas or else point into a list of exceptions.
func (p *legacyPage) readValues(w int) {
	scale, listed, firstListed := p.Below(point.MaxScale+1), p.Below(legacyPageRows+1), int64(math.MinInt64)
	if listed > 0 {
		firstListed = p.Int()
	}
	exceptions, firsts, steps := p.Take(8*listed), p.column(len(p.lengths)), p.column(p.steps)
	for i, step := range steps {
		steps[i] = uint64(varint.Unzigzag(step))
	}
	p.addUp(w, firsts, steps)
	for ; w < len(p.rows); w += p.frame.Words {
		if place := p.rows[w] - uint64(firstListed); place < uint64(len(exceptions)/8) {
			p.rows[w] = binary.LittleEndian.Uint64(exceptions[8*place:])
		} else {
			p.rows[w] = uint64(point.FromDecimal(int64(p.rows[w]), scale))
		}
	}
}
