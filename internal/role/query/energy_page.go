package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// runsPerNote keeps a note within the size of a run's frame.
const runsPerNote = 4096

// energyPage makes one page of a report of energy. It finishes each meter of which it has all the readings that matter. For any other
// it counts what lies within each of the meter's runs, and leaves their ends for the router to join.
type energyPage struct {
	*pager
	ledger          ledger
	grid            *pageGrid[energyCell, *energyCell]
	integrator      *energy.Integrator
	absences, homes meterSpans
	// usedFrom is the time of the first reading that may count.
	usedFrom, bucket int64
	// cutsBuckets is set if a step begins within a cold bucket.
	cutsBuckets bool
	// rereads counts the hours that were read again by bucket.
	rereads int64

	// These describe the meter in hand. away has its absences that end after its last reading.
	id     []byte
	chosen bool
	shared bool
	away   []point.Span
	runs   []energy.Run
	note   []byte
	// It is known to have been in this group at the times of home, and from its last reading up to homeUntil.
	home      []point.Span
	homeUntil int64
}

func (p *pager) fillEnergy() error {
	roll, err := p.openRoll()
	if err != nil {
		return err
	}
	s, rowSteps := p.req.survey, p.req.steps
	e := &energyPage{pager: p, grid: newPageGrid[energyCell](p, &rowSteps, energyCellBytes), absences: meterSpans{ahead: s.foreign}, homes: meterSpans{ahead: s.home}}
	e.ledger, e.bucket = ledger{cells: e.grid.grid, roll: roll, grant: e.grid.grant}, int64(p.src.Settings().ColdBucket)
	e.integrator = energy.NewIntegrator(s.kind, s.hold, time.Duration(e.bucket), &e.ledger)
	if s.kind.Quantity != point.Register {
		e.usedFrom = s.reach().From
	}
	e.cutsBuckets = !rowSteps.fits(e.bucket, s.span.From, min(s.span.To, p.src.ColdBelow()))
	// The time around the range may be cold whatever the steps, so the tiers are read by bucket.
	p.req.steps = steps{width: e.bucket}
	for {
		rows, err := p.nextRows()
		if err == nil && rows != nil {
			err = e.add(rows)
		} else if err == nil {
			e.endMeter()
		}
		switch {
		case e.ledger.refusal != nil:
			return e.ledger.refusal
		case err != nil:
			return err
		case rows == nil:
			e.grid.finish(e.ledger.unplaced.Append(nil))
			return nil
		}
	}
}

func (e *energyPage) add(rows *Rows) error {
	if roll := e.ledger.roll; !bytes.Equal(rows.Meter, e.id) {
		e.endMeter()
		e.id, e.away = append(e.id[:0], rows.Meter...), e.absences.of(rows.Meter)
		e.home, e.homeUntil = e.homes.of(rows.Meter), 0
		if e.chosen, e.shared = roll.call(e.id, roll.Find(e.id)), len(e.away) > 0; roll.Err != nil {
			return blameLabels(roll.Err)
		}
	}
	switch {
	case !e.chosen:
	case rows.Raw():
		e.addPoints(rows)
	default:
		return e.addSummaries(rows)
	}
	return nil
}

func (e *energyPage) addPoints(rows *Rows) {
	from := 0
	if rows.Times[0] < e.usedFrom {
		from = rows.reach(0, e.usedFrom)
	}
	for to := from; to < len(rows.Times); from = to {
		if e.arrive(rows.Times[from]); len(e.away) == 0 {
			to = len(rows.Times)
		} else {
			to = max(from+1, rows.reach(from, max(e.away[0].From, e.homeUntil)))
		}
		e.integrator.AddPoints(rows.Times[from:to], rows.scaled(0, from, to))
	}
}

