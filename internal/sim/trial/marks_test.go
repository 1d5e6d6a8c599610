package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A leader saves the mark on a follower's acknowledgment with its next entry. So it is sure to expose a disk that has forgotten two
// writes. One that has forgotten only the last may go unnoticed, and must then do no harm.
func TestTheStoreThatSharedALastWriteExposesTheOthersOldDisk(test *testing.T) {
	for _, writes := range []int{1, 2} {
		stage(test, salvageWindow, false, func(r *ruin) {
			old, away := r.stores[1], r.stores[2]
			r.writeOnce()
			disk := old.node.Host.Disk()
			r.takeDown(away, true)
			whole := r.forgetLastWrite(func() {
				for range writes {
					r.writeOnce()
				}
			})
			old.keptDown++
			whole.keptDown--
			r.forgetLastAcks()
			r.Sleep(2 * time.Second)
			old.keptDown--
			away.keptDown--
			for range 50 {
				r.Sleep(200 * time.Millisecond)
				r.requireServed(0)
			}
			if writes > 1 && old.node.Host.Disk() == disk {
				test.Error("the old disk has kept its identity")
			}
		})
	}
}

// It would otherwise be found out at its next start, long after it had caught up, and perhaps just as another disk went back.
func TestAnOldDiskThatOnlyControlHasSeenIsExposedWhenControlReturns(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		old, disk, image := stores[0], stores[0].node.Host.Disk(), stores[0].machine.Disk.Copy()
		mend := t.sever(stores[:1], stores[1:])
		old.process.Kill()
		t.Sleep(2 * witnessTime)
		mendControl := t.isolate(t.with(cluster.Control))
		t.alter(old, func(d *sim.Disk) { d.Restore(image) })
		mend()
		t.Sleep(2 * witnessTime)
		mendControl()
		if t.Sleep(2 * witnessTime); old.node.Host.Disk() == disk {
			test.Error("the old disk has kept its identity")
		}
	})
}
