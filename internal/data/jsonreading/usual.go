package jsonreading

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/lineproto"
)

// Nearly every reading is a flat object of plain names, a plain id and numbers. The decoder and then nextMember would pass over such text
// twice, at five times the cost of this file's one pass. It gives up at anything else, and leaves every fault to them.

// A scanner is a place in a text. Once it has failed, it is at the end.
type scanner struct {
	text   []byte
	at     int
	failed bool
}

func (s *scanner) fail() { s.at, s.failed = len(s.text), true }

// peek passes any white space, and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if c := s.text[s.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

// takes passes the next byte if it is the given one.
func (s *scanner) takes(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

// inPlainText marks the bytes that stand for themselves both in a string and in a line's name.
var inPlainText = func() (table [256]bool) {
	for c := '!'; c <= '~'; c++ {
		table[c] = !special[c] && c != '"'
	}
	return table
}()

// plainText reads a string of such bytes, which is not empty.
func (s *scanner) plainText() []byte {
	if s.peek() == '"' {
		text := s.text[s.at+1:]
		for length, c := range text {
			if inPlainText[c] {
				continue
			}
			if c != '"' || length == 0 {
				break
			}
			s.at += length + len(`""`)
			return text[:length]
		}
	}
	s.fail()
	return nil
}

// digitsEnd returns where the digits that begin at some place end.
func digitsEnd(text []byte, at int) int {
	for at < len(text) && text[at]-'0' < 10 {
		at++
	}
	return at
}

// number reads one that has no exponent, or else stops before that.
func (s *scanner) number() []byte {
	text, first := s.text[s.at:], 0
	if len(text) > 0 && text[0] == '-' {
		first++
	}
	end := digitsEnd(text, first)
	sound := end == first+1 || end > first && text[first] != '0'
	if point := end; point < len(text) && text[point] == '.' {
		end = digitsEnd(text, point+1)
		sound = sound && end > point+1
	}
	if s.at += end; !sound {
		s.fail()
	}
	return text[:end]
}

// appendUsual is Append for a text of usual readings and arrays of them, and reports whether it was that.
func (c *Converter) appendUsual(dst, text []byte) (_ []byte, usual bool) {
	s := scanner{text: text}
	c.prepare()
	for s.peek(); s.at < len(text); s.peek() {
		inArray := s.takes('[')
		for more := true; more; more = inArray && s.takes(',') {
			dst = c.appendUsualReading(dst, &s)
		}
		if inArray && !s.takes(']') {
			s.fail()
		}
	}
	return dst, !s.failed
}

// spelling is what all the lines of one meter tag and unit have in common.
type spelling struct {
	tag  string
	unit time.Duration
	head []byte
	// If the unit is a power of ten, zeros follow its 1, and mostCount is the latest time in it.
	zeros, mostCount string
}

// prepare makes the spelling that of the present settings.
func (c *Converter) prepare() {
	if c.head != nil && c.tag == c.MeterTag && c.unit == c.Unit {
		return
	}
	c.spelling = spelling{tag: c.MeterTag, unit: c.Unit, head: append(appendEscaped([]byte("_,"), c.MeterTag), '=')}
	if digits := strconv.FormatInt(int64(c.Unit), 10); strings.TrimRight(digits, "0") == "1" {
		c.zeros, c.mostCount = digits[1:], strconv.FormatInt(math.MaxInt64/int64(c.Unit), 10)
	}
}

func (c *Converter) appendUsualReading(dst []byte, s *scanner) []byte {
	start, meter, fields := s.at, []byte(nil), c.fields[:0]
	c.stamp = c.stamp[:0]
	for more := s.takes('{'); more; more = s.takes(',') {
		name := s.plainText()
		if !s.takes(':') {
			s.fail()
		}
		switch next := s.peek(); {
		case string(name) == "meter" && meter != nil:
			s.fail()
		case string(name) == "meter" && next == '"':
			meter = s.plainText()
		case string(name) == "meter":
			meter = s.number()
		case string(name) == "time":
			c.takeUsualTime(s)
		case next == 'n' && bytes.HasPrefix(s.text[s.at:], null):
			s.at += len(null)
		default:
			fields = append(append(append(append(fields, ','), name...), '='), s.number()...)
		}
		if s.at-start > lineproto.MaxLineLen/2 {
			s.fail()
		}
	}
	if c.fields = fields; !s.takes('}') || len(meter) == 0 || len(fields) == 0 || len(c.stamp) == 0 {
		s.fail()
		return dst
	}
	fields[0] = ' '
	return append(append(append(append(append(append(dst, c.head...), meter...), fields...), ' '), c.stamp...), '\n')
}

var null = []byte("null")

// takeUsualTime needs no arithmetic for a whole count of the unit, whose zeros it only appends.
func (c *Converter) takeUsualTime(s *scanner) {
	start, quoted := s.at, s.peek() == '"'
	if quoted {
		s.plainText()
	} else {
		s.number()
	}
	value := s.text[start:s.at]
	switch fits := len(value) < len(c.mostCount) || len(value) == len(c.mostCount) && string(value) <= c.mostCount; {
	case s.failed:
	case len(c.stamp) == 0 && fits && value[0] != '0' && digitsEnd(value, 0) == len(value):
		c.stamp = append(append(c.stamp, value...), c.zeros...)
	case c.setTime(value) != nil:
		s.fail()
	}
}
