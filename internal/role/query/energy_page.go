package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// energyPage makes one page of a report of energy. It finishes each meter of which it has all the readings that matter. For any other
// it counts what it can, and leaves the remainder to the router.
type energyPage struct {
	*pager
	ledger          ledger
	grid            *pageGrid[energyCell, *energyCell]
	integrator      energy.Integrator
	absences, homes meterSpans
	confined        energy.Confined // which is the integrator for a reader that is limited by labels
	bucket          int64
	// cutsBuckets is set if a step begins within a cold bucket.
	cutsBuckets bool
	// rereads counts the hours that were read again by bucket.
	rereads int64
	// held is the memory that has been taken for the Integrator.
	held int
	row  energy.Row
	// These have room for the readings of cold rows that hide none.
	shownTimes, shownValues []int64

	// These describe the meter in hand. away has its absences that end after its last reading.
	id     []byte
	chosen bool
	shared bool
	away   []point.Span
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
	terms := s.terms
	if terms.Bucket, terms.NoParts = time.Duration(e.bucket), s.older; s.older {
		s.read = point.Span{From: p.req.sel.From, To: p.req.sel.To}
	}
	e.integrator = energy.NewIntegrator(terms, &e.ledger)
	if s.confined {
		e.confined.Integrator, e.integrator = e.integrator, &e.confined
	}
	e.cutsBuckets = !rowSteps.fits(e.bucket, s.span.From, min(s.span.To, p.src.ColdBelow()))
	// The time around the range may be cold whatever the steps, so the tiers are read by bucket.
	p.req.steps = steps{width: e.bucket}
	for {
		rows, err := p.nextRows()
		if err == nil && rows != nil {
			err = cmp.Or(e.add(rows), e.grant())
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
		history := roll.Find(e.id)
		if s := e.req.survey; s.confined {
			e.confined.Own = point.JoinSpans(slices.AppendSeq(e.confined.Own[:0], s.ownTime(history, point.Span{To: math.MaxInt64})))
		}
		if e.chosen, e.shared = roll.call(e.id, history), len(e.away) > 0; e.chosen {
			e.integrator.Begin(*roll.facts(e.id))
		}
		if roll.Err != nil {
			return blameLabels(roll.Err)
		}
	}
	switch {
	case !e.chosen:
	case rows.Raw():
		e.addPoints(rows.Times, rows.scaled(0))
	default:
		return e.addSummaries(rows)
	}
	return nil
}

// grant takes the memory by which the Integrator has grown. The page cannot end within a meter.
func (e *energyPage) grant() error {
	switch size := e.integrator.Bytes(); {
	case size > maxGridBytes:
		return errManyBreaks
	case size > e.held+ownStepMemory:
		if !e.hold(size - e.held) {
			return e.starvation(errManyBreaks)
		}
		e.held = size
	}
	return nil
}

func (e *energyPage) addPoints(times []int64, values column.Scaled) {
	for from, to := 0, 0; to < len(times); from = to {
		if e.arrive(times[from]); len(e.away) == 0 {
			to = len(times)
		} else {
			to, _ = slices.BinarySearch(times, max(e.away[0].From, e.homeUntil, times[from]+1))
		}
		e.integrator.AddPoints(times[from:to], column.Scaled{Integers: values.Integers[from:to], Scale: values.Scale})
	}
}

// showsAll reports whether a row's flow has all its readings.
func showsAll(f *point.FieldSummaries, i int) bool {
	return i < len(f.Flows) && f.Counts[i] == int64(f.Flows[i].Known)
}

// addShown adds the readings of such rows from an index on, and returns how many rows those are. A column of readings costs a fraction
// of what its rows would.
func (e *energyPage) addShown(f *point.FieldSummaries, from int) (rows int) {
	times, values := e.shownTimes[:0], e.shownValues[:0]
	for i := from; showsAll(f, i); i, rows = i+1, rows+1 {
		for _, end := range f.Flows[i].Ends[:f.Counts[i]] {
			times, values = append(times, end.Time), append(values, int64(end.Value))
		}
	}
	e.shownTimes, e.shownValues = times, values
	e.addPoints(times, column.Scaled{Integers: values, Scale: column.AsValues})
	return rows
}

func (e *energyPage) addSummaries(rows *Rows) error {
	f, span := &rows.Fields[0], e.req.survey.span
	if lone := &f.Lone; len(lone.Times) > 0 {
		if e.cutsBuckets && slices.ContainsFunc(rows.Times, span.Contains) {
			return errCutBuckets(e.bucket)
		}
		e.addPoints(lone.Times, column.Scaled{Integers: lone.Integers, Scale: lone.Scale})
		return nil
	}
	hasFlow := func(i int) bool { return i < len(f.Flows) && f.Flows[i].Known > 0 }
	for i := 0; i < len(rows.Times); i++ {
		inRange := span.Contains(rows.Times[i])
		switch {
		case f.Counts[i] == 0:
		case e.cutsBuckets && inRange:
			return errCutBuckets(e.bucket)
		case showsAll(f, i) && showsAll(f, i+1) && !e.cutsBuckets:
			i += e.addShown(f, i) - 1
		case hasFlow(i):
			if e.row = rowOf(f, i); inRange && e.mayHideGap(&e.row) {
				return errShortHold(e.bucket)
			}
			if err := e.addRow(&e.row); err != nil {
				return err
			}
		default:
			start, _ := block.PartAt(rows.Times[i])
			first := i
			for i+1 < len(rows.Times) && rows.Times[i+1] < start+e.bucket && !hasFlow(i+1) {
				i++
			}
			e.arrive(start)
			e.integrator.Guess(f, first, rows.Times[first:i+1])
		}
	}
	return nil
}

// mayHideGap reports whether two readings of a power or of intervals within a row may lie further apart than the hold.
func (e *energyPage) mayHideGap(row *energy.Row) bool {
	terms := &e.req.survey.terms
	return int64(terms.Hold) < e.bucket && !terms.Kind.Quantity.IsTotal() && row.Hides() && row.Flow.Last().Time-row.Flow.Ends[0].Time > int64(terms.Hold)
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
	e.integrator.Interrupt()
}

func (e *energyPage) endMeter() {
	if e.chosen {
		e.finish(e.integrator.End())
	}
	if e.grid.account(); e.req.survey.byMeter {
		for tile := range e.grid.tiles {
			if e.note = e.grid.appendTile(e.note[:0], tile); len(e.note) > 0 {
				e.addNote(noteOfCells, e.id, e.note)
			}
		}
		e.grid.clear()
		e.unwritten = 0
	}
}

// finish counts what is left of the meter in hand, or else sends that to the router, which also lists any breaks.
func (e *energyPage) finish(rest *energy.Remainder) {
	s := e.req.survey
	switch {
	case rest.IsEmpty():
		return
	case e.shared || e.ledger.lacks(e.integrator, rest, s.read) != [2]bool{}:
	case !s.terms.OnlyBreaks || !rest.HasBreak():
		e.integrator.Finish(rest)
		return
	}
	e.integrator.Compact(rest)
	e.send(rest)
}
