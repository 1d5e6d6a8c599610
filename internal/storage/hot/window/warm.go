package window

import (
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

const (
	// A pass of warming costs about as much as a look-up for one in lookUpShare of the meters.
	lookUpShare = 8
	// With filledShare of its meters, a table has learnt the order in which they report.
	filledShare = 0.875
)

// warming is one pass of teaching the table the times in the runs that Open found. Until it knows a time,
// Apply must read the disk for every point of that time, so the first passes take the newest and are short.
type warming struct {
	cursor point.Cursor[point.Series]
	from   int64
	length int64
	meters batch.Points
	times  []int64
	ends   []int // of each meter's times
}

// warmingPressed reports whether the look-ups since the last pass have cost as much as the next pass would.
func (e *Window) warmingPressed() bool { return e.coldLookUps.Load() > int64(e.openedWith/lookUpShare) }

// warmingSuits reports whether a pass would be harmless now. It would slow a replica that is catching up. And it
// adds meters in order of id, where the table is fastest in the order in which they report.
func (e *Window) warmingSuits() bool {
	return !e.cfg.Group.Behind() && float64(e.Stats().Meters) >= filledShare*float64(e.openedWith)
}

func (e *Window) warmUp() (worked bool, err error) {
	w := &e.upkeep.warming
	if w.cursor == nil {
		if e.warmFrom <= e.Floor() || !e.warmingPressed() && !e.warmingSuits() {
			return false, nil
		}
		e.beginPass(w)
	}
	more, start := true, e.cfg.Runtime.Elapsed()
	for rows := 0; rows < e.limits.StepRows && more && err == nil; rows += len(w.times) {
		if more, err = w.read(); err == nil {
			err = e.recall(w, more)
		}
	}
	if !more || err != nil {
		w.cursor.Close()
		w.cursor = nil
		e.coldLookUps.Store(0)
	} else if !e.warmingPressed() {
		e.pause(start, 1)
	}
	return true, err
}

func (e *Window) beginPass(w *warming) {
	w.length = max(4*w.length, int64(e.limits.FlushPeriod/2))
	w.from = max(e.warmFrom-w.length, e.Floor())
	e.mu.Lock()
	runs := e.current.runsOf(w.from, e.warmFrom).hold()
	e.mu.Unlock()
	w.cursor = &heldCursor{newWindowCursor(e, runs, point.Selector{From: w.from, To: e.warmFrom}, 0), runs}
}

// read takes the next Group of meters, and reports whether more may follow.
func (w *warming) read() (bool, error) {
	w.meters.Reset(0)
	w.times, w.ends = w.times[:0], w.ends[:0]
	for w.meters.Len() < meters.Group {
		series, err := w.cursor.Next()
		if series == nil {
			return false, err
		}
		w.meters.Add(0, series.Meter, 0, nil)
		w.times = append(w.times, series.Times...)
		w.ends = append(w.ends, len(w.times))
	}
	return true, nil
}

// recall gives the table the times that were read. With the last of a pass, it knows all from w.from on.
func (e *Window) recall(w *warming, more bool) error {
	return e.withTable(func(t *table) error {
		refs := e.applier.refs[:w.meters.Len()]
		if err := t.Resolve(&w.meters, 0, 0, refs); err != nil {
			return err
		}
		start := 0
		for i, ref := range refs {
			for _, stamp := range w.times[start:w.ends[i]] {
				t.Recall(ref, stamp)
			}
			start = w.ends[i]
		}
		if !more {
			e.warmFrom = w.from
		}
		return nil
	})
}
