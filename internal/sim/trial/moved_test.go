package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// The seeds from firstMovingSeed up to firstSluggishSeed give moving trials. Their lasting faults are moves of the whole cluster
	// and drills at other addresses, and each ends with a restore from the bucket.
	firstMovingSeed = 250_000_001
	movingSeeds     = 20
)

func TestPromisesHoldAcrossSites(t *testing.T) {
	requirePromises(t, firstMovingSeed-1+*firstSeed, movingSeeds**seedCount/fullSeeds)
}

// keepMoving takes the place of keepLosing.
func (t *trial) keepMoving() {
	defer func() { t.losing = false }()
	for t.Sleep(t.Between(0, 10*time.Second)); !t.calm; t.Sleep(t.Between(witnessTime, 2*witnessTime)) {
		f := pick(t.World, fault{"move", (*trial).moveAll}, fault{"drill at other addresses", (*trial).drill})
		t.counts["fault: "+f.name]++
		t.log.Warn("FAULT", "kind", f.name)
		f.strike(t, nil)
		t.sheltered = nil
	}
}

// moveAll stops every node, and starts it on a copy of its disk at another address.
func (t *trial) moveAll(*host) {
	t.shelterAll()
	for _, h := range t.hosts {
		t.takeDown(h, false)
	}
	t.Sleep(t.Between(0, 3*time.Second))
	t.control = suffixed(t.control, "'")
	for _, h := range t.hosts {
		old := h.machine.Disk
		h.Addr += "'"
		h.machine = t.NewMachineIn(t.realm, h.Addr)
		h.machine.Disk.Restore(old.Copy())
		h.machine.Disk.MaxSync = old.MaxSync
		h.keptDown--
	}
	t.Go(func() { // The operator says that this is no drill.
		for control := t.control; slices.Equal(control, t.control); t.Sleep(restartPause) {
			if up := t.where(func(h *host) bool { return h.up() && h.node.Agent.View().Formed() }); len(up) > 0 {
				t.check("the bucket", objstore.MoveHome(t.cold.Objects, up[0].node.Agent.View().Cluster, up[0].node.Agent.Site()))
				return
			}
		}
	})
}

func suffixed(addrs []string, suffix string) (others []string) {
	for _, addr := range addrs {
		others = append(others, addr+suffix)
	}
	return others
}
