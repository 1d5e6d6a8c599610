package window

import (
	"bytes"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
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
}

var lookUps = sync.Pool{New: func() any { return new(lookUp) }}

// newCursor returns a cursor that the snapshot must outlive.
func newCursor(s Snapshot, sel point.Selector) *cursor {
	c := &cursor{window: s.window, sel: sel, parts: s.version.partsOf(sel.From, sel.To), next: sel.To, lookUp: lookUps.Get().(*lookUp)}
	c.finder.Reset(len(sel.Meters) != 1)
	c.memtables = held.Keep(s.version.memtables, func(m *memtable) bool { return m.overlaps(sel.From, sel.To) })
	if len(sel.Meters) > 0 || sel.From >= sel.To {
		c.heads = []*head{}
	}
	return c
}

func (c *cursor) Close() {
	c.finder.Reset(false)
	lookUps.Put(c.lookUp)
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
			c.meter, c.sel.Meters, c.next = append(c.meter[:0], c.sel.Meters[0]...), c.sel.Meters[1:], c.sel.From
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
	for i := 0; i < len(c.parts) && err == nil; i++ {
		p := c.parts[i]
		if sel.Newest {
			p = c.parts[len(c.parts)-1-i]
			for _, newest := range c.found.Pieces {
				sel.From = max(sel.From, newest.Time(c.found.Words[newest.At])+1)
			}
		}
		err = c.collect(p, &sel)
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

// collect adds a part's rows of the meter in hand to those found. If it leaves some out, it ends the selector before them.
func (c *cursor) collect(p part, sel *point.Selector) error {
	c.narrow = p.within(*sel)
	if c.narrow.From >= c.narrow.To {
		return nil
	}
	until, err := c.finder.Collect(&c.found, p.Run, &c.narrow)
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

// source yields the meters of a range in order, from some of the runs or from a memtable.
type source interface {
	// next reads a batch, which is nil at the end. It also lists the meters in it that are busy, and have no rows there.
	next() (batch *word.Batch, busy []int, err error)
	// id returns that of one of the batch's meters. It is valid until the next call.
	id(meter int) ([]byte, error)
}

// head is a source's next meter that has rows.
type head struct {
	source
	age   int
	meter []byte // nil at the end
	batch *word.Batch
	busy  []int // from at on
	at    int
}

func (h *head) isBusy() bool { return len(h.busy) > 0 && h.busy[0] == h.at }

func (h *head) advance(sel *point.Selector) (err error) {
	if h.isBusy() {
		h.busy = h.busy[1:]
	}
	for h.at++; ; h.at = 0 {
		for ; h.at < h.batch.Meters(); h.at++ {
			if len(h.batch.Of(h.at)) > 0 || h.isBusy() {
				h.meter, err = h.id(h.at)
				return err
			}
		}
		h.meter = nil
		if err := stopped(sel); err != nil {
			return err
		}
		if h.batch, h.busy, err = h.next(); h.batch == nil {
			return err
		}
	}
}

func (c *cursor) openSources() error {
	var sources []source
	for _, alike := range groupsOf(c.parts) {
		scan, err := run.NewScan(alike.runs, alike.within(c.sel))
		if err != nil {
			return err
		}
		sources = append(sources, runSource{scan})
	}
	for _, m := range c.memtables {
		s := &memtableSource{cursor: c, memtable: m}
		c.window.readLocked(func() { s.view = m.table.View() })
		s.walk = s.view.Merge(s.view.Range(c.sel.Keys)...)
		sources = append(sources, s)
	}
	c.heads = []*head{}
	for age, s := range sources {
		c.heads = append(c.heads, &head{source: s, age: age, batch: new(word.Batch)})
	}
	return c.advance(len(c.heads))
}

// partGroup is runs that have one roster, and count in the time of one part.
type partGroup struct {
	part
	runs []*run.Run
}

func groupsOf(parts []part) (groups []partGroup) {
	for _, p := range parts {
		i := slices.IndexFunc(groups, func(g partGroup) bool { return g.Roster == p.Roster && g.from == p.from && g.to == p.to })
		if i < 0 {
			i, groups = len(groups), append(groups, partGroup{part: p})
		}
		groups[i].runs = append(groups[i].runs, p.Run)
	}
	return groups
}

// advance moves the first heads on, and back into order.
func (c *cursor) advance(count int) error {
	for i := count - 1; i >= 0; i-- {
		h := c.heads[i]
		if err := h.advance(&c.sel); err != nil {
			return err
		}
		if h.meter == nil {
			c.heads = slices.Delete(c.heads, i, i+1)
			continue
		}
		for at := i + 1; at < len(c.heads); at++ {
			if order := bytes.Compare(h.meter, c.heads[at].meter); order < 0 || order == 0 && h.age < c.heads[at].age {
				break
			}
			c.heads[at-1], c.heads[at] = c.heads[at], h
		}
	}
	return nil
}

// gather sets the rows to those of the range's next meter, or leaves a busy one to be looked up.
func (c *cursor) gather() {
	first := c.heads[0]
	c.meter, c.taken = first.meter, 1
	for c.taken < len(c.heads) && bytes.Equal(c.heads[c.taken].meter, c.meter) {
		c.taken++
	}
	switch heads := c.heads[:c.taken]; {
	case slices.ContainsFunc(heads, (*head).isBusy):
		c.next = c.sel.From
	case len(heads) == 1:
		c.rows, c.batch, c.place = first.batch.Of(first.at), first.batch, first.at
	default:
		c.found.Reset()
		for _, h := range heads {
			rows := h.batch.Of(h.at)
			if c.sel.Newest {
				rows = rows[len(rows)-1:]
			}
			c.found.AddRows(h.batch, rows)
		}
		c.arrangeFound(c.sel.From, c.sel.To)
	}
}

type runSource struct{ *run.Scan }

func (s runSource) id(meter int) ([]byte, error) { return s.ID(meter) }

func (s runSource) next() (*word.Batch, []int, error) {
	switch more, err := s.Next(); {
	case !more:
		return nil, nil, err
	case s.Busy:
		return &s.Batch, []int{0}, nil
	}
	return &s.Batch, nil, nil
}

type memtableSource struct {
	cursor   *cursor
	memtable *memtable
	batch    word.Batch
	busy     []int
	view     *meters.View
	walk     *meters.Walk
	numbers  []uint32
	ids      [][]byte
}

func (s *memtableSource) id(meter int) ([]byte, error) { return s.ids[meter], nil }

func (s *memtableSource) next() (*word.Batch, []int, error) {
	s.numbers = s.walk.Next(s.numbers[:0], readGroup)
	if len(s.numbers) == 0 {
		return nil, nil, nil
	}
	sel := &s.cursor.sel
	s.batch.Reset()
	s.cursor.window.readLocked(func() { s.busy = s.memtable.read(&s.batch, s.numbers, s.busy[:0]) })
	s.batch.Arrange(len(s.numbers), sel.From, sel.To)
	s.ids = s.view.IDs(s.ids, s.numbers)
	return &s.batch, s.busy, nil
}
