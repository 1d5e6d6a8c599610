package column

import "github.com/veltra-grid/wattshed/internal/data/bulk"

// RunningLimit is above the magnitude of any integer that a Running holds.
const RunningLimit = 1 << 40

// Running is a column of short decimals in the form that suits sums: that of any stretch of rows is one difference.
type Running struct {
	// Sums[i] is the sum of the rows before row i, in units of 10^-Scale.
	Sums  [MaxRows + 1 + bulk.Spill]int64
	Scale int
	// No row lies below Least or above Greatest. They need not be rows' values.
	Least, Greatest int64
}

// ReadRunning reads the next field. If that has no such form, it reports false and leaves it to be read in another way.
func (c *Codec) ReadRunning(into *Running) bool {
	r, start := &c.reader, c.reader.at
	switch {
	case c.unpacking:
		if p := r.packedColumn(c.rows); p.width != noWidth {
			bulk.RunningSums(into.Sums[1:c.rows+1], r.in, p.at, p.width, p.least)
			into.Scale, into.Least, into.Greatest = p.scale, p.least, p.least+int64(mask(p.width))
			if into.Least > -RunningLimit && into.Least < RunningLimit && into.Greatest < RunningLimit {
				return true
			}
		}
	case r.flag():
		into.Scale = int(r.bits(plainScaleBits))
		c.readWalk(into.Sums[1 : c.rows+1])
		if into.Least, into.Greatest = accumulate(into.Sums[1 : c.rows+1]); into.Least > -RunningLimit && into.Greatest < RunningLimit {
			return true
		}
	}
	r.at = start
	return false
}

// accumulate turns a list into its running sums, and returns its extremes.
func accumulate(list []int64) (least, greatest int64) {
	least, greatest, sum := list[0], list[0], int64(0)
	for i, n := range list {
		sum += n
		list[i], least, greatest = sum, min(least, n), max(greatest, n)
	}
	return least, greatest
}
