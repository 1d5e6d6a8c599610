package summary

import (
	"math"
	"math/bits"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const second = int64(time.Second)

// amount adds up values times seconds. It is exact for short decimals and whole milliseconds.
type amount struct {
	units int64 // of 10^-point.MaxScale
	rest  float64
}

func (a *amount) add(v point.Value, nanoseconds int64) {
	n, whole := integerOf(v, point.MaxScale-amountPlaces)
	times := nanoseconds / millisecond
	if size := func(n int64) int { return bits.Len64(uint64(max(n, -n))) }; whole && nanoseconds%millisecond == 0 && max(size(n)+size(times), size(a.units)) <= 62 {
		a.units += n * times
	} else {
		// The conversion rounds the product, so that every processor gives the same sum.
		a.rest += float64(v.Float() * (float64(nanoseconds) / float64(second)))
	}
}

func (a amount) float() float64 {
	return float64(a.units)/float64(point.Pow10[point.MaxScale]) + a.rest
}

func (a amount) value() point.Value {
	mantissa, scale := a.units, point.MaxScale
	for ; scale > 0 && mantissa%10 == 0; scale-- {
		mantissa /= 10
	}
	if a.rest != 0 || max(mantissa, -mantissa) >= point.MantissaLimit {
		return point.FromFloat(a.float())
	}
	return point.FromReduced(mantissa, scale)
}

// flowBuilder makes the Flow of one field's readings, which come in order of time.
type flowBuilder struct {
	kind       point.FieldKind
	flow       point.Flow
	gain, loss amount
}

func (b *flowBuilder) addAll(times []int64, c column.Scaled) {
	for i, t := range times {
		if v := c.At(i); v != point.Missing {
			b.add(point.Reading{Time: t, Value: v})
		}
		if i == 0 && b.addLaterPowers(times, c) {
			return
		}
	}
}

// addLaterPowers is the short way to add all but the first of some readings of a power. It reports false, and adds none, unless
// their areas are exact integers.
func (b *flowBuilder) addLaterPowers(times []int64, c column.Scaled) bool {
	const places = point.MaxScale - amountPlaces
	last, held := len(times)-1, c.Integers
	if b.kind.Quantity == point.Register || last == 0 || c.Scale < 0 || c.Scale > places {
		return false
	}
	if b.kind.Quantity == point.PowerEnd {
		held = held[1:]
	}
	var gain, loss, leftover int64
	for i, n := range held[:last] {
		gap := times[i+1] - times[i]
		gain, loss, leftover = gain+max(n, 0)*(gap/millisecond), loss+min(n, 0)*(gap/millisecond), leftover|gap%millisecond
	}
	unit := point.Pow10[places-c.Scale]
	if leftover != 0 || magnitude(held)*float64(unit)*float64((times[last]-times[0])/millisecond) >= 1<<60 {
		return false
	}
	b.gain.join(amount{units: gain * unit})
	b.loss.join(amount{units: loss * unit})
	b.flow.Known, b.flow.Ends[1] = 2, point.Reading{Time: times[last], Value: c.At(last)}
	return true
}

func (b *flowBuilder) add(next point.Reading) {
	flow, most := &b.flow, 2
	if b.kind.Quantity == point.Register {
		if most = 4; flow.Known >= 2 {
			b.addRise(flow.Ends[flow.Known-2], flow.Ends[flow.Known-1], next)
		}
	} else if flow.Known > 0 {
		b.addArea(flow.Ends[flow.Known-1], next)
	}
	if flow.Known == 4 {
		flow.Ends[2] = flow.Ends[3]
	}
	flow.Known = min(flow.Known+1, most)
	flow.Ends[flow.Known-1] = next
}

func (b *flowBuilder) addArea(last, next point.Reading) {
	held, area := last.Value, &b.gain
	if b.kind.Quantity == point.PowerEnd {
		held = next.Value
	}
	if mantissa, _, decimal := held.Decimal(); decimal && mantissa < 0 || !decimal && held.Float() < 0 {
		area = &b.loss
	}
	area.add(held, next.Time-last.Time)
}

// addRise counts the rise from the last reading. If the step into that one was implausible, it may be a false reading, so the
// lesser plausible rise from it and from the one before counts.
func (b *flowBuilder) addRise(before, last, next point.Reading) {
	rise, plausible := b.rise(last, next)
	since := last.Time
	if _, sound := b.rise(before, last); !sound {
		if other, ok := b.rise(before, next); ok && (!plausible || other.float() < rise.float()) {
			rise, plausible, since = other, true, before.Time
		}
	}
	if !plausible {
		b.flow.Breaks++
		return
	}
	b.gain.join(rise)
	b.flow.Covered += next.Time - since
}

func (a *amount) join(other amount) {
	if a.rest += other.rest; max(a.units, -a.units, other.units, -other.units) < 1<<62 {
		a.units += other.units
	} else {
		a.rest += amount{units: other.units}.float()
	}
}

func (b *flowBuilder) rise(from, to point.Reading) (rise amount, plausible bool) {
	k := &b.kind
	rise.add(to.Value, second)
	rise.add(from.Value, -second)
	size := rise.float()
	if k.Modulus > 0 && (size < -k.Slack || size+k.Slack >= k.Modulus) {
		// A reading that lies so far outside the register's range has no precision left.
		const mostWraps = 1 << 30
		wraps := math.Floor((size + k.Slack) / k.Modulus)
		if math.Abs(wraps) > mostWraps {
			return rise, false
		}
		rise.add(point.FromFloat(k.Modulus), -int64(wraps)*second)
		size = rise.float()
	}
	return rise, -k.Slack <= size && size <= k.Slack+float64(k.Rate*float64(to.Time-from.Time))/float64(time.Hour)
}

// take returns the Flow, and starts the next.
func (b *flowBuilder) take() point.Flow {
	flow := b.flow
	flow.Gain, flow.Loss = b.gain.value(), b.loss.value()
	*b = flowBuilder{kind: b.kind}
	return flow
}
