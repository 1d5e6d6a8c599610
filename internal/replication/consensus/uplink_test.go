package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
)

func TestCatchingUpAndCopiesLeaveALeadersLinkToItsLiveWrites(t *testing.T) {
	const entryBytes, period, length = 100 << 10, 20 * time.Millisecond, 15 * time.Second
	for _, link := range []float64{30e6, 70e6, 300e6} {
		runTrio(t, 1, func(g *trio) {
			file, err := durable.WriteSealed(g.hosts[0].FS, g.replica(0).dir, "block", make([]byte, 2*transfer.ChunkBytes))
			if err != nil {
				t.Fatal(err)
			}
			g.hosts[0].fileServer.Pin(g.replica(2).Files.caller(), g.replica(0).dir, []string{file})
			mend := g.w.Cut("a", "c")
			for range 600 {
				_, _ = g.replica(0).Commit(make([]byte, entryBytes), time.Second)
			}
			mend()
			g.machines[0].Uplink = link
			for range 12 {
				g.processes[2].Go(func() {
					for peer := g.replica(2).Files.peer("a", transfer.Urgent); ; {
						if _, _, err := peer.Read(file, 0, transfer.ChunkBytes); err != nil {
							g.w.Fail(err)
						}
					}
				})
			}
			var longest time.Duration
			before := g.processes[0].Network().Stats().BytesSent
			for end := g.w.Elapsed() + length; g.w.Elapsed() < end; g.w.Sleep(period) {
				g.processes[0].Go(func() {
					began := g.w.Elapsed()
					if _, err := g.replica(0).Commit(make([]byte, entryBytes), time.Second); err != nil {
						g.w.Fail(err)
					}
					longest = max(longest, g.w.Elapsed()-began)
				})
			}
			used := float64(g.processes[0].Network().Stats().BytesSent-before) / link / length.Seconds()
			behind := g.replica(0).Report().LastIndex - g.replica(2).Report().LastIndex
			t.Logf("at %.0f MB/s, %.2f of the link was used, a write waited %v, and the follower lacks %d entries", link/1e6, used, longest, behind)
			if longest > 200*time.Millisecond || used < 0.6 || behind > 20 {
				t.Fail()
			}
		})
	}
}
