package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// watchPeak returns a function that gives the most messages that any control member has handled in one second
// since it was last called.
func (s *site) watchPeak() (take func() float64) {
	var peak float64
	s.Go(func() {
		for before := map[*sim.Process]float64{}; ; s.Sleep(time.Second) {
			for _, h := range s.where(func(h *host) bool { return h.Has(cluster.Control) && h.process != nil }) {
				now := spent(h.process).messages
				peak, before[h.process] = max(peak, now-before[h.process]), now
			}
		}
	})
	return func() (most float64) {
		most, peak = peak, 0
		return most
	}
}

func (s *site) controlLeader() *host {
	return s.where(func(h *host) bool {
		return h.up() && h.Has(cluster.Control) && h.node.Host.Replica(cluster.ControlGroup).Leads() != 0
	})[0]
}

// downIn returns the nodes that any control member's view calls down at some time in a period.
func (s *site) downIn(period time.Duration) (names []string) {
	for range period / (100 * time.Millisecond) {
		s.Sleep(100 * time.Millisecond)
		for _, h := range s.where(func(h *host) bool { return h.up() && h.Has(cluster.Control) }) {
			for _, n := range h.node.Agent.View().Nodes {
				if n.Down && !slices.Contains(names, n.Name) {
					names = append(names, n.Name)
				}
			}
		}
	}
	slices.Sort(names)
	return names
}

func simulate(t *testing.T, script func(s *site)) {
	if err := sim.Run(1, func(w *sim.World) { script(newSite(w, nil)) }); err != nil {
		t.Fatal(err)
	}
}

func TestControlHearsFromFewNodes(t *testing.T) {
	nodes := *largeSize
	simulate(t, func(s *site) {
		peak := s.watchPeak()
		s.addHosts(nodes)
		s.Sleep(3 * time.Second)
		waiting := peak()
		s.formLarge()
		formed := s.Elapsed()
		s.Sleep(2 * time.Second)
		forming, leader, before := peak(), s.controlLeader(), map[*host]cost{}
		for _, h := range s.with(cluster.Control) {
			before[h] = spent(h.process)
		}
		t.Logf("%d nodes: formed %.1f s after init", nodes, formed.Seconds()-3)
		s.Sleep(countFor)
		for _, h := range s.with(cluster.Control) {
			rate := (spent(h.process).messages - before[h].messages) / countFor.Seconds()
			t.Logf("%s (leads: %5v) sent and received %.1f MB to form, and then %.0f messages/s", h.Name, h == leader, before[h].bytes/1e6, rate)
			// Raft takes about 100. One report and its answer would take two for each node.
			if rate > 100+0.4*float64(nodes) {
				t.Error("that is too many")
			}
		}
		peak()
		leader.keptDown++
		leader.process.Kill()
		if down := s.downIn(countFor); !slices.Equal(down, []string{leader.Name}) {
			t.Errorf("after the leader was killed, these were down: %v", down)
		}
		electing := peak()
		t.Logf("the most messages in a second: %.0f before init, %.0f while forming, %.0f in an election", waiting, forming, electing)
		if max(waiting, electing) > 200+4*float64(nodes) {
			t.Error("that is a flood")
		}
	})
}

// aSection returns a deputy, and a store that it serves.
func (s *site) aSection() (deputy, store *host) {
	view := s.hosts[0].node.Agent.View()
	for _, store = range s.with(cluster.Store) {
		if d, _ := view.Deputy(store.Name); d.Name != store.Name {
			return s.where(func(h *host) bool { return h.Name == d.Name })[0], store
		}
	}
	panic("no store has another node for its deputy")
}

func TestAFailedDeputyTakesNoNodeWithIt(t *testing.T) {
	cut := func(peers []*host, h *host, out, in bool, s *site) {
		for _, peer := range peers {
			if out {
				s.Cut(h.Addr, peer.Addr)
			}
			if in {
				s.Cut(peer.Addr, h.Addr)
			}
		}
	}
	for name, fault := range map[string]func(s *site, deputy, store *host){
		"killed":                 func(_ *site, d, _ *host) { d.keptDown++; d.process.Kill() },
		"paused":                 func(_ *site, d, _ *host) { d.process.Pause() },
		"cut off":                func(s *site, d, _ *host) { cut(s.hosts, d, true, true, s) },
		"unheard by control":     func(s *site, d, _ *host) { cut(s.with(cluster.Control), d, true, false, s) },
		"deaf to control":        func(s *site, d, _ *host) { cut(s.with(cluster.Control), d, false, true, s) },
		"cut off from one store": func(s *site, d, store *host) { cut([]*host{store}, d, true, true, s) },
		"paused with the leader": func(s *site, d, _ *host) { d.process.Pause(); s.controlLeader().process.Pause() },
		"among wrong clocks": func(s *site, _, _ *host) {
			for _, h := range s.with(cluster.Store) {
				h.machine.ClockError = s.Between(0, 2*time.Hour) - time.Hour
			}
		},
	} {
		// The fault strikes at different moments between two reports.
		for delay := time.Duration(0); delay < time.Second; delay += breadth.Of(time.Second, 330*time.Millisecond) {
			simulate(t, func(s *site) {
				s.grow(smallSize)
				s.Sleep(3*time.Second + delay)
				deputy, store := s.aSection()
				leader := s.controlLeader()
				fault(s, deputy, store)
				s.Go(func() {
					for ; store.node.Agent.View().Horizon() > s.Now(); s.Sleep(50 * time.Millisecond) {
					}
					t.Errorf("with a deputy %s, a store was not sure of the present", name)
				})
				if down := slices.DeleteFunc(s.downIn(countFor), func(n string) bool { return n == deputy.Name || n == leader.Name }); len(down) > 0 {
					t.Errorf("with a deputy %s, these were down: %v", name, down)
				}
			})
		}
	}
}

