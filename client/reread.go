package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// Range is the meters from the id Start up to End, in [From, To). An empty End is the top of the key space.
type Range struct {
	Start, End string
	From, To   time.Time
	// Erased is set if a delete has emptied the range, which has one meter. It needs no read, since the feed gives all that is stored there later.
	Erased bool
}

func (r Range) hasMeter(meter string) bool { return r.Start <= meter && (r.End == "" || meter < r.End) }

// Contains reports whether all of a row lies in the range.
func (r Range) Contains(row *Row) bool {
	return r.hasMeter(row.Meter) && !row.Time.Before(r.From) && row.Time.Before(r.To) && !row.End.After(r.To)
}

func (r Range) isMeter() bool { return r.End == r.Start+"\x00" }

const (
	// rangesAtOnce is how many ranges of single meters share a request.
	rangesAtOnce = 1000
	// A batch is given up once idleReads in a row have not got any further in a range.
	idleReads = 3
)

var errNoForget = errors.New("an edit has changed a range that the consumer may hold, so the Feed needs Forget to go on")

// refresh brings the consumer's copy of the ranges of an answer up to date, once it has the answer's rows.
func (b *feedBatch) refresh(ctx context.Context, answer Extent) (final bool, err error) {
	if len(answer.Reread()) > 0 && b.feed.Forget == nil {
		return true, errNoForget
	}
	var erased, changed []Range
	for _, r := range answer.Reread() {
		if r.Erased {
			erased = append(erased, r)
		} else {
			changed = append(changed, r)
		}
	}
	for some := range slices.Chunk(erased, rangesAtOnce) {
		if final, err = b.erase(ctx, some, answer); err != nil {
			return final, err
		}
	}
	for len(changed) > 0 && err == nil {
		first, n := changed[0], 1
		for n < min(len(changed), rangesAtOnce) && first.isMeter() && changed[n].isMeter() && changed[n].From.Equal(first.From) && changed[n].To.Equal(first.To) {
			n++
		}
		final, err = b.reread(ctx, changed[:n])
		changed = changed[n:]
	}
	return final, err
}

// forget has the consumer drop some ranges, and returns those that are single meters.
func (b *feedBatch) forget(ranges []Range) (meters []string, _ error) {
	for _, r := range ranges {
		if err := b.feed.Forget(r); err != nil {
			return nil, err
		} else if r.isMeter() {
			meters = append(meters, r.Start)
		}
	}
	return meters, nil
}

// erase drops some erased ranges. Any of the answer's own rows there are from a later replace, so it fetches those again.
// A read would not do: it shows the present, and may have summaries of readings that the feed has yet to give.
func (b *feedBatch) erase(ctx context.Context, ranges []Range, answer Extent) (final bool, _ error) {
	meters, err := b.forget(ranges)
	if err != nil || !b.edited {
		return err != nil, err
	}
	rows, err := b.changes(ctx, ChangeQuery{Meters: meters, Cursor: Cursor{answer.Cluster, answer.From}, To: answer.To, LateOnly: true})
	if err != nil {
		return !retryable(err), err
	}
	byMeter := map[string][]Range{}
	for _, r := range ranges {
		byMeter[r.Start] = append(byMeter[r.Start], r)
	}
	return b.drain(rows, func(row *Row) bool {
		return slices.ContainsFunc(byMeter[row.Meter], func(r Range) bool { return r.Contains(row) })
	})
}

// reread replaces what the consumer holds of one range, or of single meters over one time, with what the cluster now has.
// No shorter batch would make that less, so a read that breaks off is taken up where it ended.
func (b *feedBatch) reread(ctx context.Context, ranges []Range) (final bool, err error) {
	meters, err := b.forget(ranges)
	if err != nil {
		return true, err
	}
	rest := ranges[0]
	if len(meters) > 0 {
		rest.Start, rest.End = "", ""
	} else {
		meters = b.feed.Meters
	}
	var last time.Time // of the rows of rest.Start that are stored
	for idle := 0; ; {
		values, had := Query{Meters: meters, Prefix: b.feed.Prefix, From: rest.From, To: rest.To}.Values(), b.rows
		if rest.Start+rest.End != "" {
			values.Set("start_meter", rest.Start)
			values.Set("end_meter", rest.End)
		}
		var rows *Rows
		if rows, err = b.client.Ask(ctx, "readings", values); err != nil {
			final = !retryable(err)
		} else {
			final, err = b.drain(rows, func(row *Row) bool {
				fresh := rest.Contains(row) && (row.Meter != rest.Start || row.Time.After(last))
				if fresh {
					rest.Start, last = row.Meter, row.Time
				}
				return fresh
			})
		}
		if idle++; b.rows > had {
			idle = 0
		}
		if _, lost := errors.AsType[*LossError](err); err == nil || final || lost || idle == idleReads || ctx.Err() != nil {
			return final, err
		}
	}
}
