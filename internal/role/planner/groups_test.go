package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// census describes the placement of the members that are to stay.
type census struct {
	groups, leads map[string]int
	peers         map[string]map[string]bool
	sharedZones   int // groups with two members in one zone
}

func (w *world) census() census {
	w.Helper()
	c := census{groups: map[string]int{}, leads: map[string]int{}, peers: map[string]map[string]bool{}}
	for _, g := range dataGroups(w.view) {
		nodes, zones := map[string]bool{}, map[string]bool{}
		for _, m := range g.Staying() {
			nodes[m.Node], zones[w.view.Node(m.Node).Zone] = true, true
		}
		if len(nodes) != w.view.Settings.Replicas || len(g.Staying()) != len(nodes) || !nodes[g.Leader] {
			w.Fatalf("group %+v", g)
		}
		c.leads[g.Leader]++
		c.sharedZones += oneIf(len(zones) < len(nodes))
		for node := range nodes {
			if c.groups[node]++; c.peers[node] == nil {
				c.peers[node] = map[string]bool{}
			}
			for peer := range nodes {
				c.peers[node][peer] = true
			}
		}
	}
	return c
}

// spread returns the least and the most that a store which holds replicas has.
func (c census) spread(count func(node string) int) (least, most int) {
	least = 1 << 30
	for node := range c.groups {
		least, most = min(least, count(node)), max(most, count(node))
	}
	return least, most
}

func (w *world) settle() {
	w.Helper()
	w.until(10*time.Minute, "the groups settle", func() bool {
		changes := len(w.changes)
		w.run(gatherFor + copyTime)
		return len(w.changes) == changes
	})
}

func TestPlacementDoesNotGrowWithTheCluster(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c"}, {"a", "b", "c", "d"}} {
		for _, stores := range []int{3, 4, 5, 6, 7, 12, 50, 200, 1000} {
			w := newWorld(t, 1, stores, zones...).form(1)
			made := len(w.changes)
			if w.run(3 * time.Second); len(w.changes) != made || made < max(minGroups, stores) || made > max(2*minGroups, stores+3) {
				t.Fatalf("%d stores in %v: %d groups, then %d changes", stores, zones, made, len(w.changes)-made)
			}
			c := w.census()
			_, groups := c.spread(func(n string) int { return c.groups[n] })
			_, peers := c.spread(func(n string) int { return len(c.peers[n]) - 1 })
			least, most := c.spread(func(n string) int { return c.leads[n] })
			if len(c.groups) != stores || stores > 7 && groups > 4 || peers > 6 || most > least+1 || zones != nil && c.sharedZones > 0 {
				t.Errorf("%d stores in %v: up to %d groups and %d peers, %d to %d leaders, %d groups share a zone",
					stores, zones, groups, peers, least, most, c.sharedZones)
			}
		}
	}
}

func TestStoresHaveEquallyManySpares(t *testing.T) {
	for _, stores := range []int{3, 6, 9, 33, 126} {
		for _, zones := range [][]string{nil, {"a", "b", "c"}} {
			w := newWorld(t, 1, stores, zones...).form(1)
			c, spares := w.census(), map[string]int{}
			for _, g := range dataGroups(w.view) {
				for _, m := range g.Members {
					spares[m.Node] += oneIf(g.Spare(m.Node))
				}
			}
			if least, most := c.spread(func(node string) int { return spares[node] }); least != most {
				t.Errorf("%d stores in the zones %v have %d to %d spares", stores, zones, least, most)
			}
		}
	}
}

func TestEveryNumberOfReplicas(t *testing.T) {
	for replicas := 1; replicas <= 7; replicas++ {
		for _, stores := range []int{replicas, replicas + 1, 20} {
			w := newWorld(t, 1, stores)
			w.view.Settings.Replicas = replicas
			if c := w.form(1).census(); len(c.groups) != stores {
				t.Fatalf("%d replicas on %d stores: %v", replicas, stores, c.groups)
			}
		}
	}
	if w := newWorld(t, 1, 2); len(w.Groups(w.view, 0)) > 0 {
		t.Fatal("three replicas were placed on two stores")
	}
}

func TestAWipedStoreIsRebuiltInPlaceAtAPace(t *testing.T) {
	w := newWorld(t, 1, 3).form(1)
	w.view.Node("s0001").Disk++
	changes := w.Groups(w.view, w.clock)
	if len(changes) != maxCopies || !slices.Equal(changes[0].Add, []string{"s0001"}) || len(changes[0].Remove) != 1 {
		t.Fatalf("%+v", changes)
	}
	w.settle()
	for _, g := range dataGroups(w.view) {
		if !whole(w.view, &g) {
			t.Fatalf("%+v", g)
		}
	}
}

