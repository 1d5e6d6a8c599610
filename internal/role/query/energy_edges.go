package query

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A total's energy in a range depends on its readings outside, however far away and in whichever group. Most meters have those within
// the margins. For the rest, the router reads the range's outskirts, ever further out, and many meters at once.

const (
	// These bound the accounts that wait for their outskirts.
	mostWaiting, mostWaitingBytes = 4096, 16 << 20
	// Each stretch of the outskirts is outskirtsGrowth times as long as the last.
	firstOutskirts, outskirtsGrowth = 26 * hour, 8
	// coldPatience is how long an answer of hot time waits for outskirts that are cold.
	coldPatience = 3 * time.Second
)

// The sides of a range.
const (
	earlierSide = iota
	laterSide
)

// marginsOf returns how far around a range all the meters of a total are best read. That is less than most need if it would otherwise
// take a group, a lost span or a tier that the range can do without.
func (r *Reader) marginsOf(q plan.Plan, s *survey) (margins [2]int64) {
	view, hold := r.View(), int64(s.terms.Hold)
	if s.terms.OnlyBreaks || q.From >= q.To || !view.Formed() {
		return margins
	}
	cold, before, after := edgesOf(view).cold, energy.Margin, energy.Margin
	if near := q.From - hold; near >= cold {
		before = min(before, q.From-roundUp(max(0, cold), int64(s.terms.Bucket)))
	}
	within := func(before, after int64) point.Selector {
		sel := q.Scan
		sel.From, sel.To = around(point.Span{From: q.From, To: q.To}, max(hold, before), max(hold, after))
		return sel
	}
	groups := len(groupsOf(view.Timeline.Touching(within(0, 0))))
	isFree := func(sel point.Selector) bool {
		return len(groupsOf(view.Timeline.Touching(sel))) == groups && len(view.Lost(sel)) == 0
	}
	return [2]int64{earlierSide: flag(isFree(within(before, 0)), before), laterSide: flag(isFree(within(0, after)), after)}
}

// around returns the bounds of a span with some time before and after it.
func around(span point.Span, before, after int64) (from, to int64) {
	return max(span.From, before) - before, min(span.To, math.MaxInt64-after) + after
}

// fitEnergy gives a request of energy the time that it reads of every meter.
func (a *Answer) fitEnergy(req *request) {
	s := req.survey
	if s.span.From >= s.span.To {
		return
	}
	if s.since < a.edges.cold {
		s.since = roundUp(s.since, a.grain)
	}
	before, after := s.reach()
	_, near := around(s.span, 0, after)
	from, far := around(s.span, max(before, s.margins[earlierSide]), s.margins[laterSide])
	req.sel.From, req.sel.To = max(roundDown(from, a.grain), a.edges.retained), max(roundUp(near, a.grain), min(roundUp(far, a.grain), s.since))
	req.sel.To = s.endOfSearch(req.sel.To)
	a.mayBeCold = req.sel.From < a.edges.cold
	req.readHours(a.edges, a.grain)
	s.read = point.Span{From: req.sel.From, To: req.sel.To}
}

// endOfSearch returns how far to read for the readings up to a time.
func (s *survey) endOfSearch(to int64) int64 {
	if to >= s.horizon {
		return max(to, s.since)
	}
	return to
}

// reach returns how far before and after its span a report of energy must read every meter.
func (s *survey) reach() (before, after int64) {
	hold, longest := int64(s.terms.Hold), int64(s.terms.HoldFor(s.facts.dated.LongestInterval))
	neighbour := int64(s.facts.dated.LongestInterval * 3 / 2)
	if neighbour > 0 { // How long an interval lasts depends on whether its neighbour is missing.
		neighbour = max(neighbour, int64(s.terms.Bucket))
	}
	switch q := s.terms.Kind.Quantity; {
	case s.outskirts != nil:
		return 0, 0
	case q.IsTotal():
		return hold, hold
	case q == point.Power:
		return longest, 0
	case q == point.PowerEnd:
		return 0, longest
	case q == point.Energy:
		return longest, neighbour
	}
	return neighbour, longest
}

// lacks reports for each side whether a meter needs readings from beyond the time that has been read. Unless it is a total, those
// could only show a gap, and one is enough for the answer's warning.
func (l *ledger) lacks(n energy.Integrator, rest *energy.Remainder, read point.Span) [2]bool {
	s := l.roll.survey
	if !s.terms.Kind.Quantity.IsTotal() && (s.older || l.unplaced != energy.Sum{}) {
		return [2]bool{}
	}
	earlier, later := n.Lacks(rest, s.span, read)
	return [2]bool{earlierSide: earlier, laterSide: later && read.To < s.since}
}

