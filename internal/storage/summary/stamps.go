package summary

import (
	"iter"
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
	marks uint32
}

// tickOf returns the width of a bucket's ticks, which is a second by default. Exact times would cost a meter with jitter several bytes more.
func tickOf(bucket int64) int64 { return bucket / 300 }

// span returns the time of the ticks from the first to the last, in a bucket that begins at start.
func (s stamps) span(start, tick int64) point.Span {
	return point.Span{From: start + (s.first-1)*tick, To: start + (s.first+s.length)*tick}
}

// markOf returns the mark of a point that lies some time into its row's span. The rows of a steady meter thus have equal marks.
func markOf(offset int64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(offset), odd)
	return uint32((high ^ low) * odd >> 32)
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

// among yields the choices of so many timestamps that have the stamps' marks. The timestamps must lie in the
// stamps' span. Without stamps, any choice will do.
func (s stamps) among(start, tick int64, times []int64, count int) iter.Seq[[]int64] {
	return func(yield func([]int64) bool) {
		sums, from, chosen := make([]uint32, len(times)+1), s.span(start, tick).From, []int64(nil)
		for i, time := range times {
			sums[i+1] = sums[i] + markOf(time-from)
		}
		for gaps := range choices(len(times), len(times)-count) {
			marks := sums[len(times)]
			for _, g := range gaps {
				marks -= sums[g.to] - sums[g.from]
			}
			if s.first != 0 && marks != s.marks {
				continue
			} else if chosen = without(chosen[:0], times, gaps); !yield(chosen) {
				return
			}
		}
	}
}

// marksOfBlanks returns the marks of those of a row's points for which a column has no value.
func (s stamps) marksOfBlanks(start, tick int64, times []int64, c *column.Scaled) (marks uint32) {
	for i := 0; i < len(times) && c.Scale == column.AsValues; i++ {
		if c.Values()[i] == point.Missing {
			marks += markOf(times[i] - s.span(start, tick).From)
		}
	}
	return marks
}

// isSparse reports whether some of a row's points have a field, and others lack it.
func (t *table) isSparse(field, row int) bool {
	count := t.fields[field].counts[row]
	return 0 < count && count < t.counts[row]
}

func (f *figures) marksAt(row int) uint32 {
	if row < len(f.marks) {
		return f.marks[row]
	}
	return 0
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
	for f, rows := range c.sparse(t) {
		for i, row := range rows {
			c.scratch[0][i] = int64(f.marksAt(row))
		}
		c.lists.WriteLevel(c.scratch[0][:len(rows)])
	}
}

// sparse yields each field that has marks of its own, with their rows.
func (c *codec) sparse(t *table) iter.Seq2[*figures, []int] {
	return func(yield func(*figures, []int) bool) {
		for field := range t.has.All() {
			rows := c.subset(0, c.halves[0], func(row int) bool { return t.isSparse(field, row) })
			if len(rows) > 0 && !yield(&t.fields[field], rows) {
				return
			}
		}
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
		t.stamps[row] = stamps{c.scratch[0][i], c.scratch[1][i], uint32(c.scratch[2][i])}
	}
	for f, rows := range c.sparse(t) {
		c.lists.ReadLevel(c.scratch[0][:len(rows)])
		f.marks = padded(f.marks[:0], len(t.times))
		for i, row := range rows {
			f.marks[row] = uint32(c.scratch[0][i])
		}
	}
	return c.lists.Close() == nil
}

func (t *table) hasStamps() bool {
	return slices.ContainsFunc(t.stamps, func(s stamps) bool { return s.first != 0 })
}
