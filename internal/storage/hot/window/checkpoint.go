package window

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

// A memtable is flushed early once the process holds more than sharedMemtableBytes in memtables, and this
// one more than its meters' allowance. So it is too when the process is short of memory: see pressed.
const (
	sharedMemtableBytes = 128 << 20
	rowsPerMeter        = 16
	minMemtableBytes    = 4 << 20
	// A memtable is crowded at crowding times those sizes, which shows that checkpoints are not keeping up.
	crowding = 4
	// Flushes come early, and yield to nothing, while the memtables take over nearlyFull of their room.
	nearlyFull = 0.75
	// Much of a flush costs by the meter, so it waits for worthPoints of each. Replaying those costs about as much as loading the table.
	worthPoints = 2
)

// Urgency says how much a window wants a checkpoint.
type Urgency uint8

// The urges, from the weakest.
const (
	Content Urgency = iota
	// Due asks all the replicas for a checkpoint at one place in the log, so that they can share its runs.
	Due
	// Pressing asks for a checkpoint now: the shared one has not come, or there are no points to share.
	Pressing
)

// Urgency returns how much the window wants a checkpoint now. more says whether the checkpoint would save anything besides
// the window, and cut is what it would give to Cut.
func (w *Window) Urgency(more bool, cut int64) Urgency {
	w.lock.RLock()
	defer w.lock.RUnlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	now, live, period := w.cfg.Runtime.Elapsed(), w.current.live(), w.cfg.Limits.FlushPeriod
	if w.flushDue != 0 && now >= w.flushDue && cut <= w.cut.Load() && w.mayPassTurn(live) {
		w.flushDue, w.putOff = w.flushDue+period, w.putOff+period
	}
	switch {
	case w.flushDue == 0 && !more && !w.filesChanged && !w.upkeep.ready:
		return Content
	case w.flushDue == 0 || now >= w.filled+w.putOff+2*period || live.outgrown(2) || live.pressed(1, 0.25):
		return Pressing
	case now >= w.flushDue || live.outgrown(1) || live.pressed(nearlyFull, 0.5):
		return Due
	}
	return Content
}

// mayPassTurn reports whether a flush would be mostly spent on the meters, and can wait for the next turn.
func (w *Window) mayPassTurn(live *memtable) bool {
	limits, meters := &w.cfg.Limits, live.table.Len()
	return meters > limits.SmallTable && live.points < worthPoints*meters && w.putOff+2*limits.FlushPeriod <= limits.LongestPeriod
}

// noteFilled sets when the next flush is due, once the live memtable has its first point.
func (w *Window) noteFilled(live *memtable) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.flushDue == 0 && live.points > 0 {
		w.filled = w.cfg.Runtime.Elapsed()
		w.flushDue = w.filled + w.untilTurn()
	}
}

// untilTurn returns how long it is until the window's next turn to flush. Turns go by the wall clock, so that
// they are apart even for groups that different nodes lead. Steps of the golden ratio spread any number of them.
func (w *Window) untilTurn() time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // as a fraction of 2^64
	period := uint64(w.cfg.Limits.FlushPeriod)
	offset, _ := bits.Mul64(w.cfg.Turn*goldenRatio, period)
	return time.Duration(period - (uint64(w.cfg.Runtime.Now())+offset)%period)
}

// Crowded reports whether the points since the last Freeze take so much memory that Apply should wait for the next.
func (w *Window) Crowded() bool {
	// Nearly every call ends here, and takes no lock.
	if s := w.cfg.Shared; s.unflushed.Load() <= crowding*sharedMemtableBytes && !s.short(1) {
		return false
	}
	w.lock.RLock()
	defer w.lock.RUnlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	live := w.current.live()
	return live.outgrown(crowding) || live.pressed(1, 0)
}

// pressed reports whether the process's memtables take over one part of their room, and m over another part of its own share of that.
// The shares go by the sizes of the tables.
func (m *memtable) pressed(all, own float64) bool {
	s := m.cfg.Shared
	room, _ := s.memtableRoom()
	return m.size > minMemtableBytes && s.short(all) && float64(m.size)*float64(s.tables.Load()) >= own*float64(room)*float64(m.table.bytes())
}

// outgrown reports whether m has passed a multiple of the size at which it is flushed early, or half its limit.
func (m *memtable) outgrown(times int) bool {
	overAllowance := m.size > times*(minMemtableBytes+rowsPerMeter*8*max(m.rowWords/max(m.points, 1), 1)*m.table.Len())
	return m.size > maxMemtableBytes/2 || overAllowance && m.cfg.Shared.unflushed.Load() > int64(times)*sharedMemtableBytes
}

