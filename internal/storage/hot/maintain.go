package hot

import (
	"slices"
	"time"
)

const (
	// maxPause bounds the pause after one step of upkeep.
	maxPause = 100 * time.Millisecond
	// Merges above this level only copy their sources, which costs less than fetching the result from a peer.
	lastCodedLevel = 1
)

// Maintain does one short step of background work, and reports whether there was any. It must be called from
// one task at a time, and may be called again after an error.
func (e *Engine) Maintain() (worked bool, err error) {
	if !e.enter() {
		return false, nil
	}
	defer e.leave()
	if worked, err = e.window.Maintain(); worked || err != nil {
		return worked, err
	}
	return e.buildBlocks()
}

// buildBlocks works on the lowest level that has work, so a long merge never holds up sealing.
func (e *Engine) buildBlocks() (bool, error) {
	e.builds = slices.Grow(e.builds, len(e.limits.spans)-len(e.builds))[:len(e.limits.spans)]
	for level, b := range e.builds {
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
		if e.builds[level] = b; done || err != nil {
			e.builds[level] = nil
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
