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

// push makes a reading the last of a Flow's Ends.
func (r *rule) push(flow *point.Flow, next point.Reading) {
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

// rise returns what a register's next reading adds after a Flow's Ends, and since when. If the step into the last reading was
// implausible, that may be a false one, so the lesser plausible rise from it and from the one before counts.
func (r *rule) rise(flow *point.Flow, next point.Reading) (rise Amount, since int64, plausible bool) {
	before, last := flow.Ends[max(0, flow.Known-2)], flow.Ends[flow.Known-1]
	rise, plausible = r.step(last, next)
	if _, sound := r.step(before, last); !sound {
		if other, ok := r.step(before, next); ok && (!plausible || other.Float() < rise.Float()) {
			return other, before.Time, true
		}
	}
	return rise, last.Time, plausible
}

func (r *rule) step(from, to point.Reading) (rise Amount, plausible bool) {
	rise = difference(from.Value, to.Value, point.Zero, 0)
	size := rise.Float()
	if r.Modulus > 0 && (size < -r.Slack || size+r.Slack >= r.Modulus) {
		// A reading that lies so far outside the register's range has no precision left.
		const mostWraps = 1 << 30
		wraps := math.Floor((size + r.Slack) / r.Modulus)
		if math.Abs(wraps) > mostWraps {
			return rise, false
		}
		rise = difference(from.Value, to.Value, point.FromFloat(r.Modulus), int64(wraps))
		size = rise.Float()
	}
	return rise, -r.Slack <= size && size <= r.steepest(to.Time-from.Time)
}

// difference returns the rise from one value to another, less a modulus for each wrap. Short decimals are subtracted before they
// become an Amount, since a register may be far too large for an exact one while its rise is not.
func difference(from, to, modulus point.Value, wraps int64) (rise Amount) {
	a, shortFrom := from.Integer(exactPlaces)
	b, shortTo := to.Integer(exactPlaces)
	m, shortModulus := modulus.Integer(exactPlaces)
	const unit = second / millisecond
	if n := b - a - wraps*m; shortFrom && shortTo && shortModulus && max(bitsOf(m)+bitsOf(wraps), bitsOf(n)+bitsOf(unit)) <= 62 {
		return Amount{units: n * unit}
	}
	rise.add(to, second)
	rise.add(from, -second)
	rise.add(modulus, -wraps*second)
	return rise
}

// steepest returns the largest rise that is plausible over so many nanoseconds.
func (r *rule) steepest(gap int64) float64 {
	return r.Slack + float64(r.Rate*float64(gap))/float64(time.Hour)
}
