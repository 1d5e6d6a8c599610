package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// In a forgetful trial one node starts on an old or empty disk at the worst moment. No host is sheltered from other faults
// meanwhile, and no operator helps.

const (
	// The seeds from firstForgetfulSeed up to firstRestfulSeed give forgetful trials.
	firstForgetfulSeed = 750_000_001
	forgetfulSeeds     = 100
	// longestHold outlasts every timer after which a node might go on without proof.
	longestHold = 80 * time.Second
	// resentPoints is how many of the latest points are sent again with other values.
	resentPoints = 200
)

func TestPromisesHoldWithOneOldDisk(t *testing.T) {
	requirePromises(t, firstForgetfulSeed-1+*firstSeed, forgetfulSeeds**seedCount/fullSeeds)
}

// keepForgetting puts disks back until the storm ends. One disk may go back again before it is mended. Another's turn comes
// only when the cluster has been whole and free of faults.
func (t *trial) keepForgetting() {
	defer func() { t.losing = false }()
	for t.Sleep(t.Between(0, 10*time.Second)); !t.calm; t.sheltered = nil {
		if t.Chance(0.15) {
			t.killInPowerCut()
			t.shelterAll()
			continue
		}
		group := t.drawGroup()
		victim := pick(t.World, pick(t.World, group, group, group, t.where(func(*host) bool { return true }))...)
		var images []sim.Image
		for again := true; again && !t.calm && !victim.gone; again = t.Chance(0.3) {
			images = append(images, victim.machine.Disk.Copy())
			t.counts["fault: old disk of a "+fmt.Sprint(victim.Roles)]++
			t.forget(victim, group, pick(t.World, images...))
			t.Sleep(t.length() / 4)
		}
		t.shelterAll()
	}
}

// drawGroup returns the hosts of one group, which is most often one that takes live points.
func (t *trial) drawGroup() []*host {
	for ; ; t.Sleep(restartPause) {
		h := pick(t.World, t.hosts...)
		if !h.up() || !h.node.Agent.View().Formed() {
			continue
		}
		view := h.node.Agent.View()
		group := view.Groups[cluster.ControlGroup]
		if t.Chance(0.75) {
			group = view.Groups[view.Timeline.Place([]byte(pick(t.World, t.meters...)), t.Now()).Group]
		}
		if members := t.membersOf(&group); len(members) > 0 {
			return members
		}
	}
}

// forget lets a group go on without some members, and then puts the victim's disk back. The victim next meets only those that
// were left behind, while those that know better are away. If it went on with them, it would lose what the others acknowledged.
func (t *trial) forget(victim *host, group []*host, image sim.Image) {
	peers := slices.DeleteFunc(slices.Clone(group), func(h *host) bool { return h == victim || h.gone })
	t.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	minority := min(len(peers), (len(group)-1)/2)
	outsiders := func(share float64) []*host {
		return t.where(func(h *host) bool { return h != victim && !slices.Contains(group, h) && t.Chance(share) })
	}
	behind := slices.Concat(peers[:minority], outsiders(pick(t.World, 0, 0, 0.3)))
	informed := slices.DeleteFunc(slices.Concat(peers[minority:], outsiders(pick(t.World, 0, 0.3, 1))),
		func(h *host) bool { return slices.Contains(behind, h) })

	if t.Chance(0.2) {
		defer t.replaceMeanwhile(pick(t.World, group...))()
	}
	if t.Chance(0.3) {
		defer t.slowDown(pick(t.World, 100*time.Millisecond, 800*time.Millisecond), t.some(pick(t.World, 0.5, 1)))()
	}
	bringBack := t.sideline("are left behind", behind)
	if t.Chance(0.3) {
		t.awaitEvent(victim)
		image = victim.machine.Disk.Copy()
	}
	t.goOn(victim)

	release := t.sideline("know better", informed)
	t.putBack(victim, image)
	t.Sleep(pick(t.World, 0, t.Between(0, witnessTime)))
	bringBack()
	t.tempt(pick(t.World, time.Second, 2*witnessTime, 2*witnessTime, 4*witnessTime))
	if !t.replacing && t.Chance(0.05) {
		t.tempt(longestHold)
	}
	release()
}

// sideline keeps hosts from the others in one of several ways, and returns what ends that.
func (t *trial) sideline(why string, hosts []*host) (end func()) {
	way := pick(t.World, "dead", "dead", "isolated", "parted", "paused", "stalled")
	var names []string
	var ends []func()
	for _, h := range hosts {
		names = append(names, h.Name)
		switch p := h.process; {
		case way == "dead":
			t.takeDown(h, t.Chance(0.5))
			ends = append(ends, func() { h.keptDown-- })
		case way == "paused" && p != nil:
			p.Pause()
			ends = append(ends, func() { h.wokeTo += p.Held(); p.Resume() })
		case way == "stalled":
			h.machine.Disk.Stall(time.Hour)
			ends = append(ends, func() { h.machine.Disk.Stall(0) })
		}
	}
	switch way {
	case "isolated":
		ends = append(ends, t.isolate(hosts))
	case "parted":
		ends = append(ends, t.sever(hosts, t.where(func(h *host) bool { return !slices.Contains(hosts, h) })))
	}
	t.log.Warn("FAULT hosts that "+why+" are "+way, "hosts", names)
	return func() {
		t.log.Warn("FAULT ENDS for the hosts that "+why, "hosts", names)
		for _, end := range ends {
			end()
		}
	}
}

