package router

import (
	"math"
	"time"
)

// A sender that is behind often has several batches open. If they passed the door in any order, a meter's points would overtake each
// other, and such points cost a store several times as much. The router cannot tell whose batches they are. So of writes that are about
// equally far behind, the oldest go first. Those that are far from the rest belong to other senders, and wait for nobody.

const (
	// A write counts as having come later by juniorDelay for each spread by which it is younger than the oldest usual ones.
	juniorDelay = 2 * queuedFor
	// Ages are usual within usualSpreads of their mean.
	usualSpreads = 2.5
	// A spread is their standard deviation, within these bounds. So no sender waits for a backlog that is minutes older than its own.
	leastSpread, mostSpread = 100 * time.Millisecond, 20 * time.Second
)

// seniority has fading sums of the ages, in seconds, of one class's writes that are behind.
type seniority struct {
	count, ages, squares float64
}

// delay counts a write's age, and returns its handicap for that.
func (s *seniority) delay(age time.Duration) time.Duration {
	own := age.Seconds()
	s.count, s.ages, s.squares = s.count+1, s.ages+own, s.squares+own*own
	mean := s.ages / s.count
	spread := math.Sqrt(max(0, s.squares/s.count-mean*mean))
	younger := (mean - own) / min(max(spread, leastSpread.Seconds()), mostSpread.Seconds())
	if math.Abs(younger) > usualSpreads {
		return 0
	}
	return time.Duration((younger + usualSpreads) * float64(juniorDelay))
}

func (s *seniority) fade() {
	s.count *= fairnessFade
	s.ages *= fairnessFade
	s.squares *= fairnessFade
}
