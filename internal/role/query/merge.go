package query

import (
	"bytes"
	"container/heap"
	"math"
	"slices"
)

// merger puts the groups' rows in order of meter, then time. No point is in two groups, but one step can be:
// a threshold may cut it, and its two sides may be in different tiers. The merger folds a summary and
// everything that overlaps it into one row, or into one for each combination of labels that they carry.
type merger struct {
	streams streamHeap
	steps   *steps
	fields  int
	// folded has the sums of the last fold that have yet to be yielded, in order. Their step begins at foldedAt.
	folded, room    []labelledSum
	foldedAt        int64
	zeros           *firstZeros // nil unless the query is for Parts
	part, out, last Rows
}

// labelledSum adds up those rows of a fold that carry the same labels.
type labelledSum struct {
	labels []byte
	sum    *tally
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
	a, b := &h[i].head, &h[j].head
	if order := bytes.Compare(a.meter, b.meter); order != 0 {
		return order < 0
	}
	return a.time < b.time || a.time == b.time && b.raw() && !a.raw()
}

func newMerger(streams []*stream, s *steps, fields int, zeros *firstZeros) *merger {
	m := &merger{streams: streams, steps: s, fields: fields, zeros: zeros}
	heap.Init(&m.streams)
	return m
}

// first returns the stream with the earliest unused row, which it has decoded, or nil at the end.
func (m *merger) first() (*stream, error) {
	top, err := m.least()
	if top != nil && top.in.rows == nil {
		err = top.decode()
	}
	if err != nil {
		return nil, err
	}
	return top, nil
}

// least is like first, but does not decode the stream's run.
func (m *merger) least() (*stream, error) {
	if len(m.streams) > 0 && m.streams[0].in.rows != nil {
		if top := m.streams[0]; top.in.at < len(top.in.rows.Times) {
			top.head.time = top.in.time()
		} else if err := top.nextRun(); err != nil {
			return nil, err
		}
		heap.Fix(&m.streams, 0)
	}
	for len(m.streams) > 0 && m.streams[0].between {
		switch some, err := m.streams[0].turnPage(); {
		case err != nil:
			return nil, err
		case some:
			heap.Fix(&m.streams, 0)
		default:
			heap.Pop(&m.streams)
		}
	}
	if len(m.streams) == 0 {
		return nil, nil
	}
	return m.streams[0], nil
}

func (m *merger) next() (*Rows, error) {
	if len(m.folded) > 0 {
		return m.nextFolded(), nil
	}
	top, err := m.first()
	if top == nil {
		return nil, err
	}
	from, to := top.in.at, max(top.in.at+1, top.in.rows.reach(top.in.at, m.runnerUpTime()))
	if !top.in.rows.Raw() && !m.endsMeter() {
		// The last of these may reach over the next stream's row, or be continued on the group's next page.
		to--
		if to == from {
			return m.fold(top)
		}
	}
	top.in.at = to
	return m.part.view(top.in.rows, from, to), nil
}

// runnerUpTime returns the earliest time at which another stream has the first one's meter, or math.MaxInt64.
func (m *merger) runnerUpTime() int64 {
	runnerUp := int64(math.MaxInt64)
	for _, s := range m.streams[1:min(3, len(m.streams))] {
		if bytes.Equal(s.head.meter, m.streams[0].head.meter) {
			runnerUp = min(runnerUp, s.head.time)
		}
	}
	return runnerUp
}

// endsMeter reports whether the first stream's run is known to be the last that any stream has of its meter.
func (m *merger) endsMeter() bool {
	var following run
	_, err := following.cut(m.streams[0].page.body)
	return err == nil && !bytes.Equal(following.meter, m.streams[0].head.meter) && m.runnerUpTime() == math.MaxInt64
}

// newest returns the newest row of the next meter. It does not copy a meter's only point.
func (m *merger) newest() (*Rows, error) {
	top, err := m.first()
	if top == nil {
		return nil, err
	}
	if top.head.kind == onePoint && m.endsMeter() {
		top.in.at++
		return top.in.rows, nil
	}
	for same := true; same; same = top != nil && bytes.Equal(top.head.meter, m.last.Meter) {
		var rows *Rows
		if rows, err = m.next(); err != nil {
			return nil, err
		}
		m.last.copyRow(rows, len(rows.Times)-1)
		top, err = m.first()
	}
	return &m.last, err
}

// fold adds up the summary that comes first and all that starts before its end.
func (m *merger) fold(top *stream) (_ *Rows, err error) {
	start, end := m.steps.span(top.in.time())
	m.out.copyRow(top.in.rows, top.in.at)
	top.in.at++
	firstGroup := top.group
	overlaps := func() bool { return top != nil && top.in.time() < end && bytes.Equal(top.in.rows.Meter, m.out.Meter) }
	top, err = m.first()
	if !overlaps() {
		return &m.out, err
	}
	m.folded, m.foldedAt = m.room[:0], start
	m.sumOf(m.out.Labels).add(&m.out, 0, 1)
	m.zeros.begin(start)
	m.zeros.add(firstGroup, &m.out, 0, 1)
	mixed := false
	for overlaps() {
		mixed = mixed || top.in.rows.Raw()
		m.zeros.add(top.group, top.in.rows, top.in.at, top.in.rows.reach(top.in.at, end))
		top.in.addBefore(end, m.sumOf(top.in.rows.Labels))
		top, err = m.first()
	}
	slices.SortFunc(m.folded, func(a, b labelledSum) int { return bytes.Compare(a.labels, b.labels) })
	m.nextFolded().mixed = mixed
	m.zeros.setExtremes(&m.out)
	return &m.out, err
}

// sumOf returns the tally of the present fold's rows that carry some labels.
func (m *merger) sumOf(labels []byte) *tally {
	i := slices.IndexFunc(m.folded, func(s labelledSum) bool { return bytes.Equal(s.labels, labels) })
	if i >= 0 {
		return m.folded[i].sum
	}
	if i = len(m.folded); i == len(m.room) {
		m.room = append(m.room, labelledSum{sum: newTally(m.fields)})
	}
	m.folded = m.room[:i+1]
	m.folded[i].labels = append(m.folded[i].labels[:0], labels...)
	return m.folded[i].sum
}

func (m *merger) nextFolded() *Rows {
	first := &m.folded[0]
	m.out.reset(m.out.Meter, m.fields)
	m.out.Labels, m.folded = append(m.out.Labels[:0], first.labels...), m.folded[1:]
	first.sum.moveTo(&m.out, m.foldedAt)
	return &m.out
}