func TestAStoreThatStaysAwayIsReplaced(t *testing.T) {
	w := newWorld(t, 1, 9, "a", "b", "c").form(1)
	made := len(w.changes)
	w.view.Node("s0004").Down = true
	if w.run(59 * time.Second); len(w.changes) > made {
		t.Fatalf("too soon: %+v", w.changes[made:])
	}
	w.settle()
	if c := w.census(); c.groups["s0004"] > 0 || c.sharedZones > 0 {
		t.Fatalf("%+v", c)
	}
	w.view.Node("s0004").Down = false
	if w.settle(); w.census().groups["s0004"] < 3 {
		t.Fatal("the store got no groups when it came back")
	}
}

func TestRepairWaits(t *testing.T) {
	for name, c := range map[string]struct {
		stores int
		down   []int
		wait   time.Duration
	}{
		"with no spare store":    {3, []int{0}, time.Hour},
		"while a zone is absent": {12, []int{0, 3, 6, 9}, 9 * time.Minute},
	} {
		w := newWorld(t, 1, c.stores, "a", "b", "c").form(1)
		made := len(w.changes)
		for _, i := range c.down {
			w.view.Node(storeName(i)).Down = true
		}
		w.planGroups()
		w.clock += c.wait
		if w.planGroups(); slices.ContainsFunc(w.changes[made:], func(c GroupChange) bool { return len(c.Add) > 0 }) {
			t.Errorf("%s: %+v", name, w.changes[made:])
		}
	}
}

func TestAGroupWithNoMajorityIsLeftAlone(t *testing.T) {
	w := newWorld(t, 1, 6).form(1)
	made := len(w.changes)
	w.view.Node("s0000").Down = true
	w.view.Node("s0001").Disk++
	w.run(5 * time.Minute)
	if slices.ContainsFunc(w.changes[made:], func(c GroupChange) bool { return len(c.Add) > 0 }) {
		t.Fatalf("%+v", w.changes[made:])
	}
}

func TestAReplacementThatDiesIsReplacedToo(t *testing.T) {
	w := newWorld(t, 1, 5).form(1)
	w.view.Node("s0000").Disk++
	w.planGroups()
	w.view.Node("s0000").Disk++
	w.settle()
	for _, g := range dataGroups(w.view) {
		if !whole(w.view, &g) {
			t.Fatalf("%+v", g)
		}
	}
}

func TestAZoneThatComesBackBitByBitIsNotRebuilt(t *testing.T) {
	w := newWorld(t, 1, 20, "a", "b", "c", "d", "e").form(1)
	w.settle()
	before := len(w.changes)
	zone := []string{"s0000", "s0005", "s0010", "s0015"}
	for _, name := range zone {
		w.view.Node(name).Down = true
	}
	w.run(3 * time.Minute)
	for _, name := range zone {
		w.view.Node(name).Down = false
		w.run(5 * time.Second)
	}
	for _, change := range w.changes[before:] {
		if len(change.Add) > 0 {
			t.Fatalf("%+v", change)
		}
	}
}

func TestReplicasMoveIntoANewZone(t *testing.T) {
	w := newWorld(t, 1, 6, "a", "b").form(1)
	for i := range 3 {
		w.addNode(storeName(6+i), "c", cluster.Store)
	}
	if w.settle(); w.census().sharedZones > 0 {
		t.Fatalf("%+v", w.view.Groups)
	}
}

func TestARetiringStoreWaitsForABusyStoreOfItsZone(t *testing.T) {
	w := newWorld(t, 1, 6, "a", "b", "c").form(1)
	w.settle()
	w.usage["s0004"] = cluster.Usage{CPU: 0.8}
	w.run(30 * time.Second)
	w.view.Node("s0001").Retiring = true
	w.run(30 * time.Second)
	if shared := w.census().sharedZones; shared > 0 {
		t.Errorf("%d groups have two replicas in one zone", shared)
	}
	w.usage["s0004"] = cluster.Usage{CPU: 0.1}
	w.until(time.Minute, "it is retired", func() bool { return w.census().groups["s0001"] == 0 })
}

func TestChurnLeavesFewGroups(t *testing.T) {
	const stores = 6
	w := newWorld(t, 1, stores).form(1)
	for i := range 4 * stores {
		w.addNode(storeName(stores+i), "", cluster.Store)
		w.settle()
		w.view.Node(storeName(i)).Retiring = true
		w.settle()
		c := w.census()
		least, most := c.spread(func(n string) int { return c.leads[n] })
		if len(c.groups) != stores || len(w.view.Groups)-1 > maxGroupsPerStore*(stores+1) || most > least+1 {
			t.Fatalf("after %d swaps: %d groups, %+v", i+1, len(w.view.Groups)-1, c)
		}
	}
}

