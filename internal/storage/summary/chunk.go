package summary

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A chunk is a table of 1 to column.MaxRows rows. It needs nothing outside itself, so it can be copied from file to file. Each field
// has a section of its own, which a reader can pass without decoding it.

const millisecond = int64(time.Millisecond)

// codec holds the scratch space for coding chunks.
type codec struct {
	lists column.Lists
	// Edges and rests are each regular, but not in turn. So every column is coded in two halves. These are the rows of each.
	halves  [2][]int
	subsets [3][]int
	scratch [4][column.MaxRows]int64
	section []byte

	table table // the last that was decoded
	ends  []int
}

var codecs = sync.Pool{New: func() any { return new(codec) }}

// gather copies some rows of a column into a scratch list.
func (c *codec) gather(scratch int, from []int64, rows []int) []int64 {
	list := c.scratch[scratch][:len(rows)]
	if len(rows) == len(from) {
		copy(list, from)
		return list
	}
	for i, row := range rows {
		list[i] = from[row]
	}
	return list
}

// room returns where to read some rows of a column. If that is not the column itself, scatter must follow.
func (c *codec) room(scratch int, into []int64, rows []int) []int64 {
	if len(rows) == len(into) {
		return into
	}
	return c.scratch[scratch][:len(rows)]
}

func scatter(into, list []int64, rows []int) {
	for i := 0; i < len(rows) && len(rows) < len(into); i++ {
		into[rows[i]] = list[i]
	}
}

// subset returns those of the rows that pass a test, in one of the codec's lists.
func (c *codec) subset(list int, rows []int, passes func(row int) bool) []int {
	c.subsets[list] = c.subsets[list][:0]
	for _, row := range rows {
		if passes(row) {
			c.subsets[list] = append(c.subsets[list], row)
		}
	}
	return c.subsets[list]
}

// eachHalf yields the halves that have rows.
func (c *codec) eachHalf(yield func(rows []int) bool) {
	for _, rows := range c.halves {
		if len(rows) > 0 && !yield(rows) {
			return
		}
	}
}

func appendSection(dst, section []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(section))), section...)
}

// appendLists appends a section with the lists that write gives.
func (c *codec) appendLists(dst []byte, write func()) []byte {
	c.lists.Begin(c.section[:0])
	write()
	c.section = c.lists.End()
	return appendSection(dst, c.section)
}

// encode appends the chunk of a table.
func (c *codec) encode(dst []byte, t *table) []byte {
	c.halves = [2][]int{c.halves[0][:0], c.halves[1][:0]}
	for row, stored := range t.times {
		half := 0
		if _, part := block.PartAt(stored); part == block.Edge {
			half = 1
		}
		c.halves[half] = append(c.halves[half], row)
	}
	var flowing point.FieldSet
	for field := range t.has.All() {
		if len(t.fields[field].flows) > 0 {
			flowing = flowing.With(field)
		}
	}
	start := point.AlignDown(t.times[0], millisecond)
	dst = binary.AppendVarint(dst, start/millisecond)
	for _, n := range [...]uint64{uint64(len(c.halves[0])), uint64(len(c.halves[1])), uint64(t.has), uint64(flowing)} {
		dst = binary.AppendUvarint(dst, n)
	}
	dst = c.appendLists(dst, func() { c.writeTimes(t, start) })
	for field := range t.has.All() {
		f := &t.fields[field]
		if dst = append(dst, byte(f.scale-asTotals)); f.scale == asTotals {
			c.section = c.section[:0]
			for row := range f.totals {
				c.section = f.totals[row].AppendExact(c.section)
			}
			dst = appendSection(dst, c.section)
		} else {
			dst = c.appendLists(dst, func() { c.writeFigures(t, f) })
		}
		if flowing.Has(field) {
			dst = c.appendLists(dst, func() { c.writeFlows(t, f) })
		}
	}
	if t.hasStamps() {
		dst = c.appendLists(dst, func() { c.writeStamps(t) })
	}
	return dst
}

func (c *codec) writeTimes(t *table, start int64) {
	for rows := range c.eachHalf {
		list := c.gather(0, t.times, rows)
		c.lists.WriteNumber(list[0] - start)
		for i, next := range list[1:] {
			list[i] = next - list[i]
		}
		c.lists.WriteLevel(list[:len(list)-1])
	}
	for rows := range c.eachHalf {
		c.lists.WriteLevel(c.gather(0, t.counts, rows))
	}
}

func predictSum(count, low, spread int64) int64 { return count*low + count*spread>>1 }

// having returns those of the rows that have the field, whose counts are given too.
func (c *codec) having(f *figures, rows []int, counts []int64) []int {
	if !slices.Contains(counts, 0) {
		return rows
	}
	return c.subset(0, rows, func(row int) bool { return f.counts[row] != 0 })
}

// writeFigures writes integers as the minimum, the spread above it, and how far the sum is from what the middle of that spread
// predicts.
func (c *codec) writeFigures(t *table, f *figures) {
	for rows := range c.eachHalf {
		counts, without := c.gather(3, f.counts, rows), c.gather(0, t.counts, rows)
		for i, count := range counts {
			without[i] -= count
		}
		c.lists.WriteLevel(without)
		if rows = c.having(f, rows, counts); len(rows) == 0 {
			continue
		}
		if f.scale == asValues {
			for _, list := range f.columns {
				c.lists.WriteValues(valuesOf(c.gather(0, list, rows)))
			}
			continue
		}
		lows, spreads, surpluses := c.gather(0, f.columns[least], rows), c.gather(1, f.columns[greatest], rows), c.gather(2, f.columns[sum], rows)
		for i, count := range c.gather(3, f.counts, rows) {
			spreads[i] -= lows[i]
			surpluses[i] -= predictSum(count, lows[i], spreads[i])
		}
		c.lists.WriteWalk(lows)
		c.lists.WriteLevel(spreads)
		c.lists.WriteResiduals(surpluses)
	}
}

