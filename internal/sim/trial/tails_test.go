package trial

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func (r *ruin) firstGroup() timeline.GroupID {
	return r.routersView().Timeline.Place([]byte(r.meters[0]), r.Now()).Group
}

func (r *ruin) leaderOf(group timeline.GroupID) *host {
	return r.where(func(h *host) bool {
		return h.Has(cluster.Store) && h.up() && h.node.Host.Replica(group) != nil && h.node.Host.Replica(group).Leads() != 0
	})[0]
}

// cutWithTail cuts a group's leader off from the stores, and gives it a router's write that no other log gets.
func (r *ruin) cutWithTail(group timeline.GroupID, via *host) (leader *host, mend func()) {
	leader = r.leaderOf(group)
	mend = r.cutWhere(func(from, to *host) bool {
		return (from == leader || to == leader) && from.Has(cluster.Store) && to.Has(cluster.Store)
	})
	via.spawn(func() { _ = r.write(via, r.liveLines()) })
	r.Sleep(200 * time.Millisecond)
	return leader, mend
}

// crashWithTail takes that leader down.
func (r *ruin) crashWithTail(group timeline.GroupID, via *host) (leader *host) {
	leader, mend := r.cutWithTail(group, via)
	r.takeDown(leader, true)
	mend()
	return leader
}

func TestALastWriteThatCannotBeServedIsDeclaredAndKept(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		var lines []line
		r.writeOnce()
		r.cold.Failure = 1 // so that no manifest tells of the write
		whole := r.forgetLastWrite(func() {
			lines = r.liveLines()
			r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
			// This tells the stores that the lines are committed.
			r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
		})
		r.cold.Failure = 0
		r.forgetLastAcks()
		for _, l := range lines {
			l.stored, l.winner = never, unknown
		}
		r.Sleep(2 * witnessTime)
		r.writeFor(12*shortWindow, time.Second)
		r.awaitSurvey("going on without the write", func(_, lost int) bool { return lost == 0 })
		whole.keptDown--
		r.Sleep(4 * witnessTime)
		r.requireDeclared(lines)
		if r.nothingAside() == nil {
			test.Error("the copy is gone")
		}
		r.writeFor(8*shortWindow, time.Second)
		for _, h := range r.spares {
			h.keptDown--
		}
		r.await("moving later points to the cold tier", recoveryLimit, r.tiered)
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		r.awaitSurvey("ending the loss", nothingLost)
	})
}

func TestAnAcknowledgedWriteThatClashesAfterARollbackIsDisputedAndKept(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		var lines []line
		write := func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) }
		r.writeOnce()
		whole := r.forgetLastWrite(func() {
			lines = r.liveLines()
			r.check("the writer", write())
			r.writeOnce() // which tells the stores that the lines are committed
		})
		r.forgetLastAcks()
		for i := range lines {
			lines[i].stored, lines[i].winner, lines[i].voltage = never, unknown, 1
		}
		r.Sleep(2 * witnessTime)
		r.await("taking other values", recoveryLimit, write)
		whole.keptDown--
		r.Sleep(4 * witnessTime)
		r.requireDoubted(lines, cluster.Disputed)
		for i := range lines {
			lines[i].winner = 0
		}
		r.choose(r.writer, r.disputes(r.writer), true)
		r.awaitSurvey("serving the first values", nothingLost)
	})
}

func TestAnUnansweredWriteThatClashesIsNoLossAfterAPowerCut(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		group, lines := r.firstGroup(), []line{{entry: r.newPoint(r.meters[0], r.Now())}}
		write := func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) }
		leader := r.leaderOf(group)
		others := slices.DeleteFunc(slices.Clone(r.stores), func(h *host) bool { return h == leader })
		for _, h := range others {
			r.takeDown(h, true)
		}
		if write() == nil {
			test.Error("one store acknowledged the write")
		}
		r.takeDown(leader, true)
		for _, h := range others {
			h.keptDown--
		}
		lines[0].voltage = 1
		r.await("taking another value", recoveryLimit, write)
		leader.keptDown--
		r.Sleep(4 * witnessTime)
		r.awaitSurvey("serving everything", nothingLost)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		r.requireDoubted(lines, cluster.Disputed)
		// An echo of that write would show that it was acknowledged, so it must not be excused.
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 || len(g.Settled) > 0 {
			test.Errorf("a gap was declared, or the tail was settled: %+v", g)
		}
	})
}

