package column

// BeginEven stands in for Begin where the chunk's rows lie one step apart, and spares the list of their times. For any other
// chunk it returns a step of 0, and Begin must follow.
func (c *Codec) BeginEven(chunk []byte) (rows int, step int64) {
	r := &c.reader
	r.begin(chunk)
	c.rows, c.unpacking = Rows(chunk), isPacked(chunk)
	switch {
	case c.unpacking:
		r.at = 16
		if p := r.packedColumn(c.rows - 1); p.width == 0 {
			step = p.least * thousands[p.scale]
		}
	case r.bits(rowBits) == 0:
		step = 1
	default:
		if level := r.round(); !r.flag() {
			step = level
		}
	}
	// No sum of the steps may overflow.
	if r.failed() || step < 0 || step >= 1<<(62-rowBits) {
		step = 0
	}
	return c.rows, step
}

// isEven reports whether two or more times lie one step apart.
func isEven(times []int64) bool {
	next, step := times[0], times[1]-times[0]
	for _, t := range times {
		if t != next {
			return false
		}
		next += step
	}
	return true
}
