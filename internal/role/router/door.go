package router

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A sender repeats its whole batch if any part is refused. If each full group chose for itself, they would all work on different
// requests, and few would be stored whole. So a request takes its places in all its lanes at one moment, or waits at the door.
// What has passed the door is never refused for overload.
//
// But one group's trouble must hold up no other. So points for groups that are at ease go ahead, and the others wait neither for a
// group that is silent, nor for a few that are always full. See journal/door.md.

const (
	// From its arrival, a write waits to be parsed for queuedFor, and at the door for heldFor. Once a part of it has gone ahead, a refusal
	// would waste that work, so the rest waits for restHeldFor. That leaves time to store it within 2 s.
	queuedFor, heldFor, restHeldFor = 850 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond
	// A group that has left its calls unanswered for silence is probably choosing a leader. Waits for it do not count, but a write is
	// parsed within longestQueued, and its points are sent at least lastChance before its deadline.
	silence, longestQueued, lastChance = 500 * time.Millisecond, 3 * time.Second, 200 * time.Millisecond
)

var (
	groupFull = &failure{point.Overloaded, "points for these replicas arrive faster than they are stored"}
	stalled   = &failure{point.Unavailable, "the replicas were too slow with earlier points for this one to be sent"}
)

// door admits parsed requests as the groups' credit allows.
type door struct {
	router *Router
	full   [classes]atomic.Int64 // the lengths of wanted
	dead   atomic.Int64          // how many serving groups were taken for dead at the last look

	mu       sync.Mutex
	held     []*waiter        // by place
	wanted   [classes][]*lane // those that they wait for
	laggards [classes]int     // how many lanes lag
	refused  refusedParts
	// While storesAreFull, work on a request that is then refused would be taken from others. So requests wait whole.
	storesAreFull bool
	looking       bool // a task is about to look through them
}

// A posting is a sealed chain, and the lane that it is for.
type posting struct {
	to    *lane
	first *parcel
}

// A waiter is those of a request's postings that have not passed the door.
type waiter struct {
	postings []posting
	place    place
	since    time.Duration // when its wait began to count
	deadline time.Duration // the request's
	splitAt  time.Duration // when its first postings went ahead, if split is set
	split    bool
	// repeat says that a part of it was refused before, when the rest was stored. Nothing is gained by sending that ahead again.
	repeat bool
}

// mostFull reports whether requests of a class wait for most of the groups that are not taken for dead.
func (d *door) mostFull(c class) bool {
	full := d.full[c].Load()
	return full > 0 && 2*full > int64(len(d.router.layout.Load().serving))-d.dead.Load()
}

// pressed reports whether any request waits for credit.
func (d *door) pressed() bool {
	return d.full[live].Load()+d.full[backfill].Load()+d.full[late].Load() > 0
}

// enter admits what it can of a request, and holds the rest. It appends the admitted postings to passed, for the caller to send.
func (d *door) enter(w waiter, passed []posting, now time.Duration) []posting {
	d.mu.Lock()
	defer d.mu.Unlock()
	w.repeat = d.refused.includeAny(w.postings, now)
	if passed = d.try(&w, passed, now); len(w.postings) > 0 {
		kept := w
		kept.postings = slices.Clone(w.postings)
		i, _ := slices.BinarySearchFunc(d.held, w.place.at+1, func(other *waiter, at time.Duration) int { return cmp.Compare(other.place.at, at) })
		d.held = slices.Insert(d.held, i, &kept)
		d.countFull()
	}
	return passed
}

// try moves the postings that may go from a waiter to passed, and keeps their places in the lanes.
func (d *door) try(w *waiter, passed []posting, now time.Duration) []posting {
	var blocked [companies]bool
	linesOpen := w.linesOpen()
	for _, p := range w.postings {
		if !d.finds(w, p, linesOpen, now) {
			blocked[d.companyOf(p, now)] = true
		}
	}
	staysWhole := (w.repeat || d.storesAreFull) && (blocked[usual] || blocked[laggard])
	before := len(passed)
	w.postings, passed = takeOut(w.postings, passed, func(p posting) bool {
		if blocked == [companies]bool{} || staysWhole {
			return !staysWhole
		}
		if company := d.companyOf(p, now); blocked[company] && company != silent {
			return p.to.bears(p.first.class, atEase)
		}
		return d.finds(w, p, linesOpen, now)
	})
	if len(passed) > before && !w.split {
		w.split, w.splitAt = true, now
	}
	for _, p := range passed[before:] {
		p.to.reserve(p.first, w.place.inLine(now))
	}
	for _, p := range w.postings {
		// A repeat that waits only for laggards keeps nobody from the other groups.
		if demand := &p.to.demands[p.first.class]; !demand.wanted && (blocked[usual] || d.companyOf(p, now) != usual) {
			demand.wanted = true
			d.wanted[p.first.class] = append(d.wanted[p.first.class], p.to)
		}
	}
	return passed
}

