package energy

import (
	"cmp"
	"math"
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
	// Own is set by a Confined.
	Own []point.Span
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

// after returns the facts of a list that begin after a time.
func after[T float64 | time.Duration](list []Dated[T], t int64) []Dated[T] {
	if len(list) == 0 {
		return nil
	}
	return list[sort.Search(len(list), func(i int) bool { return list[i].From > t }):]
}

// least returns the least fact that holds at any time from one through another. usual stands where none is declared.
func least[T float64 | time.Duration](list []Dated[T], from, through int64, usual T) T {
	later, value := after(list, from), usual
	if i := len(list) - len(later); i > 0 {
		value = cmp.Or(list[i-1].Value, usual)
	}
	for ; len(later) > 0 && later[0].From <= through; later = later[1:] {
		value = min(value, cmp.Or(later[0].Value, usual))
	}
	return value
}

// IntervalAt returns the interval that is declared for a time, or 0.
func (f *Facts) IntervalAt(t int64) time.Duration { return least(f.Intervals, t, t, 0) }

// exchangesIn returns those that a step from one time to another covers.
func (f *Facts) exchangesIn(from, to int64) []Exchange {
	if len(f.Exchanges) == 0 {
		return nil
	}
	index := func(t int64) int {
		return sort.Search(len(f.Exchanges), func(i int) bool { return f.Exchanges[i].At > t })
	}
	return f.Exchanges[index(from):index(max(from, to))]
}

// nextChange returns the time of the first exchange or rate after a time.
func (f *Facts) nextChange(t int64) int64 {
	next := int64(math.MaxInt64)
	if exchanges := f.exchangesIn(t, next); len(exchanges) > 0 {
		next = exchanges[0].At
	}
	if rates := after(f.Rates, t); len(rates) > 0 {
		next = min(next, rates[0].From)
	}
	return next
}
