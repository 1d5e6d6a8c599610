package energy

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// JoinedGap is the longest time between two readings of a Flow that stands for several buckets. Such a Flow gives the same energy
// as its readings only for a hold of at least that.
const JoinedGap = 15 * time.Minute

// Unjoinable appends the indexes of those of a meter's Flows for which one cannot stand together with the one before, some maybe
// twice. A joined Flow must hide no long gap, no leap, no doubt, no skips in a row, no second shift, nor a rise from 0.
func Unjoinable(cuts []int, kind point.FieldKind, flows []point.Flow) []int {
	// skippedIn is the Flow of the last reading if that may have skipped, or else -1.
	r, all, wasAtZero, skippedIn := rule(kind), point.Flow{}, false, 0
	shiftedIn := -1
	cut := func(i int) {
		if i > 0 {
			cuts = append(cuts, i)
		}
	}
	for i := range flows {
		flow := &flows[i]
		if flow.Known == 0 {
			continue
		}
		atZero := r.Quantity == point.Register && isZero(flow.Ends[0]) && isZero(flow.Ends[min(1, flow.Known-1)])
		if all.Known > 0 && flow.Ends[0].Time-all.Last().Time > int64(JoinedGap) || wasAtZero && !atZero {
			cut(i)
		}
		for j, next := range flow.Ends[:flow.Known] {
			if r.Quantity != point.Register || j >= 2 {
				skippedIn = -1
			} else if all.Known >= 2 {
				o := r.judge(&all, next)
				if o.skipped && skippedIn >= 0 {
					cut(skippedIn)
					cut(i)
				} else if o.isTelling() || r.isLeap(&all, o, next) {
					cut(i)
				}
				if shifts(&all, o, next) {
					if shiftedIn >= 0 && next.Time-flows[shiftedIn].Ends[0].Time < int64(JoinedGap) {
						cut(i)
					}
					shiftedIn = i
				}
				if skippedIn = -1; o.skipped {
					skippedIn = i
				}
			}
			r.push(&all, next)
		}
		wasAtZero = atZero
	}
	cut(skippedIn)
	return cuts
}

// FlowBuilder makes the Flow of one field's readings, which come in order of time.
type FlowBuilder struct {
	rule  rule
	flow  point.Flow
	sum   Sum
	trail trail
}

// NewFlowBuilder returns an empty FlowBuilder.
func NewFlowBuilder(kind point.FieldKind) FlowBuilder { return FlowBuilder{rule: rule(kind)} }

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

// Room returns how many of a column's first readings the Flow can take, and still give the same energy whatever came before it.
func (b *FlowBuilder) Room(times []int64, c column.Scaled) int {
	flow := b.flow
	for i := 0; i < len(times) && b.rule.Quantity == point.Register; i++ {
		next := point.Reading{Time: times[i], Value: c.At(i)}
		if next.Value == point.Missing {
			continue
		}
		if flow.Known >= 2 && (b.rule.onlyZeros(&flow) && !isZero(next) || b.rule.needsTrail(&flow, next)) {
			return i
		}
		b.rule.push(&flow, next)
	}
	return len(times)
}

// AddFlow adds the readings that a Flow of the same kind stands for.
func (b *FlowBuilder) AddFlow(flow *point.Flow) {
	first := min(flow.Known, b.rule.lookBack())
	for _, next := range flow.Ends[:first] {
		b.add(next)
	}
	if first == flow.Known {
		return
	}
	b.sum.Gain.join(amountOf(flow.Gain))
	b.sum.Loss.join(amountOf(flow.Loss))
	b.flow.Covered, b.flow.Breaks = b.flow.Covered+flow.Covered, b.flow.Breaks+flow.Breaks
	for _, next := range flow.Ends[first:flow.Known] {
		b.rule.push(&b.flow, next)
	}
}

// addLaterPowers is the short way to add all but the first of some readings of a power. It reports whether it could.
func (b *FlowBuilder) addLaterPowers(times []int64, c column.Scaled) bool {
	last := len(times) - 1
	if b.rule.Quantity == point.Register || last == 0 || c.Scale < 0 || c.Scale > exactPlaces {
		return false
	}
	held := c.Integers
	if b.rule.Quantity == point.PowerEnd {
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
	b.rule.push(&b.flow, point.Reading{Time: times[last], Value: c.At(last)})
	return true
}

func (b *FlowBuilder) add(next point.Reading) {
	if b.rule.onlyZeros(&b.flow) && !isZero(next) {
		b.keepOneZero(next)
	}
	switch flow := &b.flow; {
	case flow.Known < b.rule.lookBack():
	case b.rule.Quantity != point.Register:
		last := flow.Ends[flow.Known-1]
		b.sum.hold(b.rule.held(last, next), next.Time-last.Time)
	default:
		o := b.trail.follow(&b.rule, flow, next)
		if flow.Covered += next.Time - o.coveredSince; o.plausible {
			b.sum.Gain.join(o.rise)
		} else {
			flow.Breaks++
		}
	}
	b.rule.push(&b.flow, next)
}

// keepOneZero lets one zero stand for all that the Flow begins with. The next reading is then among its first Ends, as it must be,
// since what it adds depends on what came before the zeros. The first zero is kept, unless that would make a jump plausible.
func (b *FlowBuilder) keepOneZero(next point.Reading) {
	kept, last := b.flow.Ends[0], *b.flow.Last()
	_, fromFirst := b.rule.step(kept, next)
	if _, fromLast := b.rule.step(last, next); fromFirst != fromLast {
		kept = last
	}
	b.flow.Ends, b.flow.Known, b.flow.Covered = [4]point.Reading{kept}, 1, 0
}

// Take returns the Flow, and starts the next.
func (b *FlowBuilder) Take() point.Flow {
	flow := b.flow
	flow.Gain, flow.Loss = b.sum.Gain.value(), b.sum.Loss.value()
	*b = FlowBuilder{rule: b.rule}
	return flow
}
