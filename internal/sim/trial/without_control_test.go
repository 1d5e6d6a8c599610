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
		t.restart(t.with(cluster.Store)[:2], 200*time.Millisecond)
		setClocks(t.hosts, time.Hour)
		t.Sleep(cluster.HorizonPatience - time.Second)
		t.requireNoPledgeBeyond(t.settings.Lead)
	})
}

// stopAllAndKeepControlAway leaves no node that has carried cluster time, so control will take its absence for a jump. The
// other nodes restart in turn, since stores that all stop together pledge nothing until control is back.
func (t *trial) stopAllAndKeepControlAway(away time.Duration) {
	back := t.Elapsed() + away
	t.Go(func() { t.restart(t.with(cluster.Control), away) })
	for _, h := range t.where(func(h *host) bool { return !h.Has(cluster.Control) }) {
		t.Sleep(3 * time.Second)
		t.restart([]*host{h}, 200*time.Millisecond)
	}
	t.Sleep(back - t.Elapsed() - time.Second)
}

func TestControlsLateReturnAfterAStopOfAllNodesRefusesNoWrite(test *testing.T) {
	for _, earlierStop := range []time.Duration{0, 10 * time.Minute} {
		test.Run(earlierStop.String(), func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				if earlierStop > 0 {
					t.restart(t.hosts, earlierStop)
					t.Sleep(2 * cluster.HorizonPatience)
				}
				t.stopAllAndKeepControlAway(20 * time.Second)
				t.requireNoRefusal(2 * cluster.HorizonPatience)
				if view := t.routersView(); view.Clock.Horizon < t.Now() || view.Horizon() > view.Clock.Horizon {
					t.Fail(fmt.Errorf("control has not taken over from the pledges: %+v", view.Clock))
				}
			})
		})
	}
}

func TestStoresWithFastClocksPledgeNothingByThemWhileControlWaitsOutAStop(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.stopAllAndKeepControlAway(20 * time.Second)
		setClocks(t.with(cluster.Store), time.Hour)
		t.Sleep(2 * cluster.HorizonPatience)
		t.requireNoPledgeBeyond(2 * time.Minute)
	})
}
