package control

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const second = int64(time.Second)

func TestAThresholdIsCheckedWhenItCommits(t *testing.T) {
	view := cluster.EmptyView()
	view.Cluster, view.Groups = "x", []cluster.Group{{}, {ID: 1, Live: true}, {ID: 2}}
	move := func(view *cluster.View, group timeline.GroupID, threshold int64) *cluster.Update {
		next := timeline.PartitionID(len(view.Timeline.Partitions()) + 1)
		scheme := timeline.Scheme{Effective: threshold, Begins: []timeline.Partition{{ID: next, Group: group}}}
		if next > 1 {
			scheme.Ends = []timeline.PartitionID{next - 1}
		}
		d := &draft{view.Since(view.Position()), view}
		if err := d.addScheme(scheme); err != nil {
			t.Fatal(err)
		}
		d.Clock.Horizon = 10 * second
		return d.Update
	}
	view, err := advance(view, move(view, 1, 0))
	if err != nil {
		t.Fatal(err)
	}
	drafted := move(view, 1, 10*second)
	moved, err := advance(view, drafted)
	if err != nil {
		t.Fatalf("a threshold at the horizon: %v", err)
	}
	later := view.Clock
	later.Horizon++
	if _, err := advance(view.WithClock(later), drafted); err == nil {
		t.Error("a threshold that the horizon had passed was committed")
	}
	if _, err := advance(moved, drafted); err == nil {
		t.Error("an update was committed twice")
	}
	if _, err := advance(view, move(view, 2, 10*second)); err == nil {
		t.Error("a scheme named a group that has committed nothing")
	}
}

func TestWhoMayVouchForANewMember(t *testing.T) {
	for name, c := range map[string]struct {
		old    cluster.Member
		pledge cluster.Pledge
		want   int64
	}{
		"a staying member":          {cluster.Member{}, cluster.Pledge{Disk: 1, Below: 70, Revision: 5}, 70},
		"one that came late itself": {cluster.Member{FencesFrom: 90}, cluster.Pledge{Disk: 1, Below: 70, Revision: 5}, 90},
		"the one that it replaces":  {cluster.Member{Leaving: true, Since: 5}, cluster.Pledge{Disk: 1, Below: 70, Revision: 5}, 70},
		"one that left before":      {cluster.Member{Leaving: true, Since: 4}, cluster.Pledge{Disk: 1, Below: 70, Revision: 5}, timeline.Open},
		"one that has not heard":    {cluster.Member{}, cluster.Pledge{Disk: 1, Below: 70, Revision: 4}, timeline.Open},
		"one on a new disk":         {cluster.Member{}, cluster.Pledge{Disk: 2, Below: 70, Revision: 5}, timeline.Open},
	} {
		c.old.Node, c.old.Disk = "a", 1
		g := cluster.Group{Members: []cluster.Member{c.old, {Node: "b", Disk: 3, Since: 5, FencesFrom: timeline.Open}}}
		waiting := vouch(&g, map[string]*cluster.Report{"a": {Pledge: c.pledge}}, func(cluster.Member) bool { return false })
		if got := g.Members[1].FencesFrom; got != c.want || waiting != (got == timeline.Open) {
			t.Errorf("%s: the new member may fence from %d", name, got)
		}
	}
}

func TestANewMemberNeedsTheWordOfTwoOlderOnes(t *testing.T) {
	for name, c := range map[string]struct {
		heard, gone string
		want        int64
	}{
		"one may be on an old disk": {"a", "", timeline.Open},
		"two":                       {"ac", "", 30},
		"all":                       {"abc", "", 20},
		"one of two that remain":    {"a", "c", timeline.Open},
		"the last that remains":     {"a", "bc", 10},
	} {
		g, reports := cluster.Group{}, map[string]*cluster.Report{}
		for i, node := range []string{"a", "b", "c"} {
			g.Members = append(g.Members, cluster.Member{Node: node, Disk: uint64(i + 1)})
			if strings.Contains(c.heard, node) {
				reports[node] = &cluster.Report{Pledge: cluster.Pledge{Disk: uint64(i + 1), Below: int64(10 * (i + 1)), Revision: 5}}
			}
		}
		g.Members = append(g.Members, cluster.Member{Node: "new", Since: 5, FencesFrom: timeline.Open})
		vouch(&g, reports, func(m cluster.Member) bool { return strings.Contains(c.gone, m.Node) })
		if got := g.Members[3].FencesFrom; got != c.want {
			t.Errorf("%s: the new member may fence from %d", name, got)
		}
	}
}

func TestAFenceNeedsOneStoreThatMayStandAloneOrTwo(t *testing.T) {
	for name, c := range map[string]struct {
		consents []consent
		want     int64
	}{
		"none":                {nil, never},
		"one alone":           {[]consent{{10, true}, {never, false}}, 10},
		"one that may not be": {[]consent{{10, false}, {never, false}}, never},
		"the lowest two":      {[]consent{{30, false}, {10, false}, {20, false}}, 20},
		"two below one alone": {[]consent{{30, true}, {10, false}, {10, false}}, 10},
	} {
		if got := fencedFrom(c.consents); got != c.want {
			t.Errorf("%s: the group is fenced from %d", name, got)
		}
	}
}

// A member has been kept after all, and waits for the pledge of a dead one. Only the store of its dropped successor can replace that.
func TestALeaverThatCanVouchForNobodyIsForgottenWhileAMemberWaits(t *testing.T) {
	g := cluster.Group{Members: []cluster.Member{
		{Node: "dead"}, {Node: "kept", Since: 5, FencesFrom: timeline.Open},
		{Node: "dropped", Leaving: true, Since: 5, FencesFrom: timeline.Open}, {Node: "voucher", Leaving: true, Since: 5},
	}}
	left := func(m cluster.Member) bool { return m.Leaving }
	if forgetLeavers(&g, left, vouch(&g, nil, left)); g.Has("dropped") || len(g.Members) != 3 {
		t.Errorf("the members are %+v", g.Members)
	}
}
