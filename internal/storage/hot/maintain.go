package hot

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/meters"
)

const (
	// maxRest bounds the pause after one step of sealing or merging.
	maxRest = 100 * time.Millisecond
	// A table is replaced once more than one in idleShare of its meters has no point in the open window.
	idleShare = 8
	// Merges above this level only copy their sources, which costs less than fetching the result from a peer.
	lastCodedLevel = 1
)

// upkeep is the unfinished work of Maintain.
type upkeep struct {
	warming warming
	census  census
	builds  []*build // by level; nil where none is under way
}

func (u *upkeep) abandon() {
	if u.warming.cursor != nil {
		u.warming.cursor.Close()
	}
	for _, b := range u.builds {
		if b != nil {
			b.close()
		}
	}
}

// Maintain does one short step of background work, and reports whether there was any. It must be called from
// one task at a time, and may be called again after an error.
func (e *Engine) Maintain() (worked bool, err error) {
	if !e.enter() {
		return false, nil
	}
	defer e.leave()
	for _, step := range []func() (bool, error){e.warmUp, e.inherit, e.countIdle, e.buildBlocks} {
		if worked, err = step(); worked || err != nil {
			break
		}
	}
	return worked, err
}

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

func (e *Engine) warmUp() (bool, error) {
	w := &e.upkeep.warming
	if w.cursor == nil {
		if e.warmFrom <= e.Floor() {
			return false, nil
		}
		w.length = max(4*w.length, int64(e.limits.flushPeriod/2))
		w.from = max(e.warmFrom-w.length, e.Floor())
		e.mu.Lock()
		runs := e.current.runsOf(w.from, e.warmFrom).hold()
		e.mu.Unlock()
		w.cursor = &heldCursor{newWindowCursor(e, runs, point.Selector{From: w.from, To: e.warmFrom}, 0), runs}
	}
	more, err := true, error(nil)
	for rows := 0; rows < e.limits.stepRows && more && err == nil; rows += len(w.times) {
		if more, err = w.read(); err == nil {
			err = e.note(w, more)
		}
	}
	if !more || err != nil {
		w.cursor.Close()
		w.cursor = nil
	}
	return true, err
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

func (e *Engine) note(w *warming, more bool) error {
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

// withTable runs work on the live table, while nothing else uses or replaces it.
func (e *Engine) withTable(work func(t *table) error) error {
	e.window.Lock()
	defer e.window.Unlock()
	e.mu.Lock()
	t := e.current.live().table
	e.mu.Unlock()
	return work(t)
}

// inherit moves the meters that still matter from a replaced table to the live one.
func (e *Engine) inherit() (worked bool, err error) {
	var finished *table
	for moved, more := 0, true; more && moved < e.limits.stepRows && err == nil; moved += meters.Group {
		err = e.withTable(func(t *table) error {
			if more = e.parent != nil; !more {
				return nil
			}
			done, err := t.Inherit(e.Floor())
			if worked = true; done {
				finished, e.parent = e.parent, nil
			}
			return err
		})
	}
	if finished != nil {
		finished.release()
	}
	return worked, err
}

// census is a count of the meters that have left, taken once for each span that the floor rises.
type census struct {
	floor         int64 // when the last count ended
	counted, idle int
}

func (e *Engine) countIdle() (worked bool, err error) {
	c, floor := &e.upkeep.census, e.Floor()
	if floor-c.floor < e.limits.spans[0] {
		return false, nil
	}
	return true, e.withTable(func(t *table) error {
		e.mu.Lock()
		stale := e.tableStale || e.parent != nil
		e.mu.Unlock()
		if stale {
			*c = census{floor: floor}
			return nil
		}
		end := min(c.counted+e.limits.stepRows, t.Len())
		c.counted, c.idle = end, c.idle+t.CountIdle(c.counted, end, floor)
		if end == t.Len() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.tableStale, *c = c.idle > end/idleShare, census{floor: floor}
		}
		return nil
	})
}

// buildBlocks works on the lowest level that has work, so a long merge never holds up sealing.
func (e *Engine) buildBlocks() (bool, error) {
	u := &e.upkeep
	u.builds = slices.Grow(u.builds, len(e.limits.spans)-len(u.builds))[:len(e.limits.spans)]
	for level, b := range u.builds {
		if b == nil {
			if b = e.plan(level); b == nil {
				continue
			}
			settled, borrowed, err := !b.fits(), false, error(nil)
			if !settled && level <= lastCodedLevel {
				settled, borrowed, err = b.borrow()
			}
			if settled {
				// A larger merge waits for a smaller one within it.
				if b.close(); borrowed || level > 0 {
					return borrowed, err
				}
				continue
			}
		}
		done, err := e.paced(b)
		if u.builds[level] = b; done || err != nil {
			u.builds[level] = nil
			b.close()
		}
		return true, err
	}
	return false, nil
}

// paced takes a step of a build, and then rests for long enough that the builds of all engines together use
// less than one core. A build that has fallen a whole span behind does not rest.
func (e *Engine) paced(b *build) (done bool, err error) {
	rt, builders := e.cfg.Runtime, &e.cfg.Shared.builders
	builders.Add(1)
	defer builders.Add(-1)
	start := rt.Elapsed()
	done, err = b.step()
	if !done && err == nil && e.Floor()-b.to < b.to-b.from {
		e.changed.Await(rt, min((rt.Elapsed()-start)*time.Duration(builders.Load()), maxRest), e.closed.Load)
	}
	return done, err
}
