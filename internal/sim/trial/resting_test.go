package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An audit rouses the replica that it reads, so in an ordinary trial few replicas rest for long. A restful trial
// audits only after a fault, and aims its faults at groups that have a resting replica.

const (
	// The seeds from firstRestfulSeed up to firstCrowdedSeed give restful trials.
	firstRestfulSeed = 1_000_000_001
	restfulSeeds     = 60
	// copyWait is longer than the time between two copies of a busy group's checkpoint.
	copyWait = 7 * time.Second
)

// sleeper is a resting replica, with the members of its group that apply the log.
type sleeper struct {
	*host
	group    timeline.GroupID
	leader   *host
	standbys []*host
}

// raids each take a resting replica through one of its changes under a fault.
var raids = []struct {
	name string
	run  func(*trial, sleeper)
}{
	{"at rest", func(t *trial, s sleeper) { t.harm(s.host) }},
	{"in mid-copy", (*trial).raidCopy},
	{"just roused", func(t *trial, s sleeper) {
		t.auditGroup(s)
		t.Sleep(t.Between(0, pick(t.World, time.Millisecond, 200*time.Millisecond)))
		t.harm(pick(t.World, s.host, s.leader))
	}},
	{"leader, then standby", func(t *trial, s sleeper) {
		t.harm(s.leader)
		t.Sleep(t.Between(0, 4*time.Second))
		t.harm(pick(t.World, s.standbys...))
	}},
	{"forced to lead", (*trial).forceToLead},
}

// hostFaults are the passing faults that strike just the host that they are given.
var hostFaults = slices.DeleteFunc(slices.Clone(passingFaults), func(f fault) bool {
	return !slices.Contains([]string{
		"kill", "power cut", "power cut after a long stall", "planned stop", "pause", "isolation", "full disk", "failed sync", "stalled disk",
	}, f.name)
})

func TestPromisesHoldWhileReplicasRest(t *testing.T) {
	totals := requirePromises(t, firstRestfulSeed-1+*firstSeed, restfulSeeds**seedCount/fullSeeds)
	if *seedCount < fullSeeds {
		return // Fewer seeds may miss one of these states by chance.
	}
	for _, state := range []string{
		"copies caught half done", "elections won at rest", "wiped disk at rest", "damaged file at rest",
		"groups recovered from a resting survivor",
	} {
		if totals[state] == 0 {
			t.Errorf("no trial had this: %s", state)
		}
	}
}

func (h *host) rests(group timeline.GroupID) bool {
	if !h.up() || h.node.Store == nil {
		return false
	}
	r := h.node.Host.Replica(group)
	return r != nil && r.Resting()
}

// sleepers returns the resting replicas of the groups that have a leader and a standby.
func (t *trial) sleepers() (all []sleeper) {
	stores := t.where(func(h *host) bool { return h.up() && h.node.Store != nil })
	for _, h := range stores {
		for _, r := range h.node.Host.Replicas() {
			s := sleeper{host: h, group: r.Group}
			for _, peer := range stores {
				if theirs := peer.node.Host.Replica(r.Group); theirs != nil && theirs.Leads() != 0 {
					s.leader = peer
				} else if theirs != nil && !theirs.Resting() {
					s.standbys = append(s.standbys, peer)
				}
			}
			if r.Resting() && s.leader != nil && len(s.standbys) > 0 {
				all = append(all, s)
			}
		}
	}
	return all
}

// countAtRest counts a fault that finds a resting replica on its host.
func (t *trial) countAtRest(what string, h *host) {
	if slices.ContainsFunc(t.sleepers(), func(s sleeper) bool { return s.host == h }) {
		t.counts[what+" at rest"]++
	}
}

// keepRaiding makes one raid at a time, and then audits the replica that was resting.
func (t *trial) keepRaiding() {
	for t.Sleep(t.Between(0, 10*time.Second)); !t.calm; t.Sleep(t.Between(0, 2*time.Second)) {
		if all := t.sleepers(); len(all) > 0 && len(t.striking) == 0 && len(t.sheltered) == 0 {
			raid, s := pick(t.World, raids...), pick(t.World, all...)
			t.counts["raid: "+raid.name]++
			t.log.Warn("RAID", "kind", raid.name, "host", s.Name, "group", s.group)
			raid.run(t, s)
			t.Sleep(t.Between(0, 5*time.Second))
			t.auditGroup(s)
		}
	}
}

