package planner

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A leader counts only the points that reach it. In a fault, the groups that suffer most look
// idlest, and afterwards their senders' backlog looks like a heatwave. So the autopilot does not
// rebalance until the figures can be trusted again.

const (
	// The cluster is refusing while the routers turn away over refusedShare of their lines, averaged over refusalMemory.
	refusedShare  = 0.02
	refusalMemory = 3 * time.Second
	// Refusals are put down to a heatwave once the load is over grownBy times that of a minute ago.
	grownBy = 1.1
	// longestReturn bounds how long the catching up of a store that has returned holds the autopilot back.
	longestReturn = 5 * time.Minute
	// A group with a log of up to youngLog entries has nothing to catch up on.
	youngLog = 1000
	// chronicAfter is how long trouble may hold the autopilot back. After that it is taken for the normal state.
	chronicAfter = 2 * time.Minute
	// In a cluster with no room, only a load of grossRatio times the share is worth a move.
	grossRatio = 1.5
	// busyWindow is how far back the autopilot's own schemes count towards its pause.
	busyWindow = 2 * time.Minute
)

// pauses lists how long the last scheme must have been in force before the next, indexed by the number of schemes made
// within busyWindow. A heatwave takes one or two schemes, so more mean that they are not working.
var pauses = [...]time.Duration{0, 0, 5 * time.Second, 15 * time.Second, 30 * time.Second}

// disturbances records the refusals and faults that distort the figures of load. A time of 0 means never.
type disturbances struct {
	stored, refused float64 // fading sums of the routers' lines
	faded           time.Duration
	refusedAt       time.Duration // when the cluster was last refusing
	shakenAt        time.Duration // when a store last left, returned, or was catching up after that
	slowedAt        time.Duration // when one last lost a leadership for its links
	troubled        spell
	totals          [time.Minute / surveyEvery]float64 // the load at each of the last surveys, oldest first
}

func (d *disturbances) fade(now time.Duration) {
	kept := math.Exp(-float64(now-d.faded) / float64(refusalMemory))
	d.stored, d.refused, d.faded = d.stored*kept, d.refused*kept, now
}

// count takes the lines of a router between two of its reports.
func (d *disturbances) count(now time.Duration, before, after cluster.Lines) {
	if before == (cluster.Lines{}) || after.Stored < before.Stored || after.Refused < before.Refused {
		return // the router or this planner has only just started
	}
	d.fade(now)
	d.stored += float64(after.Stored - before.Stored)
	d.refused += float64(after.Refused - before.Refused)
}

func (d *disturbances) refusing() bool {
	return d.refused > max(leastLoad, refusedShare*(d.stored+d.refused))
}

// faultAt returns when a store's fault last showed.
func (d *disturbances) faultAt() time.Duration { return max(d.shakenAt, d.slowedAt) }

func (p *Planner) lately(moment time.Duration) bool { return moment != 0 && p.now-moment < remembered }

func (p *Planner) watchDisturbances() {
	d := &p.disturbances
	if d.fade(p.now); d.refusing() {
		d.refusedAt = p.now
	}
	d.troubled.note(p.now, p.lately(d.faultAt()) || p.lately(d.refusedAt))
}

// shaken reports whether a store's fault still shows in the figures.
func (p *Planner) shaken() bool {
	return p.lately(p.disturbances.faultAt()) && !p.disturbances.troubled.lasted(chronicAfter)
}

// roomless reports whether the stores are too busy on the whole for any move to help.
func (p *Planner) roomless() bool { return p.disturbances.troubled.on && p.mean.cpu > cpuHigh }

// addRefused raises the pieces' rates to what they were offered, while the cluster is refusing.
// Each piece gets at least its recent peak. The remaining refusals are put down to the stores that
// are short of CPU. They at most double a rate, since senders repeat what is refused.
func (l *layout) addRefused() {
	p := l.planner
	if !p.disturbances.refusing() {
		return
	}
	var throttled []*piece
	unexplained, sum := p.disturbances.refused/refusalMemory.Seconds(), 0.0
	for _, piece := range l.pieces {
		lift := max(0, piece.peak-piece.rate)
		piece.rate, l.total, unexplained = piece.rate+lift, l.total+lift, unexplained-lift
		if slices.ContainsFunc(l.view.Groups[piece.origin.Group].Members, func(m cluster.Member) bool { return peek(p.nodes, m.Node).choked.on }) {
			throttled, sum = append(throttled, piece), sum+piece.rate
		}
	}
	if unexplained <= 0 || sum == 0 {
		return
	}
	for _, piece := range throttled {
		more := piece.rate * min(1, unexplained/sum)
		piece.rate, l.total = piece.rate+more, l.total+more
	}
}

// restrained reports whether the autopilot must leave the balance as it is for now.
func (l *layout) restrained() bool {
	p, d := l.planner, &l.planner.disturbances
	// The backlog that follows a fault looks the same as a heatwave.
	heatwave := d.refusing() && l.total > grownBy*d.totals[0] && d.faultAt() < d.troubled.first
	unexplained := d.troubled.on && !heatwave && !l.hasSlowStore() && !d.troubled.lasted(chronicAfter)
	return p.shaken() || unexplained || l.sinceLastScheme() < l.pause()
}

// hasSlowStore reports whether a store is still short of something, though its share has been cut.
func (l *layout) hasSlowStore() bool {
	return slices.ContainsFunc(l.resources, func(r *resource) bool {
		node := peek(l.planner.nodes, r.store)
		return node.pressed.on && node.shed > 0
	})
}

func (l *layout) pause() time.Duration {
	made := 0
	for _, s := range slices.Backward(l.view.Timeline.Schemes()) {
		if made == len(pauses)-1 || s.Version == 1 || time.Duration(l.view.Clock.Now()-s.Effective) > busyWindow {
			break
		}
		made += oneIf(!requested(&s) && s.Backdated == nil)
	}
	return pauses[made]
}

func requested(s *timeline.Scheme) bool { return s.RequestID != "" }

// harmless reports whether the draft adds no load to a store that may be given no more.
func (l *layout) harmless() bool {
	const rounding = 0.05
	return !slices.ContainsFunc(l.resources, func(r *resource) bool { return r.closed && r.load > r.before+rounding*r.fair })
}
