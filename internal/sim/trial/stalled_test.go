package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// stalls are faults after which nothing but one lost store could prove that the other members are whole. Each returns that store.
var stalls = map[string]struct {
	layout shape
	strike func(t *trial) *host
}{
	"a power cut kills one of three bare nodes": {nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) *host {
		t.loseColdWitness()
		t.lose(t.hosts[2])
		t.restart(t.hosts[:2], time.Second)
		return t.hosts[2]
	}},
	"one of three bare nodes restarts beside a dead one": {nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) *host {
		t.loseColdWitness()
		t.lose(t.hosts[0])
		t.requireNoRefusal(3 * time.Second)
		t.restart(t.hosts[2:], time.Second)
		return t.hosts[0]
	}},
	"a power cut kills a store and the only witness": {slices.Concat(controlOnStores(3, 0), nodes(1, cluster.Router)), func(t *trial) *host {
		t.lose(t.hosts[1], t.hosts[3])
		t.restart([]*host{t.hosts[0], t.hosts[2]}, time.Second)
		t.addHost("", cluster.Router)
		return t.hosts[1]
	}},
}

// loseColdWitness takes the cold store away, and waits until no group counts on it.
func (t *trial) loseColdWitness() {
	t.cold.Failure = 1
	t.awaitColdWitness(false)
	t.requireNoRefusal(5 * time.Second)
}

func TestStatusNamesTheOneCommandThatEndsAWaitForProof(test *testing.T) {
	for name, c := range stalls {
		test.Run(name, func(test *testing.T) {
			play(test, c.layout, func(t *trial) {
				t.requireNoRefusal(5 * time.Second)
				lost := c.strike(t)
				t.Sleep(10 * time.Second)
				t.requireNoWriteFor(2*time.Minute, t.meters[0])
				t.requireProblem("awaiting_proof", "`wattshed recover --without "+lost.Name+"`")
				via := t.with(cluster.Router)[0]
				for node, want := range map[string]rpc.Code{"nobody": rpc.NotFound, t.with(cluster.Store)[0].Name: rpc.Conflict} {
					if err := t.goOnWithout(via, node); rpc.CodeOf(err) != want {
						t.Fail(fmt.Errorf("giving up on %s is answered with %w", node, err))
					}
				}
				t.check(via.Name, t.goOnWithout(via, lost.Name))
				t.cold.Failure = 0
				t.await("writing", 20*time.Second, t.writeEverywhere)
				t.await("reading", 20*time.Second, t.readAll)
				t.check(via.Name, t.goOnWithout(via, lost.Name)) // a repeat does no harm
				t.requireNoRefusal(5 * time.Second)
				if lost := t.routersView().Lost(everything()); len(lost) > 0 {
					t.Fail(fmt.Errorf("a loss is declared: %v", lost))
				}
			})
		})
	}
}

func TestAWaitForProofEndsWhenTheSilentNodeReturns(test *testing.T) {
	play(test, nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		t.loseColdWitness()
		t.takeDown(t.hosts[2], true)
		t.restart(t.hosts[:2], time.Second)
		t.Sleep(10 * time.Second)
		t.requireProblem("awaiting_proof", t.hosts[2].Name)
		t.hosts[2].keptDown--
		t.await("writing", 20*time.Second, t.writeEverywhere)
		t.cold.Failure = 0
		t.await("reading", 20*time.Second, t.readAll)
	})
}

// One member has missed writes, and the one that is lost is the only other to know that the survivor has them all.
func TestTheRangesOfAStalledGroupLeaveItAndAnOperatorBringsItsPointsBack(test *testing.T) {
	play(test, controlApart(7), func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		group, via := t.groupOf(t.meters[0]), t.with(cluster.Router)[0]
		members := t.membersOf(group)
		t.takeDown(members[2], true)
		t.requireNoRefusal(2 * time.Second)
		t.lose(members[0])
		t.restart(members[1:2], time.Second)
		members[2].keptDown--
		t.Sleep(10 * time.Second)
		t.requireProblem("awaiting_proof", "--without "+members[0].Name)
		if t.readAll() == nil {
			t.Fail(errors.New("the group was read without proof"))
		}
		t.await("writing elsewhere", 30*time.Second, t.writeEverywhere)
		t.check(via.Name, t.goOnWithout(via, members[0].Name))
		t.await("reading", 20*time.Second, t.readAll)
	})
}
