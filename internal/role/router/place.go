package router

import (
	"cmp"
	"slices"
	"time"
)

// In order of arrival, a flood would make everyone wait until the limit. In order of use alone, the heavier of two like senders
// would never be served. So a write counts as having come later, by a handicap that follows its sender's recent use.
//
// The handicap also grows with the age of its points. Otherwise, once live points were refused, their repeats would keep the
// next ones waiting too, for as long as they count as live.

const (
	// typicalHandicap is that of a sender with the typical use. One that uses half of that passes every such write that still waits.
	typicalHandicap = 2 * queuedFor
	// A sender that uses less than one part in modestShare of the typical does not cause the overload, and may overdraw a credit
	// by up to mostOverdraft times.
	modestShare, mostOverdraft = 4, 1.5
	// One part in lineShare of a handicap counts in a lane's line, up to mostInLine.
	lineShare, mostInLine = 3, 1200 * time.Millisecond
	// fairnessFade is what is left, after a beat, of a write's weight in what is typical. That halves in about a second.
	fairnessFade = 0.97
)

// A place orders the writes that wait.
type place struct {
	at       time.Duration // the earliest goes first
	handicap time.Duration // which at includes
	use      float64       // its sender's, as a multiple of the typical
}

func (p place) isModest() bool { return modestShare*p.use < 1 }

// overdraft returns the multiple of a credit that a write may use. It is most for the most modest, so many cannot use it up.
func (p place) overdraft() float64 { return 1 + mostOverdraft*max(0, 1-modestShare*p.use) }

// inLine returns the place in the lanes' lines of a write that passes the door now. Its other groups will work on it, so it must not
// be passed for long.
func (p place) inLine(now time.Duration) place {
	return place{at: now + min(p.handicap/lineShare, mostInLine), use: p.use}
}

// fairness knows what is typical of one class's recent writes. Each counts by its cost.
type fairness struct {
	weight, costs, uses float64
}

// place returns that of a write which has waited since some time, given what its sender had used before.
func (f *fairness) place(since, age time.Duration, cost int64, used float64) place {
	own := float64(cost)
	f.weight += own
	f.costs += own * own
	// A rare large write counts as one of typical size, or it would starve. Its sender's next one pays for the rest.
	use := used + min(own, f.costs/f.weight)
	f.uses += own * use
	ratio := min(use*f.weight/f.uses, 1000)
	handicap := time.Duration(ratio * float64(typicalHandicap+age))
	return place{since + handicap, handicap, ratio}
}

func (f *fairness) fade() {
	f.weight *= fairnessFade
	f.costs *= fairnessFade
	f.uses *= fairnessFade
}

// byPlace is a heap of writes.
type byPlace []*Write

func (h byPlace) Len() int           { return len(h) }
func (h byPlace) Less(i, j int) bool { return h[i].place.at < h[j].place.at }
func (h byPlace) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byPlace) Push(w any)        { *h = append(*h, w.(*Write)) }

func (h *byPlace) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return w
}

// sort leaves a valid heap, which stays one when its last writes are taken out.
func (h byPlace) sort() {
	slices.SortFunc(h, func(a, b *Write) int { return cmp.Compare(a.place.at, b.place.at) })
}
