package window

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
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

// Urge returns the present Urge. It is told whether the checkpoint would save anything beside the window.
func (e *Window) Urge(more bool) Urge {
	e.window.RLock()
	defer e.window.RUnlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	switch now, live := e.cfg.Runtime.Elapsed(), e.current.live(); {
	case e.flushDue == 0 && !more && !e.filesChanged && !e.tableStale:
		return Content
	case e.flushDue == 0 || now >= e.filled+2*e.limits.FlushPeriod || live.outgrown(2):
		return Pressing
	case now >= e.flushDue || live.outgrown(1):
		return Due
	}
	return Content
}

// Crowded reports whether the points since the last Freeze take so much memory that Apply should wait for the next.
func (e *Window) Crowded() bool {
	// Nearly every call ends here, and takes no lock.
	if e.cfg.Shared.unflushed.Load() <= crowding*sharedMemtableBytes {
		return false
	}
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

// Flush is an engine's state at one place in the log, on its way to the disk.
type Flush struct {
	engine  *Window
	frozen  *version
	meters  meters.View
	figures State
	asked   bool // the leader has been asked for its runs
	written bool
}

// Freeze starts a checkpoint of everything applied so far. The previous one must have been committed.
func (e *Window) Freeze() *Flush {
	c := &Flush{engine: e}
	e.window.Lock()
	defer e.window.Unlock()
	e.update(func(next *contents) {
		c.frozen = next.hold()
		t := c.frozen.live().table
		t.ListAll()
		c.meters = t.View()
		if e.tableStale && !e.cfg.Shared.replacing.Swap(true) {
			t.Retain()
			e.parent, t = t, newTable(t.Successor())
			e.inheritAt = e.cfg.Runtime.Elapsed() + e.limits.FlushPeriod/2
		}
		next.memtables = []*memtable{c.frozen.live(), newMemtable(&e.cfg, t)}
		e.flushes++
		c.figures = State{Floor: e.Floor(), Flushes: e.flushes}
		e.pending, e.flushDue, e.filesChanged, e.tableStale = c, 0, false, false
	})
	return c
}

// Write makes the frozen points durable. It may be called again after an error.
//
// It first asks theirs for the State of a peer's Flush that was frozen at the same place in the log, and whose predecessor
// was too. If one comes in time, its files are copied.
func (c *Flush) Write(theirs func(patience time.Duration) (State, bool)) (State, error) {
	e := c.engine
	if c.written {
		return c.figures, nil
	}
	f := newFlush(c)
	defer f.files.Release()
	if !f.borrow(theirs) {
		if err := f.write(); err != nil {
			return State{}, err
		}
	}
	for _, r := range slices.Concat(c.frozen.runs, f.runs) {
		c.figures.Runs = append(c.figures.Runs, [2]string{r.Name, r.roster.Name})
	}
	c.figures.NewRuns, c.written = len(f.runs), true
	f.keepOrder()
	e.update(func(next *contents) {
		next.runs, next.memtables, e.pending = slices.Concat(next.runs, f.runs), []*memtable{next.memtables[1]}, nil
	})
	c.frozen.Release()
	return c.figures, nil
}

// Commit declares that the State from Write is durable, and removes the files that nothing needs any more.
func (c *Flush) Commit() {
	e := c.engine
	e.owned.Sweep(e.cfg.Runtime, e.cfg.FS, e.cfg.Dir, func() []string {
		v := e.acquire()
		defer v.Release()
		return slices.AppendSeq(c.figures.Files(), maps.Keys(v.files()))
	})
}
