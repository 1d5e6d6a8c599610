package energy

import (
	"math"
	"sort"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Whether a total's step is in doubt depends on steps far before and after it, which may lie in other groups. So a meter's readings
// first become a chain of Links, which is short where nothing happens, and are counted only once the chain is whole.

// A Link is a reading of a total, and the steps that lead to it from the Link before. If those are several, they lie in one Place,
// and once the chain has been refined they end in one hour.
type Link struct {
	point.Reading
	Steps int64
	// Parts are what the steps add, unless the Link is Open.
	Parts
	// Largest is the size of the largest of several Sound steps. It is not set while their readings are kept.
	Largest float64
	// StillSince is a time from which the total is known to have had this value.
	StillSince int64
	Verdict    Verdict
	// Guessed is set if summaries cannot give the steps or, for a single step, the reading. Booked is set if the Link has been counted.
	Guessed, Booked bool

	doubted bool
	// catchesUp is set if its step is sound only because the total had stood still. It may be the end of a false standstill.
	catchesUp bool
	// kept, unless it is 0, is where the chain's kept readings of this Link end. They have this scale.
	kept  int32
	scale int8
}

// A Verdict is what is known of the steps of a Link.
type Verdict uint8

// The verdicts.
const (
	// Open is for a step that is yet to be judged, and is a break if it is not sound then.
	Open Verdict = iota
	Sound
	// Broken is for a summary's steps, which hide a break.
	Broken
	Verdicts
)

// isSure reports whether the readings show the verdict of a Link. A break that they do not show marks as any other, but is neither
// counted nor listed.
func isSure(before, l *Link) bool { return !l.Guessed && (!before.Guessed || before.Steps > 1) }

// follow carries the time for which the total has stood still over from the Link before. It does so across an exchange that adds nothing.
func (l *Link) follow(before *Link) {
	restarts := l.Value.IsZero() && !before.Value.IsZero()
	if l.Verdict == Sound && l.Parts == (Parts{}) && !restarts {
		l.StillSince = min(l.StillSince, before.StillSince)
	}
}

// largest returns the size of a Sound Link's largest step.
func (l *Link) largest() float64 {
	if l.Steps == 1 {
		return l.Gross().Float()
	}
	return l.Largest
}

// chain is the Integrator of the totals.
type chain struct {
	books
	rest Remainder
	// The Links from the index run on follow each other with no reading of another group in between.
	run int
	// The run is shortened once it has over mostLinks.
	mostLinks int
	// These keep the readings of Links of several points, until it is known which of them lie near a break.
	keptTimes, keptIntegers []int64

	spare, copied []Link
	verdicts
}

const (
	fewLinks, mostKept = 1 << 12, 1 << 18
	// A meter that has a break is read so far around a range, since an estimate may depend on those before and after it.
	contextSteps, contextTime = 4 * Guard, 2 * longestSpell
)

// Begin implements Integrator.
func (n *chain) Begin(facts Facts) {
	n.begin(facts)
	n.rest, n.run, n.mostLinks = Remainder{Facts: facts, Links: n.rest.Links[:0]}, 0, fewLinks
	n.keptTimes, n.keptIntegers = n.keptTimes[:0], n.keptIntegers[:0]
}

// Bytes implements Integrator. Two more lists of Links serve as scratch.
func (n *chain) Bytes() int {
	return 3*len(n.rest.Links)*int(unsafe.Sizeof(Link{})) + 16*len(n.keptTimes)
}

// Interrupt implements Integrator.
func (n *chain) Interrupt() {
	n.shorten()
	n.run = len(n.rest.Links)
}

// End implements Integrator.
func (n *chain) End() *Remainder { return &n.rest }

// Compact implements Integrator.
func (n *chain) Compact(*Remainder) { n.Interrupt() }

func (n *chain) add(next point.Reading) {
	n.addLink(Link{Reading: next, Steps: 1, StillSince: next.Time})
}

// judge makes an Open Link Sound if its step is.
func (n *chain) judge(before, l *Link) {
	l.Time = max(l.Time, before.Time) // Guessed readings may overlap.
	if l.Verdict == Open {
		if adds, sound := n.step(before.Reading, l.Reading, min(before.StillSince, before.Time)); sound {
			l.Verdict = Sound
			l.take(adds)
		}
	}
	// A note does not carry this, so it is worked out for a step that comes with its verdict too.
	if l.Verdict == Sound && l.Steps == 1 && before.StillSince < before.Time {
		l.catchesUp = l.Gross().Float() > n.limit(n.rateAt(l.Time), l.Time-before.Time)
	}
	if !n.facts.leavesOwn(before.Time, l.Time) {
		l.follow(before)
	}
}

func (n *chain) addLink(l Link) {
	n.rest.Links = append(n.rest.Links, l)
	if last := len(n.rest.Links) - 1; last > n.run {
		n.judge(&n.rest.Links[last-1], &n.rest.Links[last])
	}
}

// addSpan adds the plain steps from the last reading, which is the column's first.
func (n *chain) addSpan(times []int64, values column.Scaled) {
	l := linkOf(times, values, n.Kind.Quantity == point.Net)
	if l.Steps > 1 {
		n.keptTimes, n.keptIntegers = append(n.keptTimes, times...), append(n.keptIntegers, values.Integers...)
		l.kept, l.scale = int32(len(n.keptTimes)), int8(values.Scale)
	}
	n.addLink(l)
}

// bound keeps the memory of a long run small.
func (n *chain) bound() {
	if len(n.rest.Links)-n.run > n.mostLinks || len(n.keptTimes) > mostKept {
		n.shorten()
		n.mostLinks = 2*(len(n.rest.Links)-n.run) + fewLinks
	}
}

// Suits implements Integrator.
func (n *chain) Suits(row *Row) bool {
	if !n.liesInOnePlace(row.Flow) {
		return false
	}
	if !row.Hides() || row.Flow.Known < 2 {
		return true
	}
	l := n.hidden(row)
	return l.Verdict == Sound && !l.Guessed
}

// AddRow implements Integrator.
func (n *chain) AddRow(row *Row) {
	flow := row.Flow
	for i, next := range flow.Ends[:flow.Known] {
		if i > 0 && i == hiddenEnd(flow) && row.Hides() {
			n.addLink(n.hidden(row))
		} else {
			n.add(next)
		}
	}
	n.bound()
}

// hiddenEnd returns the index of the first of a Flow's Ends that follows its other readings.
func hiddenEnd(flow *point.Flow) int { return (flow.Known + 1) / 2 }

// hidden returns the Link of the steps that a row's Ends do not show.
func (n *chain) hidden(row *Row) Link {
	flow := row.Flow
	from, to, last := flow.Ends[hiddenEnd(flow)-1], flow.Ends[hiddenEnd(flow)], flow.Last()
	l := Link{Reading: to, Steps: row.Count - int64(flow.Known) + 1, StillSince: to.Time}
	if flow.Quantity.IsTotal() && equal(to.Value, last.Value) {
		l.StillSince = min(to.Time, last.Time-flow.Still)
	}
	if flow.Quantity == point.Net {
		// The Flow's Loss includes that of its last step.
		var end Parts
		end.take(difference(to.Value, last.Value, point.Zero))
		l.Loss = AmountOf(flow.Loss).minus(end.Loss)
	}
	l.Gain = difference(from.Value, to.Value, point.Zero).minus(l.Loss)
	rate := least(n.facts.Rates, from.Time, to.Time, n.Kind.Rate)
	l.Verdict, l.Guessed = n.judgeHidden(row, &l, rate, to.Time-from.Time)
	if l.Largest = l.Gross().Float(); flow.Quantity.IsTotal() {
		l.Largest = min(l.Largest, flow.Largest.Float())
	}

	// Which of the steps an exchange covers is not known. It moved by no more than the largest, or than all of them did.
	var offset Amount
	exchanges := n.facts.exchangesIn(from.Time, to.Time)
	for _, e := range exchanges {
		offset.join(difference(e.Initial, e.Final, point.Zero))
	}
	if len(exchanges) > 0 && l.Verdict == Sound {
		size, largest, mayFall := offset.Float(), l.Largest, n.Kind.Quantity == point.Net
		up, down := size+min(largest, l.Gain.Float()), size-min(largest, -l.Loss.Float())
		mayBreak := (size > 0 || mayFall) && max(up, -down) > n.limit(rate, flow.ShortestGap)
		mustBreak := max(down, -up) > n.limit(rate, to.Time-from.Time-(l.Steps-1)*flow.ShortestGap)
		// How much of a net total's offset is import depends on its step.
		mayTurn := mayFall && size != 0 && largest > 0
		l.Guessed, l.Largest = l.Guessed || mayTurn, largest+math.Abs(size)
		if offset.isNegative() && !mayFall {
			l.Gain.join(offset)
		} else {
			l.take(offset)
		}
		mustFall := !mayFall && (l.Gain.isNegative() || size < -largest)
		if mustFall || mayBreak {
			l.Verdict, l.Guessed = Broken, !mustFall && !mustBreak
		}
	}
	if l.Verdict == Broken {
		adds, _ := n.step(from, to, from.Time)
		l.Parts = Parts{}
		l.take(adds)
	} else if l.Gain.isNegative() {
		l.Parts = Parts{Loss: l.Net()}
	}
	return l
}

// judgeHidden says what a row shows of its hidden steps, which have a Link and last so many nanoseconds, at a rate.
func (n *chain) judgeHidden(row *Row, l *Link, rate float64, length int64) (_ Verdict, guessed bool) {
	flow, first, mayFall := row.Flow, n.terms.First, n.Kind.Quantity == point.Net
	size := l.Gross().Float()
	switch {
	case equal(row.Least, row.Greatest):
		return Sound, false
	case flow.Breaks > 0, !mayFall && (l.Loss != Amount{} || l.Gain.isNegative()):
		return Broken, false
	case flow.Quantity.IsTotal() && size <= n.Kind.Slack, flow.Quantity.IsTotal() && flow.Largest.Float() <= n.limit(rate, flow.ShortestGap):
		return Sound, false
	case math.Abs(size)/float64(l.Steps) > n.limit(rate, length/l.Steps):
		return Broken, false
	case flow.Quantity.IsTotal() && flow.Largest.Float() > n.limit(rate, length-(l.Steps-1)*flow.ShortestGap):
		return Broken, false
	case flow.Quantity.IsTotal():
		return Sound, true
	}
	// The Flow does not know its largest step.
	wasRegister := n.madeAs(flow) == point.Register
	switch plain := row.hasExtremeEnds() && (!wasRegister || row.looksPlain()); {
	case !plain && !mayFall:
		return Broken, false
	case !plain || !wasRegister:
		return Sound, true
	}
	return Sound, size > n.Kind.Slack && (rate < first.Rate || n.Kind.Slack < first.Slack)
}

// Guess implements Integrator. A total is taken to run from its minimum to its maximum.
func (n *chain) Guess(f *point.FieldSummaries, from int, stored []int64) {
	row, bucket := n.bucketOf(f, from, stored)
	n.add(point.Reading{Time: bucket.From, Value: row.Least})
	if n.rest.Links[len(n.rest.Links)-1].Guessed = !isEdgeAlone(&row, stored); row.Count > 1 {
		t := bucket.To - (bucket.To-bucket.From)/row.Count
		n.addLink(Link{Reading: point.Reading{Time: t, Value: row.Greatest}, Steps: 1, StillSince: t, Guessed: true})
	}
	n.bound()
}

// resolve judges all the Links of a meter, and reports whether any is a break.
func (n *chain) resolve(links []Link) (broken bool) {
	for i := 1; i < len(links); i++ {
		if links[i].Verdict != Sound || links[i-1].StillSince < links[i-1].Time {
			n.judge(&links[i-1], &links[i])
		}
		broken = broken || links[i].Verdict != Sound
	}
	return broken
}

// Margin is how far around a range the readings of a total are needed, if it has no break and reports at least every 15 minutes.
const Margin = longestSpell + 2*hour

// Lacks implements Integrator.
func (n *chain) Lacks(r *Remainder, of, read point.Span) (_, _ bool) {
	links := r.Links
	if len(links) == 0 {
		return true, true
	}
	n.facts = r.Facts
	// Any break within a day of the hours in which the range's steps end could mark them.
	lastEnd := of.To
	if i := sort.Search(len(links), func(i int) bool { return links[i].Time >= of.To }); 0 < i && i < len(links) {
		lastEnd = links[i].Time
	}
	steps, sides := int64(Guard), point.Span{From: earlier(hourOf(of.From), longestSpell+1), To: later(hourOf(lastEnd), longestSpell+hour)}
	switch broken := n.resolve(links); {
	case n.terms.OnlyBreaks && broken:
		steps, sides = 1, point.Span{From: earlier(of.From, longestStill), To: of.To}
	case n.terms.OnlyBreaks:
		steps, sides = 0, of
	case broken:
		steps, sides = contextSteps, point.Span{From: earlier(of.From, contextTime), To: max(sides.To, later(of.To, contextTime))}
	}
	var before, after int64
	for i := 1; i < len(links) && links[i].Time <= of.From && before < steps; i++ {
		before += links[i].Steps
	}
	for i := len(links) - 1; i > 0 && links[i-1].Time >= of.To && after < steps; i-- {
		after += links[i].Steps
	}
	first, last := links[0].Time, links[len(links)-1].Time
	lacksEarlier, lacksLater := first > sides.From || before < steps, last < of.To || read.To < sides.To || after < steps
	// While all the readings lie on one side, the meter may have no time in the range.
	return lacksEarlier && last >= of.From, lacksLater && first < of.To
}

// Finish implements Integrator.
func (n *chain) Finish(r *Remainder) []Break {
	n.begin(r.Facts)
	if n.breaks = n.breaks[:0]; n.resolve(r.Links) {
		if r == &n.rest {
			n.refine()
		}
		n.estimate(r.Links)
	}
	if r.Unread != [2]bool{} {
		markNearUnread(r)
	}
	if n.terms.OnlyBreaks {
		n.markUnlisted(r.Links)
		return n.breaks
	}
	for i := 1; i < len(r.Links); i++ {
		n.book(&r.Links[i-1], &r.Links[i])
	}
	if len(r.Links) > 0 {
		n.noteStart(r.Links[0].Time)
	}
	if len(r.Links) > 0 && !r.Unread[1] {
		n.noteMissing(r.Links[len(r.Links)-1].Time, n.terms.Due)
	}
	return n.breaks
}
