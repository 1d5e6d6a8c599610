package hot

import (
	"maps"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/meters"
)

// A memtable is flushed early once the process holds more than sharedMemtableBytes in memtables, and this
// one more than its meters' allowance.
const (
	sharedMemtableBytes   = 256 << 20
	memtableBytesPerMeter = 128
	minMemtableBytes      = 4 << 20
	// At crowding times those sizes, checkpoints are not keeping up with the points.
	crowding = 4
)

// Urge says how much an engine wants a checkpoint.
type Urge uint8

// The urges, from the weakest.
const (
	Content Urge = iota
	// Due asks all the replicas for a checkpoint at one place in the log, so that they can share its runs.
	Due
	// Pressing asks for a checkpoint now: the shared one has not come, or there are no points to share.
	Pressing
)

// Urge returns the engine's present Urge.
func (e *Engine) Urge() Urge {
	if !e.enter() {
		return Content
	}
	defer e.leave()
	e.window.RLock()
	defer e.window.RUnlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	switch now, live := e.cfg.Runtime.Elapsed(), e.current.live(); {
	case e.flushDue == 0 && !e.filesChanged && !e.tableStale:
		return Content
	case e.flushDue == 0 || now >= e.filled+2*e.limits.flushPeriod || live.outgrown(2):
		return Pressing
	case now >= e.flushDue || live.outgrown(1):
		return Due
	}
	return Content
}

// Crowded reports whether the points since the last Freeze take so much memory that Apply should wait for the next.
func (e *Engine) Crowded() bool {
	// Nearly every call ends here, and takes no lock.
	if e.cfg.Shared.unflushed.Load() <= crowding*sharedMemtableBytes || !e.enter() {
		return false
	}
	defer e.leave()
	e.window.RLock()
	defer e.window.RUnlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current.live().outgrown(crowding)
}

// outgrown reports whether m has passed a multiple of the size at which it is flushed early, or half its limit.
func (m *memtable) outgrown(times int) bool {
	overAllowance := m.size > times*(minMemtableBytes+memtableBytesPerMeter*m.table.Len())
	return m.size > maxMemtableBytes/2 || overAllowance && m.shared.unflushed.Load() > int64(times)*sharedMemtableBytes
}

// Checkpoint is an engine's state at one place in the log, on its way to the disk.
type Checkpoint struct {
	engine  *Engine
	frozen  *version
	meters  meters.View
	figures manifest
	asked   bool // the leader has been asked for its runs
	state   []byte
	files   []string // sorted
}

// Freeze starts a checkpoint of everything applied so far. The previous one must have been committed.
func (e *Engine) Freeze() *Checkpoint {
	c := &Checkpoint{engine: e}
	if !e.enter() {
		return c
	}
	defer e.leave()
	e.window.Lock()
	defer e.window.Unlock()
	e.update(func(next *contents) {
		c.frozen = next.hold()
		t := c.frozen.live().table
		t.ListAll()
		c.meters = t.View()
		if e.tableStale && !e.cfg.Shared.replacing.Swap(true) {
			t.retain()
			e.parent, t = t, newTable(t.Successor())
			e.inheritAt = e.cfg.Runtime.Elapsed() + e.limits.flushPeriod/2
		}
		next.memtables = []*memtable{c.frozen.live(), newMemtable(&e.cfg, t)}
		e.flushes++
		c.figures = manifest{Floor: e.Floor(), UnsealedPoints: e.unsealedPoints, Flushes: e.flushes}
		e.pending, e.flushDue, e.filesChanged, e.tableStale = c, 0, false, false
	})
	return c
}

// Write makes the frozen points durable, and returns the state for Open with the names of the files that it
// needs. It may be called again after an error.
func (c *Checkpoint) Write() (state []byte, files []string, err error) {
	e := c.engine
	if !e.enter() {
		return nil, nil, ErrClosed
	}
	defer e.leave()
	if c.state != nil {
		return c.state, c.files, nil
	}
	f := newFlush(c)
	defer f.files.release()
	if !f.borrow() {
		if err := f.write(); err != nil {
			return nil, nil, err
		}
	}
	saved := c.frozen.contents
	saved.runs, c.figures.NewRuns = slices.Concat(saved.runs, f.runs), len(f.runs)
	if state, err = c.figures.encode(saved); err != nil {
		return nil, nil, err
	}
	c.state, c.files = state, slices.Sorted(maps.Keys(saved.files()))
	f.keepOrder()
	e.update(func(next *contents) {
		next.runs, next.memtables, e.pending = slices.Concat(next.runs, f.runs), []*memtable{next.memtables[1]}, nil
	})
	c.frozen.release()
	return c.state, c.files, nil
}

// Commit declares that the state from Write is durable, and removes the files that nothing needs any more.
func (c *Checkpoint) Commit() {
	e := c.engine
	if c.state == nil || !e.enter() {
		return
	}
	defer e.leave()
	e.mu.Lock()
	live := e.current.files()
	unneeded := keep(slices.Sorted(maps.Keys(e.owned)), func(name string) bool {
		return live[name] == nil && !slices.Contains(c.files, name)
	})
	e.mu.Unlock()
	for _, name := range unneeded {
		// A file that cannot be removed now is tried again at the next commit.
		if disk.RemoveGently(e.cfg.Runtime, e.cfg.FS, path.Join(e.cfg.Dir, name)) == nil {
			e.mu.Lock()
			delete(e.owned, name)
			e.mu.Unlock()
		}
	}
}
