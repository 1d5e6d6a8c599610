package run

import (
	"encoding/binary"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// A page has a section for each frame of its rows. A section has a column of the first row of each piece, and one of the steps
// from row to row, taken word by word. Columns have fixed widths, so that a look-up decodes only the pieces that it wants.
const (
	// A page ends as soon as it may once it has pageRows or pageWords.
	pageRows, pageWords = 512, 1024
	// MaxUnbroken is the most rows that may be added between two places at which a page may end.
	MaxUnbroken = 512
	maxPageRows = pageRows + MaxUnbroken
)

// pageEncoder gathers the rows of a page.
type pageEncoder struct {
	sections    []*sectionEncoder // those beyond its length are spare
	current     *sectionEncoder
	rows, words int
	firstRank   uint32
	firstTime   int64 // the oldest of the first meter

	squeezing        squeezing
	numbers, scratch [maxPageRows]uint64
}

type sectionEncoder struct {
	word.Frame
	rank          uint32 // of the last piece
	pieces        []pieceHead
	firsts, steps []uint64 // row by row
}

type pieceHead struct{ gap, rows, partition uint32 }

// begin starts a page with a meter, whose oldest time is at most the given one.
func (e *pageEncoder) begin(rank uint32, time int64) { e.firstRank, e.firstTime = rank, time }

// add adds a piece. Ranks must not fall.
func (e *pageEncoder) add(rank, partition uint32, f word.Frame, rows []uint64) {
	if rank == e.firstRank {
		e.firstTime = min(e.firstTime, f.Time(rows[0]))
	}
	if e.current == nil || e.current.Frame != f {
		e.turnTo(f)
	}
	s, words, count := e.current, f.Words, len(rows)
	if words == 1 {
		s.firsts = append(s.firsts, rows[0])
	} else {
		s.firsts, count = append(s.firsts, rows[:words]...), count/words
	}
	later, start := rows[words:], len(s.steps)
	s.steps = column.Resized(s.steps, start+len(later))
	steps, earlier := s.steps[start:][:len(later)], rows[:len(later)]
	for i, w := range later {
		steps[i] = w - earlier[i]
	}
	s.pieces, s.rank = append(s.pieces, pieceHead{rank - s.rank, uint32(count), partition}), rank
	e.rows, e.words = e.rows+count, e.words+len(rows)
}

func (e *pageEncoder) turnTo(f word.Frame) {
	i := slices.IndexFunc(e.sections, func(s *sectionEncoder) bool { return s.Frame == f })
	if i < 0 {
		i, e.sections = len(e.sections), column.Resized(e.sections, len(e.sections)+1)
		if e.sections[i] == nil {
			e.sections[i] = new(sectionEncoder)
		}
		s := e.sections[i]
		s.Frame, s.rank, s.pieces, s.firsts, s.steps = f, e.firstRank, s.pieces[:0], s.firsts[:0], s.steps[:0]
	}
	e.current = e.sections[i]
}

// encode appends the page, and forgets its rows.
func (e *pageEncoder) encode(page []byte) []byte {
	page = binary.AppendUvarint(page, uint64(e.firstTime))
	for _, s := range e.sections {
		page = append(binary.AppendUvarint(page, uint64(len(s.Encoded()))), s.Encoded()...)
		page = binary.AppendVarint(page, s.Base)
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(len(s.pieces)-1)), uint64(len(s.steps)/s.Words))
		page = e.appendHeads(page, s.pieces)
		for w, cuts := range s.Cuts {
			page = e.appendWords(page, s.firsts[w:], s.Words, 0, cuts)
			if len(s.steps) > 0 {
				page = e.appendWords(page, s.steps[w:], s.Words, stepBias(cuts), cuts)
			}
		}
	}
	e.sections, e.current, e.rows, e.words = e.sections[:0], nil, 0, 0
	return page
}

// stepBias returns the word that is added to each step. It has the top bit of every bit field, so a bit field that falls borrows from no other.
func stepBias(cuts []uint8) (bias uint64) {
	for _, end := range cuts[1:] {
		bias |= 1 << (end - 1)
	}
	return bias
}

func (e *pageEncoder) appendHeads(page []byte, pieces []pieceHead) []byte {
	numbers := e.numbers[:len(pieces)]
	for i := range pieces {
		numbers[i] = uint64(pieces[i].gap)
	}
	page = bulk.AppendColumn(page, numbers)
	for i := range pieces {
		numbers[i] = uint64(pieces[i].rows)
	}
	page = bulk.AppendColumn(page, numbers)
	for i := range pieces {
		numbers[i] = uint64(pieces[i].partition)
	}
	return bulk.AppendColumn(page, numbers)
}

// appendWords appends every stride-th word, from the first, plus a bias.
func (e *pageEncoder) appendWords(page []byte, words []uint64, stride int, bias uint64, cuts []uint8) []byte {
	numbers := e.numbers[:(len(words)+stride-1)/stride]
	for i := range numbers {
		numbers[i] = words[i*stride] + bias
	}
	return e.squeezing.appendSqueezed(page, numbers, e.scratch[:], cuts)
}
