package energy

import (
	"math"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// A Run stands for some consecutive readings of a power or of intervals. All that lies between them has been counted.
type Run struct {
	// Ends has the first reading, and the last if Known is 2.
	Ends  [2]point.Reading
	Known int
	// These say whether those were guessed from summaries that have no Flow.
	FirstGuessed, LastGuessed bool
}

// holder is the Integrator of the kinds whose readings each cover the time up to a neighbour, for at most the hold.
type holder struct {
	books
	run  Run
	rest Remainder
	// doubt is for how many more readings the result depends on a guessed one.
	doubt int
}

// Begin implements Integrator.
func (n *holder) Begin(facts Facts) {
	n.begin(facts)
	n.run, n.rest, n.doubt = Run{}, Remainder{Facts: facts, Runs: n.rest.Runs[:0]}, 0
}

// Interrupt implements Integrator.
func (n *holder) Interrupt() {
	if n.run.LastGuessed = n.doubt > 0; n.run.Known > 0 {
		n.rest.Runs = append(n.rest.Runs, n.run)
	}
	n.run, n.doubt = Run{}, 0
}

// Bytes implements Integrator.
func (n *holder) Bytes() int { return len(n.rest.Runs) * int(unsafe.Sizeof(Run{})) }

// End implements Integrator.
func (n *holder) End() *Remainder {
	n.Interrupt()
	return &n.rest
}

// Compact implements Integrator.
func (*holder) Compact(*Remainder) {}

// Lacks implements Integrator. Readings beyond the hold add no energy, but show that an uncovered end of the range is a gap.
// Time that is not yet due is a gap only between two readings, which are then sought for a day.
func (n *holder) Lacks(r *Remainder, of, read point.Span) (_, _ bool) {
	if len(r.Runs) == 0 {
		return false, false
	}
	n.facts = r.Facts
	lastRun := &r.Runs[len(r.Runs)-1]
	from, to := r.Runs[0].Ends[0].Time, lastRun.Ends[lastRun.Known-1].Time
	if n.holdsBack() {
		from = n.startOf(from, math.MinInt64)
	} else {
		to = n.endOf(to, math.MaxInt64)
	}
	return from > of.From && (of.From < n.terms.Due || read.From > earlier(of.From, farthestGap)) && n.knowsGaps(from),
		to < of.To && of.To > n.terms.Due && read.To < later(of.To, farthestGap) && n.knowsGaps(to)
}

const farthestGap = int64(24 * time.Hour)

// knowsGaps reports whether time that no reading covers is missing. An interval may be of any length, unless it has been declared.
func (n *holder) knowsGaps(t int64) bool {
	return n.Kind.Quantity.IsPower() || !n.terms.OwnHolds || n.facts.IntervalAt(t) != 0
}

// Finish implements Integrator.
func (n *holder) Finish(r *Remainder) []Break {
	n.begin(r.Facts)
	n.run, n.doubt = Run{}, 0
	for _, run := range r.Runs {
		first := run.Ends[0]
		if n.suspect(run.FirstGuessed); n.run.Known > 0 {
			// The readings that two groups have guessed for one bucket may overlap.
			first.Time = max(first.Time, n.last().Time)
		}
		n.count(first)
		if n.push(first); run.Known > 1 {
			n.suspect(run.LastGuessed)
			n.push(point.Reading{Time: max(run.Ends[1].Time, first.Time), Value: run.Ends[1].Value})
		}
	}
	if n.run.Known == 0 {
		return nil
	}
	start, end := r.Runs[0].Ends[0].Time, n.last().Time
	if n.holdsBack() {
		start = n.startOf(start, math.MinInt64)
	} else {
		end = n.holdFrom(n.last(), math.MaxInt64)
	}
	if n.knowsGaps(start) {
		n.noteStart(start)
	}
	if n.doubt == 0 && n.knowsGaps(end) {
		n.noteMissing(end, n.terms.Due)
	}
	return nil
}

func (n *holder) last() point.Reading { return n.run.Ends[n.run.Known-1] }

// holdsBack reports whether a reading stands for the time before it.
func (n *holder) holdsBack() bool {
	return n.Kind.Quantity == point.PowerEnd || n.Kind.Quantity == point.EnergyEnd
}

// suspect notes whether the next reading is a guessed one.
func (n *holder) suspect(guessed bool) {
	if guessed {
		n.doubt = 2
	}
}

func (n *holder) push(next point.Reading) {
	n.run.Known = min(n.run.Known+1, len(n.run.Ends))
	n.run.Ends[n.run.Known-1], n.doubt = next, max(0, n.doubt-1)
}

// add takes the next reading of a run.
func (n *holder) add(next point.Reading) {
	if n.Kind.Quantity.IsInterval() {
		if sum := n.at(n.stampOf(next.Time)); sum != nil {
			sum.take(AmountOf(next.Value))
		}
	}
	if n.run.Known > 0 {
		n.count(next)
	} else {
		n.run.FirstGuessed = n.doubt > 0
	}
	n.push(next)
}

// stampOf returns the time whose row has the energy of an interval.
func (n *holder) stampOf(t int64) int64 {
	if n.holdsBack() {
		return t - 1
	}
	return t
}

// count puts the time between the last reading and the next into the rows.
func (n *holder) count(next point.Reading) {
	switch {
	case n.run.Known == 0 && n.holdsBack():
		n.holdUntil(next, math.MinInt64)
	case n.run.Known == 0:
	case n.holdsBack():
		n.leave(n.last().Time, n.holdUntil(next, n.last().Time))
	default:
		n.leave(n.holdFrom(n.last(), next.Time), next.Time)
	}
}

// intervalAt returns the length of the interval whose energy a reading is, or 0 if that is not known.
func (n *holder) intervalAt(t int64) int64 {
	if len(n.facts.Intervals) == 0 || !n.Kind.Quantity.IsInterval() {
		return 0
	}
	return int64(n.facts.IntervalAt(t))
}

// lasts returns for how long a reading counts whose neighbour is a gap away. An interval gets no longer because its neighbour is
// missing, but its stamp may be off by half its length. A gap that a cold row could hide lacks whole intervals, as its count would show.
func (n *holder) lasts(stamp, gap int64) int64 {
	switch interval := n.intervalAt(stamp); {
	case interval == 0 || gap <= interval+interval/2:
	case gap < int64(n.terms.Bucket):
		gap -= (intervalsIn(gap, interval) - 1) * interval
	default:
		gap = interval
	}
	return min(gap, n.holdAt(stamp))
}

// intervalsIn returns the nearest whole number of them in some time.
func intervalsIn(length, interval int64) int64 { return (length + (interval-1)/2) / interval }

// endOf returns up to when a reading lasts, given the time of the next.
func (n *holder) endOf(t, next int64) int64 { return later(t, n.lasts(t, next-t)) }

// startOf is endOf for a reading that stands for the time before it.
func (n *holder) startOf(t, last int64) int64 {
	return t - n.lasts(t-1, t-max(last, t-math.MaxInt64))
}

// holdFrom lets a reading last up to a time at most, and returns where it ends.
func (n *holder) holdFrom(r point.Reading, limit int64) int64 {
	end := n.endOf(r.Time, limit)
	n.spread(r, r.Time, end)
	n.doubtRows(r.Time, min(limit, later(end, int64(n.terms.Bucket))))
	return end
}

// holdUntil lets a reading last back to a time at most, and returns where it begins.
func (n *holder) holdUntil(r point.Reading, limit int64) int64 {
	start := n.startOf(r.Time, limit)
	n.spread(r, start, r.Time)
	n.doubtRows(max(limit, start-int64(n.terms.Bucket)), r.Time)
	return start
}

// leave notes the time between two readings that neither covers.
func (n *holder) leave(from, to int64) {
	switch {
	case from >= to || n.doubt > 0 || !n.knowsGaps(from):
	case n.intervalAt(from) > 0:
		n.noteMissing(from, to)
	default:
		if sum, part := n.rows.Unplaced(point.Span{From: from, To: to}); sum != nil {
			sum.cover(part)
		}
	}
}

// spread puts the time for which a reading holds into the rows. An interval covers time only in its own row.
func (n *holder) spread(r point.Reading, from, to int64) {
	if n.Kind.Quantity.IsInterval() {
		if sum := n.at(n.stampOf(r.Time)); sum != nil {
			sum.cover(min(to, n.place.To) - max(from, n.place.From))
		}
		return
	}
	for ; from < to; from = n.place.To {
		if sum := n.at(from); sum != nil {
			sum.hold(r.Value, min(to, n.place.To)-from)
		}
	}
}

// doubtRows marks the rows of some time if the reading in hand depends on a guess, whose true time may be anywhere in its bucket.
func (n *holder) doubtRows(from, to int64) {
	for ; n.doubt > 0 && from < to; from = n.place.To {
		n.at(from)
	}
}

// at returns the Sum to which something of a time is to be added, or nil.
func (n *holder) at(t int64) *Sum {
	if n.moveTo(t); n.place.Sum != nil && n.doubt > 0 {
		n.place.Sum.Estimated = true
	}
	return n.place.Sum
}

// Suits implements Integrator.
func (n *holder) Suits(row *Row) bool {
	first, last := row.Flow.Ends[0].Time, row.Flow.Last().Time
	interval := n.intervalAt(first)
	return n.liesInOnePlace(row.Flow) && interval == n.intervalAt(last) && (n.missingIn(row) == 0 || (last-first)%interval == 0)
}

// missingIn returns the time of the intervals that a row's count shows to be missing between its first reading and its last.
func (n *holder) missingIn(row *Row) int64 {
	first := row.Flow.Ends[0].Time
	interval := n.intervalAt(first)
	if interval == 0 {
		return 0
	}
	return max(0, intervalsIn(row.Flow.Last().Time-first, interval)-(row.Count-1)) * interval
}

// AddRow implements Integrator.
func (n *holder) AddRow(row *Row) {
	flow := row.Flow
	if !row.Hides() {
		for _, next := range flow.Ends[:flow.Known] {
			n.add(next)
		}
		return
	}
	first, last := flow.Ends[0], *flow.Last()
	n.add(first)
	if sum := n.at(first.Time); sum != nil {
		length := last.Time - first.Time - n.missingIn(row)
		if length < last.Time-first.Time {
			n.noteMissing(first.Time, last.Time)
		}
		switch {
		case n.madeAs(flow) == n.Kind.Quantity, n.madeAs(flow).IsInterval() && n.Kind.Quantity.IsInterval():
			sum.add(partsOf(flow))
			sum.cover(length)
		case n.Kind.Quantity.IsInterval():
			row.addSum(sum, first.Value)
			sum.cover(length)
		default:
			sum.hold(row.mean(), length)
			sum.Estimated = sum.Estimated || !equal(row.Least, row.Greatest)
		}
	}
	n.push(last)
}

func (r *Row) mean() point.Value {
	if r.Least == r.Greatest {
		return r.Least
	}
	return point.FromFloat(min(max(r.Sum.Float()/float64(r.Count), r.Least.Float()), r.Greatest.Float()))
}

// addSum adds the energy of a row of intervals, but for one. If they have both signs, import and export are not known.
func (r *Row) addSum(to *Sum, but point.Value) {
	to.take(difference(but, r.Sum, point.Zero))
	to.Estimated = to.Estimated || r.Least.Float() < 0 && r.Greatest.Float() > 0
}

// Guess implements Integrator. A power is taken to be its mean throughout.
func (n *holder) Guess(f *point.FieldSummaries, from int, stored []int64) {
	if n.Kind.Quantity.IsInterval() {
		for i := range stored {
			n.addIntervals(f, from+i, stored[i:i+1])
		}
		return
	}
	row, bucket := n.bucketOf(f, from, stored)
	if isEdgeAlone(&row, stored) {
		n.add(point.Reading{Time: bucket.From, Value: row.Least})
		return
	}
	n.suspect(true)
	n.add(n.within(bucket, row.mean()))
}

// within returns a reading that stands for a whole bucket.
func (n *holder) within(bucket point.Span, v point.Value) point.Reading {
	t := bucket.From
	if n.holdsBack() {
		t = bucket.To
	}
	if n.run.Known > 0 {
		t = max(t, n.last().Time)
	}
	return point.Reading{Time: t, Value: v}
}

// addIntervals adds one part of a bucket. Its sum is the energy, so only the time that it covers is a guess.
func (n *holder) addIntervals(f *point.FieldSummaries, i int, stored []int64) {
	row, bucket := n.bucketOf(f, i, stored)
	switch _, part := block.PartAt(stored[0]); {
	case row.Count == 0:
	case part == block.Edge:
		n.add(point.Reading{Time: bucket.From, Value: row.Sum})
	default:
		if n.suspect(true); part == block.Whole && n.holdsBack() {
			n.doubtRows(bucket.From-1, bucket.From) // A point at the bucket's start belongs to the row before.
		}
		n.add(n.within(bucket, point.Zero))
		if sum := n.at(bucket.From); sum != nil {
			row.addSum(sum, point.Zero)
		}
	}
}
