package run

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// pieceKey names the rows of one meter in a page.
type pieceKey struct {
	rank uint32
	skip point.FieldSet
}

// cursor holds one page of a run.
type cursor struct {
	run     *Run // nil if it holds none
	index   int
	scratch *scratch
	pages   pageReader
	page    page

	// A very busy meter is read again and again, so its rows and the first times of its pages are kept.
	decoded    Rows
	decodedKey pieceKey // its rank is End if there are none
	firstTimes map[int]int64
}

func (c *cursor) forget() {
	c.run, c.pages.file = nil, nil
	clear(c.firstTimes)
}

func (c *cursor) load(r *Run, index int) error {
	if c.run == r && c.index == index {
		return nil
	}
	if c.run != r {
		clear(c.firstTimes)
	}
	c.run, c.decodedKey.rank = nil, End
	data, err := c.pages.read(&r.file, index)
	if err != nil {
		return err
	}
	if !c.page.parse(data, r.fields, r.firstRanks[index]) {
		return r.senseless(index)
	}
	c.run, c.index = r, index
	return nil
}

func (r *Run) senseless(page int) error { return r.corrupt(r.starts[page], "a page makes no sense") }

// within loads a page, and returns its pieces whose ranks are in [low, high).
func (c *cursor) within(r *Run, index int, low, high uint32) (from, to int, err error) {
	if err := c.load(r, index); err != nil {
		return 0, 0, err
	}
	if !c.page.list(c.scratch) {
		return 0, 0, r.senseless(index)
	}
	from, to = c.page.within(low, high)
	return from, to, nil
}

// firstTime returns the time of a page's first row.
func (c *cursor) firstTime(r *Run, index int) (int64, error) {
	if time, ok := c.firstTimes[index]; ok && c.run == r {
		return time, nil
	}
	if err := c.load(r, index); err != nil {
		return 0, err
	}
	if c.firstTimes == nil {
		c.firstTimes = map[int]int64{}
	}
	c.firstTimes[index] = int64(c.page.timeBase)
	return int64(c.page.timeBase), nil
}

// pageAt returns the last of the pages [first, end) that begins at or before a time. All but the first begin with the
// same meter.
func (c *cursor) pageAt(r *Run, first, end int, time int64) (index int, err error) {
	later := func(index int) bool {
		var begins int64
		if err == nil {
			begins, err = c.firstTime(r, index)
		}
		return err != nil || begins > time
	}
	if at := c.index; c.run == r && first < at && at+1 < end && !later(at) && later(at+1) {
		return at, err
	}
	index = first + sort.Search(end-first-1, func(i int) bool { return later(first + 1 + i) })
	return index, err
}

// rowsOf returns a meter's rows in a page. They are valid until the next call.
func (c *cursor) rowsOf(r *Run, index int, key pieceKey) (*Rows, error) {
	if err := c.load(r, index); err != nil {
		return nil, err
	}
	if c.decodedKey != key {
		c.decoded.Values = resized(c.decoded.Values, r.fields)
		c.decoded.Resize(0)
		from, to, sound := c.page.locate(key.rank, c.scratch)
		if !sound {
			return nil, r.senseless(index)
		}
		c.page.decode(&c.decoded, from, to, key.skip, c.scratch)
		c.decodedKey = key
	}
	return &c.decoded, nil
}

// collect is Finder.Collect for a meter whose rank is known.
func (c *cursor) collect(dst *Rows, r *Run, rank uint32, sel *point.Selector) (until int64, err error) {
	first := r.pageOf(rank)
	end := first + 1
	if end < r.pages() && r.firstRanks[end] == rank {
		end = r.pageOf(rank+1) + 1
		time := sel.From
		if sel.Newest {
			time = sel.To - 1
		}
		if first, err = c.pageAt(r, first, end, time); err != nil {
			return 0, err
		}
	}
	for index, before := first, dst.Len(); ; index++ {
		rows, err := c.rowsOf(r, index, pieceKey{rank, sel.Skip})
		if err != nil {
			return 0, err
		}
		from, _ := slices.BinarySearch(rows.Times, sel.From)
		count, _ := slices.BinarySearch(rows.Times[from:], sel.To)
		if sel.Newest && count > 0 {
			from, count = from+count-1, 1
		}
		dst.Append(rows, from, from+count)
		if index+1 == end || from+count < rows.Len() {
			return sel.To, nil
		}
		next, err := c.firstTime(r, index+1)
		if err != nil || next >= sel.To || dst.Len()-before >= pageRows {
			return min(next, sel.To), err
		}
	}
}
