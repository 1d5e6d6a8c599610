package client

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"time"
)

// Defaults for the zero values of Feed.
const (
	DefaultFeedSpan  = time.Hour
	DefaultFeedEvery = 5 * time.Minute
)

// Cursor is a consumer's place in the change feed. All that was posted before From has been consumed.
type Cursor struct {
	// Cluster is empty until the first answer. It keeps a cursor from being used with another cluster, such as a restored one.
	Cluster string    `json:"cluster"`
	From    time.Time `json:"from"`
}

// ChangeQuery chooses the readings that were posted from a cursor on. A reading that came on time counts as posted at its
// timestamp, and a late one when it was stored.
type ChangeQuery struct {
	// Meters lists ids. If it is empty, Prefix chooses the meters, and an empty Prefix chooses all.
	Meters []string
	Prefix string
	Cursor
	// To must be final, which time is after a late window. If it is zero, the answer ends at the newest final time, or at the
	// next multiple of Span if that is set and earlier.
	To   time.Time
	Span time.Duration
	// LateOnly leaves out the readings that came on time.
	LateOnly bool
}

// Changes returns the chosen readings, ordered by meter and then by time, with Posted set. If they are complete, the
// Extent's Cursor asks for the next ones. Follow does that in a loop.
func (c *Client) Changes(ctx context.Context, q ChangeQuery) (*Rows, error) {
	return c.Ask(ctx, "changes", q.values())
}

func (q ChangeQuery) values() url.Values {
	values := Query{Meters: q.Meters, Prefix: q.Prefix, From: q.From, To: q.To}.Values()
	if q.Cluster != "" {
		values.Set("cluster", q.Cluster)
	}
	if q.Span != 0 {
		values.Set("span", q.Span.String())
	}
	if q.LateOnly {
		values.Set("late", "only")
	}
	return values
}

// Cursor returns the place in the feed that follows a complete answer of Changes.
func (e Extent) Cursor() Cursor { return Cursor{e.Cluster, e.To} }

// Feed describes a consumer of the change feed. It gets the readings in batches, like transactions: any number of calls of
// Store, and then one of Commit or of Rollback.
type Feed struct {
	// Meters, Prefix and LateOnly are as in ChangeQuery. Consumers share out a fleet by prefix, and each has its own cursor.
	Meters   []string
	Prefix   string
	LateOnly bool

	// Store takes a reading, which is valid only during the call. One that has changed comes again, whole, so it
	// should replace any that has its meter and time.
	Store func(*Row) error
	// Forget must drop all that the consumer holds of a range, which a delete or an import has changed. Store then gets what belongs there.
	// After an import into cold time that is summaries, without Posted. If Forget is nil, Follow returns an error at such a range.
	Forget func(Range) error
	// Doubt, if set, hears of each doubt of a batch before its Commit. A reading that then turns up, or is settled otherwise, comes in a later batch.
	Doubt func(Doubt) error
	// Commit must make the batch's readings durable together with the cursor, or else before it.
	Commit func(Cursor) error
	// Rollback, if set, hears why a batch was given up. Its readings will come again, so it must discard them unless
	// Store replaces.
	Rollback func(cause error) error

	// Span is the most posted time in one batch. Follow takes less for a while after a batch has broken off.
	Span time.Duration
	// Every is how long Follow waits once it has caught up. Each batch visits every meter, so frequent ones cost more for each reading.
	Every time.Duration
}

// Follow gives the feed's consumer every reading that is posted from the cursor on. After a restart, call it with the cursor
// that was last committed. It outlasts outages and known losses, and returns only with the context's error, with one of the
// consumer's, or with a final *Error. That has the Status 410 if the cursor has gone cold, and 409 if it is another cluster's.
func (c *Client) Follow(ctx context.Context, at Cursor, feed Feed) error {
	if at.From.IsZero() || feed.Store == nil || feed.Commit == nil || min(feed.Span, feed.Every) < 0 {
		return errors.New("to follow the change feed, give a cursor with From, both Store and Commit, and no negative time")
	}
	const mostHalvings = 12
	longest, halvings, timeout := cmp.Or(feed.Span, DefaultFeedSpan), 0, defaultReadTimeout
	for {
		span := max(longest>>halvings, time.Millisecond).Truncate(time.Millisecond)
		b, began := feedBatch{client: c, feed: feed, timeout: timeout}, time.Now()
		err := b.consume(ctx, ChangeQuery{Meters: feed.Meters, Prefix: feed.Prefix, LateOnly: feed.LateOnly, Cursor: at, Span: span})
		var pause time.Duration
		switch {
		case err != nil:
			return err
		case b.broken != nil && b.rows > 0:
			// A batch that is too long for the query's timeout, or for the time between faults, would never end.
			halvings, pause = min(halvings+1, mostHalvings), maxPause
			// An import can post more in the shortest span than a slow consumer takes within the usual timeout.
			if time.Since(began) >= timeout {
				timeout = min(2*timeout, maxReadTimeout)
			}
		case b.broken != nil:
			pause = maxPause
		case b.next.From.Equal(at.From) || b.next.From.UnixNano()%int64(span) != 0:
			at, pause, timeout = b.next, cmp.Or(feed.Every, DefaultFeedEvery), defaultReadTimeout
		default:
			at, halvings = b.next, max(halvings-1, 0)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// A feedBatch gives one answer of the feed to its consumer.
type feedBatch struct {
	client  *Client
	feed    Feed
	timeout time.Duration

	rows   int
	edited bool // an edit stored one of them
	next   Cursor
	broken error // if it is to be asked for again
}

func (b *feedBatch) changes(ctx context.Context, q ChangeQuery) (*Rows, error) {
	values := q.values()
	values.Set("timeout", b.timeout.String())
	return b.client.Ask(ctx, "changes", values)
}

// consume commits the answer, or rolls it back. An error is final.
func (b *feedBatch) consume(ctx context.Context, q ChangeQuery) (err error) {
	rows, failure := b.changes(ctx, q)
	final := failure != nil && !retryable(failure)
	if failure == nil {
		final, failure = b.drain(rows, func(*Row) bool { return true })
	}
	if failure == nil {
		final, failure = b.refresh(ctx, rows.Extent())
	}
	if failure == nil {
		if b.next = rows.Extent().Cursor(); b.next.From.After(q.From) {
			err = b.feed.Commit(b.next)
		}
		return err
	}
	if b.feed.Rollback != nil {
		err = b.feed.Rollback(failure)
	}
	if b.broken = failure; final {
		return errors.Join(failure, err)
	}
	return err
}

// drain stores and counts the wanted rows of an answer, and closes it. Only an error of the consumer is final.
func (b *feedBatch) drain(rows *Rows, wanted func(*Row) bool) (final bool, err error) {
	defer rows.Close()
	for err == nil && rows.Next() {
		if row := rows.Row(); wanted(row) {
			b.rows, b.edited = b.rows+1, b.edited || row.Edit != 0
			err = b.feed.Store(row)
		}
	}
	for _, d := range rows.Extent().Doubts() {
		if err == nil && b.feed.Doubt != nil {
			err = b.feed.Doubt(d)
		}
	}
	return err != nil, cmp.Or(err, rows.Err())
}
