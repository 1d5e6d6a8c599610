package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// The seeds from firstSluggishSeed up to firstForgetfulSeed give sluggish trials, in which disks are often slow.
	firstSluggishSeed = 500_000_001
	sluggishSeeds     = 30
)

func TestPromisesHoldOnSlowDisks(t *testing.T) {
	requirePromises(t, firstSluggishSeed-1+*firstSeed, sluggishSeeds**seedCount/fullSeeds)
}

// slowDown makes the syncs of some hosts take up to a length, and returns what undoes that.
func (t *trial) slowDown(length time.Duration, hosts []*host) (mend func()) {
	var mends []func()
	for _, h := range hosts {
		d := h.machine.Disk
		least, most := d.MinSync, d.MaxSync
		mends = append(mends, func() { d.MinSync, d.MaxSync = least, most })
		d.MinSync, d.MaxSync = length/2, length
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// keepSlowing adds slow syncs to the storm's faults, one spell at a time.
func (t *trial) keepSlowing() {
	for !t.calm {
		over := t.NewSignal()
		t.start(fault{"slow syncs", func(t *trial, _ *host) {
			defer over.Notify()
			defer t.slowDown(pick(t.World, 300*time.Millisecond, time.Second, 3*time.Second), t.some(pick(t.World, 0.4, 1)))()
			t.last()
		}}, t.hosts[0])
		over.Wait(2 * stormLength)
		t.Sleep(t.Between(0, 3*time.Second))
	}
}

// serveSlowly requires a cluster that has come through the storm to do without one store while all its disks are slow.
func (t *trial) serveSlowly() {
	t.Go(func() { t.endWaitForProof() })
	t.await("becoming whole", recoveryLimit, t.whole)
	old := everything()
	old.To = t.Now()
	t.Sleep(witnessTime)
	defer t.slowDown(time.Second, t.where(hasReplicas))()
	lost := pick(t.World, t.with(cluster.Store)...)
	t.takeDown(lost, false)
	defer func() { lost.keptDown-- }()
	t.await("reading on slow disks", recoveryLimit, func() error {
		h := pick(t.World, t.with(cluster.Router)...)
		return t.ask(h, func() error { return t.read(h, old, false) })
	})
}
