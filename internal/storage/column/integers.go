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
func (c *Codec) writeResiduals(list []int64) {
	w, codes := &c.writer, c.codes[:len(list)]
	nonzero, least := uint64(0), uint64(math.MaxUint64)
	for i, n := range list {
		code := varint.Zigzag(n)
		codes[i], nonzero, least = code, nonzero+(code|-code)>>63, min(least, code-1)
	}
	if !w.flag(nonzero > 0) {
		return
	}
	// Most lists have a member of 1 or -1, which spares the search for a factor.
	factor := uint64(1)
	if least >= varint.Zigzag(1) {
		factor = commonFactor(list)
	}
	if w.flag(factor != 1) {
		w.round(int64(factor))
		// Dividing exactly is shifting, then multiplying by the inverse of the odd part.
		shift, inverse := exactDivisor(factor)
		for i, n := range list {
			codes[i] = varint.Zigzag(n >> (shift & 63) * int64(inverse))
		}
	}
	if len(list) < sparseFrom || !w.flag(int(nonzero)*sparseShare <= len(list)) {
		c.writeRice(codes)
		return
	}
	c.writeSparse(codes)
}

// writeSparse writes the runs of zeros, and then the members that end them. It overwrites c.codes.
func (c *Codec) writeSparse(codes []uint64) {
	found, run := 0, uint64(0)
	for _, code := range codes {
		c.runs[found%MaxRows], c.codes[found%MaxRows] = run, code-1
		set := (code | -code) >> 63
		found, run = found+int(set), (run+1)&(set-1)
	}
	c.writer.number(int64(found))
	c.writeRice(c.runs[:found])
	c.writeRice(codes[:found])
}

// readCodes reads n residuals, each of which is its code, unzigzagged, times the factor. If that is 0, the codes
// are left as they were.
func (c *Codec) readCodes(n int) (codes []uint64, factor int64) {
	r, codes := &c.reader, c.codes[:n]
	if !r.flag() {
		return codes, 0
	}
	if factor = 1; r.flag() {
		factor = r.round()
	}
	if n < sparseFrom || !r.flag() {
		c.readRice(codes)
	} else {
		c.readSparse(codes)
	}
	return codes, factor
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

// commonFactor returns the greatest common divisor of a list that is not all zeros.
func commonFactor(list []int64) uint64 {
	// Only 0 is a multiple of 0. Any other test costs one multiplication, and no division.
	factor, shift, inverse, limit := uint64(0), 0, uint64(1), uint64(0)
	for _, n := range list {
		size := uint64(max(n, -n))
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
	previous, steps := list[0], c.steps[:len(list)-1]
	c.writer.number(previous)
	for i, n := range list[1:] {
		steps[i], previous = n-previous, n
	}
	c.writeResiduals(steps)
}

func (c *Codec) readWalk(list []int64) {
	if len(list) > 0 {
		n := c.reader.number()
		codes, factor := c.readCodes(len(list) - 1)
		list[0], list = n, list[1:]
		for i, code := range codes[:len(list)] {
			n += varint.Unzigzag(code) * factor
			list[i] = n
		}
	}
}

// writeLevel writes integers that lie around some level. It overwrites the list.
func (c *Codec) writeLevel(list []int64) {
	if len(list) == 0 {
		return
	}
	level := roughMedian(list)
	c.writer.round(level)
	for i := range list {
		list[i] -= level
	}
	c.writeResiduals(list)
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
