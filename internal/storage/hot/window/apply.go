package window

import (
	"errors"
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// ErrUnread accompanies the error of a file that Apply could not read. The points that the file might hold get the
// outcome Unavailable, and the others have been applied. Only a replica with no peers may continue, since a peer may
// reach other outcomes.
var ErrUnread = errors.New("some points could not be compared with the stored ones")

// Era is a span of time of about 18 minutes.
const Era = meters.Era

// applier is the state of Apply. The table of meters shows that most points are new. The rest are suspects, which may
// repeat a stored point, and are looked up in the memtables and then in the files.
type applier struct {
	*Window
	version  *version
	pts      *sheet.Points
	outcomes []point.Outcome
	added    int64 // the points that were not there before
	learners learners
	reclaims int64 // Shared.reclaims, when it last looked
	refused  Closed
	novel    []placed

	// These are about the sheet in hand.
	numbers        [sheet.MaxPoints]uint32
	oldest, newest int64 // of its times from the floor on
	marks          meters.Marks

	// These are about the shape in hand.
	packed packed
	picked struct {
		numbers, partitions [sheet.MaxPoints]uint32
		times               [sheet.MaxPoints]int64
	}

	suspects []placed                 // the points that may have come before
	probes   [run.MaxProbes]run.Probe // for each of them
	filed    [run.MaxProbes]*run.Probe
	sought   []sought
	stored   row // of the suspect in hand
	offered  point.Sparse
	single   word.Packer
	searcher searcher
	wanted   []run.Want // for each sought suspect
}

// placed is a point of the batch, with the number of its meter.
type placed struct {
	at    int
	meter uint32
}

// Closed selects points at or above the floor that are refused as if they lay below it: those stamped below Until for
// which Has returns true.
type Closed struct {
	Until int64
	Has   func(meter []byte, time int64) bool
}

// Refuse sets the Closed points for the calls of Apply that follow.
func (w *Window) Refuse(closed Closed) { w.applier.refused = closed }

// Apply takes the points in order, and sets each one's outcome: Stored, Repeat, Conflict or TooOld. A point may
// add fields to an earlier one; if it would change a value, all of it is refused. The outcomes depend only on
// the calls that follow the log. It returns how many points were not there before. After an error the window must be
// closed, and opened from a checkpoint, unless that is ErrUnread.
func (w *Window) Apply(pts *sheet.Points, outcomes []point.Outcome) (added int64, err error) {
	if !w.loaded.Load() {
		w.load()
	}
	a := &w.applier
	a.version, a.pts, a.outcomes = w.acquire(), pts, outcomes
	defer a.version.Release()
	a.heedReclaims()
	w.followCut(a.version.live())
	a.version.live().table.SaveMemory(w.cfg.Shared.scant(0))
	a.added, a.novel, a.sought = 0, a.novel[:0], a.sought[:0]
	clear(outcomes[:pts.Len()]) // to Stored
	for i := 0; i < len(pts.Sheets) && err == nil; i++ {
		err = a.applySheet(&pts.Sheets[i])
	}
	if err == nil && len(a.sought) > 0 {
		err = a.applySought()
	}
	live := a.version.live()
	w.count(live.table)
	w.noteFilled(live)
	return a.added, err
}

func (w *Window) yield() {
	if w.cfg.Yield != nil {
		w.cfg.Yield()
	}
}

// heedReclaims drops all that is recalled if something else has needed the memory since the last call.
func (a *applier) heedReclaims() {
	if reclaims := a.cfg.Shared.reclaims.Load(); reclaims != a.reclaims {
		a.reclaims = reclaims
		a.searcher.dropAll()
	}
}

// Novel yields the index and meter of the novel points of the Apply that has just returned. Every other point that was
// not too old has the same meter, partition and aligned Era as some point that Novel has yielded since Open.
func (w *Window) Novel() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for _, p := range w.applier.novel {
			if !yield(p.at, w.applier.idOf(p)) {
				return
			}
		}
	}
}

func (a *applier) idOf(p placed) []byte { return a.version.live().table.ID(p.meter) }

