package trial

import (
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
)

func TestPromisesHoldWhileCallsAreGathered(t *testing.T) {
	requirePromises(t, firstCrowdedSeed-1+*firstSeed, crowdedSeeds**seedCount/defaultSeeds)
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
		if t.Sleep(t.Between(0, burstLength/maxBurst)); !t.resting && !t.quiet {
			t.sendBatch()
		}
	}
}
