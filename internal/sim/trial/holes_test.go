package trial

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sim"
)

// holeEveryLog damages another write in each store's log. The lead moves after the writes with the given numbers.
func (r *ruin) holeEveryLog(movesAfter ...int) {
	r.writeOnce()
	var holes []func(*sim.Disk)
	for i, h := range r.stores {
		r.Sleep(300 * time.Millisecond)
		before := logFiles(h.machine.Disk)
		file := slices.Max(slices.Collect(maps.Keys(before)))
		r.writeOnce()
		r.Sleep(100 * time.Millisecond)
		end := logFiles(h.machine.Disk)[file]
		holes = append(holes, func(d *sim.Disk) { garble(d, file, before[file], end) })
		if r.writeOnce(); slices.Contains(movesAfter, i) {
			leader := r.leaderOf(r.firstGroup())
			leader.process.Pause()
			r.Sleep(1500 * time.Millisecond)
			leader.process.Resume()
		}
	}
	r.writeFor(time.Second, 100*time.Millisecond)
	r.whileOff(func(i int, d *sim.Disk) { holes[i](d) })
}

func TestAHoleInEveryLogAndAChangeOfLeaderAreNoLoss(test *testing.T) {
	for hole := range 3 {
		test.Run(fmt.Sprint("after hole ", hole), func(test *testing.T) {
			stage(test, salvageWindow, false, func(r *ruin) {
				r.holeEveryLog(hole)
				r.awaitSurvey("serving everything", nothingLost)
				r.await("letting the copies go", recoveryLimit, r.nothingAside)
			})
		})
	}
}

func TestHolesInThreeLeadershipsAreNoLoss(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.holeEveryLog(0, 1)
		r.awaitSurvey("serving everything", nothingLost)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
	})
}
