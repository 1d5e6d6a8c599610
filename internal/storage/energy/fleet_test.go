package energy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A meter makes the readings of a register, in Wh, and knows what it truly counted.
type meter struct {
	*rand.Rand
	kind point.FieldKind
	// It uses about so many watts, and reports every so many seconds.
	watts, every int64
	// quiet is the percentage of its use that is left on one day of the week.
	quiet int64
	// steady is set if it switches no large load on.
	steady bool

	now, register int64
	times, shown  []int64
	// No reading shows the part of used that is unseen, as between an old meter's last reading and a new one's first.
	used, unseen int64
}

func (m *meter) oneOf(choices ...int64) int64 { return choices[m.IntN(len(choices))] }

func (m *meter) perStep() int64 { return max(1, m.watts*m.every/3600) }

// use lets a step pass, and returns its energy.
func (m *meter) use() int64 {
	wh := m.perStep()/2 + m.Int64N(m.perStep()+1)
	if m.every <= 3600 && m.watts < 2000 && !m.steady && m.IntN(12) == 0 {
		wh += 7000 * m.every / 3600
	}
	if m.now/86400%7 == 0 {
		wh = wh * m.quiet / 100
	}
	return m.add(wh)
}

func (m *meter) add(wh int64) int64 {
	m.now, m.register, m.used = m.now+m.every, m.register+wh, m.used+wh
	return wh
}

func (m *meter) show(wh int64) {
	if m.kind.Modulus > 0 {
		wh %= int64(m.kind.Modulus) * 1000
	}
	m.times, m.shown = append(m.times, m.now*second), append(m.shown, wh)
}

// run adds true readings, but for one in so many, which begins some false zeros.
func (m *meter) run(steps, zerosIn int) {
	for range steps {
		if zerosIn > 0 && m.IntN(zerosIn) == 0 {
			for range 1 + m.IntN(3) {
				m.use()
				m.show(0)
			}
		}
		m.use()
		m.show(m.register)
	}
}

// begin gives the first readings, from a register of so many Wh.
func (m *meter) begin(wh int64) {
	m.register = wh
	m.show(wh)
	m.run(2, 0)
}

func (m *meter) beginAnywhere() { m.begin(1 + m.Int64N(60_000_000)) }

// beginBelowModulus gives the register 4 to 8 digits, and starts it two steps, and at most so many Wh more, below their end.
func (m *meter) beginBelowModulus(wh int64) {
	m.kind.Modulus = math.Pow10(4 + m.IntN(5))
	top := int64(m.kind.Modulus) * 1000
	m.begin(top - 2*m.perStep() - m.Int64N(min(wh, top-2*m.perStep())))
}

func (m *meter) exchange(zeros int) {
	m.unseen += m.use()
	m.register = m.Int64N(m.perStep()) + 1
	for range zeros {
		m.show(0)
		m.add(0)
	}
	m.unseen += m.register
	m.used += m.register
	m.show(m.register)
}

// sessions adds those of a charger, which goes back to 0 after each.
func (m *meter) sessions(zerosIn int) {
	m.every = m.oneOf(60, 300, 900)
	m.show(0)
	for range 8 {
		for m.register = 0; m.IntN(4) > 0 || m.shown[len(m.shown)-1] != 0; m.show(0) {
			m.add(0)
		}
		full := m.oneOf(3700, 11_000, 11_000, 22_000) * m.every / 3600
		m.add(1 + m.Int64N(full))
		m.show(m.register)
		for range m.IntN(1 << m.IntN(5)) {
			if zerosIn > 0 && m.IntN(zerosIn) == 0 {
				m.add(full)
				m.show(0)
			}
			m.add(full)
			m.show(m.register)
		}
	}
}

// spell adds readings that are off by so many Wh.
func (m *meter) spell(steps int, off int64) {
	for range steps {
		m.use()
		m.show(m.register + off)
	}
}

func (m *meter) garble() {
	m.use()
	m.show(m.oneOf(0, 100, 4_294_967_295))
}

