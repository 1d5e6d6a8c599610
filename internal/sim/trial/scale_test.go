package trial

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

var largeSize = flag.Int("nodes", 120, "the size of the larger cluster whose costs are counted")

const (
	smallSize = 40
	// formLimit is how long a cluster of any size may take to form.
	formLimit = time.Minute
	countFor  = 10 * time.Second
)

// cost is what one node does in a second, and how many nodes it has ever talked to.
type cost struct{ messages, bytes, wakeups, peers float64 }

func (c cost) String() string {
	return fmt.Sprintf("%7.0f messages/s %8.1f kB/s %7.0f wake-ups/s %5.0f peers", c.messages, c.bytes/1000, c.wakeups, c.peers)
}

func spent(p *sim.Process) cost {
	stats := p.Network().Stats()
	return cost{float64(stats.MessagesSent + stats.MessagesReceived), float64(stats.BytesSent + stats.BytesReceived), float64(p.Wakeups()), float64(p.Peers())}
}

// grow forms a cluster with the default settings and the target's proportions: three zones, six routers in
// a hundred nodes, and two partitions a node.
func (s *site) grow(nodes int) {
	s.addHosts(nodes)
	s.formLarge()
}

func (s *site) addHosts(nodes int) {
	for i := range nodes {
		switch zone := fmt.Sprint("zone", i%3); {
		case i < 3:
			s.control = append(s.control, s.addHost(zone, cluster.Control).Name)
		case i < 3+nodes*6/100:
			s.addHost(zone, cluster.Router)
		default:
			s.addHost(zone, cluster.Store)
		}
	}
}

func (s *site) formLarge() {
	cuts := make([]string, 2*len(s.hosts)-1)
	for i := range cuts {
		cuts[i] = fmt.Sprintf("m%05d", i)
	}
	s.form(cluster.DefaultSettings(), cuts, formLimit)
	s.await("becoming whole", formLimit-s.Elapsed(), s.whole)
}

// highestCosts returns, for each role, the most that any of its nodes spends from now until during returns.
func (s *site) highestCosts(during func()) map[cluster.Role]cost {
	start, before := s.Elapsed(), make([]cost, len(s.hosts))
	for i, h := range s.hosts {
		before[i] = spent(h.process)
	}
	during()
	seconds, highest := (s.Elapsed() - start).Seconds(), map[cluster.Role]cost{}
	for i, h := range s.hosts {
		now, old := spent(h.process), highest[h.Roles[0]]
		highest[h.Roles[0]] = cost{
			max(old.messages, (now.messages-before[i].messages)/seconds), max(old.bytes, (now.bytes-before[i].bytes)/seconds),
			max(old.wakeups, (now.wakeups-before[i].wakeups)/seconds), max(old.peers, now.peers),
		}
	}
	return highest
}

// spreadScheme makes a scheme, and returns how long after control's answer the last router held it.
func (s *site) spreadScheme() time.Duration {
	var result cluster.ChangeResult
	h := s.hosts[0]
	s.await("changing the scheme", formLimit, func() error {
		return s.ask(h, func() (err error) {
			result, err = h.node.Agent.Change(cluster.ChangeRequest{RequestID: "move", Changes: []cluster.Change{{Move: 1}}})
			return err
		})
	})
	start := s.Elapsed()
	for slices.ContainsFunc(s.with(cluster.Router), func(r *host) bool { return r.node.Agent.View().Timeline.Version() < result.Version }) {
		s.Sleep(time.Millisecond)
	}
	return s.Elapsed() - start
}

