package energy

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A trail remembers where a register stood before its breaks. Several false readings in a row look like a new meter, until the
// register leaps back to one of those levels.
type trail struct {
	counted Amount
	left    []level
	// doubted is the last reading that may be a false one, and trusted the one before it, or before its zeros.
	doubted, trusted point.Reading
	// skipped is that of the last outcome, and overlap the share of its rise that lies in its own step.
	skipped bool
	overlap Amount
	session session
}

// A level is the reading before a break, and what the trail had counted by then.
type level struct {
	point.Reading
	counted Amount
}

const mostLevels = 64

// A rise over the slack is large if it is over largeSlacks times that, or over one part in largeShare of the register. Each leap
// takes a cold row of its own, and a load that is switched on must seldom make one.
const largeSlacks, largeShare = 10, 100

func (r *rule) large(at point.Reading) float64 {
	return min(largeSlacks*r.Slack, math.Abs(at.Value.Float())/largeShare)
}

// isLeap reports whether a rise after a Flow's Ends is large, and doubles the register or its last step, or follows no sound pace.
func (r *rule) isLeap(flow *point.Flow, o outcome, next point.Reading) bool {
	rise := o.rise.Float()
	if !o.plausible || rise <= r.Slack || rise <= r.large(next) {
		return false
	}
	before, sound := r.pace(flow)
	return !sound || rise > min(2*before, math.Abs(next.Value.Float())/2)
}

// pace returns the size of a Flow's last step. That tells nothing if it is a break, or doubles the register as a false reading's end does.
func (r *rule) pace(flow *point.Flow) (size float64, sound bool) {
	step, sound := r.step(beforeLast(flow), *flow.Last())
	size = math.Abs(step.Float())
	return size, sound && 2*size <= math.Abs(flow.Last().Value.Float())
}

// isTelling reports whether an outcome has more to it than a Flow can keep.
func (o *outcome) isTelling() bool { return o.unsure || o.opens || o.mayOpen }

// isPlain reports whether an outcome is a rise from the last reading that no trail could change.
func (r *rule) isPlain(flow *point.Flow, o outcome, next point.Reading) bool {
	return o.plausible && !o.fellBack && !o.isTelling() && !r.isLeap(flow, o, next)
}

// needsTrail reports whether a trail must see the reading after a Flow's Ends.
func (r *rule) needsTrail(flow *point.Flow, next point.Reading) bool {
	o := r.judge(flow, next)
	return o.fellBack && (flow.Known == 2 || !isZero(*flow.Last())) || o.isTelling() || shifts(flow, o, next) || r.isLeap(flow, o, next)
}

// shifts reports whether a reading after a Flow's Ends puts the register on another level than 0, or its last.
func shifts(flow *point.Flow, o outcome, next point.Reading) bool {
	return !isZero(next) && (!o.plausible || isZero(*flow.Last()) && !o.fellBack)
}

// dwarfs reports whether an amount is under half of a leap, and under a tenth of the reading to which that leads. A register that
// has counted more since a break was truly new.
func dwarfs(leap Amount, next point.Reading, a Amount) bool {
	return math.Abs(a.Float()) < min(leap.Float()/2, next.Value.Float()/10)
}

func (t *trail) leave(last point.Reading) {
	if !isZero(last) {
		t.left = append(t.left[max(0, len(t.left)+1-mostLevels):], level{last, t.counted})
	}
}

// follow is rule.judge with a longer memory: a leap is also tried from each level, less what has been counted since.
func (t *trail) follow(r *rule, flow *point.Flow, next point.Reading) outcome {
	o, overlaps, overlap := r.judge(flow, next), t.skipped, t.overlap
	if last := *flow.Last(); isZero(last) && isZero(next) {
		t.doubted, t.trusted = next, beforeLast(flow)
	} else if !o.plausible || o.fellBack && isZero(beforeLast(flow)) {
		t.doubted, t.trusted = next, last
	}
	if t.skipped = o.skipped; !o.plausible {
		t.leave(*flow.Last())
		return o
	}
	if reopened := t.session.follow(r, flow, &o, next); !reopened && len(t.left) > 0 && r.isLeap(flow, o, next) {
		t.tryLevels(r, &o, next)
	}
	if last := flow.Last().Time; o.skipped {
		if t.overlap = o.rise.share(next.Time-last, next.Time-o.since); overlaps {
			o.yield(last, overlap)
		}
	}
	t.counted.join(o.rise)
	return o
}

