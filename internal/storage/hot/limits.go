package hot

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

const (
	sealsPerWindow = 3
	// No block spans more than a retentionShare of the hot retention, unless it was sealed that long. So
	// about that many blocks cover it, whatever it is, and little data outlives it.
	retentionShare = 20
	// A merge joins up to maxFanIn blocks, and is not worth its cost for fewer than minFanIn.
	minFanIn, maxFanIn = 3, 12
	day                = int64(24 * time.Hour)
)

// limits holds the sizes that an engine works by. None of them changes an outcome or an answer.
type limits struct {
	window window.Limits
	// spans holds the length of time that a sealed block covers, then that of each level of merging.
	spans []int64
	// stepRows is about how many points one step of Maintain works on.
	stepRows int
}

func defaultLimits(cfg Config) limits {
	l := limits{window: window.DefaultLimits(cfg.LateWindow), stepRows: 1 << 15}
	for span, fanIn := int64(cfg.LateWindow/sealsPerWindow), int64(minFanIn); fanIn >= minFanIn; span *= fanIn {
		l.spans = append(l.spans, span)
		fanIn = min(int64(cfg.HotRetention/retentionShare)/span, maxFanIn)
		for fanIn >= minFanIn && day%span == 0 && day%(span*fanIn) != 0 && span*fanIn%day != 0 {
			fanIn-- // data goes cold a day at a time, and a block should not straddle two days
		}
	}
	return l
}
