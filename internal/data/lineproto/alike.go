package lineproto

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Alike adds the points of the next lines to rows, as long as each is spelled like a valid line before it and rows has fewer
// than limit. Their partitions are arbitrary. It moves Line on, and returns by how many. It leaves any other line to Next.
func (p *Parser) Alike(rows *batch.Points, limit int) (lines int) {
	if p.dialect == nil || p.verdict != 0 {
		return 0
	}
	first, idBytes := rows.Len(), len(rows.IDs)
	rows.Extend(limit-first, (limit-first)*point.MaxMeterLen)
	s, at, row := p.rest, 0, first
	for ; row < limit; row++ {
		end := at + bytes.IndexByte(s[at:], '\n')
		if end <= at || len(s)-end <= padding || end-at > MaxLineLen {
			break
		}
		from, to, tail := p.knownSeries(s, at)
		if to == from || !p.readKnownTail(s, tail, end, rows.ValuesOf(row)) {
			break
		}
		idBytes += copy(rows.IDs[idBytes:], s[from:to])
		rows.IDEnds[row], rows.Times[row], at = uint32(idBytes), p.Time, end+1
	}
	rows.Truncate(row)
	p.rest, p.Line = s[at:], p.Line+row-first
	return row - first
}

// knownSeries returns where the id lies and where the tail starts, if the line at s[i:] has the last one's head and foot,
// and a plain id. Otherwise the id is empty.
func (p *Parser) knownSeries(s []byte, i int) (from, to, tail int) {
	if head := p.head.pieces; len(head) == 1 && head[0].starts(s, i) {
		from = i + len(head[0].text)
	} else {
		from = p.head.match(s, i)
	}
	if from == 0 {
		return 0, 0, 0
	}
	to = plainEnd(s, from)
	switch {
	case to-from > point.MaxMeterLen:
	case p.foot.tagged:
		tail = p.foot.match(s, to)
	case s[to] == ' ':
		tail = to + 1
	}
	if tail == 0 {
		return 0, 0, 0
	}
	return from, to, tail
}
