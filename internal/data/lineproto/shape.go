package lineproto

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The tail of a line is its fields, its timestamp and its newline. A fleet's tails differ in their digits and in little else,
// so the parser learns the shape of each valid tail: everything but the digits. A later tail of that shape
// is valid too, and has its numbers at known places.

const (
	// lookBack is how much of the line must precede a tail, so that a word can end at any of its digits.
	lookBack = 8
	// A tail has a shape only if it is no longer than maxTail.
	maxTail   = 2 << 10
	blockLen  = 32
	shapeBits = 10 // the parser keeps up to 1<<shapeBits shapes for each dialect
	digitBits = 0x0f * eachByte
	// Every digit has this bit, which the signs, points and separators lack.
	digitMark = 0x10 * eachByte
	// Adding pastNine to the digitBits of the six characters that follow the digits in ASCII carries into the digitMark.
	pastNine = 6 * eachByte
)

// A tail points at a line's tail. It is read with no check of bounds, which would double the cost of a line.
type tail struct{ start unsafe.Pointer }

// tailAt returns the tail of the given length at s[i:], if s has the lookBack before it and the padding after it.
func tailAt(s []byte, i, length int) (_ tail, ok bool) {
	if i < lookBack || len(s)-i < length+padding {
		return tail{}, false
	}
	return tail{unsafe.Pointer(&s[i])}, true
}

func (t tail) word(at int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(t.start, at))[:])
}

// slot returns where the shape of a tail of the given length is kept. It hashes the digitMark of each character but
// the last few, which are the timestamp's.
func (t tail) slot(length int) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := uint64(length)
	for at := 0; at+16 < length; at += 16 {
		hash = bits.RotateLeft64(hash, 2) + t.word(at)&digitMark + t.word(at+8)&digitMark*2
	}
	return hash * golden >> (64 - shapeBits)
}

type shape struct {
	length  int
	blocks  []block
	numbers []number    // in the order of their fields
	runs    []digitRun  // of the numbers that are plain and not short
	stamp   [3]digitRun // the timestamp's last 8 digits, the 8 before them, and the rest
	fields  uint64
	// If short is set all the numbers are, and form is that of their record.
	short bool
	form  batch.Form
}

// A block matches blockLen characters, each by the bits of its mask. Of a digit those are the upper four, and whoever
// reads the digit checks the rest.
type block [blockLen / 8]struct{ mask, text uint64 }

// A digitRun is up to 8 adjacent digits, which end the word at some offset.
type digitRun struct {
	mask, unit uint64 // the unit is what its last digit counts
	at         int
}

// maskOf returns the mask of the digits from one offset to another, in the word that ends at end.
func maskOf(from, to, end int) uint64 {
	if from >= to {
		return 0
	}
	return digitBits << (64 - 8*(to-from)) >> (8 * (end - to))
}

// appendRuns appends the runs of the digits from one offset to another, the last run first. It returns the unit of a digit before them.
func appendRuns(runs []digitRun, from, to int, unit uint64) ([]digitRun, uint64) {
	for ; to > from; to -= 8 {
		runs = append(runs, digitRun{maskOf(max(from, to-8), to, to), unit, to - 8})
		unit *= uint64(point.Pow10[min(to-from, 8)])
	}
	return runs, unit
}

// A number is one field's value. It is plain if it has only a sign, a point and up to safeDigits digits. One of up to 8 digits
// and points is short, and is read from the word that it ends.
type number struct {
	beforePoint, rest uint64 // masks of a short number's digits
	at                int    // where that word is
	unit              int64  // what a digit at the end of its mantissa adds to its code
	codeAt            int    // in a record

	field, start, end, digits, scale int
	negative, integer, short         bool
	firstRun, endRun                 int // in the shape's runs
}

func (s *shape) addNumber(text []byte, start, end, field int) {
	n := number{field: field, start: start, end: end, negative: text[start] == '-', unit: batch.NewCode(1, 0)}
	if n.negative {
		start, n.unit = start+1, -n.unit
	}
	dot := skipDigits(text, start)
	fraction, last := dot, dot
	if text[dot] == '.' {
		fraction, last = dot+1, skipDigits(text, dot+1)
	}
	n.scale, n.digits = last-fraction, dot-start+last-fraction
	n.integer = text[last] == 'i' || text[last] == 'u'
	switch {
	case text[last] == 'e' || text[last] == 'E':
	case last-start <= 8:
		n.short, n.at, n.rest = true, last-8, maskOf(start, dot, last)
		if last > dot {
			n.beforePoint, n.rest = n.rest, maskOf(fraction, last, last)
		}
	case n.digits <= safeDigits && !n.integer, n.digits <= exactDigits:
		var unit uint64
		n.firstRun = len(s.runs)
		s.runs, unit = appendRuns(s.runs, fraction, last, 1)
		s.runs, _ = appendRuns(s.runs, start, dot, unit)
		n.endRun = len(s.runs)
	}
	s.numbers, s.fields, s.short = append(s.numbers, n), s.fields|1<<field, s.short && n.short
}

