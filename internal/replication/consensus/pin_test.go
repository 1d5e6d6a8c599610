package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestACheckpointStaysReadableForTheMemberThatCopiesItAndNoLonger(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		leader, copier, other := g.hosts[0], transfer.Caller{Group: 1, From: 2}, transfer.Caller{Group: 1, From: 3}
		onLeader := func(task func()) {
			g.processes[0].Go(task)
			g.w.Sleep(time.Second)
		}
		checkpointFor := func(peer transfer.Caller, pin bool) (cp durable.Checkpoint) {
			g.write(time.Second)
			onLeader(func() { cp, _ = leader.serveImage("", imageRequest{peer, g.replica(0).Report().Commit, pin}) })
			return cp
		}
		pinned := checkpointFor(copier, true)
		read := func(when string, peer transfer.Caller, want rpc.Code) {
			g.processes[1].Go(func() {
				source := g.replica(1).Files.peer("a", transfer.Urgent)
				source.Caller = peer
				if state, _, err := source.Read(pinned.State, 0, transfer.ChunkBytes); rpc.CodeOf(err) != want || err == nil && len(state) == 0 {
					g.w.Fail(fmt.Errorf("%s, member %d read %d bytes: %w", when, peer.From, len(state), err))
				}
			})
			g.w.Sleep(time.Second)
		}
		checkpointFor(other, false)
		read("after the next checkpoint", other, rpc.NotFound)
		for range 3 * transfer.Timeout / time.Second {
			read("while it copies", copier, 0)
		}
		g.w.Sleep(2 * transfer.Timeout)
		read("once it has stopped", copier, rpc.NotFound)
	})
}
