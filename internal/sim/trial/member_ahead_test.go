package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// awaitCopy returns as soon as a new member of a group has copied its checkpoint.
func (t *trial) awaitCopy(h *host, group timeline.GroupID) {
	for deadline := sched.After(t, time.Minute); deadline.Left() > 0; t.Sleep(100 * time.Microsecond) {
		if h.up() && h.node.Host != nil && h.node.Host.Replica(group) != nil && h.node.Host.Replica(group).Report().LastIndex > 0 {
			return
		}
	}
	t.Fail(errors.New("the learner got no copy"))
}

// startWrite sends a write, and gives it time to reach the logs. It need not be acknowledged.
func (t *trial) startWrite(router *host) {
	t.Go(func() { _ = t.send(router, t.liveLines()) })
	t.Sleep(50 * time.Millisecond)
}

// loseUnsynced cuts the power of some hosts, and starts them again. They then hear any other host before they hear each other,
// so that its log is always among those that their proofs are made from.
func (t *trial) loseUnsynced(hosts []*host) {
	for _, h := range hosts {
		h.machine.Disk.DropsUnsynced = true
		t.takeDown(h, true)
		for _, to := range hosts {
			t.Delay(h.Addr, to.Addr, false, 20*time.Millisecond)
		}
	}
	slowSyncs(time.Millisecond, hosts...)
	for _, h := range hosts {
		h.keptDown--
	}
}

func TestALearnerThatIsAheadOfTheVotersStopsNoElection(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		t.check("a router", t.writeEverywhere())
		voters, learner := t.hosts[:2], t.hosts[2]
		t.takeDown(learner, true)
		t.Sleep(5 * time.Second)
		learner.machine.Disk.Wipe()
		learner.keptDown--
		t.awaitCopy(learner, t.groupOf(t.meters[0]).ID)
		slowSyncs(time.Minute, voters...)
		for range 3 {
			t.startWrite(voters[0])
		}
		t.loseUnsynced(voters)
		t.requireAllServed()
	})
}

// replaceLastHost adds a host, and asks for the one before it to be retired.
func (t *trial) replaceLastHost() (leaver, newcomer *host) {
	leaver = t.hosts[len(t.hosts)-1]
	newcomer = t.addHost("", leaver.Roles...)
	if leaver.Has(cluster.Control) && len(t.control) == 1 { // A lone member adds only those that its flag names.
		t.control = []string{leaver.Name, newcomer.Name}
		t.restart([]*host{leaver}, time.Second)
	}
	t.await("retiring a store", formLimit, func() error {
		return t.ask(leaver, func() error { return leaver.node.Agent.Retire(leaver.Name) })
	})
	return leaver, newcomer
}

var twoStores = slices.Concat(nodes(1, cluster.Control, cluster.Store, cluster.Router), nodes(1, cluster.Store, cluster.Router))

// awaitWords returns once a host has logged some words about a group. It calls act in the very moment of that.
func (t *trial) awaitWords(wire *tripwire, h *host, group timeline.GroupID, words string, act func()) {
	tripped := t.NewSignal()
	wire.words, wire.act = fmt.Sprintf("node=%s group=%d %s", h.Name, group, words), func() {
		act()
		tripped.Notify()
	}
	if !tripped.Wait(time.Minute) {
		t.Fail(fmt.Errorf("no line says %q", wire.words))
	}
}

