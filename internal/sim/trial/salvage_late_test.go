package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	logentry "github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// From firstBacklogSeed on, a ruinous trial's writer also sends points of any hot time.
const firstBacklogSeed = 5_000_000_001

func TestNoLatePointIsLostInSilence(t *testing.T) {
	requirePromises(t, firstBacklogSeed-1+*firstSeed, ruinousSeeds**seedCount/fullSeeds)
}

// stageLate runs a script on a cluster that takes late points, and has closed some time. writeLate stores a point of every meter there.
func stageLate(test *testing.T, script func(r *ruin, writeLate func())) {
	for _, cold := range []bool{false, true} {
		test.Logf("with a cold store: %v", cold)
		stageAs(test, ruin{staysHot: !cold, goesCold: cold, maxAge: time.Hour}, shortWindow, func(r *ruin) {
			closed := r.Now()
			r.writeFor(6*shortWindow, time.Second)
			r.changeLeaders(1) // so that a leadership has a floor above that time
			script(r, func() {
				closed++
				var lines []line
				for _, meter := range r.meters {
					lines = append(lines, line{entry: r.newPoint(meter, closed)})
				}
				r.await("taking late points", recoveryLimit, func() error {
					return r.ask(r.writer, func() error { return r.write(r.writer, lines) })
				})
			})
		})
	}
}

func TestALatePointThatIsRolledBackIsDeclared(test *testing.T) {
	stageLate(test, func(r *ruin, writeLate func()) {
		var images []sim.Image
		for _, h := range r.stores {
			images = append(images, h.machine.Disk.Copy())
		}
		writeLate()
		r.whileOff(func(i int, d *sim.Disk) { d.Restore(images[i]) })
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing == len(r.meters) })
	})
}

func TestLatePointsThatOnlyACopyHoldsAreSalvaged(test *testing.T) {
	for name, later := range map[string]time.Duration{"from its log": 0, "from its checkpoint": time.Second} {
		test.Run(name, func(test *testing.T) {
			stageLate(test, func(r *ruin, writeLate func()) {
				r.loseFrom(func() {
					writeLate()
					r.writeFor(later, 50*time.Millisecond)
				})
				r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
				r.stores[0].keptDown--
				r.awaitSurvey("serving everything", nothingLost)
			})
		})
	}
}

func TestADamagedAnnexOnEveryStoreCostsNoSoundPage(test *testing.T) {
	stageLate(test, func(r *ruin, writeLate func()) {
		for _, h := range r.stores { // A replica that rests would get no annex before the next checkpoint.
			r.await("rousing "+h.Name, recoveryLimit, func() error {
				return r.ask(h, func() error {
					replica := h.node.Host.Replica(r.firstGroup())
					if replica == nil {
						return fmt.Errorf("%s is starting", h.Name)
					}
					_, err := replica.Read(time.Second)
					return err
				})
			})
		}
		writeLate()
		r.writeFor(time.Second, 50*time.Millisecond)
		r.whileOff(func(i int, d *sim.Disk) {
			file := largestFile(r.stores[i], fmt.Sprintf("groups/%d/annex-", r.firstGroup()))
			d.FlipBit(file, d.Files()[file]-12)
		})
		r.Sleep(4 * witnessTime)
		r.awaitSurvey("serving everything", nothingLost)
	})
}

