package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// nodesOf reads names such as s1a: the first letter of a role, a number and perhaps a zone. A ! marks a node that is down, and leaving its group.
func nodesOf(names string) (nodes []cluster.Node) {
	roles := map[byte]cluster.Role{'s': cluster.Store, 'r': cluster.Router, 'c': cluster.Control}
	for _, word := range strings.Fields(names) {
		name, down := strings.CutSuffix(word, "!")
		id := cluster.Identity{Name: name, Roles: []cluster.Role{roles[name[0]]}, Zone: strings.TrimLeft(name[1:], "0123456789")}
		nodes = append(nodes, cluster.Node{Identity: id, Down: down})
	}
	return nodes
}

func groupOf(members ...string) (g cluster.Group) {
	for _, name := range members {
		name, down := strings.CutSuffix(name, "!")
		g.Members = append(g.Members, cluster.Member{Node: name, Leaving: down})
	}
	return g
}

// settleWitnesses makes changes until there are none, and returns how many rounds had some.
func settleWitnesses(view *cluster.View, failing string) (rounds int) {
	for ; ; rounds++ {
		changes := Witnesses(view, Able{Failing: func(node string) bool { return node == failing }})
		if len(changes) == 0 || rounds > len(view.Groups) {
			return rounds
		}
		for _, c := range changes {
			view.Groups[c.Group].Witnesses = c.Witnesses
		}
	}
}

func TestWhichNodesAreAGroupsWitnesses(t *testing.T) {
	for name, c := range map[string]struct{ members, others, before, failing, want string }{
		"three bare nodes":         {members: "s1 s2 s3"},
		"two replicas":             {members: "s1 s2", others: "s3 s4 s5", before: "s3 s4 s5"},
		"a router counts":          {members: "s1 s2 s3", others: "r1", want: "r1"},
		"control comes last":       {members: "s1 s2 s3", others: "c1 c2 r1 r2 s4", want: "r1 r2 s4"},
		"control fills up":         {members: "s1 s2 s3", others: "c1 c2 c3 r1", before: "c2 c3 r1", want: "c2 r1"},
		"control alone":            {members: "s1 s2 s3", others: "c1 c2 c3", want: "c1 c2 c3"},
		"one in each zone":         {members: "s1a s2b s3c", others: "r1c s4a s5a s6b s7b", before: "s4a s5a s6b", want: "r1c s4a s6b"},
		"none twice in a zone":     {members: "s1a s2b s3c", others: "r1a r2a r3b", before: "r1a r2a r3b", want: "r1a r3b"},
		"all in a member's zone":   {members: "s1a s2b s3c", others: "r1a r2a", before: "r1a r2a", want: "r1a s2b s3c"},
		"one in a zone of its own": {members: "s1a s2b s3c", others: "r1d", want: "r1d"},
		"a good list stays":        {members: "s1 s2 s3", others: "s4 s5 s6 s7", before: "s5 s6 s7", want: "s5 s6 s7"},
		"one is down":              {members: "s1 s2 s3", others: "s4 s5! s6 s7", before: "s5 s6 s7", want: "s4 s6 s7"},
		"one's disk fails":         {members: "s1 s2 s3", others: "s4 s5 s6 s7", before: "s5 s6 s7", failing: "s6", want: "s4 s5 s7"},
		"the only one is down":     {members: "s1 s2 s3", others: "r1!", before: "r1"},
		"one has become member":    {members: "s1 s2 s4", others: "s3 s5 s6", before: "s4 s5 s6", want: "s3 s5 s6"},
		"it replaces a member":     {members: "s1! s2 s3 s4", before: "s4", want: "s4"},
		"five witness their own":   {members: "s1 s2 s3 s4 s5", others: "r1", want: "r1 s1 s2 s3 s4 s5"},
	} {
		g := groupOf(strings.Fields(c.members)...)
		g.Witnesses = strings.Fields(c.before)
		view := &cluster.View{Nodes: nodesOf(c.members + " " + c.others), Groups: []cluster.Group{g}}
		rounds := settleWitnesses(view, c.failing)
		if got := strings.Join(view.Groups[0].Witnesses, " "); got != c.want || rounds > 1 {
			t.Errorf("%s: got %q after %d changes, want %q", name, got, rounds, c.want)
		}
	}
}