// All stores lose power during a write that only one has logged. That one stays away until the write's time is cold.
func TestAnUnansweredWriteThatGoesColdIsNoLossAfterAPowerCut(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeOnce()
		group := r.firstGroup()
		leader := r.crashWithTail(group, r.writer)
		r.writer.process.Kill() // so that it does not repeat the write
		for _, h := range r.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
			h.machine.CutPower()
		}
		r.Sleep(witnessTime)
		r.writeFor(24*shortWindow, time.Second)
		leader.keptDown--
		r.Sleep(4 * witnessTime)
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 {
			test.Errorf("a loss was declared: %+v", g.Losses)
		}
		r.awaitSurvey("serving everything", nothingLost)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
	})
}

func TestATailThatAnOldDiskBringsBackAfterItsSalvageIsNoLoss(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeOnce()
		group := r.firstGroup()
		leader := r.crashWithTail(group, r.writer)
		image := leader.machine.Disk.Copy()
		for _, h := range r.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
			h.process.Kill()
		}
		r.Sleep(witnessTime)
		leader.keptDown--
		r.writeFor(12*shortWindow, time.Second)
		r.alter(leader, func(d *sim.Disk) { d.Restore(image) })
		r.Sleep(4 * witnessTime)
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 || len(g.Settled) == 0 {
			test.Errorf("a gap was declared, or the tail was not settled: %+v", g)
		}
	})
}

// requireDeclared waits until reads name each of the lines under lost.
func (r *ruin) requireDeclared(lines []line) {
	r.await("declaring the lines", recoveryLimit, func() error {
		return r.ask(r.writer, func() error {
			_, lost, _ := r.survey()
			for _, l := range lines {
				if !slices.ContainsFunc(lost, func(s cluster.LostSpan) bool { return within(s.Keys, l.meter) && s.From <= l.time && l.time < s.Until }) {
					return fmt.Errorf("%v is not within %v", l.identity, lost)
				}
			}
			return nil
		})
	})
}

func TestTheTailOfALeaderThatCrashedAloneIsNoLossHoweverLateItReturns(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeOnce()
		group := r.firstGroup()
		leader := r.crashWithTail(group, r.writer)
		r.writeFor(8*shortWindow, time.Second)
		leader.keptDown--
		r.Sleep(4 * witnessTime)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 {
			test.Errorf("a gap was declared: %+v", g)
		}
	})
}

func TestTheTailOfALeaderThatCrashedAloneNeedsNothingOfControl(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		group := r.firstGroup()
		mend := r.isolate(r.with(cluster.Control))
		leader := r.crashWithTail(group, r.writer)
		r.Sleep(witnessTime)
		leader.keptDown--
		r.Sleep(3 * witnessTime)
		r.check(leader.Name, r.nothingAside())
		mend()
		r.Sleep(2 * witnessTime)
		if settled := r.routersView().Groups[group].Settled; len(settled) > 0 {
			test.Errorf("it takes a place among the settled entries: %+v", settled)
		}
	})
}

func TestAFormerLeaderWithNoRoomForItsTailStillConfirmsReads(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		group := r.firstGroup()
		former, mend := r.cutWithTail(group, r.writer)
		r.Sleep(witnessTime)
		former.machine.Disk.Full = true
		r.Sleep(time.Second)
		mend()
		leader := r.leaderOf(group)
		r.takeDown(r.stores[slices.IndexFunc(r.stores, func(h *host) bool { return h != former && h != leader })], true)
		r.Sleep(witnessTime)
		r.check(leader.Name, r.ask(leader, func() error {
			_, err := leader.node.Host.Replica(group).Read(time.Second)
			return err
		}))
	})
}