// awaitEvent waits a while for a host to log a turning point, such as a vote or a new leader.
func (t *trial) awaitEvent(h *host) {
	for before, end := h.events, t.Elapsed()+witnessTime; h.events == before && t.Elapsed() < end; {
		t.Sleep(time.Millisecond)
	}
}

// goOn gives the victim something to forget: acknowledged points, and perhaps a scheme. It often ends just after an acknowledgment.
func (t *trial) goOn(victim *host) {
	for end := t.Elapsed() + t.Between(0, pick(t.World, time.Second, 3*time.Second, 12*time.Second)); ; {
		via := pick(t.World, t.with(cluster.Router)...)
		if t.Chance(0.3) {
			via.spawn(func() { _ = t.change(via, t.nextChange()) })
		}
		answered := t.NewSignal()
		via.spawn(func() {
			_ = t.write(via, t.liveLines())
			answered.Notify()
		})
		if answered.Wait(time.Second); t.Elapsed() >= end {
			break
		}
		t.Sleep(t.Between(0, time.Second))
	}
	if t.Chance(0.2) {
		t.awaitEvent(victim)
	}
}

// putBack swaps the victim's disk, in a power cut that may strike others too.
func (t *trial) putBack(victim *host, image sim.Image) {
	share := pick(t.World, 0, 0.5, 1)
	struck := t.where(func(h *host) bool { return h == victim || t.Chance(share) })
	for _, h := range struck {
		t.takeDown(h, true)
	}
	wiped := t.Chance(0.15)
	if victim.machine.Disk.Restore(image); wiped {
		victim.machine.Disk.Wipe()
	}
	t.log.Warn("FAULT put a disk back", "host", victim.Name, "wiped", wiped, "powerCuts", len(struck))
	t.Sleep(t.Between(0, 2*time.Second))
	for _, h := range struck {
		h.keptDown--
	}
}

// tempt asks for all that was written before, and offers other values for the latest of it. Reads and writes may fail, but a
// group that has forgotten a point must not answer.
func (t *trial) tempt(length time.Duration) {
	known := slices.DeleteFunc(slices.Clone(t.ledger.all), func(e *entry) bool { return e.winner == unknown })
	known = known[max(0, len(known)-resentPoints):]
	past := everything()
	past.To = t.Now()
	for end := t.Elapsed() + length; t.Elapsed() < end; t.Sleep(t.Between(0, length/8)) {
		via, sel := pick(t.World, t.with(cluster.Router)...), past
		if t.Chance(0.7) {
			sel.Meters = []string{pick(t.World, t.meters...)} // so that no other group's wait hides the answer
		}
		via.spawn(func() { _ = t.read(via, sel, false) })
		var lines []line
		for _, e := range known {
			if t.Chance(0.1) {
				lines = append(lines, line{entry: e, voltage: 1 - e.winner})
			}
		}
		via.spawn(func() { _ = t.write(via, lines) })
	}
}

// replaceMeanwhile starts to replace a host, which changes its groups' members and witnesses, and returns what waits for the end.
func (t *trial) replaceMeanwhile(h *host) (await func()) {
	if t.replacing = !h.gone; t.replacing {
		t.Go(func() {
			t.replace(h)
			t.replacing = false
		})
	}
	return func() {
		for t.replacing {
			t.Sleep(restartPause)
		}
	}
}

// noLossDeclared returns an error if any node's view has a known loss, other than the time that a restore could not reach
// and one that acceptAsRollback is about to accept.
func (s *site) noLossDeclared() error {
	for _, h := range s.where((*host).up) {
		for _, g := range h.node.Agent.View().Groups {
			for _, loss := range g.Losses {
				if !loss.CutOff && (loss.Shown.Index == 0 || !slices.Contains(s.drillStamps, loss.Shown)) {
					return fmt.Errorf("lost: group %d declares %s to %s, after ordinary faults", g.ID, clock(loss.From), clock(loss.Until))
				}
			}
		}
	}
	return nil
}

// The two have never heard of the third's successor, and the third is gone.
func TestAnOldDiskAndANodeThatWasAwayFindTheSuccessorOfTheirThird(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		old, replaced, away := t.hosts[0], t.hosts[1], t.hosts[2]
		t.awaitRecords()
		t.await("a first write", recoveryLimit, t.writeEverywhere)
		image := old.machine.Disk.Copy()
		t.takeDown(away, true)
		successor := t.addHost(replaced.Zone, replaced.Roles...)
		knows := func(h *host) bool { return h.up() && h.node.Agent.View().Node(successor.Name) != nil }
		awaitKnown := func(hosts ...*host) {
			t.await("hearing of "+successor.Name, recoveryLimit, func() error {
				if i := slices.IndexFunc(hosts, func(h *host) bool { return !knows(h) }); i >= 0 {
					return fmt.Errorf("%s has not", hosts[i].Name)
				}
				return nil
			})
		}
		awaitKnown(successor)
		t.Sleep(witnessTime)

		t.lose(replaced)
		t.takeDown(old, true)
		old.machine.Disk.Restore(image)
		t.restart([]*host{successor}, time.Second)
		old.keptDown--
		away.keptDown--
		awaitKnown(old, away)
	})
}
