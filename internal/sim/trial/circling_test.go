package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	logentry "github.com/veltra-grid/wattshed/internal/data/entry"
)

// Both survivors have logged many entries, and know none of them to be committed. Each would have to replay them as the leader.
func TestTheLeadDoesNotCircleBetweenMembersWithALongUncommittedLog(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		group := t.groupOf(t.meters[0]).ID
		leader := t.leading(group)
		others := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != leader })
		replica := leader.node.Host.Replica(group)
		term := replica.Leads()
		t.cutWhere(func(from, to *host) bool { return from.Has(cluster.Store) && to == leader })
		for range 600 {
			leader.spawn(func() { _, _ = replica.Commit(logentry.Refusals{}.Encode(), time.Second) })
		}
		t.Sleep(80 * time.Millisecond)
		t.takeDown(leader, true)
		t.restart(others, time.Second)
		t.await("writing again", recoveryLimit, t.writeEverywhere)
		if elections := others[0].node.Host.Replica(group).Lineage().Newest().Term - term; elections > 5 {
			t.Fail(fmt.Errorf("that took %d elections", elections))
		}
	}, func(s *cluster.Settings) { s.Autopilot = false })
}
