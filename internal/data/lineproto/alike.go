package lineproto

import (
	"bytes"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Alike adds the points of the next lines to a stage, as long as each is spelled like a valid line before it and the stage
// is not full. It moves Line on, and returns by how many. It leaves any other line to Next.
func (p *Parser) Alike(stage *batch.Stage) (lines int) {
	if p.dialect == nil || p.verdict != 0 {
		return 0
	}
	s, at, first := p.rest, 0, stage.Len()
	for !stage.Full() && at < len(s)-p.unpadded {
		from, to, i := p.knownSeries(s, at)
		if to == from {
			break
		}
		known := p.dialect.last
		t, ok := tailAt(s, i, known.length)
		if !ok || !known.matches(t) {
			if known, t = p.dialect.find(s, i, bytes.IndexByte(s[i:], '\n')+1); known == nil {
				break
			}
		}
		count, ok := known.readCount(t)
		if !ok || count > uint64(p.maxCount) || i+known.length-at > MaxLineLen {
			break
		}
		time, room := nanoseconds(int64(count), p.unit), stage.Room()
		known.form.Begin((*batch.Head)(room[:]), to-from, time)
		if known.short && known.writeCodes(t, room) {
			copyMeter(room[known.form.MeterAt():], s[from:], to-from)
			stage.Commit(known.form.MeterAt() + to - from)
		} else {
			if !known.readValues(t, p.spare[:]) {
				break
			}
			stage.Add(s[from:to], time, known.fields, p.spare[:])
		}
		at = i + known.length
	}
	p.rest, p.Line = s[at:], p.Line+stage.Len()-first
	return stage.Len() - first
}

// copyMeter copies an id that has padding after it, and some of that. Short moves need no call.
func copyMeter(dst, src []byte, length int) {
	if length > padding {
		copy(dst, src[:length])
		return
	}
	to, from := (*[padding]byte)(dst), (*[padding]byte)(src)
	*(*[padding / 2]byte)(to[:]) = [padding / 2]byte(from[:])
	*(*[padding / 2]byte)(to[padding/2:]) = [padding / 2]byte(from[padding/2:])
}

// knownSeries returns where the id lies and where the tail starts, if the line at s[i:] has the last one's head and foot,
// and a valid id with no backslash. Otherwise the id is empty.
func (p *Parser) knownSeries(s []byte, i int) (from, to, tail int) {
	if head := p.head.pieces; len(head) == 1 && head[0].starts(s, i) {
		from = i + len(head[0].text)
	} else {
		from = p.head.match(s, i)
	}
	if from == 0 {
		return 0, 0, 0
	}
	if to = plainEnd(s, from); s[to] != ' ' && s[to] != ',' {
		if to = nameEnd(s, to); bytes.IndexByte(s[from:to], '\\') >= 0 || !utf8.Valid(s[from:to]) {
			return 0, 0, 0
		}
	}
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