func TestTheControlGroupFollowsTheRole(t *testing.T) {
	w := newWorld(t, 1, 3)
	for i := range 3 {
		name := fmt.Sprint("c", i)
		w.addNode(name, "", cluster.Control)
		w.view.Groups[0].Members = append(w.view.Groups[0].Members, cluster.Member{Replica: uint64(i + 1), Node: name, Disk: w.view.Node(name).Disk})
	}
	w.form(1)
	expect := func(want ...string) {
		t.Helper()
		w.settle()
		var names []string
		for _, m := range w.view.Groups[0].Members {
			if w.view.Intact(m) {
				names = append(names, m.Node)
			}
		}
		if slices.Sort(names); !slices.Equal(names, want) || len(w.view.Groups[0].Members) != len(want) {
			t.Fatalf("members %+v, want %v", w.view.Groups[0].Members, want)
		}
	}
	w.view.Node("c1").Disk++
	expect("c0", "c1", "c2")
	w.view.Node("c2").Down, w.view.Node("c0").Retiring = true, true
	expect("c0", "c1", "c2") // without c0 there would be no majority
	w.addNode("c3", "", cluster.Control)
	expect("c1", "c2", "c3")
	// Control still runs, so these two cannot have been voters.
	w.view.Node("c2").Down = false
	w.view.Node("c2").Disk++
	w.view.Node("c3").Disk++
	expect("c1", "c2", "c3")
}

func TestAStoreThatIsLeavingAGroupIsNotPickedToJoinIt(t *testing.T) {
	w := newWorld(t, 1, 5).form(1)
	g := &w.view.Groups[1]
	spare := storeName(slices.IndexFunc(w.view.Nodes, func(n cluster.Node) bool { return g.On(n.Disk) == nil }))
	leaver := g.Members[0].Node
	g.Members[0].Leaving = true
	g.Members = append(g.Members, cluster.Member{Replica: 1, Node: spare, Disk: w.view.Node(spare).Disk})
	w.view.Node(spare).Down, w.view.Node(spare).Retiring = true, true
	changes := w.Groups(w.view, 0)
	if c := changes[0]; c.Group != 1 || len(c.Add) != 1 || c.Add[0] == leaver {
		t.Fatalf("%+v", changes)
	}
}

func TestARecoveredGroupIsFilled(t *testing.T) {
	w := newWorld(t, 1, 6, "a", "b", "c").form(1)
	w.view.Groups[2].Members = w.view.Groups[2].Members[:1]
	if w.planGroups(); w.census().sharedZones > 0 {
		t.Fatalf("%+v", w.view.Groups[2])
	}
}

func TestRecoveringEveryGroupFoundsNoOther(t *testing.T) {
	for _, stores := range []int{3, 6, 7, 9, 12} {
		for seed := range uint64(20) {
			w := newWorld(t, seed, stores).form(1)
			groups := len(w.view.Groups)
			for i := range dataGroups(w.view) {
				g := &w.view.Groups[i+1]
				survivor := g.Members[w.rng.IntN(len(g.Members))]
				g.Members, g.Leader = []cluster.Member{survivor}, survivor.Node
			}
			w.usage[storeName(1)] = cluster.Usage{CPU: float64(seed % 2)} // It is busy with starting.
			w.run(time.Second)
			w.usage[storeName(1)] = cluster.Usage{}
			if w.run(20 * time.Second); len(w.view.Groups) > groups {
				t.Fatalf("%d stores, seed %d: %d more groups", stores, seed, len(w.view.Groups)-groups)
			}
		}
	}
}

func TestAStoreThatIsBusyStartingWaitsForItsPlaceInARecoveredGroup(t *testing.T) {
	w := newWorld(t, 1, 3).form(1)
	groups := len(w.view.Groups)
	for i := range dataGroups(w.view) {
		g := &w.view.Groups[i+1]
		g.Members, g.Leader = []cluster.Member{*g.On(w.view.Node(storeName(0)).Disk)}, storeName(0)
	}
	w.usage[storeName(2)] = cluster.Usage{CPU: 1}
	w.run(5 * time.Second)
	w.usage[storeName(2)] = cluster.Usage{}
	w.run(10 * time.Second)
	if held := w.census().groups[storeName(2)]; len(w.view.Groups) > groups || held != groups-1 {
		t.Fatalf("%d more groups, and the store is in %d", len(w.view.Groups)-groups, held)
	}
}

func TestLostMembersAreReplacedOnlyIfALeaderOutlastsThem(t *testing.T) {
	for name, lose := range map[string]func(*cluster.Node){
		"wiped": func(n *cluster.Node) { n.Disk++ },
		"down":  func(n *cluster.Node) { n.Down = true },
	} {
		for ledFor, want := range map[time.Duration]bool{0: false, time.Second: false, time.Hour: true} {
			w := newWorld(t, 1, 12).form(1)
			made, g, lostAt := len(w.changes), w.view.Groups[1], w.clock
			for _, m := range g.Members {
				if m.Node != g.Leader {
					lose(w.view.Node(m.Node))
				}
			}
			for range 90 {
				if w.run(time.Second); w.clock-lostAt <= ledFor {
					w.Observe(w.clock, &cluster.Report{
						Identity: w.view.Node(g.Leader).Identity, Replicas: []cluster.ReplicaReport{{Group: g.ID, Leads: true, Term: 1}},
					})
				}
			}
			mended := func(c GroupChange) bool { return len(c.Add) > 0 && c.Group == g.ID }
			if slices.ContainsFunc(w.changes[made:], mended) != want {
				t.Errorf("%s, and led for %v: %+v", name, ledFor, w.changes[made:])
			}
		}
	}
}
