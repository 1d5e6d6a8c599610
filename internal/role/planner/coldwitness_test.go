package planner

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const coldName = "cold store #1"

// laidOut returns a cluster of one group, whose members are dealt over some zones. The first few are no stores. Each other node is a store.
func laidOut(members, keyless, zones int, otherZones string) *cluster.View {
	view := &cluster.View{Format: cluster.NewestFormat, Groups: make([]cluster.Group, 1)}
	view.Settings.ColdURL = "http://cold/wattshed"
	for i := range members {
		name := fmt.Sprintf("%c%d%s", "sc"[oneIf(i < keyless)], i, "abcde"[i%max(zones, 1):][:min(zones, 1)])
		view.Nodes, view.Groups[0].Members = append(view.Nodes, nodesOf(name)...), append(view.Groups[0].Members, cluster.Member{Node: name})
	}
	for i, zone := range otherZones {
		view.Nodes = append(view.Nodes, nodesOf(fmt.Sprintf("s9%d%s", i, string(zone)[:min(zones, 1)]))...)
	}
	return view
}

func witnessesGiven(view *cluster.View, missing ...string) []string {
	able := Able{Failing: func(string) bool { return false }, Cold: coldName, MissesCold: func(node string) bool { return slices.Contains(missing, node) }}
	for _, c := range Witnesses(view, able) {
		view.Groups[c.Group].Witnesses = c.Witnesses
	}
	return view.Groups[0].Witnesses
}

// bearableLosses returns each minority of a group's members, and each zone that has no more of them.
func bearableLosses(view *cluster.View) (losses [][]string) {
	g, byZone := &view.Groups[0], map[string][]string{}
	for chosen := range uint(1) << len(g.Members) {
		var lost []string
		for i, m := range g.Members {
			if chosen>>i&1 == 1 {
				lost = append(lost, m.Node)
			}
		}
		if chosen != 0 && 2*bits.OnesCount(chosen) < len(g.Members) {
			losses = append(losses, lost)
		}
	}
	for _, n := range view.Nodes {
		byZone[n.Zone] = append(byZone[n.Zone], n.Name)
	}
	for _, lost := range byZone {
		if hit := len(slices.DeleteFunc(slices.Clone(lost), func(name string) bool { return !isMember(g, name) })); hit > 0 && 2*hit < len(g.Members) {
			losses = append(losses, lost)
		}
	}
	return losses
}

// answering returns how many on a list answer a node after a loss, without that node itself.
func answering(view *cluster.View, list, lost, missing []string, asker string) (count int) {
	reached := slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool {
		asked := isMember(&view.Groups[0], n.Name) || slices.Contains(list, n.Name)
		return asked && n.Has(cluster.Store) && !slices.Contains(lost, n.Name) && !slices.Contains(missing, n.Name)
	})
	for _, name := range list {
		count += oneIf(name != asker && !slices.Contains(lost, name) && (name != coldName || reached))
	}
	return count
}

func requireProofs(t *testing.T, view *cluster.View, missing ...string) {
	list := witnessesGiven(view, missing...)
	for _, lost := range bearableLosses(view) {
		for _, m := range view.Groups[0].Members {
			if !slices.Contains(lost, m.Node) && 2*answering(view, list, lost, missing, m.Node) <= len(list) {
				t.Errorf("of %v with the witnesses %v, %s has no proof without %v", view.Groups[0].Members, list, m.Node, lost)
				return
			}
		}
	}
}

func TestEveryLayoutHasAProofAfterAPowerCutThatLeavesAMajority(t *testing.T) {
	for members := 3; members <= 7; members++ {
		for zones := range 6 {
			for _, others := range []string{"", "a", "c", "x", "aa", "ab", "bc", "ax", "xy", "aab", "bcc", "abc", "aaaa"} {
				requireProofs(t, laidOut(members, 0, zones, others))
				if zones == 0 || zones >= 3 {
					view := laidOut(members, 0, zones, others)
					requireProofs(t, view, view.Nodes[1].Name)
					requireProofs(t, laidOut(members, 1, zones, others))
				}
			}
		}
	}
	requireProofs(t, laidOut(3, 2, 3, "ab"))
}

func TestAGroupThatCouldLoseItsEveryWayToTheColdStoreDoesWithoutIt(t *testing.T) {
	for members, missing := range map[int][]string{3: {"s0a", "s1b"}, 5: {"s0a", "s1b", "s2c"}, 4: {"s0a", "s1b", "s3a"}} {
		if list := witnessesGiven(laidOut(members, 0, 3, ""), missing...); slices.Contains(list, coldName) {
			t.Errorf("%d members have %v", members, list)
		}
	}
}

func TestAGroupOfOverThreeNeedsNoColdStoreForTheLossOfOneMember(t *testing.T) {
	for members := 4; members <= 7; members++ {
		view := laidOut(members, 0, 0, "")
		if list := witnessesGiven(view); 2*answering(view, list, []string{"s0", coldName}, nil, coldName) < len(list) {
			t.Errorf("%d members have %v", members, list)
		}
	}
}

// Only five or seven members whose every other node lies in a zone with a whole minority must lean on it.
func TestAGroupOfOverThreeOutlivesAZoneAndTheColdStoreWhereAnyListWould(t *testing.T) {
	for members, layouts := range map[int][]string{4: {"", "a", "bc"}, 5: {"c", "x", "ac", "bx"}, 6: {"", "a", "ab"}, 7: {"b", "ac"}} {
		for _, others := range layouts {
			view := laidOut(members, 0, 3, others)
			list := witnessesGiven(view)
			for _, lost := range bearableLosses(view) {
				if 2*answering(view, list, append(lost, coldName), nil, "") < len(list) {
					t.Errorf("%d members with the witnesses %v store no record without %v and the cold store", members, list, lost)
				}
			}
		}
	}
}