// measure returns the highest cost of an idle store in a cluster of a size.
func measure(t *testing.T, nodes int) (store cost) {
	err := sim.Run(1, func(w *sim.World) {
		s := newSite(w, nil)
		s.grow(nodes)
		formed, spread := w.Elapsed(), s.spreadScheme()
		t.Logf("%d nodes: formed in %.1f s; a scheme reached all routers in %v", nodes, formed.Seconds(), spread)
		if spread > time.Second {
			t.Error("that is over a second")
		}
		w.Sleep(countFor / 2)
		idle := s.highestCosts(func() { w.Sleep(countFor) })
		for _, h := range s.with(cluster.Control) {
			h.process.Pause()
		}
		alone := s.highestCosts(func() { w.Sleep(countFor) })
		t.Logf("control          %v", idle[cluster.Control])
		for _, role := range []cluster.Role{cluster.Router, cluster.Store} {
			t.Logf("%-16s %v", role, idle[role])
			t.Logf("  control away   %v", alone[role])
		}
		store = idle[cluster.Store]
	})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestControlPacesACrowdThatAsksForStatus(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		s := newSite(w, nil)
		s.grow(smallSize)
		h, start := s.with(cluster.Router)[0], w.Elapsed()
		codes := map[rpc.Code]int{}
		_ = s.ask(h, func() error {
			return sched.Parallel(h.process, 400, 400, func(int) error {
				_, err := h.node.Agent.Status()
				codes[rpc.CodeOf(err)]++
				return nil
			})
		})
		// Forty nodes allow 250 a second, and a caller waits for a second at most.
		if took := w.Elapsed() - start; codes[0] < 250 || codes[0] > 260 || codes[0]+codes[rpc.Overloaded] != 400 || took < 900*time.Millisecond {
			t.Errorf("the answers had the codes %v, and took %v", codes, took)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAStoresCostsDoNotGrowWithTheCluster(t *testing.T) {
	const slack = 1.3
	small, large := measure(t, smallSize), measure(t, *largeSize)
	if large.messages > slack*small.messages || large.bytes > slack*small.bytes || large.wakeups > slack*small.wakeups || large.peers > slack*small.peers {
		t.Errorf("the busiest store went\nfrom %v\n  to %v", small, large)
	}
}

func TestRoutersShareOutThePledgesAndCoverForOneThatStops(t *testing.T) {
	const nodes, step = 100, 50 * time.Millisecond
	err := sim.Run(1, func(w *sim.World) {
		s := newSite(w, nil)
		s.grow(nodes)
		routers := s.with(cluster.Router)
		staySure := func() {
			for range countFor / step {
				w.Sleep(step)
				if slices.ContainsFunc(routers, func(r *host) bool { return r.node.Agent.View().Horizon() <= w.Now() }) {
					t.Errorf("at %v a router is not sure of the present", w.Elapsed())
					return
				}
			}
		}
		w.Sleep(time.Second)
		for _, h := range s.with(cluster.Control) {
			h.process.Pause()
		}
		// Asking every store takes two messages for each, twice a second.
		if spent := s.highestCosts(staySure)[cluster.Router]; spent.messages > 2*nodes {
			t.Errorf("a router spends %v", spent)
		}
		routers[0].process.Pause()
		routers = routers[1:]
		staySure()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACallDoesNotWaitForALeaderThatIsKnownToBeDown(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		s := newSite(w, nil)
		s.grow(smallSize)
		router := s.with(cluster.Router)[0]
		call := func() (took time.Duration) {
			start := w.Elapsed()
			// Only a leader gets as far as to find the batch malformed.
			err := s.ask(router, func() error {
				_, err := router.node.Agent.CallGroup(1, rpc.KindWrite, 3*time.Second, []byte("?"))
				return err
			})
			if rpc.CodeOf(err) != rpc.Invalid {
				t.Errorf("the call gave %v", err)
			}
			return w.Elapsed() - start
		}
		w.Sleep(countFor)
		call()
		leader := router.node.Agent.View().Groups[1].Leader
		s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.Name == leader })].process.Pause()
		w.Sleep(countFor)
		if took := call(); took > 250*time.Millisecond {
			t.Errorf("the call took %v of simulated time", took)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
