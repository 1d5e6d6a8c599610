package hot

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/meters"
)

const (
	// maxPause bounds the pause after one step of upkeep.
	maxPause = 100 * time.Millisecond
	// A table is replaced once more than maxIdleShare of its meters have left or moved. That costs about as much as
	// a fleet that is all new.
	maxIdleShare = 0.25
	// Merges above this level only copy their sources, which costs less than fetching the result from a peer.
	lastCodedLevel = 1
)

// upkeep is the unfinished work of Maintain.
type upkeep struct {
	sieving sieveWork
	warming warming
	counted int64    // the floor at the last census
	builds  []*build // by level; nil where none is under way
}

func (u *upkeep) abandon() {
	u.sieving.close()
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
	for _, step := range []func() (bool, error){e.makeSieves, e.warmUp, e.inherit, e.countIdle, e.buildBlocks} {
		if worked, err = step(); worked || err != nil {
			break
		}
	}
	return worked, err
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

// inherit moves the meters that still matter from a replaced table to the live one. It first waits for half a
// flush period, in which those that have a point move by themselves. So they keep the order in which they report, and a
// meter that has moved away is remembered while its late points still come.
func (e *Engine) inherit() (worked bool, err error) {
	var finished *table
	start := e.cfg.Runtime.Elapsed()
	for moved, more := 0, true; more && moved < e.limits.stepRows && err == nil; moved += meters.Group {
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
func (e *Engine) dismiss(parent *table) {
	parent.release()
	e.cfg.Shared.replacing.Store(false)
}

func (e *Engine) need() meters.Need { return meters.Need{Floor: e.Floor(), Moved: e.cfg.Group.Moved} }

// countIdle finds out, about twice between flushes, whether the table should be replaced. A follower that is behind
// waits: meters that have moved by now still report in the entries ahead of it, and a new table would slow it further.
func (e *Engine) countIdle() (worked bool, err error) {
	need := e.need()
	if need.Floor-e.upkeep.counted < int64(e.limits.flushPeriod/2) || !e.cfg.Group.Leading() && e.cfg.Group.Behind() {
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

// paced takes a step of a build. Builds come in bursts, on all stores at once, so they start on a third of a core.
// They get a whole one when half a span late, which is before followers stop waiting, and pause no more when a span late.
func (e *Engine) paced(b *build) (done bool, err error) {
	start := e.cfg.Runtime.Elapsed()
	done, err = b.step()
	switch late, span := e.Floor()-b.to, b.to-b.from; {
	case done || err != nil:
	case late < span/2:
		e.pause(start, 3)
	case late < span:
		e.pause(start, 1)
	}
	return done, err
}

// pause follows a step that began at start. It lasts long enough that such steps of all engines together use less
// than one part of a core.
func (e *Engine) pause(start time.Duration, parts int) {
	rt, pausing := e.cfg.Runtime, &e.cfg.Shared.pausing
	defer pausing.Add(-1)
	e.changed.Await(rt, min((rt.Elapsed()-start)*time.Duration(parts*int(pausing.Add(1))), maxPause), e.closed.Load)
}
