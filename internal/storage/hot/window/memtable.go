package window

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	// maxMemtableBytes is twice the size at which a window is crowded, however much memory there is.
	maxMemtableBytes = 4 << 30
	// Once a memtable has maxFrames frames, it adds only plain frames for fields 0 to n, of which few can exist.
	maxFrames = 256
	// timesEvery is how many points there are for each sampled time.
	timesEvery = 1 << 10
	// readGroup is how many meters are read at a time.
	readGroup = 128
)

// memtable holds the points applied since a checkpoint, each once. Window.lock guards it until it is frozen, and then it
// never changes.
type memtable struct {
	held.Count
	cells
	cfg      *Config
	table    *table
	frames   []word.Frame
	plain    map[point.FieldSet]int // the places of the plain frames
	busy     map[uint32]*series     // by meter number
	points   int
	rowWords int     // about those of all the points
	times    []int64 // a sample
	heap     int     // the bytes of the busy meters' rows
	size     int     // in bytes, as Shared counts it

	// These are scratch space for Apply.
	single, converted word.Packer
	values            point.Sparse

	oldest, last atomic.Int64  // of the times; may be read without the lock
	fields       atomic.Uint64 // those of all the frames; likewise
}

func newMemtable(cfg *Config, t *table) *memtable {
	m := &memtable{cfg: cfg, table: t, plain: map[point.FieldSet]int{}, busy: map[uint32]*series{}}
	m.lean, m.full = cfg.Shared.short(nearlyFull), func() bool {
		m.countBytes()
		return cfg.Shared.short(1)
	}
	m.oldest.Store(math.MaxInt64)
	m.last.Store(-1)
	t.Retain()
	m.Free = func() {
		m.words.Free()
		cfg.Shared.unflushed.Add(-int64(m.size))
		t.Release()
	}
	return m
}

// successor returns the memtable that follows m. With the same table, it gives each meter as much room as m has needed.
func (m *memtable) successor(t *table) *memtable {
	next := newMemtable(m.cfg, t)
	if t == m.table {
		next.follow(m.pages)
	}
	return next
}

func (m *memtable) overlaps(from, to int64) bool {
	return m.oldest.Load() < to && m.last.Load() >= from
}

// frameFor returns the place of a frame for some points that suit a layout. It may not cover those that are far older than the newest.
func (m *memtable) frameFor(l *word.Layout, oldest, newest, floor int64) int {
	oldest = max(oldest, newest-int64(m.cfg.LateWindow+m.cfg.Limits.LongestPeriod))
	for i, f := range slices.Backward(m.frames) {
		if f.Layout == l && f.Covers(oldest, newest) {
			return i
		}
	}
	if len(m.frames) >= maxFrames {
		return m.plainFrame(l.Fields)
	}
	base := min(oldest, max(floor, newest-int64(m.cfg.LateWindow)))
	return m.addFrame(word.Frame{Layout: l, Base: point.AlignDown(base, l.Unit)})
}

func (m *memtable) addFrame(f word.Frame) int {
	m.frames = append(m.frames, f)
	m.fields.Or(uint64(f.Fields))
	return len(m.frames) - 1
}

// plainFrame returns the place of a frame that suits every point with some fields.
func (m *memtable) plainFrame(fields point.FieldSet) int {
	if _, known := m.plain[fields]; !known && len(m.frames) >= maxFrames {
		fields = point.FirstFields(bits.Len64(uint64(fields)))
	}
	if _, known := m.plain[fields]; !known {
		m.plain[fields] = m.addFrame(word.Frame{Layout: word.Plain(fields)})
	}
	return m.plain[fields]
}

// packed is some points with their rows in one frame.
type packed struct {
	word.Packer
	frame      int
	numbers    []uint32 // meters.None leaves a point out
	partitions []uint32
}

// add stores the points that suit their frame, and calls misfit with the index of each other one. The memtable must not
// hold any of the points yet.
func (m *memtable) add(p *packed, misfit func(i int) error) (err error) {
	m.rowWords += len(p.Rows)
	var t targets
	if err := m.aim(&t, p.numbers, p.Words); err != nil {
		return err
	}
	for i, misfits := range p.Misfit {
		if misfits {
			t.rooms[i] = 0
		}
	}
	for i := t.append(p, 0); i < len(p.numbers) && err == nil; i = t.append(p, i+1) {
		switch {
		case p.numbers[i] == meters.None:
		case i < len(p.Misfit) && p.Misfit[i]:
			err = misfit(i)
		default:
			err = m.put(p.numbers[i], p.partitions[i], p.frame, p.Rows[i*p.Words:][:p.Words])
		}
	}
	return err
}

