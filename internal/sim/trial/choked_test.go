package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Such a leader goes on answering, ever later, after it has given way.
func TestRoutersSoonLeaveALeaderWhoseLinkIsChoked(test *testing.T) {
	for _, share := range []float64{0.3, 0.5, 0.7} {
		play(test, slices.Concat(controlApart(3), nodes(1, cluster.Router)), func(t *trial) {
			t.awaitRecords()
			var longest time.Duration
			t.keepAsking(t.with(cluster.Router), 20*time.Millisecond, &longest, t.writeThrough)
			leader := t.leaderOf(t.meters[0])
			before := leader.process.Network().Stats().BytesSent
			t.Sleep(3 * time.Second)
			leader.machine.Uplink = share * float64(leader.process.Network().Stats().BytesSent-before) / 3
			t.requireWaitsWithin(10*time.Second, &longest, time.Second)
		})
	}
}

func TestManyRoutersDoNotSwampAGroupThatHasNoLeader(test *testing.T) {
	play(test, slices.Concat(controlApart(3), nodes(59, cluster.Router)), func(t *trial) {
		t.awaitRecords()
		t.meters = t.meters[:3]
		stores, refused := t.with(cluster.Store), 0
		var longest time.Duration
		t.keepAsking(t.with(cluster.Router), 200*time.Millisecond, &longest, func(h *host) error {
			if t.writeThrough(h) != nil {
				refused++
			}
			return nil
		})
		t.Sleep(time.Second)
		leader := t.leaderOf(t.meters[0])
		stores = slices.DeleteFunc(stores, func(h *host) bool { return h == leader })
		leader.process.Pause()
		if t.requireWaitsWithin(2*time.Second, &longest, time.Second); refused > 0 {
			test.Errorf("one paused store has cost %d writes", refused)
		}
		stores[0].process.Pause()
		t.Sleep(1500 * time.Millisecond)
		before := stores[1].process.Network().Stats().MessagesReceived
		t.Sleep(time.Second)
		if got := stores[1].process.Network().Stats().MessagesReceived - before; got > 600 { // 150 each of questions, calls, probes and scouts
			test.Errorf("the last member gets %d messages a second", got)
		}
	})
}

// Senders that wait for their answers keep the queue short, so no one write waits for long. They fall behind all the same.
func TestALeaderGivesWayWhenItsLinkHoldsBackSendersThatWait(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		const senders, interval = 4, 110 * time.Millisecond
		t.awaitRecords()
		router := t.with(cluster.Router)[0]
		var longest time.Duration
		for range senders {
			t.Sleep(interval / senders)
			router.spawn(func() {
				for due := t.Elapsed(); ; due += interval {
					t.Sleep(max(0, due-t.Elapsed()))
					t.check(router.Name, t.writeThrough(router))
					longest = max(longest, t.Elapsed()-due)
				}
			})
		}
		t.Sleep(3 * time.Second)
		t.delayLinks(t.leaderOf(t.meters[0]), 35*time.Millisecond, false, true)
		t.requireWaitsWithin(5*time.Second, &longest, time.Second)
		t.requireWaitsWithin(5*time.Second, &longest, 250*time.Millisecond)
	})
}
