package router

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Any group is held up now and then, as when its host takes the core away. If a request needed the credit of all its groups at one
// moment, each such pause would stop them all, and among 30 groups one is nearly always pausing. So a request needs only a place in the
// line of each. A line is short enough that all in it are stored in time. See journal/collapse.md.

const (
	// By the multiple of its allowance that a lane holds, it is at ease below atEase, has a line from allCharged on, and takes no more
	// from fullLine on.
	atEase, allCharged, fullLine = 0.5, 1, 3
	// A request joins lines only if one in leastWithCredit of its lanes has none.
	leastWithCredit = 4
	// A lane spends its credit in spentIn beats at the soonest. A longStep is nearly that anyway.
	spentIn = 3
)

// allowance returns how many points of a class may be charged to the credit. They may overdraw that, so any size gets through.
// Live points never wait for backfill in the router. They do in the group, so backfill fills only two thirds of the credit.
func (l *lane) allowance(c class) float64 {
	credit := l.credit.Load()
	if c != backfill {
		return float64(credit)
	}
	return float64(min(l.ramp.points.Load(), max(credit/floorShare+1, credit*2/3-l.charged[live].Load())))
}

// hasCredit reports whether less than a multiple of a class's allowance is charged.
func (l *lane) hasCredit(c class, multiple float64) bool {
	return float64(l.charged[c].Load()) < multiple*l.allowance(c)
}

// bears is hasCredit, but also counts the line. A group that is taken for dead bears any points, and refuses them at once.
func (l *lane) bears(c class, multiple float64) bool {
	return float64(l.charged[c].Load()+l.lined[c].Load()) < multiple*l.allowance(c) || l.down.Load() != nil
}

// reserve keeps a place in the line for a parcel, which must then be offered.
func (l *lane) reserve(p *parcel, at place) {
	p.place = at
	l.lined[p.class].Add(int64(len(p.lines)))
}

// offer takes a parcel that has a place, or refuses its chain. One that may overdraw the credit passes the line.
func (l *lane) offer(p *parcel) {
	if failed := l.down.Load(); failed != nil {
		l.lined[p.class].Add(-int64(len(p.lines)))
		p.fail(failed).release()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.use()
	line := l.line[p.class]
	if mayPass := len(line) == 0 && !l.fillsStep() || p.place.isModest(); mayPass && l.hasCredit(p.class, p.place.overdraft()) {
		l.gather(p)
		return
	}
	i := sort.Search(len(line), func(i int) bool { return line[i].place.at > p.place.at })
	l.line[p.class] = slices.Insert(line, i, p)
}

// fillsStep reports whether the lane has gathered a step's part of its credit. If one call took all of that, a busy leader would be
// swamped and idle by turns. Many points do not wait for the step, and so overlap by themselves. It needs the lock.
func (l *lane) fillsStep() bool {
	isSpread := 2*l.load >= batch.FullLoad && l.step() == rpc.BeatLength && l.points < leastPressing
	return isSpread && int64(l.points) > l.credit.Load()/spentIn
}

// advanceLine gathers the parcels for which there is credit. It needs the lock.
func (l *lane) advanceLine() {
	for c := range classes {
		served := 0
		for ; served < len(l.line[c]) && l.hasCredit(c, allCharged) && !l.fillsStep(); served++ {
			p := l.line[c][served]
			p.request.passage.admitted.Store(int64(l.router.rt.Elapsed()))
			l.gather(p)
		}
		l.line[c] = slices.Delete(l.line[c], 0, served)
	}
}

// leaveLine moves the parcels that pass a test from the line to a list. It needs the lock.
func (l *lane) leaveLine(left []*parcel, test func(*parcel) bool) []*parcel {
	before := len(left)
	for c := range classes {
		l.line[c], left = takeOut(l.line[c], left, test)
	}
	for _, p := range left[before:] {
		l.lined[p.class].Add(-int64(len(p.lines)))
	}
	return left
}
