package column

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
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

// riceList is a list whose quotients have been decoded into the Codec.
type riceList struct {
	// A member is its quotient, followed by so many low bits. Those of the first start at lowAt in the input.
	low, lowAt uint
	// So many quotients are too large for a byte. Their indexes are in Codec.escapes, and they are in Codec.large.
	large int
}

// openRice passes a list of n members, and decodes its quotients.
func (c *Codec) openRice(n int) (list riceList) {
	r := &c.reader
	low := r.count(3, wordBits)
	excess := r.count(4, 64-low)
	c.readQuotients(n)
	in, at, escapes := r.in, r.at, c.findEscapes(n)
	if !r.has(uint(len(escapes))*excess + uint(n)*low) {
		return list
	}
	for _, i := range escapes {
		quotient := field(in, at, excess)
		if c.quotients[i%MaxRows], at = byte(quotient), at+excess; quotient > math.MaxUint8 {
			escapes[list.large], c.large[list.large] = i, quotient
			list.large++
		}
	}
	list.low, list.lowAt, r.at = low, at, at+uint(n)*low
	return list
}

// member returns that at an index, given its quotient.
func (l riceList) member(in []byte, i int, quotient uint64) uint64 {
	return quotient<<(l.low&63) | load(in, l.lowAt+uint(i)*l.low)&(1<<(l.low&63)-1)
}

// inFours returns how many of n members can be decoded four to a load.
func (l riceList) inFours(n int) int {
	if l.low > wordBits/4 {
		return 0
	}
	return n &^ 3
}

func (c *Codec) readRice(list []uint64) {
	coded, in := c.openRice(len(list)), c.reader.in
	i := coded.inFours(len(list))
	for bulk.Join(list[:i], c.quotients[:], in, coded.lowAt, coded.low); i < len(list); i++ {
		list[i] = coded.member(in, i, uint64(c.quotients[i]))
	}
	for n, i := range c.escapes[:coded.large] {
		list[i] = coded.member(in, int(i), c.large[n])
	}
}

// readSteps reads the zigzags of some steps, and sets the list to where each leads from n. This is one pass, since nearly every
// value that is read comes this way.
func (c *Codec) readSteps(list []int64, n int64) {
	coded, in := c.openRice(len(list)), c.reader.in
	for i, large := 0, 0; i < len(list); i, large = i+1, large+1 {
		end := len(list)
		if large < coded.large {
			end = int(c.escapes[large])
		}
		if fours := coded.inFours(end - i); fours > 0 {
			n, i = bulk.JoinSteps(list[i:i+fours], c.quotients[i:], in, coded.lowAt+uint(i)*coded.low, coded.low, n), i+fours
		}
		for ; i < end; i++ {
			n += varint.Unzigzag(coded.member(in, i, uint64(c.quotients[i])))
			list[i] = n
		}
		if i < len(list) {
			n += varint.Unzigzag(coded.member(in, i, c.large[large]))
			list[i] = n
		}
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
func (c *Codec) readQuotients(n int) {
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
	const each, gather = 0x0101010101010101, 0x0102040810204080
	found := 0
	binary.LittleEndian.PutUint64(c.quotients[n:], 0)
	// The end of each inner loop is hard to predict, so one takes the marks of 64 quotients.
	for from := uint(0); from < uint(n); from += 64 {
		var marks uint64
		for at, end := from, min(from+64, uint(n)); at < end; at += 8 {
			marks |= (binary.LittleEndian.Uint64(c.quotients[at%MaxRows:]) >> capLog & each) * gather >> 56 << (at % 64)
		}
		for ; marks != 0; marks, found = marks&(marks-1), found+1 {
			c.escapes[uint(found)%MaxRows] = uint64(from) + uint64(bits.TrailingZeros64(marks))
		}
	}
	return c.escapes[:found]
}
