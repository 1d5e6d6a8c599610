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
	// Unplaced returns the Sum for a long rise that no row contains, or nil if it is left out.
	Unplaced(point.Span) *Sum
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
	rule rule
	hold int64
	rows Rows

	place Place
	run   Run
	// doubt is for how many more readings the result depends on a guessed one.
	doubt int
	// times and integers are room for the short decimals of a column that has other values too.
	times, integers []int64
}

// NewIntegrator returns an Integrator. The hold must be a whole number of cold buckets.
func NewIntegrator(kind point.FieldKind, hold time.Duration, rows Rows) *Integrator {
	return &Integrator{rule: rule(kind), hold: int64(hold), rows: rows}
}

// Reach returns the time of the readings that bear on the energy of a range.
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

// EndRun returns the run of the readings that were added since the last, and whether there were any.
func (n *Integrator) EndRun() (Run, bool) {
	run := n.run
	run.LastGuessed = n.doubt > 0
	n.run, n.place, n.doubt = Run{}, Place{}, 0
	return run, run.Known > 0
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
	for _, next := range run.Ends[first:run.Known] {
		n.suspect(run.LastGuessed)
		n.push(point.Reading{Time: max(next.Time, n.last().Time), Value: next.Value})
	}
}

// EndJoin counts what follows a meter's last reading.
func (n *Integrator) EndJoin() {
	if n.run.Known > 0 && n.rule.Quantity == point.Power {
		last := n.last()
		n.spreadPower(last.Value, last.Time, later(last.Time, n.hold))
	}
	n.EndRun()
}

func (n *Integrator) last() point.Reading { return n.run.Ends[n.run.Known-1] }

// suspect notes whether the next reading is a guessed one.
func (n *Integrator) suspect(guessed bool) {
	if guessed {
		n.doubt = n.rule.lookBack() + 1
	}
}

func (n *Integrator) push(next point.Reading) {
	n.rule.push(&n.run.Flow, next)
	n.doubt = max(0, n.doubt-1)
}

// add takes the next reading of a run.
func (n *Integrator) add(next point.Reading) {
	if n.run.Known >= n.rule.lookBack() {
		n.count(next)
	} else {
		n.run.FirstGuessed = n.doubt > 0
	}
	n.push(next)
}

// count puts what a reading adds into the rows.
func (n *Integrator) count(next point.Reading) {
	switch known := n.run.Known > 0; {
	case n.rule.Quantity == point.PowerEnd && known:
		n.spreadPower(next.Value, max(next.Time-n.hold, n.last().Time), next.Time)
	case n.rule.Quantity == point.PowerEnd:
		n.spreadPower(next.Value, next.Time-n.hold, next.Time)
	case !known:
	case n.rule.Quantity == point.Power:
		last := n.last()
		n.spreadPower(last.Value, last.Time, min(next.Time, later(last.Time, n.hold)))
	default:
		if rise, since, plausible := n.rule.rise(&n.run.Flow, next); plausible {
			n.spreadRise(rise, since, next.Time)
		} else if sum := n.at(next.Time); sum != nil {
			sum.Breaks++
		}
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

func (n *Integrator) spreadRise(rise Amount, from, to int64) {
	if n.moveTo(from); to <= n.place.To || to-from > n.hold {
		sum := n.place.Sum
		if to > n.place.To {
			sum = n.rows.Unplaced(point.Span{From: from, To: to})
		}
		if n.marked(sum) != nil {
			sum.Gain.join(rise)
			sum.cover(to - from)
		}
		return
	}
	for t := from; t < to; t = n.place.To {
		if sum := n.at(t); sum != nil {
			part := min(to, n.place.To) - t
			sum.Gain.join(rise.share(part, to-from))
			sum.cover(part)
		}
	}
}
