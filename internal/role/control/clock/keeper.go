// Package clock decides what time it is. It does no I/O and reads no clock: the control leader gives it readings, and
// publishes the cluster.Clock that it returns.
//
// It keeps two times, and the range in which monotonic clocks put the true time. These rules hold for any readings.
//
//   - Cluster time, by which data is closed, summarized and deleted, runs by monotonic clocks. Wall clocks that have been steady for
//     Settings.AgePatience move it ahead, to at most Settings.MaxCorrection past the start of that range. They move it back only to
//     that start, or by drift. Only Accept moves it further.
//   - The live time, which the horizon follows, is never before cluster time. Nothing is deleted or refused as too old by it.
//     It rises to what control's clocks show, if half of all nodes bear them out, and to what most nodes show. It falls
//     reluctantly, only with most nodes' clocks, and below the range only by drift, since a time that is too early refuses live points.
//   - No point is from the future at a time that control's clocks, or most nodes', have reached. Routers alone prove nothing.
//     Nor is any while the clocks are half the late window short of the range's end.
//   - The horizon rises with every reading. It follows the live time far past the range's end only as far as points bear that time.
package clock

import (
	"cmp"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// countingFor is how long after its first reading a Keeper takes the nodes' word for the time that passed without a leader.
	countingFor = 4 * time.Second
	// maxDrift is how far right clocks may fall behind monotonic ones between two corrections.
	maxDrift = 2 * time.Second
	// maxOverruling is how far the other nodes' clocks may take the live time past control's, if the count of time bears those out.
	maxOverruling = time.Minute
	// noise is how far two readings of right clocks may differ, because reports are late.
	noise = time.Second
	// A jump is still the same one while it varies by less than one part in driftShare of what is yet to be followed.
	driftShare = 4
	// Published times are whole ticks.
	tick = int64(time.Millisecond)
)

// Keeper keeps the time for one leadership of control. Its moments are times on the leader's monotonic clock.
type Keeper struct {
	// state has Jump, JumpFor, Followed, Adrift and Resumed as of the last reading. Its other fields are not updated.
	state  cluster.Clock
	origin int64 // cluster time at moment 0
	// founded is false until a new cluster has taken its time from the clocks.
	founded bool
	// latestStart, unless it is 0, is the latest cluster time at moment 0 that a new cluster may take.
	latestStart int64
	// inherited is the part of Followed that an earlier leader decided on.
	inherited time.Duration

	started            bool          // there has been a reading
	readAt, countUntil time.Duration // the moment of the last one, and the end of countingFor
	// outvoted is set while most nodes deny a lasting jump ahead of control's clocks.
	outvoted bool
	// denied is set while most nodes, or most stores, deny a jump ahead, however new it is.
	denied bool
	// others is the othersJump of the last reading.
	others time.Duration
	// othersSince is the last moment at which the nodes at large were not far ahead of the live time.
	othersSince time.Duration
	// nodesOrigin is a time that most nodes' clocks had not passed at moment 0. They stand in for control's when those are wrong.
	nodesOrigin int64
	// reachedOrigin is a time that most of the clocks that were heard had reached at moment 0.
	reachedOrigin int64
}

// NewKeeper goes on from the last clock that was committed, or from the zero Clock for a new cluster.
func NewKeeper(last cluster.Clock, now time.Duration) Keeper {
	return Keeper{state: last, origin: last.Time - int64(now), founded: last.Time != 0, inherited: last.Followed, readAt: now, othersSince: now}
}

// StartNoLaterThan bounds the time that a new cluster takes from the clocks, given another reading of the present.
func (k *Keeper) StartNoLaterThan(t int64, now time.Duration) { k.latestStart = t - int64(now) }

func (k *Keeper) time(now time.Duration) int64 { return k.origin + int64(now) }

// Live returns the time that live points are taken to bear.
func (k *Keeper) Live(now time.Duration) int64 { return k.time(now) + int64(k.state.Followed) }

// Eager returns what the live time would be if it followed a jump ahead at once, unless the other nodes deny that.
func (k *Keeper) Eager(now time.Duration) int64 {
	if k.denied {
		return k.Live(now)
	}
	return k.time(now) + int64(max(k.state.Followed, k.state.Jump))
}

// Shown is Eager without a jump that the clocks no longer show.
func (k *Keeper) Shown(now time.Duration) int64 {
	return min(k.Eager(now), k.time(now)+int64(max(k.state.Jump, k.others, 0)))
}

