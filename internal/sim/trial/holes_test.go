package trial

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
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

// holeSteps makes some writes, and moves the lead after those that moves has a bit for. Each store's log then loses a range of those steps.
func (r *ruin) holeSteps(steps, moves int, holes [3][2]int) {
	r.writeOnce()
	var sizes [3][]map[string]int
	for step := 0; ; step++ {
		r.Sleep(300 * time.Millisecond)
		for i, h := range r.stores {
			sizes[i] = append(sizes[i], logFiles(h.machine.Disk))
		}
		if step == steps {
			break
		}
		if r.writeOnce(); moves>>step&1 != 0 {
			leader := r.leaderOf(r.firstGroup())
			leader.process.Pause()
			r.Sleep(1500 * time.Millisecond)
			leader.process.Resume()
			r.writeOnce()
		}
	}
	r.writeFor(time.Second, 100*time.Millisecond)
	r.whileOff(func(i int, d *sim.Disk) {
		before, after := sizes[i][holes[i][0]], sizes[i][holes[i][1]]
		for _, file := range slices.Sorted(maps.Keys(after)) {
			garble(d, file, before[file], after[file])
		}
	})
}

// The survey also fails for a point that is missing and not declared, so the layouts in which all logs lack one step check that.
func TestHolesThatHideChangesOfLeaderAreALossOnlyWhereAllOverlap(test *testing.T) {
	const steps = 7
	rng := rand.New(rand.NewPCG(1, 1))
	for range breadth.Of(6, 60) {
		var holes [3][2]int
		moves, from, until := rng.IntN(1<<steps), 0, steps
		for i := range holes {
			first := rng.IntN(steps)
			holes[i] = [2]int{first, min(steps, first+1+rng.IntN(4))}
			from, until = max(from, first), min(until, holes[i][1])
		}
		test.Run(fmt.Sprintf("moves %07b, holes %v", moves, holes), func(test *testing.T) {
			stage(test, salvageWindow, false, func(r *ruin) {
				if r.holeSteps(steps, moves, holes); from < until {
					r.Sleep(recoveryLimit)
					r.awaitSurvey("declaring the loss", func(missing, lost int) bool { return missing > 0 && lost > 0 })
					return
				}
				r.awaitSurvey("serving everything", nothingLost)
				r.Sleep(4 * witnessTime)
				r.awaitSurvey("still serving everything", nothingLost)
			})
		})
	}
}
