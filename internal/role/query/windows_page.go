package query

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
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
	// heldPoints is how many points of one meter the page has memory for.
	heldPoints int
	// rereads counts the meters whose newest row was not enough.
	rereads int64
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
		if w.chosen = w.roll.call(w.id, w.roll.Find(w.id)); w.roll.Err != nil {
			return blameLabels(w.roll.Err)
		}
	}
	if !w.chosen {
		return nil
	}
	if w.req.sel.Newest && rows.Values[0][len(rows.Times)-1] == point.Missing {
		w.points.Reset() // An earlier point that the cursor happened to give may not be the last with the field.
		return nil
	}
	w.points.Add(rows.Times, rows.scaled(0, 0, len(rows.Times)))
	return w.holdPoints()
}

func (w *windowsPage) holdPoints() error {
	switch n := len(w.points.Times); {
	case n <= w.heldPoints:
	case n > maxWindowPoints:
		return errManyPoints
	case !w.hold((n - w.heldPoints) * 2 * windowPointBytes):
		return errFull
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
	if len(w.points.Times) > 0 && len(w.absences.of(w.id)) > 0 {
		w.addNote(noteOfPoints, w.id, w.notePoints())
		return nil
	}
	if err := w.evaluate(w.id, w.roll.stays); err != nil {
		return err
	}
	w.work += int64(len(w.samples))
	if len(w.note) > 0 {
		w.addNote(noteOfSamples, w.id, w.note)
	}
	w.grid.account()
	return w.grid.grant()
}

// newestSuffices reports whether the newest row has the field, and no other series of the meter needs a sample.
func (w *windowsPage) newestSuffices() bool {
	hasOneSeries := w.roll.stays[0].Span == w.req.survey.span
	return len(w.points.Times) > 0 && (w.Function == plan.Current || hasOneSeries)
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
		w.points.Add(rows.Times, rows.scaled(0, 0, len(rows.Times)))
		return w.holdPoints()
	})
}

// notePoints encodes the stays and the points of the meter in hand.
func (w *windowsPage) notePoints() []byte {
	note := appendInts(w.note[:0], int64(len(w.roll.stays)))
	for _, stay := range w.roll.stays {
		note = appendText(appendInts(note, stay.From, stay.To), stay.key)
	}
	note = w.points.Append(note)
	w.note = note[:0]
	return note
}
