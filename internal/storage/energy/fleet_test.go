package energy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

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
	truths       []truth
}

// A truth is what a meter knew as it gave a reading.
type truth struct {
	used, unseen int64
	isTrue       bool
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
	m.truths = append(m.truths, truth{m.used, m.unseen, wh == m.register})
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
	live func(m *meter)
}

var families = []family{
	{"sound", func(m *meter) { m.beginAnywhere(); m.run(40, 0) }},
	{"new", func(m *meter) { m.begin(0); m.run(40, 0) }},
	{"false zeros", func(m *meter) { m.beginAnywhere(); m.run(40, 8) }},
	{"new, false zeros", func(m *meter) { m.begin(0); m.run(40, 8) }},
	{"exchange", func(m *meter) { m.beginAnywhere(); m.run(9, 0); m.exchange(m.IntN(3)); m.run(20, 0) }},
	{"exchange, false zeros", func(m *meter) { m.beginAnywhere(); m.run(9, 8); m.exchange(m.IntN(3)); m.run(30, 8) }},
	{"wrap", func(m *meter) { m.quiet = 100; m.beginBelowModulus(20 * m.perStep()); m.run(30, 0) }},
	{"wrap, quiet days", func(m *meter) { m.beginBelowModulus(20 * m.perStep()); m.run(30, 0) }},
	{"wrap, false zeros", func(m *meter) { m.beginBelowModulus(20 * m.perStep()); m.run(30, 8) }},
	{"wrap, garbage", func(m *meter) { m.beginBelowModulus(9 * m.perStep()); m.run(3, 0); m.garble(); m.run(9, 0) }},
	{"modulus, garbage", func(m *meter) { m.beginBelowModulus(1 << 50); m.run(3, 0); m.garble(); m.run(9, 0) }},
	{"modulus, exchange", func(m *meter) { m.beginBelowModulus(1 << 50); m.run(9, 0); m.exchange(0); m.run(9, 0) }},
	{"modulus, exchange, rest", func(m *meter) { m.beginBelowModulus(1 << 50); m.run(9, 0); m.exchange(1 + m.IntN(60)); m.run(9, 0) }},
	{"sessions", func(m *meter) { m.sessions(0) }},
	{"sessions, false zeros", func(m *meter) { m.sessions(20) }},
	{"daily reset", func(m *meter) { m.resetDaily(0) }},
	{"daily reset, false zeros", func(m *meter) { m.resetDaily(20) }},
	{"set back", func(m *meter) {
		m.beginAnywhere()
		m.register -= min(m.register, m.Int64N(10_000))
		m.unseen += m.use()
		m.show(m.register)
		m.run(30, 0)
	}},
	{"slightly low", func(m *meter) { m.begin(1e6 + m.Int64N(9e6)); m.spell(2+m.IntN(5), -m.Int64N(10_000)); m.run(9, 0) }},
	{"low", func(m *meter) { m.lowSpell(0) }},
	{"low, garbage", func(m *meter) { m.lowSpell(1) }},
	{"low, much garbage", func(m *meter) { m.lowSpell(3) }},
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

// miss returns by how many Wh some energy misses what the meter counted from one reading to another.
func (m *meter) miss(kwh float64, from, to int) int64 {
	wh, used := int64(math.Round(1000*kwh)), m.truths[to].used-m.truths[from].used
	return max(0, wh-used, used-(m.truths[to].unseen-m.truths[from].unseen)-wh)
}

// stepRows has a row for each step between some times.
type stepRows struct {
	times []int64
	sums  []Sum
}

func (r *stepRows) At(t int64) Place {
	i, _ := slices.BinarySearch(r.times, t+1)
	if i == len(r.times) {
		return Place{Span: point.Span{From: t, To: math.MaxInt64}}
	}
	return Place{point.Span{From: r.times[i-1], To: r.times[i]}, &r.sums[i]}
}

func (*stepRows) Unplaced(point.Span) (*Sum, int64) { panic("a step lies in no row") }

// hasSilentStep reports whether the energy between two true readings is wrong with no mark, or any unmarked step is more than that.
func (m *meter) hasSilentStep() bool {
	rows := &stepRows{m.times, make([]Sum, len(m.times))}
	integrate(termsOf(m.kind), Facts{}, rows, m.feed)
	var all Sum
	for from, to := 0, 1; to < len(m.times); to++ {
		if all.Join(&rows.sums[to]); !m.truths[to].isTrue && to+1 < len(m.times) {
			continue
		}
		used := float64(m.truths[to].used-m.truths[from].used+1) / 1000
		if !all.Estimated && m.miss(all.Gain.Float(), from, to) > 0 ||
			slices.ContainsFunc(rows.sums[from+1:to+1], func(s Sum) bool { return !s.Estimated && s.Gain.Float() > used }) {
			return true
		}
		from, all = to, Sum{}
	}
	return false
}

func (m *meter) feed(n Integrator) { n.AddPoints(m.times, column.Scaled{Integers: m.shown, Scale: 3}) }

// sums returns the meter's energy from its readings, its buckets and its hours.
func (m *meter) sums() [3]Sum {
	return tiersOf(m.kind, false, termsOf(m.kind), Facts{}, m.times, column.Scaled{Integers: m.shown, Scale: 3})
}

func TestTroubledMetersAreMarkedAndTheirEstimatesStayUseful(t *testing.T) {
	const mostMissed = 100e6 // Wh
	var missed int64
	for _, f := range families {
		before := missed
		for seed := range uint64(1000) {
			m := f.meter(seed)
			sums, sound := m.sums(), f.name == "sound" || f.name == "new"
			for _, sum := range sums {
				if !alike(sum, sums[0]) || sound && sum.Estimated {
					t.Fatalf("%s, seed %d: %v count %d Wh, and give %+v", f.name, seed, m.shown, m.used, sums)
				}
			}
			if missed += m.miss(sums[0].Gain.Float(), 0, len(m.times)-1); m.hasSilentStep() {
				t.Errorf("%s, seed %d: %v are wrong with no mark", f.name, seed, m.shown)
			}
		}
		t.Logf("%s: %.1f MWh", f.name, float64(missed-before)/1e6)
	}
	if t.Logf("%.1f MWh in all", float64(missed)/1e6); missed >= mostMissed {
		t.Fail()
	}
}

func TestTotalsThatStartAgainAreExactAsCounters(t *testing.T) {
	for _, f := range families {
		for seed := uint64(0); seed < 1000 && (f.name == "sessions" || f.name == "daily reset"); seed++ {
			m := f.meter(seed)
			m.kind.Quantity = point.Counter
			for _, sum := range m.sums() {
				if sum.Estimated || m.miss(sum.Gain.Float(), 0, len(m.times)-1) > 0 {
					t.Fatalf("%s, seed %d: %v count %d Wh, and give %+v", f.name, seed, m.shown, m.used, sum)
				}
			}
		}
	}
}
