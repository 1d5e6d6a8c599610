package window

import (
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// applier is the scratch space of Apply.
type applier struct {
	rt       sched.Runtime
	refs     [meters.Group]meters.Ref
	numbers  [meters.Group]uint32
	rows     run.Rows
	finder   run.Finder
	sieved   []*runFile // the runs that had sieves when the last call ended
	touched  uint64     // takes the results of loads that are made only to fill the cache
	searched bool       // the last look-up went to the disk
	novel    []int32    // see Window.Novel
	added    int64      // the points of this call, less those found to be too old or known
}

// Apply takes the points in order, and sets each one's outcome: Stored, Repeat, Conflict or TooOld. A point may
// add fields to an earlier one; if it would change a value, all of it is refused. The outcomes depend only on
// the calls that follow the log. After an error the engine must be closed, and opened from a checkpoint.
// It returns how many points were not there before.
func (e *Window) Apply(pts *batch.Points, outcomes []point.Outcome) (added int64, err error) {
	v := e.acquire()
	defer v.Release()
	e.applier.added, e.applier.novel = int64(pts.Len()), e.applier.novel[:0]
	for first := 0; first < pts.Len() && err == nil; first += meters.Group {
		err = e.applyGroup(v, pts, first, outcomes[first:min(first+meters.Group, pts.Len())])
	}
	e.applier.settleDebts(v.runs, pts.Len())
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.flushDue == 0 && v.live().count > 0 {
		e.filled = e.cfg.Runtime.Elapsed()
		e.flushDue = e.filled + e.untilTurn()
	}
	return e.applier.added, err
}

// Era is a span of time of about 18 minutes.
const Era = meters.Era

// Novel returns the places of some points of the last Apply. Each other point that was not too old has the meter,
// the partition and the aligned Era of a point that Novel has named since Open.
func (e *Window) Novel() []int32 { return e.applier.novel }

// untilTurn returns how long it is until the engine's next turn to flush. Turns go by the wall clock, so that
// they are apart even for groups that different nodes lead. Steps of the golden ratio spread any number of them.
func (e *Window) untilTurn() time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // as a fraction of 2^64
	period := uint64(e.limits.FlushPeriod)
	offset, _ := bits.Mul64(e.cfg.Turn*goldenRatio, period)
	return time.Duration(period - (uint64(e.cfg.Runtime.Now())+offset)%period)
}

// applyGroup applies one point for each of the outcomes, from first on.
func (e *Window) applyGroup(v *version, pts *batch.Points, first int, outcomes []point.Outcome) error {
	e.window.Lock()
	defer e.window.Unlock()
	a, m := &e.applier, v.live()
	refs := a.refs[:len(outcomes)]
	if err := m.table.Resolve(pts, first, e.Floor(), refs); err != nil {
		return err
	}
	m.table.Numbers(refs, a.numbers[:])
	m.touched += m.cache(a.numbers[:len(refs)])
	a.cacheSieves(pts, first, len(refs))
	oldest, last := m.oldest.Load(), m.last.Load()
	for i, ref := range refs {
		if ref == 0 {
			outcomes[i] = point.TooOld
			a.added--
			continue
		}
		at := first + i
		stamp, values := pts.Times[at], pts.Values[at*pts.Fields:(at+1)*pts.Fields]
		partition, outcome := pts.Partitions[at], point.Stored
		if m.table.Place(ref, stamp, partition) {
			a.novel = append(a.novel, int32(at))
		}
		if m.table.Note(ref, stamp) || stamp < e.warmFrom {
			if err := a.lookUp(v, pts.Meter(at), a.numbers[i], stamp, values); err != nil {
				return err
			}
			if a.searched && stamp < e.warmFrom {
				e.coldLookUps.Add(1)
			}
			if a.rows.Len() > 0 {
				stored := a.rows.Row(0)
				outcome = compare(stored.Values(), values)
				stored.Fill(values)
				partition, values = stored.Partition(), stored.Values()
				a.added--
			}
		}
		if outcomes[i] = outcome; outcome == point.Stored {
			if err := m.add(a.numbers[i], stamp, partition, values); err != nil {
				return err
			}
		}
		oldest, last = min(oldest, stamp), max(last, stamp)
	}
	m.oldest.Store(oldest)
	m.last.Store(last)
	return nil
}

// lookUp leaves in a.rows what is stored for a meter and time, if anything. It stops early once it has found
// every field of values, since a field never changes.
func (a *applier) lookUp(v *version, id []byte, number uint32, stamp int64, values []point.Value) error {
	a.rows.Reset()
	a.searched = false
	for _, m := range slices.Backward(v.memtables) {
		if m.table != v.live().table {
			ref := m.table.Find(id)
			if ref == 0 {
				continue
			}
			number = m.table.Number(ref)
		}
		if m.find(&a.rows, number, stamp); a.rows.Len() > 0 {
			// A point that gains fields is written again whole, so its latest entry is all of it.
			a.rows.Settle()
			return nil
		}
	}
	return a.searchRuns(v.runs, id, stamp, values)
}

func (a *applier) searchRuns(runs []*runFile, id []byte, stamp int64, values []point.Value) error {
	a.finder.Choose(id)
	end, key := stamp+1, run.KeyOf(id, stamp)
	for _, r := range runs {
		if !r.Overlaps(stamp, end) {
			continue
		}
		before := a.rows.Len()
		if !r.sieve.Load().Lacks(key) {
			start := a.rt.Elapsed()
			a.searched = true
			if err := a.finder.Collect(&a.rows, r.Run, stamp, end); err != nil {
				return err
			}
			r.noteSearch(a.rt.Elapsed() - start)
		}
		if a.rows.Len() == before {
			r.debt += vainCost
		} else if a.rows.Settle(); compare(a.rows.Row(0).Values(), values) != point.Stored {
			break
		}
	}
	return nil
}

// compare returns the outcome of offering values for a point that has the stored ones.
func compare(stored, values []point.Value) point.Outcome {
	outcome := point.Repeat
	for field, value := range values {
		switch {
		case value == point.Missing || value == stored[field]:
		case stored[field] == point.Missing:
			outcome = point.Stored
		default:
			return point.Conflict
		}
	}
	return outcome
}
