package router

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// eagerCalls may be in flight before a router that sends at once lets parcels wait for an answer.
const eagerCalls = 8

// Calls off the beat cost all the group's stores further messages and syncs. So only a lane with fullLane points waits for no beat,
// or one with leastPressing that is short of credit.
const fullLane, leastPressing = 96 << 10, 4 << 10

// A lane gathers the parcels for a replica group that have passed the door, and sends them in each step.
type lane struct {
	router *Router
	// send makes one call, and returns an encoded batch.Answer.
	send func(timeout time.Duration, bundles [][]byte) ([]byte, error)
	// down is why the group is taken for dead, or nil. Parcels are then refused at once.
	down atomic.Pointer[failure]

	// credit is how many points may have passed the door and have no answer. admitted counts those, by class.
	credit   atomic.Int64
	admitted [classes]atomic.Int64
	// ramp bounds those that are backfill. Late points need none, since their leader makes them yield.
	ramp ramp
	// awaitedFrom is since when the lane has had calls and no answer. It is the highest time while it has no calls.
	awaitedFrom atomic.Int64
	// The door's lock guards these.
	demands  [classes]demand
	muteness muteness

	mu         sync.Mutex // taken before a request's
	parcels    []*parcel  // that wait to be sent
	points     int        // in those
	pace       int        // the beats from one call to the next, as the leader asks
	calls      []*call
	starting   bool // a task is about to make a call
	answeredAt time.Duration
}

func (r *Router) newLane(send func(time.Duration, [][]byte) ([]byte, error), forLate bool) *lane {
	l := &lane{router: r, send: send, pace: 1}
	l.credit.Store(int64(batch.FirstCredit(len(r.agent.View().Routers()))))
	l.ramp.points.Store(rampFoot)
	l.awaitedFrom.Store(math.MaxInt64)
	r.adding.Lock()
	defer r.adding.Unlock()
	r.lanes.Store(new(append(*r.lanes.Load(), l)))
	if !forLate {
		r.liveLanes.Add(1)
	}
	return l
}

// A lane is at ease while it uses less than this part of its credit.
const atEase = 0.5

// bears reports whether the lane can take points of a class within a part of its credit. They may overdraw that, so any size gets through.
// Live points never wait for backfill at the door. They do in the group, so backfill fills only two thirds of the credit.
func (l *lane) bears(c class, part float64) bool {
	limit, own := max(1, int64(part*float64(l.credit.Load()))), l.admitted[c].Load()
	switch {
	case l.down.Load() != nil:
		return true // and refuses them at once
	case c != backfill:
		return own < limit
	case float64(own) >= part*float64(l.ramp.points.Load()):
		return false
	}
	return own <= limit/floorShare || own+l.admitted[live].Load() < limit*2/3
}

// setCredit takes a leader's grant, which is meant for batch.CreditSpan in flight. Too few points to go off the beat also wait for
// the step, so the lane allows for that. It needs the lock.
func (l *lane) setCredit(granted int) {
	step := max(time.Duration(l.router.step.Load()), time.Duration(l.pace-1)*longStep)
	waiting := int64(granted) * int64(min(step, longStep)) / int64(batch.CreditSpan)
	l.credit.Store(int64(granted) + min(waiting, leastPressing))
}

// take charges a parcel to the credit.
func (l *lane) take(p *parcel) { l.admitted[p.class].Add(int64(len(p.lines))) }

func (l *lane) isSilent(now time.Duration) bool {
	return time.Duration(l.awaitedFrom.Load()) <= now-silence
}

// offer queues a parcel that has taken its credit, or refuses its chain.
func (l *lane) offer(p *parcel) {
	if failed := l.down.Load(); failed != nil {
		l.drop(p, failed).release()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parcels = append(l.parcels, p)
	l.points += len(p.lines)
	// Points that wait for the step would leave the group idle, if they hold much of a credit that is short.
	pressing := int64(l.points) >= max(leastPressing, l.credit.Load()/4) && !l.bears(p.class, atEase)
	eager := l.router.atOnce() && !l.starting && len(l.calls) < eagerCalls
	if l.points >= fullLane || pressing || eager && l.router.takeCall() {
		l.start()
	}
}

// drop refuses a parcel that has taken its credit, and returns the request, which the caller must release.
func (l *lane) drop(p *parcel, failed *failure) *request {
	l.admitted[p.class].Add(-int64(len(p.lines)))
	return p.fail(failed)
}

// waiting reports whether the lane has parcels to send in the beat with a number.
func (l *lane) waiting(beat int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.parcels) > 0 && beat%int64(l.pace) == 0
}

// release lets the lane send what it holds.
func (l *lane) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start()
}

// start begins a call, if there are parcels for one. It needs the lock.
func (l *lane) start() {
	if !l.starting && len(l.parcels) > 0 {
		l.starting = true
		l.router.rt.Go(l.dispatch)
	}
}

// sweep gives up on the parcels whose requests must be answered now, and on all if the group is taken for dead.
func (l *lane) sweep(now time.Duration) {
	var ended []*request
	var unsent []*parcel
	l.mu.Lock()
	l.ramp.age(now)
	down := l.down.Load()
	isOver := func(p *parcel) bool {
		return p.request != nil && (down != nil || p.request.deadline-now <= rpc.BeatLength)
	}
	for _, c := range l.calls {
		for _, p := range c.parcels {
			if isOver(p) {
				ended = append(ended, p.disown(noAnswer))
			}
		}
	}
	l.parcels, unsent = takeOut(l.parcels, unsent, isOver)
	for _, p := range unsent {
		l.points -= len(p.lines)
		ended = append(ended, l.drop(p, cmp.Or(down, stalled)))
	}
	l.mu.Unlock()
	for _, q := range ended {
		q.release()
	}
}
