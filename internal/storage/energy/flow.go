package energy

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A Flow keeps facts and no verdicts, so that a later exchange, rate or kind reaches cold time. A total's row therefore ends at each
// step that is not plain, and beside each that stands out or leaves 0. Such a step then lies between two of the Ends.

// JoinedGap is the longest time between two readings of a Flow that stands for several buckets. Such a Flow gives the same energy
// as its readings only for a hold of at least that.
const JoinedGap = 15 * time.Minute

// FlowBuilder makes the Flow of one field's readings, which come in order of time.
type FlowBuilder struct {
	rule rule
	bare bool
	flow point.Flow
	sum  Sum
	// These are the Flow's Largest and the time from which it is Still.
	largest    Amount
	stillSince int64
}

// NewFlowBuilder returns an empty FlowBuilder, which may make bare Flows.
func NewFlowBuilder(kind point.FieldKind, bare bool) FlowBuilder {
	return FlowBuilder{rule: rule{Kind: kind}, bare: bare}
}

// endsKept returns how many readings a Flow keeps at each end.
func endsKept(q point.Quantity) int {
	if q.IsTotal() {
		return 2
	}
	return 1
}

// push makes a reading the last of a Flow's Ends, of which it keeps so many on each side.
func push(flow *point.Flow, next point.Reading, kept int) {
	if flow.Known == len(flow.Ends) {
		flow.Ends[2] = flow.Ends[3]
	}
	flow.Known = min(flow.Known+1, 2*kept)
	flow.Ends[flow.Known-1] = next
}

// Add adds the readings of a column, of which some may be missing. Its first is not, unless its Scale is column.AsValues.
func (b *FlowBuilder) Add(times []int64, c column.Scaled) {
	for i, t := range times {
		if v := c.At(i); v != point.Missing {
			b.add(point.Reading{Time: t, Value: v})
		}
		if i == 0 && b.addLaterPowers(times, c) {
			return
		}
	}
}

// Room returns how many of a column's first readings the Flow can take.
func (b *FlowBuilder) Room(times []int64, c column.Scaled) int {
	if !b.rule.Kind.Quantity.IsTotal() {
		return len(times)
	}
	edge := edgeOf(&b.flow, b.largest.Float())
	for i, t := range times {
		if v := c.At(i); v != point.Missing && !edge.advance(&b.rule, point.Reading{Time: t, Value: v}) {
			return i
		}
	}
	return len(times)
}

// roundGap rounds some nanoseconds down to whole seconds, or to one digit if they are less, since jitter would take room.
func roundGap(gap int64) int64 {
	unit := second
	for unit > max(1, gap) {
		unit /= 10
	}
	return gap - gap%unit
}

// An edge is what decides whether a total's row may have another reading.
type edge struct {
	last point.Reading
	step Amount // the last
	// known says how many readings the row has, if that is under two.
	known int
	// These are the row's Largest and ShortestGap, once it has three.
	largest float64
	gap     int64
}

func edgeOf(flow *point.Flow, largest float64) edge {
	return edge{*flow.Last(), difference(flow.Ends[max(0, flow.Known-2)].Value, flow.Last().Value, point.Zero), flow.Known, largest, flow.ShortestGap}
}

// advance moves on to a reading, and reports whether the row may have it.
func (e *edge) advance(r *rule, next point.Reading) bool {
	step, plain := r.isPlain(e.last, next)
	admitted := e.known == 0 || plain
	if e.known >= 2 {
		leavesZero := e.last.Value.IsZero() && !next.Value.IsZero()
		admitted = admitted && !leavesZero && !r.standsOut(e.step, step) && e.measure(r, math.Abs(step.Float()), roundGap(next.Time-e.last.Time))
	}
	e.last, e.step, e.known = next, step, e.known+1
	return admitted
}

// measure notes more steps, and reports whether the row would still show that all its steps are sound.
func (e *edge) measure(r *rule, largest float64, gap int64) bool {
	if e.known == 2 {
		e.gap = gap
	}
	e.largest, e.gap = max(e.largest, largest), min(e.gap, gap)
	return e.largest <= r.limit(r.Kind.Rate, e.gap)
}

// Joiner finds where one Flow cannot stand for several consecutive rows of a meter.
type Joiner struct {
	rule rule
	edge edge
	// made is the Quantity of the last Flow, and alone is set if nothing may join that.
	made  point.Quantity
	alone bool
}

// NewJoiner returns a Joiner for Flows that were made for the quantity of a kind.
func NewJoiner(kind point.FieldKind) Joiner { return Joiner{rule: rule{Kind: kind}} }

// Joins reports whether the next row may join the one before.
func (j *Joiner) Joins(row Row) bool {
	flow := row.Flow
	joins := j.edge.known == 0 || !j.alone && flow.Quantity == j.made && flow.Ends[0].Time-j.edge.last.Time <= int64(JoinedGap)
	if j.made = flow.Quantity; !j.rule.Kind.Quantity.IsTotal() {
		j.edge = edge{last: *flow.Last(), known: 1}
		return joins
	}
	for _, next := range flow.Ends[:min(2, flow.Known)] {
		joins = j.edge.advance(&j.rule, next) && joins
	}
	own := edgeOf(flow, flow.Largest.Float())
	if flow.Known > 2 {
		joins = joins && (flow.Quantity == 0 || j.edge.measure(&j.rule, own.largest, own.gap))
		j.edge.last, j.edge.step, j.edge.known = own.last, own.step, own.known
	}
	if !joins {
		j.edge = own
	}
	j.alone = flow.Breaks > 0 || flow.Quantity == 0 && (!row.looksPlain() || row.Count > int64(flow.Known) && flow.Known < len(flow.Ends))
	for i := 1; i < flow.Known && !j.alone; i += max(1, flow.Known-2) {
		_, plain := j.rule.isPlain(flow.Ends[i-1], flow.Ends[i])
		j.alone = !plain
	}
	return joins && !j.alone
}

