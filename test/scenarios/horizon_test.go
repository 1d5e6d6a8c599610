package scenarios_test

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func (r *rig) kill(names ...string) {
	for _, name := range names {
		r.Process(name).Kill()
	}
}

func (r *rig) restart(names ...string) {
	r.Helper()
	for _, name := range names {
		r.must(r.Process(name).Start())
	}
}

func TestWritesAndReadsOutlastAllOfControl(t *testing.T) {
	r := start(t, local.Config{Stores: 4, Controls: 3, Routers: 2})
	r.split("h", "p")
	stop := r.load(r.via("r1")) // it tries each write once, so any refusal fails the test
	r.split("t")
	r.kill("c1", "c2", "c3", "r2")
	time.Sleep(8 * time.Second)
	r.restart("r2") // from its stored view
	r.must(r.Process("r2").WaitReady(t.Context()))
	r.must(r.send(r.via("r2"), spread(time.Now())))
	time.Sleep(4 * time.Second)
	stop()
	r.checkReadings()

	stop = r.load(r.via("r1"))
	r.restart("c1", "c2", "c3")
	time.Sleep(time.Until(r.split("d").Add(time.Second)))
	stop()
	r.audit()
}

func TestARouterThatCannotBeSureRefuses(t *testing.T) {
	r := start(t, local.Config{Stores: 3, Controls: 3}, "--lead=1s")
	late := spread(time.Now())
	r.kill("c1", "c2", "c3", "s3") // without s3, no group can pledge
	time.Sleep(3 * time.Second)
	result, _ := r.via("r1").WriteLines(t.Context(), lines(spread(time.Now())), client.Nanoseconds)
	if result.Accepted != 0 || len(result.Refused) != 1 || result.Refused[0].Reason != client.SchemeUnsure {
		t.Errorf("points past the horizon got %+v", result)
	}
	r.write(late)
	r.restart("c1", "c2", "c3", "s3")
	r.write(spread(time.Now()))
	r.awaitStates("up", "s3")
	r.audit()
}

func TestARangesFutureLeavesAGroupWithoutAMajority(t *testing.T) {
	r := start(t, local.Config{Stores: 6, Controls: 3}, "--lead=1s")
	r.write(spread(time.Now()))
	old := r.owner("a")
	r.kill(old.Replicas[:2]...)
	localtest.Eventually(t, func() error { // until control knows which stores are down
		status, err := r.api.Status(t.Context())
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.State == "down" }) {
			return localtest.Contains("all are up", "down")
		}
		return err
	})
	time.Sleep(time.Second)
	r.write(spread(r.change(client.Change{Move: old.ID})))
	r.restart(old.Replicas[:2]...)
	r.awaitStates("up", old.Replicas...)
	r.audit()
}
