package summary

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// stamps is what a row keeps of its points' timestamps, so that a correction can be told from another reading. An edge needs none,
// and has the zero stamps. So do hours, totals and the rows of a file of version 1.
type stamps struct {
	// first is the tick of the first point, counted from 1, and length how many ticks later the last lies.
	first, length int64
	// marks adds up those of all the points.
	marks uint16
}

// tickOf returns the width of a bucket's ticks, which is a second by default. Exact times would cost a meter with jitter several bytes more.
func tickOf(bucket int64) int64 { return bucket / 300 }

// span returns the time of the ticks from the first to the last, in a bucket that begins at start.
func (s stamps) span(start, tick int64) point.Span {
	return point.Span{From: start + (s.first-1)*tick, To: start + (s.first+s.length)*tick}
}

// markOf returns the mark of a point that lies some time into its row's span. The rows of a steady meter thus have equal marks.
func markOf(offset int64) uint16 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(offset), odd)
	return uint16((high ^ low) * odd >> 48)
}

// with returns the stamps after the next timestamps of a row.
func (s stamps) with(start, tick int64, times []int64) stamps {
	if times[0] == start {
		return stamps{}
	} else if s.first == 0 {
		s.first = (times[0]-start)/tick + 1
	}
	s.length = (times[len(times)-1]-start)/tick + 1 - s.first
	from := s.span(start, tick).From
	for _, time := range times {
		s.marks += markOf(time - from)
	}
	return s
}

// maxChoices bounds the search of mayBeAmong. Among many more, some choice would have any sum of marks by chance.
const maxChoices = 1 << 12

// mayBeAmong reports whether a row of so many points may have only some of the given timestamps. Those must be at least as many, and
// lie in its span.
func (s stamps) mayBeAmong(start, tick int64, times []int64, count int) bool {
	all, from, choices := stamps{}.with(start, tick, times), s.span(start, tick).From, 0
	if all.first != s.first || all.length != s.length {
		return false
	}
	// explains reports whether the marks of n of some timestamps can add up to a sum.
	var explains func(some []int64, n int, sum uint16) bool
	explains = func(some []int64, n int, sum uint16) bool {
		for i := 0; n > 0 && i+n <= len(some); i++ {
			if choices++; choices > maxChoices || explains(some[i+1:], n-1, sum-markOf(some[i]-from)) {
				return true
			}
		}
		return n == 0 && sum == 0
	}
	return explains(times, len(times)-count, all.marks-s.marks)
}

func (t *table) stampsAt(row int) stamps {
	if row < len(t.stamps) {
		return t.stamps[row]
	}
	return stamps{}
}

// writeStamps writes those of the rows that are no edges.
func (c *codec) writeStamps(t *table) {
	rows := c.halves[0]
	for i, row := range rows {
		s := t.stampsAt(row)
		c.scratch[0][i], c.scratch[1][i], c.scratch[2][i] = s.first, s.length, int64(s.marks)
	}
	for list := range 3 {
		c.lists.WriteLevel(c.scratch[list][:len(rows)])
	}
}

func (c *codec) readStamps(t *table, section []byte) bool {
	rows := c.halves[0]
	c.lists.Open(section)
	for list := range 3 {
		c.lists.ReadLevel(c.scratch[list][:len(rows)])
	}
	t.stamps = column.Resized(t.stamps, len(t.times))
	clear(t.stamps)
	for i, row := range rows {
		t.stamps[row] = stamps{c.scratch[0][i], c.scratch[1][i], uint16(c.scratch[2][i])}
	}
	return c.lists.Close() == nil
}

func (t *table) hasStamps() bool {
	return slices.ContainsFunc(t.stamps, func(s stamps) bool { return s.first != 0 })
}
