package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

// Delay does not show whether the stores have time: one that waits for a slow group looks idle, and one whose host pauses looks full.
// So each leader says how much of its time it needs. Things that cost the stores work are done only while they have time for it.

const (
	// An answer tells of its leader's load for loadLasts.
	loadLasts = 2 * time.Second
	// The stores have room below a mean load of roomyFrom, and until it passes roomyUntil. They are full from fullFrom on.
	roomyFrom, roomyUntil, fullFrom = 0.55, 0.7, 0.8
	// Calls in each half of the beat add about an eighth of a small machine, and on a busier one they gain nothing. See
	// journal/a-write-stage-by-stage.md.
	ampleFrom, ampleUntil = 0.42, 0.6
)

// storesLoad is what the leaders that take live points say. The zero value is for leaders that say nothing.
type storesLoad struct {
	// roomy stores can bear a call in every beat, and ample ones two.
	roomy, ample bool
	// Full stores get no part of a request that may yet be refused.
	full bool
}

// next returns the load by the lanes' last answers. A group that has had no calls counts as idle.
func (s storesLoad) next(lanes []*lane, now time.Duration) storesLoad {
	sum := 0
	for _, l := range lanes {
		sum += l.recentLoad(now)
	}
	if sum == 0 {
		return storesLoad{}
	}
	mean := float64(sum) / float64(batch.FullLoad*len(lanes))
	return storesLoad{
		roomy: mean < roomyFrom || s.roomy && mean < roomyUntil,
		ample: mean < ampleFrom || s.ample && mean < ampleUntil,
		full:  mean >= fullFrom,
	}
}

func (l *lane) recentLoad(now time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.answeredAt > loadLasts {
		return 0
	}
	return l.load
}
