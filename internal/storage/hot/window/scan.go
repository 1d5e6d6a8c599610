package window

import (
	"bytes"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// cursor reads a window's points. The meters of a range come in batches from sources. A listed meter is looked up, and
// so is a busy one, a stretch of time after another. So it never holds more than a few thousand rows.
type cursor struct {
	window *Window
	sel    point.Selector
	parts  []part
	cells  []*cellReader
	heads  []*head // of a range, by their meters; nil until the sources are opened
	next   int64   // the time from which the meter in hand is yet to be looked up, or sel.To
	rows   run.Rows
	given  int // how many of the rows Next has returned
	series point.Series
	err    error
	*lookUp
}

// lookUp is the memory for looking up meters, which outlives a cursor.
type lookUp struct {
	finder run.Finder
	found  run.Batch
	narrow point.Selector
}

var lookUps = sync.Pool{New: func() any { return new(lookUp) }}

// newCursor returns a cursor that the snapshot must outlive.
func newCursor(s Snapshot, sel point.Selector) *cursor {
	fields := s.window.cfg.Fields
	c := &cursor{window: s.window, sel: sel, parts: s.version.partsOf(sel.From, sel.To), next: sel.To, rows: run.NewRows(fields)}
	c.series.Values, c.lookUp = make([][]point.Value, fields), lookUps.Get().(*lookUp)
	if len(c.found.Values) != fields {
		c.found.Rows = run.NewRows(fields)
	}
	c.finder.Reset(len(sel.Meters) != 1)
	for _, m := range s.version.memtables {
		if m.overlaps(sel.From, sel.To) {
			c.cells = append(c.cells, newCellReader(m))
		}
	}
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
	for c.given == c.rows.Len() && c.err == nil {
		c.rows.Resize(0)
		c.given = 0
		switch {
		case c.next < c.sel.To:
			c.err = c.lookUpMore()
		case len(c.sel.Meters) > 0:
			c.series.Meter, c.sel.Meters, c.next = append(c.series.Meter[:0], c.sel.Meters[0]...), c.sel.Meters[1:], c.sel.From
		case c.heads == nil:
			c.err = c.openSources()
		case len(c.heads) > 0:
			c.err = c.gather()
		default:
			return nil, nil
		}
		if c.sel.Newest {
			c.given = max(c.rows.Len()-1, 0) // the older rows may lack fields that were not read
		}
	}
	if c.err != nil {
		return nil, c.err
	}
	from, partitions := c.given, c.rows.Partitions
	for c.given < len(partitions) && partitions[c.given] == partitions[from] {
		c.given++
	}
	c.series.Partition, c.series.Times = partitions[from], c.rows.Times[from:c.given]
	for field, values := range c.rows.Values {
		c.series.Values[field] = values[from:c.given]
	}
	return &c.series, nil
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
	c.finder.Choose(c.series.Meter)
	if sel.Newest {
		c.lookUpInMemory(&sel)
	}
	for i := 0; i < len(c.parts) && err == nil; i++ {
		p := c.parts[i]
		if sel.Newest {
			p = c.parts[len(c.parts)-1-i]
			for _, time := range c.found.Times {
				if time < sel.To {
					sel.From = max(sel.From, time+1)
				}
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
	c.settleFound(c.next, sel.To)
	c.next = sel.To
	if c.rows.Len() == 0 {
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
	until, err := c.finder.Collect(&c.found.Rows, p.Run, &c.narrow)
	if until < c.narrow.To {
		sel.To = until
	}
	return err
}

func (c *cursor) lookUpInMemory(sel *point.Selector) {
	for _, cells := range c.cells {
		c.window.readLocked(func() {
			number := cells.memtable.table.Find(c.series.Meter)
			cells.copy([]uint32{number})
			if len(cells.busy) > 0 {
				sel.To = cells.memtable.busy[number].collect(&c.found.Rows, sel)
			}
		})
		cells.decode(sel.Skip)
		c.found.Append(&cells.Rows, 0, cells.Len())
	}
}

// settleFound sets the rows to those of found that are stamped in [from, to).
func (c *cursor) settleFound(from, to int64) {
	c.found.InOrder()
	c.found.Ends = append(c.found.Ends[:0], int32(c.found.Len()))
	c.found.Settle(from, to)
	c.rows.Resize(0)
	c.found.Reduce(c.sel.Skip)
	c.rows.Pick(&c.found.Rows, c.found.Order, c.sel.Skip)
}

// source yields the meters of a range in order, from some of the runs or from a memtable.
type source interface {
	// next reads a batch, which is nil at the end. It also lists the meters in it that are busy, and have no rows there.
	next() (batch *run.Batch, busy []int, err error)
	// id returns that of one of the batch's meters. It is valid until the next call.
	id(meter int) ([]byte, error)
}

// head is a source's next meter that has rows.
type head struct {
	source
	age   int
	meter []byte // nil at the end
	batch *run.Batch
	busy  []int // from at on
	at    int
}

func (h *head) isBusy() bool { return len(h.busy) > 0 && h.busy[0] == h.at }

func (h *head) advance(sel *point.Selector) (err error) {
	if h.isBusy() {
		h.busy = h.busy[1:]
	}
	for h.at++; ; h.at = 0 {
		for ; h.at < len(h.batch.Ends); h.at++ {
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
		h.batch.Reduce(sel.Skip)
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
	for _, cells := range c.cells {
		s := &memtableSource{cursor: c, cells: newCellReader(cells.memtable)}
		c.window.readLocked(func() { s.view = cells.memtable.table.View() })
		s.walk = s.view.Merge(s.view.Range(c.sel.Keys)...)
		sources = append(sources, s)
	}
	c.heads = []*head{}
	for age, s := range sources {
		c.heads = append(c.heads, &head{source: s, age: age, batch: new(run.Batch)})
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
func (c *cursor) gather() error {
	c.series.Meter = append(c.series.Meter[:0], c.heads[0].meter...)
	count, sorted := 0, true
	for ; count < len(c.heads) && (count == 0 || bytes.Equal(c.heads[count].meter, c.series.Meter)); count++ {
		h := c.heads[count]
		if h.isBusy() {
			c.next = c.sel.From
			continue
		}
		places := h.batch.Of(h.at)
		if c.sel.Newest {
			places = places[len(places)-1:]
		}
		sorted = sorted && (c.rows.Len() == 0 || c.rows.Times[c.rows.Len()-1] < h.batch.Times[places[0]])
		c.rows.Pick(&h.batch.Rows, places, c.sel.Skip)
	}
	switch {
	case c.next < c.sel.To:
		c.rows.Resize(0)
	case !sorted:
		c.found.Reset()
		c.found.Append(&c.rows, 0, c.rows.Len())
		c.settleFound(c.sel.From, c.sel.To)
	}
	return c.advance(count)
}

type runSource struct{ *run.Scan }

func (s runSource) id(meter int) ([]byte, error) { return s.ID(meter) }

func (s runSource) next() (*run.Batch, []int, error) {
	switch more, err := s.Next(); {
	case !more:
		return nil, nil, err
	case s.Busy:
		return &s.Batch, []int{0}, nil
	}
	return &s.Batch, nil, nil
}

type memtableSource struct {
	cursor  *cursor
	cells   *cellReader
	view    *meters.View
	walk    *meters.Walk
	numbers []uint32
	ids     [][]byte
}

func (s *memtableSource) id(meter int) ([]byte, error) { return s.ids[meter], nil }

func (s *memtableSource) next() (*run.Batch, []int, error) {
	s.numbers = s.walk.Next(s.numbers[:0], readGroup)
	if len(s.numbers) == 0 {
		return nil, nil, nil
	}
	sel := &s.cursor.sel
	s.cursor.window.readLocked(func() { s.cells.copy(s.numbers) })
	s.cells.decode(sel.Skip)
	s.cells.Settle(sel.From, sel.To)
	s.ids = s.view.IDs(s.ids, s.numbers)
	return &s.cells.Batch, s.cells.busy, nil
}
