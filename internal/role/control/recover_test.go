package control

import (
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestOnlyAGroupWhoseVotersCannotElectIsRebuilt(t *testing.T) {
	replica := func(id, last uint64, voters ...uint64) cluster.ReplicaReport {
		return cluster.ReplicaReport{Replica: id, LastTerm: 2, LastIndex: last, Voters: voters}
	}
	for name, c := range map[string]struct {
		running []cluster.ReplicaReport
		lost    bool
	}{
		"none runs":                        {nil, true},
		"one of three":                     {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3)}, true},
		"two of three, and a newcomer":     {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3), replica(2, 9, 1, 2, 3), replica(4, 0)}, false},
		"one of three, and a learner":      {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3), replica(4, 8, 1, 2, 3)}, true},
		"one that missed its promotion":    {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 4), replica(4, 7, 1, 2, 3)}, false},
		"one that missed its own removal":  {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 4), replica(3, 7, 1, 2, 3)}, true},
		"one that still hears of a leader": {[]cluster.ReplicaReport{{Replica: 1, CaughtUp: true}}, false},
	} {
		if got := cannotElect(c.running); got != c.lost {
			t.Errorf("%s: lost is %v", name, got)
		}
	}
}

func TestARebuiltGroupKeepsAllOfItsRecordButItsMembers(t *testing.T) {
	old := cluster.Group{
		ID: 1, Revision: 2, Members: []cluster.Member{{Replica: 3}}, Founders: []uint64{3}, Leader: "s1", Live: true, Witnesses: []string{"s4"},
		Origin: &cluster.Origin{URL: "backup"}, RebuiltAt: 4, EmptyAt: 4, ClosedBelow: 1, RebuiltFrom: 5, Losses: []cluster.KnownLoss{{ID: 6}}, Closed: []uint64{7},
		Settled: []cluster.Settlement{{After: 8}}, LossChangedAt: 10, AcceptedAt: 10, Lenders: []cluster.Lender{{}}, Loans: 1, RebuiltBefore: []int64{3},
		FirstLabels: []byte("{}"), Unchecked: cluster.Unchecked{Margin: 1},
	}
	for field, value := range reflect.ValueOf(old).Fields() {
		if value.IsZero() {
			t.Errorf("decide whether a rebuilding keeps %s, and set it here", field.Name)
		}
	}
	want := old
	want.Members, want.Founders, want.Witnesses, want.RebuiltAt, want.RebuiltFrom = nil, nil, nil, 20, 15
	want.RebuiltBefore = []int64{3, 4}
	w := assessment{group: old, survivor: replicaData{cluster.AsideReport{Floor: 18, Final: 15}, "s1"}}
	if got := w.successor(20); !reflect.DeepEqual(got, want) {
		t.Errorf("the record is %+v, want %+v", got, want)
	}
	if w.group.Live = false; w.successor(20).EmptyAt != 20 {
		t.Error("a group that was not live is not marked as empty")
	}
}

// The lineage went with the disks, so an echo that comes later may be of any earlier loss.
func TestColdHistoryThatComesBackBoundsNoLaterEcho(t *testing.T) {
	loss := cluster.KnownLoss{ID: 1, Until: 100, GivenUp: []uint64{3}}
	g := cluster.Group{Losses: []cluster.KnownLoss{loss}}
	if narrowLoss(&g, cluster.Reclaimed{Loss: loss.ID, Below: 50}, &findings{}); g.Losses[0].From != 50 || g.RebuiltFrom != 0 {
		t.Errorf("the record is %+v", g)
	}
}

func TestTheStoreOfASilentMemberIsMarkedAsGivenUp(t *testing.T) {
	view := &cluster.View{Nodes: []cluster.Node{{Identity: cluster.Identity{Name: "s1", Disk: 7}}}}
	d := &draft{&cluster.Update{}, view}
	if (assessment{group: cluster.Group{Live: true}, absent: []cluster.Member{{Node: "s1", Disk: 7}}}).markGivenUp(d); len(d.Nodes) != 1 || d.Nodes[0].GivenUp != 7 {
		t.Errorf("the draft has %+v", d.Nodes)
	}
}

