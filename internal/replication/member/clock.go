package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// keepReckoning is how long a node keeps its own count of cluster time while control publishes an earlier one.
	// A new control leader starts from the last time in its log, and needs that count to learn how long it was away.
	keepReckoning = 5 * time.Second
	// wallNoise is how far the wall clock may move against the monotonic one between two looks without a jump.
	wallNoise = time.Second
)

// reckoning is cluster time by this node's monotonic clock, which no wrong wall clock can move. Moments are
// Elapsed times.
type reckoning struct {
	origin int64 // cluster time at moment 0; 0 until a clock has come
	// keptUntil is when the node will adopt disputed, an earlier origin that control publishes. It is 0 while control's
	// origin is not earlier than this node's.
	keptUntil time.Duration
	disputed  int64

	wallOrigin  int64         // the wall clock at moment 0, by the last look
	steadySince time.Duration // since when the wall clock has not jumped
}

// hear takes a new clock from control. A time well behind the reckoning is believed only once it has run steadily for
// keepReckoning, because a clock that was proposed before control lost its leader may arrive long afterwards.
func (r *reckoning) hear(c cluster.Clock, now time.Duration) {
	origin := c.Time - int64(now)
	steady := r.keptUntil != 0 && time.Duration(origin-r.disputed).Abs() < keepReckoning/2
	switch {
	case origin >= r.origin || steady && now >= r.keptUntil:
		r.origin, r.keptUntil = origin, 0
	case time.Duration(r.origin-origin) < wallNoise:
		r.origin, r.keptUntil = max(origin, r.origin-int64(time.Millisecond)), 0 // a late message, or drift
	case !steady:
		r.keptUntil, r.disputed = now+keepReckoning, origin
	}
}

// look notes whether the wall clock has jumped.
func (r *reckoning) look(wall int64, now time.Duration) {
	origin := wall - int64(now)
	if time.Duration(origin-r.wallOrigin).Abs() > wallNoise {
		r.steadySince = now
	}
	r.wallOrigin = origin
}

// Reckon returns cluster time, counted on from the last that this node heard.
func (a *Agent) Reckon() int64 {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	return a.reckoning.origin + int64(a.Runtime.Elapsed())
}

// horizons returns where the horizon would be now if control were up: by the reckoning, and by the wall clock.
func (a *Agent) horizons() (reckoned, byWall int64) {
	view := a.View()
	reach := int64(view.Settings.Reach())
	return a.Reckon() + int64(view.Clock.Followed) + reach, a.Runtime.Now() + reach
}

// pledgeHorizons is horizons for a pledge. The live time may have followed a jump that the horizon never did. So a reckoning counts
// only as far as it is warranted, unless this node's wall clock or some store's pledge still shows it.
func (a *Agent) pledgeHorizons() (reckoned, byWall int64) {
	reckoned, byWall = a.horizons()
	if time.Duration(byWall-reckoned).Abs() > cluster.SmallJump && !a.pledgedNear(reckoned) {
		c := a.View().Clock
		reckoned -= int64(c.Followed - c.Warranted(c.Followed))
	}
	return reckoned, byWall
}

// NextHorizon returns about where the horizon would be now if control were up. Only progress
// depends on it, never safety.
func (a *Agent) NextHorizon() int64 { return max(a.horizons()) }

// Bear notes that a point waits for the horizon to pass its timestamp. Control hears of it with the next Fresh.
func (a *Agent) Bear(stamp int64) {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	a.borne.Store(max(a.borne.Load(), stamp))
}

// wantedPledge is NextHorizon, without a jump that no point has asked for. Only an unbroken count of time can tell one from a stop.
func (a *Agent) wantedPledge() int64 {
	view, next := a.View(), a.NextHorizon()
	if a.pledgedNear(next) {
		return next
	}
	if !a.Following() {
		return max(a.pledgeHorizons())
	}
	c, counted, reach := view.Clock, a.Reckon(), view.Settings.Reach()
	c.Borne = max(c.Borne, time.Duration(a.borne.Load()-counted))
	return counted + int64(c.Warranted(time.Duration(next-counted)-reach)+reach)
}

// PledgeLimit is NextHorizon for a pledge, which cannot be taken back. Like the horizon, it follows
// a large jump of the wall clock only once the jump has lasted. A store that has just started
// cannot know that, so it also follows if another store has pledged that far.
func (a *Agent) PledgeLimit() int64 {
	reckoned, byWall := a.pledgeHorizons()
	if time.Duration(byWall-reckoned) > cluster.SmallJump && a.wallSteadyFor() < cluster.HorizonPatience && !a.pledgedNear(byWall) {
		return reckoned
	}
	return max(reckoned, byWall)
}

// SecondedHorizon is NextHorizon for a horizon that is to be published. It follows a large jump of this node's wall clock only if
// a store has pledged that far.
func (a *Agent) SecondedHorizon() int64 {
	reckoned, byWall := a.horizons()
	if time.Duration(byWall-reckoned) > cluster.SmallJump && !a.pledgedNear(byWall) {
		return reckoned
	}
	return max(reckoned, byWall)
}

// aheadOfControl reports whether control's horizon has yet to follow a jump, while the pledges keep up with this node's
// clock. That is so when control is the last to return from a stop of all nodes.
func (a *Agent) aheadOfControl() bool {
	c := a.View().Clock
	_, byWall := a.horizons()
	return c.State() == cluster.ClocksJumped && c.JumpFor < cluster.HorizonPatience && a.pledgedNear(byWall)
}

// pledgedNear reports whether some store is known to have pledged to within a small jump of a time.
func (a *Agent) pledgedNear(t int64) bool {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	for _, pledge := range a.pledges {
		if time.Duration(pledge.Below-t).Abs() <= cluster.SmallJump {
			return true
		}
	}
	return false
}

// wallSteadyFor reads the wall clock, and returns how long it has run without a jump.
func (a *Agent) wallSteadyFor() time.Duration {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	now := a.Runtime.Elapsed()
	a.reckoning.look(a.Runtime.Now(), now)
	return now - a.reckoning.steadySince
}

// Live reports whether the horizon has reached the present and is still rising, so that live points can be placed.
func (a *Agent) Live() bool {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	view := a.View()
	a.current = a.current || view.Horizon()+int64(view.Withheld()) > a.Runtime.Now()
	return a.current && a.extended != 0 && a.Runtime.Elapsed()-a.extended < view.Settings.Lead
}

// awaitPresent ends once the horizon has reached the present. After a stop of the whole cluster
// that takes a while, since the stop looks like a jump of the clocks. A router whose own clock is
// ahead needs control to tell it.
func (a *Agent) awaitPresent() {
	for view := a.Await(sched.Forever, (*cluster.View).Formed); !a.Live(); {
		if fresh, err := a.Fresh(freshTimeout); err == nil && (fresh.Horizon()+int64(fresh.Withheld()) > fresh.Present || a.Following() && vouched(fresh.Clock)) {
			a.adoptMu.Lock()
			a.current = true
			a.adoptMu.Unlock()
			return
		}
		sched.Sleep(a.Runtime, view.Settings.Pulse())
	}
}

// vouched reports whether an unbroken count of time bears control's clocks out, so that the horizon has no jump to follow.
func vouched(c cluster.Clock) bool { return c.State() == cluster.ClocksInStep && !c.Resumed }