func TestATailIsSalvagedAfterAnOutageThatOutlastsTheHotRetention(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeFor(2*shortWindow, time.Second)
		group := r.firstGroup()
		leader := r.crashWithTail(group, r.writer)
		others := slices.DeleteFunc(slices.Clone(r.stores), func(h *host) bool { return h == leader })
		for _, h := range others {
			r.takeDown(h, true)
		}
		r.Sleep(8 * shortWindow)
		for _, h := range others {
			h.keptDown--
		}
		r.Sleep(2 * witnessTime)
		leader.keptDown--
		r.Sleep(4 * witnessTime)
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 || len(g.Settled) == 0 {
			test.Errorf("a gap was declared, or the tail was not settled: %+v", g)
		}
	})
}

// The group cannot take the first values yet, and has sealed their time when the replay comes to those that conflict with them.
func TestALaterValueOfATailDoesNotOvertakeOneThatIsPutOff(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeFor(3*shortWindow, 200*time.Millisecond)
		var entries [2]batch.Points
		for i := range int64(8192) {
			e := r.newPoint(fmt.Sprintf("a%04d", i), r.Now()-i*int64(2*shortWindow)/8192)
			line{entry: e}.noteAttempt()
			for j := range entries {
				entries[j].Fields = len(r.settings.Fields)
				entries[j].Add(0, []byte(e.meter), e.time, []point.Value{point.FromFloat(e.voltages[j]), point.FromFloat(e.load), point.Missing})
			}
		}
		h, pause := r.stores[0], 2*shortWindow
		surplus := quarantine.Surplus{Group: r.firstGroup(), Dir: "aside", Replay: func(apply func([]byte, quarantine.Standing) error) error {
			err := apply(entryOf(&entries[0]), quarantine.Standing{Surplus: true})
			sched.Sleep(h.node.Agent.Runtime, pause)
			return cmp.Or(err, apply(entryOf(&entries[1]), quarantine.Standing{Surplus: true}))
		}}
		r.await("salvaging", recoveryLimit, func() error {
			return r.ask(h, func() error {
				_, err := h.node.Store.Recovery.Salvage(surplus)
				pause = 0
				return err
			})
		})
		r.awaitSurvey("serving the first values", nothingLost)
	})
}

func TestAFormerLeaderWhoseLogIsOnAnotherFileSystemKeepsItsTail(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		for _, h := range r.stores {
			h.machine.Disk.Mounted = "wal"
		}
		r.writeOnce()
		group := r.firstGroup()
		r.leaveTail(group, r.writer)
		if g := r.routersView().Groups[group]; g.LossChangedAt != 0 || len(g.Settled) == 0 {
			test.Errorf("a gap was declared, or the tail was not settled: %+v", g)
		}
	})
}

// Comparing them there would hold up live writes.
func TestATailThatItsSenderHasRepeatedDoesNotPassThroughTheLogAgain(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		group, lines := r.firstGroup(), []line(nil)
		for i := range 500 {
			lines = append(lines, line{entry: r.newPoint(fmt.Sprint(r.meters[0], "-", i), r.Now())})
		}
		leader := r.leaderOf(group)
		mend := r.cutWhere(func(from, to *host) bool {
			return (from == leader || to == leader) && from.Has(cluster.Store) && to.Has(cluster.Store)
		})
		r.await("storing the lines under another leader", recoveryLimit, func() error {
			return r.ask(r.writer, func() error { return r.write(r.writer, lines) })
		})
		heir, relogged := r.leaderOf(group), 0
		third := r.where(func(h *host) bool {
			return h != leader && h != heir && h.Has(cluster.Store) && h.up() && h.node.Host.Replica(group) != nil
		})[0]
		third.machine.StartCensus(func(kind rpc.Kind, body []byte) string {
			if kind == rpc.KindRaft && len(body) > len(lines) {
				relogged += len(body)
			}
			return ""
		})
		mend()
		r.await("setting the tail aside", recoveryLimit, func() error {
			if r.nothingAside() == nil {
				return errors.New("nothing is set aside")
			}
			return nil
		})
		relogged = 0 // The former leader's own message was still on its way.
		r.await("salvaging the tail", recoveryLimit, r.nothingAside)
		if relogged > 0 {
			test.Errorf("the third member got %d bytes of entries", relogged)
		}
	})
}
