package trial

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func TestDamageThatHidesTheReplacementOfAnEntryIsNoLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		group, router := t.groupOf(t.meters[0]).ID, t.with(cluster.Router)[0]
		t.requireNoRefusal(5 * time.Second)
		deposed := t.leading(group)
		mend := t.sever([]*host{deposed}, t.with(cluster.Store))
		t.await("a write under the next leader", recoveryLimit, func() error { return t.send(router, t.liveLines()) })
		replacing := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != deposed })[0].node.Host.Replica(group).Lineage().Newest()
		t.requireNoRefusal(time.Second)
		mend()
		t.requireNoRefusal(3 * time.Second)
		t.takeDown(deposed, true)
		d := deposed.machine.Disk
		file := slices.Min(slices.Collect(maps.Keys(logFiles(d))))
		at := bytes.Index(d.Content(file), binary.LittleEndian.AppendUint64(nil, replacing.ID))
		if at < 0 {
			t.Fail(errors.New("the log lacks the next leader's first entry"))
		}
		at -= at % disk.BlockBytes
		garble(d, file, at, at+disk.BlockBytes)
		deposed.keptDown--
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.Autopilot = false })
}
