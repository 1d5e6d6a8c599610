package energy

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A Place is where one meter's energy of some time counts.
type Place struct {
	point.Span
	// Sum is nil if that time is left out.
	Sum *Sum
}

// Rows are where an Integrator puts one meter's energy.
type Rows interface {
	// At returns the Place that holds a time, which is all of the meter's unbroken time in one row. It is valid until the next call.
	At(t int64) Place
	// Unplaced returns the Sum for a long rise that no row contains, or nil if it is left out, and how much of its time counts.
	Unplaced(point.Span) (*Sum, int64)
}

// A Run stands for some consecutive readings of a meter. All that they add among themselves has been counted. What its first
// readings add depends on earlier ones, and is counted by Join.
type Run struct {
	// The Flow has only its Ends.
	point.Flow
	// These say whether its first and its last readings were guessed from summaries that have no Flow.
	FirstGuessed, LastGuessed bool
}

// Integrator turns readings into energy, one meter at a time. A meter's readings may lie in several replica groups. Each group adds
// its own as runs, and whoever has all the runs joins them.
type Integrator struct {
	rule         rule
	hold, bucket int64
	rows         Rows

	place Place
	run   Run
	// cut has the runs before that one. A register's run ends before any step that is not plain, which leaves the step to Join.
	cut   []Run
	trail trail
	// doubt is for how many more readings the result depends on a guessed one.
	doubt int
	// times and integers are room for the short decimals of a column that has other values too.
	times, integers []int64
}

// NewIntegrator returns an Integrator. The hold must be a whole number of cold buckets.
func NewIntegrator(kind point.FieldKind, hold, bucket time.Duration, rows Rows) *Integrator {
	return &Integrator{rule: rule(kind), hold: int64(hold), bucket: int64(bucket), rows: rows}
}

// Reach returns the time of the readings that bear on the energy of a range. A register may need more: see Lacks.
func Reach(kind point.FieldKind, hold time.Duration, of point.Span) point.Span {
	before, after := 2*int64(hold), int64(hold)
	switch kind.Quantity {
	case point.Power:
		before, after = int64(hold), 0
	case point.PowerEnd:
		before = 0
	}
	return point.Span{From: max(of.From, before) - before, To: later(of.To, after)}
}

func later(t, by int64) int64 { return min(t, math.MaxInt64-by) + by }

// EndRun appends the runs of any readings that were added since the last call.
func (n *Integrator) EndRun(runs []Run) []Run {
	n.cutRun()
	runs = append(runs, n.cut...)
	n.reset()
	return runs
}

func (n *Integrator) cutRun() {
	if n.run.LastGuessed = n.doubt > 0; n.run.Known > 0 {
		n.cut = append(n.cut, n.run)
	}
	n.run = Run{}
}

func (n *Integrator) reset() {
	n.run, n.cut, n.trail, n.place, n.doubt = Run{}, n.cut[:0], trail{}, Place{}, 0
}

// Lacks reports whether readings before and after a meter's runs, which are in order, could add anything to a range. Many registers
// have always stood at 0, so what lies beyond runs of nothing but zeros is lacked only if thorough is set.
func (n *Integrator) Lacks(runs []Run, of point.Span, thorough bool) (earlier, later bool) {
	if register := n.rule.Quantity == point.Register; !register || len(runs) == 0 {
		return register, register
	}
	var all point.Flow
	earlier = true
	for i := range runs {
		for _, next := range runs[i].Ends[:runs[i].Known] {
			n.rule.push(&all, next)
			earlier = earlier && (next.Time >= of.From || all.Known < 2 || n.rule.onlyZeros(&all) || n.rule.mayHaveSkipped(&all))
		}
	}
	if !thorough && n.rule.onlyZeros(&all) {
		earlier = all.Ends[0].Time >= of.From
	}
	before, doubted := n.rule.fallback(&all)
	return earlier || n.Leaps(runs, of, 0), all.Last().Time < of.To || doubted && before.Time < of.To
}

