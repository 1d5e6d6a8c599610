package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func withQuickRepair(s *cluster.Settings) { s.Autopilot, s.LateWindow = false, 225*time.Second }

// invent sends new ids to every range, and returns how many are stored.
func (t *trial) invent(round int) (stored int) {
	via := t.with(cluster.Router)[0]
	var body []byte
	for i := range 240 {
		body = fmt.Appendf(body, "reading,meter=%s-%060d%060d voltage=1 %d\n", t.meters[i%len(t.meters)], round, i, t.Now())
	}
	t.check(via.Name, t.ask(via, func() error { stored = via.router.Write(body, time.Nanosecond).Accepted; return nil }))
	t.Sleep(50 * time.Millisecond)
	return stored
}

// requireTablesWithin watches what a store's meters take for a while.
func (t *trial) requireTablesWithin(h *host, bytes int64, length time.Duration) {
	for end := t.Elapsed() + length; t.Elapsed() < end; t.Sleep(20 * time.Millisecond) {
		if h.up() && h.node.Store.Stats().Budget.Bytes > bytes {
			t.Fail(fmt.Errorf("the meters on %s take %d bytes, and it has %d", h.Name, h.node.Store.Stats().Budget.Bytes, h.memory))
		}
	}
}

func TestRepairPutsNoGroupOnAStoreThatLacksTheMemory(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		via, send := t.fillWithMeters()
		stores := t.with(cluster.Store)
		t.lose(stores[0])
		t.Sleep(30 * time.Second)
		t.requireProblem("repair_blocked", "memory")
		t.check(via.Name, t.move(via, "z"))
		t.Sleep(10 * time.Second)
		if !send("z-known-%d", 0, 300) {
			t.Fail(errors.New("known meters are refused"))
		}
		for _, h := range stores {
			h.memory *= 2
		}
		t.await("repairing", recoveryLimit, func() error {
			if t.routersView().HoldsReplica(stores[0].Name) {
				return errors.New("the dead store is still a member")
			}
			return nil
		})
	}, withQuickRepair)
}

func TestAStoreAtItsLimitOnMetersGoesOnCountingWhileItIsDown(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		small, round := t.with(cluster.Store)[2], 0
		small.memory = 6 << 20
		for t.Sleep(15 * time.Second); t.invent(round) > 20; round++ {
		}
		t.takeDown(small, false)
		t.Sleep(5 * time.Second)
		stored := 0
		for range 50 {
			round++
			stored += t.invent(round)
		}
		if stored > 50*20 {
			t.Fail(fmt.Errorf("%d more ids have been taken", stored))
		}
	}, withQuickRepair)
}

func TestAStoreThatItsGroupsHaveOutgrownReturnsWithinItsMemory(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		small := t.with(cluster.Store)[2]
		small.memory = 6 << 20
		t.Sleep(15 * time.Second)
		t.takeDown(small, false)
		for round := range 250 {
			t.invent(round)
		}
		t.keepProbing()
		for range 2 {
			small.keptDown--
			t.requireTablesWithin(small, small.memory/2, 40*time.Second)
			t.takeDown(small, false)
			t.Sleep(time.Second)
		}
		small.keptDown--
		t.Sleep(10 * time.Second)
		t.lose(t.with(cluster.Store)[0])
		t.await("going on with the small store's vote", 10*time.Second, t.writeEverywhere)
	}, withQuickRepair)
}

func TestAStoreAtItsLimitOnMetersIsReplacedByOneLikeIt(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.fillWithMeters()
		dead := t.with(cluster.Store)[0]
		t.lose(dead)
		t.addHost("", cluster.Store).memory = dead.memory
		t.await("repairing", recoveryLimit, func() error {
			if t.routersView().HoldsReplica(dead.Name) {
				return errors.New("the dead store is still a member")
			}
			return nil
		})
	}, withQuickRepair)
}

func TestADeadStoresCrowdingEndsWithTheIdsThatCausedIt(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, via := t.with(cluster.Store), t.with(cluster.Router)[0]
		for _, h := range stores {
			h.memory = 6 << 20
		}
		t.Sleep(15 * time.Second)
		all := t.meters
		t.meters = all[len(all)-1:]
		for round := 0; t.invent(round) > 20; round++ {
		}
		t.meters = all
		t.Sleep(2 * time.Second)
		t.lose(stores[2])
		t.keepProbing()
		t.Sleep(3 * t.settings.LateWindow)
		if stored := t.invent(-1); stored != 240 {
			t.Fail(fmt.Errorf("%s stores %d of 240 new meters", via.Name, stored))
		}
	}, func(s *cluster.Settings) { s.Autopilot, s.LateWindow = false, 30*time.Second })
}
