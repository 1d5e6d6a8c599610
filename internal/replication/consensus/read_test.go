package consensus

import (
	"testing"
	"time"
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

func TestSharedRoundsGoWithEntriesOrWithinABeat(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		leader := g.replica(0)
		for _, entryAfter := range []time.Duration{10 * time.Millisecond, time.Second} {
			g.read(0) // a tick starts a round if the last was long ago
			leader.ShareRounds()
			g.w.Go(func() {
				g.w.Sleep(entryAfter)
				_, _ = leader.Commit([]byte("entry"), time.Second)
			})
			start, want := g.w.Elapsed(), min(entryAfter, 40*time.Millisecond)
			_, err := leader.Read(time.Second)
			if took := g.w.Elapsed() - start; err != nil || took < want || took > want+5*time.Millisecond {
				t.Errorf("with an entry after %v, a read took %v: %v", entryAfter, took, err)
			}
		}
	})
}