// mayHaveSkipped reports whether a Flow has just two readings, of which the first may be a false one.
func (r *rule) mayHaveSkipped(flow *point.Flow) bool {
	_, doubted := r.fallback(flow)
	return flow.Known == 2 && doubted
}

// Leaps reports whether a register's runs have a leap within a range that depends on levels from before them all. It may return to
// one, or follow a leap that does, which changes what has been counted since the other levels. It counts only if it is over some
// share of its register. Zeros that may end a session which began before the runs count too.
func (n *Integrator) Leaps(runs []Run, of point.Span, share float64) bool {
	var all point.Flow
	var t trail
	// returns adds up the leaps that may return, and unsure is set once a level lies before one.
	returns, unsure := Amount{}, false
	for i := range runs {
		for j, next := range runs[i].Ends[:runs[i].Known] {
			if all.Known == 0 {
				t.session = session{first: next, followsOne: true, followsSmall: true, assumed: true}
			} else if j < 2 {
				o := n.rule.judge(&all, next)
				if t.session.assumed && t.session.doubts(&all, o, next) {
					if unsure = true; o.since < of.To && next.Time > of.From {
						return true
					}
				}
				if n.rule.isLeap(&all, o, next) {
					// A fall within the slack may have come just before the runs.
					least := Amount{rest: max(0, t.counted.minus(returns).Float()-n.rule.Slack)}
					mayReturn := dwarfs(o.rise, next, t.counted) || t.counted.Float() > 0 && dwarfs(o.rise, next, least)
					if (mayReturn || unsure) && o.since < of.To && next.Time > of.From && o.rise.Float() > share*next.Value.Float() {
						return true
					} else if mayReturn {
						returns.join(o.rise)
						unsure = unsure || len(t.left) > 0
					}
				} else if o.plausible && (all.Known < 2 || n.rule.onlyZeros(&all)) {
					// The first reading may be a false one.
					returns.join(o.rise)
				}
				t.follow(&n.rule, &all, next)
			}
			n.rule.push(&all, next)
		}
		t.skip(&n.rule, &runs[i])
	}
	return false
}

// Join counts what the first readings of a run add. It must be given all of a meter's runs in order, and EndJoin must follow.
func (n *Integrator) Join(run *Run) {
	first := min(run.Known, n.rule.lookBack())
	for _, next := range run.Ends[:first] {
		n.suspect(run.FirstGuessed)
		if n.run.Known > 0 {
			// The readings that two groups have guessed for one bucket may overlap.
			next.Time = max(next.Time, n.last().Time)
		}
		n.count(next)
		n.push(next)
	}
	n.trail.skip(&n.rule, run)
	for _, next := range run.Ends[first:run.Known] {
		n.suspect(run.LastGuessed)
		n.push(point.Reading{Time: max(next.Time, n.last().Time), Value: next.Value})
	}
	if endsInTwoZeros(&run.Flow) {
		n.run.Flow = point.Flow{Ends: [4]point.Reading{n.last(), n.last()}, Known: 2}
		n.suspect(true)
	}
}

// EndJoin counts what follows a meter's last reading.
func (n *Integrator) EndJoin() {
	if n.run.Known > 0 && n.rule.Quantity == point.Power {
		last := n.last()
		n.spreadPower(last.Value, last.Time, later(last.Time, n.hold))
		n.doubtRows(last.Time, later(last.Time, n.hold+n.bucket))
	}
	n.reset()
}

func (n *Integrator) last() point.Reading { return n.run.Ends[n.run.Known-1] }

// suspect notes whether the next reading is a guessed one.
func (n *Integrator) suspect(guessed bool) {
	if guessed {
		n.doubt = n.rule.lookBack() + 1
	}
}

func (n *Integrator) push(next point.Reading) {
	repeat := n.doubt == 1 && n.rule.Quantity == point.Register && isZero(next) && (n.run.Known == 0 || isZero(n.last()))
	if n.rule.push(&n.run.Flow, next); !repeat {
		n.doubt = max(0, n.doubt-1)
	}
}

