// Package energy holds the rules by which readings give energy. A FlowBuilder keeps what those need of readings that go cold, and an
// Integrator applies them when a range is queried. docs/feeders.md states the rules.
package energy

import (
	"math"
	"math/bits"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	millisecond, second, hour = int64(time.Millisecond), int64(time.Second), int64(time.Hour)
	// exactPlaces is how many decimal places a value may have if its product with whole milliseconds is to be exact.
	exactPlaces = point.MaxScale - 3
)

// Amount adds up values times seconds. It is exact for short decimals and whole milliseconds, up to about 4 billion.
type Amount struct {
	units int64 // of 10^-point.MaxScale
	rest  float64
}

func bitsOf(n int64) int { return bits.Len64(uint64(max(n, -n))) }

func (a *Amount) add(v point.Value, nanoseconds int64) {
	n, whole := v.Integer(exactPlaces)
	if times := nanoseconds / millisecond; whole && nanoseconds%millisecond == 0 && max(bitsOf(n)+bitsOf(times), bitsOf(a.units)) <= 62 {
		a.units += n * times
	} else {
		// The conversion rounds the product, so that every processor gives the same sum.
		a.rest += float64(v.Float() * (float64(nanoseconds) / float64(second)))
	}
}

func (a *Amount) join(other Amount) {
	a.rest += other.rest
	a.addUnits(other.units)
}

func (a Amount) isNegative() bool { return a.rest == 0 && a.units < 0 || a.rest != 0 && a.Float() < 0 }

func (a Amount) minus(other Amount) Amount {
	a.join(Amount{-other.units, -other.rest})
	return a
}

// addUnits moves the units so far to the rest if their sum would overflow.
func (a *Amount) addUnits(units int64) {
	if sum := a.units + units; (sum^a.units)&(sum^units) >= 0 {
		a.units = sum
	} else {
		a.rest, a.units = a.rest+float64(a.units)/float64(second), units
	}
}

// Float returns the amount, rounded.
func (a Amount) Float() float64 { return float64(a.units)/float64(second) + a.rest }

// Scaled multiplies the amount by a factor, and divides it by the seconds of so many nanoseconds.
func (a Amount) Scaled(factor, nanoseconds float64) float64 {
	if a.rest == 0 {
		return float64(a.units) * factor / nanoseconds
	}
	// The last digits depend on the order in which inexact parts were added, so only 14 are kept.
	scaled := a.Float() * factor / (nanoseconds / float64(second))
	if places := 13 - math.Floor(math.Log10(math.Abs(scaled))); 0 <= places && places <= 22 {
		unit := math.Pow10(int(places))
		return math.Round(scaled*unit) / unit
	}
	return scaled
}

// share returns the fraction part/whole of the amount. The fraction must lie from 0 to 1.
func (a Amount) share(part, whole int64) Amount {
	if part == whole {
		return a
	}
	high, low := bits.Mul64(uint64(max(a.units, -a.units)), uint64(part))
	size, left := bits.Div64(high, low, uint64(whole))
	sign := a.units>>63 | 1
	return Amount{sign * int64(size), (Amount{units: sign * int64(left)}.Float() + float64(a.rest*float64(part))) / float64(whole)}
}

// Value returns the amount, which is exact if a decimal Value can be.
func (a Amount) Value() point.Value {
	mantissa, scale := a.units, point.MaxScale
	for ; scale >= 3 && mantissa%1000 == 0; scale -= 3 {
		mantissa /= 1000
	}
	for ; scale > 0 && mantissa%10 == 0; scale-- {
		mantissa /= 10
	}
	if a.rest != 0 || max(mantissa, -mantissa) >= point.MantissaLimit {
		return point.FromFloat(a.Float())
	}
	return point.FromReduced(mantissa, scale)
}

// AmountOf undoes Amount.Value.
func AmountOf(v point.Value) Amount {
	if units, whole := v.Integer(point.MaxScale); whole {
		return Amount{units: units}
	}
	return Amount{rest: v.Float()}
}

// difference returns the rise from one value to another, plus a modulus. Short decimals are subtracted before they become an Amount,
// since a total may be far too large for an exact one while its rise is not.
func difference(from, to, modulus point.Value) Amount {
	const unit, mostUnits = second / millisecond, 1 << 62 / (second / millisecond)
	a, shortFrom := short(from)
	b, shortTo := short(to)
	if shortFrom && shortTo && modulus == point.Zero && max(b-a, a-b) < mostUnits {
		return Amount{units: (b - a) * unit}
	}
	_, fromScale := from.Parts()
	_, toScale := to.Parts()
	_, modulusScale := modulus.Parts()
	scale := int(min(max(fromScale, toScale, modulusScale), point.MaxScale))
	a, shortFrom = from.Integer(scale)
	b, shortTo = to.Integer(scale)
	if m, shortModulus := modulus.Integer(scale); shortFrom && shortTo && shortModulus && bitsOf(b-a) <= 62 {
		return decimal(b-a+m, scale)
	}
	return Amount{rest: to.Float() - from.Float() + modulus.Float()}
}

func decimal(mantissa int64, scale int) Amount {
	if unit := point.Pow10[point.MaxScale-scale]; bitsOf(mantissa)+bitsOf(unit) <= 62 {
		return Amount{units: mantissa * unit}
	}
	return Amount{rest: float64(mantissa) / float64(point.Pow10[scale])}
}

// Parts are the parts of some energy above and below zero. Loss is not positive.
type Parts struct{ Gain, Loss Amount }

func (p *Parts) take(a Amount) {
	if a.isNegative() {
		p.Loss.join(a)
	} else {
		p.Gain.join(a)
	}
}

func (p *Parts) add(other Parts) {
	p.Gain.join(other.Gain)
	p.Loss.join(other.Loss)
}

// Net returns the gain and the loss together.
func (p Parts) Net() Amount {
	p.Gain.join(p.Loss)
	return p.Gain
}

// Gross returns import plus export.
func (p Parts) Gross() Amount { return p.Gain.minus(p.Loss) }

func partsOf(flow *point.Flow) Parts { return Parts{AmountOf(flow.Gain), AmountOf(flow.Loss)} }
