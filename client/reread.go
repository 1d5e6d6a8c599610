package client

import (
	"context"
	"errors"
	"strings"
	"time"
)

// Range is the meters from the id Start up to End, in [From, To). An empty End is the top of the key space.
type Range struct {
	Start, End string
	From, To   time.Time
}

func (r Range) hasMeter(meter string) bool { return r.Start <= meter && (r.End == "" || meter < r.End) }

// Contains reports whether all of a row lies in the range.
func (r Range) Contains(row *Row) bool {
	return r.hasMeter(row.Meter) && !row.Time.Before(r.From) && row.Time.Before(r.To) && !row.End.After(r.To)
}

// query returns the narrowest query that has all of the range that a feed follows.
func (r Range) query(feed Feed) Query {
	q := Query{Meters: feed.Meters, Prefix: feed.Prefix, From: r.From, To: r.To}
	if r.End == r.Start+"\x00" {
		q.Meters, q.Prefix = []string{r.Start}, ""
	}
	for at := range r.Start {
		if len(q.Meters) == 0 && at > len(q.Prefix) && strings.HasPrefix(r.End, r.Start[:at]) {
			q.Prefix = r.Start[:at]
		}
	}
	return q
}

var errNoForget = errors.New("an edit has changed a range that the consumer may hold, so the Feed needs Forget to go on")

// reread replaces what the consumer holds of a range with what the cluster now has.
func (c *Client) reread(ctx context.Context, r Range, feed Feed, b *feedBatch) (final bool, _ error) {
	if feed.Forget == nil {
		return true, errNoForget
	}
	if err := feed.Forget(r); err != nil {
		return true, err
	}
	rows, err := c.Readings(ctx, r.query(feed))
	if err != nil {
		return !retryable(err), err
	}
	return b.drain(rows, func(row *Row) error {
		if !r.Contains(row) {
			return nil
		}
		return feed.Store(row)
	})
}