// A family is a sort of meter.
type family struct {
	name string
	// Fewer than so many in a thousand are wrong with no mark, since their readings fit a commoner story. With 0, none is even marked.
	silent int
	live   func(m *meter)
}

var families = []family{
	{"sound", 0, func(m *meter) { m.beginAnywhere(); m.run(40, 0) }},
	{"new", 0, func(m *meter) { m.begin(0); m.run(40, 0) }},
	{"false zeros", 0, func(m *meter) { m.beginAnywhere(); m.run(40, 8) }},
	{"new, false zeros", 2, func(m *meter) { m.begin(0); m.run(40, 8) }},
	{"exchange", 0, func(m *meter) { m.beginAnywhere(); m.run(9, 0); m.exchange(m.IntN(3)); m.run(20, 0) }},
	{"exchange, false zeros", 1, func(m *meter) { m.beginAnywhere(); m.run(9, 8); m.exchange(m.IntN(3)); m.run(30, 8) }},
	{"wrap", 0, func(m *meter) { m.quiet = 100; m.beginBelowModulus(20 * m.perStep()); m.run(30, 0) }},
	{"wrap, quiet days", 1, func(m *meter) { m.beginBelowModulus(20 * m.perStep()); m.run(30, 0) }},
	{"wrap, false zeros", 3, func(m *meter) { m.beginBelowModulus(20 * m.perStep()); m.run(30, 8) }},
	{"wrap, garbage", 80, func(m *meter) { m.beginBelowModulus(9 * m.perStep()); m.run(3, 0); m.garble(); m.run(9, 0) }},
	{"modulus, garbage", 8, func(m *meter) { m.beginBelowModulus(1 << 50); m.run(3, 0); m.garble(); m.run(9, 0) }},
	{"modulus, exchange", 8, func(m *meter) { m.beginBelowModulus(1 << 50); m.run(9, 0); m.exchange(0); m.run(9, 0) }},
	{"modulus, exchange, rest", 3, func(m *meter) { m.beginBelowModulus(1 << 50); m.run(9, 0); m.exchange(1 + m.IntN(60)); m.run(9, 0) }},
	{"sessions", 40, func(m *meter) { m.sessions(0) }},
	{"sessions, false zeros", 25, func(m *meter) { m.sessions(20) }},
	{"daily reset", 6, func(m *meter) { m.resetDaily(0) }},
	{"daily reset, false zeros", 20, func(m *meter) { m.resetDaily(20) }},
	{"set back", 170, func(m *meter) {
		m.beginAnywhere()
		m.register -= min(m.register, m.Int64N(10_000))
		m.unseen += m.use()
		m.show(m.register)
		m.run(30, 0)
	}},
	{"slightly low", 10, func(m *meter) { m.begin(1e6 + m.Int64N(9e6)); m.spell(2+m.IntN(5), -m.Int64N(10_000)); m.run(9, 0) }},
	{"low", 1, func(m *meter) { m.lowSpell(0) }},
	{"low, garbage", 1, func(m *meter) { m.lowSpell(1) }},
	{"low, much garbage", 1, func(m *meter) { m.lowSpell(3) }},
}

func (m *meter) resetDaily(zerosIn int) {
	m.every, m.quiet = m.oneOf(900, 3600), 100
	m.begin(0)
	for range 3 {
		m.run(int(86400/m.every)-1, zerosIn)
		m.register = 0
		m.add(0)
		m.show(0)
	}
}

// lowSpell has a fall whose return is plausible in one step, and so many readings of garbage between them.
func (m *meter) lowSpell(garbage int) {
	m.every, m.watts, m.steady = m.oneOf(100, 300, 900), 100, true
	drop := 1500 + m.Int64N(m.every*20)
	m.begin(drop + m.Int64N(2*drop))
	m.run(m.IntN(12), 0)
	m.watts = 10
	m.spell(2+m.IntN(15), -drop)
	for range garbage {
		m.garble()
		m.spell(1+m.IntN(15), -drop)
	}
	m.run(4, 0)
}