// MayBeAhead reports whether there is reason to think that Eager is further past the true time than a delete waits. That is so if most
// nodes' clocks are a SmallJump behind it, and so are control's or cluster time. It is also so if no monotonic clock bears it out.
func (k *Keeper) MayBeAhead() bool {
	s, lead := k.state, time.Duration(k.Eager(0)-k.origin)
	if time.Duration(k.Eager(0)-k.reachedOrigin) > cluster.SmallJump {
		return lead-min(s.Jump, 0) > cluster.SmallJump
	}
	return lead-s.Least > cluster.SmallJump
}

// MayBeBehind reports whether there is reason to think that the true time is over a DeleteReach past Eager.
func (k *Keeper) MayBeBehind() bool {
	s := k.state
	return s.Most-time.Duration(k.Eager(0)-k.origin) > cluster.DeleteReach || s.Adrift && s.Untimed
}

// Started reports whether the Keeper has had a reading.
func (k *Keeper) Started() bool { return k.started }

// Outvoted reports whether control's clocks have long been ahead, and most nodes' clocks deny it.
func (k *Keeper) Outvoted() bool { return k.outvoted }

// Counting reports whether the Keeper still heeds Readings.Counted.
func (k *Keeper) Counting(now time.Duration) bool { return !k.started || now < k.countUntil }

// Present returns a time that live points have not passed, beyond which a point may be refused for good. It needs only
// Control and Counted of the readings.
func (k *Keeper) Present(r Readings, now time.Duration) int64 {
	_, shown := r.Control.middle()
	slow := time.Duration(shown-k.time(now)) < -noise
	switch {
	case k.state.Adrift:
		return never
	case !k.started && !r.Carried, slow && (!k.started || k.state.Resumed || k.state.Jump >= -noise):
		// Advance has yet to judge how much time the count may lack.
		return never
	case k.outvoted, slow:
		shown = k.nodesOrigin + int64(now)
	default:
		// The live time may not have followed the last reading yet, and the clocks may have gone back since Advance last judged them.
		shown = max(shown, k.time(now)+int64(max(k.state.Jump, k.others)))
	}
	return max(shown, k.Live(now), r.Counted+int64(k.state.Followed))
}

// Advance takes a reading, and returns c with the times that follow from it. Without the clocks of most of control it
// returns c as it is.
func (k *Keeper) Advance(c cluster.Clock, settings *cluster.Settings, r Readings, now time.Duration) cluster.Clock {
	if !r.Control.Quorate() {
		return c
	}
	k.count(r, now)
	k.watch(settings, r, now)
	k.follow(r, now)
	k.widen(r, now)
	k.settle(settings, r, now)
	k.state.Adrift = k.state.Adrift || k.farShort(settings)

	next := k.state
	reached, _ := r.Control.middle()
	next.Version, next.Hash = c.Version, c.Hash
	next.Time = point.AlignDown(k.time(now), tick)
	next.Aged = min(next.Time, point.AlignDown(reached, tick))
	next.Horizon = max(c.Horizon+tick, point.AlignDown(next.Time+int64(next.Warranted(next.Followed)+settings.Reach()), tick))
	return next
}

// Accept takes an operator's word that control's clocks are right as r shows them, and sets cluster time by them. It returns
// how far that moves it. Control must be quorate.
func (k *Keeper) Accept(r Readings, now time.Duration) time.Duration {
	jump := k.Jump(r, now)
	k.correct(jump)
	k.state, k.started, k.countUntil = cluster.Clock{}, true, now
	return jump
}

