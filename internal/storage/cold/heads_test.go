package cold

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// requireOwnPlan requires a restore to take the rig's last manifest and its view, and nothing else.
func (r *rig) requireOwnPlan(site *uint64) {
	r.t.Helper()
	tier := NewTier(r, r.bucket, 0)
	tier.Site = site
	plan, err := tier.PlanRestore("", "", math.MaxInt64)
	if err != nil {
		r.t.Fatal(err)
	}
	o, _ := parseName(plan.Origins[1].Manifest)
	if !r.catalog.Committed(o.Stamp) || o.Revision < r.catalog.Edition || len(plan.Origins) != 1 || plan.Portrait.Revision != r.view.Revision || len(plan.Lacks) > 0 {
		r.t.Errorf("a restore takes %s, %d groups and view %d, and lacks %v", o.name, len(plan.Origins), plan.Portrait.Revision, plan.Lacks)
	}
}

func TestARestoreDoesNotTakeADrillForTheOriginalThatItOutlasted(t *testing.T) {
	t.Parallel()
	for _, home := range []uint64{0, 5} {
		r := steadyRig(t)
		r.site = home
		_, k := r.newLeader()
		r.mustRun(k, 5*time.Second, time.Second)
		drill := r.clone()
		drill.site = 1
		_, kd := drill.newLeader()
		runBoth(r, k, drill, kd, 5)
		drill.mustRun(kd, 15*time.Second, time.Second)
		if _, err := NewTier(r, r.bucket, 0).PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
			t.Fatalf("a restore says %v", err)
		}
		r.requireOwnPlan(&r.site)
		drill.requireOwnPlan(&drill.site)

		r.now = drill.now
		r.mustRun(k, 15*time.Second, time.Second)
		r.requireOwnPlan(nil)
		if plan, err := NewTier(r, r.bucket, 0).PlanRestore("", "", math.MaxInt64); err != nil || !slices.Equal(plan.RivalSites, []uint64{drill.site}) {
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
			r := newMergingRig(t)
			r.format, r.view.Groups = c.format, c.groups
			_, k := r.newLeader()
			r.mustRun(k, 40*time.Second, time.Second)
			drill := r.clone()
			drill.site, drill.view = 1, cluster.Portrait{Revision: 9, Groups: 3}
			added := drill.clone()
			added.group, added.catalog, added.quietFrom = 2, &catalog.Catalog{}, math.MaxInt64
			_, kd := drill.newLeader()
			runBoth(r, k, drill, kd, 5)
			_, ka := added.newLeader()
			added.mustRun(ka, 5*time.Second, time.Second)
			r.mustRun(k, 15*time.Second, time.Second)
			r.requireOwnPlan(nil)
		})
	}
}

func TestARestoreDeclaresAGroupOfWhichADrillLeftNoManifest(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.view.Groups = 3
	down := r.clone()
	down.group, down.quietFrom = 2, math.MaxInt64
	_, k := r.newLeader()
	_, kDown := down.newLeader()
	runBoth(r, k, down, kDown, 47)
	drill, revived := r.clone(), down.clone()
	drill.site, revived.site = 1, 1
	_, kd := drill.newLeader()
	_, kr := revived.newLeader()
	for range k.ages.wait/time.Second + 20 {
		runBoth(drill, kd, revived, kr, 1)
		r.mustRun(k, time.Second, time.Second)
	}
	r.mustRun(k, 15*time.Second, time.Second)
	tier := NewTier(r, r.bucket, 0)
	if plan, err := tier.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Gaps[2]) == 0 {
		t.Errorf("a restore gives %+v and %v", plan, err)
	}
	if reports, err := tier.Check(false); err != nil || len(reports) != 2 || len(reports[1].Problems) == 0 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
}

func TestARestoreDoesNotTakeTheOldHostsOfAClusterThatHasMoved(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.view.Groups, r.stored = 3, cluster.Stamp{Reign: 1, Index: 100}
	idle := r.clone() // a group that stores nothing at either site
	idle.group = 2
	_, k := r.newLeader()
	_, kIdle := idle.newLeader()
	runBoth(r, k, idle, kIdle, 40)
	moved, movedIdle := r.clone(), idle.clone()
	moved.site, movedIdle.site, moved.stored = 1, 1, cluster.Stamp{Reign: 2, Index: 200}
	_, km := moved.newLeader()
	_, kmIdle := movedIdle.newLeader()
	runBoth(moved, km, movedIdle, kmIdle, 5)
	r.now, idle.now = moved.now, moved.now
	runBoth(r, k, idle, kIdle, 15)
	tier := NewTier(r, r.bucket, 0)
	if _, err := tier.PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
		t.Fatalf("a restore says %v", err)
	}
	requireHistory := func(of *rig) {
		t.Helper()
		plan, err := tier.PlanRestore("", "", math.MaxInt64)
		if err != nil {
			t.Fatal(err)
		}
		if o, _ := parseName(plan.Origins[1].Manifest); o.Stamp != of.catalog.Receipt.Announced {
			t.Errorf("a restore takes %s, which is not the last of site %d", o.name, of.site)
		}
	}
	tier.Site = &moved.site
	requireHistory(moved)

	// However much the old hosts store, the other has points that they lack.
	r.stored, tier.Site = cluster.Stamp{Reign: 3, Index: 300}, nil
	runBoth(r, k, idle, kIdle, 3)
	if _, err := tier.PlanRestore("", "", math.MaxInt64); err == nil || !strings.Contains(err.Error(), "--site") {
		t.Fatalf("once the old hosts have taken writes, a restore says %v", err)
	}
	tier.Site = &r.site
	requireHistory(r)
}

