package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/acks"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const megabyte = 1 << 20

// pad adds to a node's log what its other groups would, and no longer need.
func (g *trio) pad(i, megabytes int) {
	done := g.w.NewSignal()
	g.processes[i].Go(func() {
		for range megabytes {
			g.hosts[i].write([]wal.Entry{{Stream: 7, Index: 1, Term: 1, Data: make([]byte, megabyte)}}, nil, func() {})
			g.hosts[i].writeAndWait()
			g.hosts[i].wal.EndSegment()
		}
		done.Notify()
	})
	done.Wait(sched.Forever)
}

func TestManyGroupsThatHangWithAllTheyMayProposeAreCarried(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		const groups = 5
		h := g.hosts[0]
		first := h.wal.Segment()
		var holds []hold
		for range groups {
			r := &Replica{log: &raftLog{slots: []slot{{size: acks.MaxPendingBytes}}}}
			r.storage.r, r.mu.r = r, r
			holds = append(holds, hold{r, first})
		}
		g.processes[1].Kill()
		g.processes[2].Kill()
		g.pad(0, 2*groups*acks.MaxPendingBytes/megabyte+8)
		h.left.Store(uint64(full)) // which takes less of a gain, and so less padding
		if cheap := h.worthCarrying(append(holds, hold{segment: h.wal.Segment()})); len(cheap) != groups {
			t.Errorf("%d of %d groups are carried", len(cheap), groups)
		}
	})
}

func TestALeaderGivesUpALongLogThatItKeepsForADeadFollowerSoonerThanCarryIt(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.processes[2].Kill()
		leader, h := g.replica(0), g.hosts[0]
		for range maxCarryBytes/megabyte + 1 {
			_ = leader.Propose(make([]byte, megabyte), func([]byte, error) {})
			g.w.Sleep(100 * time.Millisecond)
		}
		g.w.Sleep(checkpointTicks * tickInterval)
		held := leader.storage.compactLog()
		g.pad(0, 2*maxCarryBytes/megabyte+8)
		h.left.Store(uint64(full))
		cheap := h.worthCarrying([]hold{{leader, held}, {segment: h.wal.Segment()}})
		h.left.Store(uint64(roomy))
		if len(cheap) != 1 {
			t.Fatal("the leader may keep the whole log")
		}
		g.processes[0].Go(leader.storage.carry)
		g.w.Sleep(time.Second)
		if all, _ := leader.storage.logBytes(); all > 0 {
			t.Errorf("the leader still keeps %d bytes", all)
		}
	})
}
