package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// loseControlForLong lets the nodes follow control, and then keeps it away for longer than a small jump.
func (t *trial) loseControlForLong() {
	t.Sleep(t.settings.Lead)
	for _, h := range t.with(cluster.Control) {
		t.takeDown(h, true)
	}
	t.Sleep(2 * cluster.SmallJump)
}

func (t *trial) requireNoPledgeBeyond(ahead time.Duration) {
	for _, g := range t.routersView().Groups[1:] {
		if by := time.Duration(t.routersView().Pledged(g.ID) - t.Now()); by > ahead {
			t.Fail(fmt.Errorf("group %d has pledged %v ahead", g.ID, by))
		}
	}
}

func TestAStoreRestartsWithoutARefusalWhileControlIsLongAway(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.loseControlForLong()
		t.restart(t.with(cluster.Store)[:1], 200*time.Millisecond)
		t.requireNoRefusal(2 * cluster.HorizonPatience)
	})
}

func TestStoresThatRestartWithFastClocksStillWaitBeforeTheyPledgeByThem(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.loseControlForLong()
		t.restart(t.with(cluster.Store), 200*time.Millisecond)
		setClocks(t.hosts, time.Hour)
		t.Sleep(cluster.HorizonPatience - time.Second)
		t.requireNoPledgeBeyond(t.settings.Lead)
	})
}
