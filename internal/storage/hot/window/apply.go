package window

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// ErrUnread comes with the error of a file that could not be read. The points that it might hold are Unavailable, and the
// others have been applied. Only a replica with no peers may go on, since theirs may have other outcomes.
var ErrUnread = errors.New("some points could not be compared with the stored ones")

// Era is a span of time of about 18 minutes.
const Era = meters.Era

// applier is the state of Apply. A point is new unless the table suspects it. A suspect is looked for in the memtables,
// and then in the files.
type applier struct {
	*Window
	version  *version
	pts      *batch.Points
	outcomes []point.Outcome
	added    int64 // the points that were not there before

	numbers   [meters.Group]uint32
	marks     meters.Marks
	packed    packed
	stored    row // of the suspect in hand
	partition [1]uint32
	suspects  [meters.Group]suspect
	novel     []int32
	deferred  []suspect // those that the files may hold
	searcher  searcher
	sample    sample
	unsample  int // how many points are to pass before the next is sampled
}

// suspect is a point that may have come before.
type suspect struct {
	at    int // in the batch
	meter uint32
}

// row is what is stored of one point.
type row struct {
	found     bool
	partition uint32
	values    [point.MaxFields]point.Value
}

func (r *row) reset(fields int) {
	r.found = false
	for field := range fields {
		r.values[field] = point.Missing
	}
}

// fill sets a field that the row lacks.
func (r *row) fill(field int, loose point.Value) {
	if r.values[field] == point.Missing {
		r.values[field] = run.Reduce(loose)
	}
}

func (r *row) join(rows *run.Rows, at int) {
	r.found, r.partition = true, rows.Partitions[at]
	for field, values := range rows.Values {
		r.fill(field, values[at])
	}
}

// Apply takes the points in order, and sets each one's outcome: Stored, Repeat, Conflict or TooOld. A point may
// add fields to an earlier one; if it would change a value, all of it is refused. The outcomes depend only on
// the calls that follow the log. It returns how many points were not there before. After an error the window must be
// closed, and opened from a checkpoint, unless that is ErrUnread.
func (w *Window) Apply(pts *batch.Points, outcomes []point.Outcome) (added int64, err error) {
	if !w.loaded.Load() {
		w.load()
	}
	a := &w.applier
	a.version, a.pts, a.outcomes = w.acquire(), pts, outcomes
	defer a.version.Release()
	w.followCut(a.version.live())
	a.added, a.novel, a.deferred = 0, a.novel[:0], a.deferred[:0]
	for first := 0; first < pts.Len() && err == nil; first += meters.Group {
		err = a.applyGroup(first, min(first+meters.Group, pts.Len()))
	}
	if err == nil {
		err = a.applyDeferred()
	}
	live := a.version.live()
	w.count(live.table)
	w.noteFilled(live)
	return a.added, err
}

// Strangers returns the places of the points whose meters the window certainly does not know.
func (w *Window) Strangers(pts *batch.Points) (places []int) {
	if !w.loaded.Load() {
		return nil
	}
	v := w.acquire()
	defer v.Release()
	for from := 0; from < pts.Len(); from += meters.Group {
		w.readLocked(func() { places = v.live().table.Strangers(places, pts, from, min(from+meters.Group, pts.Len())) })
	}
	return places
}

// Loaded reports whether Strangers can tell.
func (w *Window) Loaded() bool { return w.loaded.Load() }

// Novel returns the places of some points of the last Apply. Each other point that was not too old has the meter,
// the partition and the aligned Era of a point that Novel has named since Open.
func (w *Window) Novel() []int32 { return w.applier.novel }

// applyGroup stores the points in [from, to) that are certainly new, and then turns to the suspects. That changes no
// outcome, since only a suspect can repeat an earlier point.
func (a *applier) applyGroup(from, to int) error {
	a.lock.Lock()
	defer a.lock.Unlock()
	m, pts, numbers, floor := a.version.live(), a.pts, a.numbers[:to-from], a.Floor()
	times, outcomes := pts.Times[from:to], a.outcomes[from:to]
	if err := m.table.Resolve(pts, from, floor, numbers); err != nil {
		return err
	}
	m.table.Note(numbers, times, pts.Partitions[from:to], &a.marks)
	for _, i := range a.marks.Novel {
		a.novel = append(a.novel, int32(from+int(i)))
	}
	clear(outcomes) // to Stored
	oldest, last := bulk.Extremes(times)
	fresh := len(numbers)
	if oldest < max(floor, a.blindBelow) {
		fresh -= a.markOld(times, outcomes)
	}
	suspects := a.suspects[:0]
	for _, i := range a.marks.Suspects {
		suspects, numbers[i] = append(suspects, suspect{from + int(i), numbers[i]}), meters.None
	}
	fresh -= len(suspects)
	a.chooseLayout(m, from, to)
	if fresh > 0 {
		p := &a.packed
		p.numbers, p.times, p.partitions, p.values = numbers, times, pts.Partitions[from:to], pts.Values[from*pts.Fields:to*pts.Fields]
		a.added += int64(fresh)
		if err := m.add(p, fresh, max(oldest, floor), last); err != nil {
			return err
		}
	}
	for _, s := range suspects {
		holder := a.findInMemory(s)
		if holder == nil && pts.Times[s.at] < a.version.filesBelow {
			a.deferred = append(a.deferred, s)
		} else if err := a.settle(s, holder); err != nil {
			return err
		}
	}
	return nil
}

