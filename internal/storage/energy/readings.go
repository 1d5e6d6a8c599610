package energy

import "github.com/veltra-grid/wattshed/internal/data/point"

// Nearly all readings are short decimals, lie whole milliseconds apart, and count in the same row as the one before. The loops in
// this file take stretches of those in plain integers, and leave any other reading to Integrator.add.

// exactUnits converts a mantissa, by its scale, to units of 10^-exactPlaces.
var exactUnits = [exactPlaces + 1]int64{1e6, 1e5, 1e4, 1e3, 1e2, 1e1, 1}

// A stretch lasts at most longestStretch, and its powers have a size under a million, so that its area fits an int64.
const longestStretch = (1<<22 - 1) * millisecond

// AddPoints adds readings to the run. Missing values are skipped.
func (n *Integrator) AddPoints(times []int64, values []point.Value) {
	for i := 0; i < len(times); i++ {
		if n.run.Known >= n.rule.lookBack() && n.doubt == 0 {
			if i += n.addStretch(times[i:], values[i:]); i == len(times) {
				return
			}
		}
		if values[i] != point.Missing {
			n.add(point.Reading{Time: times[i], Value: values[i]})
		}
	}
}

// addStretch returns how many of the first readings it has added.
func (n *Integrator) addStretch(times []int64, values []point.Value) (taken int) {
	if n.rule.Quantity == point.Register {
		taken = n.addRises(times, values)
	} else {
		taken = n.addPowers(times, values)
	}
	for i := max(0, taken-2); i < taken; i++ {
		n.push(point.Reading{Time: times[i], Value: values[i]})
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

func (n *Integrator) addRises(times []int64, values []point.Value) int {
	from := n.last().Time
	taken, gain := n.addUpRises(times, values, n.stretchEnd(from))
	if taken > 0 {
		n.book(gain, 0, times[taken-1]-from)
	}
	return taken
}

// addPowers takes readings of a power, over any number of rows, until one is missing or follows a gap.
func (n *Integrator) addPowers(times []int64, values []point.Value) (taken int) {
	for last := n.last(); ; taken++ {
		count, net, loss := n.addUpAreas(last, times[taken:], values[taken:], n.stretchEnd(last.Time))
		if taken += count; count > 0 {
			n.book(net-loss, loss, times[taken-1]-last.Time)
			last = point.Reading{Time: times[taken-1], Value: values[taken-1]}
		}
		if taken == len(times) || values[taken] == point.Missing || times[taken]-last.Time > n.hold {
			return taken
		}
		next := point.Reading{Time: times[taken], Value: values[taken]}
		n.spreadPower(n.rule.held(last, next), last.Time, next.Time)
		last = next
	}
}

// short returns a value in units of 10^-exactPlaces, if its mantissa has at most 40 bits.
func short(v point.Value) (units int64, ok bool) {
	mantissa, scale := v.Parts()
	if scale > exactPlaces {
		return 0, false
	}
	return mantissa * exactUnits[scale], uint64(mantissa+1<<40) < 1<<41
}

// addUpAreas takes the readings of a power that follow one, up to a time.
func (n *Integrator) addUpAreas(last point.Reading, times []int64, values []point.Value, end int64) (taken int, net, loss int64) {
	before, ok := shortPower(last.Value)
	for t := last.Time; ok && taken < len(times); {
		gap := times[taken] - t
		if times[taken] > end || gap > n.hold || gap%millisecond != 0 {
			break
		}
		count, sum, negative := addUpPowers(values[taken:][:evenUntil(times[taken:], gap, end)])
		if count == 0 {
			break
		}
		taken, t = taken+count, t+int64(count)*gap
		if n.rule.Quantity == point.Power {
			// Each gap belongs to the reading before it.
			next, _ := shortPower(values[taken-1])
			sum, negative, before = sum+before-next, negative+min(before, 0)-min(next, 0), next
		}
		net, loss = net+sum*(gap/millisecond), loss+negative*(gap/millisecond)
	}
	return taken, net, loss
}

// evenUntil returns how many of the times, at least one, lie a gap apart and not after the end.
func evenUntil(times []int64, gap, end int64) int {
	due := times[0]
	for i, t := range times {
		if t != due || t > end {
			return i
		}
		due += gap
	}
	return len(times)
}

// addUpPowers adds up the first powers that are short, and those of them that are negative.
func addUpPowers(values []point.Value) (count int, sum, negative int64) {
	for i, v := range values {
		mantissa, scale := v.Parts()
		if scale > exactPlaces {
			return i, sum, negative
		}
		power := mantissa * exactUnits[scale]
		if uint64(mantissa) >= 1e6 {
			if max(mantissa, -mantissa) >= mostMantissas[scale] {
				return i, sum, negative
			}
			negative += min(power, 0)
		}
		sum += power
	}
	return len(values), sum, negative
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
func (n *Integrator) addUpRises(times []int64, values []point.Value, end int64) (taken int, gain int64) {
	t := n.last().Time
	first, ok := short(n.last().Value)
	if _, sound := n.rule.step(n.run.Ends[n.run.Known-2], n.last()); !ok || !sound {
		return 0, 0
	}
	const mostGain = 1 << 50
	var gap, steepest int64
	reached := first
	for values = values[:len(times)]; taken < len(times) && times[taken] <= end; taken++ {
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
		next, ok := short(values[taken])
		if !ok || uint64(next-reached) > uint64(steepest) || next-first > mostGain {
			break
		}
		reached, t = next, times[taken]
	}
	return taken, (reached - first) * (second / millisecond)
}
