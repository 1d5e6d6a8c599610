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
	rise.add(to.Value, second)
	rise.add(from.Value, -second)
	size := rise.Float()
	if r.Modulus > 0 && (size < -r.Slack || size+r.Slack >= r.Modulus) {
		// A reading that lies so far outside the register's range has no precision left.
		const mostWraps = 1 << 30
		wraps := math.Floor((size + r.Slack) / r.Modulus)
		if math.Abs(wraps) > mostWraps {
			return rise, false
		}
		rise.add(point.FromFloat(r.Modulus), -int64(wraps)*second)
		size = rise.Float()
	}
	return rise, -r.Slack <= size && size <= r.steepest(to.Time-from.Time)
}

// steepest returns the largest rise that is plausible over so many nanoseconds.
func (r *rule) steepest(gap int64) float64 {
	return r.Slack + float64(r.Rate*float64(gap))/float64(time.Hour)
}
