package trial

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
					asksOfAll := h.Has(cluster.Control) && second.PacketsOf[rpc.KindMark] > len(b.hosts)/2
					if second.Packets > mostPackets || asksOfAll || searches > mostSearches {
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

func TestAFollowerHoldsAQuestionUntilTheLeadChanges(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, group, leader := t.with(cluster.Router)[0], t.groupOf(t.meters[0]), t.leaderOf(t.meters[0])
		follower := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != leader })[0]
		askForNews := func() (news []byte, took time.Duration) {
			began := t.Elapsed()
			_ = t.ask(router, func() (err error) { // No news is an error.
				question := append(binary.LittleEndian.AppendUint32(nil, uint32(group.ID)), 2)
				news, err = router.node.Agent.Endpoint.Call(follower.Addr, rpc.KindLeader, 10*time.Second, question, []byte(leader.Addr))
				return err
			})
			return news, t.Elapsed() - began
		}
		if news, took := askForNews(); len(news) > 0 || took < 4*time.Second || took > 5*time.Second {
			test.Errorf("with no election, the answer after %v is %q", took, news)
		}
		t.Go(func() {
			t.Sleep(time.Second)
			t.takeDown(leader, true)
		})
		if news, took := askForNews(); len(news) == 0 || string(news) == leader.Addr || took < time.Second || took > 2*time.Second {
			test.Errorf("with an election after a second, the answer after %v is %q", took, news)
		}
	})
}
