package trial

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// witnessLayouts give the groups of three stores each number of witnesses.
var witnessLayouts = map[string]shape{
	"no witness":      nodes(3, cluster.Control, cluster.Store, cluster.Router),
	"one witness":     controlOnStores(3, 1),
	"two witnesses":   controlOnStores(3, 2),
	"three witnesses": controlApart(3),
}

// playWitnessed plays a script on each of those, once every group has stored a record of all its members.
func playWitnessed(test *testing.T, script func(t *trial)) {
	for name, layout := range witnessLayouts {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				t.awaitRecords()
				script(t)
			})
		})
	}
}

func (t *trial) awaitRecords() {
	t.Sleep(time.Second)
	t.await("storing the records", formLimit, func() error {
		for _, g := range t.routersView().Groups {
			if h := t.leading(g.ID); h == nil || !h.node.Host.Replica(g.ID).Report().Witnessed {
				return fmt.Errorf("%s has none of all its members", g.Name())
			}
		}
		return nil
	})
}

// leading returns a host whose replica leads a group, or nil.
func (t *trial) leading(group timeline.GroupID) *host {
	for _, h := range t.where(func(h *host) bool { return h.up() && h.node.Host != nil }) {
		if r := h.node.Host.Replica(group); r != nil && r.Leads() != 0 {
			return h
		}
	}
	return nil
}

func (t *trial) send(via *host, lines []line) error {
	return t.ask(via, func() error { return t.write(via, lines) })
}

// requireAllServed waits for a read, which the ledger holds against every acknowledgment, and requires that no loss was ever declared.
func (t *trial) requireAllServed() {
	router := t.with(cluster.Router)[0]
	t.await("serving everything", recoveryLimit, func() error { return errors.Join(t.writeEverywhere(), t.readAll()) })
	t.await("becoming whole", recoveryLimit, t.whole)
	t.Sleep(3 * witnessTime)
	t.check(router.Name, t.readAll())
	for _, g := range t.routersView().Groups {
		if g.LossChangedAt != 0 {
			t.Fail(fmt.Errorf("%s has declared a loss", g.Name()))
		}
	}
}

// Two stores acknowledge a write while the third is away. One of them returns on a disk from before it, with the third.
func TestAnOldDiskAndAStoreThatWasAwayServeNothingWithoutTheThird(test *testing.T) {
	for _, sync := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
		test.Run(fmt.Sprint("syncs of ", sync), func(test *testing.T) {
			playWitnessed(test, func(t *trial) {
				stores := t.with(cluster.Store)
				old, whole, away := stores[0], stores[1], stores[2]
				router := t.with(cluster.Router)[0]
				t.takeDown(away, true)
				slowSyncs(sync, old, whole)
				t.Sleep(2 * witnessTime)
				lines := t.liveLines()
				t.Sleep(time.Second)
				// No other node sees how far the disk gets.
				mend := t.isolate(t.where(func(h *host) bool { return h.Has(cluster.Control) && !h.Has(cluster.Store) }))
				image := old.machine.Disk.Copy()
				t.await("a write without the third store", recoveryLimit, func() error { return t.send(router, lines) })
				others := t.where(func(h *host) bool { return h != away })
				for _, h := range others {
					t.takeDown(h, true)
				}
				mend()
				old.machine.Disk.Restore(image)
				slowSyncs(time.Millisecond, old, whole)
				for _, h := range t.where(func(h *host) bool { return h != whole }) {
					h.keptDown--
				}
				for i := range lines {
					lines[i].voltage = 1
				}
				for range 10 {
					if t.Sleep(time.Second); t.readAll() == nil || t.send(router, lines) == nil {
						t.Fail(errors.New("a request was served without the only store that has the write"))
					}
				}
				whole.keptDown--
				t.requireAllServed()
			})
		})
	}
}

// A leader sleeps through its successor's writes, and wakes to a follower whose disk is from before that election.
func TestALeaderThatWakesToAnOldDiskConfirmsNoRead(test *testing.T) {
	playWitnessed(test, func(t *trial) {
		group := t.routersView().Timeline.Place([]byte(t.meters[0]), t.Now()).Group
		sleeper := t.leading(group)
		rest := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != sleeper })
		old, whole, router := rest[0], rest[1], t.where(func(h *host) bool { return h.Has(cluster.Router) && h != sleeper })[0]
		mend := t.isolate([]*host{sleeper})
		sleeper.process.Pause()
		image := old.machine.Disk.Copy()
		t.await("a write under another leader", recoveryLimit, func() error { return t.send(router, t.liveLines()) })
		t.takeDown(old, true)
		t.takeDown(whole, true)
		old.machine.Disk.Restore(image)
		mendControl := t.isolate(t.where(func(h *host) bool { return h.Has(cluster.Control) && !h.Has(cluster.Store) }))
		old.keptDown--
		t.Sleep(2 * witnessTime)
		mend()
		sleeper.process.Resume()
		err := t.ask(sleeper, func() error {
			_, err := sleeper.node.Host.Replica(group).Read(5 * time.Second)
			return err
		})
		if err == nil {
			t.Fail(errors.New("the former leader confirmed a read"))
		}
		mendControl()
		whole.keptDown--
		t.requireAllServed()
	})
}

