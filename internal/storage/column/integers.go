package column

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// A list is written as sparse if at most one member in sparseShare is not zero, and it is long enough to repay
// a second header.
const (
	sparseShare = 4
	sparseFrom  = 48
)

// writeResiduals writes integers that lie around zero. Their arithmetic wraps, so any integers will do.
func (c *Codec) writeResiduals(list []int64) { c.writeAround(list, 0) }

// writeAround writes the residuals of integers from a level.
func (c *Codec) writeAround(list []int64, level int64) {
	codes, union := c.codes[:len(list)], uint64(0)
	for i, n := range list {
		code := varint.Zigzag(n - level)
		codes[i], union = code, union|code
	}
	c.writeCodes(codes, union)
}

// writeCodes writes the residuals whose zigzags lie at the start of c.codes, given the union of those bits. It overwrites them.
func (c *Codec) writeCodes(codes []uint64, union uint64) {
	w := &c.writer
	if !w.flag(union != 0) {
		return
	}
	// Most lists have a member of 1 or -1, which spares the search for a factor.
	factor := uint64(1)
	if !slices.ContainsFunc(codes[:min(len(codes), sampleSize)], func(code uint64) bool { return code-1 < varint.Zigzag(1) }) {
		factor = commonFactor(codes)
	}
	if w.flag(factor != 1) {
		w.round(int64(factor))
		union = divide(codes, factor)
	}
	if len(codes) >= sparseFrom && w.flag(mostlyZeros(codes)) {
		c.writeSparse(codes)
	} else {
		c.writeRice(codes, union)
	}
}

// divide divides the residuals by a factor of them all, and returns the union of the new codes' bits.
func divide(codes []uint64, factor uint64) (union uint64) {
	// Dividing exactly is shifting, then multiplying by the inverse of the odd part.
	shift, inverse := exactDivisor(factor)
	for i, code := range codes {
		code = varint.Zigzag(varint.Unzigzag(code) >> (shift & 63) * int64(inverse))
		codes[i], union = code, union|code
	}
	return union
}

// mostlyZeros judges by a sample.
func mostlyZeros(codes []uint64) bool {
	var sampled, nonzero uint64
	for i, stride := 0, len(codes)/sparseFrom|1; i < len(codes); i += stride {
		sampled, nonzero = sampled+1, nonzero+(codes[i]|-codes[i])>>63
	}
	return nonzero*sparseShare <= sampled
}

// writeSparse writes the runs of zeros, and then the members that end them. It overwrites the codes.
func (c *Codec) writeSparse(codes []uint64) {
	found := uint64(0)
	for i, code := range codes {
		c.runs[found%MaxRows] = uint64(i)
		found += (code | -code) >> 63
	}
	var next, runsUnion, codesUnion uint64
	for i, at := range c.runs[:found] {
		c.runs[i], codes[i], next = at-next, codes[at]-1, at+1
		runsUnion, codesUnion = runsUnion|c.runs[i], codesUnion|codes[i]
	}
	c.writer.number(int64(found))
	c.writeRice(c.runs[:found], runsUnion)
	c.writeRice(codes[:found], codesUnion)
}

// readForm begins n residuals. Each is its code, unzigzagged, times the factor. If that is 0, no codes follow.
func (r *bitReader) readForm(n int) (factor int64, sparse bool) {
	if !r.flag() {
		return 0, false
	}
	if factor = 1; r.flag() {
		factor = r.round()
	}
	return factor, n >= sparseFrom && r.flag()
}

// readCodes reads n residuals. If their factor is 0, the codes are left as they were.
func (c *Codec) readCodes(n int) (codes []uint64, factor int64) {
	factor, sparse := c.reader.readForm(n)
	return c.readCodesOf(n, factor, sparse), factor
}

func (c *Codec) readCodesOf(n int, factor int64, sparse bool) []uint64 {
	if sparse {
		c.readSparse(c.codes[:n])
	} else if factor != 0 {
		c.readRice(c.codes[:n])
	}
	return c.codes[:n]
}