// applySheet stores the points that are certainly new, and then turns to the suspects. That changes no outcome, since only a
// suspect can repeat an earlier point.
func (a *applier) applySheet(s *sheet.Sheet) error {
	a.lock.Lock()
	defer a.lock.Unlock()
	m, numbers, times := a.version.live(), a.numbers[:s.To-s.From], a.pts.Times[s.From:s.To]
	fresh, err := a.number(s, m.table)
	if fresh == 0 || err != nil {
		return err
	}
	m.table.Note(numbers, times, a.pts.Partitions[s.From:s.To], &a.marks)
	for _, i := range a.marks.Novel {
		a.novel = append(a.novel, placed{s.From + int(i), numbers[i]})
	}
	if a.oldest < a.blindBelow {
		a.suspectUnseen(times)
	}
	a.suspects = a.suspects[:0]
	for _, i := range a.marks.Suspects {
		a.suspects, numbers[i] = append(a.suspects, placed{s.From + int(i), numbers[i]}), meters.None
	}
	for i := range s.Shapes {
		if err := a.applyShape(s, &s.Shapes[i], m); err != nil {
			return err
		}
	}
	if fresh -= len(a.suspects); fresh > 0 {
		a.added += int64(fresh)
		m.count(fresh, a.oldest, a.newest, times[len(m.times)%len(times)])
	}
	return a.applySuspects(s)
}

// number sets the numbers of a sheet's meters, and adds those that are new. It refuses the points that are below the floor, and
// returns how many others there are.
func (a *applier) number(s *sheet.Sheet, t *table) (taken int, err error) {
	theirs, times, floor := a.pts.Numbers[s.From:s.To], a.pts.Times[s.From:s.To], a.Floor()
	numbers, taken := a.numbers[:len(times)], len(times)
	known := t.translate(numbers, theirs, s.Identity)
	a.oldest, a.newest = s.Oldest, s.Newest
	for i := 0; a.oldest < max(floor, a.refused.Until) && i < len(times); i++ {
		if times[i] < floor || times[i] < a.refused.Until && a.refused.Has(a.pts.Meters(s).Meter(i), times[i]) {
			numbers[i], a.outcomes[s.From+i], taken = meters.None, point.TooOld, taken-1
		}
	}
	a.oldest = max(a.oldest, floor)
	if !known {
		ids := a.pts.Meters(s)
		t.naming.Lock()
		err = t.Resolve(ids, numbers)
		t.naming.Unlock()
		if err == nil {
			t.bind(numbers, theirs, s.Identity)
		}
	}
	return taken, err
}

// suspectUnseen marks the points below blindBelow as suspects, since the table may not know of stored points there.
func (a *applier) suspectUnseen(times []int64) {
	for i, time := range times {
		if a.numbers[i] != meters.None && time < a.blindBelow {
			a.marks.Suspects = append(a.marks.Suspects, uint8(i))
		}
	}
	slices.Sort(a.marks.Suspects)
	a.marks.Suspects = slices.Compact(a.marks.Suspects)
}

// applyShape stores the points of a shape, except those numbered meters.None.
func (a *applier) applyShape(s *sheet.Sheet, shape *sheet.Shape, m *memtable) error {
	p, times := &a.packed, a.pts.Times[s.From:s.To]
	p.numbers, p.partitions = a.numbers[:len(times)], a.pts.Partitions[s.From:s.To]
	if len(s.Shapes) > 1 {
		p.numbers, p.partitions = pick(a.picked.numbers[:], p.numbers, shape.Places), pick(a.picked.partitions[:], p.partitions, shape.Places)
		times = pick(a.picked.times[:], times, shape.Places)
	}
	l := a.learners.of(shape.Fields, shape.Whole)
	values := func(i int) *point.Sparse {
		shape.Row(&a.offered, i)
		return &a.offered
	}
	l.see(times, values, m.table.Len(), &a.cfg)
	p.frame = m.frameFor(l.layout, a.oldest, a.newest, a.Floor())
	p.Shape(m.frames[p.frame], s, shape, times)
	return m.add(p, func(i int) error {
		l.misfits++
		return m.putPlain(p.numbers[i], p.partitions[i], l.fields, times[i], values(i))
	})
}

func pick[T any](picked, all []T, places []uint8) []T {
	for i, place := range places {
		picked[i] = all[place]
	}
	return picked[:len(places)]
}

// put stores one point by itself.
func (a *applier) put(meter, partition uint32, time int64, values *point.Sparse) error {
	var whole point.FieldSet
	for field := range values.Fields.All() {
		if _, _, decimal := values.Values[field].Decimal(); !decimal {
			whole = whole.With(field)
		}
	}
	m, l := a.version.live(), a.learners.of(values.Fields, whole)
	l.see([]int64{time}, func(int) *point.Sparse { return values }, m.table.Len(), &a.cfg)
	frame := m.frameFor(l.layout, time, time, a.Floor())
	if !a.single.One(m.frames[frame], time, values) {
		l.misfits++
		return m.putPlain(meter, partition, l.fields, time, values)
	}
	return m.put(meter, partition, frame, a.single.Rows)
}
