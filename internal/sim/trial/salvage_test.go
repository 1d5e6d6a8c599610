package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// salvage has a store salvage a copy whose log has only some entries, none of which the group holds. They are exact if they are all
// that follows the copy's state.
func (r *ruin) salvage(surplus quarantine.Surplus, exact bool, entries ...[]byte) (leftover quarantine.Leftover) {
	surplus.Dir, surplus.Replay = "aside", func(apply func([]byte, quarantine.Standing) error) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = apply(entries[i], quarantine.Standing{Surplus: true, Exact: exact})
		}
		return err
	}
	h := r.stores[2]
	r.await("salvaging", recoveryLimit, func() error {
		return r.ask(h, func() (err error) {
			leftover, err = h.node.Store.Recovery.Salvage(surplus)
			return err
		})
	})
	return leftover
}

// copyWithPoint returns a copy of the group that owns the first meter at a time, and an entry with a point of that meter.
func (r *ruin) copyWithPoint(at int64) (quarantine.Surplus, []byte) {
	meter, points := []byte(r.meters[0]), batch.Points{Fields: len(r.settings.Fields)}
	p := r.routersView().Timeline.Place(meter, at)
	points.Add(uint32(p.ID), meter, at, slices.Repeat([]point.Value{point.FromFloat(1)}, points.Fields))
	return quarantine.Surplus{Group: p.Group}, entryOf(&points)
}

func TestSalvageLeavesOverTheTimeOfAnEntryThatItCannotRead(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		for _, data := range []string{"\xc8 of a later program", "\x02 short", "\x03 no edit", "\x01\x03\x03 cut short"} {
			leftover := r.salvage(quarantine.Surplus{Group: r.firstGroup()}, false, []byte(data))
			if leftover.From > r.Now()-int64(time.Hour) || leftover.Until < r.Now() {
				test.Errorf("the entry %q leaves only %+v over", data, leftover)
			}
		}
	})
}

func TestAnIndexThatIsDamagedOnEveryStoreCostsNoPoint(test *testing.T) {
	for kind, window := range map[string]time.Duration{"block-": shortWindow, "run-": salvageWindow, "roster.": salvageWindow} {
		test.Run(kind, func(test *testing.T) {
			stage(test, window, false, func(r *ruin) {
				var lines []line
				for i := range 8000 {
					lines = append(lines, line{entry: r.newPoint(fmt.Sprintf("a%05d", i), r.Now())})
				}
				r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
				r.Sleep(min(5*window, checkpointLimit))
				r.whileOff(func(i int, d *sim.Disk) {
					file := largestFile(r.stores[i], fmt.Sprintf("groups/%d/%s", r.firstGroup(), kind))
					garble(d, file, d.Files()[file]-70, d.Files()[file])
				})
				r.Sleep(4 * witnessTime)
				// Only a block has a count of its points that can show that none is missing.
				r.awaitSurvey("serving everything", func(missing, lost int) bool { return missing == 0 && (lost == 0 || kind != "block-") })
			})
		})
	}
}

// foldSchemes moves a range until the view has folded the schemes of the time so far.
func (r *ruin) foldSchemes() {
	agent := r.console.node.Agent
	for agent.View().Timeline.Past().Version == 0 {
		_ = r.ask(r.console, func() error {
			moved := agent.View().Timeline.Place([]byte(r.meters[0]), timeline.Open-1).ID
			_, err := agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: moved}}})
			return err
		})
	}
}

func TestSalvageOfFoldedTimeNeedsNothingThatOnlyControlKeeps(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = 2 * shortWindow })
		r.loseFrom(r.writeOnce)
		r.writeOnce()
		r.foldSchemes()
		for _, h := range r.with(cluster.Control) {
			r.alter(h, (*sim.Disk).Wipe)
		}
		r.Sleep(witnessTime)
		r.await("recovering control", recoveryLimit, func() error { return r.askRecovery(r.with(cluster.Control)[0], cluster.ControlGroup) })
		r.stores[0].keptDown--
		r.awaitSurvey("serving everything", nothingLost)
	})
}

