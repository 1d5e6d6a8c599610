package trial

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
