package relay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The limits are written out, so that a change of the constants cannot loosen them unseen.
const (
	commitTime                            = 10 * time.Millisecond
	usualWait, relayLostWait, wayLostWait = 40 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond
)

// crowd is 16 routers in four teams, and 16 stores that each lead one group. A store answers with the caller's name and the call.
type crowd struct {
	*sim.World
	t               *testing.T
	routers, stores []*member
}

type member struct {
	*Relays
	process *sim.Process
	// A store takes delay to answer, refuses with refusal, and counts the calls that it has served.
	delay   time.Duration
	refusal error
	served  int
}

func viewOf(routers, groups int, zoneOf func(router int) string) *cluster.View {
	view := &cluster.View{Format: cluster.NewestFormat, Revision: 1}
	scheme := timeline.Scheme{Version: 1}
	for i := range routers {
		view.Nodes = append(view.Nodes, nodeOf(fmt.Sprintf("r%02d", i), zoneOf(i), cluster.Router))
	}
	for i := range groups {
		view.Nodes = append(view.Nodes, nodeOf(fmt.Sprintf("s%02d", i), "", cluster.Store))
		p := timeline.Partition{ID: timeline.PartitionID(i + 1), Group: timeline.GroupID(i + 1)}
		if i > 0 {
			p.Keys.Start = fmt.Sprintf("%03d", i)
			scheme.Begins[i-1].Keys.End = p.Keys.Start
		}
		scheme.Begins = append(scheme.Begins, p)
	}
	var err error
	if view.Timeline, err = new(timeline.Timeline).Append(scheme); err != nil {
		panic(err)
	}
	return view
}

func nodeOf(name, zone string, role cluster.Role) cluster.Node {
	return cluster.Node{Identity: cluster.Identity{Name: name, Addr: name, Zone: zone, Roles: []cluster.Role{role}}}
}

func inCrowd(t *testing.T, test func(*crowd)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		c, view := &crowd{World: w, t: t}, viewOf(16, 16, func(int) string { return "" })
		for _, node := range view.Nodes {
			m := &member{process: w.NewMachine(node.Addr).Boot(), delay: commitTime}
			m.Relays = New(m.process, rpc.NewEndpoint(m.process, m.process.Network()), func() *cluster.View { return view })
			if node.Has(cluster.Router) {
				c.routers = append(c.routers, m)
				continue
			}
			c.stores = append(c.stores, m)
			m.endpoint.HandleBlocking(rpc.KindWrite, func(req *rpc.Request) ([]byte, error) {
				m.served++
				sched.Sleep(m.process, m.delay)
				return append([]byte(req.From), req.Body...), m.refusal
			})
		}
		c.beat(c.routers, c.stores)
		test(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// write calls a store until a way to it works.
func (m *member) write(store int, body string) (answer []byte, err error) {
	addr := fmt.Sprintf("s%02d", store)
	for err = ErrLost; errors.Is(err, ErrLost); {
		if via := m.Choose(addr, len(body)); via != "" {
			answer, err = m.Call(via, addr, 4*time.Second, nil, []byte(body))
		} else {
			answer, err = m.endpoint.Call(addr, rpc.KindWrite, 4*time.Second, []byte(body))
		}
	}
	return answer, err
}

// beat has some routers call some stores on the next beat. It checks the answers, and returns the longest wait for each store.
func (c *crowd) beat(routers, stores []*member) []time.Duration {
	waits, open, done := make([]time.Duration, len(stores)), len(routers)*len(stores), c.NewSignal()
	c.Sleep(routers[0].endpoint.Beat().Until(time.Millisecond))
	began := c.Elapsed()
	for _, router := range routers {
		router.endpoint.Beat().Strike()
		for i, store := range stores {
			router.process.Go(func() {
				body := fmt.Sprint(c.Random.Uint64())
				answer, err := router.write(slices.Index(c.stores, store), body)
				if rpc.CodeOf(err) != rpc.CodeOf(store.refusal) || err == nil && string(answer) != router.self+body {
					c.t.Errorf("%s got %q from %s: %v", router.self, answer, store.self, err)
				}
				waits[i] = max(waits[i], c.Elapsed()-began)
				if open--; open == 0 {
					done.Notify()
				}
			})
		}
	}
	done.Wait(sched.Forever)
	return waits
}

// expect runs a beat, in which no call may take longer than a time.
func (c *crowd) expect(what string, routers []*member, within time.Duration) {
	if longest := slices.Max(c.beat(routers, c.stores)); longest > within {
		c.t.Errorf("%s: a call took %v", what, longest)
	}
}

func messagesOf(members []*member) (most int64) {
	for _, m := range members {
		stats := m.endpoint.Stats()
		most = max(most, stats.MessagesSent+stats.MessagesReceived)
	}
	return most
}

func TestTeamsShareTheirMessages(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		const beats = 20
		stores, routers := messagesOf(c.stores), messagesOf(c.routers)
		for range beats {
			c.expect("in calm", c.routers, usualWait)
		}
		// With no relays each would have 32 in a beat.
		if stores, routers = (messagesOf(c.stores)-stores)/beats, (messagesOf(c.routers)-routers)/beats; stores > 9 || routers > 21 {
			t.Errorf("a store has %d messages in a beat, and a router %d", stores, routers)
		}
	})
}

