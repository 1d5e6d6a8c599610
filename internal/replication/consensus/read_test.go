package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A leader that is cut off still thinks that it leads, and reads ahead. Few trials have a stale answer to show for that.
func TestALeaderThatIsCutOffConfirmsNoRead(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		g.w.Cut("b", "a")
		g.w.Cut("c", "a")
		_, confirm, err := g.replica(0).ReadAhead(5 * time.Second)
		if err != nil {
			t.Errorf("it did not read ahead: %v", err)
		} else if confirm() == nil {
			t.Error("it confirmed a read that no follower had answered")
		}
	})
}

func TestAReadWaitsForALeaderThatAppliesSlowlyButNotForOneThatStandsStill(t *testing.T) {
	for timeout, served := range map[time.Duration]bool{600 * time.Millisecond: true, 200 * time.Millisecond: false} {
		err := sim.Run(1, func(w *sim.World) {
			r := leadAlone(w, &plodder{hoarder{rt: w}})
			for range 4 {
				_ = r.Propose([]byte("small"), func([]byte, error) {})
				w.Sleep(20 * time.Millisecond)
			}
			began := w.Elapsed()
			_, confirm, err := r.ReadAhead(timeout)
			if err == nil {
				err = confirm()
			}
			if took := w.Elapsed() - began; (err == nil) != served || (took > time.Second) != served {
				t.Errorf("with a timeout of %v, behind entries of half a second each, it ended after %v: %v", timeout, took, err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestCloseReadsAskOneFollowerAndOutliveIt(t *testing.T) {
	const reads = 200
	for _, lost := range []string{"b", "c"} {
		runTrio(t, 1, func(g *trio) {
			g.write(time.Second)
			leader := g.replica(0)
			read := func() {
				start := g.w.Elapsed()
				if _, err := leader.Read(time.Second); err != nil || g.w.Elapsed()-start > tickInterval+10*time.Millisecond {
					t.Errorf("a read took %v: %v", g.w.Elapsed()-start, err)
				}
			}
			before := leader.host.Endpoint.Stats().MessagesSent
			for range reads {
				read()
			}
			if sent := leader.host.Endpoint.Stats().MessagesSent - before; sent < reads || sent > reads*5/4 {
				t.Errorf("%d reads took %d messages from the leader", reads, sent)
			}
			g.w.Cut("a", lost)
			for range reads {
				read()
			}
		})
	}
}

func TestSharedRoundsAreFewAndSoon(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		const reads = 200
		leader := g.replica(0)
		before := leader.host.Endpoint.Stats().MessagesSent
		_ = sched.Parallel(g.w, reads, reads, func(i int) error {
			g.w.Sleep(time.Duration(i) * 5 * time.Millisecond)
			leader.ShareRounds()
			start := g.w.Elapsed()
			if _, err := leader.Read(time.Second); err != nil || g.w.Elapsed()-start > shareWait+5*time.Millisecond {
				t.Errorf("a read took %v: %v", g.w.Elapsed()-start, err)
			}
			return nil
		})
		if sent := leader.host.Endpoint.Stats().MessagesSent - before; sent > reads/2 {
			t.Errorf("%d reads took %d messages from the leader", reads, sent)
		}
	})
}

func TestReadsBesideEntriesProvokeNoEmptyAppends(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		const rounds = 100
		leader := g.replica(0)
		before := leader.host.Endpoint.Stats().MessagesSent
		for range rounds {
			_ = leader.Propose([]byte("entry"), func([]byte, error) {})
			if _, err := leader.Read(time.Second); err != nil {
				t.Error(err)
			}
			g.w.Sleep(10 * time.Millisecond)
		}
		if sent := leader.host.Endpoint.Stats().MessagesSent - before; sent > rounds*13/4 {
			t.Errorf("%d entries and as many reads took %d messages from the leader", rounds, sent)
		}
	})
}

func TestEntriesProposedTogetherShareAFrame(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		leader := g.replica(0)
		before := leader.host.Endpoint.Stats().MessagesSent
		leader.host.Together(func() {
			for range 5 {
				_ = leader.Propose([]byte("entry"), func([]byte, error) {})
			}
		})
		if sent := leader.host.Endpoint.Stats().MessagesSent - before; sent != 2 {
			t.Errorf("%d messages went to two followers", sent)
		}
	})
}

func TestOverlappingWorkDoesNotSilenceANode(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		leader := g.replica(0)
		before := leader.host.Endpoint.Stats().MessagesSent
		leader.host.Together(func() {
			leader.host.Together(func() { _ = leader.Propose([]byte("entry"), func([]byte, error) {}) })
			if sent := leader.host.Endpoint.Stats().MessagesSent - before; sent != 2 {
				t.Errorf("%d messages went to two followers", sent)
			}
		})
	})
}
