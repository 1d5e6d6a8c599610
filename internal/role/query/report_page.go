package query

import (
	"encoding/binary"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// The body of a report's page has the length of its cells in 4 bytes, those, and then notes. A note is framed as a run, and has what
// the router needs of one meter: its own cells in a report by meter, or its part if other groups have had the meter too.
const (
	// maxReportBytes takes the place of maxPageBytes. It holds 20,000 keys by 24 steps.
	maxReportBytes = 8 << 20
	// Each page sends all its cells, so that of a large answer goes on until it has done cellWork for each, for up to maxSumTime.
	cellWork = 1 << 10
	// sentCellBytes is about what a cell takes in a page, for each field.
	sentCellBytes = 16
	// maxGridBytes bounds the memory of a page's cells. Only a single meter can take it that far.
	maxGridBytes = 128 << 20
)

// The kinds of note.
const (
	noteOfCells = iota
	noteOfRemainder
	noteOfSilence
	noteOfSamples
	noteOfPartials
)

var errManyRows = rpc.Errorf(rpc.Invalid, "the answer has more rows than fit in a query's memory; choose a longer step, a shorter range or fewer meters")

// fillReport is fill for a report.
func (p *pager) fillReport() error {
	if p.body = nil; p.req.large {
		p.mostTime = maxSumTime / time.Duration(p.crowding())
	}
	switch p.req.survey.report {
	case reportOfEnergy:
		return p.fillEnergy()
	case reportOfSilence:
		return p.fillCensus()
	case reportOfWindows:
		return p.fillWindows()
	}
	return p.fillSums()
}

// pageGrid is the grid of one page, which it ends once the cells are too many.
type pageGrid[C any, P cell[C]] struct {
	*grid[C, P]
	pager *pager
	// It has asked for held bytes, and has been granted some.
	held, granted int
	// accounted is the most memory that account has seen.
	accounted int
}

func newPageGrid[C any, P cell[C]](p *pager, steps *steps, cellBytes int) *pageGrid[C, P] {
	return &pageGrid[C, P]{grid: newGrid[C, P](p.req.survey.span, steps, cellBytes), pager: p}
}

// account follows any growth of the grid.
func (g *pageGrid[C, P]) account() {
	const holdAhead = 8 << 10
	p := g.pager
	if g.memory > g.held {
		more := g.memory - g.held + holdAhead
		if p.starved, g.held = p.starved || !p.hold(more), g.held+more; !p.starved {
			g.granted = g.held
		}
	}
	if g.memory > g.accounted {
		g.accounted = g.memory
		if p.unwritten = g.cells()*sentCellBytes*p.req.fields() + g.grown/2; p.req.large {
			p.req.work = max(p.req.work, g.cells()*cellWork)
		}
	}
}

// grant fails unless the grid may grow further within a meter, where its page cannot end.
func (g *pageGrid[C, P]) grant() error {
	if g.memory > maxGridBytes {
		return errManyRows
	}
	if g.memory-g.granted > ownStepMemory {
		if g.account(); g.pager.starved {
			return g.pager.starvation(errManyRows)
		}
	}
	return nil
}

// finish puts some bytes and then the cells before the page's notes.
func (g *pageGrid[C, P]) finish(head []byte) {
	p := g.pager
	body := append(make([]byte, 4, 4+len(head)+p.unwritten+len(p.body)), head...)
	for i := range g.tiles {
		if body = g.appendTile(body, i); i%tileSteps == 0 {
			p.job.Yield()
		}
	}
	binary.LittleEndian.PutUint32(body, uint32(len(body)-4))
	p.flags |= flag(p.hasItsBytes(), flagFull)
	p.body, p.unwritten = append(body, p.body...), 0
}

func (p *pager) addNote(kind byte, meter, note []byte) {
	p.body = appendFramed(p.body, 0, kind, meter, note)
}

// fillSums makes a page of an aggregate.
func (p *pager) fillSums() error {
	fields := p.req.fields()
	cells, in := newPageGrid[tally](p, &p.req.steps, stepBytes(fields)), lookahead{source: p.chosen(p.nextRows)}
	for in.more() {
		sum, step := cells.at(p.key, in.time())
		if sum.Fields == nil {
			sum.Fields = make([]block.Total, fields)
			cells.account()
		}
		in.addBefore(step.To, sum)
	}
	cells.finish(nil)
	return in.err
}

func (t *tally) empty() bool { return t.Count == 0 }

func (t *tally) appendTo(dst []byte) []byte {
	dst = appendInts(dst, t.Count, int64(len(t.Fields)))
	for f := range t.Fields {
		count, least, greatest, sum := t.Fields[f].Result()
		dst = appendValue(appendValue(appendValue(appendInts(dst, count), least), greatest), sum)
	}
	return dst
}

func (t *tally) addFrom(p *parser) {
	t.Count += p.Int()
	fields := p.count()
	t.pad(fields)
	for f := range fields {
		t.Fields[f].AddSummary(p.Int(), p.value(), p.value(), p.value())
	}
}

// pad gives the tally at least so many fields.
func (t *tally) pad(fields int) {
	t.Fields = append(t.Fields, make([]block.Total, max(0, fields-len(t.Fields)))...)
}