func TestARemovedVoterThatIsAheadOfTheOthersStopsNoElection(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		wire := &tripwire{}
		t := shapedTrial(w, wire, twoStores, func(s *cluster.Settings) { s.Replicas = 2 })
		t.await("a first write", formLimit, t.writeEverywhere)
		group, leader := t.groupOf(t.meters[0]).ID, t.hosts[0]
		leaver, newcomer := t.replaceLastHost()

		// The leaver and the newcomer commit the removal. Their leader has yet to sync it, and so goes on sending to the leaver.
		t.awaitWords(wire, leader, group, "voters=3", func() { slowSyncs(time.Minute, leader) })
		t.Sleep(50 * time.Millisecond)
		slowSyncs(time.Minute, newcomer)
		t.startWrite(leader)
		t.loseUnsynced([]*host{leader, newcomer})
		t.requireRetirement(leaver)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestALeaderThatCommitsItsOwnRemovalStopsNoElection(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		wire := &tripwire{}
		t := shapedTrial(w, wire, twoStores, func(s *cluster.Settings) { s.Replicas = 2 })
		t.await("a first write", formLimit, t.writeEverywhere)
		leaver, newcomer := t.replaceLastHost()
		group, others := t.groupOf(t.meters[0]).ID, []*host{t.hosts[0], newcomer}

		// Only the leaver syncs its removal, so it wins the next election.
		t.awaitWords(wire, others[0], group, "voters=3", func() { slowSyncs(time.Minute, others...) })
		t.Sleep(50 * time.Millisecond)
		t.loseUnsynced(others)
		t.awaitWords(wire, leaver, group, "term=", func() { slowSyncs(50*time.Millisecond, others...) })
		t.Sleep(25 * time.Millisecond)
		_ = leaver.node.Host.Replica(group).Propose(nil, func([]byte, error) {}) // It may refuse.
		t.awaitWords(wire, leaver, group, "voters=2", func() {})
		t.loseUnsynced(others)
		t.requireRetirement(leaver)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func (t *trial) requireRetirement(h *host) {
	t.await("retiring "+h.Name, recoveryLimit, func() error { return t.askToRetire(h) })
	t.requireAllServed()
}

// Only the newcomer or only the leaver syncs quickly, and all the others lose power at some step of the replacement.
func TestAMemberThatIsAheadAsItJoinsOrLeavesStopsNoElection(test *testing.T) {
	all := nodes(3, cluster.Control, cluster.Store, cluster.Router)
	for _, layout := range []shape{all[:1], twoStores, all} {
		for place, name := range []string{"leaver", "newcomer"} {
			for writes := 2; writes < 24; writes += breadth.Of(10, 2) {
				test.Run(fmt.Sprintf("the %s of %d, after %d writes", name, len(layout), writes), func(test *testing.T) {
					test.Parallel()
					play(test, layout, func(t *trial) {
						t.replaceUnevenly(len(layout)-1+place, writes)
					}, func(s *cluster.Settings) { s.Replicas = len(layout) })
				})
			}
		}
	}
}

// replaceUnevenly begins to replace the last host. After some writes, all but the host at one place lose what they have not synced.
func (t *trial) replaceUnevenly(place, writes int) {
	group := t.groupOf(t.meters[0]).ID
	leaver, newcomer := t.replaceLastHost()
	t.awaitCopy(newcomer, group)
	others := t.where(func(h *host) bool { return h != t.hosts[place] })
	for range writes {
		slowSyncs(100*time.Millisecond, others...)
		if h := t.leading(group); slices.Contains(others, h) {
			slowSyncs(200*time.Millisecond, h) // so that entries are committed before it has synced them
		}
		t.startWrite(others[0])
	}
	t.loseUnsynced(others)
	t.requireRetirement(leaver)
}

// Both voters go back to before a write, which only a learner still has. No proof asks for its log, but it exposes their disks.
func TestAWriteThatOnlyALearnerStillHasIsServedAgain(test *testing.T) {
	for _, away := range []time.Duration{0, 4 * witnessTime} {
		stage(test, salvageWindow, false, func(r *ruin) {
			r.writeOnce()
			learner, voters, group := r.stores[0], r.stores[1:], r.firstGroup()
			r.takeDown(learner, true)
			learner.machine.Disk.Wipe()
			mendLearner := r.sever(r.stores[:1], voters)
			learner.keptDown--
			r.Sleep(3 * witnessTime)
			mendControl := r.isolate(r.with(cluster.Control))
			images := []sim.Image{voters[0].machine.Disk.Copy(), voters[1].machine.Disk.Copy()}
			r.writeOnce()
			commit := r.leaderOf(group).node.Host.Replica(group).Report().Commit
			mendLearner()
			for r.awaitCopy(learner, group); learner.node.Host.Replica(group).Report().LastIndex < commit; {
				r.Sleep(100 * time.Microsecond)
			}
			mendLearner = r.sever(r.stores[:1], voters)
			if r.Sleep(100 * time.Millisecond); learner.node.Host.Replica(group).Report().Votes {
				r.Fail(errors.New("the learner has its promotion"))
			}
			for i, h := range voters {
				r.takeDown(h, true)
				h.machine.Disk.Restore(images[i])
				h.keptDown--
			}
			r.forgetLastAcks()
			mendControl()
			r.Sleep(away)
			mendLearner()
			r.rebuild()
			r.awaitSurvey("serving the write", func(int, int) bool {
				missing, _, err := r.survey()
				return err == nil && !slices.ContainsFunc(missing, func(e *entry) bool { return r.groupOf(e.meter).ID == group })
			})
		})
	}
}
