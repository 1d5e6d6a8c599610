package query

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"strings"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// Figures describes an answer whose rows hold figures that were worked out, and not the points' own fields. Such rows have the form
// of raw ones, with a column of Values for each figure.
type Figures struct {
	plan.Table
	// TotalValues are known once the answer has ended.
	TotalValues []point.Value
	// LacksOutskirts is set if readings around the range could not be read. The whole answer about a total is then an estimate.
	LacksOutskirts bool
}

// describeFigures sets the answer's Figures, if its plan has any.
func (a *Answer) describeFigures() {
	var kind point.FieldKind
	if s := a.program.survey; s != nil {
		kind = s.terms.Kind
	}
	if table, some := a.plan.Table(kind); some {
		a.Figures = &Figures{Table: table}
	}
}

func integer(n int64) point.Value { return point.FromReduced(n, 0) }

// beginFigures makes r an empty run of figures.
func (r *Rows) beginFigures(key []byte) { r.Meter, r.Times = append(r.Meter[:0], key...), r.Times[:0] }

func (r *Rows) appendFigures(t int64, figures ...point.Value) {
	r.Values = column.Resized(r.Values, len(figures))
	for i, figure := range figures {
		r.Values[i] = append(r.Values[i][:len(r.Times)], figure)
	}
	r.Times = append(r.Times, t)
}

// gatherer adds up the pages of a report on a router. It takes each page's cells as they arrive, so that no store waits for another.
// Only the notes are merged in order of meter.
type gatherer struct {
	answer *Answer
	// addCells and addNote take the parts of a page. endMeter follows a meter's last note, and may return that meter's rows.
	addCells func(*parser) error
	addNote  func(kind byte, note *parser) error
	endMeter func(meter []byte) (cursor, error)
	// rows returns the rows that follow the last note.
	rows func() cursor
	// memory returns how many bytes the cells take.
	memory func() int

	// The mutex guards the rest, and whatever those functions use.
	mu      sync.Mutex
	taken   int        // of the router's memory
	job     *admit.Job // of the task that has the mutex
	waiting int        // the changes that wait for memory
	closed  bool
}

// gatherSums prepares the answer for an aggregate.
func (a *Answer) gatherSums(s *survey) {
	fields := len(a.Fields)
	cells := newGrid[tally](s.span, &a.steps, stepBytes(fields))
	a.gatherer = &gatherer{
		answer: a, addCells: func(p *parser) error { return cells.addTiles(p, a.gatherer.grant) }, memory: func() int { return cells.memory },
		addNote: func(byte, *parser) error { return errMalformed },
		rows: func() cursor {
			return cells.rows(func(r *Rows, key []byte) { r.reset(key, fields) }, func(r *Rows, sum *tally, step point.Span) {
				sum.pad(fields)
				sum.Fields = sum.Fields[:fields]
				sum.moveTo(r, step.From)
			})
		},
	}
}

// mostPageBytes returns the most that a page of the answer is asked to have.
func (a *Answer) mostPageBytes() int {
	if a.gatherer != nil && !a.program.survey.byMeter {
		return a.reader.pageBytes * (maxReportBytes / maxPageBytes)
	}
	return a.reader.pageBytes
}

// takeCells adds up a page's cells, and leaves it only its notes. Any task may call it. A nil gatherer does nothing.
func (g *gatherer) takeCells(from *page, large bool) (err error) {
	if g == nil || len(from.body) == 0 {
		return nil
	}
	p := parser{varint.Reader{Rest: from.body}}
	if len(p.Rest) < 4 {
		return errMalformed
	}
	cells := p.Take(int(binary.LittleEndian.Uint32(p.Take(4))))
	if from.body = bytes.Clone(p.Rest); p.Bad {
		return errMalformed
	}
	add := func(job *admit.Job) {
		err = g.changeIn(job, func() error { return g.addCells(&parser{varint.Reader{Rest: cells}}) })
	}
	if large {
		g.answer.assist(add)
	} else {
		add(nil)
	}
	return err
}

