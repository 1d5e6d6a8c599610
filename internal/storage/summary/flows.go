package summary

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A Flow's values are mostly near something that the chunk has already. So each list of them is coded as its differences from the
// best of a few guesses, whatever the field's kind.

// A guess gives an integer for a row, from its figures and from what has been coded of the flows.
type guess func(f *figures, row int) int64

var (
	readingGuesses = []guess{
		func(f *figures, row int) int64 { return f.columns[least][row] },
		func(f *figures, row int) int64 { return f.columns[greatest][row] },
		// The last readings are coded first, so this guess is not for them.
		func(f *figures, row int) int64 { return f.integer(f.flows[max(0, row-1)].Last().Value) },
	}
	// An amount has amountPlaces more decimal places than the figures, since times are mostly whole milliseconds.
	amountGuesses = []guess{
		func(*figures, int) int64 { return 0 },
		func(f *figures, row int) int64 { return f.evenArea(row, f.flows[row].Last().Value) },
		func(f *figures, row int) int64 { return f.evenArea(row, f.flows[row].Ends[0].Value) },
		func(f *figures, row int) int64 {
			flow := &f.flows[row]
			return (f.integer(flow.Last().Value) - f.integer(flow.Ends[min(1, flow.Known-1)].Value)) * point.Pow10[amountPlaces]
		},
	}
	stepGuesses = []guess{
		func(*figures, int) int64 { return 0 },
		func(f *figures, row int) int64 {
			return (f.columns[greatest][row] - f.columns[least][row]) / max(1, f.counts[row]-1)
		},
	}
)

const amountPlaces = 3

func (f *figures) integer(v point.Value) int64 {
	n, _ := v.Integer(f.scale)
	return n
}

// evenArea returns the area of a row's readings but one, were they evenly spaced.
func (f *figures) evenArea(row int, but point.Value) int64 {
	flow := &f.flows[row]
	return (f.columns[sum][row] - f.integer(but)) * ((flow.Last().Time - flow.Ends[0].Time) / millisecond) / max(1, f.counts[row]-1)
}

// flowCoder writes or reads one list of the flows. Both directions share walkFlows, so they cannot differ in their order.
type flowCoder interface {
	// numbers codes an integer of each row, as its difference from a base.
	numbers(rows []int, place func(row int) (n *int64, base int64))
	// values codes a value of each row. The guesses are at the given scale.
	values(rows []int, place func(row int) *point.Value, guesses []guess, scale int)
}

// walkFlows codes all of the flows but their heads.
func (c *codec) walkFlows(t *table, f *figures, coder flowCoder) {
	bucketOf := func(row int) int64 { return point.AlignDown(t.times[row], millisecond) }
	for half := range c.eachHalf {
		rows := c.subset(1, half, func(row int) bool { return f.flows[row].Known > 0 })
		coder.numbers(rows, func(row int) (*int64, int64) { return &f.flows[row].Last().Time, bucketOf(row) })
		coder.values(rows, func(row int) *point.Value { return &f.flows[row].Last().Value }, readingGuesses[:2], f.scale)
	}
	for half := range c.eachHalf {
		for end, rows := 0, half; end < len(point.Flow{}.Ends)-1 && len(rows) > 0; end++ {
			rows = c.subset(1, rows, func(row int) bool { return f.flows[row].Known > end+1 })
			coder.numbers(rows, func(row int) (*int64, int64) { return &f.flows[row].Ends[end].Time, bucketOf(row) })
			coder.values(rows, func(row int) *point.Value { return &f.flows[row].Ends[end].Value }, readingGuesses, f.scale)
		}
		rows := c.subset(1, half, func(row int) bool { return f.flows[row].Known > 0 })
		coder.values(rows, func(row int) *point.Value { return &f.flows[row].Gain }, amountGuesses, f.scale+amountPlaces)
		coder.values(rows, func(row int) *point.Value { return &f.flows[row].Loss }, amountGuesses, f.scale+amountPlaces)
		c.walkSteps(f, rows, coder)
	}
}

