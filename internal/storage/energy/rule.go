package energy

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// rule says what each reading of one kind of field adds.
type rule point.FieldKind

// lookBack is on how many earlier readings that depends.
func (r *rule) lookBack() int {
	if r.Quantity == point.Register {
		return 2
	}
	return 1
}

func isZero(r point.Reading) bool { return r.Value.Float() == 0 }

// onlyZeros reports whether a Flow stands for two or more readings of a register, which are all 0.
func (r *rule) onlyZeros(flow *point.Flow) bool {
	return r.Quantity == point.Register && flow.Known >= 2 && isZero(flow.Ends[0]) && isZero(*flow.Last()) && isZero(beforeLast(flow))
}

// beforeLast returns the reading before a register's last. Zeros in a row count as one.
func beforeLast(flow *point.Flow) point.Reading {
	i := max(0, flow.Known-2)
	for i > 0 && isZero(flow.Ends[i]) && isZero(flow.Ends[i+1]) {
		i--
	}
	return flow.Ends[i]
}

// push makes a reading the last of a Flow's Ends. No number of zeros pushes out the reading before them.
func (r *rule) push(flow *point.Flow, next point.Reading) {
	if flow.Known > 2 && isZero(next) && isZero(*flow.Last()) {
		flow.Known--
	}
	if flow.Known == 4 {
		flow.Ends[2] = flow.Ends[3]
	}
	flow.Known = min(flow.Known+1, 2*r.lookBack())
	flow.Ends[flow.Known-1] = next
}

// held returns the power between two readings.
func (r *rule) held(last, next point.Reading) point.Value {
	if r.Quantity == point.PowerEnd {
		return next.Value
	}
	return last.Value
}

// An outcome is what a register's reading adds.
type outcome struct {
	// rise is spread over the time since then, if it is plausible.
	rise      Amount
	since     int64
	plausible bool
	// coveredSince is the start of the time that the reading covers.
	coveredSince int64
	// fellBack is set if the rise is from the reading before the last.
	fellBack bool
	// skipped is set if neither of those is 0.
	skipped bool
	// returned is set if the rise is what is left of one from an earlier level, so that some of it may belong to another time.
	returned bool
	// unsure is set if the readings fit another story too, which gives another energy. No Flow can keep that.
	unsure bool
	// opens is set if the rise is from a zero. mayOpen is set if it is across zeros, though the register is so small that it could be.
	opens, mayOpen bool
}

func riseFrom(before point.Reading, rise Amount) outcome {
	return outcome{rise: rise, since: before.Time, plausible: true, fellBack: true}
}

// fallback returns the reading from which a rise is tried too, if the last of a Flow's Ends may be a false one.
func (r *rule) fallback(flow *point.Flow) (_ point.Reading, doubted bool) {
	before := beforeLast(flow)
	_, sound := r.step(before, *flow.Last())
	return before, !sound
}

// judge returns what a register's next reading adds after a Flow's Ends: the lesser plausible rise from the last and from its fallback.
func (r *rule) judge(flow *point.Flow, next point.Reading) outcome {
	last := *flow.Last()
	o := outcome{since: last.Time, coveredSince: next.Time}
	o.rise, o.plausible = r.step(last, next)
	before, doubted := r.fallback(flow)
	if o.plausible && r.wrapsWidely(last, next, o.rise, int64(time.Hour)) {
		// Only the meter's own pace tells that from a new meter.
		var paced float64
		if step, _ := r.step(before, last); !doubted && !isZero(before) && before.Time < last.Time {
			paced = step.Float() * float64(next.Time-last.Time) / float64(last.Time-before.Time)
		}
		o.plausible, o.unsure = likelyWraps(next, o.rise, paced), o.rise.Float() >= surePaces*paced
	}
	switch {
	case !doubted:
		o.unsure = o.unsure || !o.plausible && r.beliesBreak(before, last, next)
	case r.isSmallReset(before, last) && o.plausible && o.rise.Float() < 0:
		// The register runs backwards, so its last fall was no reset.
		o.rise.join(difference(before.Value, last.Value, point.Zero, 0))
		o = riseFrom(before, o.rise)
	case r.isSmallReset(before, last) && r.isSmallReset(last, next):
		// Likewise, but this fall awaits the next reading in its turn.
		o = riseFrom(before, difference(before.Value, last.Value, point.Zero, 0))
	case !isZero(next):
		if isZero(before) {
			// A Flow may not know when the last of some zeros came, and the step from it has covered its time already.
			before.Time = last.Time
		}
		other, ok := r.step(before, next)
		gap, unsure := int64(time.Hour), o.unsure
		if isZero(last) {
			// A new meter may rest at 0 for any time, so the zeros count as one step.
			gap = min(gap, 2*(next.Time-last.Time))
		}
		if ok && r.wrapsWidely(before, next, other, gap) {
			ok, unsure = likelyWraps(next, other, 0) && (next.Time-before.Time)/restSteps < next.Time-last.Time, true
		}
		switch to := next.Value.Float(); {
		case !ok || !o.plausible:
		case other.Float() < 0 && 0 < to && to <= r.Slack:
			// It has started again.
			ok = false
		default:
			// A wrap, or a register below 0, can make the rise from a zero the lesser. Yet the zero is the one in doubt.
			ok = isZero(last) || !isZero(before) && other.Float() < o.rise.Float()
		}
		if ok {
			o = riseFrom(before, other)
			o.skipped = !isZero(before) && !isZero(last)
		}
		// The return from a slight fall is no leap, so it would pass for a load that was switched on.
		o.unsure = unsure || o.plausible && !o.fellBack && next != last && r.fellSlightly(before, last)
	}
	if isZero(last) && o.plausible && next.Value.Float() > 0 {
		_, fromZero := r.step(last, next)
		o.opens, o.mayOpen = !o.fellBack, o.fellBack && fromZero && r.isSmall(before) && r.isSmall(next)
	}
	switch {
	case isZero(last) || isZero(next) || r.isSmallReset(before, last) || r.isSmallReset(last, next):
		// Whether these are false shows only later, so each covers its own time, and a rise across them does not cover that again.
		o.coveredSince = last.Time
	case o.plausible:
		o.coveredSince = o.since
	}
	return o
}