func (t *trial) harm(h *host) { t.startUnlessSpared(pick(t.World, hostFaults...), h) }

func (t *trial) startUnlessSpared(f fault, h *host) {
	if !t.calm && len(t.sheltered) == 0 {
		t.start(f, h)
	}
}

// auditGroup has the replica audited, under each partition that may have hot points.
func (t *trial) auditGroup(s sleeper) {
	for _, p := range t.history.partitions {
		if p.Group == s.group && p.Until >= t.ago(t.settings.HotRetention) {
			s.spawn(func() { _ = t.auditReplica(s.host, p.ID) })
		}
	}
}

// raidCopy waits until the replica has a file half copied. It then rouses the replica, or harms it or its source.
func (t *trial) raidCopy(s sleeper) {
	folder := fmt.Sprintf("groups/%d/", s.group)
	for deadline := sched.After(t, copyWait); deadline.Left() > 0 && s.rests(s.group); t.Sleep(2 * time.Millisecond) {
		if slices.ContainsFunc(slices.Collect(maps.Keys(s.machine.Disk.Files())), func(name string) bool {
			return strings.HasPrefix(name, folder) && strings.HasSuffix(name, ".partial")
		}) {
			t.counts["copies caught half done"]++
			if t.Chance(0.5) {
				t.auditGroup(s)
			}
			t.harm(pick(t.World, s.host, s.host, s.leader))
			return
		}
	}
}

// forceToLead lets the standbys miss the latest entries, too briefly to rouse anyone, and then ends the leader.
// Only the resting replica can win the election.
func (t *trial) forceToLead(s sleeper) {
	t.startUnlessSpared(fault{"lagging standbys and a lost leader", func(t *trial, leader *host) {
		mend := t.isolate(s.standbys)
		t.Sleep(t.Between(200*time.Millisecond, 500*time.Millisecond))
		t.takeDown(leader, t.Chance(0.5))
		mend()
		t.last()
		leader.keptDown--
	}}, s.leader)
}

// watchRest keeps wereResting up to date. A replica cannot be asked at the moment when it wins an election.
func (t *trial) watchRest() {
	for ; !t.quiet; t.Sleep(100 * time.Millisecond) {
		t.wereResting = t.wereResting[:0]
		for _, h := range t.where(func(h *host) bool { return h.up() && h.node.Store != nil }) {
			for _, r := range h.node.Host.Replicas() {
				if r.Resting() {
					t.wereResting = append(t.wereResting, [2]string{h.Name, fmt.Sprint(r.Group)})
				}
			}
		}
	}
}

// Both points lie in one annex, so the first goes cold without freeing a file.
func TestTheSpareLearnsOfAHandoverThatFreesNoFile(t *testing.T) {
	inPoster(t, 6*time.Minute, posterURL, func(p *poster) {
		p.live(1)
		p.Sleep(2 * posterWindow)
		p.run("posting", func(h *host) error {
			body := fmt.Appendf(nil, "r,meter=a load=1 %d\nr,meter=a load=2 %d\n", p.stamp(5*time.Minute), p.stamp(time.Minute))
			p.require(h.router.Write(body, time.Nanosecond).Accepted == 2, "the points are refused")
			return nil
		})
		var longest, agreed time.Duration
		for ; ; p.Sleep(time.Second) {
			var lags []time.Duration
			for _, h := range p.with(cluster.Store) {
				p.must(p.ask(h, func() error {
					lags = append(lags, h.node.Store.Stats().TieringLag)
					return nil
				}))
			}
			if slices.Max(lags)-slices.Min(lags) < 5*time.Second {
				agreed = p.Elapsed()
			}
			p.require(p.Elapsed()-agreed < 5*time.Second && longest < 3*time.Minute, "the stores report tiering lags of %v", lags)
			if longest = max(longest, slices.Max(lags)); slices.Max(lags) < longest-10*time.Second {
				return
			}
		}
	})
}
