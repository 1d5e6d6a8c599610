package block

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A meter has only a few points in each step of a sum that must scan, so adding them to a Total would cost more than decoding them.
// A grid has a plain integer for each step and field instead. It looks at single rows only while a chunk may hold a new extreme.

const (
	// maxSteps bounds a grid's memory, and the time to lay it out.
	maxSteps = 1 << 11
	// A tally counts in units of 10^-tallyScale, and is moved to its Total once it has reached tallyLimit.
	tallyScale = 3
	tallyLimit = 1 << 62
)

var tallyUnits = [tallyScale + 1]int64{1000, 100, 10, 1}

type tally struct{ count, least, greatest, sum int64 }

var emptyTally = tally{least: math.MaxInt64, greatest: math.MinInt64}

// grid adds the points of one file that lie in [from, to).
type grid struct {
	into     *Sums
	from, to int64
	wanted   point.FieldSet

	// Step i lies from edges[i] up to edges[i+1]. There are none if they would be too many, or before the epoch.
	edges   []int64
	counts  []int64                     // of each step's points
	tallies [point.FieldSetSize][]tally // by field, then step

	// The rows of the chunk in hand that lie in step first+i are those from cuts[i] up to cuts[i+1].
	first   int
	cuts    []int
	times   []int64
	running column.Running
}

// newGrid returns a grid for a time that is not empty.
func newGrid(into *Sums, from, to int64) *grid {
	g := &grid{into: into, from: from, to: to, wanted: into.wanted(), edges: []int64{from}}
	for t := from; t < to; g.edges = append(g.edges, min(t, to)) {
		if len(g.edges) > maxSteps || from < 0 {
			g.edges = nil
			return g
		}
		_, t = into.span(t)
	}
	g.counts, g.cuts = make([]int64, len(g.edges)-1), make([]int, len(g.edges))
	return g
}

// add takes the points of a chunk that has some fields, now or by the next flush, and returns how many rows it decoded.
func (g *grid) add(c *column.Codec, chunk *record, own point.FieldSet) (int, error) {
	// Times within a century and a half of the epoch leave room for any sum of gaps.
	first := chunk.key.time
	if g.edges == nil || first>>62 != 0 || first >= g.to {
		return g.into.addChunk(c, chunk, own, g.from, g.to)
	}
	g.aim(max(first, g.from))
	var cuts []int
	rows, gap := c.BeginEven(chunk.body)
	if gap > 0 {
		cuts = g.cutEven(first, gap, rows)
	} else {
		g.times = c.Begin(g.times, chunk.body, first)
		cuts = g.cutTimes()
	}
	for i, counts := 1, g.counts[g.first:]; i < len(cuts); i++ {
		counts[i-1] += int64(cuts[i] - cuts[i-1])
	}
	for ; own&g.wanted != 0; own &= own - 1 {
		switch field := bits.TrailingZeros64(uint64(own)); {
		case own&-own&g.wanted == 0:
			c.SkipField()
		case c.ReadRunning(&g.running):
			g.addRunning(field, cuts)
		default:
			g.addOther(c, field, cuts)
		}
	}
	return rows, c.Err()
}

// aim makes g.first the step that holds a time. Meters begin alike, so that is mostly near the last.
func (g *grid) aim(t int64) {
	i := g.first
	i += int(uint64(g.edges[i+1]-1-t)>>63) - int(uint64(t-g.edges[i])>>63)
	if t < g.edges[i] || t >= g.edges[i+1] {
		i = sort.Search(len(g.counts), func(i int) bool { return t < g.edges[i+1] })
	}
	g.first = i
}

// cutEven returns the cuts of so many rows that lie one gap apart.
func (g *grid) cutEven(first, gap int64, rows int) []int {
	edges, last := g.edges[g.first:], first+gap*int64(rows-1)
	cuts := g.cuts[:len(edges)]
	for i, edge := range edges {
		switch {
		case edge > last:
			cuts[i] = rows
			return cuts[:i+1]
		case edge > first:
			cuts[i] = int(uint64(edge-first+gap-1) / uint64(gap))
		default:
			cuts[i] = 0
		}
	}
	return cuts
}

// cutTimes returns the cuts of the rows at g.times.
func (g *grid) cutTimes() []int {
	edges, times, row := g.edges[g.first:], g.times, 0
	cuts := g.cuts[:len(edges)]
	for i, edge := range edges {
		if edge > times[len(times)-1] {
			cuts[i] = len(times)
			return cuts[:i+1]
		}
		for times[row] < edge {
			row++
		}
		cuts[i] = row
	}
	return cuts
}

func (g *grid) addRunning(field int, cuts []int) {
	if g.tallies[field] == nil {
		g.tallies[field] = slices.Repeat([]tally{emptyTally}, len(g.counts))
	}
	r := &g.running
	tallies, unit := g.tallies[field][g.first:][:len(cuts)-1], tallyUnits[r.Scale&tallyScale]
	least, greatest, from := r.Least*unit, r.Greatest*unit, cuts[0]
	for i, to := range cuts[1:] {
		t := &tallies[i]
		t.count, t.sum = t.count+int64(to-from), t.sum+(r.Sums[to]-r.Sums[from])*unit
		if least < t.least || greatest > t.greatest {
			t.widen(r.Sums[from:to+1], unit)
		}
		if uint64(t.sum+tallyLimit) >= 2*tallyLimit {
			g.move(field, g.first+i)
		}
		from = to
	}
}

// widen takes in the extremes of the rows between some running sums.
func (t *tally) widen(sums []int64, unit int64) {
	least, greatest := t.least, t.greatest
	for i := 1; i < len(sums); i++ {
		n := (sums[i] - sums[i-1]) * unit
		least, greatest = min(least, n), max(greatest, n)
	}
	t.least, t.greatest = least, greatest
}

// addOther adds a field that no tally can hold.
func (g *grid) addOther(c *column.Codec, field int, cuts []int) {
	s := g.into
	s.runs = s.runs[:0]
	for i := 1; i < len(cuts); i++ {
		if cuts[i-1] < cuts[i] {
			s.runs = append(s.runs, run{s.At(g.edges[g.first+i-1]), cuts[i-1], cuts[i]})
		}
	}
	s.addField(c, field)
}

// move empties a tally into its Total.
func (g *grid) move(field, step int) {
	if t := &g.tallies[field][step]; t.count > 0 {
		g.into.At(g.edges[step]).Fields[field].AddScaled(t.count, t.least, t.greatest, t.sum, tallyScale)
		*t = emptyTally
	}
}

// flush ends the grid's work.
func (g *grid) flush() {
	for step, count := range g.counts {
		if count > 0 {
			g.into.At(g.edges[step]).Count += count
		}
	}
	for field := range g.wanted.All() {
		for step := range g.tallies[field] {
			g.move(field, step)
		}
	}
}
