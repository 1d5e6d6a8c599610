package energy

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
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
	// Unplaced returns the Sum for some time that no row has, or nil if it is left out, and how much of its time counts.
	Unplaced(point.Span) (*Sum, int64)
}

// Terms say how a query turns a field into energy.
type Terms struct {
	// First is the kind by which the field's bare Flows were made.
	Kind, First  point.FieldKind
	Hold, Bucket time.Duration
	// Due is the time before which a meter that has stopped reporting lacks readings.
	Due int64
	// OwnHolds lets a meter's interval lengthen its hold.
	OwnHolds bool
	// OnlyBreaks is set if the caller wants those, and no energy.
	OnlyBreaks bool
	// NoParts leaves each Sum's InDoubt at 0.
	NoParts bool
}

// HoldFor returns the hold of a meter that reports at an interval.
func (t *Terms) HoldFor(interval time.Duration) time.Duration {
	if !t.OwnHolds {
		return t.Hold
	}
	return max(t.Hold, interval+interval/2)
}

// An Integrator turns readings into energy, one meter at a time. A meter's readings may lie in several replica groups. Each group
// counts what it can of its own, and leaves a Remainder. Whoever has all of those counts the rest.
type Integrator interface {
	// Begin starts a meter. Its readings follow, in order of time.
	Begin(Facts)
	// AddPoints adds readings. Missing values are skipped.
	AddPoints(times []int64, values column.Scaled)
	// Suits reports whether a row that stands for several buckets gives all that those would.
	Suits(*Row) bool
	// AddRow adds the readings of a row that has a Flow, and Suits or stands for a bucket.
	AddRow(*Row)
	// Guess adds readings in the place of those of a bucket that has no Flow. Its parts are rows of f from an index on, and are
	// stored under the given times.
	Guess(f *point.FieldSummaries, from int, stored []int64)
	// Interrupt says that another group may have readings before the next.
	Interrupt()
	// Bytes returns about how much memory the meter's readings take.
	Bytes() int
	// End ends the meter. The Remainder is valid until the next Begin.
	End() *Remainder
	// Compact makes that Remainder fit to be sent.
	Compact(*Remainder)

	// Lacks reports whether readings before and after some time that has been read could change the energy of a range.
	// The Remainder has all of a meter's in that time.
	Lacks(r *Remainder, of, read point.Span) (earlier, later bool)
	// Finish counts all that a meter has left, and returns a total's breaks. They are valid until the next call.
	Finish(*Remainder) []Break
}

// NewIntegrator returns an Integrator that puts energy into some rows.
func NewIntegrator(terms Terms, rows Rows) Integrator {
	b := books{rule: rule{Kind: terms.Kind}, terms: terms, rows: rows}
	if terms.Kind.Quantity.IsTotal() {
		return &chain{books: b}
	}
	return &holder{books: b}
}

// A Remainder is what has not been counted of one meter. A total has Links, and any other kind Runs.
type Remainder struct {
	Facts Facts
	Runs  []Run
	Links []Link
	// Unread says whether a total lacks readings before its Links, and after them, that could not be read. Read is the time that could.
	Unread [2]bool
	Read   point.Span
}

// IsEmpty reports whether the meter has had no reading.
func (r *Remainder) IsEmpty() bool { return len(r.Runs)+len(r.Links) == 0 }

// HasBreak reports whether a total has one, once Lacks has been asked.
func (r *Remainder) HasBreak() bool { return hasBreak(r.Links) }

// Bytes returns about how much memory it takes.
func (r *Remainder) Bytes() int {
	facts := len(r.Facts.Exchanges) + len(r.Facts.Rates) + len(r.Facts.Intervals) + len(r.Facts.Own)
	return len(r.Runs)*int(unsafe.Sizeof(Run{})) + len(r.Links)*int(unsafe.Sizeof(Link{})) + facts*int(unsafe.Sizeof(Exchange{}))
}

// Merge adds another Remainder of the same meter, whose memory it may keep.
func (r *Remainder) Merge(other *Remainder) {
	if r.IsEmpty() {
		*r = *other
		return
	}
	r.Runs = merged(r.Runs, other.Runs, func(run *Run) point.Reading { return run.Ends[0] })
	r.Links = merged(r.Links, other.Links, func(link *Link) point.Reading { return link.Reading })
}

// merged returns two lists as one, in order of time. Only guessed readings can tie.
func merged[T any](a, b []T, reading func(*T) point.Reading) []T {
	compare := func(x, y T) int {
		p, q := reading(&x), reading(&y)
		return cmp.Or(cmp.Compare(p.Time, q.Time), cmp.Compare(p.Value.Float(), q.Value.Float()))
	}
	switch {
	case len(a) == 0 || len(b) == 0 || compare(a[len(a)-1], b[0]) <= 0:
		return append(a, b...)
	case compare(b[len(b)-1], a[0]) < 0:
		return append(b, a...)
	}
	a = append(a, b...)
	slices.SortStableFunc(a, compare)
	return a
}

func earlier(t, by int64) int64 { return max(t, by) - by }

func later(t, by int64) int64 { return min(t, math.MaxInt64-by) + by }

// books are what both sorts of Integrator have.
type books struct {
	rule
	shortener
	terms Terms
	rows  Rows
	place Place
}

func (b *books) begin(facts Facts) { b.facts, b.place = facts, Place{} }

// leastHold returns the meter's shortest hold from one time through another.
func (b *books) leastHold(from, through int64) int64 {
	if len(b.facts.Intervals) == 0 {
		return int64(b.terms.Hold)
	}
	return int64(b.terms.HoldFor(least(b.facts.Intervals, from, through, 0)))
}

func (b *books) holdAt(t int64) int64 { return b.leastHold(t, t) }

func (b *books) moveTo(t int64) {
	if t < b.place.From || t >= b.place.To {
		b.place = b.rows.At(t)
	}
}

// noteMissing notes that no reading covers some time.
func (b *books) noteMissing(from, to int64) {
	if from >= to {
		return
	}
	if sum, _ := b.rows.Unplaced(point.Span{From: from, To: to}); sum != nil {
		sum.Breaks++
	}
}

// noteStart notes that no reading covers the time before a meter's first, if it may have hidden ones.
func (b *books) noteStart(t int64) {
	if own := b.facts.Own; len(own) > 0 && (own[0].From > 0 || t > own[0].To) {
		b.noteMissing(0, t)
	}
}

// liesInOnePlace reports whether all the readings of a Flow do.
func (b *books) liesInOnePlace(flow *point.Flow) bool {
	b.moveTo(flow.Ends[0].Time)
	return flow.Last().Time < b.place.To
}

// madeAs returns the quantity for which a Flow was made.
func (b *books) madeAs(flow *point.Flow) point.Quantity {
	return cmp.Or(flow.Quantity, b.terms.First.Quantity)
}

// bucketOf returns the figures and the time of a bucket that is given to Guess.
func (b *books) bucketOf(f *point.FieldSummaries, from int, stored []int64) (row Row, bucket point.Span) {
	var total block.Total
	total.AddSummaries(f, from, from+len(stored))
	row.Count, row.Least, row.Greatest, row.Sum = total.Result()
	start, _ := block.PartAt(stored[0])
	return row, point.Span{From: start, To: start + int64(b.terms.Bucket)}
}

// isEdgeAlone reports whether a bucket that is given to Guess has one reading, at its very start. That one is no guess.
func isEdgeAlone(row *Row, stored []int64) bool {
	_, part := block.PartAt(stored[0])
	return row.Count == 1 && part == block.Edge
}
