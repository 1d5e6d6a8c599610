package query

import (
	"cmp"
	"context"
	"slices"
	"unsafe"
)

// A register that is silent, or 0, through a whole range may have risen across it. Only its later readings show that it exists.

// mostListed bounds the meters among which silent ones are sought, since listing a fleet over years would cost far more than the report.
const mostListed = 1 << 17

// mostSilent bounds those that are found. Each has an account, and a place in the requests.
const mostSilent = 2 * mostWaiting

// nameSilentMeters has a report of energy treat as named the chosen meters that may have risen across its range. If they cannot
// all be found out, the answer is an estimate.
func (r *Reader) nameSilentMeters(ctx context.Context, q Query, s *survey) {
	if q.From >= q.To || q.To >= s.since-int64(s.hold) || q.NoMeters {
		return
	}
	q.Wanted, q.Memory, q.Timeout = 0, 0, min(pageTimeout, cmp.Or(q.Timeout, DefaultTimeout))
	listing := &survey{atEnd: true, labelsBefore: q.To}
	var heard []string
	whole := r.eachOffZero(ctx, q, listing, func(meter string) bool {
		heard, q.Memory = append(heard, meter), q.Memory+len(meter)+int(unsafe.Sizeof(meter))
		return len(heard) < mostListed
	})
	q.From, q.To = q.To, s.since
	s.namesSilent, s.unlisted = true, !whole || !r.eachOffZero(ctx, q, listing, func(meter string) bool {
		if _, found := slices.BinarySearch(heard, meter); !found {
			s.named = append(s.named, meter)
		}
		return len(s.named) < mostSilent
	})
}

// eachOffZero yields the meters whose last reading in a range is not 0, and reports whether it came to their end.
func (r *Reader) eachOffZero(ctx context.Context, q Query, s *survey, yield func(meter string) bool) bool {
	a, err := r.open(ctx, q, plan{op: opNewest, survey: s})
	if err != nil {
		return false
	}
	defer a.Close()
	if a.Reserve(q.Memory) != nil {
		return false
	}
	for {
		last, err := a.Next()
		if last == nil {
			return err == nil
		}
		offZero := last.Raw() && !last.Values[0][0].IsZero() || !last.Raw() && (last.Fields[0].Counts[0] == 0 || !last.Fields[0].Max[0].IsZero())
		if offZero && !yield(string(last.Meter)) {
			return false
		}
	}
}