// AddFlow adds the readings that a Flow stands for. It must be the first, or one that Joins.
func (b *FlowBuilder) AddFlow(flow *point.Flow) {
	if flow.Known == 0 {
		return
	}
	kept := endsKept(b.rule.Kind.Quantity)
	b.bare = flow.Quantity == 0
	for _, next := range flow.Ends[:min(kept, flow.Known)] {
		b.add(next)
	}
	if flow.Known <= kept {
		return
	}
	b.sum.add(partsOf(flow))
	if b.flow.Breaks += flow.Breaks; kept > 1 {
		b.measure(AmountOf(flow.Largest), flow.ShortestGap)
		if since := flow.Last().Time - flow.Still; since > flow.Ends[1].Time {
			b.stillSince = since
		}
	}
	for _, next := range flow.Ends[kept:flow.Known] {
		push(&b.flow, next, kept)
	}
}

// addLaterPowers is the short way to add all but the first of some readings of a power. It reports whether it could.
func (b *FlowBuilder) addLaterPowers(times []int64, c column.Scaled) bool {
	last := len(times) - 1
	if !b.rule.Kind.Quantity.IsPower() || last == 0 || c.Scale < 0 || c.Scale > exactPlaces {
		return false
	}
	held := c.Integers
	if b.rule.Kind.Quantity == point.PowerEnd {
		held = held[1:]
	}
	var gain, loss, leftover, sizes int64
	for i, n := range held[:last] {
		gap := times[i+1] - times[i]
		gain, loss = gain+max(n, 0)*(gap/millisecond), loss+min(n, 0)*(gap/millisecond)
		leftover, sizes = leftover|gap%millisecond, sizes|(n^n>>63)
	}
	unit := point.Pow10[exactPlaces-c.Scale]
	if leftover != 0 || bitsOf(sizes)+bitsOf(unit)+bitsOf((times[last]-times[0])/millisecond) > 61 {
		return false
	}
	b.sum.Gain.addUnits(gain * unit)
	b.sum.Loss.addUnits(loss * unit)
	push(&b.flow, point.Reading{Time: times[last], Value: c.At(last)}, 1)
	return true
}

func (b *FlowBuilder) add(next point.Reading) {
	q, last := b.rule.Kind.Quantity, *b.flow.Last()
	switch {
	case b.flow.Known == 0:
		b.stillSince = next.Time
	case q == point.Power:
		b.sum.hold(last.Value, next.Time-last.Time)
	case q == point.PowerEnd:
		b.sum.hold(next.Value, next.Time-last.Time)
	case q.IsInterval():
		b.sum.take(AmountOf(next.Value))
	default:
		b.addStep(last, next)
	}
	push(&b.flow, next, endsKept(q))
}

func (b *FlowBuilder) addStep(last, next point.Reading) {
	rise, plain := b.rule.isPlain(last, next)
	if rise != (Amount{}) {
		b.stillSince = next.Time
	}
	switch {
	case b.flow.Known < 2:
	case plain:
		b.sum.take(rise)
		b.measure(rise, roundGap(next.Time-last.Time))
	default:
		b.flow.Breaks++
	}
}

// measure notes the size and the gap of one of a total's later steps.
func (b *FlowBuilder) measure(step Amount, gap int64) {
	if step.isNegative() {
		step = Amount{}.minus(step)
	}
	if b.largest.minus(step).isNegative() {
		b.largest = step
	}
	if b.flow.Known == 2 || gap < b.flow.ShortestGap {
		b.flow.ShortestGap = gap
	}
}

// Take returns the Flow, and starts the next.
func (b *FlowBuilder) Take() point.Flow {
	flow := b.flow
	flow.Gain, flow.Loss = b.sum.Gain.Value(), b.sum.Loss.Value()
	if !b.bare && flow.Known > 0 {
		flow.Quantity = b.rule.Kind.Quantity
	}
	if !b.bare && flow.Known > 2 {
		flow.Largest, flow.Still = b.largest.Value(), flow.Last().Time-b.stillSince
	} else {
		flow.ShortestGap = 0
	}
	*b = FlowBuilder{rule: b.rule, bare: b.bare}
	return flow
}

// A Row is what a summary has of one field.
type Row struct {
	Flow                 *point.Flow
	Count                int64
	Least, Greatest, Sum point.Value
}

// Hides reports whether the row has readings other than its Ends.
func (r *Row) Hides() bool { return r.Count > int64(r.Flow.Known) }

// hasExtremeEnds reports whether the least and the greatest reading are among the Ends.
func (r *Row) hasExtremeEnds() (has bool) {
	var low, high bool
	for _, end := range r.Flow.Ends[:r.Flow.Known] {
		low, high = low || equal(end.Value, r.Least), high || equal(end.Value, r.Greatest)
	}
	return low && high
}

// looksPlain reports whether a bare Flow of a register shows no sign of a hidden fall or break.
func (r *Row) looksPlain() bool {
	flow, last := r.Flow, r.Flow.Last().Value
	rise := difference(flow.Ends[min(1, flow.Known-1)].Value, last, point.Zero)
	rounding := 1e-12 * math.Abs(last.Float())
	return flow.Breaks == 0 && r.hasExtremeEnds() && math.Abs(AmountOf(flow.Gain).minus(rise).Float()) <= rounding
}

func equal(a, b point.Value) bool { return a == b || a.IsZero() && b.IsZero() }
