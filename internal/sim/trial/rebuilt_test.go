package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Control goes on following a mended jump for a while, and for far longer if all nodes stop meanwhile. No point bore that time.
func TestAGroupThatIsRebuiltAfterAMendedJumpCanChangeItsScheme(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, stores := t.with(cluster.Router)[0], t.with(cluster.Store)
		setClocks(t.hosts, week)
		t.Sleep(3 * cluster.HorizonPatience)
		setClocks(t.hosts, 0)
		t.Sleep(2 * time.Second)
		t.restart(t.hosts, time.Second)
		t.Sleep(3 * cluster.HorizonPatience)
		t.await("a move before the loss", recoveryLimit, func() error { return t.move(router, t.meters[0]) })

		t.lose(stores[0], stores[1])
		t.Sleep(20 * time.Second)
		t.check(router.Name, t.goOnWithout(router, stores[0].Name, stores[1].Name))
		t.addHost("", cluster.Store)
		t.addHost("", cluster.Store)
		t.await("becoming whole", recoveryLimit, t.whole)
		if ahead := time.Duration(t.groupOf(t.meters[0]).RebuiltAt - t.Now()); ahead > time.Minute {
			t.Fail(fmt.Errorf("the group counts as rebuilt %v from now", ahead))
		}
		t.await("a move after the loss", recoveryLimit, func() error { return t.move(router, t.meters[0]) })
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// A group that stalls before it is live is rebuilt with no operator, from one member. Until it has more, that one disk is its majority.
func TestAGroupThatStallsWhileItIsFoundedIsNotLiveOnOneDisk(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		groups := len(t.routersView().Groups)
		newcomer, survivor := t.addHost("", cluster.Store), t.with(cluster.Store)[0]
		var founded cluster.Group
		for view := t.routersView(); founded.ID == 0; view = t.routersView() {
			if t.Sleep(time.Millisecond); len(view.Groups) > groups {
				founded = view.Groups[groups]
			}
		}
		for _, h := range t.with(cluster.Store) {
			if h != newcomer && h.Name == founded.Members[len(founded.Members)-1].Node {
				survivor = h
			}
		}
		for !survivor.up() || survivor.node.Host.Replica(founded.ID) == nil {
			t.Sleep(100 * time.Microsecond)
		}
		others := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != survivor })
		for _, h := range others {
			t.takeDown(h, true)
		}
		t.Sleep(100 * time.Millisecond)
		t.restart([]*host{survivor}, time.Second)
		for range 300 {
			if g := t.routersView().Groups[founded.ID]; g.Live && len(g.Members) < 2 {
				t.Fail(fmt.Errorf("group %d is live with only %s, so one old disk is a known loss", g.ID, g.Members[0].Node))
			}
			t.Sleep(100 * time.Millisecond)
		}
		for _, h := range others {
			h.keptDown--
		}
		t.requireAllServed()
	})
}
