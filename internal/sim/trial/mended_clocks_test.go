package trial

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func (t *trial) requirePromptMove() {
	t.await("moving a partition", 20*time.Second, func() error { return t.move(t.with(cluster.Router)[0], t.meters[0]) })
	if wait := time.Duration(t.routersView().Timeline.LastThreshold() - t.Now()); wait > 3*t.settings.Lead {
		t.Fail(fmt.Errorf("the move waits %v", wait))
	}
}

// keepMachinesOn has the machines time all later stops.
func (t *trial) keepMachinesOn() {
	t.bootID = "first"
	t.restart(t.hosts, 0)
	t.awaitRestart()
	t.acceptClocks()
}

func TestFastClocksPutOffSchemesOnlyAsFarAsPointsBoreTheirTime(test *testing.T) {
	for name, meanwhile := range map[string]func(*trial){
		"while running":     func(t *trial) { t.restart(t.with(cluster.Router), time.Second) },
		"from a restart":    func(t *trial) { t.restart(t.hosts, time.Second) },
		"with control away": func(t *trial) { t.restart(t.with(cluster.Control), 20*time.Second) },
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				const borne = time.Minute
				router := t.with(cluster.Router)[0]
				t.keepMachinesOn()
				setClocks(t.hosts, week)
				meanwhile(t)
				t.awaitRestart()
				t.check("the router", t.ask(router, router.node.Ready))
				t.check("the router", t.writeAhead(borne))
				setClocks(t.hosts, 0)
				t.Sleep(borne)
				t.requirePromptMove()
			})
		})
	}
}

func (t *trial) writeAhead(by time.Duration) error {
	router := t.with(cluster.Router)[0]
	return t.ask(router, func() error { return t.write(router, []line{{entry: t.newPoint(t.meters[0], t.Now()+int64(by))}}) })
}

func TestPointsThatShareAJumpOfAllClocksAreStored(test *testing.T) {
	for _, patience := range []time.Duration{0, 2 * time.Second} { // with control, and without
		play(test, controlApart(3), func(t *trial) {
			if t.Sleep(5 * time.Second); patience > 0 {
				t.lose(t.with(cluster.Control)...)
			}
			setClocks(t.hosts, week)
			t.Sleep(10 * time.Second)
			t.await("storing a point", patience, func() error { return t.writeAhead(week) })
			for range 100 {
				t.Sleep(300 * time.Millisecond)
				began := t.Elapsed()
				if t.check("the router", t.writeAhead(week)); t.Elapsed()-began > 200*time.Millisecond {
					t.Fail(fmt.Errorf("a write took %v", t.Elapsed()-began))
				}
			}
		})
	}
}

func TestAGroupThatIsRebuiltUnderOutvotedClocksCanBeLeft(test *testing.T) {
	play(test, append(controlApart(3), nodes(2, cluster.Router)...), func(t *trial) {
		setClocks(t.with(cluster.Control)[:2], week)
		t.lose(t.with(cluster.Store)[1:]...)
		t.Sleep(10 * time.Second)
		t.check("control", t.askRecovery(t.with(cluster.Router)[0], []timeline.GroupID{1, 2, 3, 4, 5, 6}...))
		setClocks(t.hosts, 0)
		t.requirePromptMove()
	})
}

func TestControlThatIsRecoveredOnAFastClockPutsOffNoScheme(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		setClocks(t.hosts[:1], week)
		t.Sleep(10 * time.Second)
		t.lose(t.hosts[1:3]...)
		t.Sleep(5 * time.Second)
		t.check("control", t.askRecovery(t.with(cluster.Router)[0], cluster.ControlGroup))
		t.Sleep(15 * time.Second)
		t.requirePromptMove()
	})
}

func TestADeleteWithAFarEndCoversEveryTimeThatCanHavePoints(test *testing.T) {
	const ahead = 15 * time.Minute
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, stored := t.with(cluster.Router)[0], t.Now()+int64(ahead-time.Minute)
		t.check("the delete", t.ask(router, func() error {
			_, err := router.node.Edits.Begin(cluster.EditRequest{Kind: cluster.EditDelete, Meters: []string{"unused"}, To: t.Now() + int64(week)})
			return err
		}))
		if edits := t.routersView().Edits; edits.Find(edits.Last).To <= stored {
			t.Fail(fmt.Errorf("a point at %d outlives %+v", stored, edits))
		}
	}, func(s *cluster.Settings) { s.MaxFuture = ahead })
}

func (t *trial) deleteUpToThePresent(want rpc.Code) {
	router := t.with(cluster.Router)[0]
	err := t.ask(router, func() error {
		_, err := router.node.Edits.Begin(cluster.EditRequest{Kind: cluster.EditDelete, Meters: []string{"unused"}, To: math.MaxInt64})
		return err
	})
	if edits := t.routersView().Edits; rpc.CodeOf(err) != want || (want == 0 || edits.Last != 0) && edits.Find(edits.Last).To > t.Now() {
		t.Fail(fmt.Errorf("at %d the edits are %+v: %w", t.Now(), edits, err))
	}
}