func (t *trail) tryLevels(r *rule, o *outcome, next point.Reading) {
	// A level that the register is on already gives the same rise, but for rounding.
	leap, least := o.rise, 0.999*o.rise.Float()
	for _, from := range t.left {
		rise, plausible := r.step(from.Reading, next)
		since := t.counted.minus(from.counted)
		if rest := rise.minus(since); plausible && dwarfs(leap, next, since) && rest.Float() < least && (rest.Float() >= 0 || dwarfs(leap, next, rest)) {
			o.rise, o.returned, least = rest, true, rest.Float()
		}
	}
}

// yield leaves the time before the last reading to the rise on another level, which has counted an amount for it.
func (o *outcome) yield(last int64, counted Amount) {
	if o.coveredSince = last; o.returned || min(counted.Float(), o.rise.Float()) <= 0 {
		return
	}
	if o.rise, o.since, o.returned = o.rise.minus(counted), last, true; o.rise.Float() < 0 {
		o.rise = Amount{}
	}
}

// skip follows the readings of a run from its second to its last. Only one that begins with a reading twice can hide a break.
func (t *trail) skip(r *rule, run *Run) {
	if r.Quantity != point.Register || run.Known <= 2 {
		return
	}
	t.skipped = false
	from := run.Ends[1]
	if from == t.doubted {
		// A row of hours may go on from the reading before a false one.
		from = r.truer(t.trusted, from, *run.Last())
	}
	// One that doubles from there began with a false reading.
	if rise, plausible := r.step(from, *run.Last()); plausible && rise.Float() <= math.Abs(from.Value.Float()) || from != run.Ends[1] || run.Ends[0] != run.Ends[1] {
		t.counted.join(rise)
		return
	}
	t.leave(from)
	if before, doubted := r.fallback(&run.Flow); doubted {
		t.leave(before)
	}
}

// truer returns the one of the readings around a break from which the register has gone on to a later one.
func (r *rule) truer(before, last, later point.Reading) point.Reading {
	other, ok := r.step(before, later)
	if rise, plausible := r.step(last, later); ok && (!plausible || isZero(last) || 0 <= other.Float() && other.Float() < rise.Float()/2) {
		return before
	}
	return last
}

// misses returns by how much a Flow's gain, counted from a reading, misses the nearer of its last two.
func misses(flow *point.Flow, from point.Reading) float64 {
	reached := from.Value.Float() + flow.Gain.Float()
	return min(math.Abs(reached-beforeLast(flow).Value.Float()), math.Abs(reached-flow.Last().Value.Float()))
}

// showLevel is for a Flow whose first two readings have been added. If its breaks have left the register on another level, a run
// begins with where it would stand without them, so that the trail of Join learns of that. It reports whether one does.
func (n *Integrator) showLevel(flow *point.Flow) bool {
	from := flow.Ends[1]
	if _, sound := n.rule.step(flow.Ends[0], from); isZero(from) || !sound && !isZero(flow.Ends[0]) && misses(flow, flow.Ends[0]) < misses(flow, from) {
		from = flow.Ends[0]
	}
	unbroken := difference(point.Zero, from.Value, point.Zero, 0)
	unbroken.join(amountOf(flow.Gain))
	left := point.Reading{Time: flow.Ends[flow.Known-2].Time, Value: unbroken.value()}
	_, same := n.rule.step(left, *flow.Last())
	if !same {
		n.rule.push(&n.run.Flow, left)
		n.cutRun()
		n.run.Ends, n.run.Known = [4]point.Reading{left, left}, 2
		if flow.Known == 3 {
			n.rule.push(&n.run.Flow, flow.Ends[1])
		}
	}
	return !same
}
