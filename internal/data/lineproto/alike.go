package lineproto

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/vector"
)

// Most lines differ from a valid line before them only in the id and the digits. A processor with AVX-512 reads such a
// line in a few vectors. That path decides nothing: it follows the shapes that Next has learned, and stops at any other line.

const (
	vectorBytes = 64
	// A vector has a lane for each of vectorFields values, and three for the timestamp. A lane has up to 8 digits.
	vectorFields = 5
	vectorTail   = 2 * vectorBytes
	// vectorReach is how far from a line's start vectors are loaded: a head, an id, a foot and a tail.
	vectorReach = 3*vectorBytes + vectorTail
)

// vectorShape is a shape whose tail fits two vectors, and whose numbers fit one.
type vectorShape struct {
	// Each byte of a tail of this shape exceeds its lowest by at most its span.
	lowest, span [vectorTail]byte
	places       [vectorBytes]byte // where each lane's digits lie in the tail; the last is highest
	fractionBits [8]uint64         // by lane: 8 for each digit after the point
	blanks       [8]point.Value    // by lane: the Value 0, or Missing
	placed       uint64            // the bits of the places that have a digit
	negative     uint64            // the bits of the lanes that have a minus sign
	slot         uint64
}

// learn makes v the vectorShape of s, unless that does not fit. Its tail comes with the newline, and free tells where any digit may stand.
func (v *vectorShape) learn(s *shape, text []byte, free []bool, fields int) (fits bool) {
	if !vector.Wide || len(text) > vectorTail || fields > vectorFields || slices.ContainsFunc(s.numbers, func(n number) bool { return n.sign == 0 }) {
		return false
	}
	*v = vectorShape{}
	var digits [2]uint64
	for i := range v.span {
		switch {
		case i >= len(text):
			v.span[i] = 0xff
		case free[i]:
			v.lowest[i], v.span[i] = '0', 9
		default:
			v.lowest[i] = text[i]
		}
		if i < len(text) && isDigit(text[i]) {
			digits[i/64] |= 1 << (i % 64)
		}
	}
	v.slot = (digits[0]*golden + digits[1] + uint64(len(text))) * golden >> (64 - shapeBits)
	for lane := range v.blanks {
		v.blanks[lane] = point.Missing
	}
	for _, n := range s.numbers {
		v.blanks[n.field], v.fractionBits[n.field] = point.FromReduced(0, 0), uint64(n.fractionBits)
		v.negative |= uint64(n.sign) >> 63 << n.field
		v.place(int(n.field), n.at, n.beforePoint, 1)
		v.place(int(n.field), n.at, n.rest, 0)
	}
	for i, run := range s.stamp {
		v.place(vectorFields+i, run.at, run.mask, 0)
	}
	return true
}

// place has a lane take the masked bytes of the word at an offset in the window, moved up by so many.
func (v *vectorShape) place(lane int, at uint8, mask uint64, up int) {
	for ; mask != 0; mask &^= 0xff << (bits.TrailingZeros64(mask) &^ 7) {
		i := bits.TrailingZeros64(mask) / 8
		v.places[8*lane+i+up] = at + byte(i) - lookBack
		v.placed |= 1 << (8*lane + i + up)
	}
}

// model is the last line. It has a shape only if it was valid, and that shape was known.
type model struct {
	shape           *shape
	line            []byte
	from, to, first int // where its id starts and ends, and where its tail starts
}

// vectorScan is what scanAlike works on.
type vectorScan struct {
	text             *byte
	read, last       int // the start of the next line, and the last at which one may start
	head, foot       *byte
	headLen, footLen int
	shapes           *[1 << shapeBits]*vectorShape
	maxCount         int64

	room, fields int
	ids          *byte
	idBytes      int
	idEnds       *uint32
	counts       *int64
	values       *point.Value
}

// Alike adds the points of the next lines to rows, as long as each is like the last that Next gave and rows has fewer
// than limit. Their partitions are arbitrary. It moves Line on, and returns by how many. It may always leave a line to Next.
func (p *Parser) Alike(rows *batch.Points, limit int) (lines int) {
	m, first := &p.model, rows.Len()
	if m.shape == nil || !m.shape.fitsVector || max(m.from, m.first-m.to) > vectorBytes || len(p.rest) < vectorReach || first >= limit {
		return 0
	}
	p.dialect.vectorShapes[m.shape.vector.slot] = &m.shape.vector
	idBytes := len(rows.IDs)
	rows.Extend(limit-first, (limit-first)*vectorBytes)
	scan := vectorScan{
		text: &p.rest[0], last: len(p.rest) - vectorReach, head: &m.line[0], foot: &m.line[m.to], headLen: m.from, footLen: m.first - m.to,
		shapes: &p.dialect.vectorShapes, maxCount: p.maxCount, room: limit - first, fields: rows.Fields,
		ids: &rows.IDs[0], idBytes: idBytes, idEnds: &rows.IDEnds[first], counts: &rows.Times[first], values: &rows.Values[first*rows.Fields],
	}
	lines = scanAlike(&scan)
	rows.Truncate(first + lines)
	for i := first; i < first+lines && p.unit != 1; i++ {
		rows.Times[i] = p.nanoseconds(rows.Times[i])
	}
	p.rest, p.Line = p.rest[scan.read:], p.Line+lines
	return lines
}
