package parquetfile

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// column holds one column's cells of the open row group.
type column struct {
	name string
	kind parquet.Type
	// words has one for each cell that is not null: an integer, a point.Value, 1 or 0 for a flag, or a text's index in texts.
	words []uint64
	// runs has how many cells in a row are set, how many nulls follow those, how many set cells follow those, and so on.
	runs  []int
	cells int

	texts     []string
	indexes   map[string]int
	textBytes int
}

func (c *column) physical() format.Type { return *c.kind.PhysicalType() }

// memory returns about how many bytes the cells take.
func (c *column) memory() int {
	const perText = 64
	return 8*(len(c.words)+len(c.runs)) + c.textBytes + perText*len(c.texts)
}

// reset keeps only memory that was well used, since the next meters may fill other columns.
func (c *column) reset() {
	if len(c.words) < cap(c.words)/2 {
		c.words = nil
	}
	if len(c.runs) < cap(c.runs)/2 {
		c.runs = nil
	}
	clear(c.indexes)
	c.words, c.runs, c.cells, c.texts, c.textBytes = c.words[:0], c.runs[:0], 0, c.texts[:0], 0
}

// The places of a run of each kind in column.runs, modulo 2.
const setRun, nullRun = 0, 1

func (c *column) addRun(kind, cells int) {
	if cells == 0 {
		return
	}
	for (len(c.runs)-1)%2 != kind {
		c.runs = append(c.runs, 0)
	}
	c.runs[len(c.runs)-1] += cells
	c.cells += cells
}

func (c *column) addNulls(n int) { c.addRun(nullRun, n) }

// extend adds n cells, and returns their words for the caller to set.
func (c *column) extend(n int) []uint64 {
	c.addRun(setRun, n)
	had := len(c.words)
	if had+n > cap(c.words) {
		c.words = slices.Grow(c.words, n+had/2)
	}
	c.words = c.words[:had+n]
	return c.words[had:]
}

func (c *column) repeat(word uint64, n int) {
	for i, words := 0, c.extend(n); i < len(words); i++ {
		words[i] = word
	}
}

func (c *column) repeatText(text []byte, n int) {
	index, known := c.indexes[string(text)]
	if !known {
		if c.indexes == nil {
			c.indexes = map[string]int{}
		}
		index, c.texts, c.textBytes = len(c.texts), append(c.texts, string(text)), c.textBytes+len(text)
		c.indexes[c.texts[index]] = index
	}
	c.repeat(uint64(index), n)
}

func addWords[T int64 | point.Value](c *column, list []T) {
	words := c.extend(len(list))[:len(list)]
	for i, n := range list {
		words[i] = uint64(n)
	}
}

// addNumbers adds a null for each value that is missing or has overflowed.
func (c *column) addNumbers(values []point.Value) {
	from, infinite := 0, math.Float64bits(math.Inf(1))
	for i, v := range values {
		if v == point.Missing || uint64(v&^point.NegativeZero) == infinite {
			addWords(c, values[from:i])
			c.addNulls(1)
			from = i + 1
		}
	}
	addWords(c, values[from:])
}
