package column

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// CutHalvedHead returns the rest of a chunk of summaries that holds two other chunks, as cluster format 2 wrote some. Its head has
// the mark of a packed chunk.
func CutHalvedHead(chunk []byte) (rest []byte, halved bool) {
	if !isPacked(chunk) {
		return nil, false
	}
	return chunk[2:], true
}

// AppendSummaries appends the chunk of s, which has 1 to MaxRows buckets.
func (c *Codec) AppendSummaries(dst []byte, s *point.Summaries) []byte {
	c.writeTimes(dst, s.Times)
	c.writeLevel(append(c.lists[0][:0], s.Counts...))
	for i := range s.Fields {
		f, lacking := &s.Fields[i], c.lists[0][:len(s.Counts)]
		for row, count := range s.Counts {
			lacking[row] = count - f.Counts[row]
		}
		c.writeLevel(lacking)
		c.writeFigures(f)
	}
	return c.writer.end()
}

// DecodeSummaries fills the columns of s, reusing their memory. s.Fields must have one entry a field.
func (c *Codec) DecodeSummaries(s *point.Summaries, chunk []byte, firstTime int64) error {
	s.Times = c.readTimes(s.Times, chunk, firstTime)
	rows := len(s.Times)
	s.Counts = Resized(s.Counts, rows)
	c.readLevel(s.Counts)
	for i := range s.Fields {
		f := &s.Fields[i]
		f.Counts, f.Min, f.Max, f.Sum = Resized(f.Counts, rows), Resized(f.Min, rows), Resized(f.Max, rows), Resized(f.Sum, rows)
		c.readLevel(f.Counts)
		for row, count := range s.Counts {
			f.Counts[row] = count - f.Counts[row]
		}
		c.readFigures(f)
	}
	return c.Verdict()
}

// writeFigures writes short decimals as the minimum, the spread above it, and how far the sum is from what the
// middle of that spread predicts. Any other figures are three columns of values.
func (c *Codec) writeFigures(f *point.FieldSummaries) {
	columns, scale, plain := [3][]point.Value{f.Min, f.Max, f.Sum}, 0, true
	for _, values := range columns {
		own, allDecimal := commonScale(values)
		scale, plain = max(scale, own), plain && allDecimal
	}
	if !c.writer.flag(plain && scale <= plainScale) {
		for _, values := range columns {
			c.writeValues(values)
		}
		return
	}
	rows := len(f.Counts)
	least, spread, surplus := c.lists[0][:rows], c.lists[1][:rows], c.lists[2][:rows]
	for i, values := range columns {
		scaleUp(c.lists[i][:], values, scale)
	}
	for row, count := range f.Counts {
		spread[row] -= least[row]
		surplus[row] -= predictSum(count, least[row], spread[row])
	}
	c.writer.bits(uint64(scale), plainScaleBits)
	c.writeWalk(least)
	c.writeLevel(spread)
	c.writeResiduals(surplus)
}

func predictSum(count, least, spread int64) int64 { return count*least + count*spread>>1 }

func (c *Codec) readFigures(f *point.FieldSummaries) {
	columns := [3][]point.Value{f.Min, f.Max, f.Sum}
	if !c.reader.flag() {
		for _, values := range columns {
			c.readValues(values)
		}
		return
	}
	scale, rows := int(c.reader.bits(plainScaleBits)), len(f.Counts)
	least, spread, surplus := c.lists[0][:rows], c.lists[1][:rows], c.lists[2][:rows]
	c.readWalk(least)
	c.readLevel(spread)
	c.readResiduals(surplus, 0)
	for row, count := range f.Counts {
		surplus[row] += predictSum(count, least[row], spread[row])
		spread[row] += least[row]
	}
	for i, values := range columns {
		scaleDown(values, c.lists[i][:], scale)
	}
}
