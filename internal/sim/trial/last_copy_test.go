package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func nothingLost(missing, lost int) bool { return missing+lost == 0 }

// changeLeaders kills the leader of the first meter's group, so many times.
func (r *ruin) changeLeaders(times int) {
	group := r.routersView().Timeline.Place([]byte(r.meters[0]), r.Now()).Group
	for ; times > 0; r.Sleep(200 * time.Millisecond) {
		for _, h := range r.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
			if replica := h.node.Host.Replica(group); replica != nil && replica.Leads() != 0 {
				h.process.Kill()
				times--
			}
		}
	}
}

func TestALastCopyIsSalvagedAfterManyChangesOfLeader(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.loseFrom(func() { r.writeFor(2*time.Second, 100*time.Millisecond) })
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
		r.Sleep(witnessTime)
		r.changeLeaders(70)
		r.stores[0].keptDown--
		r.awaitSurvey("serving everything", nothingLost)
	})
}

func TestAMemberThatMissesManyChangesOfLeaderKeepsItsReplicas(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		away := r.stores[2]
		r.takeDown(away, true)
		r.changeLeaders(70)
		away.keptDown--
		for range 100 {
			r.Sleep(100 * time.Millisecond)
			if away.up() && len(away.node.Host.Aside()) > 0 {
				test.Errorf("it has set aside %+v", away.node.Host.Aside())
				return
			}
		}
	})
}

// forgetLastWrite has two stores go back to disks from before what a function writes, and returns the one that has it, which is down.
// That one does not know that the write was committed.
func (r *ruin) forgetLastWrite(write func()) (whole *host) {
	whole, forgetting := r.stores[0], r.stores[1:]
	r.writeFor(3*time.Second, time.Second)
	defer r.isolate(r.with(cluster.Control))()
	var images []sim.Image
	for _, h := range forgetting {
		images = append(images, h.machine.Disk.Copy())
	}
	write()
	r.takeDown(whole, true)
	for i, h := range forgetting {
		r.takeDown(h, true)
		h.machine.Disk.Restore(images[i])
		h.keptDown--
	}
	return whole
}

func TestARefusedLineOfALastWriteHidesNoAcknowledgedOne(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		e := r.newPoint(r.meters[0], r.Now())
		r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, []line{{entry: e}}) }))
		whole := r.forgetLastWrite(func() {
			_ = r.ask(r.writer, func() error { return r.write(r.writer, []line{{entry: e, voltage: 1}, {entry: e, warm: true}}) })
		})
		r.Sleep(witnessTime)
		r.writeOnce()
		whole.keptDown--
		r.Sleep(3 * witnessTime)
		if r.awaitSurvey("serving everything", nothingLost); e.warmed == never {
			test.Error("the second line was not acknowledged")
		}
	})
}

func TestAnEchoOfALastWriteThatHasBeenSalvagedDeclaresNothing(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		var mend func()
		r.writeOnce()
		whole := r.forgetLastWrite(func() {
			// One of its lines is refused, which must not pass for a point that salvage has left over.
			lines := append(r.liveLines(), line{entry: r.ledger.all[0], voltage: 1})
			_ = r.ask(r.writer, func() error { return r.write(r.writer, lines) })
			mend = r.isolate([]*host{r.writer})
		})
		r.Sleep(2 * witnessTime)
		whole.keptDown--
		r.Sleep(3 * witnessTime)
		mend()
		r.writeOnce()
		r.Sleep(witnessTime)
		r.awaitSurvey("serving everything", nothingLost)
	})
}

// The store that returns has not noted the last write as committed, and no witness has seen the other get that far.
func TestTheOnlyCopyOfALastWriteIsNotOverwritten(test *testing.T) {
	for name, c := range map[string]struct {
		echoes bool
		away   time.Duration
	}{"declared": {true, 0}, "unseen": {false, 0}, "unseen, until its time is sealed": {false, 4 * shortWindow}} {
		test.Run(name, func(test *testing.T) {
			stage(test, shortWindow+2*witnessTime, false, func(r *ruin) {
				whole := r.forgetLastWrite(r.writeOnce)
				if !c.echoes {
					r.forgetLastAcks()
				}
				r.Sleep(witnessTime + c.away)
				r.awaitSurvey("going on without the write", func(missing, _ int) bool { return missing > 0 })
				whole.keptDown--
				r.awaitSurvey("serving everything", nothingLost)
				r.await("letting the copies go", recoveryLimit, r.nothingAside)
			})
		})
	}
}

