package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// stage plays a script on three stores, with control apart. Three more stores wait for a rebuilding.
func stage(test *testing.T, lateWindow time.Duration, cold bool, script func(*ruin)) {
	test.Helper()
	stageAs(test, ruin{staysHot: !cold, goesCold: cold}, lateWindow, script)
}

// stageAs is stage for a ruin with some of its choices made.
func stageAs(test *testing.T, chosen ruin, lateWindow time.Duration, script func(*ruin)) {
	test.Helper()
	err := sim.Run(1, func(w *sim.World) {
		r := &chosen
		r.trial, r.keptBefore = &trial{site: newSite(w, nil), counts: map[string]int{}}, never
		r.form(true, lateWindow)
		r.spares = r.with(cluster.Store)[len(r.stores):]
		for _, h := range r.spares {
			h.keptDown++
		}
		script(r)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// writeFor stores a live point of every meter, again and again.
func (r *ruin) writeFor(length, pause time.Duration) {
	for end := r.Elapsed() + length; r.Elapsed() < end; r.Sleep(pause) {
		r.writeOnce()
	}
}

func (r *ruin) writeOnce() {
	r.await("taking writes", recoveryLimit, func() error {
		return r.ask(r.writer, func() error { return r.write(r.writer, r.liveLines()) })
	})
}

// rebuild has an operator recover the groups whose stores have just gone.
func (r *ruin) rebuild() {
	for _, h := range r.spares {
		h.keptDown = 0
	}
	r.Sleep(witnessTime)
	r.await("recovering", recoveryLimit, r.recoverAll)
}

// requireServed fails unless a read has every point from some place in the ledger on, and declares any other that it lacks.
func (r *ruin) requireServed(first int) {
	var missing []*entry
	r.await("reading", recoveryLimit, func() error {
		return r.ask(r.writer, func() (err error) {
			missing, _, err = r.survey()
			return err
		})
	})
	for _, e := range missing {
		if slices.Index(r.ledger.all, e) >= first {
			r.Fail(fmt.Errorf("lost: %v is not served", e.identity))
		}
	}
}

func TestAStoreThatReturnsCostsNoPointThatItsGroupsHaveTakenSince(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		old, whole := r.stores[0], r.stores[1]
		r.takeDown(old, true)
		r.writeFor(30*time.Second, 25*time.Millisecond)
		r.takeDown(whole, true)
		r.takeDown(r.stores[2], true)
		old.keptDown--
		r.forgetLastAcks()
		r.rebuild()
		since := len(r.ledger.all)
		r.writeFor(5*shortWindow, 5*time.Second)
		whole.keptDown--
		r.Sleep(2 * witnessTime)
		r.blind = false
		for range 20 {
			r.requireServed(since)
			r.Sleep(time.Second)
		}
	})
}

func TestRepeatingARecoveryAtOnceChangesNothing(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeFor(time.Second, 100*time.Millisecond)
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		r.Sleep(witnessTime)
		// The survivor is slow to start its new replicas.
		r.stores[2].machine.Disk.MaxSync = 800 * time.Millisecond
		request := cluster.RecoverRequest{Groups: []timeline.GroupID{r.routersView().Timeline.Place([]byte("a"), r.Now()).Group}}
		_, err := r.recover(request)
		rebuiltAt := r.console.node.Agent.View().Groups[request.Groups[0]].RebuiltAt
		plan, again := r.recover(request)
		r.check("control", errors.Join(err, again))
		if g := r.console.node.Agent.View().Groups[request.Groups[0]]; g.RebuiltAt != rebuiltAt || len(g.Losses) > 0 {
			test.Errorf("the group was rebuilt again: %+v", plan.Losses)
		}
	})
}

func TestARecoveryJustAfterASecondLossIsNotTakenForARepeat(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		r.rebuild()
		r.Sleep(30 * time.Second)
		g := r.console.node.Agent.View().Groups[1]
		for _, h := range r.hosts {
			if slices.ContainsFunc(g.Members[1:], func(m cluster.Member) bool { return m.Node == h.Name }) {
				r.takeDown(h, true)
			}
		}
		_, err := r.recover(cluster.RecoverRequest{Groups: []timeline.GroupID{1}})
		if now := r.console.node.Agent.View().Groups[1]; g.RebuiltAt == 0 || err == nil && now.RebuiltAt == g.RebuiltAt {
			test.Error("the command succeeded, and rebuilt nothing")
		}
	})
}

