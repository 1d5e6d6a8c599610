package trial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	logentry "github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const (
	lateReturn    = "a store returns after the late window"
	firstLateSeed = 4_000_000_001
)

func TestALastCopyThatReturnsLateIsStillSalvaged(t *testing.T) {
	requirePromises(t, firstLateSeed-1+*firstSeed, ruinousSeeds**seedCount/fullSeeds)
}

// returnLate is a fork that lasts until the time of the missing points is closed, sealed or merged.
func (r *ruin) returnLate() {
	r.forkFor(func(mend func()) {
		r.Sleep(10 * time.Second)
		r.blind = true // until the store is back, perhaps no one knows
		mend()
		r.Sleep(r.Between(0, 60*time.Second))
	})
}

// The copy has missed a scheme, and no gap stands in the group that now owns its point.
func TestSalvageAddsClosedPointsToAnotherGroup(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		e, h, owner := r.newPoint(r.meters[0], r.Now()-1), r.stores[0], r.firstGroup()
		line{entry: e}.noteAttempt()
		r.writeFor(4*shortWindow, 200*time.Millisecond)
		points := batch.Points{Fields: len(r.settings.Fields)}
		points.Add(0, []byte(e.meter), e.time, []point.Value{point.FromFloat(e.voltages[0]), point.FromFloat(e.load), point.Missing})
		surplus := quarantine.Surplus{Group: owner + 1, Dir: "aside", Replay: func(apply func([]byte, quarantine.Standing) error) error {
			return apply(entryOf(&points), quarantine.Standing{Surplus: true})
		}}
		var leftover quarantine.Leftover
		r.await("salvaging", recoveryLimit, func() error {
			return r.ask(h, func() (err error) {
				leftover, err = h.node.Store.Recovery.Salvage(surplus)
				return err
			})
		})
		if leftover.Until != 0 {
			test.Errorf("%+v is left over", leftover)
		}
		e.stored = r.Elapsed()
		r.awaitSurvey("serving it", nothingLost)
	})
}

// Salvage has stored points below the floor of the state that survives.
func TestPointsThatWereAddedAndThenRolledBackAreDeclared(test *testing.T) {
	err := sim.Run(3, func(w *sim.World) {
		r := &ruin{trial: &trial{site: newSite(w, nil), counts: map[string]int{}}, keptBefore: never, staysHot: true}
		r.form(false, shortWindow)
		r.Go(r.keepWriting)
		r.Sleep(5 * time.Second)
		images := map[*host]sim.Image{}
		r.forkFor(func(mend func()) {
			r.Sleep(10 * time.Second)
			r.blind = true
			mend()
			r.Sleep(40 * time.Second)
			for _, h := range r.stores {
				if h.keptDown == 0 {
					images[h] = h.machine.Disk.Copy()
				}
			}
		})
		r.awaitSurvey("serving everything", func(missing, lost int) bool { return missing+lost == 0 })
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		r.whileOff(func(i int, d *sim.Disk) {
			if image, taken := images[r.stores[i]]; taken {
				d.Restore(image)
			} else {
				d.Wipe()
			}
		})
		r.Go(r.recoverOutdatedGroups)
		r.awaitWhole()
		r.Sleep(2 * witnessTime)
		r.blind = false
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
	})
	if err != nil {
		test.Fatal(err)
	}
}

// recoverOutdatedGroups is an operator who recovers groups only if status says that all their copies are out of date.
func (r *ruin) recoverOutdatedGroups() {
	r.recoverIfTold("recover --control")
	r.recoverIfTold("recover --group")
}

func (r *ruin) recoverIfTold(command string) {
	r.Sleep(operatorPatience)
	told := false
	_ = r.ask(r.writer, func() error { // a router that cannot tell names none
		status, err := r.writer.node.Status()
		told = err == nil && slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool {
			return p.Kind == "awaiting_proof" && strings.Contains(p.Message, command)
		})
		return err
	})
	if told {
		r.await("recovering", recoveryLimit, r.recoverAll)
	}
}

func (r *ruin) awaitSurvey(what string, good func(missing, lost int) bool) {
	r.await(what, recoveryLimit, func() error {
		return r.ask(r.writer, func() error {
			missing, lost, err := r.survey()
			if err == nil && !good(len(missing), len(lost)) {
				err = fmt.Errorf("%d points are missing, in %v", len(missing), lost)
			}
			return err
		})
	})
}

// entryOf returns the entry of the log that offers some valid points.
func entryOf(points *batch.Points) []byte {
	encoded, err := logentry.EncodePoints(points)
	if err != nil {
		panic(err)
	}
	return encoded
}
