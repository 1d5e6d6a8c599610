package planner

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// leastLoad is the cluster's load, in points a second, below which balance is not worth a scheme.
	leastLoad = 50
	// leastImprovement applies to a store whose share has been cut. A scheme must bring it at least this
	// part of the way to that share, since its neighbours may never let it get all the way.
	leastImprovement = 0.2
	// movesPerCut is how many partitions a merge may end for each cut that it saves.
	movesPerCut = 6
	// tidyAfter is how long the layout must have stood before a scheme is made only to save cuts.
	tidyAfter = 5 * time.Minute
	// A cluster that began as one partition is cut into this many for each group, or into maxSpread in all
	// if that gives each group at least one.
	spreadPerGroup = 8
	maxSpread      = 2048
)

// Next returns the autopilot's next scheme, without its version and threshold, or nil if the layout should
// stay. It changes nothing, so it serves as the dry run too. It does not look at Settings.Autopilot.
func (p *Planner) Next(view *cluster.View, now time.Duration) *timeline.Scheme {
	if !view.Formed() {
		return nil
	}
	present := *p
	present.now = now
	l := present.newLayout(view)
	if len(l.usable) == 0 {
		return nil
	}
	reason := l.evacuate()
	if reason == "" && l.sinceLastScheme() >= 0 {
		reason = l.improve()
	}
	if reason == "" {
		return nil
	}
	return new(l.scheme(reason))
}

func (l *layout) improve() string {
	known := l.planner.secondsKnown()
	switch {
	case l.total < leastLoad || known < surgeSeconds || l.unsettled():
		return ""
	case l.view.Timeline.Cutovers() == 0 && len(l.pieces) == 1:
		return l.spread()
	}
	// The front's changes have waits of their own.
	if reason := l.tryEach((*layout).widenFront, (*layout).mendFront, (*layout).narrowFront); reason != "" {
		return reason
	}
	switch {
	case known < periodSeconds || l.ebbing() && !l.hasSlowStore() || l.restrained(): // A slow store makes the load fall.
		return ""
	case l.planner.disturbances.troubled.on:
		return l.tryEach((*layout).rebalance, (*layout).rebalanceHeld)
	}
	return l.tryEach((*layout).mergeBack, (*layout).rebalance, (*layout).rebalanceHeld, (*layout).turnFront, (*layout).consolidate, (*layout).tidy)
}

// tryEach returns the reason of the first step that drafts something harmless, or "".
func (l *layout) tryEach(steps ...func(*layout) string) string {
	for _, step := range steps {
		if reason := step(l); reason != "" && l.harmless() {
			return reason
		}
		if l.redrawn || slices.ContainsFunc(l.pieces, func(p *piece) bool { return p.changed() || p.yielding && !p.held }) {
			*l = *l.planner.newLayout(l.view)
		}
	}
	return ""
}

// mergeBack undoes the cuts that a heatwave called for, and then makes those that today's load needs.
func (l *layout) mergeBack() string {
	pieces, alarms := len(l.pieces), len(l.alarms())
	if spent := l.spent(); len(spent) == 0 || l.merge(spent) == 0 {
		return ""
	}
	if len(l.alarms()) > 0 {
		l.balance()
	}
	// Moving many ranges to save a few cuts is not worth the memory.
	saved := pieces - len(l.pieces)
	if saved*movesPerCut < len(l.scheme("").Ends) || saved == 0 || len(l.alarms()) > alarms {
		return ""
	}
	return fmt.Sprintf("the heat has passed, so %d of the cuts can go", saved)
}

func (l *layout) rebalance() string {
	alarms := l.alarms()
	if len(alarms) == 0 {
		return ""
	}
	if !l.planner.disturbances.troubled.on {
		l.merge(nil)
	}
	if len(l.alarms()) > 0 {
		l.balance()
	}
	return l.improvement(alarms)
}

