package querytest

import (
	"cmp"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

const guard, day = 96, int64(24 * time.Hour)

type reading struct {
	time  int64
	value float64
}

// A total is all the readings of one meter. Step i leads to reading i.
type total struct {
	point.FieldKind
	facts    energy.Facts
	readings []reading
	adds     []float64
	broken   []bool
	// hides reports whether the reader may not see some of the time between two readings, which then make no step.
	hides func(i, j int) bool
}

// rise returns by how much the total rose from a reading to a later one, and whether an exchange lies between them.
func (m *total) rise(i, j int) (rise float64, exchanged bool) {
	a, b := m.readings[i], m.readings[j]
	rise = b.value - a.value
	for _, e := range m.facts.Exchanges {
		if a.time < e.At && e.At <= b.time {
			rise, exchanged = rise+e.Final.Float()-e.Initial.Float(), true
		}
	}
	return rise, exchanged
}

// between returns what one step from a reading to a later one would add, and whether it would be sound.
func (m *total) between(i, j int) (adds float64, sound bool) {
	a, b := m.readings[i], m.readings[j]
	if m.hides(i, j) {
		return 0, true
	}
	rise, exchanged := m.rise(i, j)
	for i > 0 && m.stoodStill(i) && !m.hides(i-1, i) && a.time-m.readings[i].time < int64(2*time.Hour) {
		i--
	}
	rate := cmp.Or(factAt(m.facts.Rates, b.time), m.Rate)
	most := m.Slack + rate*(time.Duration(b.time-a.time)+min(time.Duration(a.time-m.readings[i].time), 2*time.Hour)).Hours()
	rounded := func(x float64) float64 { return math.Round(x*1e7) / 1e7 }
	switch rise, wrap := rounded(rise), rounded(rise+m.Modulus); {
	case math.Abs(rise) <= most && (rise >= 0 || m.Quantity == point.Net):
		return rise, true
	case rise < 0 && m.Quantity == point.Counter && !exchanged && 0 <= b.value && b.value <= most:
		return b.value, true
	case rise < 0 && 0 <= wrap && wrap <= most:
		return wrap, wrap <= m.Slack+rate/4
	}
	return 0, false
}

// stoodStill reports whether a step adds nothing, and is neither a break nor a new start from 0.
func (m *total) stoodStill(i int) bool {
	return !m.broken[i] && m.adds[i] == 0 && (m.readings[i].value != 0 || m.size(i) == 0)
}

func (m *total) size(i int) float64 { return m.readings[i].value - m.readings[i-1].value }

// leadsBack reports whether the steps from first through last end where the total could have gone without them.
func (m *total) leadsBack(first, last int) bool {
	adds, sound := m.between(first-1, last)
	return sound || adds > 0
}

// isDetour reports whether step j can be the other end of a detour from the break i.
func (m *total) isDetour(i, j int) bool {
	const margin = 1e-7
	first, last := min(i, j), max(i, j)
	rise, _ := m.between(first-1, last)
	size := math.Abs(m.adds[j]) - margin
	if m.broken[j] {
		size = math.Abs(m.size(j)) - margin
	}
	if m.readings[first-1].value == 0 || m.readings[last].value == 0 || !m.leadsBack(first, last) || size <= math.Abs(rise) || !m.broken[j] && last > first+1 && m.readings[j-1].value != 0 && size <= m.Slack {
		return false
	}
	for k := first + 1; k < last; k++ {
		if !m.broken[k] {
			size -= 4 * math.Abs(m.adds[k])
		}
	}
	return size > 0
}

// wayBack returns the first step that ends a detour from a break, or 0.
func (m *total) wayBack(i int) int {
	for j, tried, still := i+1, 0, true; j < len(m.readings) && (j <= i+guard || m.readings[j].time-m.readings[i].time <= day); j++ {
		a, b := m.readings[j-1], m.readings[j]
		catchesUp := still && math.Abs(m.adds[j]) > m.Slack+cmp.Or(factAt(m.facts.Rates, b.time), m.Rate)*time.Duration(b.time-a.time).Hours()
		if still = still && (m.broken[j] || m.adds[j] == 0); m.broken[j] {
			tried, catchesUp = tried+1, false
		}
		if (j <= i+guard || m.broken[j] && tried <= 64 || catchesUp) && m.isDetour(i, j) {
			return j
		}
	}
	return 0
}

// detour returns the steps of the detour that a break begins or ends, of which the last is 0 if there is none. It has none before free.
func (m *total) detour(i, free int) (first, last int) {
	if last = m.wayBack(i); m.broken[last] && m.wayBack(last) > 0 {
		other := m.wayBack(last)
		stuck, otherStuck := m.readings[i-1].value == m.readings[last].value, m.readings[last-1].value == m.readings[other].value
		if stuck && !otherStuck || stuck == otherStuck && other-last < last-i {
			last = 0
		}
	}
	for d := 1; d <= guard && i-d >= free && (last == 0 || d < last-i); d++ {
		if m.isDetour(i, i-d) {
			return i - d, i
		}
	}
	return i, last
}

// estimate returns what each step adds, and whether that is in doubt.
func (m *total) estimate() (adds []float64, doubted []bool) {
	adds, doubted = append(adds, m.adds...), make([]bool, len(m.adds))
	mark := func(first, last int) {
		for k := max(1, first); k <= last && k < len(doubted); k++ {
			doubted[k] = true
		}
	}
	var open []int
	for i, free, short := 1, 1, false; i < len(adds); i++ {
		if !m.broken[i] {
			continue
		}
		if mark(i-guard, i+guard); i >= free {
			first, last := m.detour(i, free)
			if short = false; last > 0 {
				rise, _ := m.between(first-1, last)
				for k := first; k <= last; k++ {
					adds[k] = rise * float64(m.readings[k].time-m.readings[k-1].time) / float64(m.readings[last].time-m.readings[first-1].time)
				}
				mark(first, last)
				free, short = last+1, last-first <= guard && 2*math.Abs(rise) < math.Abs(m.size(i))
			}
		}
		if !short {
			open = append(open, i)
		}
	}
	m.markReturns(mark)
	for n, i := range open {
		for _, j := range open[n+1:] {
			if m.readings[j].time-m.readings[i].time > day {
				break
			}
			wrapped := m.Modulus > 0 && m.readings[j].value < m.readings[i-1].value
			if (wrapped || m.size(i)*m.size(j) < 0) && m.leadsBack(i, j) {
				mark(i, j)
			}
		}
	}
	return adds, doubted
}

// markReturns marks the steps that end in each hour within a day of a fall, if one of those is sound and half its size.
func (m *total) markReturns(mark func(first, last int)) {
	hourOf := func(i int) int64 { return m.readings[i].time / int64(time.Hour) }
	largest := map[int64]float64{}
	for i := 1; i < len(m.readings); i++ {
		if !m.broken[i] {
			largest[hourOf(i)] = max(largest[hourOf(i)], math.Abs(m.adds[i]))
		}
	}
	doubted := map[int64]bool{}
	for i := 1; i < len(m.readings); i++ {
		if !m.broken[i] {
			continue
		}
		fall, _ := m.rise(i-1, i)
		if fall = -fall; m.Quantity == point.Net {
			fall = math.Abs(fall)
		} else if fall < 0 {
			fall += m.Modulus
		}
		for hour := hourOf(i) - 24; fall > 0 && hour <= hourOf(i)+24; hour++ {
			doubted[hour] = doubted[hour] || largest[hour] > 0 && largest[hour] > fall/2-1e-8
		}
	}
	for i := 1; i < len(m.readings); i++ {
		if doubted[hourOf(i)] {
			mark(i, i)
		}
	}
}

// sidesOf cuts a step from a value at its exchanges. It stays whole, and is in doubt, unless all sides go its way.
func (m *total) sidesOf(step stretch, value float64) (sides []stretch) {
	rest := step
	for _, e := range m.facts.Exchanges {
		if step.from < e.At && e.At < step.to {
			old := stretch{step.meter, rest.from, e.At, e.Final.Float() - value, step.doubted}
			sides, rest.from, rest.amount, value = append(sides, old), e.At, rest.amount-old.amount, e.Initial.Float()
		}
	}
	sides = append(sides, rest)
	for _, side := range sides {
		if math.Abs(side.amount) > 1e-8 && side.amount*step.amount <= 0 {
			step.doubted = true
			return []stretch{step}
		}
	}
	return sides
}

// addTotal adds all the readings of a register, a net or a counter.
func (o *EnergyOracle) addTotal(meter string, readings []reading) {
	m := total{o.Kind, o.Facts[meter], readings, make([]float64, len(readings)), make([]bool, len(readings)), nil}
	m.hides = func(i, j int) bool { return !o.ownsAll(meter, readings[i].time, readings[j].time) }
	for i := 1; i < len(readings); i++ {
		adds, sound := m.between(i-1, i)
		m.adds[i], m.broken[i] = adds, !sound
	}
	adds, doubted := m.estimate()
	if last := len(readings) - 1; last >= 0 {
		o.leave(meter, readings[last], reading{time: never}, readings[last].time, never)
	}
	for i := 1; i < len(readings); i++ {
		a, b := readings[i-1], readings[i]
		if b.time < o.From || a.time >= o.To {
			continue
		}
		if m.hides(i-1, i) {
			o.leave(meter, a, b, a.time, b.time)
			continue
		}
		sides := []stretch{{meter, a.time, b.time, adds[i], doubted[i]}}
		if !m.broken[i] && len(m.facts.Exchanges) > 0 && !o.liesInOneRow(sides[0]) {
			sides = m.sidesOf(sides[0], a.value)
		}
		for _, side := range sides {
			o.addStep(side)
		}
		if !m.broken[i] {
			continue
		}
		if row, counts := o.rowAt(meter, b.time-1); counts {
			sum := o.Rows[row]
			sum.Breaks, sum.Estimated = sum.Breaks+1, true
			o.Rows[row] = sum
		}
		if o.isChosen(meter, a.time, b.time) {
			o.Breaks = append(o.Breaks, Break{meter, a.time, b.time, a.value, b.value})
		}
	}
}
