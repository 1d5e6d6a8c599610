package trial

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// tripwire is a log that acts once, when a line with some words is written after it was armed.
type tripwire struct {
	words string
	skip  int // such lines to let pass first
	act   func()
	line  []byte // that tripped it, while it acts
}

func (w *tripwire) Write(line []byte) (int, error) {
	if act := w.act; act != nil && bytes.Contains(line, []byte(w.words)) {
		if w.skip--; w.skip < 0 {
			w.act, w.line = nil, line
			act()
		}
	}
	return len(line), nil
}

// promoted is in the line of a replica whose group has just made its learner a voter.
const promoted = "learners=0"

// killAt takes a host down for good once the wire is tripped, and returns then.
func (t *trial) killAt(wire *tripwire, h *host) {
	wire.act = func() { t.Go(func() { t.takeDown(h, true) }) }
	t.await("changing the members", 3*time.Minute, func() error {
		if wire.act != nil {
			return errors.New("no group has")
		}
		return nil
	})
}

func (t *trial) awaitService() {
	t.Sleep(5 * time.Second)
	h := t.with(cluster.Router)[0]
	t.await("serving", 10*time.Second, func() error {
		return errors.Join(t.writeEverywhere(), t.ask(h, func() error { return t.read(h, everything(), false) }))
	})
}

func TestANewcomerThatDiesAtItsPromotionStopsNoGroup(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			wire := &tripwire{words: promoted}
			t := shapedTrial(w, wire, controlApart(3))
			t.check("a router", t.writeEverywhere())
			stores := t.with(cluster.Store)
			t.takeDown(stores[2], true)
			w.Sleep(5 * time.Second)
			t.killAt(wire, t.addHost("", cluster.Store))
			t.awaitService()
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestAStoreNeverHasTwoVotesInAGroup(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			wire := &tripwire{words: "voters=4", act: func() { test.Errorf("seed %d: three stores have four votes", seed) }}
			t := shapedTrial(w, wire, controlApart(3))
			t.check("a router", t.writeEverywhere())
			stores := t.with(cluster.Store)
			h := stores[2]
			// The store starts once on an empty folder, too briefly for a copy, and then on its own disk again.
			t.takeDown(h, true)
			own := h.machine.Disk.Copy()
			h.machine.Disk.Wipe()
			mend := t.cutWhere(func(from, to *host) bool { return from.Has(cluster.Store) && to == h })
			h.keptDown--
			w.Sleep(10 * time.Second)
			t.alter(h, func(d *sim.Disk) { d.Restore(own) })
			mend()
			t.await("becoming whole", recoveryLimit, t.whole)
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestALeaverThatIsShortOfRoomKeepsItsVoteWhileAnotherMemberIsDead(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(3))
		t.check("a router", t.writeEverywhere())
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		t.takeDown(stores[1], true)
		w.Sleep(5 * time.Second)
		leaver := stores[2]
		t.crowdOut(leaver, 7<<20)
		t.addHost("", cluster.Store)
		w.Sleep(2 * time.Second)
		t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Retire(leaver.Name) }))
		w.Sleep(20 * time.Second)
		t.awaitService()
	})
	if err != nil {
		test.Fatal(err)
	}
}

// With four voters, the newcomer's death would leave the group in need of a store that cannot catch up.
func TestAFullStoreIsVotedOutBeforeItsReplacementVotes(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		wire := &tripwire{words: "voters=4", act: func() { test.Error("a group has four voters") }}
		t := shapedTrial(w, wire, controlApart(3))
		leaver, router := t.with(cluster.Store)[2], t.with(cluster.Router)[0]
		t.crowdOut(leaver, 7<<20)
		t.addHost("", cluster.Store)
		w.Sleep(time.Second)
		t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Retire(leaver.Name) }))
		t.await("retiring", recoveryLimit, func() error {
			if t.routersView().HoldsReplica(leaver.Name) {
				return errors.New("the store still has replicas")
			}
			return nil
		})
	})
	if err != nil {
		test.Fatal(err)
	}
}

