package block

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Merge returns the rows of all the cursors in order of meter, then time, copying none. The cursors may
// interleave in any way. Rows of the same meter and time are all kept, in separate pieces, in the order of
// their cursors. Closing the result closes the cursors.
func Merge[T Piece](cursors ...point.Cursor[T]) point.Cursor[T] {
	if len(cursors) == 1 {
		return cursors[0]
	}
	return &merge[T]{shape: shapeOf[T](), cursors: cursors}
}

type merge[T Piece] struct {
	shape   shape[T]
	cursors []point.Cursor[T]
	heap    []*mergeHead[T] // nil until the first call of Next
	part    T
	err     error
}

// mergeHead is the rows of a cursor's current piece that have not been yielded.
type mergeHead[T Piece] struct {
	cursor int
	piece  *T
	meter  []byte
	times  []int64
	taken  int
}

func (h *mergeHead[T]) before(other *mergeHead[T]) bool {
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
	case m.heap == nil:
		m.begin()
	case len(m.heap) > 0:
		if top := m.heap[0]; top.taken == len(top.times) && !m.refill(top) {
			last := len(m.heap) - 1
			m.heap[0], m.heap = m.heap[last], m.heap[:last]
		}
		m.sink(0)
	}
	if m.err != nil || len(m.heap) == 0 {
		return nil, m.err
	}
	top := m.heap[0]
	from := top.taken
	if top.taken = m.clearRun(top); from == 0 && top.taken == len(top.times) {
		return top.piece, nil
	}
	m.shape.view(&m.part, top.piece, from, top.taken)
	return &m.part, nil
}

func (m *merge[T]) begin() {
	m.heap = make([]*mergeHead[T], 0, len(m.cursors))
	for i := 0; i < len(m.cursors) && m.err == nil; i++ {
		if head := (&mergeHead[T]{cursor: i}); m.refill(head) {
			m.heap = append(m.heap, head)
		}
	}
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
}

func (m *merge[T]) refill(head *mergeHead[T]) bool {
	if head.piece, m.err = m.cursors[head.cursor].Next(); head.piece == nil || m.err != nil {
		return false
	}
	h := m.shape.header(head.piece)
	head.meter, head.times, head.taken = h.meter, h.times, 0
	return true
}

// clearRun returns the end of the top's rows that come before those of every other cursor.
func (m *merge[T]) clearRun(top *mergeHead[T]) int {
	end := len(top.times)
	for _, rival := range m.heap[1:min(3, len(m.heap))] {
		if next := rival.times[rival.taken]; next <= top.times[end-1] && bytes.Equal(rival.meter, top.meter) {
			var tied bool
			if end, tied = slices.BinarySearch(top.times[:end], next); tied && top.cursor < rival.cursor {
				end++
			}
			end = max(end, top.taken+1)
		}
	}
	return end
}

func (m *merge[T]) sink(i int) {
	for heap := m.heap; 2*i+1 < len(heap); {
		child := 2*i + 1
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(heap[i]) {
			return
		}
		heap[i], heap[child], i = heap[child], heap[i], child
	}
}

// Close implements point.Cursor.
func (m *merge[T]) Close() {
	for _, cursor := range m.cursors {
		cursor.Close()
	}
}
