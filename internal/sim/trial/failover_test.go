package trial

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// eachSeed is play for several seeds.
func eachSeed(test *testing.T, seeds uint64, layout shape, script func(*trial), changes ...func(*cluster.Settings)) {
	test.Helper()
	var log io.Writer
	if testing.Verbose() {
		log = os.Stdout
	}
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := shapedTrial(w, log, layout, changes...)
			t.await("a first write", formLimit, t.writeEverywhere)
			script(t)
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}

// keepAsking has each router make a request again and again, and fails the run if one is refused. longest is the longest wait so far.
func (t *trial) keepAsking(routers []*host, pause time.Duration, longest *time.Duration, request func(*host) error) {
	for _, h := range routers {
		t.Go(func() {
			for ; ; t.Sleep(t.Between(pause/2, 3*pause/2)) {
				due := t.Elapsed()
				h.spawn(func() {
					t.check(h.Name, request(h))
					*longest = max(*longest, t.Elapsed()-due)
				})
			}
		})
	}
}

func (t *trial) writeThrough(via *host) error { return t.write(via, t.liveLines()) }

// readPresent reads past the horizon, so it needs control or pledges too.
func (t *trial) readPresent(via *host) error {
	sel := everything()
	sel.From = t.Now() - int64(200*time.Millisecond)
	return t.read(via, sel, false)
}

func (t *trial) delayLinks(h *host, by time.Duration, connections ...bool) {
	for _, other := range t.hosts {
		for _, bulk := range connections {
			t.Delay(h.Addr, other.Addr, bulk, by)
			t.Delay(other.Addr, h.Addr, bulk, by)
		}
	}
}

// leaveOnlyItsSpare cuts a leader off from all but the resting member of its first group.
func leaveOnlyItsSpare(t *trial, h *host) {
	g := t.groupOf(t.meters[0])
	t.sever([]*host{h}, t.where(func(other *host) bool { return !g.Spare(other.Name) }))
}

// halfFailures leave a store's connections open.
var halfFailures = map[string]func(t *trial, h *host){
	"it is paused":               func(_ *trial, h *host) { h.process.Pause() },
	"its syncs take 0.3 s":       func(_ *trial, h *host) { slowSyncs(300*time.Millisecond, h) },
	"its disk hangs":             func(_ *trial, h *host) { h.machine.Disk.Stall(time.Hour) },
	"it hears nothing":           func(t *trial, h *host) { t.cutWhere(func(_, to *host) bool { return to == h }) },
	"it is not heard":            func(t *trial, h *host) { t.cutWhere(func(from, _ *host) bool { return from == h }) },
	"it reaches no other store":  func(t *trial, h *host) { t.sever([]*host{h}, t.with(cluster.Store)) },
	"it reaches no router":       func(t *trial, h *host) { t.sever([]*host{h}, t.with(cluster.Router)) },
	"it reaches only one router": func(t *trial, h *host) { t.sever([]*host{h}, t.with(cluster.Router)[1:]) },
	"it reaches only its spare":  leaveOnlyItsSpare,
	"its links queue for 0.15 s": func(t *trial, h *host) { t.delayLinks(h, 75*time.Millisecond, false, true) },
	"its links fill up": func(t *trial, h *host) {
		for queue := time.Duration(0); queue < 3*time.Second; queue += 20 * time.Millisecond {
			t.delayLinks(h, queue, false, true)
			t.Sleep(20 * time.Millisecond)
		}
	},
	"its bulk connections carry nothing": func(t *trial, h *host) { t.delayLinks(h, time.Hour, true) },
	"it gets only one router's main connection": func(t *trial, h *host) {
		t.delayLinks(h, time.Hour, true)
		t.sever([]*host{h}, t.with(cluster.Router)[1:])
	},
	"its processor is stolen": slowdowns["it is stopped most of the time"],
}

func TestNoRequestWaitsASecondWhenAStoreHalfFails(test *testing.T) {
	for name, strike := range halfFailures {
		test.Run(name, func(test *testing.T) {
			eachSeed(test, breadth.Of[uint64](1, 6), slices.Concat(controlApart(4), nodes(1, cluster.Router)), func(t *trial) {
				t.Sleep(t.Between(11*time.Second, 12*time.Second)) // by then the spares rest
				var longest time.Duration
				t.keepAsking(t.with(cluster.Router), 80*time.Millisecond, &longest, t.writeThrough)
				t.keepAsking(t.with(cluster.Router), 200*time.Millisecond, &longest, t.readPresent)
				t.Sleep(time.Second)
				t.Go(func() { strike(t, t.leaderOf(t.meters[0])) })
				t.requireWaitsWithin(5*time.Second, &longest, time.Second)
				t.requireWaitsWithin(5*time.Second, &longest, 250*time.Millisecond)
			})
		})
	}
}

