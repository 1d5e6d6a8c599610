package cluster

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// twoPartitions is a view at revision 7 with its horizon at 100. Group 1 holds both partitions, on the disks 1 and 2
// and on a leaving third.
func twoPartitions(t *testing.T) *View {
	line, err := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{
		{ID: 1, Keys: point.KeyRange{End: "m"}, Group: 1}, {ID: 2, Keys: point.KeyRange{Start: "m"}, Group: 1},
	}})
	if err != nil {
		t.Fatal(err)
	}
	members := []Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 2}, {Node: "c", Disk: 3, Leaving: true}}
	return &View{
		Cluster: "x", Revision: 7, Timeline: line, Groups: []Group{{Revision: 1}, {ID: 1, Revision: 7, Members: members}},
		Clock: Clock{Version: 1, Hash: line.Hash(), Horizon: 100},
	}
}

func TestPledgesCountOnlyWhenEveryStayingMemberGivesOne(t *testing.T) {
	a := Pledge{Disk: 1, Below: 300, Revision: 7}
	fence := []Fence{{250, []timeline.PartitionID{2}}, {150, []timeline.PartitionID{2}}}
	for name, c := range map[string]struct {
		b    Pledge
		sure [2]int64
	}{
		"the lower pledge bounds both":  {Pledge{Disk: 2, Below: 200, Revision: 5}, [2]int64{200, 200}},
		"the lowest fence caps its own": {Pledge{Disk: 2, Below: 400, Fences: fence}, [2]int64{300, 150}},
		"a pledge below the horizon":    {Pledge{Disk: 2, Below: 50}, [2]int64{100, 100}},
		"a silent member":               {Pledge{}, [2]int64{100, 100}},
		"a member on another disk":      {Pledge{Disk: 9, Below: 400}, [2]int64{100, 100}},
		"a member that knows more":      {Pledge{Disk: 2, Below: 400, Revision: 8}, [2]int64{100, 100}},
	} {
		v := twoPartitions(t).WithPledges(map[string]Pledge{"a": a, "b": c.b})
		got := [2]int64{v.Sure(v.Timeline.Partition(1)), v.Sure(v.Timeline.Partition(2))}
		if got != c.sure || v.Horizon() != min(got[0], got[1]) {
			t.Errorf("%s: sure below %v with the horizon at %d, want %v", name, got, v.Horizon(), c.sure)
		}
	}
}

func TestAStoreThatHasPledgedNothingStillShowsThatItGaveNoFence(t *testing.T) {
	for name, c := range map[string]struct {
		b       Pledge
		unended bool
	}{
		"it has no fence": {Pledge{Disk: 2}, true},
		"it has a fence":  {Pledge{Disk: 2, Fences: []Fence{{150, []timeline.PartitionID{1}}}}, false},
		"it is silent":    {Pledge{}, false},
	} {
		v := twoPartitions(t).WithPledges(map[string]Pledge{"a": {Disk: 1, Below: 300}, "b": c.b})
		if p := v.Timeline.Partition(1); v.Unended(p, 200) != c.unended || v.Sure(p) != 100 {
			t.Errorf("%s: unended is %v, and the view is sure below %d", name, !c.unended, v.Sure(p))
		}
	}
}

func TestAHorizonCountsOnlyForItsOwnSchemesAndCluster(t *testing.T) {
	v := twoPartitions(t)
	for name, c := range map[string]struct {
		change func(*Update)
		want   int64
	}{
		"the same schemes":  {func(*Update) {}, 500},
		"another chain":     {func(u *Update) { u.Clock.Hash++ }, 100},
		"another version":   {func(u *Update) { u.Clock.Version++ }, 100},
		"an older revision": {func(u *Update) { u.Revision-- }, 100},
		"a lower horizon":   {func(u *Update) { u.Clock.Horizon = 1 }, 100},
	} {
		u := v.Since(v.Position())
		u.Clock.Horizon = 500
		c.change(u)
		if next, err := v.With(u); err != nil || next.Horizon() != c.want {
			t.Errorf("%s: %+v, %v", name, next, err)
		}
	}
	foreign := v.Since(v.Position())
	foreign.Cluster = "y"
	if _, err := v.With(foreign); !errors.Is(err, ErrForeign) {
		t.Errorf("another cluster's update gave %v", err)
	}
	if _, err := EmptyView().With(v.Since(Position{Revision: 3})); err == nil {
		t.Error("an update with a gap before it was taken")
	}
}

func TestAPledgeThatPeersVouchedForCountsOnlyWhileTheMembersStayTheSame(t *testing.T) {
	view := EmptyView()
	view.Revision, view.Groups = 9, []Group{{}, {ID: 1, Members: []Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 2, Since: 5}}}}
	for vouchedAt, want := range map[uint64]int64{0: 100, 4: 0, 5: 100} {
		pledges := map[string]Pledge{"a": {Disk: 1, Below: 100, VouchedAt: vouchedAt}, "b": {Disk: 2, Below: 100}}
		if got := view.WithPledges(pledges).Pledged(1); got != want {
			t.Errorf("vouched for at revision %d, the group is sure below %d", vouchedAt, got)
		}
	}
}