// walkSteps codes what the flows of totals keep of their later steps. Only those have more than two ends.
func (c *codec) walkSteps(f *figures, rows []int, coder flowCoder) {
	rows = c.subset(2, rows, func(row int) bool { return f.flows[row].Known > 2 })
	coder.numbers(rows, func(row int) (*int64, int64) { return &f.flows[row].Breaks, 0 })
	// Earlier releases keep the time that is not covered here, in bare flows.
	var unused int64
	coder.numbers(rows, func(row int) (*int64, int64) {
		if unused = 0; f.flows[row].Quantity == 0 {
			return &unused, 0
		}
		return &f.flows[row].ShortestGap, 0
	})
	if rows = c.subset(0, rows, func(row int) bool { return f.flows[row].Quantity != 0 }); len(rows) == 0 {
		return
	}
	coder.values(rows, func(row int) *point.Value { return &f.flows[row].Largest }, stepGuesses, f.scale)
	coder.numbers(rows, func(row int) (*int64, int64) {
		flow := &f.flows[row]
		if f.columns[least][row] == f.columns[greatest][row] {
			return &flow.Still, flow.Last().Time - flow.Ends[0].Time
		}
		return &flow.Still, 0
	})
}

// A flow's head has how many ends it has, and its quantity above these bits.
const knownBits, knownMask = 3, 1<<3 - 1

func (c *codec) writeFlows(t *table, f *figures) {
	f.flows = padded(f.flows, len(t.times))
	for rows := range c.eachHalf {
		known := c.scratch[0][:len(rows)]
		for i, row := range rows {
			known[i] = int64(f.flows[row].Known) | int64(f.flows[row].Quantity)<<knownBits
		}
		c.lists.WriteLevel(known)
	}
	c.walkFlows(t, f, flowWriter{c, f})
}

// readFlows may give the figures the times of lone readings instead, if that is allowed.
func (c *codec) readFlows(t *table, f *figures, section []byte, mayBeLone bool) bool {
	c.lists.Open(section)
	heads := c.scratch[1][:len(t.times)]
	for rows := range c.eachHalf {
		list := c.room(0, heads, rows)
		c.lists.ReadLevel(list)
		scatter(heads, list, rows)
	}
	if mayBeLone && f.scale >= 0 && areLone(heads, f.counts) {
		return c.readLone(t, f)
	}
	f.flows = padded(f.flows[:0], len(t.times))
	for row, head := range heads {
		ends, quantity := head&knownMask, uint64(head)>>knownBits
		if ends > int64(len(point.Flow{}.Ends)) || quantity > uint64(point.Counter) {
			return false
		}
		f.flows[row].Known, f.flows[row].Quantity = int(ends), point.Quantity(quantity)
	}
	reader := flowReader{codec: c, figures: f}
	c.walkFlows(t, f, &reader)
	return c.lists.Close() == nil && !reader.bad
}

// areLone reports whether each row has one reading, and a flow that shows it.
func areLone(heads, counts []int64) bool {
	for row, head := range heads {
		if head&knownMask != 1 || counts[row] != 1 {
			return false
		}
	}
	return true
}

// readLone reads the lists that walkFlows gives such rows, and keeps only their times. Each value is its row's least.
func (c *codec) readLone(t *table, f *figures) bool {
	skipValues := func(rows []int) {
		if list := c.scratch[0][:len(rows)]; c.lists.ReadNumber() == 0 {
			c.lists.ReadValues(valuesOf(list))
		} else {
			c.lists.ReadLevel(list)
		}
	}
	f.lone = column.Resized(f.lone, len(t.times))
	for rows := range c.eachHalf {
		offsets := c.scratch[0][:len(rows)]
		c.lists.ReadLevel(offsets)
		for i, row := range rows {
			f.lone[row] = point.AlignDown(t.times[row], millisecond) + offsets[i]
		}
		skipValues(rows)
	}
	for rows := range c.eachHalf {
		skipValues(rows) // the gains
		skipValues(rows) // the losses
	}
	return c.lists.Close() == nil
}

