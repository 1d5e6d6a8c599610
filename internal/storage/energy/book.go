package energy

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A rise is what a total adds over some time.
type rise struct {
	point.Span
	Parts
	doubted bool
}

// book puts what a Link adds into the rows, and counts its break in the row of its last nanosecond.
func (n *chain) book(before, l *Link) {
	if l.Booked {
		return
	}
	if n.facts.leavesOwn(before.Time, l.Time) {
		n.noteMissing(before.Time, l.Time)
		return
	}
	guessed := l.Guessed || before.Guessed
	r := rise{point.Span{From: before.Time, To: l.Time}, l.Parts, l.doubted || guessed}
	if n.moveTo(r.From); r.To > n.place.To && l.Verdict == Sound {
		n.spreadUpToExchanges(before.Value, &r)
	}
	if n.spread(&r); guessed {
		n.markGuess(before, l)
	}
	if l.Verdict == Sound {
		return
	}
	if sum := n.mark(max(before.Time, l.Time-1)); sum != nil && isSure(before, l) {
		sum.Breaks++
	}
}

// spread puts a rise evenly into the rows of its time. One that is longer than the hold counts only in a row that contains it.
func (n *chain) spread(r *rise) {
	length := r.To - r.From
	put := func(sum *Sum, part int64) {
		if sum == nil {
			return
		}
		parts := r.Parts
		if part != length {
			parts = Parts{r.Gain.share(part, length), r.Loss.share(part, length)}
		}
		sum.add(parts)
		sum.cover(part)
		if sum.Estimated = sum.Estimated || r.doubted; r.doubted && !n.terms.NoParts {
			sum.InDoubt.join(parts.Gross())
		}
	}
	switch n.moveTo(r.From); {
	case r.To <= n.place.To:
		put(n.place.Sum, length)
	case length > n.holdAt(r.From):
		put(n.rows.Unplaced(r.Span))
	default:
		for t := r.From; t < r.To; t = n.place.To {
			n.moveTo(t)
			put(n.place.Sum, min(r.To, n.place.To)-t)
		}
	}
}

// spreadUpToExchanges spreads what each old register counted of a step over that one's own time, and leaves the rest of the step. If
// one side goes against the whole, it leaves all, in doubt: a register cannot have done that, and a net's import would depend on the rows.
func (n *chain) spreadUpToExchanges(value point.Value, r *rise) {
	exchanges := n.facts.exchangesIn(r.From, r.To-1)
	if len(exchanges) == 0 {
		return
	}
	sides, rest, from := make([]rise, len(exchanges)+1), r.Net(), r.From
	var gross float64
	for i := range sides {
		adds, to := rest, r.To
		if i < len(exchanges) {
			adds, to, value = difference(value, exchanges[i].Final, point.Zero), exchanges[i].At, exchanges[i].Initial
		}
		sides[i] = rise{Span: point.Span{From: from, To: to}, doubted: r.doubted}
		sides[i].take(adds)
		rest, from, gross = rest.minus(adds), to, gross+sides[i].Gross().Float()
	}
	if gross > r.Gross().Float()+tie {
		r.doubted = true
		return
	}
	for i := range exchanges {
		n.spread(&sides[i])
	}
	*r = sides[len(exchanges)]
}

// markGuess marks the rows that a step could reach if it is given its true times, which may lie anywhere in their buckets.
func (n *chain) markGuess(before, l *Link) {
	for _, end := range [...]*Link{before, l} {
		if end.Guessed {
			n.mark(end.Time)
		}
	}
	for t := before.Time; t < l.Time && l.Time-before.Time <= n.holdAt(before.Time)+2*int64(n.terms.Bucket); t = n.place.To {
		n.mark(t)
	}
}

// mark returns the Sum of a time, which it marks, or nil.
func (n *chain) mark(t int64) *Sum {
	if n.moveTo(t); n.place.Sum != nil {
		n.place.Sum.Estimated = true
	}
	return n.place.Sum
}

// markUnlisted notes that a list of breaks may lack some, if a step of the chosen time is guessed.
func (n *chain) markUnlisted(links []Link) {
	for i := range links {
		if !links[i].Guessed {
			continue
		}
		if sum, _ := n.rows.Unplaced(point.Span{From: links[max(0, i-1)].Time, To: max(links[i].Time+1, links[min(i+1, len(links)-1)].Time)}); sum != nil {
			sum.Estimated = true
			return
		}
	}
}
