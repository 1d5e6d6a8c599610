package router

import (
	"math"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// parcelLimit is the size at which a request starts another parcel for the same group.
const parcelLimit = 512 << 10

// A parcel is some of one request's points for one group. If there are more, they follow in next, which is
// sent only once this parcel has its answer: two lines for one point must be applied in their order.
type parcel struct {
	points batch.Encoder
	lines  []uint32
	next   *parcel

	request *Request
	chain   int           // its index in the request's chains
	queued  time.Duration // when it entered its lane
	probe   bool          // it goes to a group that has stopped answering
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// pointWeight is what a point counts for beside its bytes. A group's work follows points too, and points that
// are much alike take hardly any bytes.
const pointWeight = 4

// weight is the bytes that the parcel counts for in a lane.
func (p *parcel) weight() int { return len(p.points.Bytes()) + pointWeight*len(p.lines) }

// size is the memory that the parcel counts for.
func (p *parcel) size() int64 {
	const overhead = 768 // the parcel itself, and its encoder's columns
	return int64(p.weight() + overhead)
}

// release ends the life of a parcel that was sent, and returns the one that follows it.
func (p *parcel) release() *parcel {
	next := p.next
	p.request.router.parcelBytes.Add(-p.size())
	p.recycle()
	return next
}

// absorb moves the points of other, which has not been sent, to the end of p.
func (p *parcel) absorb(other *parcel) {
	p.points.Join(other.points.Bytes())
	p.lines = append(p.lines, other.lines...)
	other.recycle()
}

func (p *parcel) recycle() {
	// Without this test, every parcel in the pool would in time keep the memory of the largest request.
	if int64(cap(p.points.Bytes())) <= 8*p.size() {
		p.points.Reset()
		p.lines, p.next, p.request, p.probe = p.lines[:0], nil, nil, false
		parcels.Put(p)
	}
}

// A sorter gathers a request's points into one chain of parcels for each group.
type sorter struct {
	chains []chain
	places []int32 // by group: how many chains there are up to and including its own, or 0
}

type chain struct {
	group       timeline.GroupID
	first, last *parcel
	newest      int64 // the highest timestamp in it
}

func (s *sorter) add(to target, line uint32, meter []byte, time int64, values []point.Value) {
	if int(to.group) >= len(s.places) || s.places[to.group] == 0 {
		s.begin(to.group)
	}
	c := &s.chains[s.places[to.group]-1]
	if c.last.points.Size()+pointWeight*len(c.last.lines) >= parcelLimit {
		c.last.next = parcels.Get().(*parcel)
		c.last = c.last.next
	}
	c.last.points.Add(uint32(to.partition), meter, time, values)
	c.last.lines = append(c.last.lines, line)
	c.newest = max(c.newest, time)
}

func (s *sorter) begin(group timeline.GroupID) {
	first := parcels.Get().(*parcel)
	s.chains = append(s.chains, chain{group, first, first, math.MinInt64})
	s.places = append(s.places, make([]int32, max(0, int(group)+1-len(s.places)))...)
	s.places[group] = int32(len(s.chains))
}

// drain returns the chains, which are valid until the next add, and leaves the sorter empty.
func (s *sorter) drain() []chain {
	chains := s.chains
	for _, c := range chains {
		s.places[c.group] = 0
	}
	s.chains = chains[:0]
	return chains
}
