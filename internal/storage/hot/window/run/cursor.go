package run

import (
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// cursor holds one page of a run.
type cursor struct {
	run     *Run // nil if it holds none
	index   int
	only    uint32 // the rank that the page has been cut down to, or End
	whole   bool   // it never cuts a page down
	scratch *scratch
	pages   pageReader
	page    page

	// A very busy meter is read again and again, so its rows and the first times of its pages are kept.
	decoded     word.Batch
	decodedRank uint32 // End if there are none
	firstTimes  map[int]int64
}

func (c *cursor) forget() {
	c.pages.wait = nil
	c.run, c.pages.file = nil, nil
	clear(c.firstTimes)
}

// try is pageReader.try for the first page that may have a rank.
func (c *cursor) try(r *Run, rank uint32) bool {
	index := r.pageOf(rank)
	if c.run == r && (c.index == index || r.firstRanks[c.index] == rank) {
		return true
	}
	c.run = nil
	return c.pages.try(&r.file, index)
}

// load makes a page the cursor's. Unless only is End, the page may lack the rows of other ranks.
func (c *cursor) load(r *Run, index int, only uint32) error {
	if c.run == r && c.index == index && (c.only == End || c.only == only) {
		return nil
	}
	if c.run != r {
		clear(c.firstTimes)
	}
	c.run, c.decodedRank = nil, End
	data, err := c.pages.read(&r.file, index)
	if err != nil {
		return err
	}
	if c.only = only; r.version == legacyVersion {
		data = fromLegacy(data, r.plain, r.firstRanks[index], only)
	} else if c.whole || only < r.firstRanks[index] {
		c.only = End
	}
	if !c.page.parse(data, r.firstRanks[index], c.only, c.scratch) {
		return r.senseless(index)
	}
	c.run, c.index = r, index
	return nil
}

func (r *Run) senseless(page int) error { return r.corrupt(r.starts[page], "a page makes no sense") }

// firstTime returns the oldest time of a page's first meter.
func (c *cursor) firstTime(r *Run, index int) (int64, error) {
	if time, ok := c.firstTimes[index]; ok && c.run == r {
		return time, nil
	}
	if err := c.load(r, index, r.firstRanks[index]); err != nil {
		return 0, err
	}
	if c.firstTimes == nil {
		c.firstTimes = map[int]int64{}
	}
	c.firstTimes[index] = c.page.firstTime
	return c.page.firstTime, nil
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
func (c *cursor) rowsOf(r *Run, index int, rank uint32) (*word.Batch, error) {
	if err := c.load(r, index, rank); err != nil {
		return nil, err
	}
	if c.decodedRank != rank {
		c.decoded.Reset()
		for i := range c.page.sections {
			s := &c.page.sections[i]
			from, to := s.within(rank, rank+1)
			s.decode(&c.decoded, from, to, rank, c.scratch)
		}
		c.decodedRank = rank
	}
	return &c.decoded, nil
}

// collect is Finder.Collect for a meter whose rank is known.
func (c *cursor) collect(dst *word.Batch, r *Run, rank uint32, sel *point.Selector) (until int64, err error) {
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
	for index, before := first, len(dst.Words); ; index++ {
		rows, err := c.rowsOf(r, index, rank)
		if err != nil {
			return 0, err
		}
		more := index+1 < end
		for i := range rows.Pieces {
			p := &rows.Pieces[i]
			more = !dst.AddSelected(p.Partition, p.Frame, rows.WordsOf(p), sel) && more
		}
		if !more {
			return sel.To, nil
		}
		next, err := c.firstTime(r, index+1)
		if err != nil || next >= sel.To || len(dst.Words)-before >= pageRows {
			return min(next, sel.To), err
		}
	}
}