// startOf returns where the first bucket of a chunk begins.
func startOf(chunk []byte) int64 {
	start, _ := binary.Varint(chunk)
	return start * millisecond
}

// decode returns those of a chunk's rows that lie in the selected time, without the fields that the selector skips. They have
// their stamps only if it asks for flows and skips nothing. The table is valid until the next call.
func (c *codec) decode(chunk []byte, sel *point.Selector) (*table, error) {
	r, t := varint.Reader{Rest: chunk}, &c.table
	start, rests, edges := r.Int()*millisecond, r.Below(column.MaxRows+1), r.Below(column.MaxRows+1)
	has, flowing := point.FieldSet(r.Uint()), point.FieldSet(r.Uint())
	// A section keeps the bytes after it as spare capacity, which saves the reader of lists a copy.
	section := func() []byte { return r.Take(r.Below(len(r.Rest))) }
	if rests+edges == 0 || rests+edges > column.MaxRows || !c.readTimes(t, section(), start, [2]int{rests, edges}) {
		return nil, column.ErrMalformed
	}
	from, _ := slices.BinarySearch(t.times, sel.From)
	to, _ := slices.BinarySearch(t.times, sel.To)
	if from >= to {
		t.reset()
		return t, nil
	}
	for field := range has.All() {
		scale, stored, flows := r.Below(maxScale+1-asTotals)+asTotals, section(), []byte(nil)
		if flowing.Has(field) {
			flows = section()
		}
		if sel.Skip.Has(field) {
			continue
		}
		f := t.field(field)
		f.scale = scale
		if !c.readFigures(t, f, stored) || sel.Flows && flowing.Has(field) && !c.readFlows(t, f, flows, sel.Lone) {
			return nil, column.ErrMalformed
		}
	}
	if len(r.Rest) > 0 {
		if stamped := section(); sel.Flows && sel.Skip == 0 && !c.readStamps(t, stamped) {
			return nil, column.ErrMalformed
		}
	}
	if r.Bad || len(r.Rest) > 0 {
		return nil, column.ErrMalformed
	}
	t.keep(from, to)
	return t, nil
}

// readTimes begins the table, sets the halves, and reports whether the section made sense.
func (c *codec) readTimes(t *table, section []byte, start int64, sizes [2]int) bool {
	t.reset()
	t.times, t.counts = column.Resized(t.times, sizes[0]+sizes[1]), column.Resized(t.counts, sizes[0]+sizes[1])
	c.lists.Open(section)
	for half, size := range sizes {
		c.halves[half] = column.Resized(c.halves[half], size)
		if list := c.scratch[half][:size]; size > 0 {
			at := start + c.lists.ReadNumber()
			c.lists.ReadLevel(list[1:])
			list[0] = 0
			for i, step := range list {
				at += step
				list[i] = at
			}
		}
	}
	rests, edges, row, rest := c.scratch[0][:sizes[0]], c.scratch[1][:sizes[1]], 0, 0
	for edge, stored := range edges {
		for ; rest < len(rests) && rests[rest] < stored; rest, row = rest+1, row+1 {
			t.times[row], c.halves[0][rest] = rests[rest], row
		}
		t.times[row], c.halves[1][edge], row = stored, row, row+1
	}
	copy(t.times[row:], rests[rest:])
	for i, later := 0, c.halves[0][rest:]; i < len(later); i++ {
		later[i] = row + i
	}
	for rows := range c.eachHalf {
		counts := c.room(0, t.counts, rows)
		c.lists.ReadLevel(counts)
		scatter(t.counts, counts, rows)
	}
	return c.lists.Close() == nil
}

func (c *codec) readFigures(t *table, f *figures, section []byte) bool {
	if f.scale == asTotals {
		r := varint.Reader{Rest: section}
		for range t.times {
			f.totals = append(f.totals, block.ReadExact(&r))
		}
		return !r.Bad && len(r.Rest) == 0
	}
	f.resize(len(t.times))
	c.lists.Open(section)
	cleared := false
	for rows := range c.eachHalf {
		counts := c.room(3, f.counts, rows)
		c.lists.ReadLevel(counts)
		for i, row := range rows {
			counts[i] = t.counts[row] - counts[i]
		}
		scatter(f.counts, counts, rows)
		if rows = c.having(f, rows, counts); len(rows) < len(t.times) && !cleared {
			cleared = true
			for _, list := range f.columns {
				clear(list)
			}
		}
		if len(rows) > 0 {
			c.readColumns(f, rows)
		}
	}
	return c.lists.Close() == nil
}

func (c *codec) readColumns(f *figures, rows []int) {
	lists := [3][]int64{c.room(0, f.columns[least], rows), c.room(1, f.columns[greatest], rows), c.room(2, f.columns[sum], rows)}
	if f.scale == asValues {
		for _, list := range lists {
			c.lists.ReadValues(valuesOf(list))
		}
	} else {
		counts := c.gather(3, f.counts, rows)
		lows, highs, sums := lists[least][:len(counts)], lists[greatest][:len(counts)], lists[sum][:len(counts)]
		c.lists.ReadWalk(lows)
		c.lists.ReadLevel(highs)
		c.lists.ReadResiduals(sums)
		for i, count := range counts {
			sums[i] += predictSum(count, lows[i], highs[i])
			highs[i] += lows[i]
		}
	}
	for i, list := range lists {
		scatter(f.columns[i], list, rows)
	}
}
