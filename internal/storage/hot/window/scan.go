package window

import (
	"bytes"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// source yields the meters of a range, in order, from some of the runs or from a memtable.
type source interface {
	// Next returns the next meter, or nil at the end.
	Next() ([]byte, error)
	// Collect appends the rows of that meter, which may be none.
	Collect(dst *run.Rows) error
}

// windowCursor reads the points that are not sealed yet. It gathers one meter's rows at a time from all the
// runs and memtables.
type windowCursor struct {
	sel    point.Selector
	window *sync.RWMutex
	runs   []*runFile
	cells  []cellReader
	finder *run.Finder // for listed meters; nil if a range is read, from sources
	heads  []head      // nil until the sources are opened
	rows   run.Rows
	given  int // how many of the rows Next has returned
	series point.Series
	err    error
}

var finders = sync.Pool{New: func() any { return new(run.Finder) }}

type head struct {
	source
	meter []byte
}

// newWindowCursor reads only the given number of fields. The version must be held until it is closed.
func newWindowCursor(e *Window, v *version, sel point.Selector, fields int) *windowCursor {
	c := &windowCursor{sel: sel, window: &e.window, runs: v.runs}
	if len(sel.Meters) > 0 {
		c.finder = finders.Get().(*run.Finder)
		c.finder.Reset(len(sel.Meters) > 1)
	}
	c.rows, c.series.Values = run.NewRows(fields), make([][]point.Value, fields)
	for _, m := range v.memtables {
		if m.overlaps(sel.From, sel.To) {
			c.cells = append(c.cells, cellReader{memtable: m})
		}
	}
	return c
}

func (c *windowCursor) Close() {
	if c.finder != nil {
		c.finder.Reset(false)
		finders.Put(c.finder)
	}
}

func (c *windowCursor) Next() (*point.Series, error) {
	for c.given == c.rows.Len() && c.err == nil {
		c.rows.Reset()
		c.given = 0
		var more bool
		if c.finder == nil {
			more, c.err = c.gatherNext()
		} else {
			more, c.err = c.gatherListed()
		}
		if !more {
			return nil, c.err
		}
		if c.rows.Settle(); c.sel.Newest {
			c.given = max(c.rows.Len()-1, 0) // the older rows may lack fields that were not read
		}
	}
	if c.err != nil {
		return nil, c.err
	}
	c.rows.Piece(&c.series, c.given)
	c.given += len(c.series.Times)
	return &c.series, nil
}

// gatherListed gathers the rows of the next listed meter, and reports whether there was one.
func (c *windowCursor) gatherListed() (bool, error) {
	if len(c.sel.Meters) == 0 {
		return false, nil
	}
	c.series.Meter, c.sel.Meters = append(c.series.Meter[:0], c.sel.Meters[0]...), c.sel.Meters[1:]
	id := c.series.Meter
	c.finder.Choose(id)
	for i := range c.runs {
		if c.sel.Newest {
			i = len(c.runs) - 1 - i
		}
		if err := c.finder.Collect(&c.rows, c.runs[i].Run, c.rows.WantedFrom(&c.sel), c.sel.To); err != nil {
			return false, err
		}
	}
	readLocked(c.window, func() {
		for i := range c.cells {
			m := &c.cells[i]
			if ref := m.table.Find(id); ref != 0 {
				m.load([]uint32{m.table.Number(ref)})
				m.collect(&c.rows, 0, c.sel.From, c.sel.To)
			}
		}
	})
	return true, nil
}

// gatherNext gathers the rows of the range's next meter, and reports whether there was one.
func (c *windowCursor) gatherNext() (more bool, err error) {
	if c.heads == nil {
		if err := c.openSources(); err != nil {
			return false, err
		}
	}
	var least []byte
	for _, h := range c.heads {
		if h.meter != nil && (least == nil || bytes.Compare(h.meter, least) < 0) {
			least = h.meter
		}
	}
	if least == nil {
		return false, nil
	}
	c.series.Meter = append(c.series.Meter[:0], least...)
	for i := 0; i < len(c.heads) && err == nil; i++ {
		if h := &c.heads[i]; bytes.Equal(h.meter, c.series.Meter) {
			if err = h.Collect(&c.rows); err == nil {
				h.meter, err = h.Next()
			}
		}
	}
	return true, err
}

func (c *windowCursor) openSources() (err error) {
	c.heads = []head{}
	left := contents{runs: c.runs}.runsOf(c.sel.From, c.sel.To).runs
	for len(left) > 0 {
		var sharing []*run.Run
		roster := left[0].roster
		for _, r := range left {
			if r.roster == roster {
				sharing = append(sharing, r.Run)
			}
		}
		left = slices.DeleteFunc(left, func(r *runFile) bool { return r.roster == roster })
		c.heads = append(c.heads, head{source: run.NewScan(sharing, c.sel)})
	}
	for _, cells := range c.cells {
		var view meters.View
		readLocked(c.window, func() { view = cells.table.View() })
		s := &memtableSource{cursor: c, cells: cells, walk: view.Range(c.sel.Keys)}
		s.rows = run.NewRows(len(c.series.Values))
		c.heads = append(c.heads, head{source: s})
	}
	for i := 0; i < len(c.heads) && err == nil; i++ {
		c.heads[i].meter, err = c.heads[i].Next()
	}
	return err
}

// memtableSource copies the rows of a few meters at a time, so that it holds up Apply only briefly.
type memtableSource struct {
	cursor  *windowCursor
	cells   cellReader
	walk    *meters.Walk
	numbers []uint32
	ids     [][]byte
	starts  []int // where each meter's rows start, and where the last one's end
	rows    run.Rows
	next    int
}

func (s *memtableSource) Next() ([]byte, error) {
	if s.next == len(s.ids) {
		s.refill()
	}
	if len(s.ids) == 0 {
		return nil, nil
	}
	s.next++
	return s.ids[s.next-1], nil
}

func (s *memtableSource) refill() {
	s.numbers, s.ids, s.starts, s.next = s.numbers[:0], s.ids[:0], append(s.starts[:0], 0), 0
	for len(s.ids) < readGroup {
		number, id := s.walk.NextID()
		if id == nil {
			break
		}
		s.numbers, s.ids = append(s.numbers, number), append(s.ids, id)
	}
	s.rows.Reset()
	readLocked(s.cursor.window, func() {
		s.cells.load(s.numbers)
		for i := range s.numbers {
			s.cells.collect(&s.rows, i, s.cursor.sel.From, s.cursor.sel.To)
			s.starts = append(s.starts, s.rows.Len())
		}
	})
}

func (s *memtableSource) Collect(dst *run.Rows) error {
	dst.Append(&s.rows, s.starts[s.next-1], s.starts[s.next])
	return nil
}