func TestDeadWitnessesStopNoGroupThatHasAllItsMembers(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		// Only control could name other witnesses, and the router's disk takes no record.
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
		}
		t.with(cluster.Router)[0].machine.Disk.Stall(time.Hour)
		stores := t.with(cluster.Store)
		for _, h := range stores {
			t.takeDown(h, true)
			h.keptDown--
		}
		t.await("electing every leader", 10*time.Second, func() error { return t.allLed(t.routersView().Groups[1:]) })
	})
}

func TestAnEmptiedWitnessIsGivenTheRecordAgain(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.awaitRecords()
		router, stores := t.with(cluster.Router)[0], t.with(cluster.Store)
		t.takeDown(router, true)
		router.machine.Disk.Wipe()
		router.keptDown--
		t.Sleep(10 * time.Second)
		for _, h := range stores {
			t.takeDown(h, true)
		}
		stores[0].keptDown--
		stores[1].keptDown--
		t.Sleep(2 * witnessTime)
		for _, h := range stores[:2] {
			if slices.ContainsFunc(h.node.Host.Replicas(), func(r *consensus.Replica) bool { return !r.Proven() }) {
				t.Fail(fmt.Errorf("a replica on %s has no proof", h.Name))
			}
		}
	})
}

// A voter that forgot its vote could find the term nowhere else, while the candidate was silent.
func TestACandidateAsksForNoVoteUntilItsTermIsStored(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.awaitRecords()
		witness, elections := t.with(cluster.Router)[0], len(t.elected)
		t.takeDown(witness, true)
		t.takeDown(t.leading(1), true)
		if t.Sleep(2 * witnessTime); len(t.elected) > elections {
			t.Fail(errors.New("a leader was elected with no witness and without one voter"))
		}
		witness.keptDown--
		t.awaitService()
	})
}

func TestAGroupWhoseFoundersFailAtOnceNeedsNoOperator(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		wire := &tripwire{words: "has too few groups"}
		t := shapedTrial(w, wire, controlApart(6))
		groups := len(t.routersView().Groups)
		newcomer := t.addHost("", cluster.Store)
		wire.act = func() {
			founders := t.where(func(h *host) bool { return h != newcomer && bytes.Contains(wire.line, []byte(" "+h.Name)) })
			t.Go(func() {
				t.takeDown(founders[0], true)
				founders[1].machine.CutPower()
			})
		}
		t.await("founding a group", recoveryLimit, func() error {
			if all := t.routersView().Groups; len(all) == groups || !all[groups].Live {
				return errors.New("it is not live")
			}
			return nil
		})
		if view := t.routersView(); len(view.Groups[groups].Losses) > 0 || slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.GivenUp != 0 }) {
			t.Fail(errors.New("a group that never had a point is taken to have lost some"))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

// A group is founded on a store that has just died. Another founder restarts after the first election, at each of a range of moments.
func TestAFounderThatRestartsBesideADeadOneNeedsNoOperator(test *testing.T) {
	for after := time.Duration(0); after <= 2400*time.Millisecond; after += breadth.Of(400*time.Millisecond, 50*time.Millisecond) {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			wire := &tripwire{words: "has too few groups"}
			t := shapedTrial(w, wire, controlApart(6))
			t.awaitRecords()
			group := timeline.GroupID(len(t.routersView().Groups))
			newcomer := t.addHost("", cluster.Store)
			var founders []*host
			wire.act = func() {
				founders = t.where(func(h *host) bool { return h != newcomer && bytes.Contains(wire.line, []byte(" "+h.Name)) })
				// Slow witnesses lengthen the time in which the group has a leader and none of them.
				slowSyncs(600*time.Millisecond, t.where(func(h *host) bool { return h != newcomer && !slices.Contains(founders, h) })...)
				t.Go(func() { t.takeDown(founders[0], true) })
			}
			for limit := t.Elapsed() + recoveryLimit; t.leading(group) == nil; t.Sleep(5 * time.Millisecond) {
				if t.Elapsed() > limit {
					t.Fail(errors.New("no group was founded"))
				}
			}
			t.Sleep(after)
			t.restart([]*host{newcomer}, time.Second)
			t.Sleep(2 * witnessTime)
			t.await("going on without the dead founder", recoveryLimit, func() error {
				if t.leading(group) == nil || !t.routersView().Groups[group].Live {
					return errors.New("the group is not live with a leader")
				}
				return nil
			})
			t.check("every node", t.noLossDeclared())
		})
		if err != nil {
			test.Errorf("a restart after %v: %v", after, err)
		}
	}
}