// A copy that went on by itself after its group was rebuilt may hold a point beyond the end of its partition.
func TestAFoldedPointThatMayHaveStrayedIsLeftOver(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = 2 * shortWindow })
		r.loseFrom(r.writeOnce)
		r.Sleep(2 * r.settings.Lead)
		at := r.Now()
		surplus, log := r.copyWithPoint(at)
		r.foldSchemes()
		r.Sleep(witnessTime) // until the stores have heard of the fold
		if leftover := r.salvage(surplus, false, log); leftover.From != at || leftover.Until != at+1 {
			test.Errorf("%+v is left over of a point at %d", leftover, at)
		}
	})
}

// Only the router knows of the rollback. The history that comes back from the bucket is whole, but for what that had cost it.
func TestColdHistoryThatComesBackHidesNoEarlierLoss(test *testing.T) {
	for _, rolledBack := range []bool{true, false} {
		stage(test, shortWindow, true, func(r *ruin) {
			r.writeFor(4*shortWindow, 200*time.Millisecond)
			away := r.where(func(h *host) bool { return h.Has(cluster.Control) })
			mend := r.isolate(away)
			r.cold.Failure = 1
			r.Sleep(time.Second)
			var images []sim.Image
			for _, h := range r.stores {
				images = append(images, h.machine.Disk.Copy())
			}
			r.writeOnce()
			at, reconnect := r.Now(), r.isolate([]*host{r.writer})
			r.whileOff(func(i int, d *sim.Disk) {
				if rolledBack {
					d.Restore(images[i])
				}
			})
			r.cold.Failure = 0
			mend()
			r.Sleep(10 * shortWindow)
			r.cold.Failure = 1 // so that the router is heard before the history is back
			r.whileOff(func(_ int, d *sim.Disk) { d.Wipe() })
			r.rebuild()
			reconnect()
			r.writeOnce()
			r.cold.Failure = 0
			r.await("taking the history back", recoveryLimit, func() error {
				if losses := r.routersView().Groups[r.firstGroup()].Losses; len(losses) < 2 || losses[0].From < at {
					return fmt.Errorf("the known losses are %+v", losses)
				}
				return nil
			})
			r.Sleep(witnessTime)
			if lost := r.routersView().Lost(point.Selector{From: at - int64(time.Second), To: at}); (len(lost) > 0) != rolledBack {
				test.Errorf("the write was rolled back: %v; its time has the losses %v", rolledBack, lost)
			}
		})
	}
}

func TestSalvageLeavesOverAPointWhoseTimeHasGoneCold(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		at := r.Now()
		r.writeFor(6*shortWindow, time.Second)
		surplus, log := r.copyWithPoint(at)
		if leftover := r.salvage(surplus, false, log); leftover.From != at || leftover.Until != at+1 {
			test.Errorf("%+v is left over of a point at %d", leftover, at)
		}
	})
}

func TestAFoldedPointFromBetweenTwoRebuildingsIsLeftOver(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = 2 * shortWindow })
		r.loseFrom(r.writeOnce)
		r.Sleep(2 * r.settings.Lead)
		at := r.Now()
		surplus, log := r.copyWithPoint(at)
		r.Sleep(4 * witnessTime)
		for _, h := range r.spares {
			r.takeDown(h, true)
			h.machine.Disk.Wipe()
		}
		if r.rebuild(); r.routersView().Groups[surplus.Group].RebuiltAt < at {
			test.Error("the group was not rebuilt again")
		}
		r.foldSchemes()
		r.Sleep(witnessTime)
		if leftover := r.salvage(surplus, false, log); leftover.From != at || leftover.Until != at+1 {
			test.Errorf("%+v is left over of a point at %d", leftover, at)
		}
	})
}