func TestALineThatWasRefusedStaysSoWhenEveryLogHasAHole(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		type place struct {
			file     string
			from, to int
		}
		var holes []place
		var lines []line
		for _, h := range r.stores {
			r.Sleep(300 * time.Millisecond)
			before := logFiles(h.machine.Disk)
			file := slices.Max(slices.Collect(maps.Keys(before)))
			lines = r.liveLines()
			r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
			r.Sleep(100 * time.Millisecond)
			holes = append(holes, place{file, before[file], logFiles(h.machine.Disk)[file]})
		}
		for i := range lines {
			lines[i].voltage = 1
		}
		if r.ask(r.writer, func() error { return r.write(r.writer, lines) }) == nil {
			test.Error("other values were accepted")
		}
		r.writeFor(time.Second, 100*time.Millisecond)
		r.whileOff(func(i int, d *sim.Disk) { garble(d, holes[i].file, holes[i].from, holes[i].to) })
		r.awaitSurvey("serving everything", nothingLost)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
	})
}

func TestALineThatWasRefusedStaysSoPastAHoleThatNoCopyCanFill(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		holed := r.stores[0]
		r.writeFor(time.Second, 100*time.Millisecond)
		before := logFiles(holed.machine.Disk)
		file, lines := slices.Max(slices.Collect(maps.Keys(before))), r.liveLines()
		r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
		r.Sleep(100 * time.Millisecond)
		end := logFiles(holed.machine.Disk)[file]
		for i := range lines {
			lines[i].voltage = 1
		}
		// The other lines of that request are stored, and have to stay so.
		if r.ask(r.writer, func() error { return r.write(r.writer, slices.Concat(r.liveLines(), lines)) }) == nil {
			test.Error("other values were accepted")
		}
		r.writeFor(time.Second, 100*time.Millisecond)
		r.takeDown(r.stores[1], true)
		r.takeDown(r.stores[2], true)
		r.alter(holed, func(d *sim.Disk) { garble(d, file, before[file], end) })
		r.Sleep(witnessTime)
		r.rebuild()
		r.Sleep(2 * witnessTime)
		r.awaitSurvey("declaring just the hole", func(missing, _ int) bool { return missing == len(lines) })
		r.stores[1].keptDown--
		r.stores[2].keptDown--
		r.awaitSurvey("serving everything", nothingLost)
	})
}

// loseFrom leaves the first store as the only one with what a function writes, and has the groups go on without it.
func (r *ruin) loseFrom(write func()) {
	r.takeDown(r.stores[2], true)
	write()
	r.takeDown(r.stores[0], true)
	r.takeDown(r.stores[1], true)
	r.stores[2].keptDown--
	r.rebuild()
}

// auditAll reads what each store has of the partitions, and holds the rows against the ledger.
func (r *ruin) auditAll() {
	for _, h := range r.with(cluster.Store) {
		for _, p := range r.routersView().Timeline.Partitions() {
			h.spawn(func() {
				tally := r.ledger.newTally(r)
				cursor, err := h.node.Store.ReplicaScan(p.ID, readTimeout)
				if err != nil {
					return
				}
				defer cursor.Close()
				for series, _ := cursor.Next(); series != nil; series, _ = cursor.Next() {
					for i, at := range series.Times {
						_, err := tally.rawRow(identity{string(series.Meter), at}, series.Values, i)
						r.check(h.Name, err)
					}
				}
			})
		}
	}
}

// leaveTail kills the stores with a router's write in the log of a group's leader alone, and waits until that has been salvaged.
func (r *ruin) leaveTail(group timeline.GroupID, via *host) (leader *host) {
	leader = r.crashWithTail(group, via)
	for _, h := range r.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
		h.process.Kill()
	}
	r.Sleep(2 * witnessTime)
	leader.keptDown--
	r.Sleep(3 * witnessTime)
	return leader
}

func TestAnOrdinaryTailExcusesNoEchoOfAnEarlierEntry(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		group := r.routersView().Timeline.Place([]byte(r.meters[0]), r.Now()).Group
		var committed cluster.Stamp
		for _, h := range r.stores {
			if replica := h.node.Host.Replica(group); replica.Leads() != 0 {
				committed = replica.Stamp()
			}
		}
		r.leaveTail(group, r.console)
		if g := r.console.node.Agent.View().Groups[group]; len(g.Settled) != 1 || committed.Index == 0 || g.HasSettled(committed) {
			test.Errorf("the entry %+v is committed, and these are settled: %+v", committed, g.Settled)
		}
	})
}

