package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// In an ordinary trial two calls seldom meet at a leader, so nearly each has a log entry to itself. A crowded trial
// has many routers that write at the same moments, and its leaders join their calls.

const (
	// firstCrowdedSeed and all seeds above it give crowded trials.
	firstCrowdedSeed = 2_000_000_001
	crowdedSeeds     = 30
	// A burst is up to maxBurst requests within burstLength.
	maxBurst, burstLength = 8, 5 * time.Millisecond
	maxRepeats            = 700
)

func TestPromisesHoldWhileCallsAreGathered(t *testing.T) {
	requirePromises(t, firstCrowdedSeed-1+*firstSeed, crowdedSeeds**seedCount/fullSeeds)
}

// addCrowd adds routers. With the most, a leader gathers for its longest period.
func (t *trial) addCrowd() {
	for routers := pick(t.World, 4, 8, 15); len(t.with(cluster.Router)) < routers; {
		t.addHost("", cluster.Router)
	}
}

// sendBurst sends more batches right after one, so that resent and conflicting points share entries too.
func (t *trial) sendBurst() {
	for range t.Random.IntN(maxBurst) {
		t.Sleep(t.Between(0, burstLength/maxBurst))
		if !t.resting && !t.quiet {
			t.sendBatch()
		}
	}
	if !t.resting && !t.quiet && t.Chance(0.1) {
		t.sendLopsided()
	}
}

// sendLopsided sends a point of every meter, then one line hundreds of times, and then new points of that line's meter.
func (t *trial) sendLopsided() {
	lines := t.liveLines()
	if len(lines) == 0 {
		return
	}
	repeated := pick(t.World, lines...)
	lines = append(lines, slices.Repeat([]line{repeated}, t.Random.IntN(maxRepeats))...)
	for i := range int64(3) {
		if e := t.newPoint(repeated.meter, repeated.time+1+i); e != nil {
			lines = append(lines, line{entry: e})
		}
	}
	h := pick(t.World, t.with(cluster.Router)...)
	h.spawn(func() { _ = t.write(h, lines) })
}