// Flush is a window's state at one place in the log, on its way to the disk.
type Flush struct {
	window     *Window
	frozen     *version
	meters     *meters.View
	blindBelow int64
	cutBelow   int64 // the frozen points below this are late
	began      time.Duration
	period     time.Duration // about how long its points took to come
	state      State
	asked      bool // the leader has been asked for its files
	written    bool
}

// Freeze starts a checkpoint of everything applied so far. The previous one must have been committed.
func (w *Window) Freeze() *Flush {
	c := &Flush{window: w, blindBelow: w.blindBelow, cutBelow: w.lateBelow, began: w.cfg.Runtime.Elapsed()}
	w.applier.learners.endPeriod()
	w.applier.searcher.dropIdle()
	w.applier.heedReclaims()
	w.lock.Lock()
	defer w.lock.Unlock()
	w.update(func(next *contents) {
		c.frozen = next.hold()
		t := c.frozen.live().table
		t.ListAll()
		t.BeginRewind()
		c.meters = t.View()
		next.memtables = []*memtable{c.frozen.live(), c.frozen.live().successor(w.nextTable(t))}
		w.flushes++
		c.state = State{
			Floor: w.Floor(), Flushes: w.flushes, Cut: w.cut.Load(), AmendedBelow: w.amendedBelow.Load(), OverlapBelow: w.overlapBelow.Load(),
		}
		c.period = w.cfg.Limits.FlushPeriod + w.putOff
		w.pending, w.flushDue, w.putOff, w.filesChanged = c, 0, 0, false
	})
	return c
}

// Write makes the frozen points durable. It may be called again after an error.
//
// It first calls theirs, which returns the State of a peer's Flush that covers exactly the same entries of the log. If
// one comes in time, Write copies its files instead of writing them.
func (c *Flush) Write(theirs func(patience time.Duration) (State, bool)) (State, error) {
	if c.written {
		return c.state, nil
	}
	w := c.window
	f := &flush{Flush: c, cfg: &w.cfg, files: newOpener(&w.cfg, c.frozen.contents)}
	defer f.files.Release()
	added := contents{saved: c.frozen.saved}
	if c.frozen.live().points > 0 {
		w.markFiled()
		var err error
		if added, err = f.obtain(theirs); err != nil {
			return State{}, err
		}
	}
	trimmed := f.trim()
	for _, r := range slices.Concat(trimmed.of(c.frozen.runs), added.runs) {
		c.state.Runs = append(c.state.Runs, [2]string{r.Name, r.roster.Name})
		c.state.LateBelow = append(c.state.LateBelow, r.lateBelow)
	}
	c.state.NewRuns, c.state.Meters, c.written = len(added.runs), added.saved.Meters, true
	before := c.frozen.files()
	for name, file := range added.files() {
		if before[name] == nil {
			w.written.Add(file.Size)
		}
	}
	f.finishTable()
	w.update(func(next *contents) {
		next.runs, next.saved, next.memtables = slices.Concat(trimmed.of(next.runs), added.runs), added.saved, []*memtable{next.live()}
		next.flushedCut, w.pending = c.state.Cut, nil
	})
	c.frozen.Release()
	return c.state, nil
}

// markFiled tells the table that the frozen points are about to leave memory. Apply continues meanwhile, which only loosens the bounds.
func (w *Window) markFiled() {
	v := w.acquire()
	defer v.Release()
	for page, more := 0, true; more; more = page != 0 {
		w.readLocked(func() { page = v.live().table.MarkFiled(page) })
	}
}

// obtain copies or writes the files of the frozen points, and opens them.
func (f *flush) obtain(theirs func(time.Duration) (State, bool)) (added contents, err error) {
	var runs [][2]string
	var saved Meters
	var borrowed bool
	if !f.asked {
		f.asked = true
		patience := f.period
		if f.cfg.Shared.short(1) {
			patience /= 16 // The leader may be in no such hurry.
		}
		if state, ok := theirs(patience); ok {
			runs, saved, borrowed = f.borrow(state)
		}
	}
	if !borrowed {
		runs, saved, err = f.write()
	}
	if err == nil {
		added.runs, err = f.files.runs(runs, slices.Repeat([]int64{f.cutBelow}, len(runs)))
	}
	if err == nil {
		added.saved, err = f.files.table(saved)
	}
	return added, err
}

// Commit declares that the State from Write is durable, and removes the files that nothing needs any more.
func (c *Flush) Commit() {
	w := c.window
	w.owned.Sweep(w.cfg.Runtime, w.cfg.FS, w.cfg.Dir, func() []string {
		v := w.acquire()
		defer v.Release()
		return slices.AppendSeq(c.state.Files(), maps.Keys(v.files()))
	})
}
