package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestWhenAFollowerDoubtsItsLeaderAndStands(t *testing.T) {
	const term, heardAt = 3, 10
	group := &cluster.Group{Leader: "a", Members: []cluster.Member{{Replica: 1, Node: "a"}, {Replica: 2, Node: "b"}, {Replica: 3, Node: "c"}}}
	for name, c := range map[string]struct {
		self, term uint64
		broken     bool
		doubtsAt   uint64
		standsAt   []uint64
	}{
		"the standby of a silent leader": {self: 2, term: term, doubtsAt: 13, standsAt: []uint64{15, 17, 19}},
		"its spare":                      {self: 3, term: term, doubtsAt: 13, standsAt: []uint64{16, 18, 20}},
		"the standby of a dead leader":   {self: 2, term: term, broken: true, doubtsAt: 10, standsAt: []uint64{11, 13, 15}},
		"the spare of that":              {self: 3, term: term, broken: true, doubtsAt: 10, standsAt: []uint64{12, 14, 16}},
		"one that knows of an election":  {self: 2, term: term + 1, broken: true},
	} {
		var s succession
		if s.hear(1, term, heardAt, false, false); c.broken {
			s.disconnect(heardAt)
		}
		var doubtsAt uint64
		var standsAt []uint64
		for now := uint64(heardAt); now < 100; now++ {
			if doubtsAt == 0 && s.confidence(c.term, now) >= doubting {
				doubtsAt = now
			}
			if s.due(group, c.self, c.term, now) {
				standsAt = append(standsAt, now)
			}
		}
		if doubtsAt != c.doubtsAt || !slices.Equal(standsAt, c.standsAt) {
			t.Errorf("%s doubts from tick %d, and stands in %v", name, doubtsAt, standsAt)
		}
	}
}

func TestALeaderWhoseProcessDiesIsReplacedBeforeAnyTimeout(t *testing.T) {
	for seed := range uint64(8) {
		runTrio(t, seed, func(g *trio) {
			g.write(10 * time.Second)
			g.processes[0].Kill()
			if longest := g.write(2 * time.Second); longest > 3*tickInterval || g.replica(1).Leads() == 0 {
				t.Errorf("seed %d: writes stopped for %v, and b leads in term %d", seed, longest, g.replica(1).Leads())
			}
		})
	}
}

func TestAFollowerThatLosesItsConnectionDeposesNoOne(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		term := g.replica(0).Leads()
		g.w.Cut("a", "b")
		for range 20 {
			g.processes[1].Go(func() { g.hosts[1].lostTouch("a") })
			g.processes[2].Go(func() { g.hosts[2].lostTouch("b") })
			g.write(30 * time.Millisecond)
		}
		if now := g.replica(0).Leads(); now != term || term == 0 {
			t.Errorf("a led in term %d, and now in %d", term, now)
		}
	})
}

// Its callers would wait for its replay, though another member could serve them.
func TestASpareThatWinsAnElectionHoldsNoProposal(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(30 * time.Second)
		mend := g.w.Cut("a", "b") // so that only the spare has the whole log
		_ = g.replica(0).Propose([]byte("entry"), func([]byte, error) {})
		g.w.Sleep(20 * time.Millisecond)
		g.processes[0].Kill()
		mend()
		spare, led, held := g.replica(2), false, 0
		for range 20_000 {
			g.w.Sleep(100 * time.Microsecond)
			led = led || spare.Redirect() == nil
			if spare.Propose([]byte("entry"), func([]byte, error) { held-- }) == nil {
				held++
			}
		}
		if !led || held > 0 || g.replica(1).Leads() == 0 {
			t.Errorf("the spare led: %v; it holds %d proposals; b leads in term %d", led, held, g.replica(1).Leads())
		}
	})
}