// eachStep runs a trial of three stores for each of the first lines in which a replica tells of new members, and for each victim.
func eachStep(test *testing.T, victims int, run func(t *trial, wire *tripwire, victim int)) {
	for step := 0; step < 9; step += breadth.Of(4, 1) {
		for victim := range victims {
			test.Run(fmt.Sprint("step ", step, " victim ", victim), func(test *testing.T) {
				test.Parallel()
				err := sim.Run(*firstSeed, func(w *sim.World) {
					wire := &tripwire{words: "membership changed", skip: step}
					t := shapedTrial(w, wire, controlApart(3))
					t.check("a router", t.writeEverywhere())
					run(t, wire, victim)
				})
				if err != nil {
					test.Error(err)
				}
			})
		}
	}
}

func TestAVoterThatReturnsStandsInForOneThatDiedDuringItsReplacement(test *testing.T) {
	eachStep(test, 2, func(t *trial, wire *tripwire, victim int) {
		stores := t.with(cluster.Store)
		t.takeDown(stores[2], true)
		t.Sleep(5 * time.Second)
		t.addHost("", cluster.Store)
		t.killAt(wire, stores[victim])
		t.Sleep(5 * time.Second)
		stores[2].keptDown--
		t.awaitService()
	})
}

// The survivor waits long enough to take a checkpoint, so it starts from one that was made halfway through the exchange.
// Where it and the victim were the only members in sync, nothing but the victim can prove that its disk is not an old one.
func TestAnExchangeOfVotersOutlastsARestart(test *testing.T) {
	eachStep(test, 2, func(t *trial, wire *tripwire, victim int) {
		stores := t.with(cluster.Store)
		t.takeDown(stores[2], true)
		t.Sleep(5 * time.Second)
		t.addHost("", cluster.Store)
		t.killAt(wire, stores[victim])
		t.Sleep(65 * time.Second)
		t.takeDown(stores[1-victim], true)
		stores[1-victim].keptDown--
		stores[2].keptDown--
		t.Sleep(10 * time.Second)
		t.returnForProofs(stores[victim])
		t.awaitService()
	})
}

// returnForProofs starts a store that is down, for only as long as any other store's replicas lack their proofs.
func (t *trial) returnForProofs(dead *host) {
	lacking := func(h *host) bool {
		return h != dead && h.up() && slices.ContainsFunc(h.node.Host.Replicas(), func(r *consensus.Replica) bool { return !r.Proven() })
	}
	dead.keptDown--
	for deadline := sched.After(t, 10*time.Second); slices.ContainsFunc(t.with(cluster.Store), lacking) && deadline.Left() > 0; {
		t.Sleep(10 * time.Millisecond)
	}
	t.takeDown(dead, true)
}

// replaceThirdStore adds a fourth, retires the third, and returns all four.
func (t *trial) replaceThirdStore() []*host {
	t.addHost("", cluster.Store)
	router, stores := t.with(cluster.Router)[0], t.with(cluster.Store)
	t.await("retiring a store", formLimit, func() error {
		return t.ask(router, func() error { return router.node.Agent.Retire(stores[2].Name) })
	})
	return stores
}

func TestADeathAtAnyStepOfARetirementStopsNoGroup(test *testing.T) {
	eachStep(test, 4, func(t *trial, wire *tripwire, victim int) {
		stores := t.replaceThirdStore()
		t.killAt(wire, stores[victim])
		t.awaitService()
	})
}

// The others would still need the leaver's vote, so control must not end its replica on that leader's word. Whether a report
// leaves in time varies with the seed.
func TestALeaderThatAloneKnowsTheEndOfAnExchangeStopsNoGroup(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+breadth.Of[uint64](4, 16); seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			wire := &tripwire{words: "learners=0 exchanging=false"}
			t := shapedTrial(w, wire, controlApart(3))
			t.check("a router", t.writeEverywhere())
			stores := t.replaceThirdStore()
			var leader *host
			wire.act = func() {
				leader = t.where(func(h *host) bool { return bytes.Contains(wire.line, []byte(" node="+h.Name+" ")) })[0]
				t.sever([]*host{leader}, stores)
			}
			t.Sleep(20 * time.Second)
			t.takeDown(leader, true)
			t.awaitService()
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}
