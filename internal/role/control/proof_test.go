package control

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAGapClosesByItselfOnlyIfTheCopiesHoldEverythingBetweenThem(t *testing.T) {
	type copies = []cluster.AsideReport
	holed := func(reach, holeEnd uint64) cluster.AsideReport {
		return cluster.AsideReport{Leadership: 7, LastIndex: reach, HoleEnd: holeEnd, End: 50}
	}
	cut, forked := cluster.AsideReport{Leadership: 7, LastIndex: 30}, holed(30, 31)
	forked.Leadership = 8
	voter := cluster.ReplicaReport{Replica: 1, LastIndex: 50, Votes: true, Voters: []uint64{1, 3}, Learners: []uint64{2}}
	learner, stale := cluster.ReplicaReport{Replica: 2, LastIndex: 49}, voter
	stale.Learners = []uint64{9}
	promoting := cluster.ReplicaReport{Replica: 1, LastIndex: 50, Votes: true, Voters: []uint64{1, 2, 3}}
	learner1 := cluster.ReplicaReport{Replica: 1, LastIndex: 48}
	for name, c := range map[string]struct {
		running []cluster.ReplicaReport
		aside   copies
		closes  bool
	}{
		"holes at different entries":            {nil, copies{holed(10, 12), holed(20, 21), holed(30, 31)}, true},
		"holes that touch":                      {nil, copies{holed(10, 12), holed(12, 21), cut}, true},
		"one entry in every hole":               {nil, copies{holed(10, 21), holed(20, 21), holed(20, 31)}, false},
		"one log whose end is known":            {nil, copies{holed(10, 12), cut, cut}, false},
		"holes in two histories":                {nil, copies{holed(10, 12), forked, {Leadership: 7, LastIndex: 5}}, false},
		"a learner, and one old disk":           {[]cluster.ReplicaReport{promoting, learner}, copies{cut}, true},
		"the same, and a former learner":        {[]cluster.ReplicaReport{stale, learner}, copies{cut}, false},
		"two learners, and their only voter":    {[]cluster.ReplicaReport{learner1, learner}, copies{{Sound: true, Whole: true}}, true},
		"the same, if that has forgotten":       {[]cluster.ReplicaReport{learner1, learner}, copies{{}}, false},
		"a voter, and two old disks":            {[]cluster.ReplicaReport{voter}, copies{cut, cut}, false},
		"a learner and two that may have voted": {[]cluster.ReplicaReport{{Replica: 1, LastIndex: 50}}, copies{cut, cut}, false},
	} {
		group, reports := cluster.Group{ID: 1}, map[string]*cluster.Report{}
		for i, node := range []string{"s1", "s2", "s3"} {
			id, report := uint64(i+1), &cluster.Report{}
			if i < len(c.running) {
				report.Replicas = c.running[i : i+1]
				report.Replicas[0].Group = 1
			} else {
				report.Aside = copies{c.aside[i-len(c.running)]}
				report.Aside[0].ID, report.Aside[0].Group, report.Aside[0].Replica = 100+id, 1, id
			}
			report.Name, reports[node], group.Members = node, report, append(group.Members, cluster.Member{Node: node, Replica: id})
		}
		w := assess(&cluster.View{}, group, reports)
		group.Losses = []cluster.KnownLoss{w.knownLoss()}
		for _, r := range append(w.running, w.aside...) {
			if len(group.Losses) == 0 {
				t.Errorf("%s: the gap closed before %d was salvaged", name, r.ID)
			}
			r.Closes = []uint64{0}
			if r.ID != w.survivor.ID || !r.Sound {
				closeLosses(&group, r)
			}
		}
		if closed := len(group.Losses) == 0; closed != c.closes {
			t.Errorf("%s: closed is %v, with %+v", name, closed, group.Losses)
		}
	}
}

func TestNoOneWaitsForAMemberThatItsOwnDiskHasForgotten(t *testing.T) {
	group := cluster.Group{ID: 1, Members: []cluster.Member{{Node: "s1", Replica: 1, Disk: 10}, {Node: "s2", Replica: 2, Disk: 20}, {Node: "s3", Replica: 3, Disk: 30}}}
	report := func(disk uint64, aside ...cluster.AsideReport) *cluster.Report {
		return &cluster.Report{Identity: cluster.Identity{Name: "s", Disk: disk}, Aside: aside}
	}
	for name, c := range map[string]struct {
		third     *cluster.Report
		forgotten int
	}{
		"an old copy of its disk":  {report(31, cluster.AsideReport{Group: 2, Disk: 30}), 1},
		"its disk, still starting": {report(30, cluster.AsideReport{Group: 2, Disk: 30}), 0},
		"an empty disk":            {report(31), 0},
		"silence":                  {nil, 0},
	} {
		whole := cluster.AsideReport{ID: 9, Group: 1, Replica: 1, Disk: 10, Sound: true, Whole: true, LastIndex: 5}
		w := assess(&cluster.View{}, group, map[string]*cluster.Report{"s1": report(10, whole), "s3": c.third})
		if declared := w.knownLoss().Needed > 0; w.forgotten != c.forgotten || declared != (c.forgotten > 0) {
			t.Errorf("%s: %d are forgotten, and the gap is %+v", name, w.forgotten, w.knownLoss())
		}
	}
}