// Only every fourth store leads, and each of those leads four groups.
func TestEachLeaderHasOneRelayInATeamAndEachRelayAsManyLeaders(t *testing.T) {
	view := viewOf(16, 16, func(int) string { return "" })
	for i := range 16 {
		view.Groups = append(view.Groups, cluster.Group{ID: timeline.GroupID(i + 1), Leader: fmt.Sprintf("s%02d", i/4*4)})
	}
	var r roster
	r.update(view, "r00")
	pairs, relays := map[[2]string]bool{}, map[string]bool{}
	for _, group := range view.Groups {
		relay := slices.Collect(r.relaysOf(group.Leader))[0]
		pairs[[2]string{relay, group.Leader}], relays[relay] = true, true
	}
	if len(pairs) != 4 || len(relays) != 4 {
		t.Errorf("the relays and their leaders are %v", pairs)
	}
}

func TestARefusalReachesOnlyItsOwnCall(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		c.stores[1].refusal, c.stores[5].refusal = rpc.Errorf(rpc.Overloaded, "full"), &rpc.Error{Code: rpc.NotLeader, Detail: "s07"}
		c.expect("beside refusals", c.routers, usualWait)
		c.routers[0].endpoint.Beat().Strike()
		if _, err := c.routers[0].write(5, ""); rpc.LeaderOf(err) != "s07" {
			t.Errorf("a redirect arrives as %v", err)
		}
	})
}

func TestASlowStoreGetsNoCallTwiceAndHoldsUpNoOther(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		slow := c.stores[2]
		slow.delay, slow.served = 3*time.Second, 0
		if waits := slices.Delete(c.beat(c.routers, c.stores), 2, 3); slices.Max(waits) > usualWait+15*time.Millisecond {
			t.Errorf("a call to another store took %v", slices.Max(waits))
		}
		if slow.served != len(c.routers) {
			t.Errorf("the slow store has served %d calls", slow.served)
		}
	})
}

func TestALostRelayCostsOneShortWait(t *testing.T) {
	for name, fail := range map[string]func(*crowd){
		"killed":          func(c *crowd) { c.routers[15].process.Kill() },
		"paused":          func(c *crowd) { c.routers[15].process.Pause() },
		"its answers cut": func(c *crowd) { c.Cut("r15", "r03") },
	} {
		inCrowd(t, func(c *crowd) {
			others := c.routers[:15]
			fail(c)
			c.expect(name, others, relayLostWait)
			before := messagesOf(c.stores)
			const beats = 250
			for range beats {
				c.expect(name+", later", others, usualWait)
			}
			if messages := (messagesOf(c.stores) - before) / beats; messages > 10 {
				t.Errorf("%s: a store has %d messages in a beat", name, messages)
			}
			c.routers[15].process.Resume()
		})
	}
}

func TestARelayIsUsedAgainOnceItIsHeard(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		caller, relay := c.routers[3], c.routers[15]
		relay.process.Pause()
		c.beat(c.routers[3:4], c.stores)
		c.Sleep(2 * time.Second)
		served := c.stores[3].served
		relay.process.Resume()
		c.Sleep(5 * time.Second)
		if c.stores[3].served != served {
			t.Error("the relay has passed on a call from before its pause")
		}
		caller.endpoint.Beat().Strike()
		if via := caller.Choose("s03", 0); via != relay.self {
			t.Errorf("the call goes by %q", via)
		}
	})
}

