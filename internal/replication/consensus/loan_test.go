package consensus

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestACheckpointStaysReadableForTheMemberThatCopiesItAndNoLonger(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		leader, copier, other := g.hosts[0], peerRequest{1, 2}, peerRequest{1, 3}
		onLeader := func(task func()) {
			g.processes[0].Go(task)
			g.w.Sleep(time.Second)
		}
		checkpointFor := func(peer peerRequest, lend bool) (cp durable.Checkpoint) {
			g.write(time.Second)
			onLeader(func() { cp, _ = leader.serveImage("", imageRequest{peer, g.replica(0).Report().Commit, lend}) })
			return cp
		}
		lent := checkpointFor(copier, true)
		read := func(when string, peer peerRequest, want rpc.Code) {
			request, _ := json.Marshal(chunkRequest{peerRequest: peer, Name: lent.State})
			onLeader(func() {
				if chunk, err := leader.readChunk(request); rpc.CodeOf(err) != want || err == nil && len(chunk) == 0 {
					g.w.Fail(fmt.Errorf("%s, member %d read %d bytes: %w", when, peer.From, len(chunk), err))
				}
			})
		}
		checkpointFor(other, false)
		read("after the next checkpoint", other, rpc.NotFound)
		for range 3 * copyTimeout / time.Second {
			read("while it copies", copier, 0)
		}
		g.w.Sleep(2 * copyTimeout)
		read("once it has stopped", copier, rpc.NotFound)
	})
}
