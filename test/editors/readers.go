package editors

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// ReadSomething puts a question of one of the kinds about any range.
func (c *Clients) ReadSomething(random *rand.Rand, calls ...Call) {
	from, bucket := c.anyTime(random), int64(c.ColdBucket)
	q := Question{Call: pick(random, calls...), Span: Span{some(random, c.meters), from, pick(random, from+1+random.Int64N(8*bucket), c.clock.Now()+1)}}
	if random.IntN(4) == 0 {
		q.Span = c.Everything()
	}
	switch q.Call {
	case Totals:
		q.Meters, q.Step = c.meters, pick[time.Duration](random, 1, 2, 12, 3600)*c.ColdBucket
	case ByLabel:
		q.Meters = c.meters
	case Own, OwnCorrections:
		// The import before the last must show nothing once the last has returned.
		c.note(func(h *History) {
			if n := len(h.Labellings); n > 0 {
				q.Limit = h.Labellings[max(0, n-1-random.IntN(3)/2)]
			}
		})
		if q.Limit.After == "" {
			return
		}
	case Export, Energy:
		q.From, q.To, q.Field = c.bucketOf(q.From), c.bucketOf(q.To)+bucket, random.IntN(len(Fields))
	case PromQL:
		q.From, q.To = c.bucketOf(from), c.bucketOf(from)+bucket
	}
	// A read that fails is no fault while faults are under way.
	_, _ = c.Ask(q, never)
}

// Everything returns a span that holds all the points so far.
func (c *Clients) Everything() Span {
	return Span{c.meters, c.earliest() - depth*int64(c.ColdBucket), c.bucketOf(c.clock.Now()) + int64(c.ColdBucket)}
}

// Ask puts a question, and records a whole answer. That need not show the changes from owedBefore on.
func (c *Clients) Ask(q Question, owedBefore int64) (Read, error) {
	q.Step = cmp.Or(q.Step, c.ColdBucket)
	start := min(c.clock.Now(), owedBefore)
	answer, err := c.cluster.Read(q)
	if q.Call == ByLabel && errors.Is(err, ErrRefused) {
		// The cluster knows of no such label, so it has to pass for one in which no meter has it.
		answer, err = c.cluster.Read(Question{Call: Totals, Span: q.Span, Step: q.Step})
	}
	read := Read{start, c.clock.Now(), q, c.ownRows(answer)}
	if err == nil {
		c.note(func(h *History) { h.Reads = append(h.Reads, read) })
	}
	return read, err
}

func (c *Clients) ownRows(answer Answer) Answer {
	answer.Rows = slices.Clone(slices.DeleteFunc(answer.Rows, func(row Row) bool { return row.Meter != "" && !slices.Contains(c.meters, row.Meter) }))
	return answer
}

// Follower is a consumer of the change feed.
type Follower struct {
	*Clients
	from int64
}

// NewFollower returns the consumer. The clients may have only one.
func (c *Clients) NewFollower() *Follower { return &Follower{c, c.began - int64(c.LateWindow)} }

// Next takes all that has become final, and reads afresh what the feed tells it to. It starts again if its position has gone cold.
func (f *Follower) Next() error {
	start := f.clock.Now()
	answer, notices, err := f.cluster.Follow(f.from)
	if errors.Is(err, ErrRefused) {
		f.from = f.clock.Now() - int64(f.LateWindow)
	}
	if err != nil {
		return err
	}
	page, all := Page{Start: start, Answer: f.ownRows(answer)}, f.Everything()
	for _, n := range notices {
		span := Span{From: max(n.From, all.From), To: min(n.To, all.To)}
		span.Meters = slices.DeleteFunc(slices.Clone(f.meters), func(m string) bool { return m < n.Start || n.End != "" && m >= n.End })
		if len(span.Meters) == 0 || span.From >= span.To {
			continue
		}
		read, err := f.Ask(Question{Call: Readings, Span: span}, never)
		if err != nil {
			return err
		}
		page.Reread = append(page.Reread, read)
	}
	f.from, page.End = answer.To, f.clock.Now()
	f.note(func(h *History) { h.Pages = append(h.Pages, page) })
	return nil
}
