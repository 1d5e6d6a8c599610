package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// searchKinds are the messages by which a node looks for leaders, ways to them, pledges and control.
var searchKinds = []rpc.Kind{rpc.KindLeader, rpc.KindProbe, rpc.KindDetour, rpc.KindPledge, rpc.KindPledges, rpc.KindFreshView, rpc.KindReport}

// A core bears about 6,000 packets a second.
func TestNoFaultFloodsANodeWithPackets(t *testing.T) {
	breadth.FullOnly(t, "93 nodes take about a minute")
	t.Parallel()
	const mostPackets, mostSearches = 2500, 1200
	err := sim.Run(*firstSeed, func(w *sim.World) {
		b := newBusySite(w, busyPlan{stores: 72, routers: 18, senders: 3000, requests: 9, scattered: true}, nil)
		b.pass("warming up", 4)
		_, mend := b.cutZone()
		phases := []phase{b.pass("cut", 6)}
		mend()
		phases = append(phases, b.pass("return", 6))
		b.stopAll(2 * time.Second)
		for _, p := range append(phases, b.pass("restart", 6)) {
			t.Log(p)
			for _, h := range b.hosts {
				for i, second := range p.tallies(h) {
					searches := 0
					for _, kind := range searchKinds {
						searches += second.PacketsOf[kind]
					}
					if second.Packets > mostPackets || searches > mostSearches {
						t.Errorf("in second %d of the %s, %s had %s", i, p.name, h.Name, describeTraffic(second, 1))
					}
				}
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
