package energy

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Nearly all readings are short decimals, lie whole milliseconds apart, and count in the same row as the one before. The loops in
// this file take stretches of those in plain integers, and leave any other reading to Integrator.add.

// exactUnits converts a mantissa, by its scale, to units of 10^-exactPlaces.
var exactUnits = [exactPlaces + 1]int64{1e6, 1e5, 1e4, 1e3, 1e2, 1e1, 1}

// A stretch lasts at most longestStretch, and its powers have a size under a million, so that its area fits an int64.
const longestStretch = (1<<22 - 1) * millisecond

// AddPoints adds readings to the run. Missing values are skipped.
func (n *Integrator) AddPoints(times []int64, values column.Scaled) {
	if 0 <= values.Scale && values.Scale <= exactPlaces {
		n.addDecimals(times, values)
		return
	}
	for i := 0; i < len(times); i++ {
		n.times, n.integers = n.times[:0], n.integers[:0]
		for ; i < len(times); i++ {
			v := values.At(i)
			if units, ok := short(v); ok {
				n.times, n.integers = append(n.times, times[i]), append(n.integers, units)
			} else if v != point.Missing {
				break
			}
		}
		if n.addDecimals(n.times, column.Scaled{Integers: n.integers, Scale: exactPlaces}); i < len(times) {
			n.add(point.Reading{Time: times[i], Value: values.At(i)})
		}
	}
}

// addDecimals is AddPoints for a Scale from 0 to exactPlaces.
func (n *Integrator) addDecimals(times []int64, values column.Scaled) {
	for i := 0; i < len(times); i++ {
		if n.run.Known >= n.rule.lookBack() && n.doubt == 0 {
			if i += n.addStretch(times[i:], column.Scaled{Integers: values.Integers[i:], Scale: values.Scale}); i == len(times) {
				return
			}
		}
		n.add(point.Reading{Time: times[i], Value: values.At(i)})
	}
}

// addStretch returns how many of the first readings it has added.
func (n *Integrator) addStretch(times []int64, values column.Scaled) (taken int) {
	if n.rule.Quantity == point.Register {
		taken = n.addRises(times, values)
	} else {
		taken = n.addPowers(times, values)
	}
	for i := max(0, taken-n.rule.lookBack()); i < taken; i++ {
		n.push(point.Reading{Time: times[i], Value: values.At(i)})
	}
	return taken
}

// stretchEnd moves to the Place of a time, and returns how far a stretch from then may go.
func (n *Integrator) stretchEnd(t int64) int64 {
	n.moveTo(t)
	return min(n.place.To, later(t, longestStretch))
}

// book adds a stretch to its Place.
func (n *Integrator) book(gain, loss, nanoseconds int64) {
	if sum := n.place.Sum; sum != nil {
		sum.Gain.addUnits(gain)
		sum.Loss.addUnits(loss)
		sum.cover(nanoseconds)
	}
}

func (n *Integrator) addRises(times []int64, values column.Scaled) int {
	from := n.last().Time
	taken, gain := n.addUpRises(times, values, n.stretchEnd(from))
	if taken > 0 {
		n.book(gain, 0, times[taken-1]-from)
	}
	return taken
}

// addPowers takes at least one reading of a power, and goes on over any number of rows until one follows a gap longer than the hold.
func (n *Integrator) addPowers(times []int64, values column.Scaled) (taken int) {
	n.count(point.Reading{Time: times[0], Value: values.At(0)})
	// held has the power between each reading and the next.
	held, unit := values.Integers, exactUnits[values.Scale]
	if n.rule.Quantity == point.PowerEnd {
		held = held[1:]
	}
	t, most := times[0], mostMantissas[values.Scale]
	for taken = 1; taken < len(times) && times[taken]-t <= n.hold; {
		count, reached, net, loss := n.addUpAreas(t, n.stretchEnd(t), times[taken:], held[taken-1:], most)
		if reached > t {
			n.book((net-loss)*unit, loss*unit, reached-t)
		} else {
			count, reached = 1, times[taken]
			n.spreadPower(point.FromDecimal(held[taken-1], values.Scale), t, reached)
		}
		taken, t = taken+count, reached
	}
	return taken
}

