package window

import (
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

// A table is thinned once more than maxLeftShare of its meters have left, and a copy of the others fits beside it.
const maxLeftShare = 0.25

// upkeep is the state of Maintain.
type upkeep struct {
	swept int64 // the floor at the last sweep

	// Window.lock guards these.
	thinning *meters.Thinning // nil unless this window holds Shared.thinning
	ready    bool             // the next Freeze may finish it
}

// Maintain does the background work that is due, and reports whether there was any. It must be called from
// one task at a time, and may be called again after an error.
func (w *Window) Maintain() (worked bool, err error) {
	w.lock.Lock()
	thinning := w.upkeep.thinning
	w.upkeep.ready = false // so the table stays
	w.lock.Unlock()
	floor := w.Floor()
	if thinning == nil && floor-w.upkeep.swept < int64(w.cfg.Limits.LongestPeriod/2) {
		return false, nil
	}
	v := w.acquire()
	t := v.live().table
	t.Retain()
	defer t.Release()
	v.Release()
	if thinning != nil {
		return false, w.thin(thinning, nil) // only the few meters that have come since
	}
	job := w.cfg.Scheduler.Begin(admit.Upkeep, w.cfg.LateWindow/4)
	defer job.End()
	if err := w.sortLists(t, job); err != nil {
		return false, err
	}
	var left float64
	for _, closeSome := range []func(from, count int, floor int64) int{t.CloseGaps, t.ClosePanels} {
		for next, more := 0, true; more; more = next != 0 {
			job.Yield()
			w.lock.Lock()
			next = closeSome(next, w.cfg.Limits.StepRows, floor)
			w.lock.Unlock()
		}
	}
	w.readLocked(func() { left = t.LeftShare(floor) })
	if left <= maxLeftShare || !w.cfg.Shared.fits(int64((1-left)*float64(w.TableBytes()))) {
		w.upkeep.swept = floor
		return true, nil
	}
	if w.cfg.Shared.thinning.Swap(true) {
		return false, nil
	}
	thinning, w.upkeep.swept = t.Thin(), floor
	w.lock.Lock()
	w.upkeep.thinning = thinning
	w.lock.Unlock()
	return true, w.thin(thinning, job)
}

// sortLists sorts the lists that no scan or flush has needed yet, so that a replica that takes the lead has few left.
func (w *Window) sortLists(t *table, job *admit.Job) error {
	var view *meters.View
	w.readLocked(func() { view = t.View() })
	for _, list := range view.Lists {
		view.Sorted(list)
		job.Yield()
		if err := w.cfg.Stopped(); err != nil {
			return err
		}
	}
	return nil
}

// thin takes a thinning through all the meters so far, and leaves it to the next Freeze.
func (w *Window) thin(thinning *meters.Thinning, job *admit.Job) (err error) {
	for more := true; more && err == nil; job.Yield() {
		w.readLocked(func() { more = thinning.Visit(w.Floor()) })
		if err = thinning.Take(); err == nil {
			err = w.cfg.Stopped()
		}
	}
	w.lock.Lock()
	defer w.lock.Unlock()
	w.upkeep.ready = err == nil
	if err != nil {
		thinning.Free()
		w.endThinning()
	}
	return err
}

func (w *Window) endThinning() {
	w.upkeep.thinning, w.upkeep.ready = nil, false
	w.cfg.Shared.thinning.Store(false)
}

// nextTable returns the table for the memtable that follows one with t. It is called with the lock held.
func (w *Window) nextTable(t *table) *table {
	if !w.upkeep.ready {
		return t
	}
	defer w.endThinning()
	thinned, err := w.upkeep.thinning.Finish(w.Floor())
	if err != nil {
		w.upkeep.thinning.Free()
		return t
	}
	next := newTable(&w.cfg, thinned)
	next.knownFrom = max(t.knownFrom, w.Floor())
	t.count(w.cfg.Shared, 0)
	w.count(next)
	return next
}
