package run

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Runs of version 1 have a column for each field. Such a page is turned into one of words whenever it is read, so an upgrade changes
// no file. They are all sealed about a late window later.

const (
	legacyVersion   = 1
	legacyPlaceBits = 9
	legacyPageRows  = 1 << legacyPlaceBits
)

// legacyPage reads one such page after another.
type legacyPage struct {
	varint.Reader
	pieces, steps int
	// The pieces from one place on are wanted. They have these lengths, and their steps begin at a place.
	first, firstStep int
	lengths          []uint64
	frame            word.Frame
	rows             []uint64

	columns [5][legacyPageRows]uint64
	encoder pageEncoder
}

var legacyPages = sync.Pool{New: func() any { return new(legacyPage) }}

// fromLegacy returns the page of words, with its slack, that has an earlier one's rows of a rank, or with End all its rows. It returns
// nil if that makes no sense. Both begin at the first rank.
func fromLegacy(data []byte, plain *word.Layout, firstRank, only uint32) []byte {
	p := legacyPages.Get().(*legacyPage)
	defer legacyPages.Put(p)
	p.Reader, p.frame = varint.Reader{Rest: data}, word.Frame{Layout: plain}
	p.pieces = p.Below(legacyPageRows) + 1
	p.steps = p.Below(legacyPageRows - p.pieces + 1)
	ranks, lengths, partitions := p.column(0, p.pieces), p.column(1, p.pieces), p.column(2, p.pieces)
	if !p.choose(ranks, lengths, uint64(firstRank), only) {
		return nil
	}
	firstTime := p.readTimes()
	for w := 1; w < plain.Words; w++ {
		p.readValues(w)
	}
	if p.Bad || len(p.Rest) > 0 {
		return nil
	}
	p.encoder.begin(firstRank, firstTime)
	rest := p.rows
	for i, length := range p.lengths {
		p.encoder.add(uint32(ranks[p.first+i]), uint32(partitions[p.first+i]), p.frame, rest[:int(length)*plain.Words])
		rest = rest[int(length)*plain.Words:]
	}
	return slices.Grow(p.encoder.encode(nil), bulk.Slack)
}

// choose turns the steps in rank into ranks, and finds the wanted pieces. It reports whether the lengths make sense.
func (p *legacyPage) choose(ranks, lengths []uint64, rank uint64, only uint32) bool {
	rows, wanted, end := 0, 0, 0
	p.first, p.firstStep = 0, 0
	for piece, length := range lengths {
		if length-1 >= legacyPageRows || ranks[piece] >= End {
			return false
		}
		rank, rows = rank+ranks[piece], rows+int(length)
		if ranks[piece] = rank; only == End || rank == uint64(only) {
			wanted, end = wanted+int(length), piece+1
		} else if rank < uint64(only) {
			p.first, p.firstStep, end = piece+1, rows-piece-1, piece+1
		}
	}
	p.lengths, p.rows = lengths[p.first:end], column.Resized(p.rows, min(wanted, legacyPageRows)*p.frame.Words)
	return rows == p.pieces+p.steps
}

func (p *legacyPage) unpack(numbers []uint64, width int, least uint64) []uint64 {
	if packed := p.Take((len(numbers)*width + 7) / 8); !p.Bad {
		bulk.Unpack(numbers, packed[:len(packed)+bulk.Slack], 0, uint(width), least)
	}
	return numbers
}

// column reads into one of the columns the least number, the low bits of each one's excess over it, and the patches for those that have more.
func (p *legacyPage) column(into, count int) []uint64 {
	least, width := uint64(p.Int()), p.Below(65)
	numbers := p.unpack(p.columns[into][:count], width, least)
	if patches := p.Below(count + 1); patches > 0 {
		highs := p.unpack(p.encoder.numbers[:patches], p.Below(65), 0)
		for i, place := range p.unpack(p.encoder.scratch[:patches], legacyPlaceBits, 0) {
			numbers[int(place%legacyPageRows)%count] += highs[i] << width
		}
	}
	return numbers
}

// wanted returns the wanted pieces' part of all the first numbers, and of all the steps.
func (p *legacyPage) wanted(firsts, steps []uint64) (_, _ []uint64) {
	return firsts[p.first:][:len(p.lengths)], steps[p.firstStep:][:len(p.rows)/p.frame.Words-len(p.lengths)]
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

// readTimes returns the page's first.
func (p *legacyPage) readTimes() int64 {
	base, firstUnit, firsts := p.Uint(), p.Uint(), p.column(3, p.pieces)
	stepUnit := p.Uint()
	firsts, steps := p.wanted(firsts, p.column(4, p.steps))
	for i, first := range firsts {
		firsts[i] = base + first*firstUnit
	}
	for i := range steps {
		steps[i] *= stepUnit
	}
	p.addUp(0, firsts, steps)
	return int64(base)
}

// readValues reads a field, whose codes are mantissas or else point into a list of exceptions.
func (p *legacyPage) readValues(w int) {
	scale, listed, firstListed := p.Below(point.MaxScale+1), p.Below(legacyPageRows+1), int64(math.MinInt64)
	if listed > 0 {
		firstListed = p.Int()
	}
	exceptions := p.Take(8 * listed)
	firsts, steps := p.wanted(p.column(3, p.pieces), p.column(4, p.steps))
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