type flowWriter struct {
	*codec
	*figures
}

func (w flowWriter) numbers(rows []int, place func(row int) (*int64, int64)) {
	list := w.scratch[0][:len(rows)]
	for i, row := range rows {
		n, base := place(row)
		list[i] = *n - base
	}
	w.lists.WriteLevel(list)
}

// values writes the number of a guess, counted from 1, and the differences from it. After a 0 come the values themselves.
func (w flowWriter) values(rows []int, place func(row int) *point.Value, guesses []guess, scale int) {
	if len(rows) == 0 {
		return
	}
	list, whole := w.scratch[0][:len(rows)], w.scale >= 0
	for i := 0; i < len(rows) && whole; i++ {
		list[i], whole = place(rows[i]).Integer(scale)
	}
	if !whole {
		for i, row := range rows {
			list[i] = int64(*place(row))
		}
		w.lists.WriteNumber(0)
		w.lists.WriteValues(valuesOf(list))
		return
	}
	best := w.bestGuess(rows, list, guesses)
	for i, row := range rows {
		list[i] -= guesses[best](w.figures, row)
	}
	w.lists.WriteNumber(int64(best + 1))
	w.lists.WriteLevel(list)
}

// bestGuess judges by a sample of the rows.
func (w flowWriter) bestGuess(rows []int, list []int64, guesses []guess) (best int) {
	const sample = 32
	var costs [4]int
	for g, guess := range guesses {
		for i := len(rows) - 1; i >= 0; i -= len(rows)/sample + 1 {
			costs[g] += bits.Len64(varint.Zigzag(list[i] - guess(w.figures, rows[i])))
		}
		if costs[g] < costs[best] {
			best = g
		}
	}
	return best
}

type flowReader struct {
	*codec
	*figures
	bad bool
}

func (r *flowReader) numbers(rows []int, place func(row int) (*int64, int64)) {
	list := r.scratch[0][:len(rows)]
	r.lists.ReadLevel(list)
	for i, row := range rows {
		n, base := place(row)
		*n = base + list[i]
	}
}

func (r *flowReader) values(rows []int, place func(row int) *point.Value, guesses []guess, scale int) {
	if len(rows) == 0 {
		return
	}
	switch list, chosen := r.scratch[0][:len(rows)], r.lists.ReadNumber(); {
	case chosen == 0:
		r.lists.ReadValues(valuesOf(list))
		for i, row := range rows {
			*place(row) = point.Value(list[i])
		}
	case uint64(chosen) > uint64(len(guesses)) || r.scale < 0:
		r.bad = true
	default:
		r.lists.ReadLevel(list)
		// Most rows have no loss, and those of one reading have no gain.
		if isAmount := scale > r.scale; isAmount && chosen == 1 && !slices.ContainsFunc(list, func(n int64) bool { return n != 0 }) {
			for _, row := range rows {
				*place(row) = point.Zero
			}
			return
		}
		// Amounts of whole seconds end in three zeros, which would cost most of the time to take off one by one.
		var finer int64
		for i, row := range rows {
			list[i] += guesses[chosen-1](r.figures, row)
			finer |= list[i] % 1e3
		}
		if finer == 0 && scale >= amountPlaces {
			for i := range list {
				list[i] /= 1e3
			}
			scale -= amountPlaces
		}
		if scale > maxScale {
			for i, row := range rows {
				*place(row) = point.FromDecimal(list[i], scale)
			}
			return
		}
		(&column.Scaled{Integers: list, Scale: scale}).ToValues()
		for i, row := range rows {
			*place(row) = point.Value(list[i])
		}
	}
}