// put stores one point, which the memtable must not have.
func (m *memtable) put(meter, partition uint32, frame int, row []uint64) error {
	first, err := m.open(meter, len(row))
	if err != nil {
		return err
	}
	if first.busy() {
		m.heap += m.busy[meter].put(m, leaf{frame, partition, row})
		return nil
	}
	// A point that comes in parts joins the whole ones before it.
	if first.used() > 0 && first.frame() != frame && !m.frames[first.frame()].IsPlain() && m.convert(row, frame, first.frame()) {
		frame, row = first.frame(), m.converted.Rows
	}
	if err := m.insert(meter, keyOf(partition, frame), m.frames[frame], row); err != nil || !first.busy() {
		return err
	}
	s := new(series)
	for c := range m.cellsOf(meter) {
		for row := range slices.Chunk(c.rows(), m.frames[c.frame()].Words) {
			m.heap += s.put(m, leaf{c.frame(), c.partition(), row})
		}
	}
	m.busy[meter] = s
	first.setUsed(0) // so nothing is appended to it
	return nil
}

// putPlain is put for a point that does not suit its learner's layout. It is given the learner's fields, since a frame for each point's
// own would leave none for the layouts that are yet to be learnt.
func (m *memtable) putPlain(meter, partition uint32, fields point.FieldSet, time int64, values *point.Sparse) error {
	frame := m.plainFrame(fields)
	m.single.One(m.frames[frame], time, values)
	return m.put(meter, partition, frame, m.single.Rows)
}

// convert repacks a row from one frame to another, into m.converted, and reports whether the new frame can hold it.
func (m *memtable) convert(row []uint64, from, to int) bool {
	if m.frames[from].Fields&^m.frames[to].Fields != 0 {
		return false
	}
	m.values.Fields = 0
	m.frames[from].Join(&m.values, row)
	return m.converted.One(m.frames[to], m.frames[from].Time(row[0]), &m.values)
}

// count takes note of some points that have been stored, whose times lie from oldest to last. One of them is typical.
func (m *memtable) count(points int, oldest, last, typical int64) {
	if (m.points+timesEvery-1)/timesEvery != (m.points+points+timesEvery-1)/timesEvery {
		m.times = append(m.times, typical)
	}
	m.points += points
	if oldest < m.oldest.Load() {
		m.oldest.Store(oldest)
	}
	if last > m.last.Load() {
		m.last.Store(last)
	}
	m.countBytes()
}

func (m *memtable) countBytes() {
	if size := m.words.Bytes() + m.heap; size != m.size {
		m.cfg.Shared.unflushed.Add(int64(size - m.size))
		m.size = size
	}
}

// find adds to stored what the memtable has of a meter's point, and removes it from the memtable if remove is set. Only
// Apply may call it.
func (m *memtable) find(stored *row, meter uint32, time int64, remove bool) {
	take := func(frame int, partition uint32, rows []uint64) []uint64 {
		f := m.frames[frame]
		at := f.Search(rows, time)
		if at == len(rows) || f.Time(rows[at]) != time {
			return rows
		}
		stored.found, stored.partition = true, partition
		if f.Join(&stored.Sparse, rows[at:]); remove {
			return slices.Delete(rows, at, at+f.Words)
		}
		return rows
	}
	if m.isBusy(meter) {
		m.busy[meter].edit(m, time, take)
		return
	}
	for c := range m.cellsOf(meter) {
		if rows := take(c.frame(), c.partition(), c.rows()); len(rows) < c.used() {
			c.setUsed(len(rows))
		}
	}
}

// read adds the points of at most a readGroup of meters to a batch, and appends the places of those that are busy, whose points it leaves out.
func (m *memtable) read(dst *word.Batch, numbers []uint32, busy []int) []int {
	var firsts [readGroup]cell
	m.cache(&firsts, numbers)
	for i, meter := range numbers {
		if c := firsts[i]; c.only() {
			dst.Add(i, c.partition(), m.frames[c.frame()], c.rows())
			continue
		}
		if m.isBusy(meter) {
			busy = append(busy, i)
			continue
		}
		for c := range m.cellsOf(meter) {
			dst.Add(i, c.partition(), m.frames[c.frame()], c.rows())
		}
	}
	return busy
}

// collect does what run.Finder.Collect does.
func (m *memtable) collect(dst *word.Batch, meter uint32, sel *point.Selector) (until int64) {
	if m.isBusy(meter) {
		return m.busy[meter].collect(m, dst, sel)
	}
	for c := range m.cellsOf(meter) {
		dst.AddSelected(c.partition(), m.frames[c.frame()], c.rows(), sel)
	}
	return sel.To
}
