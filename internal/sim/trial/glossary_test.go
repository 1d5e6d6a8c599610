package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestALeaderSendsEachFollowerAnIdOnceAndEveryLogHasIt(test *testing.T) {
	// Each id takes 24 bytes in a sheet, and the rest of a point under 8. Two followers get every entry.
	const meters, idBytes, rounds = 300, 24, 3
	faults := []struct {
		name string
		run  func(t *trial, leader, follower *host)
	}{
		{"at first", func(*trial, *host, *host) {}},
		{"after lost entries", func(t *trial, leader, follower *host) {
			t.meters = append(t.meters, t.meters[len(t.meters)-1]+"-new")
			defer t.sever([]*host{leader}, []*host{follower})()
			for range rounds {
				t.await("a write", recoveryLimit, t.writeEverywhere)
			}
		}},
		{"after a follower's power cut", func(t *trial, _, follower *host) { t.crash(true, follower) }},
		{"under a new leader", func(t *trial, leader, _ *host) { t.crash(false, leader) }},
	}
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		first := t.meters[0]
		for t.meters = nil; len(t.meters) < meters; {
			t.meters = append(t.meters, fmt.Sprintf("%s%016x%016x%016x", first, t.Random.Uint64(), t.Random.Uint64(), t.Random.Uint64()))
		}
		router := t.with(cluster.Router)[0]
		// sent returns the bytes a point that the leader sends for the cheapest of some writes, since files go now and then too.
		sent := func() (least int64) {
			least = 1 << 62
			for range rounds {
				t.Sleep(time.Millisecond)
				network := t.leaderOf(first).process.Network()
				before := network.Stats().BytesSent
				t.await("a write", recoveryLimit, func() error { return t.send(router, t.liveLines()) })
				least = min(least, (network.Stats().BytesSent-before)/meters)
			}
			return least
		}
		for _, fault := range faults {
			leader := t.leaderOf(first)
			fault.run(t, leader, t.where(func(h *host) bool { return h != leader && h.Has(cluster.Store) })[0])
			t.await("becoming whole", recoveryLimit, t.whole)
			t.Sleep(3 * time.Second)
			if _, bytes := sent(), sent(); bytes >= idBytes {
				test.Errorf("%s, the leader sends %d bytes a point", fault.name, bytes)
			}
		}
		t.await("an audit", recoveryLimit, t.auditReplicas)
	})
}