func TestAnOrdinaryTailDeclaresNothingBesideAnEarlierLoss(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.loseFrom(r.writeOnce)
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
		r.Sleep(3 * witnessTime)
		view := r.console.node.Agent.View
		group := view().Timeline.Place([]byte(r.meters[0]), r.Now()).Group
		before := view().Groups[group].LossChangedAt
		leader := r.leaveTail(group, r.writer)
		if g := view().Groups[group]; g.LossChangedAt != before || len(g.Settled) < 2 {
			test.Errorf("a gap was declared, or the tail was not settled: %+v", g)
		}
		for name := range leader.machine.Disk.Files() {
			if strings.HasPrefix(name, "aside/") && leader != r.stores[2] {
				test.Errorf("%s is still kept", name)
			}
		}
	})
}

func TestSalvageGivesASealedPointTheFieldThatItLacks(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		var lines []line
		for _, e := range r.ledger.all {
			lines = append(lines, line{entry: e, warm: true})
		}
		r.Sleep(time.Second)
		r.loseFrom(func() {
			r.await("adding a field", shortWindow, func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) })
		})
		r.Sleep(4 * shortWindow)
		// Once any replica has shown the field, all have to.
		for _, l := range lines {
			l.warmed, l.gains = never, nil
		}
		r.stores[2].machine.Disk.MaxSync = 400 * time.Millisecond
		r.stores[0].keptDown--
		for range 300 {
			r.Sleep(50 * time.Millisecond)
			r.auditAll()
		}
		if r.awaitSurvey("serving everything", nothingLost); slices.ContainsFunc(lines, func(l line) bool { return l.warmed == never }) {
			test.Error("a field is not served")
		}
		r.whileOff(func(int, *sim.Disk) {})
		r.awaitSurvey("serving it after a power cut", nothingLost)
	})
}

func TestSalvagePlacesPointsWhoseSchemeHasBeenFolded(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = 2 * shortWindow })
		r.loseFrom(r.writeOnce)
		r.writeOnce()
		r.foldSchemes()
		r.stores[0].keptDown--
		r.awaitSurvey("serving everything", nothingLost)
	})
}

func TestAFileThatIsDamagedOnEveryStoreCostsOnlyItsOwnTime(test *testing.T) {
	for _, logsToo := range []bool{false, true} {
		stage(test, shortWindow, false, func(r *ruin) {
			r.writeFor(4*shortWindow, 200*time.Millisecond)
			r.Sleep(2 * shortWindow)
			r.whileOff(func(_ int, d *sim.Disk) {
				files := d.Files()
				names := slices.Sorted(maps.Keys(files))
				block := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "groups/1/block-") })]
				garble(d, block, 0, files[block])
				if log := names[len(names)-1]; logsToo {
					garble(d, log, 0, disk.BlockBytes)
				}
			})
			r.Sleep(4 * witnessTime)
			r.writeOnce()
			r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 && missing < len(r.ledger.all)/10 })
		})
	}
}

func TestAPageThatIsDamagedOnEveryStoreCostsOnlyItsOwnPoints(test *testing.T) {
	const points = 8000
	for kind, window := range map[string]time.Duration{"block-": shortWindow, "run-": salvageWindow, "roster.": salvageWindow} {
		test.Run(kind, func(test *testing.T) {
			stage(test, window, false, func(r *ruin) {
				var lines []line
				for i := range points {
					lines = append(lines, line{entry: r.newPoint(fmt.Sprintf("a%05d", i), r.Now())})
				}
				r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
				r.Sleep(min(5*window, checkpointLimit))
				r.whileOff(func(i int, d *sim.Disk) {
					file := largestFile(r.stores[i], fmt.Sprintf("groups/%d/%s", r.firstGroup(), kind))
					d.FlipBit(file, d.Files()[file]/10)
				})
				r.Sleep(4 * witnessTime)
				r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 && missing < points/5 })
			})
		})
	}
}

func TestAHoleThatNoCopyCouldFillIsSalvagedWhenOneReturns(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		holed := r.stores[0]
		r.writeFor(time.Second, 100*time.Millisecond)
		before := logFiles(holed.machine.Disk)
		file := slices.Max(slices.Collect(maps.Keys(before)))
		r.writeOnce()
		r.Sleep(100 * time.Millisecond)
		end := logFiles(holed.machine.Disk)[file]
		r.writeFor(time.Second, 100*time.Millisecond)
		r.takeDown(r.stores[1], true)
		r.takeDown(r.stores[2], true)
		r.alter(holed, func(d *sim.Disk) { garble(d, file, before[file], end) })
		r.Sleep(witnessTime)
		r.rebuild()
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
		r.stores[1].keptDown--
		r.stores[2].keptDown--
		r.awaitSurvey("serving everything", nothingLost)
	})
}