// settle completes the accounts that wait, and returns their rows. The gatherer's mutex must not be held.
func (b *energyBooks) settle() (_ cursor, err error) {
	b.answer.Aside(func() {
		// What is found on one side can call for more on the other.
		for _, side := range [...]int{laterSide, earlierSide, laterSide, earlierSide} {
			if err == nil {
				err = b.complete(side)
			}
		}
		if err == nil {
			err = b.labelSilent()
		}
	})
	var joins []func() (cursor, error)
	for _, c := range b.waiting {
		joins = append(joins, func() (rows cursor, err error) {
			err = b.answer.gatherer.change(func() (err error) {
				rows, err = b.join(&c)
				b.waitingBytes -= c.bytes
				return err
			})
			return rows, err
		})
	}
	b.waiting = nil
	return chain(joins...), err
}

// complete reads the outskirts on one side until no account lacks a reading there, or time has run out.
func (b *energyBooks) complete(side int) error {
	a, grain := b.answer, b.answer.grain
	if hour%grain == 0 {
		grain = hour
	}
	read := point.Span{From: a.sel.From, To: a.sel.To}
	for length := firstOutskirts; ; length = min(length, math.MaxInt64/outskirtsGrowth) * outskirtsGrowth {
		next := point.Span{From: read.To, To: b.survey.endOfSearch(min(roundUp(read.To+min(length, b.survey.since-read.To), grain), b.survey.since))}
		if side == earlierSide {
			next = point.Span{From: max(roundDown(max(0, read.From-length), grain), a.edges.retained), To: read.From}
			if hot := roundUp(max(0, a.edges.cold), grain); hot < next.To {
				next.From = max(next.From, hot)
			}
		}
		if read = next; next.From >= next.To {
			return nil
		}
		var lacking []*account
		for i := range b.waiting {
			if c := &b.waiting[i]; !c.read.Contains(next.From) && !c.unread[side] && b.accountLacks(c)[side] {
				lacking = append(lacking, c)
			}
		}
		if len(lacking) == 0 {
			continue
		}
		known, err := b.tryOutskirts(lacking, next)
		for _, c := range lacking {
			if c.unread[side] = !known; known {
				c.read = point.Span{From: min(c.read.From, next.From), To: max(c.read.To, next.To)}
			}
		}
		if !known {
			a.Figures.LacksOutskirts = true
			b.all.Estimated = b.all.Estimated || b.survey.terms.Kind.Quantity.IsTotal()
			return err
		}
	}
}

// tryOutskirts reports whether it has added all the readings of some time. The meters may have had no reading then, so neither a known
// loss, nor a group that is away, nor the cold store if the range is hot, fails the answer.
func (b *energyBooks) tryOutskirts(accounts []*account, span point.Span) (known bool, _ error) {
	if slices.Contains(b.unanswered, span) {
		return false, nil
	}
	a, patience := b.answer, b.answer.deadline.Left()
	onlyCold := !a.mayBeCold && span.From < a.edges.cold
	if onlyCold {
		patience = min(coldPatience, patience/2)
	}
	err := b.readOutskirts(accounts, span, patience)
	if _, lost := errors.AsType[*LostError](err); lost {
		return false, nil
	}
	if _, away := errors.AsType[groupAwayError](err); away || onlyCold && err != nil {
		b.unanswered = append(b.unanswered, span)
		return false, a.interrupted()
	}
	return err == nil, err
}

func (b *energyBooks) readOutskirts(accounts []*account, span point.Span, timeout time.Duration) error {
	q := plan.Plan{Scan: plan.Scan{From: span.From, To: span.To, Skip: b.answer.sel.Skip}, Terms: plan.Terms{Timeout: max(1, timeout)}}
	if b.survey.confined {
		q = q.Confined(plan.Access{Labels: b.answer.plan.Access.Labels})
	}
	for _, c := range accounts {
		q.Meters = append(q.Meters, string(c.meter))
	}
	s := &survey{report: reportOfEnergy, metering: metering{terms: b.survey.terms}, errand: errand{named: q.Meters, confirmed: b.survey.confirmed}}
	s.outskirts = func(meter []byte, rest *energy.Remainder) {
		if i, asked := slices.BinarySearch(q.Meters, string(meter)); asked {
			accounts[i].rest.Merge(rest)
		}
	}
	a, err := b.answer.reader.open(b.answer.inner(), q, program{op: opSumByMeter, survey: s})
	if err != nil {
		return err
	}
	defer a.Close()
	defer b.answer.dependOn(a)
	for {
		if rows, err := a.Next(); rows == nil {
			return err
		}
	}
}
