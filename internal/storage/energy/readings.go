package energy

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Nearly all readings are short decimals, lie whole milliseconds apart, and count in the same row as the one before. The loops in
// this file take stretches of those in plain integers, and leave any other reading to add.

// exactUnits converts a mantissa, by its scale, to units of 10^-exactPlaces.
var exactUnits = [exactPlaces + 1]int64{1e6, 1e5, 1e4, 1e3, 1e2, 1e1, 1}

// A stretch lasts at most longestStretch, and its powers have a size under a million, so that its area fits an int64.
const longestStretch = (1<<22 - 1) * millisecond

// A taker takes readings one at a time, or as a column with a Scale from 0 to exactPlaces.
type taker interface {
	add(point.Reading)
	addDecimals(times []int64, values column.Scaled)
}

// shortener has room for the short decimals of a column that has other values too.
type shortener struct{ times, integers []int64 }

// feed gives a taker the readings of a column, less the missing ones.
func (s *shortener) feed(to taker, times []int64, values column.Scaled) {
	if 0 <= values.Scale && values.Scale <= exactPlaces {
		to.addDecimals(times, values)
		return
	}
	for i := 0; i < len(times); i++ {
		s.times, s.integers = s.times[:0], s.integers[:0]
		for ; i < len(times); i++ {
			v := values.At(i)
			if units, ok := short(v); ok {
				s.times, s.integers = append(s.times, times[i]), append(s.integers, units)
			} else if v != point.Missing {
				break
			}
		}
		if to.addDecimals(s.times, column.Scaled{Integers: s.integers, Scale: exactPlaces}); i < len(times) {
			to.add(point.Reading{Time: times[i], Value: values.At(i)})
		}
	}
}

// AddPoints implements Integrator.
func (n *holder) AddPoints(times []int64, values column.Scaled) { n.feed(n, times, values) }

func (n *holder) addDecimals(times []int64, values column.Scaled) {
	for i := 0; i < len(times); i++ {
		if n.run.Known > 0 && n.doubt == 0 && n.Kind.Quantity.IsPower() {
			i += n.addPowers(times[i:], column.Scaled{Integers: values.Integers[i:], Scale: values.Scale})
			if n.push(point.Reading{Time: times[i-1], Value: values.At(i - 1)}); i == len(times) {
				return
			}
		}
		n.add(point.Reading{Time: times[i], Value: values.At(i)})
	}
}

// stretchEnd moves to the Place of a time, and returns how far a stretch from then may go.
func (n *holder) stretchEnd(t int64) int64 {
	n.moveTo(t)
	return min(n.place.To, later(t, longestStretch))
}

// book adds a stretch to its Place.
func (n *holder) book(gain, loss, nanoseconds int64) {
	if sum := n.place.Sum; sum != nil {
		sum.Gain.addUnits(gain)
		sum.Loss.addUnits(loss)
		sum.cover(nanoseconds)
	}
}

// addPowers takes at least one reading of a power, and goes on over any number of rows until one follows a gap longer than the hold.
func (n *holder) addPowers(times []int64, values column.Scaled) (taken int) {
	n.count(point.Reading{Time: times[0], Value: values.At(0)})
	// held has the power between each reading and the next.
	held, unit := values.Integers, exactUnits[values.Scale]
	if n.Kind.Quantity == point.PowerEnd {
		held = held[1:]
	}
	t, most, hold := times[0], mostMantissas[values.Scale], n.leastHold(times[0], times[len(times)-1])
	for taken = 1; taken < len(times) && times[taken]-t <= hold; {
		count, reached, net, loss := addUpAreas(t, n.stretchEnd(t), hold, times[taken:], held[taken-1:], most)
		if reached > t {
			n.book((net-loss)*unit, loss*unit, reached-t)
		} else {
			count, reached = 1, times[taken]
			n.spread(point.Reading{Value: point.FromDecimal(held[taken-1], values.Scale)}, t, reached)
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
func addUpAreas(t, end, hold int64, times, powers []int64, most int64) (count int, reached, net, loss int64) {
	for powers = powers[:len(times)]; count < len(times) && t < end; {
		gap := min(times[count], end) - t
		if times[count]-t > hold || gap%millisecond != 0 || max(powers[count], -powers[count]) >= most {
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

// AddPoints implements Integrator.
func (n *chain) AddPoints(times []int64, values column.Scaled) { n.feed(n, times, values) }

// addDecimals makes one Link of all the plain steps that follow a reading within its Place.
func (n *chain) addDecimals(times []int64, values column.Scaled) {
	for i := 0; i < len(times); i++ {
		n.add(point.Reading{Time: times[i], Value: point.FromDecimal(values.Integers[i], values.Scale)})
		n.moveTo(times[i])
		if i+1 == len(times) || times[i+1] > n.place.To {
			continue
		}
		end := min(n.place.To, n.facts.nextChange(times[i])-1)
		if steps := n.plainSteps(times[i:], column.Scaled{Integers: values.Integers[i:], Scale: values.Scale}, end); steps > 0 {
			n.addSpan(times[i:][:steps+1], column.Scaled{Integers: values.Integers[i:][:steps+1], Scale: values.Scale})
			i += steps
		}
	}
	n.bound()
}

// plainSteps counts the steps from a column's first reading up to a time, while they are clearly plain.
func (n *chain) plainSteps(times []int64, values column.Scaled, end int64) int {
	// The limit is a little too small, so that no rounding hides a break. A column of the largest steps adds up within an int64.
	const margin, largest = 0.999, 1 << 44
	rate, integers := n.rateAt(times[0]), values.Integers[:len(times)]
	var gap, fall, width int64
	for i := 1; i < len(times); i++ {
		if times[i] > end {
			return i - 1
		}
		// A longer gap only allows more, and most differ by a little jitter.
		step := integers[i] - integers[i-1]
		if times[i]-times[i-1] >= gap && uint64(step+fall) <= uint64(width) {
			continue
		}
		gap = times[i] - times[i-1]
		width = int64(min(margin*n.limit(rate, gap)*float64(point.Pow10[values.Scale]), largest))
		if n.Kind.Quantity == point.Net {
			fall, width = width, 2*width
		}
		if uint64(step+fall) > uint64(width) {
			return i - 1
		}
	}
	return len(times) - 1
}

// linkOf returns the Link of some plain steps, which lead from a column's first reading to its last.
func linkOf(times []int64, values column.Scaled, mayFall bool) Link {
	integers, last := values.Integers, len(times)-1
	var loss int64
	for i := 1; mayFall && i <= last; i++ {
		loss += min(0, integers[i]-integers[i-1])
	}
	still := last
	for still > 0 && integers[still-1] == integers[last] {
		still--
	}
	return Link{
		Reading: point.Reading{Time: times[last], Value: point.FromDecimal(integers[last], values.Scale)},
		Steps:   int64(last), Verdict: Sound, StillSince: times[still],
		Parts: Parts{decimal(integers[last]-integers[0]-loss, values.Scale), decimal(loss, values.Scale)},
	}
}
