package run

import (
	"slices"
	"sort"
)

// cursor stands on one piece of a run.
type cursor struct {
	run       *Run
	scratch   *scratch
	pages     pageReader
	index, at int    // of the page, and of the piece in it
	rank      uint32 // of the piece; End after the last
	decoded   Rows   // the rows of the page's pieces in [from, to)
	from, to  int
	ahead     int // how many pieces were to be decoded last
	page      page
}

// load moves to the first piece of a page, or to the end.
func (c *cursor) load(index int) error {
	c.index, c.at, c.rank, c.to = index, 0, End, 0
	if index == c.run.pages() {
		return nil
	}
	data, err := c.pages.read(&c.run.file, index)
	if err != nil {
		return err
	}
	if !c.page.parse(data, c.run.fields, c.run.firstRanks[index], c.scratch) {
		return c.run.corrupt(c.run.starts[index], "a page makes no sense")
	}
	c.rank = c.page.ranks[0]
	return nil
}

// decode decodes some pieces from the present one on: more and more while none is passed over. It leaves out
// the fields that rows of the given width have no room for.
func (c *cursor) decode(width int) {
	if c.at != c.to {
		c.ahead = 0
	}
	c.decoded.width, c.decoded.count, c.ahead = width, 0, min(4*c.ahead+1, pageRows)
	c.from, c.to = c.at, min(c.at+c.ahead, c.page.pieces)
	c.page.decode(&c.decoded, c.from, c.to, c.scratch)
}

// moveTo moves to a piece of the page, or past its last to the next page.
func (c *cursor) moveTo(piece int) error {
	if piece == c.page.pieces {
		return c.load(c.index + 1)
	}
	c.at, c.rank = piece, c.page.ranks[piece]
	return nil
}

// seek moves to the first piece of a run whose rank is not below the given one. It may pass over rows of that
// rank stamped below from.
func (c *cursor) seek(r *Run, rank uint32, from int64) error {
	if c.run != r || c.rank == End || rank <= c.page.ranks[0] || rank > c.page.ranks[c.page.pieces-1] {
		if err := c.loadBefore(r, rank, from); err != nil {
			return err
		}
	}
	piece, _ := slices.BinarySearch(c.page.ranks[:c.page.pieces], rank)
	return c.moveTo(piece)
}

// loadBefore loads the last page that begins before a rank's rows from a time on, or else the first page.
func (c *cursor) loadBefore(r *Run, rank uint32, from int64) (err error) {
	c.run, c.ahead = r, 0
	first, _ := slices.BinarySearch(r.firstRanks, rank)
	if first+1 < r.pages() && r.firstRanks[first+1] == rank { // a very busy meter, with pages to itself
		end, _ := slices.BinarySearch(r.firstRanks, rank+1)
		first += sort.Search(end-first, func(i int) bool {
			if err == nil {
				err = c.load(first + i)
			}
			return err != nil || int64(c.page.timeBase) > from
		})
	}
	if err != nil {
		return err
	}
	return c.load(max(first-1, 0))
}

// take appends the meter's rows in [from, to) to dst, and moves to the next meter. If it may stop early, it
// does so at a row that is too new.
func (c *cursor) take(dst *Rows, from, to int64, mayStop bool) (err error) {
	for rank := c.rank; c.rank == rank && err == nil; err = c.moveTo(c.at + 1) {
		if from > c.run.Last {
			continue
		}
		if c.at < c.from || c.at >= c.to || c.decoded.width != dst.width {
			c.decode(dst.width)
		}
		starts := &c.page.starts
		low, end := int(starts[c.at]-starts[c.from]), int(starts[c.at+1]-starts[c.from])
		high := end
		for low < high && c.decoded.time(low) < from {
			low++
		}
		for low < high && c.decoded.time(high-1) >= to {
			high--
		}
		if dst.Append(&c.decoded, low, high); mayStop && high < end {
			return nil
		}
	}
	return err
}
