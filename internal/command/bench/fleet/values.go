package fleet

// Decimals is the resolution of each field: 0.1 V, 0.001 kW and 0.1 °C.
var Decimals = [3]int{1, 3, 1}

var scales = [3]uint64{10, 1000, 10}

// Scaled returns the report's values in units of their resolution.
//
// A random walk would need state, so each series is a sum of levels that are
// held for different lengths of time. The tests hold its steps to those of
// recordings from real homes.
func (r Report) Scaled() [3]uint64 {
	m := r.Meter
	// Each meter's levels change at moments of its own. The offset also keeps the clock positive.
	clock := uint64(r.slot) + 1<<24 + m.seed>>44
	now := draw(m.seed, saltValues, r.slot)
	load := m.load(clock, now)
	return [3]uint64{m.voltage(clock, now>>32, load), load, m.temperature(clock)}
}

// held is a random number that stays the same for the given number of intervals.
func (m *Meter) held(clock, intervals uint64) uint64 {
	return draw(m.seed, saltValues+intervals, int64(clock/(intervals*slotsPerInterval)))
}

// spread maps 16 random bits onto [0, n).
func spread(random, n uint64) uint64 { return random & 0xffff * n >> 16 }

// load is a base, two appliances that switch on and off, and noise whose size depends on what is on.
func (m *Meter) load(clock, now uint64) uint64 {
	watts := 100 + spread(m.seed>>12, 700)
	short, long := m.held(clock, 7), m.held(clock, 41)
	if spread(short, 100) < 30 {
		watts += 50 + spread(short>>16, 1800)
	}
	if spread(long, 100) < 25 {
		watts += 200 + spread(long>>16, 2500)
	}
	noise := [4]uint64{2, 5, 16, 70}[short>>62]
	return watts + spread(now, noise) + spread(now>>16, noise/2+1)
}

// voltage wanders on several time scales, and sags by a volt for each kilowatt.
func (m *Meter) voltage(clock, now, watts uint64) uint64 {
	wander := spread(now, 7) + spread(now>>16, 4) + spread(m.held(clock, 2), 9) +
		spread(m.held(clock, 9), 14) + spread(m.held(clock, 67), 40)
	return 2250 + spread(m.seed>>28, 120) + wander - watts/100
}

// temperature drifts from one level to the next.
func (m *Meter) temperature(clock uint64) uint64 {
	const intervals = 23
	const period = intervals * slotsPerInterval
	from, to, part := spread(m.held(clock, intervals), 14), spread(m.held(clock+period, intervals), 14), clock%period
	return 150 + spread(m.seed>>20, 150) + (from*(period-part)+to*part)/period
}

// Values returns the numbers that the report's line spells.
func (r Report) Values() (values [3]float64) {
	for i, scaled := range r.Scaled() {
		values[i] = float64(scaled)
		if r.Meter.fleet.config.LongDecimals {
			values[i] += fraction(draw(r.Meter.seed+uint64(i)+1, saltValues, r.slot))
		}
		values[i] /= float64(scales[i])
	}
	return values
}
