package window

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

const (
	// maxPause bounds the pause after one step of upkeep.
	maxPause = 100 * time.Millisecond
	// A table is replaced once more than maxIdleShare of its meters have left or moved. That costs about as much as
	// a fleet that is all new.
	maxIdleShare = 0.25
)

// upkeep is the unfinished work of Maintain.
type upkeep struct {
	sieving sieveWork
	warming warming
	counted int64 // the floor at the last census
}

func (u *upkeep) abandon() {
	u.sieving.close()
	if u.warming.cursor != nil {
		u.warming.cursor.Close()
	}
}

// Maintain does one short step of background work, and reports whether there was any. It must be called from
// one task at a time, and may be called again after an error.
func (e *Window) Maintain() (worked bool, err error) {
	for _, step := range []func() (bool, error){e.makeSieves, e.warmUp, e.inherit, e.countIdle} {
		if worked, err = step(); worked || err != nil {
			break
		}
	}
	return worked, err
}

// withTable runs work on the live table, while nothing else uses or replaces it.
func (e *Window) withTable(work func(t *table) error) error {
	e.window.Lock()
	defer e.window.Unlock()
	e.mu.Lock()
	t := e.current.live().table
	e.mu.Unlock()
	return work(t)
}

// inherit moves the meters that still matter from a replaced table to the live one. It first waits for half a
// flush period, in which those that have a point move by themselves. So they keep the order in which they report, and a
// meter that has moved away is remembered while its late points still come.
func (e *Window) inherit() (worked bool, err error) {
	var finished *table
	start := e.cfg.Runtime.Elapsed()
	for moved, more := 0, true; more && moved < e.limits.StepRows && err == nil; moved += meters.Group {
		err = e.withTable(func(t *table) error {
			if more = e.parent != nil && start >= e.inheritAt; !more {
				return nil
			}
			done, err := t.Inherit(e.need())
			if worked = true; done {
				finished, e.parent = e.parent, nil
			}
			return err
		})
	}
	if finished != nil {
		e.dismiss(finished)
	} else if worked {
		e.pause(start, 1)
	}
	return worked, err
}

// dismiss frees a replaced table, and lets another engine replace its own.
func (e *Window) dismiss(parent *table) {
	parent.Release()
	e.cfg.Shared.replacing.Store(false)
}

func (e *Window) need() meters.Need { return meters.Need{Floor: e.Floor(), Moved: e.cfg.Group.Moved} }

// countIdle finds out, about twice between flushes, whether the table should be replaced. A follower that is behind
// waits: meters that have moved by now still report in the entries ahead of it, and a new table would slow it further.
func (e *Window) countIdle() (worked bool, err error) {
	need := e.need()
	if need.Floor-e.upkeep.counted < int64(e.limits.FlushPeriod/2) || !e.cfg.Group.Leading() && e.cfg.Group.Behind() {
		return false, nil
	}
	err = e.withTable(func(t *table) error {
		if worked = e.parent == nil; !worked {
			return nil // the count waits until the table is whole
		}
		stale := t.IdleShare(need) > maxIdleShare
		e.mu.Lock()
		defer e.mu.Unlock()
		e.tableStale, e.upkeep.counted = stale, need.Floor
		return nil
	})
	return worked, err
}

// pause follows a step that began at start.
func (e *Window) pause(start time.Duration, parts int) {
	sched.Sleep(e.cfg.Runtime, min((e.cfg.Runtime.Elapsed()-start)*time.Duration(parts), maxPause))
}
