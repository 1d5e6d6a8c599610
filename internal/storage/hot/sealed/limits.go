package sealed

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const (
	sealsPerWindow = 3
	// No block spans more than a retentionShare of the hot retention, unless it was sealed that long. So
	// about that many blocks cover it, whatever it is, and little data outlives it.
	retentionShare = 20
	// A merge joins up to maxFanIn blocks, and is not worth its cost for fewer than minFanIn.
	minFanIn, maxFanIn = 3, 12
	day                = int64(24 * time.Hour)
	// spread is the part of a span over which the groups' builds of it begin.
	spread = 2.0 / 3
)

// Limits holds the sizes that a leader works by. None of them changes an outcome or an answer.
type Limits struct {
	// Spans holds the length of time that a sealed block covers, then that of each level of merging.
	Spans []int64
	// Lead is how far ahead of the floor time is sealed early.
	Lead int64
	// StepRows is about how many points a build moves before it gives way to other work.
	StepRows int64
}

// DefaultLimits returns the Limits that suit a cluster's settings.
func DefaultLimits(lateWindow, hotRetention time.Duration) Limits {
	l := Limits{Lead: int64(lateWindow - catalog.Grace(lateWindow)), StepRows: 1 << 12}
	for span, fanIn := int64(lateWindow/sealsPerWindow), int64(minFanIn); fanIn >= minFanIn; span *= fanIn {
		l.Spans = append(l.Spans, span)
		fanIn = min(int64(hotRetention/retentionShare)/span, maxFanIn)
		for fanIn >= minFanIn && day%span == 0 && day%(span*fanIn) != 0 && span*fanIn%day != 0 {
			fanIn-- // data goes cold a day at a time, and a block should not straddle two days
		}
	}
	return l
}

// delay returns how long after a span of some level is ready the group begins to build it. Time closes in all groups
// at once, and multiples of the golden ratio spread any number of them evenly. Merges above the first level only
// copy, and follow that level's.
func (l Limits) delay(level int, turn uint64) int64 {
	_, phase := math.Modf(float64(uint32(turn)) * math.Phi)
	return int64(phase * spread * float64(l.Spans[min(level, 1)]))
}