func (t *trial) requireWaitsWithin(period time.Duration, longest *time.Duration, limit time.Duration) {
	t.Sleep(period)
	t.log.Info("waits", "longest", *longest, "limit", limit)
	if *longest > limit {
		t.Fail(fmt.Errorf("a request waited %v, and the limit is %v", *longest, limit))
	}
	*longest = 0
}

func TestAQuietLeaderThatReachesOnlyItsSpareFailsNoRead(test *testing.T) {
	eachSeed(test, breadth.Of[uint64](1, 6), controlApart(6), func(t *trial) {
		t.Sleep(12 * time.Second)
		leaveOnlyItsSpare(t, t.leaderOf(t.meters[0]))
		t.Sleep(t.Between(0, 10*time.Second))
		var longest time.Duration
		t.keepAsking(t.with(cluster.Router), time.Second, &longest, t.readPresent)
		t.requireWaitsWithin(10*time.Second, &longest, time.Second)
	})
}

func TestItsOwnRouterDoesNotKeepAHalfCutLeaderLeading(test *testing.T) {
	layout := slices.Concat(nodes(3, cluster.Control), nodes(1, cluster.Store, cluster.Router), nodes(5, cluster.Store), nodes(2, cluster.Router))
	eachSeed(test, breadth.Of[uint64](1, 6), layout, func(t *trial) {
		leader := t.with(cluster.Router)[0]
		if t.Sleep(12 * time.Second); t.leaderOf(t.meters[0]) != leader {
			t.Fail(fmt.Errorf("%s does not lead the first meter", leader.Name))
		}
		var longest time.Duration
		t.keepProbing()
		t.keepAsking(t.with(cluster.Router)[1:], 200*time.Millisecond, &longest, t.writeThrough)
		leaveOnlyItsSpare(t, leader)
		t.requireWaitsWithin(10*time.Second, &longest, time.Second)
	})
}

func TestReadsOfThePresentGoOnWhenTheStoreThatLeadsControlHalfFails(test *testing.T) {
	for _, name := range []string{"it is paused", "it hears nothing", "it reaches no router"} {
		test.Run(name, func(test *testing.T) {
			eachSeed(test, breadth.Of[uint64](1, 6), controlOnStores(3, 2), func(t *trial) {
				t.Sleep(12 * time.Second)
				var longest time.Duration
				t.keepAsking(t.with(cluster.Router), 200*time.Millisecond, &longest, t.writeThrough)
				t.keepAsking(t.with(cluster.Router), 200*time.Millisecond, &longest, t.readPresent)
				t.Sleep(time.Second)
				halfFailures[name](t, t.controlLeader())
				t.requireWaitsWithin(10*time.Second, &longest, time.Second)
			})
		})
	}
}

// noises trouble every store alike, or any one only briefly.
var noises = map[string]func(t *trial, h *host){
	"short pauses": func(t *trial, h *host) {
		for {
			t.Sleep(t.Between(time.Second, 5*time.Second))
			h.process.Pause()
			t.Sleep(t.Between(0, 200*time.Millisecond))
			h.process.Resume()
		}
	},
	"syncs that now and then take long": func(t *trial, h *host) {
		for {
			t.Sleep(t.Between(time.Second, 5*time.Second))
			h.machine.Disk.Stall(t.Between(0, 400*time.Millisecond))
		}
	},
	"slow disks": func(_ *trial, h *host) {
		h.machine.Disk.MinSync, h.machine.Disk.MaxSync = 50*time.Millisecond, 200*time.Millisecond
	},
	"very slow disks": func(_ *trial, h *host) { slowSyncs(400*time.Millisecond, h) },
	"slow links":      func(t *trial, h *host) { t.delayLinks(h, 100*time.Millisecond, false, true) },
}

func TestNoLeadMovesOnNoisyHosts(test *testing.T) {
	for name, noise := range noises {
		test.Run(name, func(test *testing.T) {
			eachSeed(test, 1, controlApart(4), func(t *trial) {
				t.keepAsking(t.with(cluster.Router), 100*time.Millisecond, new(time.Duration), t.writeThrough)
				t.Sleep(5 * time.Second)
				before := len(t.elected)
				for _, h := range slices.Concat(t.with(cluster.Store), t.with(cluster.Control)) {
					t.Go(func() { noise(t, h) })
				}
				if t.Sleep(breadth.Of(30*time.Second, 5*time.Minute)); len(t.elected) > before {
					t.Fail(fmt.Errorf("there were %d elections", len(t.elected)-before))
				}
			}, func(s *cluster.Settings) { s.Autopilot = false })
		})
	}
}
