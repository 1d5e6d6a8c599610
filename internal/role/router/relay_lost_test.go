package router

import (
	"slices"
	"testing"
	"time"
)

func TestASilentRelayIsLeftSoonerThanASlowOne(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(8, 200, true)
		c.run(4, 5, 1000, time.Second)
		c.processes[7].Pause()
		if waits := c.run(4, 5, 1000, time.Second); slices.Max(waits) > 500*time.Millisecond+relayedWait {
			t.Errorf("a request waited %v", slices.Max(waits))
		}
		c.processes[7].Resume()
	})
}
