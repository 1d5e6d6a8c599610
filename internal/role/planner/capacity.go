package planner

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// The front is sized by what its leaders show: so many points a second kept one so busy. That is scaled up with care, so a
// front that is far too wide narrows in a few steps.

const (
	// The front is sized for leaders that are easyBusy, which leaves room for a heatwave's half as much again. It widens at hardBusy.
	easyBusy, hardBusy = 0.45, 0.65
	// Those marks are for the busiest leader, up to slowestFactor times the median. Beyond that it has other work, which no width would help.
	slowestFactor = 1.5
	// Leaders that are saturatedBusy do not see all that is offered, so the front then gets twice the width that their figures ask for.
	saturatedBusy = 0.9
	// Meters cost about double the first time that a group sees them, so a front that narrows keeps narrowingMargin in hand.
	narrowingMargin = 1.25
	// With safeMargin the leaders would stay under hardBusy, even if all their cost grew with the points. No step goes further.
	safeMargin = 0.8
	// The same marks for a store's table of meters. One that has not grown by tableGrowth since the front last changed
	// is full of meters that have left.
	easyTable, hardTable, tableGrowth = 0.4, 0.6, 0.05
	// stolenMemory is about how long stolen time is averaged over.
	stolenMemory = 10 * time.Second
	// What leaders can bear rises by learningRate of the difference at each measurement, so that one high figure counts for little.
	// It does so only while their work is within steadyWithin of the usual.
	learningRate, steadyWithin = 0.05, 0.15
	// settleFor is how long the extra cost of the meters that a change of width has moved shows in the averages.
	settleFor = frontGap + period + 2*cpuMemory
	// A front narrows once it has been too wide for firstPatience, or after a widening for two thirds of the late window. If it has to
	// widen again within relapseWithin, the next wait is twice as long, up to lastPatience.
	firstPatience, relapseWithin, lastPatience = 15 * time.Second, 2 * time.Hour, 4 * time.Hour
)

// effort is what a store's work costs it. Each figure is a moving average.
type effort struct {
	work   float64 // the points a second that it would lead with the same effort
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
	s.stolen += (r.Usage.Stolen - s.stolen) * elapsed / stolenMemory.Seconds()
	s.held, s.heardAt, s.tableMark = held, p.now, min(s.tableMark, r.Usage.Meters)
}

// strained returns the part of the time which its host leaves it that a store's work takes. Scans and copies do not count,
// since they make do with what is left, and a wider front would not take them over.
func (s *nodeState) strained() float64 {
	const least = 0.01
	return max(least, (s.cpu-s.stolen)/max(least, 1-s.stolen))
}

// frontMemory is what the planner has seen of the front.
type frontMemory struct {
	narrow bool
	width  int
	// These are when the width last changed, and when it last fell; 0 for never.
	changed, narrowed time.Duration
	// bearable is the points a second that keep a group's leader easyBusy, or 0 until that is measured.
	bearable  float64
	usualWork float64 // a slower average of the leaders' work
	saturated bool
	churn     churn
	fanOut    fanOut
	regional  spell // how long hardly any request has been scattered
	// These are of a store in reserve, and of the leaders: now, before the width last changed, and under the lightest load since.
	idle, latest, former, lightest gauging
	roomy                          spell         // how long a narrower front would have done
	peak                           float64       // the highest load in that time
	patience                       time.Duration // how long that must last
}

