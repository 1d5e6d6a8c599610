package column

import (
	"encoding/binary"
	"math/bits"
)

// A list of unsigned integers is Rice coded: each is split into its low bits and a quotient in unary. The
// quotients, the excess of the few large ones, and the low bits form three separate runs, so that no step of
// decoding waits for the one before it.

const (
	// A quotient of capQuotient or more is written as capQuotient, and in full among the escapes.
	capLog      = 2
	capQuotient = 1 << capLog
	// quotientsAtOnce unary codes fit in one store.
	quotientsAtOnce = 8
	// The split of a list is chosen by about sampleSize of its members.
	sampleSize = 64
)

// chooseSplit returns the number of low bits that makes the list shortest, given the length of its largest member.
func chooseSplit(list []uint64, longest uint) uint {
	var byLength [64 + 1 + capLog]uint16
	sampled := uint(0)
	for i, stride := 0, len(list)/sampleSize|1; i < len(list); i, sampled = i+stride, sampled+1 {
		byLength[bits.Len64(list[i])]++
	}
	best, escapes := ^uint(0), uint(0)
	for k := longest; k <= longest; k-- {
		// The cost is in half bits. A quotient of one bit is 1, and one of two bits averages 2.5.
		oneBit, twoBits := uint(byLength[k+1]), uint(byLength[k+capLog])
		cost := 2*sampled*k + 2*oneBit + 5*twoBits + 2*escapes*(capQuotient+longest-k)
		best, escapes = min(best, cost<<escapeBits|k), escapes+twoBits
	}
	return min(best&(1<<escapeBits-1), wordBits)
}

// writeRice writes a list, given the union of its members' bits.
func (c *Codec) writeRice(list []uint64, union uint64) {
	w, longest := &c.writer, uint(bits.Len64(union))
	low := chooseSplit(list, longest)
	w.count(low, 3)
	w.count(longest-low, 4)
	w.reserve(uint(len(list)+quotientsAtOnce) * (capQuotient + 1))
	capQuotients(c.quotients[:len(list)], list, low)
	escapes := c.findEscapes(len(list))
	w.unary(c.quotients[:], len(list))
	for i, at := range escapes {
		escapes[i] = list[at] >> (low & 63)
	}
	w.fixed(escapes, longest-low)
	w.fixed(list, low)
}

func capQuotients(quotients []byte, list []uint64, low uint) {
	low &= 63
	for ; len(list) >= 4 && len(quotients) >= 4; list, quotients = list[4:], quotients[4:] {
		quotients[0], quotients[1] = byte(min(list[0]>>low, capQuotient)), byte(min(list[1]>>low, capQuotient))
		quotients[2], quotients[3] = byte(min(list[2]>>low, capQuotient)), byte(min(list[3]>>low, capQuotient))
	}
	for i, u := range list {
		quotients[i] = byte(min(u>>low, capQuotient))
	}
}

// unary writes the first n quotients, each as so many zeros and a one. A word of zeros must follow them.
func (w *bitWriter) unary(quotients []byte, n int) {
	const each = 0x0101010101010101
	out, at, pending := w.out, w.at, w.pending
	for i := 0; i < n; i += quotientsAtOnce {
		// One multiplication gives the running sums of eight lengths, and so the place of each one.
		places := (binary.LittleEndian.Uint64(quotients[i:])+each)*each - each
		codes := uint64(1)<<(places&63) | 1<<(places>>8&63) | 1<<(places>>16&63) | 1<<(places>>24&63) |
			1<<(places>>32&63) | 1<<(places>>40&63) | 1<<(places>>48&63) | 1<<(places>>56&63)
		width := uint(places>>56) + 1
		if beyond := i + quotientsAtOnce - n; beyond > 0 {
			width -= uint(beyond)
			codes &= mask(width)
		}
		at, pending = store(out, at, pending, codes, width)
	}
	w.at, w.pending = at, pending
}

// fixed writes the low width bits of each integer.
func (w *bitWriter) fixed(list []uint64, width uint) {
	if width == 0 {
		return
	}
	w.reserve(uint(len(list)) * width)
	out, at, pending, low := w.out, w.at, w.pending, mask(width)
	for ; len(list) >= 4 && width <= wordBits/4; list = list[4:] {
		four := ((list[3]&low*(low+1)+list[2]&low)*(low+1)+list[1]&low)*(low+1) + list[0]&low
		at, pending = store(out, at, pending, four, 4*width)
	}
	for ; len(list) > 0 && width <= wordBits; list = list[1:] {
		at, pending = store(out, at, pending, list[0]&low, width)
	}
	w.at, w.pending = at, pending
	for _, u := range list {
		w.bits(u, width)
	}
}

