package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// jumpControl puts the clocks of all of control ahead, for less time than anything takes to follow them.
func (t *trial) jumpControl(*host) {
	aging := func(h *host) bool { return h.up() && h.node.Agent.View().Clock.Aged != 0 }
	wrong := func(h *host) bool { return h.machine.ClockError != 0 }
	if !slices.ContainsFunc(t.hosts, aging) || slices.ContainsFunc(t.hosts, wrong) {
		return
	}
	members := t.with(cluster.Control)
	setClocks(members, t.Between(5*time.Second, pick(t.World, time.Minute, 48*time.Hour)))
	t.Sleep(t.Between(0, 3*time.Second))
	setClocks(members, 0)
}

// jumpMany gives control, or every node, one wrong time for as long as any fault lasts, or for the rest of the storm. The
// jump is too large to pass for drift, even when stops of all nodes are set against it.
func (t *trial) jumpMany(*host) {
	if !slices.ContainsFunc(t.hosts, func(h *host) bool { return h.up() && h.node.Agent.View().Clock.Aged != 0 }) {
		return // A new cluster has only its clocks to go by.
	}
	struck := pick(t.World, t.with(cluster.Control), t.hosts, t.hosts)
	by := pick(t.World, 15*time.Second, 10*time.Minute, 3*365*24*time.Hour, -10*time.Minute, -3*365*24*time.Hour)
	t.log.Warn("FAULT set clocks wrong", "by", by, "hosts", len(struck))
	setClocks(struck, by)
	t.jumpedAhead = max(t.jumpedAhead, by)
	t.calmed.Await(t, pick(t.World, t.length(), stormLength), func() bool { return t.calm })
	setClocks(struck, 0)
}

// schemesWait reports whether a jump of many clocks has left a store's pledge far ahead. No scheme can take effect before that.
func (t *trial) schemesWait() bool {
	return t.jumpedAhead > recoveryLimit && slices.ContainsFunc(t.with(cluster.Store), func(h *host) bool {
		pledge, _ := t.askPledge(h)
		return pledge.Below > t.Now()+int64(recoveryLimit)
	})
}

// holdsFarFuture reports whether a jump of many clocks may have let in a point that will not expire within the run.
func (t *trial) holdsFarFuture() bool {
	return t.jumpedAhead > recoveryLimit && slices.ContainsFunc(t.ledger.all, func(e *entry) bool {
		return e.open[0]+e.open[1] > 0 && e.time > t.Now()+int64(recoveryLimit)
	})
}

func setClocks(hosts []*host, wrongBy time.Duration) {
	for _, h := range hosts {
		h.machine.ClockError = wrongBy
	}
}

func (t *trial) restart(hosts []*host, away time.Duration) {
	for _, h := range hosts {
		t.takeDown(h, true)
	}
	t.Sleep(away)
	for _, h := range hosts {
		h.keptDown--
	}
}

func (t *trial) routersView() *cluster.View { return t.with(cluster.Router)[0].node.Agent.View() }

func (t *trial) requireRightTime(within time.Duration) {
	if c := t.routersView().Clock; time.Duration(c.Aged-t.Now()) > clockSlack || time.Duration(t.Now()-c.Aged) > within {
		t.Fail(fmt.Errorf("ages are judged at %s, and it is %s", clock(c.Aged), clock(t.Now())))
	}
}

