package backup

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// requireOwnPlan requires a restore to take the rig's last manifest and its view, and nothing else.
func requireOwnPlan(r *coldtest.Rig, site *uint64) {
	r.T.Helper()
	archive := NewArchive(r, r.Objects)
	archive.Site = site
	plan, err := archive.PlanRestore("", "", math.MaxInt64)
	if err != nil {
		r.T.Fatal(err)
	}
	o, _ := objstore.ParseName(plan.Origins[1].Manifest)
	if !r.Applied.Committed(o.Stamp) || o.Revision < r.Applied.Edition || len(plan.Origins) != 1 || plan.Portrait.Revision != r.View.Revision || len(plan.Lacks) > 0 {
		r.T.Errorf("a restore takes %s, %d groups and view %d, and lacks %v", o.Name, len(plan.Origins), plan.Portrait.Revision, plan.Lacks)
	}
}

func TestARestoreDoesNotTakeADrillForTheOriginalThatItOutlasted(t *testing.T) {
	t.Parallel()
	for _, home := range []uint64{0, 5} {
		r := steadyRig(t)
		r.Site = home
		r.MakeHome()
		k := newKeeper(r)
		r.MustRun(k, 5*time.Second, time.Second)
		drill := r.Clone()
		drill.Site = 1
		kd := newKeeper(drill)
		coldtest.RunBoth(r, k, drill, kd, 5)
		drill.MustRun(kd, 15*time.Second, time.Second)
		if _, err := NewArchive(r, r.Objects).PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
			t.Fatalf("a restore says %v", err)
		}
		requireOwnPlan(r, &r.Site)
		requireOwnPlan(drill, &drill.Site)

		r.Clock = drill.Clock
		r.MustRun(k, 15*time.Second, time.Second)
		requireOwnPlan(r, nil)
		if plan, err := NewArchive(r, r.Objects).PlanRestore("", "", math.MaxInt64); err != nil || !slices.Equal(plan.RivalSites, []uint64{drill.Site}) {
			t.Errorf("a restore does not name the site that it passes over: %v", err)
		}
	}
}

func TestARestoreTakesNoGroupAndNoViewOfADrillThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		format cluster.Format
		groups int
	}{"a new group": {groups: 2}, "a group that the original has left empty": {groups: 3}, "manifests that name no site": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			r := coldtest.NewMerging(t)
			r.ClusterFormat, r.View.Groups = c.format, c.groups
			k := newKeeper(r)
			r.MustRun(k, 40*time.Second, time.Second)
			drill := r.Clone()
			drill.Site, drill.View = 1, cluster.Portrait{Revision: 9, Groups: 3}
			added := drill.Clone()
			added.Group, added.Applied, added.QuietFrom = 2, &catalog.Catalog{}, math.MaxInt64
			kd := newKeeper(drill)
			coldtest.RunBoth(r, k, drill, kd, 5)
			ka := newKeeper(added)
			added.MustRun(ka, 5*time.Second, time.Second)
			r.MustRun(k, 15*time.Second, time.Second)
			requireOwnPlan(r, nil)
		})
	}
}

func TestARestoreDeclaresAGroupOfWhichADrillLeftNoManifest(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	r.View.Groups = 3
	down := r.Clone()
	down.Group, down.QuietFrom = 2, math.MaxInt64
	k := newKeeper(r)
	kDown := newKeeper(down)
	coldtest.RunBoth(r, k, down, kDown, 47)
	drill, revived := r.Clone(), down.Clone()
	drill.Site, revived.Site = 1, 1
	kd := newKeeper(drill)
	kr := newKeeper(revived)
	drill.MakeHome() // It then deletes as any drill of an earlier release did.
	for range objstore.RivalWait(&r.Config)/time.Second + 20 {
		coldtest.RunBoth(drill, kd, revived, kr, 1)
		r.MustRun(k, time.Second, time.Second)
	}
	r.MakeHome()
	r.MustRun(k, 15*time.Second, time.Second)
	archive := NewArchive(r, r.Objects)
	if plan, err := archive.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Losses[2]) == 0 {
		t.Errorf("a restore gives %+v and %v", plan, err)
	}
	if reports, err := archive.Check(false); err != nil || len(reports) != 2 || len(reports[1].Problems) == 0 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
}