func TestTwoVotersOnSlowDisksElectALeader(test *testing.T) {
	for name, layout := range witnessLayouts {
		var longest time.Duration
		for seed := *firstSeed; seed < *firstSeed+breadth.Of[uint64](2, 30); seed++ {
			err := sim.Run(seed, func(w *sim.World) {
				t := shapedTrial(w, nil, layout)
				t.awaitRecords()
				victim := t.leading(cluster.ControlGroup)
				for _, h := range t.hosts {
					h.machine.Disk.MinSync, h.machine.Disk.MaxSync = 400*time.Millisecond, 800*time.Millisecond
				}
				t.Sleep(witnessTime)
				t.takeDown(victim, true)
				began := t.Elapsed()
				t.await("electing", 20*time.Second, func() error { return t.allLed(t.routersView().Groups) })
				longest = max(longest, t.Elapsed()-began)
			})
			if err != nil {
				test.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
		test.Logf("%s: at most %v", name, longest)
	}
}

func (t *trial) allLed(groups []cluster.Group) error {
	for _, g := range groups {
		if t.leading(g.ID) == nil {
			return fmt.Errorf("%s has no leader", g.Name())
		}
	}
	return nil
}

// Setting its replicas aside takes the store with the old disk many syncs. The others need its word before that.
func TestAnOldDiskThatIsSlowHoldsUpNoProof(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		old, groups := t.hosts[0], t.routersView().Groups
		image := old.machine.Disk.Copy()
		t.Sleep(witnessTime)
		for _, h := range t.hosts {
			t.takeDown(h, true)
			h.keptDown--
		}
		old.machine.Disk.Restore(image)
		slowSyncs(800*time.Millisecond, old)
		t.await("electing every leader", 15*time.Second, func() error { return t.allLed(groups) })
	})
}

// Each request has a conflicting line for each meter, so its group logs a second entry, of the refusals, before it answers.
func TestSlowSyncsAndADeadStoreRefuseNoWrite(test *testing.T) {
	play(test, slices.Concat(controlApart(5), nodes(2, cluster.Router)), func(t *trial) {
		stores := t.with(cluster.Store)
		slowSyncs(600*time.Millisecond, stores[1:]...)
		t.Sleep(3 * time.Second)
		t.takeDown(stores[0], false)
		for _, h := range slices.Repeat(t.with(cluster.Router), 16) {
			h.spawn(func() {
				for t.Sleep(t.Between(0, time.Second)); ; t.Sleep(200 * time.Millisecond) {
					lines := t.liveLines()
					for _, l := range lines {
						lines = append(lines, line{entry: l.entry, voltage: 1})
					}
					_ = t.write(h, lines) // it counts the outcomes
				}
			})
		}
		t.Sleep(30 * time.Second)
		clear(t.counts)
		t.Sleep(25 * time.Second)
		if len(t.counts) != 2 || t.counts["points "+point.Stored.String()] == 0 || t.counts["points "+point.Conflict.String()] == 0 {
			test.Errorf("the outcomes were %v", t.counts)
		}
	})
}

func TestARollingRestartRefusesNoWriteWithAnyNumberOfWitnesses(test *testing.T) {
	playWitnessed(test, func(t *trial) {
		for _, h := range t.with(cluster.Store) {
			via, restarting := t.where(func(other *host) bool { return other.Has(cluster.Router) && other != h })[0], true
			t.Go(func() {
				for ; restarting; t.Sleep(50 * time.Millisecond) {
					via.spawn(func() { t.check(via.Name, t.write(via, t.liveLines())) })
				}
			})
			_ = t.ask(h, func() error { h.node.Drain(2 * time.Second); return nil })
			t.takeDown(h, false)
			t.Sleep(2 * time.Second)
			h.keptDown--
			t.await("becoming ready", recoveryLimit, func() error { return t.ask(h, func() error { return h.node.Ready() }) })
			restarting = false
			t.Sleep(100 * time.Millisecond)
		}
		t.requireAllServed()
	})
}

func TestALeaderThatReachesOnlyOneFollowerStoresItsRecordThroughIt(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		t.awaitRecords()
		g := t.groupOf(t.meters[0])
		leader := t.leading(g.ID)
		follower := slices.DeleteFunc(t.membersOf(g), func(h *host) bool { return h == leader })[0]
		t.sever([]*host{leader}, t.where(func(h *host) bool { return h != leader && h != follower }))
		t.check(leader.Name, t.ask(leader, func() error {
			_, err := leader.node.Host.Replica(g.ID).Commit(nil, 1500*time.Millisecond)
			return err
		}))
	})
}
