package run

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// page is a parsed page.
type page struct {
	firstTime int64 // the oldest of its first meter
	sections  []section
}

// section is the rows of a page that have one frame.
type section struct {
	word.Frame
	rows       int
	passed     int      // how many pieces lie before those that are listed
	ranks      []uint32 // by listed piece
	starts     []uint16 // the first row of each of those, and the row after them
	partitions bulk.Column
	columns    []wordColumns // by word of a row
}

type wordColumns struct{ firsts, steps squeezed }

// scratch is the space for decoding, which any number of pages may share.
type scratch struct {
	squeezing              squeezing
	numbers, firsts, steps [maxPageRows]uint64
}

// parse reports whether data, which must have slack after it, is a page that begins with the given rank. Unless only is End, it lists
// just the pieces of that rank.
func (p *page) parse(data []byte, rank, only uint32, room *scratch) bool {
	d := varint.Reader{Rest: data}
	p.firstTime, p.sections = int64(d.Uint()), p.sections[:0]
	for rows := 0; len(d.Rest) > 0; {
		p.sections = column.Resized(p.sections, len(p.sections)+1)
		s := &p.sections[len(p.sections)-1]
		if !s.parse(&d, rank, only, maxPageRows-rows, room) {
			return false
		}
		rows += s.rows
	}
	return !d.Bad
}

func (s *section) parse(d *varint.Reader, rank, only uint32, maxRows int, room *scratch) bool {
	if encoded := d.Bytes(); s.Layout == nil || s.Encoded() != string(encoded) {
		s.Layout = word.Parse(encoded)
	}
	if s.Layout == nil {
		return false
	}
	s.Base = d.Int()
	pieces := d.Below(maxRows) + 1
	steps := d.Below(maxRows - pieces + 1)
	var gaps, lengths bulk.Column
	gaps.Read(d, pieces)
	lengths.Read(d, pieces)
	s.partitions.Read(d, pieces)
	s.columns = column.Resized(s.columns, s.Words)
	for w, cuts := range s.Cuts {
		if s.columns[w].firsts.parse(d, pieces, cuts); steps > 0 {
			s.columns[w].steps.parse(d, steps, cuts)
		}
	}
	if d.Bad {
		return false
	}
	if s.rows, s.passed = pieces+steps, 0; only != End {
		return s.listOne(only-rank, only, pieces, &gaps, &lengths)
	}
	bulk.UnpackColumn(room.firsts[:pieces], &gaps, 0)
	bulk.UnpackColumn(room.steps[:pieces], &lengths, 0)
	return s.list(uint64(rank), room.firsts[:pieces], room.steps[:pieces]) == uint64(pieces+steps)
}

// list sets the ranks and the starts of the pieces. It returns their rows, or 0 if they make no sense.
func (s *section) list(rank uint64, gaps, lengths []uint64) (rows uint64) {
	s.ranks, s.starts = column.Resized(s.ranks, len(gaps)), column.Resized(s.starts, len(gaps)+1)
	ranks, ends, used := s.ranks[:len(gaps)], s.starts[1:][:len(gaps)], uint64(0)
	lengths = lengths[:len(gaps)]
	for piece, gap := range gaps {
		rank, rows, used = rank+gap, rows+lengths[piece], used|gap|(lengths[piece]-1)
		ranks[piece], ends[piece] = uint32(rank), uint16(rows)
	}
	if s.starts[0] = 0; used > End || rank >= End {
		return 0
	}
	return rows
}

// listOne lists the pieces of one rank, which lies so far above the page's first, and reports whether they make sense.
func (s *section) listOne(above, rank uint32, pieces int, gaps, lengths *bulk.Column) bool {
	if !gaps.Within(0, 2*End) || !lengths.Within(1, 4*maxPageRows) {
		return false
	}
	var reached, row uint64
	s.passed, reached = gaps.Pass(pieces, uint64(above))
	_, row = lengths.Pass(s.passed, math.MaxUint64)
	s.ranks, s.starts = s.ranks[:0], append(s.starts[:0], uint16(row))
	for piece := s.passed; piece < pieces; piece++ {
		if reached += uint64(gaps.At(piece)); reached != uint64(above) {
			break
		}
		row += uint64(lengths.At(piece))
		s.ranks, s.starts = append(s.ranks, rank), append(s.starts, uint16(row))
	}
	// Each of the later pieces has a row too.
	return row+uint64(pieces-s.passed-len(s.ranks)) <= uint64(s.rows)
}

// within returns the pieces whose ranks are in [low, high).
func (s *section) within(low, high uint32) (from, to int) {
	from, _ = slices.BinarySearch(s.ranks, low)
	to, _ = slices.BinarySearch(s.ranks[from:], high)
	return from, from + to
}

// appendRows appends the rows of the pieces [from, to). A word that has only skipped fields is arbitrary.
func (s *section) appendRows(dst []uint64, from, to int, skip point.FieldSet, room *scratch) []uint64 {
	starts, at := s.starts[from:to+1], len(dst)
	rows := int(starts[to-from] - starts[0])
	dst = column.Resized(dst, at+rows*s.Words)
	firsts, steps := room.firsts[:to-from], room.steps[:rows-(to-from)]
	for w := 0; w < s.Words && from < to; w++ {
		if w > 0 && s.FieldsIn[w]&^skip == 0 {
			continue
		}
		s.columns[w].firsts.unpack(firsts, s.passed+from, room)
		s.columns[w].steps.unpack(steps, int(starts[0])-s.passed-from, room)
		join(dst[at+w:], s.Words, firsts, &room.steps, starts, stepBias(s.Cuts[w]))
	}
	return dst
}

// join adds up each piece's first word and its steps, into every stride-th word.
//
//go:noinline
func join(words []uint64, stride int, firsts []uint64, steps *[maxPageRows]uint64, starts []uint16, bias uint64) {
	at, step := 0, uint(0)
	starts = starts[:len(firsts)+1]
	for piece, w := range firsts {
		words[at], at = w, at+stride
		for end := step + uint(starts[piece+1]-starts[piece]) - 1; step < end; step++ {
			w += steps[step%maxPageRows] - bias
			words[at], at = w, at+stride
		}
	}
}

// decode adds the pieces [from, to) to a batch whose first meter has the rank low.
func (s *section) decode(dst *word.Batch, from, to int, low uint32, room *scratch) {
	at, start := uint32(len(dst.Words)), len(dst.Pieces)
	dst.Words, dst.Pieces = s.appendRows(dst.Words, from, to, 0, room), column.Resized(dst.Pieces, start+to-from)
	pieces := dst.Pieces[start:]
	partitions, ranks, starts := room.numbers[:len(pieces)], s.ranks[from:][:len(pieces)], s.starts[from:][:len(pieces)+1]
	bulk.UnpackColumn(partitions, &s.partitions, s.passed+from)
	for i := range pieces {
		p, rows := &pieces[i], uint32(starts[i+1]-starts[i])
		p.Frame, p.Meter, p.Partition, p.At, p.Rows = s.Frame, ranks[i]-low, uint32(partitions[i]), at, rows
		at += rows * uint32(s.Words)
	}
}