func TestAJumpOfMostClocksCostsNoWriteAndAgesNothing(test *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		by, length         time.Duration
		restart, everyNode bool
		controlAway, borne bool
	}{
		"ahead for seconds":                                       {by: day, length: 6 * time.Second},
		"ahead for seconds, on every node":                        {by: day, length: 6 * time.Second, everyNode: true},
		"ahead for seconds, from a restart":                       {by: day, length: 6 * time.Second, restart: true},
		"ahead for seconds, on every node, while control is away": {by: day, length: 6 * time.Second, everyNode: true, controlAway: true},
		"ahead for seconds, with a meter":                         {by: day, length: 6 * time.Second, everyNode: true, borne: true},
		"ahead for seconds, with a meter, while control is away":  {by: day, length: 6 * time.Second, everyNode: true, borne: true, controlAway: true},
		"behind for seconds":                                      {by: -day, length: 6 * time.Second},
		"behind for minutes, from a restart":                      {by: -day, length: 2 * time.Minute, restart: true},
		"ahead for minutes":                                       {by: day, length: 2 * time.Minute},
		"ahead for minutes, from a restart":                       {by: day, length: 2 * time.Minute, restart: true},
		"ahead for minutes, on every node":                        {by: day, length: 2 * time.Minute, everyNode: true},
	} {
		test.Run(name, func(test *testing.T) {
			var longest time.Duration
			var refusals int
			err := sim.Run(*firstSeed, func(w *sim.World) {
				t := plainTrial(w, nil)
				w.Go(func() { t.probe(&longest, &refusals) })
				struck := t.with(cluster.Control)
				if c.everyNode {
					struck = t.hosts
				}
				w.Sleep(2 * time.Second)
				if c.restart {
					t.restart(struck, 5*time.Second)
				}
				setClocks(struck, c.by)
				if c.controlAway {
					w.Go(func() { t.restart(t.with(cluster.Control), c.length) })
				}
				if c.borne {
					w.Go(func() { _ = t.writeAhead(c.by) })
				}
				w.Sleep(c.length)
				if t.routersView().Clock.Aged > w.Now() {
					w.Fail(errors.New("ages are judged ahead of the true time"))
				}
				if trouble := fmt.Sprint(t.routersView().ClockProblems(false)); !c.controlAway && !strings.Contains(trouble, "Cluster time is") {
					w.Fail(fmt.Errorf("the trouble with the clocks is %q", trouble))
				}
				setClocks(struck, 0)
				if c.restart {
					t.restart(struck, time.Second)
				}
				w.Sleep(15 * time.Second)
				t.requireRightTime(time.Second)
				if ahead := time.Duration(t.routersView().Horizon() - w.Now()); ahead > t.settings.Lead {
					w.Fail(fmt.Errorf("the horizon is %v ahead", ahead))
				}
				if err := t.with(cluster.Router)[0].node.Ready(); err != nil {
					w.Fail(err)
				}
			})
			if err != nil || refusals > 0 || longest > time.Second {
				test.Errorf("%d refusals, and a wait of %v: %v", refusals, longest, err)
			}
		})
	}
}

func TestTheTimeOfAStopOfAllNodesIsBelievedSlowly(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := plainTrial(w, nil)
		longer := t.settings
		longer.HotRetention = longer.LateWindow
		t.await("shortening the hot retention", formLimit, func() error {
			return t.ask(t.hosts[0], func() error { return t.hosts[0].node.Agent.Configure(t.settings, longer) })
		})
		t.restart(t.hosts, 10*time.Minute)
		router := t.with(cluster.Router)[0]
		t.await("a ready router", 15*time.Second, func() error { return t.ask(router, func() error { return router.node.Ready() }) })
		t.check(router.Name, t.writeEverywhere())
		if behind := time.Duration(w.Now() - t.routersView().Clock.Aged); behind < 10*time.Minute {
			w.Fail(fmt.Errorf("ages are already judged only %v behind", behind))
		}
		if health := cluster.HealthOf(t.routersView().ClockProblems(true)); health != cluster.OK {
			w.Fail(fmt.Errorf("the stop leaves the cluster %v", health))
		}
		// The wait goes on under a new leader.
		w.Sleep(time.Minute)
		t.restart([]*host{t.controlLeader()}, 5*time.Second)
		w.Sleep(5 * time.Second)
		if t.routersView().Clock.JumpFor < time.Minute {
			w.Fail(fmt.Errorf("the clock is %+v", t.routersView().Clock))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestClusterTimeNeverFollowsAJumpThatMostNodesDenyUnlessItIsAccepted(test *testing.T) {
	for _, by := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		test.Run(by.String(), func(test *testing.T) {
			stage(test, shortWindow, true, func(r *ruin) {
				r.writeOnce()
				setClocks(r.with(cluster.Control), by)
				r.Sleep(3 * r.settings.AgePatience())
				if c := r.routersView().Clock; c.Aged > r.Now() || time.Duration(c.Time-r.Now()).Abs() > time.Second {
					r.Fail(fmt.Errorf("cluster time is %s, and ages are judged at %s", clock(c.Time), clock(c.Aged)))
				}
				r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, r.liveLines()) }))
				r.check("control", r.ask(r.console, r.console.node.Agent.AcceptClocks))
				r.Sleep(witnessTime)
				if c := r.routersView().Clock; (time.Duration(c.Time-r.Now()) - by).Abs() > time.Second {
					r.Fail(fmt.Errorf("once the clocks are accepted, cluster time is %s", clock(c.Time)))
				}
			})
		})
	}
}
