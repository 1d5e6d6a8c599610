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
	// lookBack is how much of the line before its tail a window holds, so that a word can end at any digit.
	lookBack = 8
	// A tail has a shape only if it is shorter than maxTail.
	maxTail   = 255 - lookBack
	blockLen  = 32
	shapeBits = 10 // the parser keeps up to 1<<shapeBits shapes for each dialect
	digitBits = 0x0f * eachByte
	// Every digit has this bit, which the signs, points and separators lack.
	digitMark = 0x10 * eachByte
)

// A window is the text around a tail. A whole block can be read at any offset that a byte holds.
type window [256 + blockLen]byte

func (t *window) word(at uint8) uint64 { return word(t[:], int(at)) }

// slot returns where the shape of a tail of the given length is kept. It hashes the digitMark of each character but
// the last few, which are the timestamp's.
func (t *window) slot(length int) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := uint64(length)
	for at := uint8(lookBack); int(at) <= length-lookBack; at += 16 {
		hash = bits.RotateLeft64(hash, 2) + t.word(at)&digitMark + word(t[:], int(at)+8)&digitMark*2
	}
	return hash * golden >> (64 - shapeBits)
}

type shape struct {
	blocks  []block // none if it matches nothing
	numbers []number
	stamp   [3]digitRun // the timestamp's last 8 digits, the 8 before them, and the rest
	sparse  bool        // some of the cluster's fields are missing
}

// A block matches blockLen characters, each by the bits of its mask. Of a digit those are the upper four, and read
// checks the rest.
type block [blockLen / 8]struct{ mask, text uint64 }

// A digitRun is up to 8 adjacent digits, which end the word at some offset.
type digitRun struct {
	mask uint64
	at   uint8
}

// maskOf returns the mask of the digits from one offset to another, in the word that ends at end.
func maskOf(from, to, end int) uint64 {
	if from >= to {
		return 0
	}
	return digitBits << (64 - 8*(to-from)) >> (8 * (end - to))
}

// A number is one field's value. One of up to 8 digits and points is short, and is read from the word that it ends.
type number struct {
	beforePoint, rest uint64 // masks of its digits
	fractionBits      int    // 8 for each digit
	sign              int64  // 0 unless the number is short
	field             uint8
	at                uint8 // where that word is
	start, end        uint8
}

func newNumber(text []byte, start, end int, field uint8) number {
	n, sign := number{field: field, start: uint8(lookBack + start), end: uint8(lookBack + end)}, int64(1)
	if text[start] == '-' {
		sign, start = -1, start+1
	}
	dot := skipDigits(text, start)
	last := dot
	if text[dot] == '.' {
		last = skipDigits(text, dot+1)
	}
	if last-start > 8 || text[last] == 'e' || text[last] == 'E' {
		return n
	}
	n.sign, n.at, n.rest = sign, uint8(last), maskOf(start, dot, last)
	if last > dot {
		n.beforePoint, n.rest, n.fractionBits = n.rest, maskOf(dot+1, last, last), 8*(last-dot-1)
	}
	return n
}

// learn makes s the shape of a valid tail, given with its newline, whose fields come in the given order. If
// the timestamp is negative or overlong, s matches nothing.
func (s *shape) learn(text []byte, order []uint8, fields int) {
	s.blocks, s.numbers = s.blocks[:0], s.numbers[:0]
	var free [maxTail]bool // where any digit may stand
	at := 0
	for more := true; more; more = text[at] == ',' {
		start := at + bytes.IndexByte(text[at:], '=') + 1
		at = tokenEnd(text, start)
		s.numbers = append(s.numbers, newNumber(text, start, at, order[len(s.numbers)]))
		markDigits(text[start:at], free[start:])
	}
	s.sparse = len(s.numbers) < fields
	start := skipSpaces(text, at)
	end := skipDigits(text, start)
	if end == start || end-start > safeDigits {
		return
	}
	for i := range s.stamp {
		to := max(start, end-8*i)
		s.stamp[i] = digitRun{maskOf(max(start, to-8), to, to), uint8(to)}
	}
	markDigits(text[start:], free[start:])
	s.setBlocks(text, free[:])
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

func (s *shape) setBlocks(text []byte, free []bool) {
	for i, c := range text {
		if i%blockLen == 0 {
			s.blocks = append(s.blocks, block{})
		}
		mask := byte(0xff)
		if free[i] {
			mask = 0xf0
		}
		w := &s.blocks[i/blockLen][i%blockLen/8]
		w.mask |= uint64(mask) << (i % 8 * 8)
		w.text |= uint64(c&mask) << (i % 8 * 8)
	}
}

// matches reports whether the tail has the shape, if what stands for its digits are digits.
func (s *shape) matches(t *window) bool {
	var wrong uint64
	at := uint8(lookBack)
	for i := range s.blocks {
		b, text := &s.blocks[i], (*[blockLen]byte)(t[at:])
		wrong |= (word(text[:], 0)&b[0].mask ^ b[0].text) | (word(text[:], 8)&b[1].mask ^ b[1].text) |
			(word(text[:], 16)&b[2].mask ^ b[2].text) | (word(text[:], 24)&b[3].mask ^ b[3].text)
		at += blockLen
	}
	return wrong == 0 && len(s.blocks) > 0
}

// read stores the values of a tail that matches, and returns its timestamp's count. It fails if a number is out of
// range, or has one of the six characters that follow the digits in ASCII.
func (s *shape) read(t *window, values []point.Value) (count uint64, ok bool) {
	const pastNine = 6 * eachByte // carries into the digitMark
	low, middle, high := t.word(s.stamp[0].at)&s.stamp[0].mask, t.word(s.stamp[1].at)&s.stamp[1].mask, t.word(s.stamp[2].at)&s.stamp[2].mask
	carries, long := (low+pastNine)|(middle+pastNine)|(high+pastNine), false
	count = eightDigits(low) + 1e8*eightDigits(middle) + 1e16*fourDigits(uint32(high>>32))
	for i := range s.numbers {
		n := &s.numbers[i]
		text := t.word(n.at)
		digits := text&n.beforePoint<<8 | text&n.rest
		if n.sign <= 0 && digits == 0 {
			long = true
			continue
		}
		carries |= digits + pastNine
		zeros := min(bits.LeadingZeros64(digits|1)&^7, n.fractionBits)
		values[n.field] = point.FromReduced(n.sign*int64(eightDigits(digits<<(zeros&63))), (n.fractionBits-zeros)>>3)
	}
	return count, carries&digitMark == 0 && (!long || s.readLong(t, values))
}

// readLong stores the values that read leaves: those that are not short, and negative zeros, which are no decimals.
func (s *shape) readLong(t *window, values []point.Value) bool {
	for i := range s.numbers {
		if n := &s.numbers[i]; n.sign <= 0 && t.word(n.at)&(n.beforePoint|n.rest) == 0 {
			var fault Fault
			if values[n.field], fault = parseNumber(t[n.start:n.end]); fault != 0 {
				return false
			}
		}
	}
	return true
}

// eightDigits returns the number whose decimal digits are the bytes of a word, the first one lowest.
func eightDigits(digits uint64) uint64 {
	pairs := digits * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	fours := pairs * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return fours * (10000<<32 + 1) >> 32
}

func fourDigits(digits uint32) uint64 {
	pairs := digits * (10<<8 + 1) >> 8 & 0x00ff00ff
	return uint64(pairs * (100<<16 + 1) >> 16)
}
