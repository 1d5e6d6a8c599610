package energy

import (
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Facts are what an operator has declared of one field of one meter. Each list is in order of time, with no time twice.
// The zero Facts declare nothing.
type Facts struct {
	Exchanges []Exchange
	// Rates take the place of the kind's, and Intervals say how often the meter reports.
	Rates     []Dated[float64]
	Intervals []Dated[time.Duration]
}

// An Exchange says that a total ended at Final, and went on from Initial. A reading at the time At is the new one's.
type Exchange struct {
	At             int64
	Final, Initial point.Value
}

// Dated is a fact that holds from a time until the next in its list. A Value of 0 says that nothing is declared from then on.
type Dated[T float64 | time.Duration] struct {
	From  int64
	Value T
}

// valueAt returns the fact that holds at a time, or 0.
func valueAt[T float64 | time.Duration](list []Dated[T], t int64) T {
	if i := sort.Search(len(list), func(i int) bool { return list[i].From > t }); i > 0 {
		return list[i-1].Value
	}
	return 0
}

// RateAt returns the rate that is declared for a time, or 0.
func (f *Facts) RateAt(t int64) float64 { return valueAt(f.Rates, t) }

// IntervalAt returns the interval that is declared for a time, or 0.
func (f *Facts) IntervalAt(t int64) time.Duration { return valueAt(f.Intervals, t) }
