package planner

import (
	"fmt"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// The front is sized by what its leaders show: so many points a second kept one so busy. Part of that cost does not grow with
// the points, so scaling it up never promises too much. A front that is far too wide therefore narrows in a few steps.

const (
	// The front is sized for leaders that are easyBusy, which leaves room for a heatwave's half as much again. It widens at hardBusy.
	easyBusy, hardBusy = 0.45, 0.65
	// Leaders that are saturatedBusy do not see all that is offered, so the front then gets twice the width that their figures ask for.
	saturatedBusy = 0.9
	// Meters cost about double the first time that a group sees them, so a front that narrows keeps narrowingMargin in hand.
	narrowingMargin = 1.25
	// The same marks for a store's table of meters. One that has not grown by tableGrowth since the front last changed
	// is full of meters that have left.
	easyTable, hardTable, tableGrowth = 0.4, 0.6, 0.05
	// Flushes and seals come minutes apart, so their time is averaged over choresMemory. Stolen time is over stolenMemory.
	choresMemory, stolenMemory = 2 * time.Minute, 20 * time.Second
	// What leaders can bear rises by learningRate of the difference at each measurement, so that one high figure counts for little.
	learningRate = 0.05
	// settleFor is how long the extra cost of the meters that a change of width has moved shows in the averages.
	settleFor = frontGap + period + 2*cpuMemory
	// A front narrows once it has been too wide for firstPatience, or after a widening for two thirds of the late window. If it has to
	// widen again within relapseWithin, the next wait is twice as long, up to lastPatience.
	firstPatience, relapseWithin, lastPatience = 15 * time.Second, 2 * time.Hour, 4 * time.Hour
)

// effort is what a store's work costs it. Each figure is a moving average.
type effort struct {
	work   float64 // the points a second that it would lead with the same effort
	chores float64 // the part of its time that goes to background work
	stolen float64 // the part that its host takes
	held   int64   // the bytes of its replicas
	// tableMark is how full its table of meters was when the front last changed its width, or has been since.
	tableMark float64
	reserve   bool          // the front is narrow, and it is not in it
	shortAt   time.Duration // when it was last robbed or slow; 0 for never
	heardAt   time.Duration
}

// weighEffort takes a store's report.
func (p *Planner) weighEffort(s *nodeState, r *cluster.Report) {
	const followerWork = (standbyWork + spareWork) / 2.0 / leaderWork
	work, held := 0.0, int64(0)
	for i := range r.Replicas {
		replica, share := &r.Replicas[i], followerWork
		if replica.Leads {
			share = 1
		}
		work, held = work+share*peek(p.groups, replica.Group).history.latest(p.now), held+replica.HotBytes
	}
	elapsed := min(p.now-s.heardAt, maxStrainSteps).Seconds()
	if s.heardAt == 0 {
		s.work, s.stolen = work, r.Usage.Stolen
	}
	s.work += (work - s.work) * elapsed / cpuMemory.Seconds()
	s.chores += (r.Usage.Background - s.chores) * elapsed / choresMemory.Seconds()
	s.stolen += (r.Usage.Stolen - s.stolen) * elapsed / stolenMemory.Seconds()
	s.held, s.heardAt, s.tableMark = held, p.now, min(s.tableMark, r.Usage.Meters)
}

// strained returns the part of the time which its host leaves it that a store's work takes.
func (s *nodeState) strained() float64 {
	const least = 0.01
	return max(least, (s.cpu+s.chores-s.stolen)/max(least, 1-s.stolen))
}

// frontMemory is what the planner has seen of the front.
type frontMemory struct {
	narrow bool
	width  int
	// These are when the width last changed, and when it last fell; 0 for never.
	changed, narrowed time.Duration
	// bearable is the points a second that keep a group's leader easyBusy, or 0 until that is measured.
	bearable  float64
	saturated bool
	roomy     spell         // how long a narrower front would have done
	peak      float64       // the highest load in that time
	patience  time.Duration // how long that must last
}

// watchFront follows the front's groups and width, and measures what its leaders can bear.
func (p *Planner) watchFront(view *cluster.View) {
	groups, narrow := frontOf(view)
	p.front.noteWidth(p.now, len(groups), narrow, view)
	for i := range view.Nodes {
		s := p.nodes[view.Nodes[i].Name]
		if s.reserve = narrow; p.robbed(s) || s.slow() {
			s.shortAt = p.now
		}
		if p.front.changing(p.now, view) {
			s.tableMark = s.usage.Meters
		}
	}
	for _, g := range dataGroups(view) {
		p.groups[g.ID].inFront.note(p.now, groups[g.ID])
		for _, m := range g.Members {
			p.nodes[m.Node].reserve = p.nodes[m.Node].reserve && !groups[g.ID]
		}
	}
	if boundsOfFront(view).most > 0 && p.secondsKnown() >= surgeSeconds {
		p.measureLeaders(view, groups)
	}
}

// changing reports whether the last change of width has yet to show in the stores' figures.
func (f *frontMemory) changing(now time.Duration, view *cluster.View) bool {
	return f.changed != 0 && now-f.changed < view.Settings.Lead+frontGap
}

func (f *frontMemory) noteWidth(now time.Duration, width int, narrow bool, view *cluster.View) {
	before := *f
	if f.width, f.narrow = width, narrow; width == before.width || before.width <= 1 || !narrow && !before.narrow {
		return
	}
	f.changed, f.roomy = now, spell{}
	switch {
	case width < before.width:
		f.narrowed = now
	case f.narrowed != 0 && now-f.narrowed < relapseWithin:
		f.patience, f.narrowed = min(max(2*f.patience, settleTime(view.Settings)), lastPatience), 0
	case now-before.changed > relapseWithin || f.patience < settleTime(view.Settings):
		f.patience = settleTime(view.Settings)
	}
}

// measureLeaders goes by the median leader, since a host that is slower than the rest is replaced and not widened for.
func (p *Planner) measureLeaders(view *cluster.View, groups map[timeline.GroupID]bool) {
	var bearable, strained, latest []float64
	for _, g := range dataGroups(view) {
		state := p.groups[g.ID]
		if s := p.nodes[state.leader]; groups[g.ID] && p.now-state.led < leaderSilence && s.work > 0 {
			bearable, strained = append(bearable, s.work*easyBusy/s.strained()), append(strained, s.strained())
			latest = append(latest, min(s.cpuNow, s.cpu+cpuMargin))
		}
	}
	f := &p.front
	if f.saturated = len(latest) > 0 && median(latest) > saturatedBusy; len(bearable) == 0 {
		return
	}
	measured, urgent := median(bearable), f.saturated || p.disturbances.refusing()
	settled := p.now-max(f.changed, p.traffic.first) >= settleFor
	switch {
	case !urgent && p.secondsKnown() < periodSeconds:
	case f.bearable == 0 || median(strained) >= easyBusy && (settled || urgent):
		f.bearable = measured
	case measured > f.bearable: // A lower figure means little, since leaders that are this idle spend much on other things than points.
		f.bearable += (measured - f.bearable) * learningRate
	}
}

// watchRoom notes whether a narrower front would do for a layout's load.
func (p *Planner) watchRoom(l *layout) {
	f := &p.front
	if !f.roomy.on {
		f.peak = 0
	}
	f.peak = max(f.peak, l.total)
	known := p.secondsKnown() >= periodSeconds && l.total >= leastLoad && !p.disturbances.refusing()
	f.roomy.note(p.now, known && l.mayNarrowTo(l.narrowestFor(f.peak)))
}

// groupsFor returns how many groups that share no store would carry a load with ease.
func (f *frontMemory) groupsFor(load float64) int {
	if f.bearable == 0 {
		return math.MaxInt32
	}
	return int(math.Ceil(min(load/f.bearable, math.MaxInt32)))
}

// narrowestFor returns the width to which the front could narrow under a load, with today's meters.
func (l *layout) narrowestFor(load float64) int {
	fullest := 0.0
	for _, store := range l.resources {
		fullest = max(fullest, peek(l.planner.nodes, store.store).usage.Meters)
	}
	forMeters := int(math.Ceil(float64(l.width()) * fullest / easyTable))
	return max(l.bounds.least, forMeters, l.planner.front.groupsFor(narrowingMargin*load))
}

// shortage returns the width that a narrow front must grow to, and why. It is 0 if the present width will do.
func (l *layout) shortage(width int) (wanted int, cause string) {
	f, load := &l.planner.front, l.total
	if f.changing(l.planner.now, l.view) {
		return 0, ""
	}
	if l.planner.shaken() && !f.saturated {
		load = l.recent.mean(0, max(1, l.planner.secondsKnown())) // A fault's backlog comes as a burst.
	}
	if f.bearable > 0 && load > f.bearable*float64(width)*hardBusy/easyBusy {
		return f.groupsFor(load * float64(1+oneIf(f.saturated))), fmt.Sprintf("%.0f points/s are too many for the leaders", load)
	}
	for _, store := range l.resources {
		if s := peek(l.planner.nodes, store.store); s.usage.Meters > max(hardTable, s.tableMark+tableGrowth) {
			return int(math.Ceil(float64(width) * hardTable / easyTable)), fmt.Sprintf("the table of meters on store %s is filling", store.store)
		}
	}
	return 0, ""
}
