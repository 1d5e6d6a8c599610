package trial

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestClocksThatStaySlowAfterAPowerCutRefuseNoLivePointForGood(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.Sleep(3 * time.Second)
		setClocks(t.hosts, -40*time.Second)
		t.restart(t.hosts, 45*time.Second)
		t.Sleep(time.Minute)
		for range 60 {
			if err := t.writeEverywhere(); !strings.Contains(fmt.Sprint(err), "accept-clocks") {
				t.Fail(fmt.Errorf("under slow clocks a write got %s", fmt.Sprint(err)))
			}
			t.Sleep(time.Second)
		}
		setClocks(t.hosts, 0)
		t.await("writing again", recoveryLimit, t.writeEverywhere)
		router := t.with(cluster.Router)[0]
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks))
		if t.Sleep(time.Second); t.routersView().Clock.Guessed {
			t.Fail(errors.New("the doubt outlasts the operator's word"))
		}
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket = 20*time.Second, 20*time.Second, 10*time.Second
	})
}

func TestADeleteUpToThePresentIsRefusedAfterAStartWithSlowClocks(test *testing.T) {
	for _, timed := range []bool{false, true} {
		play(test, controlApart(3), func(t *trial) {
			if timed {
				t.keepMachinesOn()
			}
			t.Sleep(5 * time.Second)
			t.Go(func() { t.restart(t.with(cluster.Control), 37*time.Second) })
			t.requireNoRefusal(35 * time.Second)
			setClocks(t.hosts, -30*time.Second)
			t.restart(t.hosts, 2*time.Second)
			t.Sleep(15 * time.Second)
			t.deleteUpToThePresent(rpc.Conflict)
			setClocks(t.hosts, 0)
			t.Sleep(time.Second)
			t.acceptClocks()
		})
	}
}

func TestADeleteOutwaitsAStepThatClusterTimeHasFollowed(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.Sleep(5 * time.Second)
		setClocks(t.hosts, 9*time.Second)
		t.Sleep(time.Minute)
		t.deleteUpToThePresent(0)
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket = 20*time.Second, 20*time.Second, 10*time.Second
	})
}
