package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// countedPerBatch is about how many points of a large batch stand for all of it.
const countedPerBatch = 64

// loadMeter estimates, for the autopilot, the traffic that a leader is offered.
type loadMeter struct {
	applying atomic.Int64 // nanoseconds

	mu      sync.Mutex
	since   time.Duration
	points  map[timeline.PartitionID]int64
	offered int
	samples []string // a reservoir over all the points offered
}

func (l *loadMeter) count(points *sheet.Call, seed uint64) {
	rng, n := rand.New(rand.NewPCG(seed, 0)), points.Len()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.points == nil {
		l.points = map[timeline.PartitionID]int64{}
	}
	stride := 1 + n/countedPerBatch
	for start := 0; start < n; start += stride {
		weight := min(stride, n-start)
		l.points[timeline.PartitionID(points.Partitions[start+rng.IntN(weight)])] += int64(weight)
	}
	if l.offered+n <= cluster.MaxSamples {
		for i := range n {
			l.samples = append(l.samples, string(points.Meter(i)))
		}
	} else if n > 0 {
		l.resample(points, rng)
	}
	l.offered += n
}

// resample gives a batch its share of a full reservoir.
func (l *loadMeter) resample(points *sheet.Call, rng *rand.Rand) {
	n := points.Len()
	share := min(cluster.MaxSamples, int(float64(cluster.MaxSamples*n)/float64(l.offered+n)+rng.Float64()))
	for len(l.samples) > cluster.MaxSamples-share {
		last := len(l.samples) - 1
		l.samples[rng.IntN(last+1)], l.samples = l.samples[last], l.samples[:last]
	}
	for range share {
		l.samples = append(l.samples, string(points.Meter(rng.IntN(n))))
	}
}

// take returns the load since the last call.
func (l *loadMeter) take(now time.Duration) *cluster.Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	load := &cluster.Load{Period: now - l.since, Applying: time.Duration(l.applying.Swap(0)), Points: l.points, Samples: l.samples}
	l.since, l.points, l.offered, l.samples = now, nil, 0, nil
	return load
}