// linesOpen reports whether a waiter may join lines. They are for groups that are behind the rest. If nearly all are short of credit,
// a line would only make every write wait for longer.
func (w *waiter) linesOpen() bool {
	withCredit := 0
	for _, p := range w.postings {
		if p.to.bears(p.first.class, allCharged) {
			withCredit++
		}
	}
	return leastWithCredit*withCredit >= len(w.postings)
}

// finds reports whether a posting finds credit in its lane, or else a place in the line if lines are open.
func (d *door) finds(w *waiter, p posting, linesOpen bool, now time.Duration) bool {
	switch c, overdraft := p.first.class, w.place.overdraft(); {
	case w.place.isModest() && p.to.hasCredit(c, overdraft) && p.to.bears(c, fullLine+overdraft):
		return true
	case p.to.demands[c].wanted:
		return p.to.bears(c, atEase) // The rest is kept for those that wait.
	case linesOpen:
		return !d.isFull(p.to, c, now)
	default:
		return p.to.bears(c, allCharged)
	}
}

// isFull reports whether a lane has neither credit nor a place in its line. One that is silent or refuses early has no line.
func (d *door) isFull(l *lane, c class, now time.Duration) bool {
	if l.isSilent(now) || l.demands[c].lags && !d.storesAreFull && !d.refused.comeAgain(now) {
		return !l.bears(c, allCharged)
	}
	return !l.bears(c, fullLine)
}

// hasExpired reports whether a waiter has waited for long enough.
func (d *door) hasExpired(w *waiter, now time.Duration) bool {
	freesSender := w.split && !w.place.isModest() && now-w.splitAt > laggardsHeldFor && !d.refused.comeAgain(now)
	for _, p := range w.postings {
		company := d.companyOf(p, now)
		if company == silent {
			w.since, w.split = now, false
		}
		freesSender = freesSender && company == laggard
	}
	limit := heldFor
	if w.split {
		limit = restHeldFor
	}
	return freesSender || now-w.since > limit || w.deadline-now < lastChance+d.router.lateness.margin()
}

// countFull publishes how many lanes are wanted.
func (d *door) countFull() {
	for c, lanes := range d.wanted {
		d.full[c].Store(int64(len(lanes)))
	}
}

// noteAnswer is called when a lane has got credit back.
func (d *door) noteAnswer(l *lane) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.looking || !slices.ContainsFunc(l.demands[:], func(d demand) bool { return d.wanted }) {
		return
	}
	d.looking = true
	d.router.rt.Go(func() {
		d.look(d.router.rt.Elapsed())
		d.router.queue.staff()
	})
}

// look admits the held requests that now have credit, and refuses those that have waited for long enough, or do not fit in
// memory. It reports whether live points wait mostly for silent groups.
func (d *door) look(now time.Duration) (failover bool) {
	var passed []posting
	var refused []*waiter
	d.mu.Lock()
	d.looking = false
	d.dead.Store(d.router.layout.Load().dead())
	for c, lanes := range d.wanted {
		for _, l := range lanes {
			l.demands[c].wanted = false
		}
		d.wanted[c] = lanes[:0]
	}
	room := d.router.points.most.Load() / 3
	d.held = slices.DeleteFunc(d.held, func(w *waiter) bool {
		passed = d.try(w, passed, now)
		expired := len(w.postings) > 0 && (room < 0 || d.hasExpired(w, now))
		if expired {
			refused = append(refused, w)
			d.refused.add(w)
		} else {
			room -= w.memory()
		}
		return expired || len(w.postings) == 0
	})
	d.countFull()
	failover = d.waitsMostlyForSilent(now)
	d.mu.Unlock()
	for _, p := range passed {
		p.first.request.passage.admitted.Store(int64(now))
	}
	send(passed)
	for _, w := range refused {
		w.refuse(now)
	}
	return failover
}

func (d *door) waitsMostlyForSilent(now time.Duration) bool {
	count := 0
	for _, l := range d.wanted[live] {
		if l.isSilent(now) {
			count++
		}
	}
	return count > 0 && 2*count >= len(d.wanted[live])
}

func (w *waiter) memory() (bytes int64) {
	for _, p := range w.postings {
		for part := p.first; part != nil; part = part.next {
			bytes += int64(part.size)
		}
	}
	return bytes
}

func (w *waiter) refuse(now time.Duration) {
	for _, p := range w.postings {
		if p.to.isSilent(now) {
			p.first.fail(stalled).release()
		} else {
			p.first.fail(groupFull).release()
		}
	}
}

// send gives postings that have passed the door to their lanes.
func send(passed []posting) {
	for _, p := range passed {
		p.to.offer(p.first)
	}
}