// A wide wrap is sure if it is under surePaces times as fast as the step before it. Zeros for restSteps are likely a new meter's.
const surePaces, likelyPaces, restSteps = 4, 10, 5

// likelyWraps reports whether the part of a wide wrap below the modulus is in keeping with the meter's use. That shows in the part
// above, which a new meter has counted too, and in what the pace of the step before would give.
func likelyWraps(to point.Reading, rise Amount, paced float64) bool {
	return rise.Float()-to.Value.Float() <= likelyPaces*max(to.Value.Float(), paced)
}

// wrapsWidely reports whether a rise wraps, and is more than is plausible in so many nanoseconds.
func (r *rule) wrapsWidely(from, to point.Reading, rise Amount, gap int64) bool {
	return r.Modulus > 0 && to.Value.Float() < from.Value.Float() && rise.Float() > r.steepest(gap)
}

// beliesBreak reports whether a break follows a plausible fall, and may be no reset or new level. Either the register was running
// backwards already, or it has come back from what passed for a wrap.
func (r *rule) beliesBreak(before, last, next point.Reading) bool {
	fall := before.Value.Float() - last.Value.Float()
	if fall <= r.Slack {
		return fall > 0 && r.isSmallReset(last, next)
	}
	_, back := r.step(before, next)
	return back && next.Value.Float() >= before.Value.Float()
}

// isSmall reports whether a reading is above 0, by no more than is plausible in an hour.
func (r *rule) isSmall(at point.Reading) bool {
	return 0 < at.Value.Float() && at.Value.Float() <= r.steepest(int64(time.Hour))
}

func (r *rule) fellSlightly(from, to point.Reading) bool {
	fall := from.Value.Float() - to.Value.Float()
	return 0 < fall && fall <= r.large(from)
}

// isReset reports whether a register has gone to 0, or over half of the way down to it.
func isReset(from, to point.Reading) bool {
	a, b := from.Value.Float(), to.Value.Float()
	return b == 0 && a != 0 || 0 < b && b < a/2
}

func (r *rule) isSmallReset(from, to point.Reading) bool {
	return isReset(from, to) && from.Value.Float() > 0 && from.Value.Float()-to.Value.Float() <= r.Slack
}

func (r *rule) step(from, to point.Reading) (rise Amount, plausible bool) {
	rise = difference(from.Value, to.Value, point.Zero, 0)
	size, gap := rise.Float(), to.Time-from.Time
	if r.Modulus > 0 && (size < -r.Slack || size+r.Slack >= r.Modulus) {
		// A reading that lies so far outside the register's range has no precision left.
		const mostWraps = 1 << 30
		wraps := math.Floor((size + r.Slack) / r.Modulus)
		if math.Abs(wraps) > mostWraps {
			return rise, false
		}
		rise = difference(from.Value, to.Value, point.FromFloat(r.Modulus), int64(wraps))
		if size = rise.Float(); isZero(to) {
			// Given time, any fall to 0 would pass for a wrap.
			gap = 0
		}
	} else if isReset(from, to) {
		return rise, false
	}
	return rise, -r.Slack <= size && size <= r.steepest(gap)
}

// difference returns the rise from one value to another, less a modulus for each wrap. Short decimals are subtracted before they
// become an Amount, since a register may be far too large for an exact one while its rise is not.
func difference(from, to, modulus point.Value, wraps int64) Amount {
	a, shortFrom := from.Integer(exactPlaces)
	b, shortTo := to.Integer(exactPlaces)
	m, shortModulus := modulus.Integer(exactPlaces)
	const unit = second / millisecond
	if n := b - a - wraps*m; shortFrom && shortTo && shortModulus && max(bitsOf(m)+bitsOf(wraps), bitsOf(n)+bitsOf(unit)) <= 62 {
		return Amount{units: n * unit}
	}
	return Amount{rest: to.Float() - from.Float() - float64(float64(wraps)*modulus.Float())}
}

// steepest returns the largest rise that is plausible over so many nanoseconds.
func (r *rule) steepest(gap int64) float64 {
	return r.Slack + float64(r.Rate*float64(gap))/float64(time.Hour)
}
