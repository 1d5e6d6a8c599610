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
