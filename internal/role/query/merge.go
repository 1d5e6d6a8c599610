package query

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
)

// merger puts the groups' rows in order of meter, then time. No point is in two groups, but one step can be:
// a threshold may cut it, and its two sides may be in different tiers. The merger folds a summary and
// everything that overlaps it into one row.
type merger struct {
	streams   streamHeap
	steps     *steps
	sum       *tally
	zeros     *firstZeros // nil unless the query is for Parts
	part, out Rows
}

// streamHeap orders streams by their first unused row. A summary comes before a point at its start.
type streamHeap []*stream

func (h streamHeap) Len() int      { return len(h) }
func (h streamHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *streamHeap) Push(s any)   { *h = append(*h, s.(*stream)) }

func (h *streamHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h streamHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(bytes.Compare(a.rows.Meter, b.rows.Meter), cmp.Compare(a.time(), b.time()),
		len(a.rows.Values)-len(b.rows.Values)) < 0
}

func merge(streams []*stream, s *steps, fields int, zeros *firstZeros) cursor {
	m := &merger{streams: make(streamHeap, 0, len(streams)), steps: s, sum: newTally(fields), zeros: zeros}
	return func() (*Rows, error) {
		for ; len(streams) > 0; streams = streams[1:] {
			if s := streams[0]; s.more() {
				heap.Push(&m.streams, s)
			} else if s.err != nil {
				return nil, s.err
			}
		}
		return m.next()
	}
}

// first returns the stream with the earliest unused row, or nil at the end.
func (m *merger) first() (*stream, error) {
	if len(m.streams) == 0 {
		return nil, nil
	}
	switch top := m.streams[0]; {
	case top.more():
		heap.Fix(&m.streams, 0)
	case top.err != nil:
		return nil, top.err
	default:
		heap.Pop(&m.streams)
	}
	if len(m.streams) == 0 {
		return nil, nil
	}
	return m.streams[0], nil
}

func (m *merger) next() (*Rows, error) {
	top, err := m.first()
	if top == nil {
		return nil, err
	}
	rival := int64(math.MaxInt64)
	for _, s := range m.streams[1:min(3, len(m.streams))] {
		if bytes.Equal(s.rows.Meter, top.rows.Meter) {
			rival = min(rival, s.time())
		}
	}
	from, to := top.at, max(top.at+1, top.rows.reach(top.at, rival))
	if !top.rows.Raw() {
		// The last of these may reach over the rival's row, or be continued on the group's next page.
		to--
		if to == from {
			return m.fold(top)
		}
	}
	top.at = to
	return m.part.view(top.rows, from, to), nil
}

// fold adds up the summary that comes first and all that starts before its end.
func (m *merger) fold(top *stream) (_ *Rows, err error) {
	start, end := m.steps.span(top.time())
	m.out.copyRow(top.rows, top.at)
	top.at++
	firstGroup := top.group
	overlaps := func() bool { return top != nil && top.time() < end && bytes.Equal(top.rows.Meter, m.out.Meter) }
	top, err = m.first()
	if !overlaps() {
		return &m.out, err
	}
	m.sum.add(&m.out, 0, 1)
	m.zeros.begin(start)
	m.zeros.add(firstGroup, &m.out, 0, 1)
	m.out.reset(m.out.Meter, len(m.sum.Fields))
	for overlaps() {
		m.out.mixed = m.out.mixed || top.rows.Raw()
		m.zeros.add(top.group, top.rows, top.at, top.rows.reach(top.at, end))
		top.addBefore(end, m.sum)
		top, err = m.first()
	}
	m.sum.moveTo(&m.out, start)
	m.zeros.setExtremes(&m.out)
	return &m.out, err
}