// count founds a new cluster's time, or adds the time that passed without a leader.
func (k *Keeper) count(r Readings, now time.Duration) {
	s, stopped := &k.state, k.founded && !k.started && !r.Carried
	if !k.founded {
		k.origin, k.founded = r.Control.nearest(heard(r.Nodes.Shown).nearest(0))-int64(now), true
		// Nothing bears control's clocks out yet, so the other nodes overrule them either way.
		_, nodes := heard(r.Nodes.Shown).middle()
		_, stores := heard(r.Stores).middle()
		k.origin = min(k.origin, max(nodes, stores)-int64(now))
		s.Followed = max(0, time.Duration(r.agreed()-k.time(now)))
		k.origin = min(k.origin, cmp.Or(k.latestStart, k.origin))
	}
	if !k.started {
		k.started, k.countUntil = true, now+countingFor
	}
	if missed := time.Duration(r.Counted - k.time(now)); missed > 0 && k.Counting(now) {
		// That time may have been taken for a jump, and must not count twice. Whether an earlier leader did so, only the clocks show.
		k.origin += int64(missed)
		kept := min(s.Followed, k.inherited)
		_, nodes := r.Nodes.middle()
		if s.Resumed {
			_, nodes = heard(r.Nodes.Shown).middle()
		}
		if jump := k.Jump(r, now); jump >= -noise {
			kept = min(kept, max(jump, time.Duration(nodes-k.time(now)), 0))
		}
		s.Followed = max(s.Followed-missed, kept)
		if twice := min(missed, s.Least-time.Duration(r.Unstopped-k.time(now))); s.Resumed && r.Unstopped != 0 && twice > noise {
			s.Least, s.Most = s.Least-twice, s.Most-twice // It was taken for a stop.
		}
	}
	if stopped {
		timed := max(0, time.Duration(r.Unstopped-k.time(now))-s.Least)
		s.Least, s.Most, s.Untimed = s.Least+timed, s.Most+timed, s.Untimed || r.Unstopped == 0
		s.Guessed = s.Guessed || r.Unstopped == 0
		// The wait gives machines that booted with wrong clocks time to set them, so it runs from their start.
		s.Resumed, s.Jump, s.JumpFor, k.readAt = true, k.Jump(r, now), min(r.Uptime, cluster.HorizonPatience), now
		live, shown := k.Live(now), k.time(now)+int64(s.Jump)
		denied := r.Nodes.mostPrefer(live, shown) || heard(r.Stores).mostPrefer(live, shown)
		if denied && s.Jump-s.Followed > cluster.SmallJump {
			s.JumpFor = 0 // Nothing shows that a jump which most nodes, or most stores, deny has lasted since then.
		}
	}
}

// Jump returns how far control's clocks are ahead of cluster time. While a member is silent, any time between two readings may
// be the majority's. The other nodes' clocks then decide, and otherwise what has held so far.
func (k *Keeper) Jump(r Readings, now time.Duration) time.Duration {
	likely := max(k.time(now), heard(r.Nodes.Shown).nearest(k.Live(now)))
	return time.Duration(r.Control.nearest(likely) - k.time(now))
}

// othersJump is Jump for the nodes at large. Unless control's clocks are behind cluster time, and so plainly wrong, the stores
// must show it too: routers alone prove nothing, however many there are.
func (k *Keeper) othersJump(r Readings, now time.Duration) time.Duration {
	shown := heard(r.Nodes.Shown).nearest(k.time(now))
	if k.state.Jump >= -noise {
		shown = min(shown, max(heard(r.Stores).nearest(k.time(now)), r.agreed()))
	}
	return time.Duration(shown - k.time(now))
}

// watch notes what the clocks show, for how long they have shown it, and whether the other nodes dispute it.
func (k *Keeper) watch(settings *cluster.Settings, r Readings, now time.Duration) {
	s, jump := &k.state, k.Jump(r, now)
	// Time in which no clock was read does not show that a jump has lasted.
	s.JumpFor += min(now-k.readAt, 2*settings.Pulse())
	if (jump - s.Jump).Abs() > max(noise, (s.Jump-s.Followed).Abs()/driftShare) {
		s.JumpFor = 0
	}
	s.Jump, k.readAt = jump, now

	// Even with no stop the count can lack time, as when nodes hear old clocks after a pause. Only a right clock would show that.
	k.others = k.othersJump(r, now)
	if k.others-s.Followed <= cluster.SmallJump {
		k.othersSince = now
	}
	slow := jump < -noise || k.others-max(jump, 0) > settings.FutureLimit()
	s.Adrift = slow && (s.Resumed || k.others < -noise) || s.Adrift && k.Counting(now) // A new leader has yet to hear most nodes.

	live, shown := k.Live(now), k.time(now)+int64(jump)
	mostDeny := !s.Resumed && r.Nodes.mostPrefer(live, shown)
	k.outvoted = mostDeny && s.State() == cluster.ClocksJumped && s.JumpFor >= cluster.HorizonPatience
	k.denied = mostDeny || !s.Resumed && heard(r.Stores).mostPrefer(live, shown)
	_, unpassed := r.Nodes.middle()
	reached, _ := heard(r.Nodes.Shown).middle()
	k.nodesOrigin, k.reachedOrigin = unpassed-int64(now), reached-int64(now)
}

