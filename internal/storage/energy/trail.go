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
}

// A level is the reading before a break, and what the trail had counted by then.
type level struct {
	point.Reading
	counted Amount
}

const mostLevels = 64

// isLeap reports whether a rise is over the slack, and over half of the reading to which it leads.
func (r *rule) isLeap(o outcome, next point.Reading) bool {
	return o.plausible && o.rise.Float() > max(r.Slack, math.Abs(next.Value.Float())/2)
}

// isPlain reports whether an outcome is a rise from the last reading that no trail could change.
func (r *rule) isPlain(o outcome, next point.Reading) bool {
	return o.plausible && !o.fellBack && !r.isLeap(o, next)
}

// dwarfs reports whether an amount is under a tenth of a reading. A register that has counted more since a break was truly new.
func dwarfs(next point.Reading, a Amount) bool { return math.Abs(a.Float()) < next.Value.Float()/10 }

func (t *trail) leave(last point.Reading) {
	if !isZero(last) {
		t.left = append(t.left[max(0, len(t.left)+1-mostLevels):], level{last, t.counted})
	}
}

// follow is rule.judge with a longer memory: a leap is also tried from each level, less what has been counted since.
func (t *trail) follow(r *rule, flow *point.Flow, next point.Reading) outcome {
	o := r.judge(flow, next)
	if !o.plausible {
		t.leave(*flow.Last())
		return o
	}
	if len(t.left) > 0 && r.isLeap(o, next) {
		// A level that the register is on already gives the same rise, but for rounding.
		least := 0.999 * o.rise.Float()
		for _, from := range t.left {
			rise, plausible := r.step(from.Reading, next)
			since := t.counted.minus(from.counted)
			if rest := rise.minus(since); plausible && dwarfs(next, since) && rest.Float() < least && (rest.Float() >= 0 || dwarfs(next, rest)) {
				o.rise, o.returned, least = rest, true, rest.Float()
			}
		}
	}
	t.counted.join(o.rise)
	return o
}

// skip follows the readings of a run from its second to its last. Only one that begins with a reading twice can hide a break.
func (t *trail) skip(r *rule, run *Run) {
	if r.Quantity != point.Register || run.Known <= 2 {
		return
	}
	if rise, plausible := r.step(run.Ends[1], *run.Last()); plausible || run.Ends[0] != run.Ends[1] {
		t.counted.join(rise)
		return
	}
	t.leave(run.Ends[1])
	if before, doubted := r.fallback(&run.Flow); doubted {
		t.leave(before)
	}
}

// showLevel is for a Flow whose first two readings have been added. If its breaks have left the register on another level, a run
// begins with where it would stand without them, so that the trail of Join learns of that.
func (n *Integrator) showLevel(flow *point.Flow) {
	from := flow.Ends[1]
	if isZero(from) {
		from = flow.Ends[0]
	}
	unbroken := difference(point.Zero, from.Value, point.Zero, 0)
	unbroken.join(amountOf(flow.Gain))
	left := point.Reading{Time: flow.Ends[flow.Known-2].Time, Value: unbroken.value()}
	if _, same := n.rule.step(left, *flow.Last()); !same {
		n.rule.push(&n.run.Flow, left)
		n.cutRun()
		n.run.Ends, n.run.Known = [4]point.Reading{left, left}, 2
		if flow.Known == 3 {
			n.rule.push(&n.run.Flow, flow.Ends[1])
		}
	}
}