func (f family) meter(seed uint64) *meter {
	m := &meter{Rand: rand.New(rand.NewPCG(seed, 5)), kind: point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}}
	m.watts, m.every, m.quiet = m.oneOf(100, 400, 1500, 10_000, 40_000), m.oneOf(15, 60, 300, 900, 3600, 86400, 86400), m.oneOf(0, 5, 15, 50)
	m.now = 86400 + m.Int64N(7*86400)
	f.live(m)
	return m
}

// isRight reports whether a Sum has what the meter counted.
func (m *meter) isRight(sum Sum) bool {
	wh := int64(math.Round(1000 * sum.Gain.Float()))
	return m.used-m.unseen <= wh && wh <= m.used
}

// coldFlows returns the Flows of some readings by bucket, and by hour, as a file has them.
func coldFlows(kind point.FieldKind, times, wh []int64) (buckets, hours []point.Flow) {
	b := NewFlowBuilder(kind)
	for from, to := 0, 0; from < len(times); from = to {
		to, _ = slices.BinarySearch(times, point.AlignDown(times[from], 300*second)+300*second)
		to = from + b.Room(times[from:to], column.Scaled{Integers: wh[from:to], Scale: 3})
		b.Add(times[from:to], column.Scaled{Integers: wh[from:to], Scale: 3})
		buckets = append(buckets, b.Take())
	}
	cuts, hourOf := append(Unjoinable(nil, kind, buckets), len(buckets)), func(i int) int64 { return buckets[i].Ends[0].Time / int64(time.Hour) }
	for i := range buckets {
		if b.AddFlow(&buckets[i]); slices.Contains(cuts, i+1) || hourOf(i) != hourOf(i+1) {
			hours = append(hours, b.Take())
		}
	}
	return buckets, hours
}

// sumOf returns the energy of all that feed adds.
func sumOf(kind point.FieldKind, feed func(*Integrator)) Sum {
	var row oneRow
	n := NewIntegrator(kind, time.Hour, 5*time.Minute, &row)
	feed(n)
	for _, run := range n.EndRun(nil) {
		n.Join(&run)
	}
	n.EndJoin()
	return row.Sum
}

func sumOfFlows(kind point.FieldKind, flows []point.Flow) Sum {
	return sumOf(kind, func(n *Integrator) {
		for i := range flows {
			n.AddFlow(&flows[i], 0)
		}
	})
}

// sums returns the meter's energy from its readings, its buckets and its hours.
func (m *meter) sums() [3]Sum {
	buckets, hours := coldFlows(m.kind, m.times, m.shown)
	hot := sumOf(m.kind, func(n *Integrator) { n.AddPoints(m.times, column.Scaled{Integers: m.shown, Scale: 3}) })
	return [3]Sum{hot, sumOfFlows(m.kind, buckets), sumOfFlows(m.kind, hours)}
}

func TestRealisticMetersAreRightOrSayThatTheyAreEstimated(t *testing.T) {
	for _, f := range families {
		var silent [3]int
		for seed := range uint64(1000) {
			m := f.meter(seed)
			sums := m.sums()
			for tier, sum := range sums {
				if !m.isRight(sum) && !sum.Estimated {
					silent[tier]++
				}
				differs := math.Abs(sum.Gain.Float()-sums[0].Gain.Float()) > 1e-6 && !sum.Estimated && !sums[0].Estimated
				if differs || f.silent == 0 && (sum.Estimated || !m.isRight(sum)) {
					t.Fatalf("%s, seed %d: %v count %d Wh, and give %+v", f.name, seed, m.shown, m.used, sums)
				}
			}
		}
		if slices.Max(silent[:]) >= max(1, f.silent) {
			t.Errorf("%s: %v are wrong with no mark, hot, by bucket and by hour", f.name, silent)
		}
	}
}