// add takes the next reading of a run.
func (n *Integrator) add(next point.Reading) {
	switch {
	case n.run.Known < n.rule.lookBack():
	case n.rule.Quantity != point.Register:
		n.count(next)
	default:
		// The trail could not tell from which of its first readings a run has gone on, if they may be false.
		flow := &n.run.Flow
		if o := n.rule.judge(flow, next); n.rule.isPlain(flow, o, next) && (isZero(next) || !n.rule.onlyZeros(flow) && !n.rule.mayHaveSkipped(flow)) {
			n.countRise(o, next.Time)
		} else {
			n.cutRun()
		}
	}
	if n.run.Known < n.rule.lookBack() {
		n.run.FirstGuessed = n.doubt > 0
	}
	n.push(next)
}

// count puts what a reading adds into the rows.
func (n *Integrator) count(next point.Reading) {
	switch known := n.run.Known > 0; {
	case n.rule.Quantity == point.PowerEnd && known:
		n.spreadPower(next.Value, max(next.Time-n.hold, n.last().Time), next.Time)
		n.doubtRows(max(next.Time-n.hold-n.bucket, n.last().Time), next.Time)
	case n.rule.Quantity == point.PowerEnd:
		n.spreadPower(next.Value, next.Time-n.hold, next.Time)
		n.doubtRows(next.Time-n.hold-n.bucket, next.Time)
	case !known:
	case n.rule.Quantity == point.Power:
		last := n.last()
		n.spreadPower(last.Value, last.Time, min(next.Time, later(last.Time, n.hold)))
		n.doubtRows(last.Time, min(next.Time, later(last.Time, n.hold+n.bucket)))
	default:
		n.countRise(n.trail.follow(&n.rule, &n.run.Flow, next), next.Time)
	}
}

func (n *Integrator) countRise(o outcome, t int64) {
	if o.plausible {
		n.spread(o.since, t, func(sum *Sum, part int64) {
			sum.Gain.join(o.rise.share(part, t-o.since))
			sum.Estimated = sum.Estimated || o.returned
		})
	} else if sum := n.at(t); sum != nil {
		sum.Breaks++
	}
	if o.unsure {
		n.spread(o.since, t, func(sum *Sum, _ int64) { sum.Estimated = true })
	}
	if o.coveredSince < t {
		n.spread(o.coveredSince, t, (*Sum).cover)
	}
	if t-o.since <= n.hold+n.bucket {
		n.doubtRows(o.since, t)
	}
}

// doubtRows marks the rows of some time if the reading in hand depends on a guess, whose true time may be anywhere in its bucket.
func (n *Integrator) doubtRows(from, to int64) {
	for ; n.doubt > 0 && from < to; from = n.place.To {
		n.at(from)
	}
}

func (n *Integrator) moveTo(t int64) {
	if t < n.place.From || t >= n.place.To {
		n.place = n.rows.At(t)
	}
}

// at returns the Sum to which something of a time is to be added, or nil.
func (n *Integrator) at(t int64) *Sum {
	n.moveTo(t)
	return n.marked(n.place.Sum)
}

func (n *Integrator) marked(sum *Sum) *Sum {
	if sum != nil && n.doubt > 0 {
		sum.Estimated = true
	}
	return sum
}

func (n *Integrator) spreadPower(power point.Value, from, to int64) {
	for ; from < to; from = n.place.To {
		if sum := n.at(from); sum != nil {
			sum.hold(power, min(to, n.place.To)-from)
		}
	}
}

// spread calls add with each Sum that has a part of a rise's time, and the length of that part.
func (n *Integrator) spread(from, to int64, add func(sum *Sum, part int64)) {
	if n.moveTo(from); to <= n.place.To || to-from > n.hold {
		sum, part := n.place.Sum, to-from
		if to > n.place.To {
			sum, part = n.rows.Unplaced(point.Span{From: from, To: to})
		}
		if n.marked(sum) != nil {
			add(sum, part)
		}
		return
	}
	for t := from; t < to; t = n.place.To {
		if sum := n.at(t); sum != nil {
			add(sum, min(to, n.place.To)-t)
		}
	}
}
