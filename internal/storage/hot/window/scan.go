package window

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// cursor reads a window's points. The meters of a range come in batches from sources. A listed meter is looked up, and
// so is a busy one, a stretch of time after another. So it never holds more than a few thousand rows.
type cursor struct {
	window    *Window
	sel       point.Selector
	parts     []part
	memtables []*memtable
	heads     []*head // of a range, by their meters; nil until the sources are opened
	taken     int     // how many of those have the meter in hand
	meter     []byte
	next      int64 // the time from which the meter in hand is yet to be looked up, or sel.To
	// begun is the number of listed meters whose reads have been started. If halfway is set, only the reads of their
	// ranks have, and not those of their rows. planned has their look-ups, and own those of the meter in hand.
	begun              int
	halfway, isPlanned bool
	planned, own       []run.LookUp
	// The rows that are yet to be yielded are in a batch, and of the meter at a place in it.
	rows  []word.Row
	batch *word.Batch
	place int
	err   error
	*lookUp
}

// lookUp is the memory for looking up meters, which outlives a cursor.
type lookUp struct {
	finder   run.Finder
	found    word.Batch
	narrow   point.Selector
	unpacker word.Unpacker
	runs     []*run.Run
	wants    []run.Want
	scans    []*run.Scan
}

var lookUps = sync.Pool{New: func() any { return new(lookUp) }}

// newCursor returns a cursor that the snapshot must outlive.
func newCursor(s Snapshot, sel point.Selector) *cursor {
	c := &cursor{window: s.window, sel: sel, parts: s.version.partsOf(sel.From, sel.To), next: sel.To, lookUp: lookUps.Get().(*lookUp)}
	c.memtables = held.Keep(s.version.memtables, func(m *memtable) bool { return m.overlaps(sel.From, sel.To) })
	if c.isPlanned = len(sel.Meters) > 0 && !sel.Newest; len(sel.Meters) > 0 || sel.From >= sel.To {
		c.heads = []*head{}
	}
	return c
}

func (c *cursor) Close() {
	c.finder.Reset()
	clear(c.runs)
	for _, scan := range c.scans {
		scan.Stop()
	}
	lookUps.Put(c.lookUp)
}

// Prefetch implements block.Prefetcher, for the listed meters that are next. Their newest rows are mostly in memory.
func (c *cursor) Prefetch() (again bool) {
	if !c.isPlanned || len(c.sel.Meters) == 0 || c.begun > 0 && !c.halfway || c.err != nil {
		return false
	}
	if !c.halfway {
		c.begun, c.runs = min(len(c.sel.Meters), run.MaxPlanned), c.runs[:0]
		c.wants = column.Resized(c.wants, c.begun)
		for i, id := range c.sel.Meters[:c.begun] {
			c.wants[i] = run.Want{ID: append(c.wants[i].ID[:0], id...), From: c.sel.From, To: c.sel.To}
		}
		for _, p := range c.parts {
			c.runs = append(c.runs, p.Run)
		}
		if c.halfway = c.finder.BeginRanks(c.runs, c.wants); c.halfway {
			return true
		}
	}
	c.halfway = false
	c.planned, c.err = c.finder.Plan(c.runs, c.wants, c.sel.Wait)
	return false
}

// takeListed turns to the next listed meter.
func (c *cursor) takeListed() {
	for c.Prefetch() {
	}
	count := 0
	for count < len(c.planned) && c.planned[count].Want == len(c.wants)-c.begun {
		count++
	}
	c.own, c.planned, c.begun = c.planned[:count], c.planned[count:], c.begun-1
	c.meter, c.sel.Meters, c.next = append(c.meter[:0], c.sel.Meters[0]...), c.sel.Meters[1:], c.sel.From
}

func (c *cursor) Next() (*point.Series, error) {
	s, more := c.nextStretch()
	if !more {
		return nil, c.err
	}
	return c.unpacker.Series(c.meter, &s, c.sel.Fields, c.sel.Skip), nil
}

// nextStretch returns the next rows of the meter in hand, or of the next meter. There are no more at the end, or after an error.
func (c *cursor) nextStretch() (s word.Stretch, more bool) {
	for len(c.rows) == 0 && c.err == nil {
		switch {
		case c.next < c.sel.To:
			c.err = c.lookUpMore()
		case len(c.sel.Meters) > 0:
			c.takeListed()
		case c.heads == nil:
			c.err = c.openSources()
		case c.taken > 0:
			c.err, c.taken = c.advance(c.taken), 0
		case len(c.heads) > 0:
			c.gather()
		default:
			return s, false
		}
		if c.sel.Newest {
			c.rows = c.rows[max(len(c.rows)-1, 0):] // the older rows may lack fields that were not read
		}
	}
	if c.err == nil {
		s, c.rows = c.batch.Cut(c.place, c.rows)
	}
	return s, c.err == nil
}

func stopped(sel *point.Selector) error {
	if sel.Stopped == nil {
		return nil
	}
	return sel.Stopped()
}

// lookUpMore sets the rows to the next ones of the meter in hand. Each run or memtable gives only so many, and the first
// that has more ends the stretch for all.
func (c *cursor) lookUpMore() (err error) {
	sel := c.sel
	sel.From = c.next
	c.found.Reset()
	c.finder.Choose(c.meter)
	if sel.Newest {
		c.lookUpInMemory(&sel)
	}
	for i := 0; i < len(c.own) && err == nil; i++ {
		err = c.collect(c.parts[c.own[i].Run], &c.own[i], &sel)
	}
	for i := 0; !c.isPlanned && i < len(c.parts) && err == nil; i++ {
		p := c.parts[i]
		if sel.Newest {
			p = c.parts[len(c.parts)-1-i]
			for _, newest := range c.found.Pieces {
				sel.From = max(sel.From, newest.Time(c.found.Words[newest.At])+1)
			}
		}
		err = c.collect(p, nil, &sel)
	}
	if err != nil {
		return err
	}
	if !sel.Newest {
		c.lookUpInMemory(&sel)
	}
	c.arrangeFound(c.next, sel.To)
	c.next = sel.To
	if len(c.rows) == 0 {
		return stopped(&sel)
	}
	return nil
}

// collect adds a part's rows of the meter in hand to those found, by a look-up if one has been planned. If it leaves some out, it
// ends the selector before them.
func (c *cursor) collect(p part, planned *run.LookUp, sel *point.Selector) (err error) {
	c.narrow = p.within(*sel)
	if c.narrow.From >= c.narrow.To {
		return nil
	}
	var until int64
	if planned != nil {
		until, err = c.finder.CollectPlanned(&c.found, p.Run, planned, &c.narrow)
	} else {
		until, err = c.finder.Collect(&c.found, p.Run, &c.narrow)
	}
	if until < c.narrow.To {
		sel.To = until
	}
	return err
}

func (c *cursor) lookUpInMemory(sel *point.Selector) {
	for _, m := range c.memtables {
		c.window.readLocked(func() { sel.To = m.collect(&c.found, m.table.Find(c.meter), sel) })
	}
}

// arrangeFound sets the rows to those of found that are stamped in [from, to).
func (c *cursor) arrangeFound(from, to int64) {
	c.found.Arrange(1, from, to)
	c.rows, c.batch, c.place = c.found.Of(0), &c.found, 0
}
