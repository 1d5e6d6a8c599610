package query

import (
	"context"
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A register that is silent, or 0, through a whole range may have risen across it. Only its later readings show that it exists.

// nameLaterMeters has a report of energy treat as named the chosen meters that stand at other than 0 at their last reading after
// its range. It gives up at more than mostWaiting, since listing a fleet over years would cost far more than the report.
func (r *Reader) nameLaterMeters(ctx context.Context, q Query, s *survey) error {
	if q.From >= q.To || q.To >= s.since-int64(s.hold) || q.NoMeters {
		return nil
	}
	listing := &survey{atEnd: true, labelsBefore: q.To}
	q.From, q.To, q.RefuseBulk, q.Wanted, q.Memory = q.To, s.since, true, 0, 0
	meters, err := r.metersOffZero(ctx, q, listing)
	switch {
	case isOutOfReach(err):
		s.unlisted = true
	case err != nil && !errors.Is(err, ErrBulk):
		return err
	case len(meters) <= mostWaiting:
		s.named = meters
	}
	return nil
}

func (r *Reader) metersOffZero(ctx context.Context, q Query, s *survey) (meters []string, _ error) {
	a, err := r.open(ctx, q, plan{op: opNewest, survey: s})
	if err != nil {
		return nil, err
	}
	defer a.Close()
	for len(meters) <= mostWaiting {
		last, err := a.Next()
		if last == nil {
			return meters, err
		}
		if last.Raw() && last.Values[0][0] != point.Zero || !last.Raw() && (last.Fields[0].Counts[0] == 0 || last.Fields[0].Max[0] != point.Zero) {
			meters = append(meters, string(last.Meter))
		}
	}
	return meters, nil
}

// isOutOfReach reports whether an error is that of a known loss, or of a group that is away.
func isOutOfReach(err error) bool {
	return errors.As(err, new(*LostError)) || errors.As(err, new(groupAwayError))
}
