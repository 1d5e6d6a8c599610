package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The trial fails at any point that is summarized, expired or refused as too old before its true time, and at any live point that
// is refused for good.

const week = 7 * 24 * time.Hour

// briefAges makes a few minutes stand for years. A jump of over 15 s is then too large for cluster time to follow.
func briefAges(s *cluster.Settings) {
	s.LateWindow, s.HotRetention, s.ColdBucket, s.ColdRetention = 30*time.Second, 30*time.Second, time.Second, 4*time.Minute
}

// readAnyStamp checks every point that the ledger has, however it was stamped.
func (t *trial) readAnyStamp() {
	router := t.with(cluster.Router)[0]
	all := point.Selector{From: sim.Epoch.Add(-time.Hour).UnixNano(), To: t.Now() + int64(2*week)}
	t.await("reading everything", recoveryLimit, func() error { return t.ask(router, func() error { return t.read(router, all, false) }) })
}

// useFor writes and reads for a while. Each meter sends a point by the right time, and one by a clock that is wrong by some offset.
func (t *trial) useFor(length, offset time.Duration) (refused error) {
	router := t.with(cluster.Router)[0]
	for end := t.Elapsed() + length; t.Elapsed() < end; t.Sleep(5 * time.Second) {
		refused = errors.Join(refused, t.writeEverywhere())
		if offset != 0 {
			wrong := t.newPoint(pick(t.World, t.meters...), t.Now()+int64(offset))
			_ = t.ask(router, func() error { return t.write(router, []line{{entry: wrong}}) })
		}
		t.readAnyStamp()
	}
	return refused
}

func (t *trial) acceptClocks() {
	router := t.with(cluster.Router)[0]
	t.await("accepting the clocks", recoveryLimit, func() error { return t.ask(router, router.node.Agent.AcceptClocks) })
	t.Sleep(2 * time.Second)
}

// awaitRestart waits until the horizon has had time to follow the clocks.
func (t *trial) awaitRestart() { t.Sleep(3 * cluster.HorizonPatience) }

func TestALongJumpOfAllClocksDestroysNothing(test *testing.T) {
	steps := map[string]func(t *trial, to time.Duration){
		"while running": func(t *trial, to time.Duration) { setClocks(t.hosts, to) },
		"at a stop of all nodes": func(t *trial, to time.Duration) {
			t.Go(func() { t.restart(t.hosts, 5*time.Second) })
			t.Sleep(time.Second)
			setClocks(t.hosts, to)
		},
	}
	for _, by := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		for name, step := range steps {
			test.Run(fmt.Sprint(by, " ", name), func(test *testing.T) {
				play(test, controlOnStores(3, 1), func(t *trial) {
					patience := t.settings.AgePatience()
					t.check("a router", t.useFor(patience/2, 0))
					step(t, by)
					t.awaitRestart()
					// If all clocks are slow after a stop, nothing shows how long it was, and live points have to wait.
					if refused := t.useFor(patience+20*time.Second, by); by > 0 || name == "while running" {
						t.check("a router", refused)
					}
					t.restart([]*host{t.controlLeader()}, 5*time.Second)
					t.restart(t.hosts, 5*time.Second)
					t.awaitRestart()
					_ = t.useFor(patience+20*time.Second, by)

					step(t, 0)
					t.awaitRestart()
					t.check("a router", t.useFor(patience+20*time.Second, 0))
					if c := t.routersView().Clock; time.Duration(c.Now()-t.Now()).Abs() > time.Second {
						t.Fail(fmt.Errorf("the live time has not come back: %+v", c))
					}
					t.requireRightTime(30 * time.Second) // the stops
					t.acceptClocks()
					t.requireRightTime(time.Second)
					t.check("a router", t.useFor(10*time.Second, 0))
				}, briefAges)
			})
		}
	}
}

func TestARecoveredControlBelievesNoJump(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		setClocks(t.hosts, 3*time.Hour)
		t.lose(t.hosts[:2]...)
		t.restart(t.where(func(*host) bool { return true }), 5*time.Second)
		t.awaitRestart()
		t.check("control", t.askRecovery(t.with(cluster.Router)[0], cluster.ControlGroup))
		t.awaitRestart()
		t.check("a router", t.useFor(2*t.settings.AgePatience(), 0))
	}, briefAges)
}

func TestAfterALongStopLivePointsAreStoredAndStatusNamesTheCommand(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		const stop = 10 * time.Minute
		t.restart(t.hosts, stop)
		t.awaitRestart()
		t.check("a router", t.useFor(2*t.settings.AgePatience(), 0))
		t.restart([]*host{t.controlLeader()}, 5*time.Second)
		t.requireNoRefusal(10 * time.Second)
		t.requireRightTime(stop + 5*time.Second)
		status, err := t.status()
		t.check("control", err)
		if !slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool {
			return p.Kind == "time_lags" && strings.Contains(p.Message, "wattshed accept-clocks")
		}) {
			t.Fail(fmt.Errorf("the problems are %v", status.Problems))
		}
		t.acceptClocks()
		t.requireRightTime(time.Second)
		t.check("a router", t.useFor(10*time.Second, 0))
	}, briefAges)
}

func (t *trial) status() (status *cluster.Status, err error) {
	router := t.with(cluster.Router)[0]
	err = t.ask(router, func() (err error) {
		status, err = router.node.Agent.Status()
		return err
	})
	return status, err
}

func TestAClusterThatIsRestoredOnFastNodesKeepsItsPointsAndTakesLiveOnes(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(5)
		s.backUp(0)
		target, _ := s.restored(s.buckets[backupURL], func(target *saver) { setClocks(target.hosts, 10*365*24*time.Hour) })
		target.Sleep(time.Minute)
		setClocks(target.hosts, 0)
		target.writeFor(5)
		target.holdsAll(0)
	})
}

func TestAWriteThatIsSentEightSecondsAfterAllNodesStartIsStored(test *testing.T) {
	for _, layout := range []shape{controlOnStores(3, 1), controlApart(3)} {
		play(test, layout, func(t *trial) {
			t.restart(t.hosts, 15*time.Second)
			t.Sleep(cluster.HorizonPatience)
			t.requireNoRefusal(5 * time.Second)
		})
	}
}

func TestClocksThatAreWrongForSecondsAfterAllNodesStartDelayNoScheme(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.Go(func() { t.restart(t.hosts, 15*time.Second) })
		t.Sleep(time.Second)
		setClocks(t.hosts, week)
		t.Sleep(14*time.Second + 6*time.Second)
		setClocks(t.hosts, 0)
		t.awaitRestart()
		t.requireNoRefusal(time.Second)
		if ahead := time.Duration(t.routersView().Horizon() - t.Now()); ahead > t.settings.Lead {
			t.Fail(fmt.Errorf("the horizon is %v ahead", ahead))
		}
	})
}
