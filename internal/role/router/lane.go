package router

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// eagerCalls may be in flight before a router that sends at once lets parcels wait for an answer.
const eagerCalls = 8

// A lane with fullLane points waits for no beat. Calls off the beat cost all the group's stores further messages and syncs.
const fullLane = 96 << 10

// When a lane refuses.
const (
	// refuseAfter is how long live points wait for credit from a group that answers.
	refuseAfter = 900 * time.Millisecond
	// A group that has not answered for this long is silent. It is probably choosing a leader, and its points wait for that.
	silence = 500 * time.Millisecond
	// lastChance is the least time before a request's deadline at which its points are still sent.
	lastChance   = 200 * time.Millisecond
	maxLaneBytes = 80 << 20
	// usedFor is how long after its last live point a lane counts towards the router's room.
	usedFor = time.Second
)

var (
	laneFull = &failure{point.Overloaded, "points for these replicas arrive faster than they are stored"}
	stalled  = &failure{point.Unavailable, "the replicas were too slow with earlier points for this one to be sent"}
)

// A lane holds the parcels for a replica group, and sends them as its
// credit allows. Only the router's task makes it refuse, once in each beat.
type lane struct {
	router *Router
	// send makes one call, and returns an encoded batch.Answer.
	send func(timeout time.Duration, bundles [][]byte) ([]byte, error)
	kind laneKind
	// down is why the group is taken for dead, or nil. Parcels are then refused at once.
	down atomic.Pointer[failure]
	// freshUntil is usedFor after the lane last got points that were no older than lateAge.
	freshUntil atomic.Int64

	mu             sync.Mutex // taken before a request's
	live, backfill queue
	credit         int // the points that may be in flight
	pace           int // the beats from one call to the next, as the leader asks
	allowance      allowance
	arrears        arrears
	outflow        outflow
	calls          []*call
	starting       bool // a task is about to make a call
	overdue        bool // parcels have been left for lack of credit, and go as soon as there is some
	behind         bool // the lane is counted in Router.behind
	usedAt         time.Duration
	answeredAt     time.Duration
	resumedAt      time.Duration // the first answer after the last silence
}

// A laneKind says what a lane carries: a group's live points, or its late ones.
type laneKind uint8

const (
	liveLane laneKind = iota
	lateLane
)

// A queue is the parcels of one priority that wait to be sent.
type queue struct {
	parcels []*parcel
	points  int // in the parcels
	flight  int // points that have left it, and have no answer
}

func (r *Router) newLane(send func(time.Duration, [][]byte) ([]byte, error), kind laneKind) *lane {
	l := &lane{router: r, send: send, kind: kind, credit: batch.LeastCredit, pace: 1, usedAt: r.rt.Elapsed() - usedFor}
	l.arrears.notedAt = r.rt.Elapsed()
	r.adding.Lock()
	defer r.adding.Unlock()
	r.lanes.Store(new(append(*r.lanes.Load(), l)))
	if kind != lateLane {
		r.liveLanes.Add(1)
	}
	return l
}

// offer queues a parcel, or refuses its chain.
func (l *lane) offer(p *parcel, now time.Duration) {
	p.request.classify(p)
	failed := l.down.Load()
	if failed == nil && p.backfill && l.router.parcelBytes.Load() > maxParcelBytes/2 {
		failed = laneFull
	}
	if failed != nil {
		p.fail(failed).release()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.backfill
	if !p.backfill {
		q, l.usedAt = &l.live, now
	}
	p.queued, q.parcels, q.points = now, append(q.parcels, p), q.points+len(p.lines)
	eager := l.router.atOnce() && !l.starting && len(l.calls) < eagerCalls
	if q.points >= fullLane || eager && l.router.takeCall() {
		l.start()
	}
	l.countBehind()
}

// waiting reports whether the lane has parcels to send in the beat with a number.
func (l *lane) waiting(beat int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.live.points+l.backfill.points > 0 && beat%int64(l.pace) == 0
}

// release lets the lane send what it holds.
func (l *lane) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.start()
	l.countBehind()
}

