package windows

import (
	"math"
	"slices"
)

// maxLeaders bounds the memory of Leaders. With more, few samples would be left out anyway.
const maxLeaders = 1 << 15

// Leaders keeps the best values that each window has had so far, so that a ranking of a fleet need not send the others.
type Leaders struct {
	count int
	sign  float64
	// scores has, for each window, up to twice count of the best values times the sign. Its first count are in falling order, once it has them.
	scores [][]float64
}

// NewLeaders returns those for the Best of a plan.Windows that has so many windows, or nil if they would be too many.
func NewLeaders(best, windows int) *Leaders {
	if best > maxLeaders/windows || best < -maxLeaders/windows {
		return nil
	}
	return &Leaders{count: max(best, -best), sign: math.Copysign(1, float64(best)), scores: make([][]float64, windows)}
}

// Outdo reports whether enough samples so far equal or beat this one. NaN is the worst.
func (l *Leaders) Outdo(s Sample) bool {
	scores, score := &l.scores[s.Window], s.Value*l.sign
	if len(*scores) >= l.count && !(score > (*scores)[l.count-1]) {
		return true
	}
	if math.IsNaN(score) {
		return false
	}
	if *scores = append(*scores, score); len(*scores)%l.count == 0 {
		slices.Sort(*scores)
		slices.Reverse(*scores)
		*scores = (*scores)[:l.count]
	}
	return false
}