// The two members that stay are a majority of the old voters and of the new.
func TestALeaverAndASuccessorThatHasVotedProveNothingBetweenThem(t *testing.T) {
	for _, voted := range []bool{false, true} {
		group := cluster.Group{ID: 1, Members: []cluster.Member{
			{Node: "a", Replica: 1}, {Node: "b", Replica: 2}, {Node: "c", Replica: 3, Leaving: true, Since: 9}, {Node: "d", Replica: 4, Since: 9},
		}}
		reports := map[string]*cluster.Report{
			"a": {Aside: []cluster.AsideReport{{ID: 101, Group: 1, Replica: 1, LastIndex: 20}}},
			"c": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 3, LastIndex: 50, Votes: true}}},
			"d": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 4, LastIndex: 49, Votes: voted}}},
		}
		for name, report := range reports {
			report.Name = name
		}
		loss := assess(&cluster.View{}, group, reports).knownLoss()
		if want := map[bool]int64{false: 1, true: 2}[voted]; loss.Needed != want || len(loss.Awaits) > 0 {
			t.Errorf("the successor has voted: %v; the gap needs %d more copies, or those of %v", voted, loss.Needed, loss.Awaits)
		}
	}
}

func TestOneOfTwoVotersThatRanOnNeedsNoOtherCopy(t *testing.T) {
	for leadership, want := range map[uint64]int64{7: 0, 8: 1} {
		group := cluster.Group{ID: 1, Members: []cluster.Member{{Node: "a", Replica: 1}, {Node: "b", Replica: 2}}}
		reports := map[string]*cluster.Report{
			"a": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 1, LastIndex: 50, Commit: 50, Leadership: 7, Votes: true, Voters: []uint64{1, 2}}}},
			"b": {Aside: []cluster.AsideReport{{ID: 102, Group: 1, Replica: 2, LastIndex: 50, Commit: 49, Leadership: leadership, Sound: true, Whole: true}}},
		}
		for name, report := range reports {
			report.Name = name
		}
		if loss := assess(&cluster.View{}, group, reports).knownLoss(); loss.Needed != want {
			t.Errorf("beside a copy of leadership %d, the loss needs %d copies", leadership, loss.Needed)
		}
	}
}

func TestOneOfTwoVotersThatRanOnBesideALearnerNeedsNoOtherCopy(t *testing.T) {
	for name, c := range map[string]struct {
		third  *cluster.Report
		needed int64
	}{
		"a learner":         {&cluster.Report{Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 3, LastIndex: 49}}}, 0},
		"one that may vote": {&cluster.Report{Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 3, LastIndex: 49, Votes: true}}}, 1},
		"one that is away":  {nil, 1},
		"another old disk":  {&cluster.Report{Aside: []cluster.AsideReport{{ID: 103, Group: 1, Replica: 3, LastIndex: 9}}}, 1},
	} {
		group := cluster.Group{ID: 1, Members: []cluster.Member{{Node: "a", Replica: 1}, {Node: "b", Replica: 2}, {Node: "c", Replica: 3}}}
		reports := map[string]*cluster.Report{
			"a": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 1, LastIndex: 50, Votes: true, Voters: []uint64{1, 2}, Learners: []uint64{3}}}},
			"b": {Aside: []cluster.AsideReport{{ID: 102, Group: 1, Replica: 2, LastIndex: 40}}},
			"c": c.third,
		}
		if loss := assess(&cluster.View{}, group, reports).knownLoss(); loss.Needed != c.needed {
			t.Errorf("beside %s, the loss needs %d copies", name, loss.Needed)
		}
	}
}

func TestAGroupIsOutdatedThoughOneOfItsOldDisksHasItsProof(t *testing.T) {
	group := &cluster.Group{ID: 1, Members: []cluster.Member{{Node: "a", Replica: 1}, {Node: "b", Replica: 2}, {Node: "c", Replica: 4}}}
	for third, want := range map[uint64]bool{3: true, 4: false} {
		reports := map[string]*cluster.Report{
			"a": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 1, LastIndex: 50, Voters: []uint64{1, 2, third}}}},
			"b": {Replicas: []cluster.ReplicaReport{{Group: 1, Replica: 2, LastIndex: 50, Voters: []uint64{1, 2, 3}, Awaits: []uint64{3}}}},
			"c": {},
		}
		if outdated(group, reports) != want {
			t.Errorf("outdated is %v if the proven replica takes %d for a voter", !want, third)
		}
	}
}