// A mantissa of a size under shortMantissa fits an int64 in units of 10^-exactPlaces.
const shortMantissa = 1 << 40

// short returns a value in units of 10^-exactPlaces, if it has such a mantissa.
func short(v point.Value) (units int64, ok bool) {
	mantissa, scale := v.Parts()
	if scale > exactPlaces {
		return 0, false
	}
	return mantissa * exactUnits[scale], max(mantissa, -mantissa) < shortMantissa
}

// addUpAreas adds up powers times milliseconds from the time t to at most the end. Each power lasts until the time of its index.
// It stops before a power whose size is most or more, or that lasts longer than the hold or not for whole milliseconds. It returns
// how many of the times it has reached, where it has stopped, the area, and the negative part of that.
func (n *Integrator) addUpAreas(t, end int64, times, powers []int64, most int64) (count int, reached, net, loss int64) {
	for powers = powers[:len(times)]; count < len(times) && t < end; {
		gap := min(times[count], end) - t
		if times[count]-t > n.hold || gap%millisecond != 0 || max(powers[count], -powers[count]) >= most {
			break
		}
		sum, negative := powers[count], min(powers[count], 0)
		if t += gap; t == times[count] {
			// Most meters report at even gaps, which share one multiplication.
			for count++; count < len(times) && times[count] == t+gap && times[count] <= end; count, t = count+1, t+gap {
				power := powers[count]
				if uint64(power) >= uint64(most) {
					if max(power, -power) >= most {
						break
					}
					negative += power
				}
				sum += power
			}
		}
		net, loss = net+sum*(gap/millisecond), loss+negative*(gap/millisecond)
	}
	return count, t, net, loss
}

// mostMantissas has, by scale, the mantissa of a million.
var mostMantissas = [exactPlaces + 1]int64{1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12}

// shortPower is short for a power, which must be under a million.
func shortPower(v point.Value) (units int64, ok bool) {
	mantissa, scale := v.Parts()
	if scale > exactPlaces {
		return 0, false
	}
	return mantissa * exactUnits[scale], mantissa^mantissa>>63 < mostMantissas[scale]
}

// addUpRises takes readings of a register up to a time, while they rise by clearly less than is plausible.
func (n *Integrator) addUpRises(times []int64, values column.Scaled, end int64) (taken int, gain int64) {
	t := n.last().Time
	first, ok := short(n.last().Value)
	before, sound := n.rule.pace(&n.run.Flow)
	if !ok || !sound || first == 0 {
		return 0, 0
	}
	const mostGain = 1 << 50
	var gap, steepest int64
	reached, unit := first, exactUnits[values.Scale]
	// These are a little too small, so that no rounding hides a leap.
	slack, step := int64(min(0.999*n.rule.Slack*float64(exactUnits[0]), mostGain)), int64(min(0.999*before*float64(exactUnits[0]), mostGain))
	most := shortMantissa * point.Pow10[values.Scale]
	for integers := values.Integers[:len(times)]; taken < len(times) && times[taken] <= end; taken++ {
		if times[taken]-t != gap {
			if gap = times[taken] - t; gap > n.hold {
				break
			}
			limit := n.rule.steepest(gap)
			if n.rule.Modulus > 0 {
				limit = min(limit, n.rule.Modulus-n.rule.Slack)
			}
			steepest = int64(min(0.999*limit*float64(exactUnits[0]), mostGain))
		}
		next := integers[taken] * unit
		if max(integers[taken], -integers[taken]) >= most || 2*(next-reached) >= max(next, -next) || uint64(next-reached) > uint64(steepest) || next-first > mostGain ||
			next-reached > max(slack, 2*step) && next-reached >= min(largeSlacks*slack, max(next, -next)/largeShare) {
			break
		}
		step, reached, t = next-reached, next, times[taken]
	}
	return taken, (reached - first) * (second / millisecond)
}