func (e *energyPage) addSummaries(rows *Rows) error {
	f, span := &rows.Fields[0], e.req.survey.span
	hasFlow := func(i int) bool { return i < len(f.Flows) && f.Flows[i].Known > 0 }
	for i := 0; i < len(rows.Times); i++ {
		switch {
		case f.Counts[i] == 0:
		case e.cutsBuckets && span.From <= rows.Times[i] && rows.Times[i] < span.To:
			return errCutBuckets(e.bucket)
		case hasFlow(i):
			if err := e.addFlow(&f.Flows[i]); err != nil {
				return err
			}
		case rows.Times[i] >= roundDown(e.usedFrom, e.bucket):
			start, _ := block.PartAt(rows.Times[i])
			first := i
			for i+1 < len(rows.Times) && rows.Times[i+1] < start+e.bucket && !hasFlow(i+1) {
				i++
			}
			e.arrive(start)
			e.integrator.Guess(f, first, i+1, point.Span{From: start, To: start + e.bucket})
		}
	}
	return nil
}

// staysThrough reports whether the meter is known to have been in this group from its last reading through a time.
func (e *energyPage) staysThrough(t int64) bool {
	return len(e.away) == 0 || t < max(e.away[0].From, e.homeUntil)
}

// arrive ends the run before a reading if the meter may have been in another group since the last.
func (e *energyPage) arrive(t int64) {
	if e.staysThrough(t) {
		return
	}
	for len(e.away) > 0 && e.away[0].To <= t {
		e.away = e.away[1:]
	}
	for ; len(e.home) > 0 && e.home[0].From <= t; e.home = e.home[1:] {
		e.homeUntil = e.home[0].To
	}
	if e.endRun(); len(e.runs) >= runsPerNote {
		e.sendRuns()
	}
}

func (e *energyPage) endRun() { e.runs = e.integrator.EndRun(e.runs) }

func (e *energyPage) endMeter() {
	switch e.endRun(); {
	case len(e.runs) == 0:
	case e.shared || e.req.survey.lacks(e.integrator, nil, e.runs) != [2]bool{}:
		e.sendRuns()
	default:
		for i := range e.runs {
			e.integrator.Join(&e.runs[i])
		}
		e.integrator.EndJoin()
		e.runs = e.runs[:0]
	}
	if e.grid.account(); e.req.survey.byMeter {
		for _, name := range e.grid.names {
			if e.note = e.grid.appendTile(e.note[:0], name); len(e.note) > 0 {
				e.addNote(noteOfCells, e.id, e.note)
			}
		}
		e.grid.clear()
		e.unwritten = 0
	}
}

// sendRuns writes notes with the meter's stays and its runs so far.
func (e *energyPage) sendRuns() {
	for runs := range slices.Chunk(e.runs, runsPerNote) {
		e.noteRuns(runs)
	}
	e.runs = e.runs[:0]
}

func (e *energyPage) noteRuns(runs []energy.Run) {
	note := appendInts(e.note[:0], int64(len(e.ledger.roll.stays)))
	for _, stay := range e.ledger.roll.stays {
		note = appendText(appendInts(note, stay.From, stay.To-stay.From), stay.key)
	}
	var last int64
	for i := range runs {
		run := &runs[i]
		note = append(note, byte(int64(run.Known-1)<<2|flag(run.FirstGuessed, 1)|flag(run.LastGuessed, 2)))
		for _, reading := range run.Ends[:run.Known] {
			note, last = appendValue(appendInts(note, reading.Time-last), reading.Value), reading.Time
		}
	}
	e.addNote(noteOfRuns, e.id, note)
	e.note = note
}

// stays and runs read the two parts of such a note.
func (p *parser) stays(stays []stay) []stay {
	for range p.count() {
		from := p.Int()
		stays = append(stays, stay{point.Span{From: from, To: from + p.Int()}, p.text()})
	}
	return stays
}

func (p *parser) runs(runs []energy.Run) []energy.Run {
	for last := int64(0); len(p.Rest) > 0; {
		head := p.Below(16)
		run := energy.Run{Flow: point.Flow{Known: head>>2 + 1}, FirstGuessed: head&1 != 0, LastGuessed: head&2 != 0}
		for i := range run.Known {
			last += p.Int()
			run.Ends[i] = point.Reading{Time: last, Value: p.value()}
		}
		runs = append(runs, run)
	}
	return runs
}
