package router

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

const (
	// parcelLimit is the size at which a request starts another parcel for the same group.
	parcelLimit = 512 << 10
	// A parcel of fewer than smallParcel points shares a segment with others.
	smallParcel = 48
	// pointWeight is what a point counts for beside its bytes. A group's work follows points too, and points that
	// are much alike take hardly any bytes.
	pointWeight = 4
	// parcelOverhead is the memory of a parcel itself, and of its encoder's columns.
	parcelOverhead = 768
)

// A parcel is some of one request's points for one group. If there are more, they follow in next, which is
// sent only once this parcel has its answer: two lines for one point must be applied in their order.
type parcel struct {
	points batch.Encoder
	lines  []uint32
	next   *parcel

	router   *Router
	request  *request // nil once the request has given up on it
	backfill bool
	modest   bool          // its request's backfill is much smaller than that which waited when it came
	weight   int           // the bytes that it counts for in a call
	size     int           // and in memory
	queued   time.Duration // when it entered its lane
	rank     int           // its place in a lane that is short of credit
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

func (p *parcel) small() bool { return len(p.lines) < smallParcel }

// seal ends the adding of points.
func (p *parcel) seal(q *request, backfill bool) {
	if !p.small() {
		p.points.Bytes()
	}
	p.router, p.request, p.backfill, p.modest = q.router, q, backfill, false
	p.weight = p.points.Size() + pointWeight*len(p.lines)
	p.size = p.weight + parcelOverhead
	p.router.parcelBytes.Add(int64(p.size))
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

// absorb moves the points of other, which is not sealed, to the end of p.
func (p *parcel) absorb(other *parcel) {
	p.points.Join(&other.points)
	p.lines = append(p.lines, other.lines...)
	other.recycle()
}

// recycle ends the life of a parcel, and returns the one that follows it.
func (p *parcel) recycle() *parcel {
	next := p.next
	if p.router != nil {
		p.router.parcelBytes.Add(-int64(p.size))
	}
	// Without this test, every parcel in the pool would in time keep the memory of the largest request.
	if cap(p.lines) <= 8*(len(p.lines)+smallParcel) {
		p.points.Reset()
		p.lines, p.next, p.router, p.request = p.lines[:0], nil, nil, nil
		parcels.Put(p)
	}
	return next
}

// A sorter gathers a request's points into one chain of parcels for each route.
type sorter struct {
	chains []chain
	places []int32 // by route: how many chains there are up to and including its own, or 0
	// before links each chosen point of a stage to the one before it in its chain.
	before [stageSize]uint16
}

type chain struct {
	route       route
	first, last *parcel
	newest      int64 // the highest timestamp in it
	// The last of its chosen points, and how many there are.
	chosen, count uint16
}

// choose gives a point of a stage to a route. The points must be chosen in their order.
func (s *sorter) choose(to route, place int, time int64) {
	if int(to) >= len(s.places) || s.places[to] == 0 {
		s.begin(to)
	}
	c := &s.chains[s.places[to]-1]
	s.before[place], c.chosen, c.count, c.newest = c.chosen, uint16(place), c.count+1, max(c.newest, time)
}

// take moves the chosen points of a stage, and their line numbers, to the parcels.
func (s *sorter) take(stage *batch.Points, lines []uint32) {
	var buffer [stageSize]uint16
	for i := range s.chains {
		c := &s.chains[i]
		if c.count == 0 {
			continue
		}
		if c.last.points.Size()+pointWeight*len(c.last.lines) >= parcelLimit {
			c.last.next = parcels.Get().(*parcel)
			c.last = c.last.next
		}
		places, first := buffer[:c.count], len(c.last.lines)
		c.last.lines = slices.Grow(c.last.lines, len(places))[:first+len(places)]
		for at, place, taken := len(places)-1, c.chosen, c.last.lines[first:]; at >= 0; at, place = at-1, s.before[place] {
			places[at], taken[at] = place, lines[place]
		}
		c.last.points.Pick(stage, places)
		c.count = 0
	}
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