func TestADeputyNeitherHidesADeathNorWithholdsAMark(t *testing.T) {
	simulate(t, func(s *site) {
		s.grow(smallSize)
		s.Sleep(3 * time.Second)
		_, store := s.aSection()
		leader, mark := s.controlLeader(), store.node.Host.Mark()
		s.Sleep(1200 * time.Millisecond)
		var seen cluster.Mark
		err := s.ask(store, func() (err error) {
			seen, err = rpc.CallJSON[cluster.Mark](store.node.Agent.Endpoint, leader.Addr, rpc.KindMark, time.Second, mark.Disk)
			return err
		})
		if err != nil || seen.Nonce != mark.Nonce || seen.Synced < mark.Synced {
			t.Errorf("control has seen %+v of %+v: %v", seen, mark, err)
		}
		store.keptDown++
		store.process.Kill()
		// That is the silence which control allows, the wait for a bundle, and the pause between its chores.
		if down := s.downIn(3700 * time.Millisecond); !slices.Equal(down, []string{store.Name}) {
			t.Errorf("after %s was killed, these were down: %v", store.Name, down)
		}
	})
}

func TestReportsThatWaitedAtADeputyDoNotRaiseTheDead(t *testing.T) {
	simulate(t, func(s *site) {
		s.grow(smallSize)
		s.Sleep(3 * time.Second)
		deputy, store := s.aSection()
		deputy.process.Pause()
		s.Sleep(2 * time.Second)
		store.keptDown++
		store.process.Kill()
		s.Sleep(5 * time.Second)
		view := s.controlLeader().node.Agent.View
		died := *view().Node(store.Name)
		deputy.process.Resume()
		s.Sleep(5 * time.Second)
		if now := view().Node(store.Name); !died.Down || now.Revision != died.Revision {
			t.Errorf("the store's record went from %+v to %+v", died, *now)
		}
	})
}

func TestControlDoesNotTakeItsOwnPauseForTheSilenceOfOthers(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += breadth.Of(4*130*time.Millisecond, 130*time.Millisecond) {
		simulate(t, func(s *site) {
			s.grow(smallSize)
			s.Sleep(4*time.Second + delay)
			_, store := s.aSection()
			for _, h := range s.with(cluster.Control) {
				h.process.Pause()
			}
			store.keptDown++
			store.process.Kill()
			s.Sleep(10 * time.Second)
			for _, h := range s.with(cluster.Control) {
				h.process.Resume()
			}
			if down := s.downIn(countFor); !slices.Equal(down, []string{store.Name}) {
				t.Errorf("after a pause, these were down: %v", down)
			}
		})
	}
}

func TestControlExposesAnOldDiskThroughADeputyOrWithoutOne(t *testing.T) {
	for _, deputyLives := range []bool{true, false} {
		simulate(t, func(s *site) {
			s.grow(smallSize)
			s.Sleep(3 * time.Second)
			deputy, store := s.aSection()
			restart := func(onDisk func()) {
				store.keptDown++
				store.process.Kill()
				onDisk()
				store.keptDown--
				s.Sleep(8 * time.Second)
			}
			for _, h := range s.with(cluster.Store) { // so that only control sees the next boot
				if h != store && h != deputy {
					s.Cut(store.Addr, h.Addr)
				}
			}
			var image sim.Image
			restart(func() { image = store.machine.Disk.Copy() })
			if !deputyLives {
				deputy.keptDown++
				deputy.process.Kill()
			}
			disk := store.node.Host.Disk()
			restart(func() { store.machine.Disk.Restore(image) })
			if now := store.node.Host.Disk(); disk == 0 || now == 0 || now == disk {
				t.Errorf("with a deputy that lives: %v, the disk %x came back old as %x", deputyLives, disk, now)
			}
		})
	}
}