func TestEachZoneGetsAWitnessEvenIfTwoOfThemShareAGroup(t *testing.T) {
	view := &cluster.View{
		Nodes:  nodesOf("s1a s2b s3c s4a s5b s6c"),
		Groups: []cluster.Group{groupOf("s1a", "s2b", "s3c"), groupOf("s1a", "s5b", "s6c")},
	}
	view.Groups[1].ID = 1
	if settleWitnesses(view, ""); len(view.Groups[0].Witnesses) != 3 {
		t.Errorf("the witnesses are %v", view.Groups[0].Witnesses)
	}
}

func TestWitnessesAreSpreadAndALostZoneIsReplaced(t *testing.T) {
	const stores = 300
	var names []string
	for i := range stores {
		names = append(names, fmt.Sprintf("s%03d%c", i, 'a'+i%3))
	}
	view := &cluster.View{Nodes: nodesOf(strings.Join(names, " "))}
	for i := range stores {
		g := groupOf(names[i], names[(i+1)%stores], names[(i+2)%stores])
		g.ID = timeline.GroupID(i)
		view.Groups = append(view.Groups, g)
	}
	for _, lost := range []string{"", "b"} {
		for i := range view.Nodes {
			view.Nodes[i].Down = view.Nodes[i].Zone == lost
		}
		settleWitnesses(view, "")
		duties := map[string]int{}
		for _, g := range view.Groups {
			for _, name := range g.Witnesses {
				if duties[name]++; duties[name] > 6 || view.Node(name).Down || isMember(&g, name) {
					t.Fatalf("without zone %q, %s is a witness of group %d, and of %d in all", lost, name, g.ID, duties[name])
				}
			}
			if len(slices.Compact(g.Witnesses)) != 3 {
				t.Fatalf("group %d has the witnesses %v", g.ID, g.Witnesses)
			}
		}
	}
}

// witnessRig plays control's chore on a cluster of 300 stores in three zones.
type witnessRig struct {
	*world
	now time.Duration
}

func newWitnessRig(t *testing.T) *witnessRig {
	r := &witnessRig{world: newWorld(t, 1, 300, "a", "b", "c").form(1)}
	settleWitnesses(r.view, "")
	return r
}

// play takes just some nodes down, and lets a time pass or the lists settle. It returns how long that took, and how many changed.
func (r *witnessRig) play(limit time.Duration, down func(*cluster.Node) bool) (took time.Duration, changed int) {
	for i := range r.view.Nodes {
		r.view.Nodes[i].Down = down(&r.view.Nodes[i])
	}
	began, none := r.now, Able{Failing: func(string) bool { return false }}
	for ; len(Witnesses(r.view, none)) > 0 && r.now < began+limit; r.now += 500 * time.Millisecond {
		for _, c := range r.WitnessesDue(r.view, none, r.now) {
			r.view.Groups[c.Group].Witnesses, changed = c.Witnesses, changed+1
		}
	}
	return r.now - began, changed
}

func inZoneB(n *cluster.Node) bool { return n.Zone == "b" }
func noNode(*cluster.Node) bool    { return false }

func TestAFewDeadWitnessesAreReplacedAtOnce(t *testing.T) {
	if took, changed := newWitnessRig(t).play(time.Minute, func(n *cluster.Node) bool { return n.Name < storeName(5) }); took > time.Second || changed == 0 {
		t.Errorf("%d lists took %v to settle", changed, took)
	}
}

func TestABriefOutageOfAZoneChangesNoListThatKeepsAQuorum(t *testing.T) {
	r := newWitnessRig(t)
	if _, changed := r.play(RepairDelay(&r.view.Settings)-time.Second, inZoneB); changed > 0 {
		t.Errorf("%d lists changed", changed)
	}
	g := &r.view.Groups[1]
	second := g.Witnesses[slices.IndexFunc(g.Witnesses, func(name string) bool { return !r.view.Node(name).Down })]
	r.play(500*time.Millisecond, func(n *cluster.Node) bool { return inZoneB(n) || n.Name == second })
	if slices.ContainsFunc(g.Witnesses, func(name string) bool { return r.view.Node(name).Down }) {
		t.Errorf("a group that lost a second witness still has %v", g.Witnesses)
	}
}

func TestAfterALongOutageOfAZoneListsChangeSlowly(t *testing.T) {
	r := newWitnessRig(t)
	lost, _ := r.play(5*time.Minute, inZoneB)
	back, _ := r.play(5*time.Minute, noNode)
	if lost -= RepairDelay(&r.view.Settings); lost < 10*time.Second || lost > 25*time.Second || back < 15*time.Second || back > 25*time.Second {
		t.Errorf("the lists took %v to settle after the repair delay, and %v after the zone's return", lost, back)
	}
}
