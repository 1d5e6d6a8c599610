package trial

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// knownLimits are scripts that are expected to fail, each with an error that has the given words.
var knownLimits = []struct {
	name, failure string
	layout        shape
	script        func(t *trial)
}{
	{"most clocks come back slow by less than a stop", "refused for good as future", controlApart(3), func(t *trial) {
		setClocks(t.hosts, -30*time.Second)
		t.restart(t.hosts, time.Minute)
		t.Sleep(20 * time.Second)
		t.requireNoRefusal(time.Second)
	}},
	{"control's clocks are ahead for over an hour", "refused for good as too_old", controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		setClocks(t.with(cluster.Control), 24*time.Hour)
		t.Sleep(10 * time.Second)
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks)) // in place of the hour
		t.requireNoRefusal(5 * time.Second)
	}},
	{"control's clocks are ahead for seconds", "takes effect late", controlApart(3), func(t *trial) {
		setClocks(t.with(cluster.Control), 24*time.Hour)
		t.Sleep(15 * time.Second)
		setClocks(t.with(cluster.Control), 0)
		t.Sleep(15 * time.Second)
		t.check("a router", t.move(t.with(cluster.Router)[0], t.meters[0]))
		if time.Duration(t.routersView().Timeline.LastThreshold()-t.Now()) > time.Minute {
			t.Fail(errors.New("the move takes effect late"))
		}
	}},
	{"a store reaches control and no other store", "is not replaced", controlApart(4), func(t *trial) {
		store := t.with(cluster.Store)[0]
		t.sever([]*host{store}, t.with(cluster.Store))
		if t.Sleep(2 * time.Minute); t.routersView().HoldsReplica(store.Name) {
			t.Fail(errors.New("the store is not replaced"))
		}
	}},
	{"one of three nodes with all roles is cut off", "beside a control that works", nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		t.sever(t.hosts[2:], t.hosts)
		if t.Sleep(5 * time.Second); t.askRecovery(t.hosts[2], cluster.ControlGroup) == nil {
			t.Fail(errors.New("it recovers beside a control that works"))
		}
	}},
	{"group 1 loses its majority before the first write", "too few stores of group 1", controlApart(9), func(t *trial) {
		lost, router := t.membersOf(&t.routersView().Groups[1]), t.with(cluster.Router)[0]
		t.lose(lost...)
		t.Sleep(5 * time.Second)
		meter := t.meters[slices.IndexFunc(t.meters, func(meter string) bool { return t.shared(t.groupOf(meter), lost) == 0 })]
		t.check(router.Name, t.ask(router, func() error { return t.write(router, []line{{entry: t.newPoint(meter, t.Now())}}) }))
	}},
}

func TestKnownLimitsOfControl(test *testing.T) {
	for _, limit := range knownLimits {
		test.Run(limit.name, func(test *testing.T) {
			err := sim.Run(1, func(w *sim.World) {
				t := shapedTrial(w, nil, limit.layout)
				t.Sleep(3 * time.Second)
				limit.script(t)
			})
			if err == nil || !strings.Contains(err.Error(), limit.failure) {
				test.Fatalf("this was expected to fail with %q, and gave %v; if it is mended, make it an ordinary test", limit.failure, err)
			}
			test.Skip("expected to fail:", err)
		})
	}
}