// The sender of the void posting's value was later told of a conflict.
func TestSalvageStoresNothingOfAVoidPosting(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		e := r.newPoint(r.meters[0], r.Now())
		r.writeFor(4*shortWindow, time.Second)
		post := func(voltage float64, after uint64) []byte {
			points := batch.Points{Fields: len(r.settings.Fields)}
			points.Add(1, []byte(e.meter), e.time, []point.Value{point.FromFloat(voltage), point.FromFloat(e.load), point.Missing})
			empty := annex.Closed{Catalog: &catalog.Catalog{Postings: after}, Floor: e.time + 1, Annexes: new(annex.Version)}
			posting, err := empty.Compare(annex.Batch{Points: &points, Outcomes: make([]point.Outcome, 1), Now: r.Now()})
			r.check("an annex", err)
			return posting.Encode()
		}
		line{entry: e}.noteAttempt()
		entries := [][]byte{logentry.Floor{Time: e.time + 1}.Encode(), post(e.voltages[1], 7), post(e.voltages[0], 0)}
		leftover := r.salvage(quarantine.Surplus{Group: r.firstGroup(), State: []byte(`{"Version":2}`)}, true, entries...)
		if leftover.Until != 0 {
			test.Errorf("%+v is left over", leftover)
		}
		e.stored = r.Elapsed()
		r.awaitSurvey("serving the value that was stored", nothingLost)
	})
}

// A power cut leaves an unanswered write in one log. Its sender repeats it once that time is closed, before the log returns.
func TestAPointOfATailThatWasSentAgainLateCountsOnce(test *testing.T) {
	stageLate(test, func(r *ruin, _ func()) {
		sent := len(r.ledger.all)
		leader := r.crashWithTail(r.firstGroup(), r.writer)
		var lines []line
		for _, e := range r.ledger.all[sent:] {
			lines = append(lines, line{entry: e})
		}
		r.writeFor(4*shortWindow, time.Second)
		r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
		leader.keptDown--
		r.await("keeping the tail", recoveryLimit, func() error {
			if r.nothingAside() == nil {
				return errors.New("no copy is set aside")
			}
			return nil
		})
		r.await("letting it go", recoveryLimit, r.nothingAside)
		r.awaitSurvey("serving everything", nothingLost)
		if len(lines) == 0 {
			test.Error("no point was sent again")
		}
		r.requireFiledOnce()
	})
}

func TestAPointThatIsSalvagedAndSentLateAtOnceCountsOnce(test *testing.T) {
	stageLate(test, func(r *ruin, _ func()) {
		closed := r.ledger.all[0].time
		for delay := range 40 {
			e := r.newPoint(r.meters[0], closed+int64(1+delay)*int64(300*time.Millisecond))
			points := batch.Points{Fields: len(r.settings.Fields)}
			points.Add(1, []byte(e.meter), e.time, []point.Value{point.FromFloat(e.voltages[0]), point.FromFloat(e.load), point.Missing})
			line{entry: e}.noteAttempt()
			r.writer.spawn(func() {
				r.Sleep(time.Duration(delay) * 100 * time.Microsecond)
				_ = r.write(r.writer, []line{{entry: e}})
			})
			r.salvage(quarantine.Surplus{Group: r.firstGroup()}, false, entryOf(&points))
			r.Sleep(time.Second)
		}
		r.requireFiledOnce()
	})
}

// requireFiledOnce waits until all points are in files, and holds the catalogs' counts against the ledger. A scan would hide a point
// that is in both a block and an annex, but sums and the cold tier would count it twice.
func (r *ruin) requireFiledOnce() {
	r.Sleep(3 * shortWindow)
	var stored, filed int64
	for _, e := range r.ledger.all {
		if e.stored != never {
			stored++
		}
	}
	h := r.stores[0]
	for _, g := range r.routersView().Groups[1:] {
		r.check(h.Name, r.ask(h, func() error {
			encoded, err := h.node.Agent.CallGroup(g.ID, rpc.KindCatalog, readTimeout)
			c, malformed := catalog.Decode(encoded)
			if err = errors.Join(err, malformed); err != nil {
				return err
			}
			for _, b := range c.Blocks {
				filed += b.Points
			}
			for _, a := range c.Annexes {
				filed += a.Points
			}
			return nil
		}))
	}
	if filed != stored {
		r.Fail(fmt.Errorf("doubled: the files have %d points, and %d were stored", filed, stored))
	}
}
