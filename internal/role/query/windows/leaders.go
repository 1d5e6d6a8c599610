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
	// meter is the one in hand, and the turn-th so far. keptIn has the last turn in which each window kept a sample.
	meter  []byte
	turn   int
	keptIn []int
}

// NewLeaders returns those for the Best of a plan.Windows that has so many windows, or nil if they would be too many.
func NewLeaders(best, windows int) *Leaders {
	if best > maxLeaders/windows || best < -maxLeaders/windows {
		return nil
	}
	return &Leaders{count: max(best, -best), sign: math.Copysign(1, float64(best)), scores: make([][]float64, windows), keptIn: make([]int, windows)}
}

// Sift leaves out those of a series' samples that cannot be among the best. Meters must come in order, since the lowest wins a tie.
func (l *Leaders) Sift(meter []byte, samples []Sample) []Sample {
	if string(meter) != string(l.meter) {
		l.meter, l.turn = append(l.meter[:0], meter...), l.turn+1
	}
	return slices.DeleteFunc(samples, l.outdo)
}

// outdo reports whether enough samples so far equal or beat this one. NaN is the worst.
func (l *Leaders) outdo(s Sample) bool {
	scores, score := &l.scores[s.Window], s.Value*l.sign
	if len(*scores) >= l.count && !(score > (*scores)[l.count-1]) {
		mayTieWithOwn := score == (*scores)[l.count-1] && l.keptIn[s.Window] == l.turn
		return !mayTieWithOwn
	}
	l.keptIn[s.Window] = l.turn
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
