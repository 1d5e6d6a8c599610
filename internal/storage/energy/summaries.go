package energy

import (
	"cmp"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// Fits reports whether all the readings of a Flow lie in one Place.
func (n *Integrator) Fits(flow *point.Flow) bool {
	n.moveTo(flow.Ends[0].Time)
	return flow.Last().Time < n.place.To
}

// AddFlow adds the readings of a Flow that Fits to the run. Readings before the time from are not used, and their Flow must lie in
// no row.
func (n *Integrator) AddFlow(flow *point.Flow, from int64) {
	if flow.Ends[0].Time < from {
		for _, next := range flow.Ends[max(0, flow.Known-n.rule.lookBack()):flow.Known] {
			if next.Time >= from {
				n.add(next)
			}
		}
		return
	}
	first := min(flow.Known, n.rule.lookBack())
	for _, next := range flow.Ends[:first] {
		n.add(next)
	}
	if first == flow.Known || flow.Abrupt && !flow.Doubted && n.addAbrupt(flow) {
		return
	}
	twice := n.run.Known < first
	if twice {
		// The run began with the second reading. That stands twice, so that Join does not count the third.
		n.push(n.last())
	}
	outdated := flow.Doubted || n.rule.outdated(flow)
	n.suspect(outdated)
	if sum := n.at(flow.Ends[0].Time); sum != nil {
		sum.Gain.join(amountOf(flow.Gain))
		if flow.Loss != point.Zero {
			sum.Loss.join(amountOf(flow.Loss))
		}
		if sum.Breaks += flow.Breaks; n.rule.Quantity == point.Register {
			sum.cover(flow.Covered)
		} else {
			sum.cover(flow.Ends[1].Time - flow.Ends[0].Time)
		}
	}
	shown := flow.Breaks > 0 && n.showLevel(flow)
	for _, next := range flow.Ends[first:flow.Known] {
		n.suspect(outdated)
		n.push(next)
	}
	if endsInTwoZeros(flow) {
		n.run.Ends[2], n.run.Ends[3], n.run.Known = flow.Ends[2], flow.Ends[3], 4
		n.cutRun()
	} else if twice || shown {
		// The trail could not tell what such a run goes on to count.
		n.cutRun()
	}
}

// outdated reports whether a Flow of three or more readings shows that it was made by an earlier rule, which took a second zero for
// a true one, and a small reset for a fall.
func (r *rule) outdated(flow *point.Flow) bool {
	if r.Quantity != point.Register || r.onlyZeros(flow) && flow.Breaks == 0 {
		return false
	}
	ends, before := &flow.Ends, flow.Ends[flow.Known-2]
	runsBackwards := flow.Last().Value.Float() < before.Value.Float() && !isReset(before, *flow.Last())
	return isZero(ends[0]) && isZero(ends[1]) || endsInTwoZeros(flow) ||
		flow.Breaks == 0 && flow.Gain.Float() < 0 && !runsBackwards && isReset(ends[0], *flow.Last()) && isReset(ends[1], *flow.Last())
}

// MayBeWrong reports whether that rule may have gone wrong between the Ends of a Flow, whose least reading is given. Either the register
// fell and came back, and did not gain just what it rose; or it was reset with no break.
func MayBeWrong(flow *point.Flow, least point.Value) bool {
	if flow.Known <= 2 {
		return false
	}
	at := func(i int) float64 { return flow.Ends[i].Value.Float() }
	from, to, low := cmp.Or(at(1), at(0)), cmp.Or(at(flow.Known-1), at(flow.Known-2)), least.Float()
	if flow.Breaks == 0 {
		wrapped := low > 0 && to < from && flow.Gain.Float() > 0
		return 0 <= low && low < to && 2*low < min(at(0), at(1)) && !wrapped
	}
	return low < min(from, cmp.Or(at(0), from)) && from <= to && math.Abs(flow.Gain.Float()-(to-from)) > 1e-12*math.Abs(to)
}

// amountOf undoes Amount.value.
func amountOf(v point.Value) Amount {
	if units, whole := v.Integer(point.MaxScale); whole {
		return Amount{units: units}
	}
	return Amount{rest: v.Float()}
}

// Guess adds readings in the place of those of a bucket that went cold before its field had a kind. Rows from up to to of f are
// its parts. A power is taken to be its mean throughout, and a register to run from its minimum to its maximum.
func (n *Integrator) Guess(f *point.FieldSummaries, from, to int, bucket point.Span) {
	var total block.Total
	total.AddSummaries(f, from, to)
	count, least, greatest, sum := total.Result()
	if count == 0 {
		return
	}
	guess := func(t int64, v point.Value) {
		if n.suspect(true); n.run.Known > 0 {
			t = max(t, n.last().Time)
		}
		n.add(point.Reading{Time: t, Value: v})
	}
	mean := least
	if least != greatest {
		mean = point.FromFloat(min(max(sum.Float()/float64(count), least.Float()), greatest.Float()))
	}
	switch n.rule.Quantity {
	case point.Power:
		guess(bucket.From, mean)
	case point.PowerEnd:
		guess(bucket.To, mean)
	default:
		if guess(bucket.From, least); count > 1 {
			guess(bucket.To-(bucket.To-bucket.From)/count, greatest)
		}
	}
}