// watchFront follows the front's groups and width, and measures what its leaders can bear.
func (p *Planner) watchFront(view *cluster.View) {
	groups, narrow := frontOf(view)
	joined := 0
	for id := range groups {
		joined += oneIf(narrow && len(groups) == p.front.width && !p.groups[id].inFront.on)
	}
	p.front.churn.add(p.now, float64(joined)/float64(max(len(groups), 1)))
	p.front.noteWidth(p.now, len(groups), narrow, view)
	for i := range view.Nodes {
		s := p.nodes[view.Nodes[i].Name]
		if s.reserve = narrow; p.robbery(s) > 0 || p.slow(s) {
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
	if boundsOfFront(view).most == 0 {
		return
	}
	if p.gaugeIdle(view); p.secondsKnown() >= surgeSeconds {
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
	f.changed, f.roomy, f.former, f.lightest = now, spell{}, f.latest, gauging{}
	switch {
	case width < before.width:
		f.narrowed = now
	case f.narrowed != 0 && now-f.narrowed < relapseWithin:
		f.patience, f.narrowed = min(max(2*f.patience, settleTime(view.Settings)), lastPatience), 0
	case now-before.changed > relapseWithin || f.patience < settleTime(view.Settings):
		f.patience = settleTime(view.Settings)
	}
}

// A gauging says that so many points a second kept a store so busy.
type gauging struct{ work, busy float64 }

// bearable returns the work that would keep the store easyBusy. Much of a light load's cost is for messages, which do not grow with
// the points. Gaugings at other loads show how much, if they are far enough off. Each further point costs less than those before, so
// the line through a lower one promises no more than there is.
func (g gauging) bearable(others ...gauging) float64 {
	const farOff, leastSlope, noise = 1.4, 0.25, 0.03
	if g.work <= 0 || g.busy <= 0 {
		return 0
	}
	slope := g.busy / g.work
	for _, other := range others {
		// One that was busier with less work had other things to do, such as reads.
		usable := other.busy > 0 && other.busy < g.busy+noise && other.work*farOff < g.work
		if usable && g.busy < easyBusy {
			slope = min(slope, max((g.busy-other.busy)/(g.work-other.work), leastSlope*g.busy/g.work))
		}
	}
	return g.work + (easyBusy-g.busy)/slope
}

// leaderSurvey has the medians over the front's leaders. But every request waits for the slowest of a narrow front, so there store has
// how busy that one is.
type leaderSurvey struct {
	store, task gauging // the latter is the one task that applies a group's points
	latest      float64 // how busy the busier of those two is now
}

func (p *Planner) surveyLeaders(view *cluster.View, front map[timeline.GroupID]bool) (_ leaderSurvey, found bool) {
	var work, busy, rates, applying, latest []float64
	slowest := 0.0
	for _, g := range dataGroups(view) {
		state := p.groups[g.ID]
		s := p.nodes[state.leader]
		if !front[g.ID] || p.now-state.led >= leaderSilence || s.work <= 0 {
			continue
		}
		rate, share := state.history.applying(periodSeconds)
		_, shareNow := state.history.applying(surgeSeconds)
		work, busy, rates, applying = append(work, s.work), append(busy, s.strained()), append(rates, rate), append(applying, share)
		latest = append(latest, max(shareNow, min(s.cpuNow, s.cpu+cpuMargin)))
		// A newcomer's meters cost more, and a host that is about to be replaced needs no room.
		if p.front.narrow && state.inFront.lasted(settleFor) && !p.slow(s) && p.robbery(s) <= 0 {
			slowest = max(slowest, s.strained())
		}
	}
	if len(work) == 0 {
		return leaderSurvey{}, false
	}
	typical := median(busy)
	return leaderSurvey{gauging{median(work), min(max(slowest, typical), slowestFactor*typical)}, gauging{median(rates), median(applying)}, median(latest)}, true
}

// gaugeIdle notes how busy the quieter of the stores are that take no points, if many take none.
func (p *Planner) gaugeIdle(view *cluster.View) {
	var busy []float64
	stores := 0
	for i := range view.Nodes {
		if n, s := &view.Nodes[i], p.nodes[view.Nodes[i].Name]; n.Has(cluster.Store) && n.Serves() && s.heardAt != 0 {
			if stores++; s.reserve || !p.traffic.on {
				busy = append(busy, min(s.cpu, s.cpuNow)-s.stolen)
			}
		}
	}
	if len(busy) > stores/4 {
		slices.Sort(busy)
		p.front.idle = gauging{0, busy[len(busy)/4]}
	}
}

// measureLeaders updates what the front's leaders can bear.
func (p *Planner) measureLeaders(view *cluster.View, groups map[timeline.GroupID]bool) {
	f := &p.front
	survey, found := p.surveyLeaders(view, groups)
	if f.saturated = survey.latest > saturatedBusy; !found {
		return
	}
	measured := survey.store.bearable(f.idle, f.former, f.lightest)
	if most := survey.task.bearable(); most > 0 {
		measured = min(measured, most)
	}
	// The averages of work and of time do not move quite together.
	f.usualWork += (survey.store.work - f.usualWork) * learningRate
	steady := math.Abs(survey.store.work-f.usualWork) < steadyWithin*f.usualWork
	urgent := f.saturated || p.disturbances.refusing()
	settled := p.now-max(f.changed, p.traffic.first) >= settleFor
	switch {
	case !urgent && survey.latest < hardBusy && p.secondsKnown() < periodSeconds:
	case f.bearable == 0 || max(survey.store.busy, survey.task.busy) >= easyBusy && (settled || urgent):
		f.bearable = measured
	case measured > f.bearable && steady && (settled || f.changed == 0): // A lower figure means little while the leaders are this idle.
		f.bearable += (measured - f.bearable) * learningRate
	}
	if f.latest = survey.store; settled && steady && (f.lightest.work == 0 || f.latest.work < f.lightest.work) {
		f.lightest = f.latest
	}
}

// watchRoom notes whether a narrower front would do for a layout's load, and whether requests would gain by it.
func (p *Planner) watchRoom(l *layout) {
	f := &p.front
	if !f.roomy.on {
		f.peak = 0
	}
	f.peak = max(f.peak, l.total)
	known := p.secondsKnown() >= periodSeconds && l.total >= leastLoad && !p.disturbances.refusing()
	f.regional.note(p.now, known && f.fanOut.isRegional())
	f.roomy.note(p.now, known && f.fanOut.isScattered() && l.mayNarrowTo(l.narrowestFor(f.peak)))
}

// groupsFor returns how many groups that share no store would carry a load with ease.
func groupsFor(load, bearable float64) int {
	if bearable <= 0 {
		return math.MaxInt32
	}
	return int(math.Ceil(min(load/bearable, math.MaxInt32)))
}

// narrowestFor returns the width to which the front could narrow under a load, with today's meters.
func (l *layout) narrowestFor(load float64) int {
	fullest := 0.0
	for _, store := range l.resources {
		fullest = max(fullest, peek(l.planner.nodes, store.store).usage.Meters)
	}
	forMeters := int(math.Ceil(float64(l.width()) * fullest / easyTable))
	f := &l.planner.front
	forLoad := groupsFor(narrowingMargin*load, f.bearable)
	// Where many meters report on the same instant, the latest work swings within each period, and one low figure would restart the wait.
	usual := gauging{f.usualWork, f.latest.busy}
	safe := groupsFor(safeMargin*load, min(f.bearable, usual.bearable()))
	// Only a change of width or load shows how much of the cost is for messages, so a first step is taken on trial.
	switch {
	case !f.narrow:
		forLoad = min(forLoad, l.bounds.most)
	case f.changed == 0 && f.width == l.bounds.first():
		forLoad = min(forLoad, f.width/2)
	}
	return max(l.bounds.least, forMeters, forLoad, safe)
}

// shortage returns the width that a narrow front must grow to, and why. It is 0 if the present width will do.
func (l *layout) shortage(width int) (wanted int, cause string) {
	f, load := &l.planner.front, l.total
	if f.changing(l.planner.now, l.view) {
		return 0, ""
	}
	if f.regional.lasted(f.patience) && !l.planner.shaken() {
		return math.MaxInt32, "hardly any request has points for many groups"
	}
	if l.planner.shaken() && !f.saturated {
		load = l.recent.mean(0, max(1, l.planner.secondsKnown())) // A fault's backlog comes as a burst.
	}
	if f.bearable > 0 && load > f.bearable*float64(width)*hardBusy/easyBusy {
		return groupsFor(load*float64(1+oneIf(f.saturated)), f.bearable), fmt.Sprintf("%.0f points/s are too many for the leaders", load)
	}
	for _, store := range l.resources {
		if s := peek(l.planner.nodes, store.store); s.usage.Meters > max(hardTable, s.tableMark+tableGrowth) {
			return int(math.Ceil(float64(width) * hardTable / easyTable)), fmt.Sprintf("the table of meters on store %s is filling", store.store)
		}
	}
	return 0, ""
}