func TestADeleteUpToThePresentEndsThereOrIsRefusedWhateverTheClocksHaveShown(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		erase := t.deleteUpToThePresent
		setClocks(t.hosts, -3*time.Second)
		t.Sleep(15 * time.Second)
		erase(0)
		setClocks(t.hosts, week)
		t.Sleep(15 * time.Second)
		setClocks(t.hosts, 0)
		t.Sleep(15 * time.Second)
		erase(0)
		// After a stop of all nodes, it may be the earlier time that is wrong.
		setClocks(t.hosts, week)
		t.Sleep(15 * time.Second)
		setClocks(t.hosts, 0)
		t.restart(t.hosts, time.Second)
		t.awaitRestart()
		erase(rpc.Conflict)
		t.acceptClocks()
		erase(0)
	})
}

func TestADeleteUnderFastClocksRefusesNoLaterReading(test *testing.T) {
	for name, c := range map[string]struct {
		nodes          shape
		stopped, timed bool
		fast           int
		by             time.Duration
		want           rpc.Code
	}{
		"control is a little ahead": {nodes: controlApart(3), fast: 2, by: 9 * time.Second},
		"all are a little ahead":    {nodes: controlOnStores(3, 1), fast: 4, by: 9 * time.Second},
		"control is outvoted":       {nodes: controlApart(3), fast: 2, by: week},
		"it is ahead after a stop":  {nodes: controlApart(3), stopped: true, fast: 2, by: week, want: rpc.Conflict},
		"half are far ahead":        {nodes: controlOnStores(3, 1), fast: 2, by: week, want: rpc.Conflict},
		"all are far ahead":         {nodes: controlOnStores(3, 1), fast: 4, by: week, want: rpc.Conflict},
		"time only lags":            {nodes: controlOnStores(3, 1), stopped: true, timed: true},
		"all machines were off":     {nodes: controlOnStores(3, 1), stopped: true, want: rpc.Conflict},
		"all are ahead after that":  {nodes: controlOnStores(3, 1), stopped: true, fast: 4, by: week, want: rpc.Conflict},
		"or after a restart":        {nodes: controlOnStores(3, 1), stopped: true, timed: true, fast: 4, by: week, want: rpc.Conflict},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, c.nodes, func(t *trial) {
				if c.timed {
					t.keepMachinesOn()
				}
				if t.Sleep(5 * time.Second); c.stopped {
					t.restart(t.hosts, 20*time.Second)
					t.awaitRestart()
				}
				setClocks(t.hosts[:c.fast], c.by)
				t.Sleep(12 * time.Second)
				t.deleteUpToThePresent(c.want)
			})
		})
	}
}

func TestFastClocksOutsideControlKeepNoRouterFromGettingReady(test *testing.T) {
	for _, firstFast := range []int{3, 6} { // with the stores, and the routers alone
		play(test, append(controlApart(3), nodes(7, cluster.Router)...), func(t *trial) {
			router := t.with(cluster.Router)[0]
			t.Sleep(5 * time.Second)
			setClocks(t.hosts[firstFast:], time.Hour)
			t.restart([]*host{router}, 10*time.Second)
			t.Sleep(10 * time.Second)
			t.check("the router", t.ask(router, func() error {
				view, err := router.node.Agent.Fresh(time.Second)
				if live := router.node.Agent.Live(); err == nil && (!live || firstFast == 6 && view.Present > t.Now()+int64(time.Second)) {
					err = fmt.Errorf("it is live: %v, and the present is %v ahead", live, time.Duration(view.Present-t.Now()))
				}
				return err
			}))
		})
	}
}

// The trial fails any write whose live point is refused for good.
func TestClocksThatWereBelievedFarAheadRefuseNoLivePointForGoodOnceMended(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		setClocks(t.hosts, time.Hour)
		t.awaitRestart()
		t.acceptClocks()
		t.Sleep(time.Minute)
		setClocks(t.hosts, 0)
		t.Sleep(5 * time.Second)
		_ = t.writeEverywhere()
		t.acceptClocks()
		t.await("storing live points", 20*time.Second, t.serveAll)
	}, func(s *cluster.Settings) { s.MaxAge = s.LateWindow })
}

func TestStatusSaysSoWhenMostClocksAreAheadOfControls(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		setClocks(t.hosts[3:], time.Hour)
		t.Sleep(15 * time.Second)
		status, err := t.status()
		t.check("control", err)
		if cluster.HealthOf(status.Problems) != cluster.Degraded {
			t.Fail(fmt.Errorf("the problems are %v", status.Problems))
		}
	})
}