// change adds to the cells, on the answer's own task.
func (g *gatherer) change(add func() error) error { return g.changeIn(g.answer.job, add) }

func (g *gatherer) changeIn(job *admit.Job, add func() error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return errAbandoned
	}
	g.job = job
	if err := add(); err != nil {
		return err
	}
	return g.grant()
}

// grant returns once the answer has the memory for its cells and for some more tiles. A change must call it as they grow.
// Other changes go on while it waits, but no cell moves.
func (g *gatherer) grant() error {
	const ahead = 32 << 10
	memory := g.memory()
	if memory > g.answer.reader.shares.perQuery {
		return errManyRows
	}
	more := 0
	if memory > g.taken {
		more = memory + ahead - g.taken
	}
	if g.taken += more; more == 0 && g.waiting == 0 || g.answer.grow(more) {
		return nil
	}
	if err := g.awaitGrowth(); err != nil || !g.closed {
		return err
	}
	return errAbandoned
}

func (g *gatherer) awaitGrowth() (err error) {
	job := g.job
	g.waiting++
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		g.job, g.waiting = job, g.waiting-1
	}()
	job.Aside(func() { err = g.answer.awaitGrowth() })
	return err
}

func (g *gatherer) close() {
	if g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.closed = true
	}
}

// gather returns the rows of streams that each hold a first page.
func (g *gatherer) gather(streams streamHeap) cursor {
	heap.Init(&streams)
	pending, ended := cursor(noRows), false
	return func() (*Rows, error) {
		for {
			rows, err := pending()
			if rows != nil || err != nil || ended {
				return rows, err
			}
			if pending, err = g.nextMeter(&streams); err != nil {
				return nil, err
			}
			if ended = pending == nil; ended {
				pending = g.rows()
			}
		}
	}
}

// nextMeter takes all the notes of the next meter, and returns its rows. It returns nil at the end of the streams.
func (g *gatherer) nextMeter(streams *streamHeap) (rows cursor, err error) {
	var meter []byte
	for len(*streams) > 0 && err == nil {
		top, some := (*streams)[0], true
		if meter != nil && bytes.Compare(top.head.meter, meter) > 0 {
			break
		}
		if top.between {
			some, err = top.turnPage()
		} else {
			meter = top.head.meter
			err = g.change(func() error { return g.addNote(top.head.kind, &parser{varint.Reader{Rest: top.head.chunk}}) })
			err = cmp.Or(err, top.nextRun())
			g.answer.spend(runWork)
		}
		if some {
			heap.Fix(streams, 0)
		} else {
			heap.Pop(streams)
		}
	}
	if meter == nil || err != nil {
		return nil, err
	}
	err = g.change(func() (err error) {
		rows, err = g.endMeter(meter)
		return err
	})
	return rows, err
}

// HasMeters reports whether a table of the answer has a column of meters.
func (a *Answer) HasMeters() bool {
	if len(a.By) > 0 {
		return a.plan.ByMeter
	}
	return a.Figures == nil || a.Figures.ByMeter
}

// Key returns the meter of some rows of an answer that HasMeters or not, and the values of their labels. Either may be empty.
func (r *Rows) Key(hasMeters bool) (meter, labels []byte) {
	if hasMeters {
		return r.Meter, r.Labels
	}
	return nil, r.Meter
}

// KeyNames returns the names of a table's columns for a row's meter and labels. A label that would have the name of another column
// follows "labels.".
func (a *Answer) KeyNames() (names []string) {
	if a.HasMeters() {
		names = []string{"meter"}
	}
	others := append([]string{"time", "end", "count"}, a.Fields...)
	if a.Figures != nil {
		others = a.Figures.Names()
	}
	for _, name := range a.By {
		if stem, _, _ := strings.Cut(name, "."); labels.Index(others, stem) >= 0 || strings.EqualFold(stem, "labels") {
			name = "labels." + name
		}
		names = append(names, name)
	}
	return names
}
