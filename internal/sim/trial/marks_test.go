package trial

import (
	"testing"
	"time"
)

func TestTheStoreThatSharedALastWriteExposesTheOthersOldDisk(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		old, away := r.stores[1], r.stores[2]
		r.writeOnce()
		disk := old.node.Host.Disk()
		r.takeDown(away, true)
		whole := r.forgetLastWrite(r.writeOnce)
		old.keptDown++
		whole.keptDown--
		r.forgetEchoes()
		r.Sleep(2 * time.Second)
		old.keptDown--
		away.keptDown--
		for range 50 {
			r.Sleep(200 * time.Millisecond)
			r.requireServed(0)
		}
		if old.node.Host.Disk() == disk {
			test.Error("the old disk has kept its identity")
		}
	})
}
