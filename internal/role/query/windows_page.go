package query

import (
	"bytes"

	"iter"
	"slices"

	"cmp"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/windows"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// windowsPage makes one page of a report of windows.
type windowsPage struct {
	*pager
	*evaluator
	grid     *pageGrid[sampleCell, *sampleCell]
	roll     *roll
	absences meterSpans
	// id is that of the meter in hand.
	id     []byte
	chosen bool
	// own is its own time, if the reader is limited, some of the span is not, and a point there could end a current value.
	own []point.Span
	// points are its own, and part those of one of its series.
	points, part windows.Series
	// heldPoints is how many points of one meter the page has memory for.
	heldPoints int
	// rereads counts the meters whose newest row was not enough.
	rereads  int64
	partials []windows.Partial
}

func (p *pager) fillWindows() error {
	if p.req.sel.From < p.src.ColdBelow() {
		return errColdWindows
	}
	roll, err := p.openRoll()
	if err != nil {
		return err
	}
	s := p.req.survey
	w := &windowsPage{pager: p, evaluator: newEvaluator(s), roll: roll, absences: meterSpans{ahead: s.foreign}}
	w.grid = &pageGrid[sampleCell, *sampleCell]{grid: w.cells, pager: p}
	if w.cells == nil {
		w.grid.grid = new(grid[sampleCell, *sampleCell])
	}
	for {
		rows, err := p.nextRows()
		if err == nil && (rows == nil || !bytes.Equal(rows.Meter, w.id)) {
			err = w.endMeter()
		}
		if err == nil && rows != nil {
			err = w.add(rows)
		}
		if err != nil {
			return err
		}
		if rows == nil {
			w.flush()
			w.grid.finish(nil)
			return nil
		}
	}
}

func (w *windowsPage) add(rows *Rows) error {
	if len(w.id) == 0 {
		w.id = append(w.id, rows.Meter...)
		w.points.Reset()
		s, history := w.req.survey, w.roll.Find(w.id)
		if w.chosen, w.own = w.roll.call(w.id, history), w.own[:0]; w.roll.Err != nil {
			return blameLabels(w.roll.Err)
		}
		if w.chosen && len(s.own) > 0 && w.Function == plan.Current && w.roll.stays[0].Span != s.span {
			w.own = slices.AppendSeq(w.own, s.ownTime(history, s.span))
		}
	}
	if !w.chosen {
		return nil
	}
	if w.req.sel.Newest && rows.Values[0][len(rows.Times)-1] == point.Missing {
		w.points.Reset() // An earlier point that the cursor happened to give may not be the last with the field.
		return nil
	}
	w.points.Add(rows.Times, rows.scaled(0))
	return w.holdPoints()
}

func (w *windowsPage) holdPoints() error {
	switch n := len(w.points.Times); {
	case n <= w.heldPoints:
	case n > maxWindowPoints:
		return errManyPoints
	case !w.hold((n - w.heldPoints) * 2 * windowPointBytes):
		return w.starvation(errManyPoints)
	default:
		w.heldPoints = n
	}
	return nil
}

func (w *windowsPage) endMeter() error {
	defer func() { w.id = w.id[:0] }()
	if len(w.id) == 0 || !w.chosen {
		return nil
	}
	if w.req.sel.Newest && !w.newestSuffices() {
		if err := w.reread(); err != nil {
			return err
		}
	}
	if len(w.own) > 0 {
		w.part.Reset()
		for _, own := range w.own {
			w.part.AddWithin(&w.points, own)
		}
		w.points, w.part = w.part, w.points
	}
	if away := w.absences.of(w.id); len(w.points.Times) > 0 && len(away) > 0 {
		w.notePartials(away)
		return w.sendNote(noteOfPartials)
	}
	if err := w.evaluate(); err != nil {
		return err
	}
	w.work += int64(len(w.samples))
	w.grid.account()
	return cmp.Or(w.sendNote(noteOfSamples), w.grid.grant())
}

// sendNote adds that of the meter in hand to the page, if it has one.
func (w *windowsPage) sendNote(kind byte) error {
	if len(w.note) > maxNoteBytes {
		return errManyRows
	}
	if len(w.note) > 0 {
		w.addNote(kind, w.id, w.note)
	}
	return nil
}

// evaluate puts the samples of the meter in hand into the cells, or into the note.
func (w *windowsPage) evaluate() (err error) {
	if w.note = w.note[:0]; len(w.points.Times) == 0 {
		return nil
	}
	for stays := range seriesOf(w.roll.stays) {
		points := &w.points
		if w.Function != plan.Current {
			points = w.pointsOf(stays)
		}
		if w.samples, err = points.Evaluate(w.samples[:0], &w.Windows); err != nil {
			return blameWindow(w.id, err)
		}
		if w.Function == plan.Current && !w.hasAllPoints(stays[0]) {
			w.samples = currentIn(w.samples, stays)
		}
		if w.keep(w.id, stays[0].key); len(w.note) > maxNoteBytes || w.grid.memory > maxGridBytes {
			return errManyRows
		}
	}
	return nil
}

// seriesOf yields the stays of each key, in order of time. It reorders them.
func seriesOf(stays []stay) iter.Seq[[]stay] {
	return func(yield func([]stay) bool) {
		if len(stays) > 1 {
			slices.SortStableFunc(stays, func(a, b stay) int { return bytes.Compare(a.key, b.key) })
		}
		for n := 0; len(stays) > 0; stays = stays[n:] {
			for n = 1; n < len(stays) && bytes.Equal(stays[n].key, stays[0].key); {
				n++
			}
			if !yield(stays[:n]) {
				return
			}
		}
	}
}

func (w *windowsPage) hasAllPoints(s stay) bool {
	return s.Contains(w.points.Times[0]) && s.Contains(w.points.Times[len(w.points.Times)-1])
}

// pointsOf returns those of the meter in hand that lie in some stays.
func (w *windowsPage) pointsOf(stays []stay) *windows.Series {
	if w.hasAllPoints(stays[0]) {
		return &w.points
	}
	w.part.Reset()
	for _, stay := range stays {
		w.part.AddWithin(&w.points, stay.Span)
	}
	return &w.part
}

// currentIn keeps the samples whose last points lie in some stays.
func currentIn(samples []windows.Sample, stays []stay) []windows.Sample {
	return slices.DeleteFunc(samples, func(s windows.Sample) bool {
		for len(stays) > 0 && stays[0].To <= s.Last {
			stays = stays[1:]
		}
		return len(stays) == 0 || s.Last < stays[0].From
	})
}

// newestSuffices reports whether the newest row has the field, and no other series of the meter needs a sample.
func (w *windowsPage) newestSuffices() bool {
	hasOneSeries := w.roll.stays[0].Span == w.req.survey.span
	return len(w.points.Times) > 0 && (w.Function == plan.Current && len(w.own) == 0 || hasOneSeries)
}

// reread takes all the points of the meter in hand. If many meters need that, the page ends, and the next ones scan every point.
func (w *windowsPage) reread() error {
	const fewRereads, rereadShare, rereadWork = 64, 16, 256
	w.rereads++
	w.work += rereadWork
	if w.rereads > fewRereads+w.meters/rereadShare {
		w.flags, w.req.work = w.flags|flagInOrder, 0
	}
	sel := w.req.sel
	sel.Meters, sel.Newest, sel.Wait = []string{string(w.id)}, false, w.job.Aside
	var rows Rows
	w.points.Reset()
	return block.Each(w.src.Hot(sel), func(piece *point.Series) error {
		rows.setSeries(piece, sel.Skip)
		w.points.Add(rows.Times, rows.scaled(0))
		return w.holdPoints()
	})
}

// notePartials encodes what the group has of each series of the meter in hand, each partial after its key. A current value is
// the meter's last in any group, so one that is not chosen is sent too, with no count.
func (w *windowsPage) notePartials(away []point.Span) {
	w.note = w.note[:0]
	if w.Function == plan.Current {
		w.partials = w.points.Partials(w.partials[:0], &w.Windows, away)
		for _, p := range w.partials {
			var key []byte
			if stay := w.roll.stayAfter(p.Time); stay != nil && stay.From <= p.Time {
				key = stay.key
			} else {
				p.Count = 0
			}
			w.note = p.Append(appendText(w.note, key), &w.Windows)
		}
		return
	}
	for stays := range seriesOf(w.roll.stays) {
		w.partials = w.pointsOf(stays).Partials(w.partials[:0], &w.Windows, away)
		for _, p := range w.partials {
			w.note = p.Append(appendText(w.note, stays[0].key), &w.Windows)
		}
		if len(w.note) > maxNoteBytes {
			return
		}
	}
}