func TestOfTwoHistoriesTheLaterGoesOn(t *testing.T) {
	long := replicaData{AsideReport: cluster.AsideReport{LastTerm: 3, Leadership: 7, LastIndex: 900, Commit: 899, Floor: 100}}
	for name, c := range map[string]struct {
		short cluster.AsideReport
		wins  bool
	}{
		"a follower with a later checkpoint": {cluster.AsideReport{LastTerm: 3, Leadership: 7, LastIndex: 800, Floor: 110}, false},
		"a later history":                    {cluster.AsideReport{LastTerm: 4, Leadership: 8, LastIndex: 300, Floor: 500}, true},
		"the same, in a term that recurs":    {cluster.AsideReport{LastTerm: 3, Leadership: 8, LastIndex: 300, Floor: 500}, true},
		"an earlier history":                 {cluster.AsideReport{LastTerm: 4, Leadership: 8, LastIndex: 300, Floor: 50}, false},
	} {
		if short := (replicaData{AsideReport: c.short}); short.outranks(long) != c.wins || long.outranks(short) == c.wins {
			t.Errorf("%s: it should go on: %v", name, c.wins)
		}
	}
}

func TestAGroupThatIsBeingFoundedHasNotLostItsMajority(t *testing.T) {
	group, reports := cluster.Group{ID: 1}, map[string]*cluster.Report{}
	for i, node := range []string{"s1", "s2", "s3"} {
		group.Members = append(group.Members, cluster.Member{Node: node, Replica: uint64(i + 1), Disk: 7})
		reports[node] = &cluster.Report{Identity: cluster.Identity{Name: node, Disk: 7}}
	}
	if !assess(&cluster.View{}, group, reports).starting() {
		t.Error("its stores are up, and it counts as lost")
	}
	reports["s1"], reports["s2"].Disk = nil, 8
	if assess(&cluster.View{}, group, reports).starting() {
		t.Error("two of its disks are gone, and it counts as starting")
	}
}

func TestHalfwayThroughAnExchangeAnElectionNeedsMostOfBothSets(t *testing.T) {
	for _, c := range []struct {
		voters, outgoing, running []uint64
		lost                      bool
	}{
		{[]uint64{1, 2, 3, 5}, []uint64{1, 2, 3, 4}, []uint64{3, 4, 5}, true},
		{[]uint64{1, 2, 4}, []uint64{1, 2, 3}, []uint64{1, 4}, true},
		{[]uint64{1, 2, 4}, []uint64{1, 2, 3}, []uint64{1, 2}, false},
		{[]uint64{1, 2, 4}, []uint64{1, 2, 3}, []uint64{1, 3, 4}, false},
	} {
		sent := new(cluster.Report)
		for _, id := range c.running {
			sent.Replicas = append(sent.Replicas, cluster.ReplicaReport{Replica: id, LastIndex: 9, Voters: c.voters, Outgoing: c.outgoing})
		}
		report, err := cluster.DecodeReport(sent.Encode(cluster.NewestFormat))
		if err != nil || cannotElect(report.Replicas) != c.lost {
			t.Errorf("%+v was misjudged (%v)", c, err)
		}
	}
}

func TestABequestBringsAKnownLossBack(t *testing.T) {
	silent := cluster.Node{Identity: cluster.Identity{Name: "s1"}, Unheard: cluster.Moment{Revision: 5}}
	view := &cluster.View{Settings: cluster.DefaultSettings(), Nodes: []cluster.Node{silent}, Groups: []cluster.Group{{}, {ID: 1, Closed: []uint64{7}}}}
	for revision, want := range map[uint64][]cluster.KnownLoss{5: nil, 6: {{ID: 8}}} {
		d := &draft{&cluster.Update{}, view}
		d.hear(silent, []cluster.Bequest{{
			Moment: cluster.Moment{Revision: revision}, Settings: view.Settings, Losses: map[timeline.GroupID][]cluster.KnownLoss{1: {{ID: 7}, {ID: 8}}},
		}}, func(g *cluster.Group, loss cluster.KnownLoss) { g.Losses = append(g.Losses, loss) })
		var got []cluster.KnownLoss
		for _, g := range d.Groups {
			got = append(got, g.Losses...)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("a bequest of revision %d declares %v, want %v", revision, got, want)
		}
	}
}

func TestAGroupThatControlCannotHearMayStillTakePoints(t *testing.T) {
	view := &cluster.View{Groups: []cluster.Group{{}, {ID: 1, Members: []cluster.Member{{Node: "s1"}, {Node: "s2"}}}}}
	some, all := map[string]*cluster.Report{"s1": {}}, map[string]*cluster.Report{"s1": {}, "s2": {}}
	var v vacancies
	for i, step := range []struct {
		reports map[string]*cluster.Report
		bound   int64
	}{{some, 10}, {some, 20}, {all, 30}, {all, 30}} {
		if v = v.next(view, step.reports, vacancy{since: 1, horizon: int64(10 * (i + 1))}); v[1].horizon != step.bound {
			t.Errorf("after look %d its points end at %d, want %d", i, v[1].horizon, step.bound)
		}
	}
}