// rebalanceHeld is the last resort for an overloaded store or group. It may
// also move or cut the pieces of a requested split.
func (l *layout) rebalanceHeld() string {
	if !slices.ContainsFunc(l.alarms(), func(a alarm) bool { return a.was > 1 }) || !l.release() {
		return ""
	}
	return l.rebalance()
}

func (l *layout) tidy() string {
	if l.sinceLastScheme() < tidyAfter {
		return ""
	}
	if merged := l.merge(nil); merged > 0 {
		return fmt.Sprintf("the load no longer needs %d of the cuts", merged)
	}
	return ""
}

// unsettled reports whether some group cannot take writes but soon may: it is starting, or has only
// just stopped taking them.
func (l *layout) unsettled() bool {
	return slices.ContainsFunc(l.groups[1:], func(g *group) bool {
		return !g.usable && !peek(l.planner.groups, g.id).lost.lasted(lostFor)
	})
}

// sinceLastScheme returns how long the last scheme has been in force. It is
// negative until then.
func (l *layout) sinceLastScheme() time.Duration {
	return time.Duration(l.view.Clock.Now() - l.view.Timeline.LastThreshold())
}

// ebbing reports whether the load is still falling, so that its last period says little about its next.
func (l *layout) ebbing() bool {
	const stillFalling = 0.97
	return l.recent.mean(0, periodSeconds) < stillFalling*l.recent.mean(2*stagger, periodSeconds) &&
		!slices.ContainsFunc(l.pieces, (*piece).surging)
}

// spread cuts the only partition at the quantiles of its traffic, and deals the pieces across the groups.
func (l *layout) spread() string {
	p := l.pieces[0]
	if len(l.usable) == 1 || !p.group.usable {
		return ""
	}
	homes := slices.DeleteFunc(slices.Clone(l.usable), func(g *group) bool { return !g.sound && p.group.sound || l.narrow && g.surplus })
	rounds := max(1, min(spreadPerGroup, maxSpread/len(homes)))
	for left := rounds * len(homes); left > 1 && len(l.sampled(p)) > 1; left-- {
		count, _ := take(l.sampled(p), p.rate/float64(left), false)
		p = l.cutAt(p, max(count, 1))
	}
	if len(l.pieces) == 1 {
		return ""
	}
	for i, p := range l.pieces {
		p.moveTo(homes[i%len(homes)])
	}
	return fmt.Sprintf("one partition took all %.0f points/s, so it is cut where the traffic divides evenly", l.total)
}

// An alarm is a resource that was outside its outer band, with the ratio that it had then.
type alarm struct {
	*resource
	was float64
}

func (l *layout) alarms() []alarm {
	var alarms []alarm
	for _, r := range l.resources {
		if r.alarming() && (!l.planner.roomless() || r.ratio() >= grossRatio) {
			alarms = append(alarms, alarm{r, r.ratio()})
		}
	}
	return alarms
}

// improvement describes the alarm that the draft relieves most, or returns "" if it does too little for
// any.
func (l *layout) improvement(alarms []alarm) string {
	var best *alarm
	most := 0.0
	for i, a := range alarms {
		improvement := math.Abs(a.was-1) - math.Abs(a.ratio()-1)
		enough := (a.tooHigh - a.high) / 2
		if peek(l.planner.nodes, a.store).shed > 0 {
			enough = max(enough, leastImprovement*math.Abs(a.was-1))
		}
		if improvement >= enough && improvement*a.importance > most {
			best, most = &alarms[i], improvement*a.importance
		}
	}
	if best == nil {
		return ""
	}
	name := "store " + best.store
	if best.store == "" {
		name = fmt.Sprintf("group %d", best.groups[0].id)
	} else if node := peek(l.planner.nodes, best.store); node.shed > 0 {
		name += ", short of " + node.short + ","
	}
	return fmt.Sprintf("%s had %.2f times its share of the load (%.0f points/s); this brings it to %.2f",
		name, best.was, best.was*best.fair, best.ratio())
}