func TestRecoveringGroupsFailsWhileControlHasNoMajority(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := plainTrial(w, nil)
		controls := t.with(cluster.Control)
		for _, h := range controls[1:] {
			t.takeDown(h, true)
		}
		w.Sleep(2 * witnessTime)
		var refusal error
		t.check("control", t.ask(controls[0], func() error {
			_, refusal = controls[0].node.Agent.Recover(cluster.RecoverRequest{Groups: []timeline.GroupID{1}})
			return nil
		}))
		if refusal == nil {
			test.Error("the command succeeded, and rebuilt nothing")
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestALateEchoDeclaresTheTimeOfThePointsThatAreLost(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeFor(3*shortWindow, time.Second)
		// The survivor misses an election, so it never hears of the leadership that the router echoes.
		r.takeDown(r.stores[2], true)
		r.alter(r.stores[0], func(*sim.Disk) {})
		r.alter(r.stores[1], func(*sim.Disk) {})
		r.writeOnce()
		r.writeFor(4*time.Second, 30*time.Millisecond)
		mend := r.isolate([]*host{r.writer})
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		r.stores[2].keptDown--
		r.rebuild()
		r.Sleep(2 * shortWindow)
		for _, h := range r.spares {
			r.alter(h, func(*sim.Disk) {})
			r.Sleep(time.Second)
		}
		r.Sleep(witnessTime)
		mend()
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
	})
}

func TestALossCoversThePointsAheadAfterTheLimitOnThoseIsLowered(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.MaxFuture = time.Hour })
		ahead := r.newPoint("a", r.Now()+int64(10*time.Minute))
		r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, []line{{entry: ahead}}) }))
		r.changeSettings(func(s *cluster.Settings) { s.MaxFuture = 3 * time.Second })
		r.whileOff(func(_ int, d *sim.Disk) { d.Wipe() })
		r.rebuild()
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing == 1 })
	})
}

func TestALossThatWasAcceptedIsNotDeclaredAgainByARouterThatWasAway(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		mend := r.isolate([]*host{r.writer})
		r.whileOff(func(_ int, d *sim.Disk) { d.Wipe() })
		r.Sleep(witnessTime)
		r.rebuild()
		r.Sleep(2 * witnessTime)
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.Sleep(time.Second)
		// The router calls the stores before it has heard of that.
		mend()
		_ = r.ask(r.writer, func() error { return r.write(r.writer, []line{{entry: r.ledger.all[0]}}) })
		r.Sleep(witnessTime)
		if plan, err := r.recover(cluster.RecoverRequest{}); err != nil || len(plan.Lost) > 0 {
			test.Errorf("these are declared again: %+v (%v)", plan.Lost, err)
		}
	})
}

func (r *ruin) changeSettings(change func(*cluster.Settings)) {
	from := r.settings
	change(&r.settings)
	r.check("control", r.ask(r.console, func() error { return r.console.node.Agent.Configure(from, r.settings) }))
	r.Sleep(2 * witnessTime)
}

func TestAGroupThatServesFromOneStoreIsNotCalledDown(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.spares = nil
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		r.rebuild()
		r.writeFor(2*witnessTime, time.Second)
		r.check("control", r.ask(r.console, func() error {
			status, err := r.console.node.Agent.Status()
			if err == nil && cluster.HealthOf(status.Problems) != cluster.Degraded {
				test.Errorf("the problems are %+v", status.Problems)
			}
			return err
		}))
	})
}

func TestColdHistoryThatHasComeBackWholeIsNotCalledLost(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeFor(5*shortWindow, 200*time.Millisecond)
		r.whileOff(func(_ int, d *sim.Disk) { d.Wipe() })
		r.rebuild()
		r.await("narrowing the loss", recoveryLimit, func() error {
			return r.ask(r.writer, func() error {
				_, lost, err := r.survey()
				if err == nil && (len(lost) == 0 || slices.ContainsFunc(lost, func(s cluster.LostSpan) bool { return s.From <= r.ledger.all[0].time })) {
					err = fmt.Errorf("these spans are declared: %v", lost)
				}
				return err
			})
		})
	})
}

func TestASilentStoreIsNotRetiredWhileALossMayWaitForItsDisk(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		agent := r.console.node.Agent
		retire := func(h *host) { r.check("control", r.ask(r.console, func() error { return agent.Retire(h.Name) })) }
		// One store is retired before any loss.
		earlier := r.addHost("", cluster.Store)
		r.Sleep(witnessTime)
		retire(earlier)
		r.Sleep(4 * witnessTime)
		r.takeDown(earlier, true)
		r.loseFrom(r.writeOnce)
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
		r.Sleep(witnessTime)
		retire(r.stores[0])
		r.requireState(r.stores[0], cluster.Retiring)
		// This one was not given up, so only the loss keeps it.
		later := r.addHost("", cluster.Store)
		r.Sleep(4 * witnessTime)
		r.takeDown(later, true)
		r.Sleep(witnessTime)
		retire(later)
		r.await("replacing its replicas", recoveryLimit, func() error {
			if r.routersView().HoldsReplica(later.Name) {
				return fmt.Errorf("%s still has some", later.Name)
			}
			return nil
		})
		r.requireState(later, cluster.Retiring)
		r.requireState(earlier, cluster.Retired)
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.requireState(later, cluster.Retired)
		r.requireState(r.stores[0], cluster.Retired)
	})
}

func (r *ruin) requireState(h *host, state cluster.State) {
	r.Sleep(witnessTime)
	r.check("control", r.hasState(r.console, h, state))
}

