package query

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A register's energy in a range depends on its nearest readings outside, however far away and in whichever group. Most meters have
// those within the hold. For the rest, the router reads the range's outskirts, ever further out, and many meters at once.

const (
	// These bound the accounts that wait for their outskirts.
	mostWaiting, mostWaitingBytes = 4096, 4 << 20
	// Each stretch of the outskirts is outskirtsGrowth times as long as the last.
	firstOutskirts, outskirtsGrowth = 2 * hour, 16
	// coldPatience is how long an answer of hot time waits for outskirts that are cold.
	coldPatience = 3 * time.Second
)

// The sides of a range.
const (
	earlierSide = iota
	laterSide
)

// reach returns the time that a report of energy reads of every meter.
func (s *survey) reach() point.Span {
	if s.outskirts != nil {
		return s.span
	}
	return energy.Reach(s.kind, s.hold, s.span)
}

// lacks reports for each side whether a meter needs readings from beyond its runs.
func (s *survey) lacks(n *energy.Integrator, meter []byte, runs []energy.Run) [2]bool {
	_, named := slices.BinarySearch(s.named, string(meter))
	earlier, later := n.Lacks(runs, s.span, named)
	return [2]bool{earlierSide: earlier, laterSide: later && s.reach().To < s.since}
}

// settle completes the accounts that wait, and returns their rows. The gatherer's mutex must not be held.
func (b *energyBooks) settle() (_ cursor, err error) {
	b.answer.Aside(func() {
		// What is found on one side of some zeros can call for more on the other.
		for _, side := range [...]int{laterSide, earlierSide, laterSide, earlierSide} {
			if err == nil {
				err = b.complete(side)
			}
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
		next := point.Span{From: read.To, To: min(roundUp(read.To+min(length, b.survey.since-read.To), grain), b.survey.since)}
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
			if c := &b.waiting[i]; c.searched[side] < length && b.survey.lacks(b.integrator, c.meter, c.runs)[side] {
				lacking, c.searched[side] = append(lacking, c), length
			}
		}
		if len(lacking) == 0 {
			continue
		}
		if known, err := b.tryOutskirts(lacking, next); !known {
			for _, c := range lacking {
				// Lesser leaps are mostly true, so the answer's own mark is enough for them.
				if side == earlierSide && b.integrator.Leaps(c.runs, b.survey.span, 0.5) {
					for i := range c.runs {
						c.runs[i].FirstGuessed = true
					}
				}
			}
			b.all.Estimated = true
			return err
		}
	}
}

// tryOutskirts reports whether it has added all the runs of some time. The meters may have had no reading then, so neither a known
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
	q := Query{Selector: point.Selector{From: span.From, To: span.To, Skip: b.answer.sel.Skip}, Timeout: max(1, timeout)}
	for _, c := range accounts {
		q.Meters = append(q.Meters, string(c.meter))
	}
	s := &survey{report: reportOfEnergy, named: q.Meters, kind: b.survey.kind, hold: b.survey.hold, outskirts: func(meter []byte, runs []energy.Run) {
		if i, asked := slices.BinarySearch(q.Meters, string(meter)); asked {
			accounts[i].addRuns(runs)
		}
	}}
	a, err := b.answer.reader.open(b.answer.ctx, q, plan{op: opSumByMeter, survey: s})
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
