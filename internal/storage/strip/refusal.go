package strip

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Refusal is the points of one meter in a span of time that an import has left out. One with no Meter stands for all those of its
// Reason that were too many to name.
type Refusal struct {
	Reason point.Outcome
	Cause  string
	Meter  string
	point.Span
	Points int64
}

// Clash is the Cause for a row that Merge or a Sorter leaves out.
const Clash = "two rows give that meter and time different values, and only one of them is taken"

// A Tally names up to exactRefusals one by one, and then joins those that follow each other. It names up to namedRefusals in all.
const exactRefusals, namedRefusals = 100, 10_000

// Tally counts what has become of some points.
type Tally struct {
	Accepted int64
	Refused  []Refusal
}

// Refuse adds a Refusal.
func (t *Tally) Refuse(r Refusal) {
	if len(t.Refused) >= namedRefusals {
		r.Meter, r.Span = "", point.Span{}
	}
	for i := min(len(t.Refused)-1, namedRefusals); i >= exactRefusals && i < len(t.Refused); i++ {
		if last := &t.Refused[i]; last.Reason == r.Reason && last.Meter == r.Meter && last.To == r.From && last.Cause == r.Cause {
			last.To, last.Points = r.To, last.Points+r.Points
			return
		}
	}
	t.Refused = append(t.Refused, r)
}

// RefusalAt returns that of a meter's points at some rising times, between which the import has no other.
func RefusalAt(meter []byte, times []int64, reason point.Outcome, cause string) Refusal {
	return Refusal{reason, cause, string(meter), point.Span{From: times[0], To: min(times[len(times)-1], math.MaxInt64-1) + 1}, int64(len(times))}
}

// RefuseAt adds such a Refusal.
func (t *Tally) RefuseAt(meter []byte, times []int64, reason point.Outcome, cause string) {
	t.Refuse(RefusalAt(meter, times, reason, cause))
}

// Add adds all that another Tally counts.
func (t *Tally) Add(other Tally) {
	t.Accepted += other.Accepted
	for _, r := range other.Refused {
		t.Refuse(r)
	}
}

// An Index finds the Refusal of a point. Each meter's are in order, and apart.
type Index map[string][]Refusal

// IndexOf returns the Index of some refusals. Of those that overlap, it keeps the time of the one that begins first.
func IndexOf(refusals []Refusal) Index {
	index := Index{}
	for _, r := range slices.SortedFunc(slices.Values(refusals), func(a, b Refusal) int { return cmp.Compare(a.From, b.From) }) {
		if own := index[r.Meter]; len(own) == 0 || r.To > own[len(own)-1].To {
			index[r.Meter] = append(own, r)
		}
	}
	return index
}

// Find returns the Refusal of a meter's time, or nil.
func (x Index) Find(meter []byte, time int64) *Refusal {
	own := x[string(meter)]
	i := sort.Search(len(own), func(i int) bool { return own[i].To > min(time, math.MaxInt64-1) })
	if i < len(own) && own[i].From <= time {
		return &own[i]
	}
	return nil
}
