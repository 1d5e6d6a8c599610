package router

import (
	"math"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/batch"
	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/timeline"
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

// size is the memory that the parcel counts for.
func (p *parcel) size() int64 {
	const overhead = 768 // the parcel itself, and its encoder's room for one more row
	return int64(len(p.points.Bytes()) + 4*len(p.lines) + overhead)
}

// release ends the parcel's life, and returns the one that follows it.
func (p *parcel) release() *parcel {
	next, size := p.next, p.size()
	p.request.router.parcelBytes.Add(-size)
	// Otherwise every parcel in the pool would in time keep the memory of the largest request.
	if int64(cap(p.points.Bytes())) <= 8*size {
		p.points.Reset()
		p.lines, p.next, p.request, p.probe = p.lines[:0], nil, nil, false
		parcels.Put(p)
	}
	return next
}

// A sorter gathers a request's points into one chain of parcels for each group.
type sorter struct {
	chains []chain            // by group
	used   []timeline.GroupID // the groups that have a chain
}

type chain struct {
	first, last *parcel
	newest      int64 // the highest timestamp in it
}

func (s *sorter) add(to target, line uint32, meter []byte, time int64, values []point.Value) {
	if int(to.group) >= len(s.chains) {
		s.chains = append(s.chains, make([]chain, int(to.group)+1-len(s.chains))...)
	}
	c := &s.chains[to.group]
	if c.first == nil {
		first := parcels.Get().(*parcel)
		*c, s.used = chain{first, first, math.MinInt64}, append(s.used, to.group)
	} else if len(c.last.points.Bytes()) >= parcelLimit {
		c.last.next = parcels.Get().(*parcel)
		c.last = c.last.next
	}
	c.last.points.Add(uint32(to.partition), meter, time, values)
	c.last.lines = append(c.last.lines, line)
	c.newest = max(c.newest, time)
}

// drain hands over each chain, and leaves the sorter empty.
func (s *sorter) drain(take func(timeline.GroupID, chain)) {
	for _, group := range s.used {
		take(group, s.chains[group])
		s.chains[group] = chain{}
	}
	s.used = s.used[:0]
}
