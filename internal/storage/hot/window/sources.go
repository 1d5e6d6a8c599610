package window

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// source yields the meters of a range in order, from some of the runs or from a memtable.
type source interface {
	// next reads a batch, which is nil at the end. It also lists the meters in it that are busy, and have no rows there.
	next() (batch *word.Batch, busy []int, err error)
	// id returns the id of one of the batch's meters. It is valid until the next call.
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
	for i, alike := range groupsOf(c.parts) {
		if i == len(c.scans) {
			c.scans = append(c.scans, new(run.Scan))
		}
		if err := c.scans[i].Start(alike.runs, alike.within(c.sel)); err != nil {
			return err
		}
		sources = append(sources, runSource{c.scans[i]})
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
	skipper  point.Skipper
}

func (s *memtableSource) id(meter int) ([]byte, error) { return s.ids[meter], nil }

func (s *memtableSource) next() (*word.Batch, []int, error) {
	s.numbers = s.walk.Next(s.numbers[:0], readGroup)
	if len(s.numbers) == 0 {
		return nil, nil, nil
	}
	sel := &s.cursor.sel
	if s.ids = s.view.IDs(s.ids, s.numbers); sel.Wants != nil {
		s.dropUnwanted()
	}
	s.batch.Reset()
	s.cursor.window.readLocked(func() { s.busy = s.memtable.read(&s.batch, s.numbers, s.busy[:0]) })
	s.batch.Arrange(len(s.numbers), sel.From, sel.To)
	return &s.batch, s.busy, nil
}

func (s *memtableSource) dropUnwanted() {
	kept := 0
	for i, id := range s.ids[:len(s.numbers)] {
		if !s.skipper.Skips(&s.cursor.sel, id) {
			s.numbers[kept], s.ids[kept] = s.numbers[i], id
			kept++
		}
	}
	s.numbers = s.numbers[:kept]
}
