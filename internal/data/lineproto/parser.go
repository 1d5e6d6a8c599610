// Package lineproto parses InfluxDB line protocol into meter readings. It keeps only what Wattshed stores:
// one tag, numeric fields with known names, and the timestamp. Each line stands alone, so a bad one never
// costs its neighbours. Parsing allocates nothing per line.
package lineproto

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// MaxLineLen is the most bytes that a line with a point may have.
const MaxLineLen = 64 << 10

// padding is how far past a line's newline the parser may read, so that it can load whole words.
const padding = blockLen

// AnyUnit stands for the unit that puts a timestamp nearest to the present, whichever line it is on.
const AnyUnit time.Duration = -1

const byteOrderMark = "\ufeff"

var noValues = [point.MaxFields]point.Value(slices.Repeat([]point.Value{point.Missing}, point.MaxFields))

// Parser reads the lines of one body after another. It remembers how the last line was spelled, since the
// next is nearly always spelled alike. The zero Parser is ready for Reset.
type Parser struct {
	// Line counts from 1, and includes blank lines and comments.
	Line int
	// Fault is why the line is invalid, or 0. Culprit is then the text at fault, if there is any.
	Fault   Fault
	Culprit []byte
	// The line's point, if it has no Fault. Values is valid until the next call of Next, and Meter until Reset.
	Meter  []byte
	Time   int64
	Values []point.Value
	Fields uint64 // bit n is set unless Values[n] is Missing

	// Measurement is the line's, and Suffix is what its field tags add to its fields' names.
	Measurement, Suffix []byte
	// Dropped has the names since Reset that the settings' Dropping lacks, or is nil.
	Dropped map[string]cluster.Names

	rest     []byte
	size     int // of the body
	unpadded int // the length of the body's last lines, which have no padding after them
	settings *cluster.Settings
	unit     int64
	maxCount int64 // the largest timestamp that fits in nanoseconds

	head, foot part     // of the last line
	verdict    Fault    // on those two
	blamed     []byte   // the verdict's culprit
	dialect    *dialect // that they choose
	dialects   []*dialect
	fields     []string // that the dialects spell

	values [point.MaxFields]point.Value
	spare  [point.MaxFields]point.Value // for the lines that Alike reads
	copies []byte                       // of the lines that have no padding after them in the body, and of names without their escapes
}

// Reset starts on a new body, whose timestamps count the given unit. Values follow the order of the settings' fields.
// The settings must not change until the next Reset.
func (p *Parser) Reset(body []byte, unit time.Duration, settings *cluster.Settings) {
	p.rest, p.Line, p.Meter, p.Culprit, p.Measurement, p.blamed = bytes.TrimPrefix(body, []byte(byteOrderMark)), 0, nil, nil, nil, nil
	p.unpadded = len(p.rest) - 1 - bytes.LastIndexByte(p.rest[:max(0, len(p.rest)-padding)], '\n')
	p.size, p.copies = len(body), p.copies[:0]
	p.unit, p.maxCount = int64(unit), math.MaxInt64/max(int64(unit), 1)
	p.adopt(settings)
}

// Progress returns the share of the body that has been read, which is above 0.
func (p *Parser) Progress() float64 { return float64(1+p.size-len(p.rest)) / float64(1+p.size) }

// Next moves to the next line that is neither blank nor a comment, and reports whether there is one.
func (p *Parser) Next() bool {
	for len(p.rest) > 0 {
		p.Line++
		line := p.rest
		end := bytes.IndexByte(line, '\n')
		if end < 0 {
			end = len(line)
		}
		p.rest = line[min(end+1, len(line)):]
		start := 0
		if bytes.HasPrefix(line, []byte(byteOrderMark)) { // A collector joins messages, each of which may have one.
			start = len(byteOrderMark)
		}
		for start < end && isBlank(line[start]) {
			start++
		}
		switch {
		case start == end || line[start] == '#':
			rest := bytes.TrimLeft(p.rest, "\n")
			p.Line, p.rest = p.Line+len(p.rest)-len(rest), rest
			continue
		case end > MaxLineLen:
			p.Fault, p.Culprit = LongLine, nil
			return true
		case len(p.rest) < padding:
			line = append(append(p.room(end+1+padding), line[:end]...), '\n')[:end+1+padding]
		}
		p.Fault = p.parse(line, start, end)
		return true
	}
	return false
}

