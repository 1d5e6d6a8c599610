package trial

import (
	"fmt"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

// Each sending of a point has its own set of the optional fields, which are the temperature and the extra ones. A set is a bit mask.

// gain is some fields of a point, and when a client first learned that they are stored.
type gain struct {
	fields uint64
	at     time.Duration
}

func (l line) fields() uint64 {
	if l.warm {
		return l.extras ^ l.toggled | 1<<temperatureField
	}
	return l.extras ^ l.toggled
}

func (l line) appendExtras(body []byte) []byte {
	for field, fields := firstExtraField, l.fields(); fields>>field != 0; field++ {
		if fields>>field&1 != 0 {
			body = fmt.Appendf(body, ",%s=%v", extraName(field), l.extra(field))
		}
	}
	return body
}

// extra returns the value that the point has in a field from firstExtraField on, if it has any.
func (e *entry) extra(field int) float64 { return float64(e.time%100_000-int64(1000*field)) / 100 }

func (e *entry) gain(fields uint64, now time.Duration) {
	if fields &^= e.knownBefore(never); fields != 0 {
		e.gains = append(e.gains, gain{fields, now})
	}
}

func (e *entry) knownBefore(then time.Duration) (fields uint64) {
	for _, g := range e.gains {
		if g.at < then {
			fields |= g.fields
		}
	}
	return fields
}

// offeredWithin returns the fields of those attempts that may be stored, and have no others than some.
func (e *entry) offeredWithin(some uint64) (fields uint64) {
	for _, offered := range e.offered {
		if offered&^some == 0 {
			fields |= offered
		}
	}
	return fields
}

// owed returns the fields that the point must have wherever it is found, in an answer begun at some time.
func (e *entry) owed(began time.Duration) uint64 {
	inEachAttempt := uint64(math.MaxUint64)
	for _, offered := range e.offered {
		inEachAttempt &= offered
	}
	return inEachAttempt | e.knownBefore(began)
}

func fieldsOf(values [][]point.Value, i int) (fields uint64) {
	for field := temperatureField; field < len(values); field++ {
		if values[field][i] != point.Missing {
			fields |= 1 << field
		}
	}
	return fields
}

// checkFields requires row i of some columns to have all the fields of some of the point's attempts, and no others.
func (t *tally) checkFields(e *entry, values [][]point.Value, i int) error {
	has, unseen := fieldsOf(values, i), t.optional&(math.MaxUint64<<len(values))
	if lacked := e.owed(t.began) &^ has &^ unseen; lacked != 0 {
		return fmt.Errorf("lost: %v lacks the fields %b, in a row of %d", e.identity, lacked, len(values))
	}
	if e.offeredWithin(has|unseen)&^unseen != has {
		return fmt.Errorf("changed: %v has the fields %b, and its attempts had %b", e.identity, has, e.offered)
	}
	for field := firstExtraField; field < len(values); field++ {
		if has>>field&1 != 0 && values[field][i] != point.FromFloat(e.extra(field)) {
			return fmt.Errorf("changed: %v has another %s than was sent", e.identity, extraName(field))
		}
	}
	e.gain(has, t.now())
	return nil
}

// checkSummedExtras requires summary i to have the extra fields of those members that a mask names.
func (t *tally) checkSummedExtras(rows *query.Rows, i int, members []*entry, mask uint64) error {
	var owed, offered [maxPerBucket]uint64
	for n, e := range members {
		if mask>>n&1 != 0 {
			owed[n], offered[n] = e.owed(t.began), e.offeredWithin(math.MaxUint64)
		}
	}
	for field := firstExtraField; field < len(rows.Fields); field++ {
		count, sum, size := rows.Fields[field].Counts[i], 0.0, 0.0
		if count > 0 {
			sum = rows.Fields[field].Sum[i].Float()
		}
		var doubted []float64
		for n, e := range members {
			switch {
			case owed[n]>>field&1 != 0:
				count, sum = count-1, sum-e.extra(field)
			case offered[n]>>field&1 != 0:
				doubted = append(doubted, e.extra(field))
			default:
				continue
			}
			size += math.Abs(e.extra(field))
		}
		if !someAddUp(doubted, count, sum, size*1e-12) {
			return fmt.Errorf("changed: the summary of %s at %s has the wrong %s", rows.Meter, clock(rows.Times[i]), extraName(field))
		}
	}
	return nil
}

// someAddUp reports whether just count of the values have a sum.
func someAddUp(values []float64, count int64, sum, within float64) bool {
	if count <= 0 || count > int64(len(values)) {
		return count == 0 && math.Abs(sum) <= within
	}
	return someAddUp(values[1:], count-1, sum-values[0], within) || someAddUp(values[1:], count, sum, within)
}
