package batch

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// CreditSpan is for how long a full group takes to store the points that it allows in flight.
const CreditSpan = 150 * time.Millisecond

// LeastCredit is what a group with time to spare grants a lone caller at the least.
const LeastCredit = 48 << 10

// FirstCredit is what one of so many callers assumes before any answer.
func FirstCredit(callers int) int { return CreditFloor(callers, 1) }

// CreditFloor returns a part of LeastCredit for one of so many callers. They seldom all use theirs at once. But after an outage they
// do, and what they send together must not take the group longer than a call may wait.
func CreditFloor(callers int, part float64) int {
	const mostForAll = 2 * LeastCredit
	n := float64(max(callers, 1))
	return max(1, int(min(part*LeastCredit/math.Sqrt(n), mostForAll/n)))
}

// FullLoad is the Load of a leader with no time to spare.
const FullLoad = 10

// paces is above any Pace, which shares a number with Load.
const paces = 4

// An Answer is what became of the points of a batch.
type Answer struct {
	// Points is how many points the answer covers. It says nothing of any others.
	Points int
	// Credit is how many points the caller may have in flight from now on. It is positive.
	Credit int
	// Pace asks a caller that keeps the beat to call only in those beats whose number it divides. 0 is as 1.
	Pace int
	// Load is how many tenths of its cores the group's leader cannot spare, from 1 to FullLoad. It is 0 if the leader does not say.
	Load int
	// Outcomes holds a point.Outcome for each of them, or is empty if all were accepted.
	Outcomes []byte
}

// Append appends the encoding of a to dst.
func (a Answer) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(a.Points)), uint64(a.Credit))
	return append(binary.AppendUvarint(dst, uint64(a.Pace+paces*a.Load)), a.Outcomes...)
}

// ReadAnswer decodes all of data, and reports false if it is no Answer. The result refers to data.
func ReadAnswer(data []byte) (Answer, bool) {
	r := varint.Reader{Rest: data}
	a := Answer{Points: int(r.Uint()), Credit: int(r.Uint())}
	shared := r.Below(paces * (FullLoad + 1))
	a.Pace, a.Load, a.Outcomes = shared%paces, shared/paces, r.Rest
	whole := len(a.Outcomes) == 0 || len(a.Outcomes) == a.Points && point.Outcome(slices.Max(a.Outcomes)) < point.Forbidden
	return a, whole && !r.Bad && a.Credit > 0
}
