package summary

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// grid adds up tables by the cells of a window, with nothing rounded. Each cell has two slots: one for the points at its very start,
// and one for the rest.
type grid struct {
	footer *footer
	// cells has a row for each slot. A field is integers until a sum outgrows them or a table has others, and from then on Totals.
	cells table
	used  int // slots that have a point
	slots []int
}

func newGrid(f *footer) grid {
	return grid{footer: f, cells: table{counts: make([]int64, 2*((f.To-1)/f.Cell-f.From/f.Cell+1))}}
}

// add takes a table within the window. It may give the table's fields a larger scale.
func (g *grid) add(t *table) {
	width, cells := g.footer.Cell, len(g.cells.counts)/2
	origin := point.AlignDown(g.footer.From, width)
	g.slots = column.Resized(g.slots, len(t.times))
	cell, start := 0, origin
	for row, stored := range t.times {
		if stored-start >= 2*width {
			cell = int((stored - origin) / width)
			start = origin + int64(cell)*width
		} else if stored-start >= width {
			cell, start = cell+1, start+width
		}
		slot := cell
		if stored == start+int64(block.Edge) {
			slot += cells
		}
		if g.cells.counts[slot] == 0 {
			g.used++
		}
		g.slots[row] = slot
		g.cells.counts[slot] += t.counts[row]
	}
	for field := range t.has.All() {
		f := g.cells.field(field)
		if f.scale != asTotals {
			f.pad(2 * cells)
		}
		f.addAt(g.slots, &t.fields[field])
	}
}

// addAt adds each row of src to the row of f that slots gives.
func (f *figures) addAt(slots []int, src *figures) {
	scale := max(f.scale, src.scale)
	if !f.takes(scale) || !src.takes(scale) {
		f.becomeTotals()
		for row, slot := range slots {
			src.addTo(&f.totals[slot], row, row+1)
		}
		return
	}
	f.rescale(scale)
	src.rescale(scale)
	var largest int64
	if n := len(slots); n > 1 && slots[n-1]-slots[0] >= 2*(n-1) && slots[n/2] != slots[n/2-1]+1 {
		largest, slots = f.addScattered(slots, src), nil
	}
	for from, to := 0, 1; from < len(slots); from, to = to, to+1 {
		for to < len(slots) && slots[to] == slots[to-1]+1 {
			to++
		}
		largest |= f.addRun(slots[from], src, from, to)
	}
	if largest >= point.MantissaLimit {
		f.becomeTotals()
	}
}

// addRun adds the rows of src from index from up to to, at the same scale, to as many rows of f from a slot on. It returns all the
// bits of the magnitudes of their sums.
func (f *figures) addRun(slot int, src *figures, from, to int) (largest int64) {
	added := src.counts[from:to]
	counts, sums, addedSums := f.counts[slot:][:len(added)], f.columns[sum][slot:][:len(added)], src.columns[sum][from:][:len(added)]
	lows, addedLows := f.columns[least][slot:][:len(added)], src.columns[least][from:][:len(added)]
	highs, addedHighs := f.columns[greatest][slot:][:len(added)], src.columns[greatest][from:][:len(added)]
	for i, count := range added {
		if counts[i] == 0 {
			lows[i], highs[i] = addedLows[i], addedHighs[i]
		} else if count != 0 {
			lows[i], highs[i] = min(lows[i], addedLows[i]), max(highs[i], addedHighs[i])
		}
	}
	for i, count := range added {
		total := sums[i] + addedSums[i]
		counts[i], sums[i], largest = counts[i]+count, total, largest|max(total, -total)
	}
	return largest
}

func (f *figures) becomeTotals() {
	if f.scale == asTotals {
		return
	}
	f.totals = padded(f.totals[:0], len(f.counts))
	for row := range f.totals {
		f.addTo(&f.totals[row], row, row+1)
	}
	f.scale = asTotals
}

// drain empties the grid into tables, in the memory of t and in order of time. Each lies in one slab, and fits a chunk.
func (g *grid) drain(t *table, visit func(*table)) {
	cells, slab := len(g.cells.counts)/2, int64(0)
	g.slots = g.slots[:0]
	t.reset()
	for cell := range cells {
		start := max(g.footer.From, point.AlignDown(g.footer.From, g.footer.Cell)+int64(cell)*g.footer.Cell)
		if next := g.footer.slabOf(start); next != slab || len(g.slots)+2 > column.MaxRows {
			slab = next
			g.emit(t, visit)
		}
		if g.cells.counts[cells+cell] != 0 {
			g.slots, t.times = append(g.slots, cells+cell), append(t.times, start+int64(block.Edge))
		}
		if g.cells.counts[cell] != 0 {
			g.slots, t.times = append(g.slots, cell), append(t.times, start+int64(block.Rest))
		}
	}
	g.emit(t, visit)
	clear(g.cells.counts)
	g.cells.has, g.used = 0, 0
}

// emit completes a table that has the times of g.slots, shows it, and begins the next.
func (g *grid) emit(t *table, visit func(*table)) {
	if len(g.slots) == 0 {
		return
	}
	for _, slot := range g.slots {
		t.counts = append(t.counts, g.cells.counts[slot])
	}
	for field := range g.cells.has.All() {
		f, all := t.field(field), &g.cells.fields[field]
		f.scale = all.scale
		for _, slot := range g.slots {
			if f.scale == asTotals {
				f.totals = append(f.totals, all.totals[slot])
			} else {
				f.appendRow(all.counts[slot], all.columns[least][slot], all.columns[greatest][slot], all.columns[sum][slot])
			}
		}
	}
	visit(t)
	t.reset()
	g.slots = g.slots[:0]
}

// addScattered is addRun for all the rows of a meter that reports less often than once a cell, whose slots make no runs.
func (f *figures) addScattered(slots []int, src *figures) (largest int64) {
	counts := f.counts
	lows, highs, sums := f.columns[least][:len(counts)], f.columns[greatest][:len(counts)], f.columns[sum][:len(counts)]
	added, addedLows, addedHighs, addedSums := src.counts[:len(slots)], src.columns[least][:len(slots)], src.columns[greatest][:len(slots)], src.columns[sum][:len(slots)]
	for i, slot := range slots {
		if counts[slot] == 0 {
			lows[slot], highs[slot] = addedLows[i], addedHighs[i]
		} else if added[i] != 0 {
			lows[slot], highs[slot] = min(lows[slot], addedLows[i]), max(highs[slot], addedHighs[i])
		}
		total := sums[slot] + addedSums[i]
		counts[slot], sums[slot], largest = counts[slot]+added[i], total, largest|max(total, -total)
	}
	return largest
}
