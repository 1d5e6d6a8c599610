package lineproto

import (
	"bytes"
	"math/bits"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	eachByte = 0x0101010101010101
	highBits = 0x80 * eachByte
)

// parseSeries reads the measurement and the tags, and returns where they end.
func (p *Parser) parseSeries(s []byte, i int) (int, Fault) {
	var fault Fault
	if head := p.head.pieces; len(head) == 1 && head[0].starts(s, i) {
		i += len(head[0].text)
	} else if i, fault = p.parseHead(s, i); fault != 0 {
		return 0, fault
	}
	end := plainEnd(s, i)
	p.Meter = s[i:end]
	if s[end] != ' ' && s[end] != ',' || end == i {
		if end = nameEnd(s, i); end == i || s[end] == '=' {
			return 0, p.blame(BadTag, s[i:tokenEnd(s, i)])
		}
		if p.Meter = p.unescape(s[i:end]); !utf8.Valid(p.Meter) {
			return 0, p.blame(MeterNotUTF8, p.Meter)
		}
	}
	if len(p.Meter) > point.MaxMeterLen {
		return 0, p.blame(LongMeter, p.Meter)
	}
	if s[end] != ' ' || p.foot.tagged {
		if end, fault = p.parseFoot(s, end); fault != 0 {
			return 0, fault
		}
	}
	if p.dialect == nil {
		p.judge()
	}
	if p.verdict != 0 {
		return 0, p.blame(p.verdict, p.blamed)
	}
	return end, 0
}

// parseHead returns where the meter id starts.
func (p *Parser) parseHead(s []byte, i int) (int, Fault) {
	if end := p.head.match(s, i); end > 0 {
		return end, 0
	}
	p.head.forget(i)
	p.dialect = nil
	end := nameEnd(s, i)
	for s[end] == '=' {
		end = nameEnd(s, end+1)
	}
	if end == i {
		return 0, p.blame(NoMeasurement, nil)
	}
	p.takeMeasurement(p.unescape(s[i:end]))
	end, found, fault := p.readTags(&p.head, s, end)
	if found {
		p.head.cut(s, end, end)
		return end, 0
	}
	p.head.forget(0)
	if fault == 0 {
		fault = p.blame(NoMeter, nil)
	}
	return 0, fault
}

// parseFoot returns where the foot ends. A foot is learned with the space after it.
func (p *Parser) parseFoot(s []byte, i int) (int, Fault) {
	if end := p.foot.match(s, i); end > 0 {
		return end - 1, 0
	}
	p.foot.forget(i)
	p.dialect = nil
	end, found, fault := p.readTags(&p.foot, s, i)
	if found {
		fault = p.blame(TwoMeters, nil)
	}
	if fault == 0 && s[end] == ' ' {
		p.foot.cut(s, end+1, end+1)
	} else {
		p.foot.pieces = p.foot.pieces[:0]
	}
	return end, fault
}

// readTags takes the tags at s[i:] into t. It stops after the last, or at the value of the meter tag.
func (p *Parser) readTags(t *part, s []byte, i int) (end int, atMeter bool, fault Fault) {
	for s[i] == ',' {
		start := i + 1
		equals := nameEnd(s, start)
		if equals == start || s[equals] != '=' {
			return 0, false, p.blame(BadTag, s[start:tokenEnd(s, start)])
		}
		key := p.unescape(s[start:equals])
		if string(key) == p.settings.MeterTag {
			return equals + 1, true, 0
		}
		if i = nameEnd(s, equals+1); i == equals+1 || s[i] == '=' {
			return 0, false, p.blame(BadTag, s[start:tokenEnd(s, start)])
		}
		if !p.takeTag(t, key, s[equals+1:i]) {
			t.cut(s, equals+1, i)
		}
	}
	return i, false, 0
}

// plainEnd returns where the run of ASCII at s[i:] ends that has no separator, backslash or control byte.
// It may also stop early at a rare punctuation mark.
func plainEnd(s []byte, i int) int {
	for ; ; i += 8 {
		// A byte that is too small borrows, and so may flag later bytes, but never an earlier one.
		w := word(s, i)
		stops := (w | (w - (','+1)*eachByte) | ((w ^ '='*eachByte) - eachByte) | ((w ^ '\\'*eachByte) - eachByte)) & highBits
		if stops != 0 {
			return i + bits.TrailingZeros64(stops)>>3
		}
	}
}

// nameEnd returns the first comma, space or equals sign in s[i:] that is not escaped, or the line's end.
func nameEnd(s []byte, i int) int {
	for {
		if i = plainEnd(s, i); isSeparator(s[i]) || s[i] == '\n' {
			return i
		}
		if isEscape(s, i) {
			i++
		}
		i++
	}
}

// tokenEnd returns the first comma or blank in s[i:], or the line's end.
func tokenEnd(s []byte, i int) int {
	for ; ; i++ {
		if i = plainEnd(s, i); s[i] == ',' || s[i] == '\n' || isBlank(s[i]) {
			return i
		}
	}
}

func isSeparator(c byte) bool { return c == ',' || c == ' ' || c == '=' }

func isEscape(s []byte, i int) bool { return s[i] == '\\' && i+1 < len(s) && isSeparator(s[i+1]) }

func (p *Parser) unescape(name []byte) []byte {
	if bytes.IndexByte(name, '\\') < 0 {
		return name
	}
	plain := p.room(len(name))
	for i, c := range name {
		if !isEscape(name, i) {
			plain = append(plain, c)
		}
	}
	return plain
}