func TestARestoreDoesNotTakeTheOldHostsOfAClusterThatHasMoved(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	r.View.Groups, r.Stored = 3, cluster.Stamp{Leadership: 1, Index: 100}
	idle := r.Clone() // a group that stores nothing at either site
	idle.Group = 2
	k := newKeeper(r)
	kIdle := newKeeper(idle)
	coldtest.RunBoth(r, k, idle, kIdle, 40)
	moved, movedIdle := r.Clone(), idle.Clone()
	moved.Site, movedIdle.Site, moved.Stored = 1, 1, cluster.Stamp{Leadership: 2, Index: 200}
	km := newKeeper(moved)
	kmIdle := newKeeper(movedIdle)
	coldtest.RunBoth(moved, km, movedIdle, kmIdle, 5)
	r.Clock, idle.Clock = moved.Clock, moved.Clock
	coldtest.RunBoth(r, k, idle, kIdle, 15)
	archive := NewArchive(r, r.Objects)
	if _, err := archive.PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
		t.Fatalf("a restore says %v", err)
	}
	requireHistory := func(of *coldtest.Rig) {
		t.Helper()
		plan, err := archive.PlanRestore("", "", math.MaxInt64)
		if err != nil {
			t.Fatal(err)
		}
		if o, _ := objstore.ParseName(plan.Origins[1].Manifest); o.Stamp != of.Applied.Receipt.Announced {
			t.Errorf("a restore takes %s, which is not the last of site %d", o.Name, of.Site)
		}
	}
	archive.Site = &moved.Site
	requireHistory(moved)

	// However much the old hosts store, the other has points that they lack.
	r.Stored, archive.Site = cluster.Stamp{Leadership: 3, Index: 300}, nil
	coldtest.RunBoth(r, k, idle, kIdle, 3)
	if _, err := archive.PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
		t.Fatalf("once the old hosts have taken writes, a restore says %v", err)
	}
	archive.Site = &r.Site
	requireHistory(r)
}

func TestARestorePassesOverAPastDrillOnlyIfThatStoredNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stored  []cluster.Stamp // by each copy, which is made from the one before
		refused bool
	}{
		"it applied no entry with points":         {stored: []cluster.Stamp{{}}},
		"it applied its original's last again":    {stored: []cluster.Stamp{{Leadership: 1, Index: 105}}},
		"it took one batch":                       {[]cluster.Stamp{{Leadership: 2, Index: 110}}, true},
		"it was copied from a drill that had one": {[]cluster.Stamp{{Leadership: 2, Index: 110}, {Leadership: 2, Index: 110}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := coldtest.NewMerging(t)
			r.Stored = cluster.Stamp{Leadership: 1, Index: 100}
			k := newKeeper(r)
			r.MustRun(k, 30*time.Second, time.Second)
			drill := r
			for _, stored := range c.stored {
				drill = drill.Clone()
				drill.Site, drill.Stored = drill.Site+1, stored
				kd := newKeeper(drill)
				coldtest.RunBoth(r, k, drill, kd, 3)
			}
			r.Stored = cluster.Stamp{Leadership: 3, Index: 900}
			r.MustRun(k, 15*time.Second, time.Second)
			if _, err := NewArchive(r, r.Objects).PlanRestore("", "", math.MaxInt64); (err != nil) != c.refused {
				t.Errorf("a restore says %v", err)
			}
			requireOwnPlan(r, &r.Site)
		})
	}
}

func TestARestoreOfAChosenSiteDeclaresAGroupThatNeverRanThere(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	r.View.Groups = 3
	down := r.Clone()
	down.Group, down.QuietFrom = 2, math.MaxInt64
	k := newKeeper(r)
	kDown := newKeeper(down)
	coldtest.RunBoth(r, k, down, kDown, 5)
	moved := r.Clone()
	moved.Site = 1
	km := newKeeper(moved)
	coldtest.RunBoth(r, k, moved, km, 5)
	archive := NewArchive(r, r.Objects)
	archive.Site = &moved.Site
	if plan, err := archive.PlanRestore("", "", math.MaxInt64); err != nil || plan.Origins[2] == nil && len(plan.Portrait.Losses[2]) == 0 {
		t.Errorf("a restore neither has group 2 nor declares it: %v", err)
	}
	for _, name := range r.Names() {
		if o, _ := objstore.ParseName(name); !o.Manifest && strings.HasPrefix(name, coldtest.ClusterID+"/2/") {
			_ = r.Objects.Delete(name) // It cannot fail.
		}
	}
	if plan, err := archive.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Losses[2]) == 0 {
		t.Errorf("a restore does not declare a group that has lost all its segments too: %v", err)
	}
	if reports, err := archive.Check(false); err != nil || len(reports) != 2 || len(reports[1].Problems) == 0 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
}

