package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// feedScene has the node a lead some groups, each with a stream of entries, while c misses them for a time.
type feedScene struct {
	*trio
	longest time.Duration // that a write has waited
}

const fedEntryBytes, fedPeriod = 80 << 10, 20 * time.Millisecond

// startFeedScene returns once c is back. Control wants c to lead the last group.
func startFeedScene(g *trio, groups int, perByte, missed time.Duration) *feedScene {
	view := *g.hosts[0].view.Load()
	for view.Groups = slices.Clone(view.Groups); len(view.Groups) <= groups; {
		more := view.Groups[1]
		more.ID = timeline.GroupID(len(view.Groups))
		view.Groups = append(view.Groups, more)
	}
	follow := func() {
		view.Revision++
		for i, p := range g.processes {
			p.Go(func() { g.hosts[i].Follow(new(view)) })
		}
		g.w.Sleep(2 * time.Second)
	}
	follow()
	mends := []func(){g.w.Cut("a", "c"), g.w.Cut("c", "a")}
	view.Groups = slices.Clone(view.Groups)
	view.Groups[groups].Leader = "c"
	follow()
	s := &feedScene{trio: g}
	g.w.Go(s.keepWriting)
	g.w.Sleep(missed)
	g.addCore(0, perByte)
	for _, mend := range mends {
		mend()
	}
	s.longest = 0
	return s
}

func (s *feedScene) keepWriting() {
	for ; ; s.w.Sleep(fedPeriod) {
		began := s.w.Elapsed()
		for i, p := range s.processes {
			p.Go(func() {
				for _, r := range s.hosts[i].Replicas() {
					_ = r.Propose(make([]byte, fedEntryBytes), func([]byte, error) { s.longest = max(s.longest, s.w.Elapsed()-began) })
				}
			})
		}
	}
}

// lags returns the groups in which c lacks more than the newest entries.
func (s *feedScene) lags() (groups []timeline.GroupID) {
	for _, r := range s.hosts[2].Replicas() {
		if r.Report().LastIndex+10 < s.hosts[0].Replica(r.Group).Report().LastIndex {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// Sending a group's entries to one follower takes 8% of the core, and the node has 14% to spare. So it could not keep up three.
func TestABusyNodeFirstFeedsTheFollowerThatIsToLead(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		s, others := startFeedScene(g, 3, 20, 5*time.Second), 0.6
		g.keepBusy(0, &others)
		g.addCore(1, 0)
		g.keepBusy(1, new(0.8)) // so that b takes no group
		for limit := g.w.Elapsed() + 15*time.Second; g.hosts[2].Replica(3).Leads() == 0; g.w.Sleep(tickInterval) {
			if g.w.Elapsed() > limit {
				t.Fatalf("c does not lead, and lags in the groups %v", s.lags())
			}
		}
		if len(s.lags()) != 2 || s.longest > lateDelay {
			t.Errorf("c leads while it lags in the groups %v, and a write has waited %v", s.lags(), s.longest)
		}
		others = 0.3
		if g.w.Sleep(10 * time.Second); len(s.lags()) > 0 {
			t.Errorf("with time to spare, c still lags in the groups %v", s.lags())
		}
	})
}

func TestANodeThatReturnsLeadsOnceItHasCaughtUpInAllItsGroups(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		s := startFeedScene(g, 3, 15, 10*time.Second)
		for limit := g.w.Elapsed() + behindTicks*tickInterval/2; g.hosts[2].Replica(3).Leads() == 0; g.w.Sleep(tickInterval) {
			if g.w.Elapsed() > limit {
				t.Fatalf("c does not lead, and lags in the groups %v", s.lags())
			}
		}
		if len(s.lags()) > 0 {
			t.Errorf("c leads while it lags in the groups %v", s.lags())
		}
	})
}

func TestAFollowerCatchesUpThoughItsLeaderNeverHasTime(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		s := startFeedScene(g, 1, 2, 5*time.Second)
		for _, i := range []int{1, 2} {
			g.addCore(i, 0)
		}
		for i := range g.hosts {
			g.keepBusy(i, new(2.0))
		}
		if g.w.Sleep(10 * time.Second); len(s.lags()) > 0 || s.longest > lateDelay {
			t.Errorf("c lags in the groups %v, and a write has waited %v", s.lags(), s.longest)
		}
	})
}

func TestAFollowerThatAnswersLateIsSentWhatItLacksOnce(t *testing.T) {
	const missed = 10
	runTrio(t, 1, func(g *trio) {
		propose := func(size int) {
			g.processes[0].Go(func() { _ = g.replica(0).Propose(make([]byte, size), func([]byte, error) {}) })
			g.w.Sleep(fedPeriod)
		}
		g.write(time.Second)
		g.machines[2].StartCensus(nil)
		mend := g.w.Cut("a", "c")
		for range missed {
			propose(fedEntryBytes)
		}
		g.w.Sleep(5 * time.Second)
		mend()
		g.w.Delay("c", "a", false, 5*tickInterval)
		g.w.Sleep(10 * time.Second)
		var got sim.Tally
		for _, second := range g.machines[2].Census() {
			got.Add(second)
		}
		if lacks := g.replica(0).Report().LastIndex - g.replica(2).Report().LastIndex; lacks > 0 || got.Bytes > 2*missed*fedEntryBytes {
			t.Errorf("c lacks %d entries, and was sent %d kB for %d", lacks, got.Bytes>>10, missed*fedEntryBytes>>10)
		}
	})
}
