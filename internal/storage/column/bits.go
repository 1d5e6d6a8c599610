package column

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// wordBits is how many bits one load or store moves at any alignment.
	wordBits = 56
	// slackBytes lets a whole word be stored or loaded at the last byte.
	slackBytes = 16
	// escapeBits holds a count of up to 64 that is too large for its own few bits.
	escapeBits = 7
	// lengthBits is the count that begins a number.
	lengthBits = 4
)

var thousands = [4]int64{1, 1e3, 1e6, 1e9}

func mask(width uint) uint64 { return 1<<width - 1 }

// bitWriter appends bits, lowest first.
type bitWriter struct {
	out     []byte
	at      uint   // in bits
	pending uint64 // the bits of the last, partial byte
}

func (w *bitWriter) begin(dst []byte) { *w = bitWriter{out: dst[:cap(dst)], at: 8 * uint(len(dst))} }

func (w *bitWriter) end() []byte { return w.out[:(w.at+7)/8] }

// reserve makes room for the given number of bits.
func (w *bitWriter) reserve(count uint) {
	if short := int((w.at+count)/8+slackBytes) - len(w.out); short > 0 {
		w.out = slices.Grow(w.out, short)
		w.out = w.out[:cap(w.out)]
	}
}

// store is one write of up to wordBits into reserved room. It returns the new position and pending bits, so
// that a loop can keep them in registers.
func store(out []byte, at uint, pending, value uint64, width uint) (uint, uint64) {
	pending |= value << (at & 7)
	binary.LittleEndian.PutUint64(out[at>>3:], pending)
	return at + width, pending >> ((at&7 + width) & wordBits)
}

// bits writes the low width bits of value, up to 64.
func (w *bitWriter) bits(value uint64, width uint) {
	w.reserve(width)
	if width > wordBits {
		w.at, w.pending = store(w.out, w.at, w.pending, value&mask(32), 32)
		value, width = value>>32, width-32
	}
	w.at, w.pending = store(w.out, w.at, w.pending, value&mask(width), width)
}

// flag writes one bit, and returns it.
func (w *bitWriter) flag(set bool) bool {
	if set {
		w.bits(1, 1)
	} else {
		w.bits(0, 1)
	}
	return set
}

// count writes a number of up to 64 that usually fits in width bits.
func (w *bitWriter) count(n, width uint) {
	if uint64(n) < mask(width) {
		w.bits(uint64(n), width)
	} else {
		w.bits(uint64(n)<<width|mask(width), width+escapeBits)
	}
}

// number writes any integer, in fewer bits the nearer it is to zero.
func (w *bitWriter) number(n int64) {
	length := uint(bits.Len64(varint.Zigzag(n)))
	w.count(length, lengthBits)
	w.bits(varint.Zigzag(n), max(length, 1)-1)
}

// round writes an integer that may end in many decimal zeros.
func (w *bitWriter) round(n int64) {
	var zeros uint64
	for ; n != 0 && n%1000 == 0 && zeros < 3; zeros++ {
		n /= 1000
	}
	w.bits(zeros, 2)
	w.number(n)
}

// bitReader reads what a bitWriter wrote. Past the end, or after nonsense, it has failed and yields anything.
type bitReader struct {
	in       []byte // the input, with slack
	at, size uint   // in bits
	bad      bool
	copied   []byte
}

// begin uses the input's spare capacity as slack if it can. What lies there has no effect on a sound chunk.
func (r *bitReader) begin(input []byte) {
	r.at, r.size, r.bad = 0, 8*uint(len(input)), false
	if cap(input)-len(input) < slackBytes {
		r.copied = append(slices.Grow(r.copied[:0], len(input)+slackBytes), input...)
		input = r.copied
	}
	r.in = input[:len(input)+slackBytes]
}

func load(in []byte, at uint) uint64 { return binary.LittleEndian.Uint64(in[at>>3:]) >> (at & 7) }

func (r *bitReader) failed() bool { return r.bad || r.at > r.size }

// has reports whether so many bits are left.
func (r *bitReader) has(count uint) bool {
	r.bad = r.bad || r.at+count > r.size
	return !r.bad
}

// bits reads up to wordBits.
func (r *bitReader) bits(width uint) uint64 {
	at := r.at
	r.at = min(at+width, r.size+1)
	return binary.LittleEndian.Uint64(r.in[at>>3:]) >> (at & 7) & (1<<(width&63) - 1)
}

// field returns the width bits, up to 64, that start at a position.
func field(in []byte, at, width uint) uint64 {
	return (load(in, at) | uint64(in[at>>3+8])<<1<<(63-at&7)) & mask(width)
}

func (r *bitReader) flag() bool { return r.bits(1) == 1 }

// count reads a number that must be at most limit.
func (r *bitReader) count(width, limit uint) uint {
	n := uint(r.bits(width))
	if n == 1<<(width&63)-1 {
		n = uint(r.bits(escapeBits))
	}
	if n > limit {
		r.bad = true
		return limit
	}
	return n
}

func (r *bitReader) number() int64 {
	length := r.count(lengthBits, 64)
	if length == 0 || !r.has(length-1) {
		return 0
	}
	r.at += length - 1
	return varint.Unzigzag(field(r.in, r.at-(length-1), length-1) | 1<<((length-1)&63))
}

func (r *bitReader) round() int64 {
	unit := thousands[r.bits(2)]
	return r.number() * unit
}