func TestAStoreThatWasGivenUpIsNotRetiredUntilItsCopiesAreGone(test *testing.T) {
	for _, empty := range []bool{false, true} {
		stage(test, salvageWindow, false, func(r *ruin) {
			r.loseFrom(func() {
				r.writeOnce()
				r.forgetLastAcks()
			})
			h := r.stores[0]
			image := h.machine.Disk.Copy()
			if empty {
				h.machine.Disk.Wipe()
			}
			// Control hears it, but no group does.
			mend := r.cutWhere(func(from, to *host) bool {
				return from == h && to.Has(cluster.Store) || from.Has(cluster.Store) && to == h
			})
			h.keptDown = 0
			r.Sleep(witnessTime)
			r.takeDown(h, true)
			mend()
			retire := func() {
				r.check("control", r.ask(r.console, func() error { return r.console.node.Agent.Retire(h.Name) }))
			}
			retire()
			r.requireState(h, cluster.Retiring)
			h.machine.Disk.Restore(image)
			h.keptDown = 0
			r.awaitSurvey("salvaging", func(missing, lost int) bool { return missing+lost == 0 })
			r.await("letting the copies go", recoveryLimit, r.nothingAside)
			retire()
			r.Sleep(witnessTime)
			r.takeDown(h, true)
			r.requireState(h, cluster.Retired)
		})
	}
}

func TestAStoreThatWasGivenUpIsNotRetiredBeforeAnyLossShows(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.loseFrom(func() {
			r.writeOnce()
			r.forgetLastAcks()
		})
		r.check("control", r.ask(r.console, func() error { return r.console.node.Agent.Retire(r.stores[0].Name) }))
		r.requireState(r.stores[0], cluster.Retiring)
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.requireState(r.stores[0], cluster.Retired)
	})
}

func TestACopyFromBeforeARebuildingCostsNoColdPointAfterASecondLoss(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.loseFrom(func() { r.writeFor(2*shortWindow, 100*time.Millisecond) })
		r.writeOnce()
		r.Sleep(2 * witnessTime)
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.Sleep(witnessTime)
		for _, e := range r.ledger.all {
			e.stored = never
		}
		since := len(r.ledger.all)
		r.writeFor(shortWindow, time.Second)
		r.Sleep(6 * shortWindow)
		for _, h := range append(r.spares, r.stores[2]) {
			r.takeDown(h, true)
		}
		r.spares = nil
		r.stores[0].keptDown--
		r.Sleep(witnessTime)
		r.rebuild()
		r.Sleep(4 * witnessTime)
		r.requireServed(since)
	})
}

func TestALateEchoDeclaresALossFromBeforeTheLastRebuilding(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeFor(2*shortWindow, time.Second)
		// A change has the stores save the horizon.
		r.check("control", r.ask(r.writer, func() error {
			_, err := r.writer.node.Agent.Maintain(cluster.MaintenanceRequest{})
			return err
		}))
		r.Sleep(time.Second)
		// Unseen by control, the stores elect a leader, take points, and are put back to before both.
		reconnect := r.sever(r.with(cluster.Control), append(r.with(cluster.Store), r.writer))
		var images []sim.Image
		lines := r.liveLines() // below the horizon, since stores that start without control pledge nothing
		r.whileOff(func(_ int, d *sim.Disk) { images = append(images, d.Copy()) })
		r.await("taking writes", recoveryLimit, func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) })
		mend := r.isolate([]*host{r.writer})
		r.whileOff(func(i int, d *sim.Disk) { d.Restore(images[i]) })
		r.Sleep(2 * witnessTime)
		reconnect()
		r.Sleep(6 * shortWindow)
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		r.rebuild()
		r.Sleep(2 * witnessTime)
		mend()
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
	})
}

func TestALateEchoAfterAPlainRebuildingLeavesColdHistoryWhole(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeFor(6*shortWindow, time.Second)
		survivor := r.leaderOf(r.firstGroup()) // it misses the election that its death causes
		r.takeDown(survivor, true)
		r.writeFor(2*time.Second, 100*time.Millisecond)
		for _, h := range r.stores {
			r.takeDown(h, true)
		}
		survivor.keptDown = 0
		r.rebuild()
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > 0 })
		if losses := r.routersView().Groups[r.firstGroup()].Losses; len(losses) == 0 || losses[0].From <= r.ledger.all[0].time {
			test.Errorf("the gaps are %+v", losses)
		}
	})
}

func TestALossThatStillStandsDoesNotCutShortALaterOne(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		r.whileOff(func(_ int, d *sim.Disk) { d.Wipe() })
		r.spares = nil
		r.rebuild()
		r.writeFor(8*shortWindow, time.Second)
		survivor := r.stores[2]
		r.takeDown(survivor, true)
		r.writeFor(2*time.Second, 100*time.Millisecond)
		r.takeDown(r.stores[0], true)
		r.takeDown(r.stores[1], true)
		survivor.keptDown--
		r.Go(r.keepWriting) // so that the echo comes at once
		r.rebuild()
		r.Sleep(witnessTime)
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { return missing > len(r.meters) })
	})
}
