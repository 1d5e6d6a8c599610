package strip

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// tangledRows is about how many rows of overlapping strips are sorted at a time.
const tangledRows = 64 << 10

// Strips of fewer than shortStrip points cost the servers more than it costs to join them.
const shortStrip = 64

// Merge returns the parts' points within a selector's Keys and time, each once, in pieces of up to column.MaxRows. Rows of one meter and
// time make one point. Of two that give a field different values one is left out, and clash is told. The cursor holds a page of each
// part that has begun and not ended.
func Merge(parts []Part, sel point.Selector, clash func(meter []byte, time int64)) point.Cursor[block.Columns] {
	return newMerge(parts, sel, clash)
}

// MergeStrips visits the points that Merge would give for some ids, as strips. A strip is valid only during its visit. One that overlaps no
// other and is not short is passed on without being decoded.
func MergeStrips(parts []Part, keys point.KeyRange, clash func(meter []byte, time int64), visit func(*Strip) error) error {
	m := newMerge(parts, point.Selector{Keys: keys, From: math.MinInt64, To: math.MaxInt64}, clash)
	for {
		s, err := m.peek()
		if err != nil {
			return err
		}
		if s != nil && m.given == len(m.held.Times) && m.standsAlone(s) {
			err = cmp.Or(visit(s), m.advance())
		} else if points, failure := m.Next(); points != nil {
			err = visit(m.codec.encode(points, 0, len(points.Times)))
		} else {
			return failure
		}
		if err != nil {
			return err
		}
	}
}

// standsAlone reports whether the first part's strip is worth keeping as it is. The next strip of any other part is a child of it in the heap.
func (m *merge) standsAlone(s *Strip) bool {
	return s.Points() >= shortStrip && !slices.ContainsFunc(m.heads[1:min(3, len(m.heads))], func(next *head) bool {
		return next.First <= s.Last && bytes.Equal(next.Meter, s.Meter)
	})
}

func newMerge(parts []Part, sel point.Selector, clash func(meter []byte, time int64)) *merge {
	m := &merge{sel: sel, clash: clash}
	for i, part := range parts {
		part = slices.DeleteFunc(slices.Clone(part), func(p page) bool { return !p.touches(sel) })
		if len(part) > 0 {
			m.heads = append(m.heads, &head{Strip: Strip{Meter: []byte(part[0].Keys.Start), First: part[0].From}, number: i, pages: part})
		}
	}
	heap.Init(&m.heads)
	return m
}

type merge struct {
	sel   point.Selector
	clash func(meter []byte, time int64)
	heads heads

	// Of the held rows, those below the index ready are final, and those below given have been yielded.
	held         block.Columns
	given, ready int

	codec        Codec
	settler      settler
	decoded, out block.Columns
	spare        column.Points
}

// head is the next strip of a part. Before the part is first read it has no Chunk, and sorts no later than that strip will.
type head struct {
	Strip
	number       int
	pages        Part
	buffer, rest []byte
}

type heads []*head

func (h heads) Len() int      { return len(h) }
func (h heads) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)   { *h = append(*h, x.(*head)) }

func (h heads) Less(i, j int) bool {
	if order := bytes.Compare(h[i].Meter, h[j].Meter); order != 0 {
		return order < 0
	}
	return cmp.Or(cmp.Compare(h[i].First, h[j].First), h[i].number-h[j].number) < 0
}

func (h *heads) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// advance moves the first part on by one strip.
func (m *merge) advance() (err error) {
	h := m.heads[0]
	if len(h.rest) == 0 {
		if len(h.pages) == 0 {
			heap.Pop(&m.heads)
			return nil
		}
		if h.buffer, err = h.pages[0].read(h.buffer); err != nil {
			return err
		}
		h.rest, h.pages = h.buffer, h.pages[1:]
	}
	h.rest, err = h.Cut(h.rest)
	heap.Fix(&m.heads, 0)
	return err
}

// peek returns the next strip that may have a selected point, or nil.
func (m *merge) peek() (*Strip, error) {
	for len(m.heads) > 0 {
		if s := &m.heads[0].Strip; s.Chunk != nil && s.touches(&m.sel) {
			return s, nil
		}
		if err := m.advance(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// Next implements point.Cursor.
func (m *merge) Next() (*block.Columns, error) {
	for m.given == m.ready {
		if len(m.heads) == 0 && m.ready == len(m.held.Times) {
			return nil, nil
		}
		if err := m.refill(); err != nil {
			return nil, err
		}
	}
	from := m.given
	m.given = min(m.ready, from+column.MaxRows)
	m.out.Meter, m.out.Partition = m.held.Meter, m.held.Partition
	m.out.View(&m.held.Points, from, m.given)
	return &m.out, nil
}

// refill drops the rows that were yielded, and adds more strips of one meter and partition.
func (m *merge) refill() error {
	held, latest := &m.held, int64(math.MinInt64)
	if m.spare.Times = m.spare.Times[:0]; m.ready < len(held.Times) {
		m.spare.Extend(&held.Points, m.ready, len(held.Times))
		latest = held.Times[len(held.Times)-1]
	}
	held.Points, m.spare = m.spare, held.Points
	limit, finalBelow := max(tangledRows, 2*len(held.Times)), int64(math.MaxInt64)
	for {
		s, err := m.peek()
		if err != nil {
			return err
		}
		if s != nil && len(held.Times) == 0 {
			held.Meter, held.Partition = append(held.Meter[:0], s.Meter...), s.Partition
		}
		// The strips of two partitions share no time.
		if s == nil || s.Partition != held.Partition || !bytes.Equal(s.Meter, held.Meter) {
			break
		}
		if len(held.Times) >= limit || len(held.Times) >= column.MaxRows && s.First > latest {
			finalBelow = s.First
			break
		}
		if err := m.codec.Decode(s, &m.decoded); err != nil {
			return err
		}
		if from, to := Between(m.decoded.Times, m.sel.From, m.sel.To); from < to {
			held.Extend(&m.decoded.Points, from, to)
			latest = max(latest, m.decoded.Times[to-1])
		}
		if err := m.advance(); err != nil {
			return err
		}
	}
	m.settler.settle(&held.Points, func(_ int, time int64) { m.clash(held.Meter, time) })
	m.given = 0
	m.ready, _ = slices.BinarySearch(held.Times, finalBelow)
	return nil
}

// Close implements point.Cursor.
func (*merge) Close() {}