func TestBackupsOfAnEarlierReleaseBelongToTheFirstSite(t *testing.T) {
	b := membucket.New()
	put := func(name string) error { return b.Put(name, strings.NewReader(""), 0) }
	if err := errors.Join(put(objstore.BackupPrefix+coldtest.ClusterID), Mark(b, coldtest.ClusterID, 7)); !errors.Is(err, ErrOtherSite) {
		t.Fatalf("a copy gets %v", err)
	}
	own := sitePrefix + coldtest.ClusterID + "-7"
	if err := errors.Join(put(own), Mark(b, coldtest.ClusterID, 7), b.Delete(own), Mark(b, coldtest.ClusterID, 0)); err != nil {
		t.Error(err)
	}
}

// twoGroups is a cluster whose second group gets points only in its first 5 s.
type twoGroups struct {
	busy, idle             *coldtest.Rig
	busyKeeper, idleKeeper coldtest.Stepper
}

func newTwoGroups(t *testing.T) twoGroups {
	busy := coldtest.NewMerging(t)
	busy.View.Groups = 3
	idle := busy.Clone()
	idle.Group, idle.QuietFrom = 2, coldtest.Origin+int64(5*time.Second)
	return twoGroups{busy, idle, newKeeper(busy), newKeeper(idle)}
}

// drill returns a copy of the cluster at another site.
func (c twoGroups) drill() twoGroups {
	busy, idle := c.busy.Clone(), c.idle.Clone()
	busy.Site, idle.Site, idle.QuietFrom = 1, 1, c.idle.QuietFrom
	return twoGroups{busy, idle, newKeeper(busy), newKeeper(idle)}
}

func (c twoGroups) run(seconds int) {
	coldtest.RunBoth(c.busy, c.busyKeeper, c.idle, c.idleKeeper, seconds)
}

func TestAPastDrillDoesNotMakeAGroupWhosePointsHaveExpiredLookLost(t *testing.T) {
	t.Parallel()
	c := newTwoGroups(t)
	c.run(70)
	c.drill().run(3)
	c.run(20)
	for range c.busy.Config.ColdRetention / time.Second {
		c.run(1)
		if plan, err := NewArchive(c.busy, c.busy.Objects).PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Losses) > 0 {
			t.Fatalf("at %v a restore gives %v, or declares a loss", c.busy.Elapsed(), err)
		}
	}
}

func TestADrillsOwnPointsDoNotMakeAGroupLookLost(t *testing.T) {
	t.Parallel()
	c := newTwoGroups(t)
	c.run(250)
	drill := c.drill()
	drill.run(1)
	drill.idle.QuietFrom = math.MaxInt64
	for range 40 {
		drill.run(1)
		c.run(1)
	}
	archive := NewArchive(c.busy, c.busy.Objects)
	archive.Site = &c.busy.Site
	if plan, err := archive.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Losses) > 0 {
		t.Errorf("a restore gives %v, or declares a loss", err)
	}
}