func TestARobbedRouterRelaysForNobodyUntilItIsWell(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		team := []*member{c.routers[3], c.routers[7], c.routers[11], c.routers[15]}
		relaying := func() (count int) {
			for range 40 {
				c.expect("as the relays change", team[2:], usualWait) // The first two send nothing of their own.
			}
			for _, m := range team {
				m.passed.Store(0)
			}
			c.expect("afterwards", team[2:], usualWait)
			return len(slices.DeleteFunc(slices.Clone(team), func(m *member) bool { return m.Passed() == 0 }))
		}
		for i, want := range []int{3, 2, 2, 2} {
			if team[i].SetRobbed(true); relaying() != want || team[0].Passed() > 0 {
				t.Errorf("with %d robbed, %d relay", i+1, relaying())
			}
		}
		for _, m := range team {
			m.SetRobbed(false)
		}
		if got := relaying(); got != len(team) {
			t.Errorf("afterwards %d relay", got)
		}
	})
}

func TestARouterThatIsLeftOutKnowsThatItsTeamIsBusy(t *testing.T) {
	for name, strike := range map[string]func(*crowd, *member){
		"robbed": func(_ *crowd, m *member) { m.SetRobbed(true) },
		"paused": func(c *crowd, m *member) {
			m.process.Pause()
			c.beat(c.routers[:15], c.stores)
			m.process.Resume()
		},
	} {
		inCrowd(t, func(c *crowd) {
			left := c.routers[15]
			strike(c, left)
			for beat := range 100 {
				if c.beat(c.routers[:15], c.stores); !left.TeamIsBusy() {
					t.Errorf("%s: in beat %d it takes its team for idle", name, beat)
					return
				}
			}
		})
	}
}

func TestARelayThatIsCutOffFromAStoreCostsOneWait(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		others := c.routers[:15]
		c.Cut("r15", "s03")
		c.expect("at the cut", others, wayLostWait)
		for range 300 {
			c.expect("later", others, 2*usualWait)
		}
	})
}

func TestARouterThatWasHeldUpKeepsItsRelays(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		caller := c.routers[0]
		c.stores[1].served = 0
		c.Go(func() {
			c.Sleep(caller.endpoint.Beat().Until(time.Millisecond) + 5*time.Millisecond)
			caller.process.Pause()
			c.Sleep(400 * time.Millisecond)
			caller.process.Resume()
		})
		if c.beat(c.routers[:1], c.stores); c.stores[1].served != 1 || caller.links["r04"].outUntil != 0 {
			t.Errorf("a store has served %d calls, and the relay is out until %v", c.stores[1].served, caller.links["r04"].outUntil)
		}
	})
}

func TestTeamsAreDisjointAgreedOnAndWithinAZone(t *testing.T) {
	view := viewOf(60, 25, func(router int) string { return fmt.Sprint(router % 3) })
	for _, router := range view.Routers() {
		team := teamOf(router.Addr, view.Routers(), 25)
		if len(team) != 5 || !slices.Contains(team, router.Addr) {
			t.Fatalf("%s has the team %v", router.Addr, team)
		}
		for _, mate := range team {
			if !slices.Equal(teamOf(mate, view.Routers(), 25), team) || view.Node(mate).Zone != router.Zone {
				t.Fatalf("%s and %s differ on their team or their zone", router.Addr, mate)
			}
		}
	}
}

func TestRelaysAreUsedOnlyWhereTheyPayAndAreUnderstood(t *testing.T) {
	for _, c := range []struct {
		routers, groups int
		format          cluster.Format
		want            bool
	}{{9, 15, 5, false}, {60, 6, 5, true}, {6, 150, 5, true}, {1, 150, 5, false}, {60, 30, 4, false}} {
		view := viewOf(c.routers, c.groups, func(int) string { return "" })
		view.Format = c.format
		var r roster
		if r.update(view, "r00"); len(r.team) > 0 != c.want {
			t.Errorf("%+v: the team is %v", c, r.team)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(item{leg: fromStore, id: 7, other: "r00", code: rpc.Overloaded, body: [][]byte{{1}, {2}}}.appendTo(headOf(wantsReceipt)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		said, items, err := readFrame(frame)
		if err != nil {
			return
		}
		again := headOf(said)
		for _, it := range items {
			again = it.appendTo(again)
		}
		if wants, read, err := readFrame(again); err != nil || wants != said || fmt.Sprint(read) != fmt.Sprint(items) {
			t.Errorf("%v comes back as %v: %v", items, read, err)
		}
	})
}