// parse reads the line at s[i:]. Here and below, the line ends at a newline that is followed by padding.
func (p *Parser) parse(s []byte, i, end int) Fault {
	i, fault := p.parseSeries(s, i)
	if fault != 0 {
		return fault
	}
	i = skipSpaces(s, i)
	if p.readKnownTail(s, i, end+1-i) {
		return 0
	}
	fault = p.parseTail(s, i)
	if fault == 0 {
		p.dialect.learn(s, i, end+1-i)
	}
	return fault
}

// readKnownTail sets the point's values and time from the tail at s[i:], if that has a known shape and is valid.
func (p *Parser) readKnownTail(s []byte, i, length int) bool {
	known, t := p.dialect.find(s, i, length)
	if known == nil {
		return false
	}
	p.setFields(known.fields)
	count, ok := known.readCount(t)
	p.Time = nanoseconds(int64(count), p.unit)
	return ok && count <= uint64(p.maxCount) && known.readValues(t, p.Values)
}

// setFields makes the values of all other fields Missing.
func (p *Parser) setFields(fields uint64) {
	for stale := p.Fields &^ fields; stale != 0; stale &= stale - 1 {
		p.values[bits.TrailingZeros64(stale)] = point.Missing
	}
	p.Fields = fields
}

// parseTail reads the fields and the timestamp, whatever their shape.
func (p *Parser) parseTail(s []byte, i int) Fault {
	p.setFields(0)
	i, fault := p.parseFields(s, i)
	if fault != 0 {
		return fault
	}
	return p.parseTime(s, skipSpaces(s, i))
}

// room returns an empty slice with space for n bytes, which stay untouched until Reset.
func (p *Parser) room(n int) []byte {
	if cap(p.copies)-len(p.copies) < n {
		p.copies = make([]byte, 0, max(n, 16<<10))
	}
	start := len(p.copies)
	p.copies = p.copies[:start+n]
	return p.copies[start : start : start+n]
}

func (p *Parser) blame(fault Fault, culprit []byte) Fault {
	p.Culprit = culprit
	return fault
}

func isBlank(c byte) bool { return c <= ' ' && (c == ' ' || c == '\t' || c == '\r') }

func skipSpaces(s []byte, i int) int {
	for s[i] == ' ' {
		i++
	}
	return i
}

// atEnd reports whether the line has nothing but blanks from i on.
func atEnd(s []byte, i int) bool {
	for isBlank(s[i]) {
		i++
	}
	return s[i] == '\n'
}

func word(s []byte, i int) uint64 { return binary.LittleEndian.Uint64(s[i : i+8]) }

// A literal is text that a line is expected to have, with no newline in it. Its first 16 bytes are
// compared as two words.
type literal struct {
	text         []byte
	words, masks [2]uint64
}

// nothing is a literal that no line has.
var nothing = literal{words: [2]uint64{1}}

func newLiteral(text []byte) literal {
	var first [16]byte
	n := copy(first[:], text)
	return literal{text, [2]uint64{word(first[:], 0), word(first[:], 8)}, [2]uint64{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}}
}

// starts reports whether s[i:] starts with the literal.
func (l *literal) starts(s []byte, i int) bool {
	if len(l.text) > 16 {
		return bytes.HasPrefix(s[i:], l.text)
	}
	first := (*[16]byte)(s[i:])
	return word(first[:], 0)&l.masks[0] == l.words[0] && word(first[:], 8)&l.masks[1] == l.words[1]
}
