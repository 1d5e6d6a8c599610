package lineproto

import (
	"bytes"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The tail of a line is its fields and timestamp. A fleet's tails differ in their digits and in little else,
// so the parser learns the shape of each valid tail: everything but the digits. A later tail of that shape
// is valid too, and has its numbers at known places.

const (
	maxTail   = 255
	shapeBits = 10 // the parser keeps up to 1<<shapeBits shapes
	digitBits = 0x0f * eachByte
)

// A tail is the text from a line's first field on. A whole word can be read at any offset that a byte holds.
type tail [maxTail + 9]byte

func (t *tail) word(at uint8) uint64 { return word(t[:], int(at)) }

// slot returns where the shape of a tail of the given length is kept. It hashes one bit of each character,
// which all digits share and the signs, points and separators lack.
func (t *tail) slot(length int) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := uint64(length)
	for at := 0; at+8 <= length; at += 8 {
		hash = bits.RotateLeft64(hash, 9) + t.word(uint8(at))&(0x10*eachByte)
	}
	return hash * golden >> (64 - shapeBits)
}

type shape struct {
	words   []pattern
	last    int // where the last word starts
	numbers []number
	stamp   [3]digitRun // the timestamp's last 8 digits, the 8 before them, and the rest
}

// A pattern matches 8 characters. Each of them, xored with text and added to slack, must stay below 0x80.
type pattern struct{ text, slack uint64 }

// A digitRun takes adjacent digits from the word at some offset, and moves them to where eightDigits needs them.
type digitRun struct {
	mask, shift uint64
	at          uint8
}

// newRun returns the run of the digits from one offset to another, which are followed by more digits.
func newRun(at, from, to, more int) digitRun {
	if from >= to {
		return digitRun{}
	}
	return digitRun{digitBits >> (64 - 8*(to-from)) << (8 * (from - at)), 1 << (8 * (8 - more - (to - at))), uint8(at)}
}

func (r *digitRun) digits(t *tail) uint64 { return (t.word(r.at) & r.mask) * r.shift }

// A number is one field's value. One of up to 8 digits and points is short, and is read from its runs.
type number struct {
	whole, fraction digitRun
	fractionBits    int   // 8 for each digit
	sign            int64 // 0 unless the number is short
	field           uint8
	start, end      uint8
}

func newNumber(text []byte, start, end int, field uint8) number {
	n, sign := number{field: field, start: uint8(start), end: uint8(end)}, int64(1)
	if text[start] == '-' {
		sign, start = -1, start+1
	}
	dot := skipDigits(text, start)
	last := dot
	if text[dot] == '.' {
		last = skipDigits(text, dot+1)
	}
	if decimals := max(last-dot-1, 0); last-start <= 8 && text[last] != 'e' && text[last] != 'E' {
		n.whole, n.fraction = newRun(start, start, dot, decimals), newRun(start, dot+1, last, 0)
		n.sign, n.fractionBits = sign, 8*decimals
	}
	return n
}

// learn makes s the shape of a valid tail, given with its newline, whose fields come in the given order. If
// the timestamp is negative or overlong, s matches nothing.
func (s *shape) learn(text []byte, order []uint8) {
	s.words, s.numbers = s.words[:0], s.numbers[:0]
	var free [maxTail]bool // where any digit may stand
	at := 0
	for more := true; more; more = text[at] == ',' {
		start := at + bytes.IndexByte(text[at:], '=') + 1
		at = tokenEnd(text, start)
		s.numbers = append(s.numbers, newNumber(text, start, at, order[len(s.numbers)]))
		markDigits(text[start:at], free[start:])
	}
	start := skipSpaces(text, at)
	end := skipDigits(text, start)
	if end == start || end-start > safeDigits {
		return
	}
	for i := range s.stamp {
		from := max(start, end-8*(i+1))
		s.stamp[i] = newRun(from, from, end-8*i, 0)
	}
	markDigits(text[start:], free[start:])
	s.setPatterns(text, free[:])
}

func isDigit(c byte) bool { return c-'0' <= 9 }

func skipDigits(text []byte, at int) int {
	for isDigit(text[at]) {
		at++
	}
	return at
}

func markDigits(text []byte, marks []bool) {
	for i, c := range text {
		marks[i] = isDigit(c)
	}
}

// setPatterns covers the text with words. The last one ends with the text, and so may overlap the one before.
func (s *shape) setPatterns(text []byte, free []bool) {
	for at := 0; at < len(text) && len(text) >= 8; at += 8 {
		var p pattern
		for i, from := 7, min(at, len(text)-8); i >= 0; i-- {
			c, slack := text[from+i], uint64(0x7f)
			if free[from+i] {
				c, slack = '0', 0x7f-9
			}
			p = pattern{p.text<<8 | uint64(c), p.slack<<8 | slack}
		}
		s.words = append(s.words, p)
	}
	s.last = len(text) - 8
}

// matches reports whether t has the shape.
func (s *shape) matches(t *tail) bool {
	var wrong uint64
	for i, p := range s.words {
		difference := t.word(uint8(min(8*i, s.last))) ^ p.text
		wrong |= difference | (difference + p.slack)
	}
	return wrong&highBits == 0 && len(s.words) > 0
}

// read stores the values of a tail that matches, and returns its timestamp's count. It fails if a number is
// out of range.
func (s *shape) read(t *tail, values *[point.MaxFields]point.Value) (count uint64, ok bool) {
	for i := range s.numbers {
		n := &s.numbers[i]
		digits := n.whole.digits(t) | n.fraction.digits(t)
		if n.sign <= 0 && digits == 0 {
			// The number is not short, or is a negative zero, which is no decimal.
			var fault Fault
			if values[n.field], fault = parseNumber(t[n.start:n.end]); fault != 0 {
				return 0, false
			}
			continue
		}
		zeros := min(bits.LeadingZeros64(digits|1)&^7, n.fractionBits)
		values[n.field%point.MaxFields] = point.FromReduced(n.sign*int64(eightDigits(digits<<(zeros&63))), (n.fractionBits-zeros)>>3)
	}
	return eightDigits(s.stamp[0].digits(t)) + 1e8*eightDigits(s.stamp[1].digits(t)) + 1e16*eightDigits(s.stamp[2].digits(t)), true
}

// eightDigits returns the number whose decimal digits are the bytes of a word, the first one lowest.
func eightDigits(digits uint64) uint64 {
	pairs := digits * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	fours := pairs * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return fours * (10000<<32 + 1) >> 32
}