// readSparse reads the members that are not zero into the front of codes, and then moves each to its place.
func (c *Codec) readSparse(codes []uint64) {
	runs := c.runs[:min(uint64(c.reader.number()), uint64(len(codes)))]
	c.readRice(runs)
	c.readRice(codes[:len(runs)])
	clear(codes[len(runs):])
	var at uint64
	for i, run := range runs {
		if at += min(run, MaxRows); at >= uint64(len(codes)) {
			c.reader.bad = true
			return
		}
		runs[i], at = at, at+1
	}
	for i, at := range slices.Backward(runs) {
		code := codes[i]
		codes[i] = 0
		codes[at] = code + 1
	}
}

// readResiduals fills the list, adding base to each member.
func (c *Codec) readResiduals(list []int64, base int64) {
	codes, factor := c.readCodes(len(list))
	if factor == 0 {
		fill(list, base)
		return
	}
	for i, code := range codes[:len(list)] {
		list[i] = base + varint.Unzigzag(code)*factor
	}
}

func fill[E any](list []E, value E) {
	for i := range list {
		list[i] = value
	}
}

// commonFactor returns the greatest common divisor of some residuals that are not all zeros.
func commonFactor(codes []uint64) uint64 {
	// Only 0 is a multiple of 0. Any other test costs one multiplication, and no division.
	factor, shift, inverse, limit := uint64(0), 0, uint64(1), uint64(0)
	for _, code := range codes {
		size := code>>1 + code&1
		if bits.RotateLeft64(size*inverse, -shift) <= limit {
			continue
		}
		for size != 0 {
			factor, size = size, factor%size
		}
		if factor == 1 {
			break
		}
		shift, inverse = exactDivisor(factor)
		limit = math.MaxUint64 / factor
	}
	return factor
}

// exactDivisor returns the power of two in a positive divisor, and the inverse of the rest modulo 2^64.
func exactDivisor(divisor uint64) (shift int, inverse uint64) {
	shift = bits.TrailingZeros64(divisor)
	odd := divisor >> shift
	for inverse = odd; odd*inverse != 1; {
		inverse *= 2 - odd*inverse
	}
	return shift, inverse
}

// writeWalk writes integers that each lie near the one before.
func (c *Codec) writeWalk(list []int64) {
	if len(list) == 0 {
		return
	}
	c.writer.number(list[0])
	codes := c.codes[:len(list)-1]
	c.writeCodes(codes, zigzagSteps(codes, list))
}

// zigzagSteps sets the codes of the steps between some integers, and returns the union of their bits.
func zigzagSteps(codes []uint64, list []int64) (union uint64) {
	for ; len(codes) >= 4 && len(list) > 4; codes, list = codes[4:], list[4:] {
		a, b, c, d := varint.Zigzag(list[1]-list[0]), varint.Zigzag(list[2]-list[1]), varint.Zigzag(list[3]-list[2]), varint.Zigzag(list[4]-list[3])
		codes[0], codes[1], codes[2], codes[3], union = a, b, c, d, union|a|b|c|d
	}
	for i := range codes {
		codes[i] = varint.Zigzag(list[i+1] - list[i])
		union |= codes[i]
	}
	return union
}

func (c *Codec) readWalk(list []int64) {
	if len(list) == 0 {
		return
	}
	n := c.reader.number()
	list[0], list = n, list[1:]
	factor, sparse := c.reader.readForm(len(list))
	if factor == 1 && !sparse && len(list) > 0 {
		c.readSteps(list, n)
		return
	}
	for i, code := range c.readCodesOf(len(list), factor, sparse)[:len(list)] {
		n += varint.Unzigzag(code) * factor
		list[i] = n
	}
}

// writeLevel writes integers that lie around some level.
func (c *Codec) writeLevel(list []int64) {
	if len(list) == 0 {
		return
	}
	level := roughMedian(list)
	c.writer.round(level)
	c.writeAround(list, level)
}

func (c *Codec) readLevel(list []int64) {
	if len(list) > 0 {
		c.readResiduals(list, c.reader.round())
	}
}

// roughMedian is the median of a few members. Being a member itself, it keeps their common factor.
func roughMedian(list []int64) int64 {
	var sample [15]int64
	size := min(len(sample), len(list)/8|1)
	for i := range size {
		sample[i] = list[i*len(list)/size]
	}
	slices.Sort(sample[:size])
	return sample[size/2]
}