func (c *Codec) readRice(list []uint64) {
	r := &c.reader
	low := r.count(3, wordBits)
	excess := r.count(4, 64-low)
	quotients := c.readQuotients(len(list))
	escapesAt, escapes := r.at, c.findEscapes(len(list))
	if !r.has(uint(len(escapes))*excess + uint(len(list))*low) {
		return
	}
	r.at += uint(len(escapes)) * excess
	joinLowBits(list, quotients, r.in, r.at, low)
	r.at += uint(len(list)) * low
	for in, lowBits := r.in, mask(low); len(escapes) > 0; escapes, escapesAt = escapes[1:], escapesAt+excess {
		list[escapes[0]] = field(in, escapesAt, excess)<<(low&63) | list[escapes[0]]&lowBits
	}
}

// joinLowBits fills the list with each quotient followed by its low bits, which start at a position in the input.
func joinLowBits(list []uint64, quotients, in []byte, at, low uint) {
	// Multiplying is cheaper than shifting by a variable, and four members share one load.
	lowBits, unit := mask(low), uint64(1)<<low
	low &= 63
	for ; len(list) >= 4 && len(quotients) >= 4 && low <= wordBits/4; list, quotients, at = list[4:], quotients[4:], at+4*low {
		word := load(in, at)
		list[0], word = uint64(quotients[0])*unit|word&lowBits, word>>low
		list[1], word = uint64(quotients[1])*unit|word&lowBits, word>>low
		list[2], word = uint64(quotients[2])*unit|word&lowBits, word>>low
		list[3] = uint64(quotients[3])*unit | word&lowBits
	}
	for i := range list {
		list[i], at = uint64(quotients[i])*unit|load(in, at)&lowBits, at+low
	}
}

// unaryByte is what one byte of unary codes holds.
type unaryByte struct {
	quotients uint64 // the zeros before each of its ones, a byte each
	ones      uint32
	spare     uint32 // the zeros after the last one
}

var unaryCodes = func() (table [256]unaryByte) {
	for b := range table {
		for e, bit := &table[b], 0; bit < 8; bit++ {
			if e.spare++; b>>bit&1 == 1 {
				e.quotients |= uint64(e.spare-1) << (8 * e.ones)
				e.ones, e.spare = e.ones+1, 0
			}
		}
	}
	return table
}()

// readQuotients decodes n unary codes, a byte of input at a time.
func (c *Codec) readQuotients(n int) []byte {
	r, spare := &c.reader, uint32(0)
	for done := uint(0); done < uint(n) && r.has(1); r.at += wordBits {
		word, wanted := load(r.in, r.at), uint(n)-done
		for rest := word&mask(wordBits) | 1<<wordBits; rest != 1; rest >>= 8 {
			e := &unaryCodes[byte(rest)]
			binary.LittleEndian.PutUint64(c.quotients[done%(2*MaxRows):], e.quotients+uint64(spare))
			done, spare = done+uint(e.ones), e.spare
		}
		if done >= uint(n) {
			r.at += throughOnes(word&mask(wordBits), wanted)
			break
		}
	}
	r.at = min(r.at, r.size+1)
	return c.quotients[:n]
}

// onesInByte[n][b] is the length of byte b up to and including its one number n, counted from 0.
var onesInByte = func() (table [8][256]uint8) {
	for b := range 256 {
		for rest, n := uint8(b), 0; rest != 0; rest, n = rest&(rest-1), n+1 {
			table[n][b] = uint8(bits.TrailingZeros8(rest) + 1)
		}
	}
	return table
}()

// throughOnes returns the length of the word up to and including its first n ones, which it must have. It has no branch.
func throughOnes(word uint64, n uint) uint {
	const each = 0x0101010101010101
	counts := word - word>>1&(0x55*each)
	counts = counts&(0x33*each) + counts>>2&(0x33*each)
	running := ((counts + counts>>4) & (0x0f * each)) * each
	// Each byte by whose end fewer than n have come is passed.
	passed := uint((((uint64(n-1)*each|0x80*each)-running)>>7&each)*each>>56) * 8 & 63
	before := uint(running << 8 >> passed & 0xff)
	return passed + uint(onesInByte[(n-1-before)&7][uint8(word>>passed)])
}

// findEscapes returns the indexes of those of the first n quotients that stand for a larger one.
func (c *Codec) findEscapes(n int) []uint64 {
	const capped = capQuotient * 0x0101010101010101
	found := c.escapes[:0]
	binary.LittleEndian.PutUint64(c.quotients[n:], 0)
	for at := 0; at < n; at += 8 {
		for word := binary.LittleEndian.Uint64(c.quotients[at:]) & capped; word != 0; word &= word - 1 {
			found = append(found, uint64(at+bits.TrailingZeros64(word)/8))
		}
	}
	return found
}