// start begins a call, if there is credit for one. Like next, countBehind and judge, it needs the lock.
func (l *lane) start() {
	switch {
	case l.starting:
	case l.next() != nil:
		l.starting = true
		l.router.rt.Go(l.dispatch)
	default:
		l.overdue = l.live.points+l.backfill.points > 0
	}
}

// next returns the queue whose first parcel may be sent, or nil. A parcel may overdraw the credit, so any size gets through.
func (l *lane) next() *queue {
	switch {
	case l.live.flight+l.backfill.flight >= l.credit:
		return nil
	case len(l.live.parcels) > 0:
		return &l.live
	case len(l.backfill.parcels) > 0 && l.backfill.flight <= l.backfillLimit():
		return &l.backfill
	}
	return nil
}

// countBehind updates Router.behind. A lane is behind if it lacks credit, and its waiting live points exceed half of
// its credit.
func (l *lane) countBehind() {
	switch behind := l.overdue && 2*l.live.points > l.credit; {
	case behind && !l.behind:
		l.behind = true
		l.router.behind.Add(1)
	case !behind && l.behind:
		l.behind = false
		l.router.behind.Add(-1)
	}
}

// sweep refuses the parcels that have waited too long or do not fit, and reports whether the
// lane is in use.
func (l *lane) sweep(now time.Duration) (used bool) {
	var ended []*request
	l.mu.Lock()
	for _, c := range l.calls {
		for _, p := range c.parcels {
			if p.request != nil && (p.request.deadline-now <= rpc.BeatLength || l.down.Load() != nil) {
				ended = append(ended, p.disown(noAnswer))
			}
		}
	}
	l.arrears.note(l.overdue && l.backfill.points > 0, now)
	room := maxLaneBytes
	for _, q := range []*queue{&l.live, &l.backfill} {
		if l.overdue || q.points > l.credit {
			q.share()
		}
		q.parcels = slices.DeleteFunc(q.parcels, func(p *parcel) bool {
			failed := l.judge(p, now, room)
			if failed == nil {
				room -= p.size
				return false
			}
			q.points -= len(p.lines)
			ended = append(ended, p.fail(failed))
			return true
		})
	}
	l.countBehind()
	used = now-l.usedAt < usedFor || l.behind
	l.mu.Unlock()
	for _, q := range ended {
		q.release()
	}
	return used
}

// judge returns why a queued parcel is refused, or nil if it may wait on.
func (l *lane) judge(p *parcel, now time.Duration, room int) *failure {
	switch down := l.down.Load(); {
	case down != nil:
		return down
	case room < 0 || l.overdue && now-l.answeredAt < silence && l.tooLong(p, now):
		return laneFull
	case l.overdue && p.request.deadline-now < lastChance || p.request.deadline-now <= rpc.BeatLength:
		return stalled
	}
	return nil
}

// tooLong reports whether a parcel should wait no longer for credit. Backfill waits for as long as its request may, since
// it comes again when it is refused, and has then to be received and parsed again.
func (l *lane) tooLong(p *parcel, now time.Duration) bool {
	if p.backfill {
		return p.request.deadline-now < refuseAfter
	}
	return now-max(p.queued, l.resumedAt) > refuseAfter
}

// share sorts the queue so that senders share the credit fairly. A parcel's rank is the number of points that its
// sender has queued up to and including it, so the sender with the most is refused first. Backfill keeps its order of
// arrival unless it is small or modest, so that all lanes serve the same requests.
func (q *queue) share() {
	asked := map[uint64]int{}
	for _, p := range q.parcels {
		asked[p.request.sender] += len(p.lines)
		p.rank = asked[p.request.sender]
		if p.backfill && p.modest {
			p.rank -= len(p.lines)
		} else if p.backfill {
			p.rank -= max(0, len(p.lines)-smallParcel)
		}
	}
	slices.SortStableFunc(q.parcels, func(a, b *parcel) int { return cmp.Compare(a.rank, b.rank) })
}