// learn makes s the shape of a valid tail, which has padding after it, and whose fields come in the given order. It reports false, and leaves s unusable,
// if the timestamp is negative or overlong.
func (s *shape) learn(text []byte, order []uint8) bool {
	*s = shape{length: len(text), blocks: s.blocks[:0], numbers: s.numbers[:0], runs: s.runs[:0], short: true}
	s.setBlocks(text)
	at := 0
	for more := true; more; more = text[at] == ',' {
		start := at + bytes.IndexByte(text[at:], '=') + 1
		at = tokenEnd(text[:len(text)+padding], start)
		s.addNumber(text, start, at, int(order[len(s.numbers)]))
		s.freeDigits(text, start, at)
	}
	slices.SortFunc(s.numbers, func(a, b number) int { return a.field - b.field })
	if s.short {
		s.setForm()
	}
	start := skipSpaces(text, at)
	end := skipDigits(text, start)
	if end == start || end-start > safeDigits {
		return false
	}
	appendRuns(s.stamp[:0], start, end, 1)
	s.freeDigits(text, start, end)
	return true
}

func (s *shape) setForm() {
	s.form = batch.ShortForm(s.fields)
	for k := range s.numbers {
		s.numbers[k].codeAt = s.form.ValueAt(k)
	}
}

func isDigit(c byte) bool { return c-'0' <= 9 }

func skipDigits(text []byte, at int) int {
	for isDigit(text[at]) {
		at++
	}
	return at
}

// setBlocks makes s match only the text.
func (s *shape) setBlocks(text []byte) {
	for piece := range slices.Chunk(text, blockLen) {
		var padded [blockLen]byte
		var b block
		length := copy(padded[:], piece)
		for i := range b {
			b[i].mask, b[i].text = 1<<(8*max(length-8*i, 0))-1, word(padded[:], 8*i)
		}
		s.blocks = append(s.blocks, b)
	}
}

// freeDigits lets any digit stand for each one in text[from:to].
func (s *shape) freeDigits(text []byte, from, to int) {
	for i := from; i < to; i++ {
		if w := &s.blocks[i/blockLen][i%blockLen/8]; isDigit(text[i]) {
			w.mask &^= 0x0f << (i % 8 * 8)
			w.text &= w.mask
		}
	}
}

// matches reports whether a tail of the shape's length has the shape, if what stands for its digits are digits.
func (s *shape) matches(t tail) bool {
	var wrong uint64
	for i := range s.blocks {
		b, at := &s.blocks[i], i*blockLen
		wrong |= (t.word(at)&b[0].mask ^ b[0].text) | (t.word(at+8)&b[1].mask ^ b[1].text) |
			(t.word(at+16)&b[2].mask ^ b[2].text) | (t.word(at+24)&b[3].mask ^ b[3].text)
	}
	return wrong == 0
}

// readCount returns the timestamp of a tail that matches, in its own unit.
func (s *shape) readCount(t tail) (count uint64, ok bool) {
	low, middle, high := t.word(s.stamp[0].at)&s.stamp[0].mask, t.word(s.stamp[1].at)&s.stamp[1].mask, t.word(s.stamp[2].at)&s.stamp[2].mask
	carries := (low + pastNine) | (middle + pastNine) | (high + pastNine)
	return eightDigits(low) + 1e8*eightDigits(middle) + 1e16*fourDigits(uint32(high>>32)), carries&digitMark == 0
}

// writeCodes writes the values of a tail that matches a short shape into a record of its form. It fails for a negative
// zero, which has no code.
func (s *shape) writeCodes(t tail, record *batch.Room) bool {
	var carries uint64
	for i := range s.numbers {
		n := &s.numbers[i]
		digits := n.shortDigits(t)
		if n.unit < 0 && digits == 0 {
			return false
		}
		carries |= digits + pastNine
		zeros := min(bits.LeadingZeros64(digits|1)>>3, n.scale)
		code := int64(eightDigits(digits<<(8*zeros&63)))*n.unit + batch.NewCode(0, n.scale-zeros)
		binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(unsafe.Pointer(record), n.codeAt))[:], uint64(code))
	}
	return carries&digitMark == 0
}

func (n *number) shortDigits(t tail) uint64 {
	text := t.word(n.at)
	return text&n.beforePoint<<8 | text&n.rest
}

// readValues sets the values, by field, of a tail that matches. It fails if one of them is invalid.
func (s *shape) readValues(t tail, values []point.Value) bool {
	var carries uint64
	for i := range s.numbers {
		n := &s.numbers[i]
		if !n.short && n.firstRun == n.endRun {
			var fault Fault
			if values[n.field], fault = parseNumber(unsafe.Slice((*byte)(t.start), n.end)[n.start:]); fault != 0 {
				return false
			}
			continue
		}
		digits := n.shortDigits(t)
		mantissa := eightDigits(digits)
		carries |= digits + pastNine
		for _, run := range s.runs[n.firstRun:n.endRun] {
			digits = t.word(run.at) & run.mask
			mantissa, carries = mantissa+eightDigits(digits)*run.unit, carries|(digits+pastNine)
		}
		values[n.field] = plainValue(mantissa, n.scale, n.negative && (mantissa != 0 || !n.integer))
	}
	return carries&digitMark == 0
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
