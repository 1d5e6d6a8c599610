package router

import (
	"math"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/buffer"
)

const (
	// parcelLimit is the size at which a request starts another parcel for the same group.
	parcelLimit = 1 << 20
	// A parcel is small with fewer than smallParcel points.
	smallParcel = 48
	// A buffer allows for the rest of a request as if at least leastProgress of that had been read.
	leastProgress = 1.0 / 32
	// lineBytes is the memory of a line's number.
	lineBytes = 4
	// parcelOverhead is the memory of a parcel itself.
	parcelOverhead = 256
)

// A parcel is some of one request's points for one group. If there are more, they follow in next, which is
// sent only once this parcel has its answer: two lines for one point must be applied in their order.
type parcel struct {
	// A large parcel has its points as bundles of sheets once it is closed. A small one keeps its records, and shares sheets with others.
	records, bundles []byte
	buffer           *[]byte // that holds either
	lines            []uint32
	next             *parcel
	form             sheet.Form // of its sheets, once it is closed

	router  *Router
	request *request // nil once the request has given up on it
	readBy  *rules
	class   class
	place   place // in the lane's line
	size    int   // its bytes in memory
	weight  int   // the bytes of its records
}

var (
	parcels = sync.Pool{New: func() any { return new(parcel) }}
	buffers buffer.Pool
)

// add appends some records, and the numbers of their lines.
func (p *parcel) add(records []byte, lines ...uint32) {
	p.reserve(len(records), 1)
	p.records, p.lines = append(p.records, records...), append(p.lines, lines...)
}

// reserve makes room for bytes more of records. A new buffer is sized for the whole request, of which the fraction
// progress has been read.
func (p *parcel) reserve(bytes int, progress float64) {
	needed := len(p.records) + bytes
	if needed <= cap(p.records) {
		return
	}
	expected := int(float64(needed) / max(progress, leastProgress))
	larger := buffers.Get(max(needed, min(expected, parcelLimit)))
	p.records = (*larger)[:copy(*larger, p.records)]
	if p.buffer != nil {
		buffers.Put(p.buffer)
	}
	p.buffer = larger
}

// close ends the adding of points.
func (p *parcel) close(form sheet.Form) {
	p.form = form
	batch.Record(p.records).OpenParcel()
	if p.weight = len(p.records); len(p.lines) >= sheet.LargeParcel {
		p.pack()
	}
}

// seal makes a closed parcel a part of a request, and counts its memory.
func (p *parcel) seal(q *request, c class) {
	p.router, p.request, p.readBy, p.class = q.router, q, q.readBy, c
	p.size = len(*p.buffer) + lineBytes*cap(p.lines) + parcelOverhead
	p.router.points.used.Add(int64(p.size))
}

// pack replaces the records by bundles, while they are still in the processor's cache.
func (p *parcel) pack() {
	room := buffers.Get(len(p.records))
	defer buffers.Put(room)
	bundles := p.form.AppendCall((*room)[:0], p.records)
	buffers.Put(p.buffer)
	p.buffer = buffers.Get(len(bundles))
	p.records, p.bundles = nil, (*p.buffer)[:copy(*p.buffer, bundles)]
}

// disown refuses the parcel and the rest of its chain, and returns the request, which the caller must release.
// The parcel itself stays intact, since a call may still be reading it.
func (p *parcel) disown(failed *failure) *request {
	q := p.request
	q.refuse(failed, p.lines)
	for rest := p.next; rest != nil; {
		q.refuse(failed, rest.lines)
		rest = rest.recycle()
	}
	p.request, p.next = nil, nil
	return q
}

// fail is disown for a parcel that is in no call.
func (p *parcel) fail(failed *failure) *request {
	defer p.recycle()
	return p.disown(failed)
}

// recycle ends the life of a parcel, and returns the one that follows it.
func (p *parcel) recycle() *parcel {
	next := p.next
	if p.router != nil {
		p.router.points.used.Add(-int64(p.size))
	}
	buffers.Put(p.buffer)
	// Without this test, every parcel in the pool would in time keep the memory of the largest request.
	if cap(p.lines) <= 8*(len(p.lines)+smallParcel) {
		*p = parcel{lines: p.lines[:0]}
		parcels.Put(p)
	}
	return next
}

// A sorter gathers a request's points into one chain of parcels for each route.
type sorter struct {
	form   sheet.Form
	chains []chain
	places []int32 // by route: 1 plus the index of its chain, or 0 if it has none
}

type chain struct {
	route       route
	first, last *parcel
	newest      int64 // the highest timestamp in it
}

// open returns the parcel that takes the chain's next points.
func (c *chain) open(form sheet.Form) *parcel {
	if len(c.last.records) >= parcelLimit {
		c.last.close(form)
		c.last.next = parcels.Get().(*parcel)
		c.last = c.last.next
	}
	return c.last
}

// chainFor returns a route's chain, which is valid until the next call.
func (s *sorter) chainFor(to route) *chain {
	if int(to) >= len(s.places) || s.places[to] == 0 {
		s.begin(to)
	}
	return &s.chains[s.places[to]-1]
}

// take moves the points of a stage, and their line numbers, to the parcels of their routes. progress is the share of the request
// that has been read.
func (s *sorter) take(stage *batch.Stage, routes *[batch.StageLen]route, lines *[batch.StageLen]uint32, progress float64) {
	for i := s.takeUsual(stage, routes, lines, 0); i < stage.Len(); i = s.takeUsual(stage, routes, lines, i+1) {
		if routes[i] == nowhere {
			continue
		}
		c, record := s.chainFor(routes[i]), stage.At(i)
		into := c.open(s.form)
		if len(into.records)+len(record)+batch.ShortRecordLen > cap(into.records) {
			coming := 0
			for _, to := range routes[i:stage.Len()] {
				if to == c.route {
					coming++
				}
			}
			into.reserve(coming*len(record)+batch.ShortRecordLen, progress)
		}
		into.add(record, lines[i])
		c.newest = max(c.newest, record.Time())
	}
}

// takeUsual takes the points from a place on for as long as each is short and has a parcel with room. It returns where it stopped.
//
//go:noinline
func (s *sorter) takeUsual(stage *batch.Stage, routes *[batch.StageLen]route, lines *[batch.StageLen]uint32, i int) int {
	for ; i < stage.Len(); i++ {
		to := routes[uint8(i)]
		if uint(to) >= uint(len(s.places)) || s.places[to] == 0 {
			break
		}
		c := &s.chains[s.places[to]-1]
		into := c.last
		count := len(into.lines)
		if count >= cap(into.lines) || len(into.records) >= parcelLimit || !stage.AppendShort(&into.records, uint8(i)) {
			break
		}
		into.lines = into.lines[:count+1]
		into.lines[count], c.newest = lines[uint8(i)], max(c.newest, stage.Time(uint8(i)))
	}
	return i
}

func (s *sorter) begin(to route) {
	first := parcels.Get().(*parcel)
	s.chains = append(s.chains, chain{route: to, first: first, last: first, newest: math.MinInt64})
	s.places = append(s.places, make([]int32, max(0, int(to)+1-len(s.places)))...)
	s.places[to] = int32(len(s.chains))
}

// drain returns the chains, which are valid until the next choice, and leaves the sorter empty.
func (s *sorter) drain() []chain {
	chains := s.chains
	for _, c := range chains {
		s.places[c.route] = 0
	}
	s.chains = chains[:0]
	return chains
}