// markOld refuses the points of a group that are below the floor, and returns how many. It makes suspects of those
// that the table is blind to.
func (a *applier) markOld(times []int64, outcomes []point.Outcome) (refused int) {
	for i, time := range times {
		if a.numbers[i] == meters.None {
			outcomes[i] = point.TooOld
			refused++
		} else if time < a.blindBelow {
			a.marks.Suspects = append(a.marks.Suspects, uint8(i))
		}
	}
	slices.Sort(a.marks.Suspects)
	a.marks.Suspects = slices.Compact(a.marks.Suspects)
	return refused
}

const (
	// A layout is learnt again once more than one in misfitShare of the points, and minMisfits, have not suited it. That
	// minimum grows with each layout, so that a memtable's few are not used up on a bad start.
	misfitShare = 16
	minMisfits  = 32
	// layoutPeriods is for how many flush periods ahead a layout has room for times.
	layoutPeriods = 4
)

// chooseLayout samples the points in [from, to), and gives the memtable a new layout if it needs one.
func (a *applier) chooseLayout(m *memtable, from, to int) {
	misfitting := m.misfits > max((m.points-m.laidAt)/misfitShare, minMisfits<<(2*m.current)) && m.current+1 < maxLayouts
	// The sample spans about one report of every meter, unless the latest points are what matters.
	stride := m.table.Len()/sampleRows | 1
	if misfitting || a.sample.Len() < sampleRows {
		stride, a.unsample = 1, 0
	}
	at := from + a.unsample
	for ; at < to; at += stride {
		a.sample.add(a.pts.Times[at], a.pts.ValuesOf(at))
	}
	a.unsample = at - to
	if m.current != plain && !misfitting {
		return
	}
	// Half of the sample or the batch is recent, and no late or early point can move its middle.
	now := max(middle(a.sample.Times), middle(a.pts.Times[from:to]))
	m.current, m.misfits, m.laidAt = m.current+1, 0, m.points
	m.layouts[m.current] = a.sample.learn(now-int64(a.cfg.LateWindow), now+layoutPeriods*int64(a.cfg.Limits.FlushPeriod))
}

func middle(times []int64) int64 { return slices.Sorted(slices.Values(times))[len(times)/2] }

// findInMemory sets stored to what the memtables have of a point, and returns the one that has it, or nil. A point that
// gains fields is written again whole, so the latest has all of it.
func (a *applier) findInMemory(s suspect) *memtable {
	stored := &a.stored
	stored.reset(a.pts.Fields)
	time, live := a.pts.Times[s.at], a.version.live()
	for _, m := range slices.Backward(a.version.memtables) {
		if !m.overlaps(time, time+1) {
			continue
		}
		meter := s.meter
		if m.table != live.table {
			meter = m.table.Find(a.pts.Meter(s.at))
		}
		m.find(stored, meter, time)
		if stored.found {
			return m
		}
	}
	return nil
}

// applyDeferred reads the files with no lock held, and in their own order, so that neighbours share a page.
func (a *applier) applyDeferred() (unread error) {
	pts := a.pts
	slices.SortFunc(a.deferred, func(x, y suspect) int {
		if x.meter != y.meter {
			return bytes.Compare(pts.Meter(x.at), pts.Meter(y.at))
		}
		return cmp.Or(cmp.Compare(pts.Times[x.at], pts.Times[y.at]), x.at-y.at)
	})
	a.searcher.begin(&a.version.contents, pts, a.deferred)
	defer a.searcher.end()
	for _, s := range a.deferred {
		holder := a.findInMemory(s)
		if holder == nil {
			if err := a.searcher.find(&a.stored, pts.Meter(s.at), pts.Times[s.at], a.overlapBelow.Load()); err != nil {
				a.outcomes[s.at], unread = point.Unavailable, fmt.Errorf("%w: %w", ErrUnread, err)
				continue
			}
		}
		a.lock.Lock()
		err := a.settle(s, holder)
		a.lock.Unlock()
		if err != nil {
			return err
		}
	}
	return unread
}

// settle sets a suspect's outcome, given which memtable has what is stored of it, and stores what is new.
func (a *applier) settle(s suspect, holder *memtable) error {
	stored, values, time, m := &a.stored, a.pts.ValuesOf(s.at), a.pts.Times[s.at], a.version.live()
	a.outcomes[s.at] = point.Stored
	if stored.found {
		a.outcomes[s.at] = compare(stored.values[:], values)
	}
	switch {
	case a.outcomes[s.at] != point.Stored:
		return nil
	case !stored.found:
		stored.partition = a.pts.Partitions[s.at]
		a.added++
	case holder == m:
		m.amended = true
	default:
		a.amendedBelow.Store(max(a.amendedBelow.Load(), time+1))
		if time < a.lateBelow {
			a.overlapBelow.Store(max(a.overlapBelow.Load(), time+1))
		}
	}
	for field, value := range values {
		stored.fill(field, value)
	}
	p := &a.packed
	a.numbers[0], a.partition[0] = s.meter, stored.partition
	p.numbers, p.times, p.partitions, p.values = a.numbers[:1], a.pts.Times[s.at:s.at+1], a.partition[:], stored.values[:len(values)]
	return m.add(p, 1, time, time)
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
