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

// A lane has the parcels for a replica group that have passed the door. They wait in its line for credit, and then go together in the next step.
type lane struct {
	router *Router
	// send makes one call, and returns an encoded batch.Answer.
	send func(rules []byte, timeout time.Duration, bundles [][]byte) ([]byte, error)
	// down is why the group is taken for dead, or nil. Parcels are then refused at once.
	down atomic.Pointer[failure]

	// credit is how many points may have left the line and have no answer. charged counts those, and lined the points in the line.
	credit         atomic.Int64
	charged, lined [classes]atomic.Int64
	// ramp bounds those that are backfill. Late points need none, since their leader makes them yield.
	ramp ramp
	// awaitedFrom is since when the lane has had calls and no answer. It is the highest time while it has no calls.
	awaitedFrom atomic.Int64
	// The door's lock guards these.
	demands  [classes]demand
	muteness muteness

	mu         sync.Mutex // taken before a request's
	line       [classes][]*parcel
	parcels    []*parcel // that have credit, and wait to be sent
	points     int       // in those
	pace       int       // the beats from one call to the next, as the leader asks
	calls      []*call
	starting   bool // a task is about to make a call
	answeredAt time.Duration
	load       int // its leader's, as of then
	keptFor    int // the beats for which it stays in use if it is empty, or 0 if it is not in use
}

func (r *Router) newLane(send func([]byte, time.Duration, [][]byte) ([]byte, error), credit int) *lane {
	l := &lane{router: r, send: send, pace: 1}
	l.credit.Store(int64(credit))
	l.ramp.points.Store(rampFoot)
	l.awaitedFrom.Store(math.MaxInt64)
	return l
}

// setCredit takes a leader's grant, which is meant for batch.CreditSpan in flight. Too few points to go off the beat also wait for
// the step, so the lane allows for that. It needs the lock.
func (l *lane) setCredit(granted int) {
	waiting := int64(granted) * int64(min(l.step(), longStep)) / int64(batch.CreditSpan)
	l.credit.Store(int64(granted) + min(waiting, leastPressing))
}

// step returns the time from one of the lane's sendings to the next. It needs the lock.
func (l *lane) step() time.Duration {
	return max(time.Duration(l.router.step.Load()), time.Duration(l.pace-1)*longStep)
}

func (l *lane) isSilent(now time.Duration) bool {
	return time.Duration(l.awaitedFrom.Load()) <= now-silence
}

// gather charges a parcel to the credit, and has it go with the next call. It needs the lock.
func (l *lane) gather(p *parcel) {
	l.lined[p.class].Add(-int64(len(p.lines)))
	l.charged[p.class].Add(int64(len(p.lines)))
	l.parcels = append(l.parcels, p)
	l.points += len(p.lines)
	// Points that wait for the step would leave the group idle, if they hold much of a credit that is short.
	pressing := int64(l.points) >= max(leastPressing, l.credit.Load()/4) && !l.hasCredit(p.class, atEase)
	eager := l.router.atOnce() && !l.starting && len(l.calls) < eagerCalls
	if l.points >= fullLane || pressing || eager && l.router.takeCall() {
		l.start()
	}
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
		return p.request != nil && (down != nil || p.request.left(now) <= rpc.BeatLength)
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
		l.charged[p.class].Add(-int64(len(p.lines)))
	}
	unsent = l.leaveLine(unsent, isOver)
	for _, p := range unsent {
		ended = append(ended, p.fail(cmp.Or(down, stalled)))
	}
	l.advanceLine()
	l.fadeUse()
	l.mu.Unlock()
	for _, q := range ended {
		q.release()
	}
}
