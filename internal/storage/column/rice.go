package column

import "math/bits"

// A list of unsigned integers is Rice coded: each is split into its low bits and a quotient in unary. The
// quotients, the excess of the few large ones, and the low bits form three separate runs, so that no step of
// decoding waits for the one before it.

const (
	// A quotient of capQuotient or more is written as capQuotient, and in full among the escapes.
	capLog      = 2
	capQuotient = 1 << capLog
	// quotientsAtOnce is how many unary codes fit in one store.
	quotientsAtOnce = wordBits / (capQuotient + 1)
)

// chooseSplit returns the number of low bits that makes the list shortest, and the length of its largest member.
func chooseSplit(list []uint64) (low, longest uint) {
	var byLength [64 + 1 + capLog]uint16
	var all uint64
	for _, u := range list {
		byLength[bits.Len64(u)]++
		all |= u
	}
	longest = uint(bits.Len64(all))
	best, escapes := ^uint(0), uint(0)
	for k := longest; k <= longest; k-- {
		// The cost is in half bits. A quotient of one bit is 1, and one of two bits averages 2.5.
		oneBit, twoBits := uint(byLength[k+1]), uint(byLength[k+capLog])
		cost := 2*uint(len(list))*k + 2*oneBit + 5*twoBits + 2*escapes*(capQuotient+longest-k)
		best, escapes = min(best, cost<<escapeBits|k), escapes+twoBits
	}
	return min(best&(1<<escapeBits-1), wordBits), longest
}

func (c *Codec) writeRice(list []uint64) {
	w := &c.writer
	low, longest := chooseSplit(list)
	w.count(low, 3)
	w.count(longest-low, 4)
	w.reserve(uint(len(list)) * (capQuotient + 1))
	out, at, pending, escapes := w.out, w.at, w.pending, 0
	for rest := list; len(rest) > 0; rest = rest[min(len(rest), quotientsAtOnce):] {
		var codes, width uint64
		for _, u := range rest[:min(len(rest), quotientsAtOnce)] {
			full := u >> (low & 63)
			quotient := min(full, capQuotient)
			c.escapes[escapes%MaxRows] = full
			escapes += int(quotient >> capLog)
			width += quotient
			codes |= 1 << (width & 63)
			width++
		}
		at, pending = store(out, at, pending, codes, uint(width))
	}
	w.at, w.pending = at, pending
	w.fixed(c.escapes[:escapes], longest-low)
	w.fixed(list, low)
}

// fixed writes the low width bits of each integer.
func (w *bitWriter) fixed(list []uint64, width uint) {
	if width == 0 {
		return
	}
	w.reserve(uint(len(list)) * width)
	out, at, pending, low := w.out, w.at, w.pending, mask(width)
	for ; len(list) >= 4 && width <= wordBits/4; list = list[4:] {
		pair := 2 * width & 63
		four := list[0]&low | list[1]&low<<(width&63) | (list[2]&low|list[3]&low<<(width&63))<<pair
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
	for _, i := range c.readQuotients(list) {
		list[i] = r.bits(excess)
	}
	if low == 0 || !r.has(uint(len(list))*low) {
		return
	}
	in, at, lowBits := r.in, r.at, mask(low)
	low &= 63
	for ; len(list) >= 4 && low <= wordBits/4; list, at = list[4:], at+4*low {
		word := load(in, at)
		list[0] = list[0]<<low | word&lowBits
		list[1] = list[1]<<low | word>>low&lowBits
		list[2] = list[2]<<low | word>>low>>low&lowBits
		list[3] = list[3]<<low | word>>(3*low&63)&lowBits
	}
	for i, quotient := range list {
		list[i], at = quotient<<low|load(in, at)&lowBits, at+low
	}
	r.at = at
}

// readQuotients fills the list from the unary codes, and returns the indexes of the escapes.
func (c *Codec) readQuotients(list []uint64) []uint64 {
	r, escapes := &c.reader, 0
	for done := 0; done < len(list) && r.has(1); {
		word, start := load(r.in, r.at)&mask(wordBits), 0
		if word == 0 {
			r.bad = true
		}
		for end := min(len(list), done+bits.OnesCount64(word)); done < end; done++ {
			one := bits.TrailingZeros64(word | 1<<63)
			list[done], c.escapes[escapes%MaxRows] = uint64(one-start), uint64(done)
			escapes += (one - start) >> capLog & 1
			word, start = word&(word-1), one+1
		}
		r.at += uint(start)
	}
	return c.escapes[:escapes]
}