// follow moves the live time toward the clocks.
func (k *Keeper) follow(r Readings, now time.Duration) {
	s := &k.state
	live, shown, lasted := k.Live(now), k.time(now)+int64(s.Jump), s.JumpFor >= cluster.HorizonPatience
	switch step := s.Jump - s.Followed; {
	case step > cluster.SmallJump:
		// Unless a stop of all nodes accounts for it, a large jump needs the other nodes' clocks too.
		if lasted && (s.Resumed || r.Nodes.halfPrefer(shown, live)) {
			s.Followed = s.Jump
		}
	case step >= -noise:
		// Small steps must not add up to a jump that the other nodes would have denied.
		allowed := s.Jump
		if !s.Resumed {
			allowed = min(allowed, max(0, time.Duration(r.Nodes.halfReached()-k.time(now)))+cluster.SmallJump)
		}
		// A reading that is a little early comes of a late report, or of drift.
		s.Followed = max(allowed, min(s.Followed, s.Jump), s.Followed-time.Millisecond, 0)
	case lasted && !s.Resumed && s.Jump.Abs() <= noise && !k.refuted() && r.Nodes.mostPrefer(shown, live):
		// Clocks that return to cluster time have been mended. Any other step back waits for settle.
		s.Followed = max(s.Jump, 0)
	}
	k.followOthers(r, now)
}

// followOthers raises the live time to the clocks of the nodes at large, if they are ahead of control's.
func (k *Keeper) followOthers(r Readings, now time.Duration) {
	s, others := &k.state, k.others
	lasted := s.Adrift && s.JumpFor >= cluster.HorizonPatience || now-k.othersSince >= cluster.HorizonPatience
	switch {
	case others-s.Jump <= noise, !s.Adrift && !r.Nodes.Quorate(), others-s.Followed > cluster.SmallJump && !lasted:
	case s.Jump < -noise || others-s.Jump <= maxOverruling:
		s.Followed = max(s.Followed, others)
	case s.Resumed:
		// It may be the others' clocks that are wrong, and a horizon cannot be taken back.
		s.Followed = max(s.Followed, time.Duration(r.agreed()-k.time(now)))
	}
}

// widen notes how late the true time may be, and how late points have been stamped.
func (k *Keeper) widen(r Readings, now time.Duration) {
	s := &k.state
	if s.Untimed && !k.Counting(now) {
		s.Most = max(s.Most, min(s.Followed, time.Duration(r.Nodes.halfReached()-k.time(now))))
	}
	stillShown := min(s.Borne, max(s.Jump, k.others))
	s.Borne = min(s.Followed, max(stillShown, time.Duration(r.Borne-k.time(now))))
}

// farShort reports whether the clocks may be slow by too much to pass for drift, and by enough to put live points in the future.
func (k *Keeper) farShort(settings *cluster.Settings) bool {
	return k.state.Shortfall() >= max(settings.LateWindow/2, settings.FutureLimit())
}

// refuted reports whether the clocks have gone back, by more than drift, to before the start of the range.
func (k *Keeper) refuted() bool { return k.state.Jump < min(k.state.Least, k.state.Followed)-maxDrift }

// settle believes clocks that have long been steady. The live time then follows them back as well as ahead, and cluster time
// joins it if it is near.
func (k *Keeper) settle(settings *cluster.Settings, r Readings, now time.Duration) {
	s, limit := &k.state, k.state.NextCorrection(settings)
	if s.JumpFor < settings.AgePatience() || s.State() == cluster.ClocksJumped || k.refuted() {
		return
	}
	believed := s.Followed
	if s.Jump < believed-noise && r.Nodes.mostPrefer(k.time(now)+int64(s.Jump), k.Live(now)) {
		believed = s.Jump
	}
	s.Followed, s.Resumed, s.Untimed, s.Adrift = max(believed, 0), false, false, false
	if believed <= limit && r.Nodes.halfPrefer(k.time(now)+int64(believed), k.time(now)) {
		if believed-s.Jump <= noise {
			// The live time gives up a small excess only slowly, and cluster time must not take that over.
			believed = min(believed, max(s.Jump, 0))
		}
		k.correct(believed)
	}
}

// correct moves cluster time, and begins to watch the clocks anew.
func (k *Keeper) correct(by time.Duration) {
	k.origin, k.others = k.origin+int64(by), k.others-by
	s := k.state
	k.state = cluster.Clock{Jump: s.Jump - by, Least: s.Least - by, Most: s.Most - by, Guessed: s.Guessed}
	k.inherited, k.outvoted = 0, false
}
