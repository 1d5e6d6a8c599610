package energy

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// Guard is how many steps on each side of a break are in doubt.
	Guard = 96
	// longestSpell is how long after a break another step may undo it.
	longestSpell = 24 * hour
	// longestStill bounds the time before a step that counts as its own, because the total stood still.
	longestStill = int64(2 * time.Hour)
	// A wrap is a break if it is more than is sound in widestWrap.
	widestWrap = int64(15 * time.Minute)
)

// rule judges the steps of one meter's total.
type rule struct {
	Kind  point.FieldKind
	facts Facts
}

func (r *rule) rateAt(t int64) float64 { return least(r.facts.Rates, t, t, r.Kind.Rate) }

// limit returns the largest step that is sound at a rate over so many nanoseconds.
func (r *rule) limit(rate float64, nanoseconds int64) float64 {
	return r.Kind.Slack + float64(rate*float64(nanoseconds))/float64(time.Hour)
}

// fits reports whether a total of the kind may change by so much, where most is the limit.
func (r *rule) fits(size, most float64) bool {
	return size <= most && (size >= 0 || r.Kind.Quantity == point.Net && size >= -most)
}

// step returns what the step between two readings adds, and whether it is sound. The total had stood at the first since some time.
// A break adds nothing, unless it is a wide wrap.
func (r *rule) step(from, to point.Reading, stillSince int64) (adds Amount, sound bool) {
	if r.facts.leavesOwn(from.Time, to.Time) {
		return Amount{}, true
	}
	exchanges := r.facts.exchangesIn(from.Time, to.Time)
	rate, plain := r.rateAt(to.Time), riseOver(exchanges, from.Value, to.Value, point.Zero)
	most := r.limit(rate, to.Time-from.Time+min(from.Time-stillSince, longestStill))
	switch size := plain.Float(); {
	case r.fits(size, most):
		return plain, true
	case size > 0:
	case r.Kind.Quantity == point.Counter && len(exchanges) == 0 && r.fits(to.Value.Float(), most):
		return AmountOf(to.Value), true
	case r.Kind.Modulus > 0:
		if wrap := riseOver(exchanges, from.Value, to.Value, point.FromFloat(r.Kind.Modulus)); r.fits(wrap.Float(), most) {
			return wrap, wrap.Float() <= r.limit(rate, widestWrap)
		}
	}
	return Amount{}, false
}

// riseOver returns the rise from one value to another across some exchanges, plus a modulus.
func riseOver(exchanges []Exchange, from, to, modulus point.Value) (all Amount) {
	for _, e := range exchanges {
		all.join(difference(from, e.Final, point.Zero))
		from = e.Initial
	}
	all.join(difference(from, to, modulus))
	return all
}

// isPlain reports whether a step is sound by its two readings alone, and adds just their difference.
func (r *rule) isPlain(from, to point.Reading) (rise Amount, plain bool) {
	rise = difference(from.Value, to.Value, point.Zero)
	return rise, r.fits(rise.Float(), r.limit(r.Kind.Rate, to.Time-from.Time))
}

// standsOut reports whether one of two steps in a row may be a jump, which an estimate must see. See chain.isDetour.
func (r *rule) standsOut(one, other Amount) bool {
	a, b := math.Abs(one.Float()), math.Abs(other.Float())
	return max(a, b) > max(r.Kind.Slack, 2*min(a, b))
}
