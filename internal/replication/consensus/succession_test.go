package consensus

import (
	"testing"
	"time"
)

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
