package block

import (
	"bytes"
	"cmp"
	"slices"

	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Merge returns the rows of all the cursors in order of meter, then time, copying none. The cursors may
// interleave in any way. Rows of the same meter and time are all kept, in separate pieces, in the order of
// their cursors. Closing the result closes the cursors.
func Merge[T Piece](cursors ...point.Cursor[T]) point.Cursor[T] { return merged(inTurn, cursors) }

// MergeAtOnce is Merge, but reads the first piece of up to width cursors at once, so that they share one wait.
func MergeAtOnce[T Piece](rt sched.Runtime, width int, cursors ...point.Cursor[T]) point.Cursor[T] {
	return merged(func(reads int, read func(int) error) error { return sched.Parallel(rt, reads, width, read) }, cursors)
}

func merged[T Piece](run func(int, func(int) error) error, cursors []point.Cursor[T]) point.Cursor[T] {
	if len(cursors) == 1 {
		return cursors[0]
	}
	return &merge[T]{shape: shapeOf[T](), cursors: cursors, run: run}
}

type merge[T Piece] struct {
	shape   shape[T]
	cursors []point.Cursor[T]
	// queue has the heads in order, and is nil until the first call of Next. It moves along the room, which is twice as long.
	queue, room []*mergeHead[T]
	run         func(reads int, read func(i int) error) error
	part        T
	err         error
}

// mergeHead is the rows of a cursor's current piece that have not been yielded.
type mergeHead[T Piece] struct {
	cursor int
	piece  *T
	meter  []byte
	lead   uint64 // the meter's point.LeadKey
	times  []int64
	taken  int
}

func (h *mergeHead[T]) before(other *mergeHead[T]) bool {
	if h.lead != other.lead {
		return h.lead < other.lead
	}
	if order := bytes.Compare(h.meter, other.meter); order != 0 {
		return order < 0
	}
	a, b := h.times[h.taken], other.times[other.taken]
	return a < b || a == b && h.cursor < other.cursor
}

// Next implements point.Cursor.
func (m *merge[T]) Next() (*T, error) {
	switch {
	case m.err != nil:
	case m.queue == nil:
		m.begin()
	case len(m.queue) > 0:
		top := m.queue[0]
		if top.taken == len(top.times) {
			m.err = m.refill(top)
		}
		if top.piece == nil {
			m.queue = m.queue[1:]
		} else {
			m.requeue(top)
		}
	}
	if m.err != nil || len(m.queue) == 0 {
		return nil, m.err
	}
	top := m.queue[0]
	from := top.taken
	top.taken = m.clearRun(top)
	if from == 0 && top.taken == len(top.times) {
		return top.piece, nil
	}
	m.shape.view(&m.part, top.piece, from, top.taken)
	return &m.part, nil
}

// requeue moves the first head to its place. Files mostly have the same meters over different times, so that is mostly the last,
// which a heap would be slowest to find.
func (m *merge[T]) requeue(top *mergeHead[T]) {
	rest := m.queue[1:]
	switch {
	case len(rest) == 0:
	case rest[len(rest)-1].before(top):
		if m.queue = rest; len(rest) == cap(rest) {
			m.queue = m.room[:copy(m.room, rest)]
		}
		m.queue = append(m.queue, top)
	case rest[0].before(top):
		place := sort.Search(len(rest)-1, func(i int) bool { return top.before(rest[i]) })
		m.queue[copy(m.queue, rest[:place])] = top
	}
}

// A Prefetcher is a cursor that can begin its first reads without waiting for them. A merge has all its cursors do so, and they
// then share one wait for the disk.
type Prefetcher interface {
	// Prefetch may be called any number of times before the first Next. It reports whether another call would begin further reads.
	Prefetch() (again bool)
}

// Prefetch implements Prefetcher.
func (m *merge[T]) Prefetch() (again bool) {
	for _, cursor := range m.cursors {
		if early, ok := cursor.(Prefetcher); ok && early.Prefetch() {
			again = true
		}
	}
	return again
}

func (m *merge[T]) begin() {
	for again := true; again; {
		again = m.Prefetch()
	}
	heads, errs := make([]mergeHead[T], len(m.cursors)), make([]error, len(m.cursors))
	// One error is enough, since they mostly have one cause.
	if m.run(len(heads), func(i int) error {
		heads[i].cursor = i
		errs[i] = m.refill(&heads[i])
		return errs[i]
	}) != nil {
		m.err = cmp.Or(errs...)
	}
	m.room = make([]*mergeHead[T], 2*len(heads))
	m.queue = m.room[:0]
	for i := range heads {
		if heads[i].piece != nil {
			m.queue = append(m.queue, &heads[i])
		}
	}
	sort.Slice(m.queue, func(i, j int) bool { return m.queue[i].before(m.queue[j]) })
}

// refill leaves the head without a piece at the end of its cursor, and after an error.
func (m *merge[T]) refill(head *mergeHead[T]) error {
	piece, err := m.cursors[head.cursor].Next()
	head.piece = nil
	if piece != nil && err == nil {
		head.piece, head.taken = piece, 0
		head.meter, _, head.times = m.shape.header(piece)
		head.lead = point.LeadKey(head.meter)
	}
	return err
}

// clearRun returns the end of the top's rows that come before those of every other cursor.
func (m *merge[T]) clearRun(top *mergeHead[T]) int {
	end := len(top.times)
	if len(m.queue) == 1 {
		return end
	}
	runnerUp := m.queue[1]
	next := runnerUp.times[runnerUp.taken]
	if next > top.times[end-1] || !bytes.Equal(runnerUp.meter, top.meter) {
		return end
	}
	end, tied := slices.BinarySearch(top.times, next)
	if tied && top.cursor < runnerUp.cursor {
		end++
	}
	return max(end, top.taken+1)
}

// Close implements point.Cursor.
func (m *merge[T]) Close() {
	for _, cursor := range m.cursors {
		cursor.Close()
	}
}