func TestTheOperatorChoosesBetweenTwoHistoriesWithPointsAtTheSameAddresses(t *testing.T) {
	t.Parallel()
	for _, stores := range []bool{false, true} {
		r := coldtest.NewMerging(t)
		r.View.Groups, r.Stored = 3, cluster.Stamp{Leadership: 1, Index: 100}
		idle := r.Clone()
		idle.Group, idle.QuietFrom = 2, math.MaxInt64
		coldtest.RunBoth(r, newKeeper(r), idle, newKeeper(idle), 40)
		// The drill starts once the original is lost, from an older copy of group 1 and the last state of group 2.
		drill := r.Clone()
		if stores {
			r.Stored = cluster.Stamp{Leadership: 2, Index: 200}
		}
		coldtest.RunBoth(r, newKeeper(r), idle, newKeeper(idle), 5)
		idleDrill := idle.Clone()
		drill.Clock, idleDrill.Clock = r.Clock+int64(10*time.Second), r.Clock+int64(10*time.Second)
		kd, ki := newKeeper(drill), newKeeper(idleDrill)
		coldtest.RunBoth(drill, kd, idleDrill, ki, 10)

		archive := NewArchive(r, r.Objects)
		_, err := archive.PlanRestore("", "", math.MaxInt64)
		doubt, refused := errors.AsType[*ChoiceError](err)
		if refused != stores {
			t.Fatalf("if the earlier history has points of its own: %v, a restore says %v", stores, err)
		}
		if !refused {
			continue
		}
		for i, want := range [][]*coldtest.Rig{{drill, idleDrill}, {r, idle}} {
			plan, err := archive.PlanRestore("", "", doubt.AsOf[i])
			if err != nil || len(plan.Lacks) > 0 {
				t.Fatalf("choice %d gives %+v and %v", i, plan, err)
			}
			for group, of := range want {
				if o, _ := objstore.ParseName(plan.Origins[timeline.GroupID(group+1)].Manifest); o.Stamp != of.Applied.Receipt.Announced {
					t.Errorf("choice %d takes %s", i, o.Name)
				}
			}
		}
		if _, err := archive.PlanRestore("", "", r.Clock-int64(20*time.Second)); err == nil {
			t.Error("a time at which no history ended is accepted")
		}
	}
}

func TestARestoreAsksWhetherACopyThatWentOnFromTheLastManifestsIsADrill(t *testing.T) {
	t.Parallel()
	for _, group := range []timeline.GroupID{1, 2} { // The original has no data in the second.
		r := coldtest.NewMerging(t)
		r.View.Groups = 3
		r.MustRun(newKeeper(r), 30*time.Second, time.Second)
		drill := r.Clone()
		if drill.Site, drill.Group = 1, group; group == 2 {
			drill.Applied, drill.QuietFrom = &catalog.Catalog{}, math.MaxInt64
		}
		drill.MustRun(newKeeper(drill), 5*time.Second, time.Second)
		archive := NewArchive(r, r.Objects)
		if _, err := archive.PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
			t.Fatalf("after a drill of group %d, a restore says %v", group, err)
		}
		requireOwnPlan(r, &r.Site)

		if archive.MoveHome(2) == nil || archive.MoveHome(drill.Site) != nil {
			t.Fatal("a site that never ran can be made the home, or one that did cannot")
		}
		plan, err := archive.PlanRestore("", "", math.MaxInt64)
		if err != nil || len(plan.Origins) != int(group) || len(plan.Lacks) > 0 {
			t.Fatalf("a restore of the cluster that has moved gives %+v and %v", plan, err)
		}
		if o, _ := objstore.ParseName(plan.Origins[group].Manifest); o.Stamp != drill.Applied.Receipt.Announced {
			t.Errorf("a restore of the cluster that has moved takes %s", o.Name)
		}
	}
}

func TestARestoreTakesNoDrillsManifestForAGroupWithNoData(t *testing.T) {
	t.Parallel()
	for name, expires := range map[string]bool{"it never had any": false, "its data has expired": true} {
		t.Run(name, func(t *testing.T) {
			c := newTwoGroups(t)
			if !expires {
				c.idle.QuietFrom = 0
			}
			c.run(70)
			drill := c.drill()
			if drill.busy.Site, drill.idle.Site = 0, 0; !expires {
				drill.idle.QuietFrom = math.MaxInt64
			}
			drill.run(20)
			for c.run(40); objstore.HoldsData(c.idle.Applied); {
				c.run(1)
			}
			for range 20 {
				c.run(1)
				plan, err := NewArchive(c.busy, c.busy.Objects).PlanRestore("", "", math.MaxInt64)
				if err != nil {
					t.Fatal(err)
				}
				if o, _ := objstore.ParseName(plan.Origins[2].Manifest); !c.idle.Applied.Committed(o.Stamp) || len(plan.Lacks) > 0 {
					t.Fatalf("a restore takes %s, and lacks %v", o.Name, plan.Lacks)
				}
			}
		})
	}
}