func TestARestorePassesOverAPastDrillOnlyIfThatStoredNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stored  []cluster.Stamp // by each copy, which is made from the one before
		refused bool
	}{
		"it applied no entry with points":         {stored: []cluster.Stamp{{}}},
		"it applied its original's last again":    {stored: []cluster.Stamp{{Reign: 1, Index: 105}}},
		"it took one batch":                       {[]cluster.Stamp{{Reign: 2, Index: 110}}, true},
		"it was copied from a drill that had one": {[]cluster.Stamp{{Reign: 2, Index: 110}, {Reign: 2, Index: 110}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newMergingRig(t)
			r.stored = cluster.Stamp{Reign: 1, Index: 100}
			_, k := r.newLeader()
			r.mustRun(k, 30*time.Second, time.Second)
			drill := r
			for _, stored := range c.stored {
				drill = drill.clone()
				drill.site, drill.stored = drill.site+1, stored
				_, kd := drill.newLeader()
				runBoth(r, k, drill, kd, 3)
			}
			r.stored = cluster.Stamp{Reign: 3, Index: 900}
			r.mustRun(k, 15*time.Second, time.Second)
			if _, err := NewTier(r, r.bucket, 0).PlanRestore("", "", math.MaxInt64); (err != nil) != c.refused {
				t.Errorf("a restore says %v", err)
			}
			r.requireOwnPlan(&r.site)
		})
	}
}

func TestARestoreOfAChosenSiteDeclaresAGroupThatNeverRanThere(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	r.view.Groups = 3
	down := r.clone()
	down.group, down.quietFrom = 2, math.MaxInt64
	_, k := r.newLeader()
	_, kDown := down.newLeader()
	runBoth(r, k, down, kDown, 5)
	moved := r.clone()
	moved.site = 1
	_, km := moved.newLeader()
	runBoth(r, k, moved, km, 5)
	tier := NewTier(r, r.bucket, 0)
	tier.Site = &moved.site
	if plan, err := tier.PlanRestore("", "", math.MaxInt64); err != nil || plan.Origins[2] == nil && len(plan.Portrait.Gaps[2]) == 0 {
		t.Errorf("a restore neither has group 2 nor declares it: %v", err)
	}
	for _, name := range r.objects() {
		if o, _ := parseName(name); !o.manifest && strings.HasPrefix(name, clusterID+"/2/") {
			_ = r.bucket.Delete(name) // It cannot fail.
		}
	}
	if plan, err := tier.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Gaps[2]) == 0 {
		t.Errorf("a restore does not declare a group that has lost all its segments too: %v", err)
	}
	if reports, err := tier.Check(false); err != nil || len(reports) != 2 || len(reports[1].Problems) == 0 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
}

func TestBackupsOfAnEarlierReleaseBelongToTheFirstSite(t *testing.T) {
	b := membucket.New()
	put := func(name string) error { return b.Put(name, strings.NewReader(""), 0) }
	if err := errors.Join(put(backupPrefix+clusterID), MarkBackup(b, clusterID, 7)); !errors.Is(err, ErrOtherSite) {
		t.Fatalf("a copy gets %v", err)
	}
	own := sitePrefix + clusterID + "-7"
	if err := errors.Join(put(own), MarkBackup(b, clusterID, 7), b.Delete(own), MarkBackup(b, clusterID, 0)); err != nil {
		t.Error(err)
	}
}

func TestAPastDrillDoesNotMakeAGroupWhosePointsHaveExpiredLookLost(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.view.Groups = 3
	idle := r.clone()
	idle.group, idle.quietFrom = 2, origin+int64(5*time.Second)
	_, k := r.newLeader()
	_, kIdle := idle.newLeader()
	runBoth(r, k, idle, kIdle, 70)
	drill, idleDrill := r.clone(), idle.clone()
	drill.site, idleDrill.site, idleDrill.quietFrom = 1, 1, idle.quietFrom
	_, kd := drill.newLeader()
	_, ki := idleDrill.newLeader()
	runBoth(drill, kd, idleDrill, ki, 3)
	runBoth(r, k, idle, kIdle, 20)
	for range r.settings.ColdRetention / time.Second {
		runBoth(r, k, idle, kIdle, 1)
		if plan, err := NewTier(r, r.bucket, 0).PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Gaps) > 0 {
			t.Fatalf("at %v a restore gives %v, or declares a loss", r.Elapsed(), err)
		}
	}
}

func TestADrillsOwnPointsDoNotMakeAGroupLookLost(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.view.Groups = 3
	idle := r.clone()
	idle.group, idle.quietFrom = 2, origin+int64(5*time.Second)
	_, k := r.newLeader()
	_, kIdle := idle.newLeader()
	runBoth(r, k, idle, kIdle, 250)
	drill, busy := r.clone(), idle.clone()
	drill.site, busy.site, busy.quietFrom = 1, 1, idle.quietFrom
	_, kd := drill.newLeader()
	_, kb := busy.newLeader()
	runBoth(drill, kd, busy, kb, 1)
	busy.quietFrom = math.MaxInt64
	for range 40 {
		runBoth(drill, kd, busy, kb, 1)
		runBoth(r, k, idle, kIdle, 1)
	}
	tier := NewTier(r, r.bucket, 0)
	tier.Site = &r.site
	if plan, err := tier.PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Portrait.Gaps) > 0 {
		t.Errorf("a restore gives %v, or declares a loss", err)
	}
}
