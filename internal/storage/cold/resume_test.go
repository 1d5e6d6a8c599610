package cold

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// changeLeaders gives the group more leaders than its lineage has to remember, each for a second, and returns the last.
func (r *rig) changeLeaders() (k *Keeper) {
	_, first := r.newLeader()
	for range 3 * catalog.KeptEras {
		l, _ := r.newLeader()
		k = first.tier.NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
		r.mustRun(k, time.Second, time.Second)
	}
	return k
}

// requireResumed rebuilds the group from a catalog, and requires it to take up the one that it has now.
func (r *rig) requireResumed(survived *catalog.Catalog) {
	r.t.Helper()
	lost := r.catalog
	r.catalog, r.rebuiltAt = survived, r.now
	_, k := r.newLeader()
	for r.catalog.SurvivedAt(r.rebuiltAt) != nil {
		r.mustRun(k, time.Second, time.Second)
	}
	if !r.catalog.Committed(lost.Receipt.Announced) {
		r.t.Fatalf("the group goes on from revision %d, and not from %d", r.catalog.Revision, lost.Revision)
	}
	r.audit(r.catalog)
}

// steadyRig has leaders that last long enough to sweep.
func steadyRig(t *testing.T) *rig {
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 40*time.Second, time.Second)
	return r
}

func (r *rig) outlastEras() {
	k := r.changeLeaders()
	r.mustRun(k, 300*time.Second, time.Second)
}

func TestASurvivorWhoseEraIsForgottenTakesUpItsHistory(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	survived := r.catalog
	if r.outlastEras(); r.catalog.Committed(survived.Stamp()) {
		t.Fatal("the era is still remembered")
	}
	r.requireResumed(survived)
}

func TestTheLineageKeepsTheWritersOfManifestsThatASweepSpares(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	r.settings.ColdRetention, r.awaitedFrom = 640*time.Second, r.now
	r.outlastEras()
	for _, name := range r.objects() {
		if o, _ := parseName(name); !r.catalog.Committed(o.Stamp) {
			t.Fatalf("%s passes for a rival's", name)
		}
	}
	r.requireResumed(&catalog.Catalog{})
}

func TestADrillDoesNotKeepAGroupFromItsOwnHistory(t *testing.T) {
	t.Parallel()
	for _, elsewhere := range []bool{false, true} {
		r := steadyRig(t)
		drill := r.clone()
		if elsewhere {
			drill.site = 1
		}
		_, k := r.newLeader()
		_, kd := drill.newLeader()
		runBoth(r, k, drill, kd, 10)
		if !elsewhere {
			r.mustRun(k, 20*time.Second, time.Second)
		}
		r.requireResumed(&catalog.Catalog{})
	}
}

func TestARehearsalOfRecoveryOnACopyIsNotTakenUp(t *testing.T) {
	t.Parallel()
	for _, current := range []bool{false, true} {
		r := steadyRig(t)
		drill, survived := r.clone(), &catalog.Catalog{}
		if drill.site = 1; current {
			survived = r.catalog
		}
		drill.requireResumed(survived)
		_, kd := drill.newLeader()
		drill.mustRun(kd, 5*time.Second, time.Second)
		r.now = drill.now
		if r.requireResumed(survived); r.catalog.Committed(drill.catalog.Receipt.Announced) {
			t.Error("the group has taken up the copy's history")
		}
	}
}

func TestAManifestOfAForgottenHistoryHasItsLossDeclared(t *testing.T) {
	t.Parallel()
	for _, lasted := range []time.Duration{3 * time.Second, 30 * time.Second} {
		r := steadyRig(t)
		old, later := r.catalog, cluster.Stamp{Reign: 1, Index: 9}
		_, k := r.newLeader()
		r.stored = later
		r.mustRun(k, lasted, time.Second)
		r.stored = cluster.Stamp{} // as in a leader that has stored nothing itself
		r.mustRun(k, 2*time.Second, time.Second)
		r.catalog = old
		for range 2 {
			_, k = r.newLeader()
			if _ = r.run(k, time.Second, time.Second); r.lacked != later && !k.Health().Doubts {
				t.Errorf("after %v were forgotten, reads may pass for whole", lasted)
			}
		}
		if _ = r.run(k, 20*time.Second, time.Second); r.lacked != later || k.Health().Rival != "" {
			t.Errorf("after %v were forgotten the group lacks %v, and reports %+v", lasted, r.lacked, k.Health())
		}
	}
}

func TestADrillsPointsAreNoLossOfTheOriginals(t *testing.T) {
	t.Parallel()
	for site, headStart := range []time.Duration{3 * time.Second, 30 * time.Second} {
		r := steadyRig(t)
		drill := r.clone()
		drill.site, drill.stored = uint64(site), cluster.Stamp{Reign: 1, Index: 9}
		_, kd := drill.newLeader()
		drill.mustRun(kd, headStart, time.Second)
		r.now = drill.now
		for range 2 {
			_, k := r.newLeader()
			runBoth(r, k, drill, kd, 10)
		}
		if r.lacked.Index != 0 {
			t.Errorf("a drill at site %d has cost the original %v", site, r.lacked)
		}
	}
}

func TestAFullBucketKeepsWhatItsLastManifestNames(t *testing.T) {
	t.Parallel()
	for fullAfter := range 60 {
		r := steadyRig(t)
		l, k := r.newLeader()
		r.mustRun(k, k.ages.wait+time.Minute, time.Second)
		puts := 0
		l.before = func(call string) error {
			if call == "put" {
				l.full, puts = puts == fullAfter, puts+1
			}
			return nil
		}
		_ = r.run(k, 60*time.Second, time.Second) // Uploads fail.
		manifests, _ := k.tier.listManifests(k.folder)
		last, err := k.tier.readManifest(manifests[len(manifests)-1])
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range last.Segments {
			if s.To > r.catalog.RetainedFrom && !slices.Contains(r.objects(), s.Name+".sum.000000") {
				t.Fatalf("%s is gone, and %s names it", s.Name, manifests[len(manifests)-1].name)
			}
		}
	}
}

func TestAGroupWithNoPointsRemembersThatItRanBesideADrill(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	drill := r.clone()
	r.quietFrom, drill.quietFrom, drill.stored = origin, math.MaxInt64, cluster.Stamp{Reign: 1, Index: 9}
	_, k := r.newLeader()
	_, kd := drill.newLeader()
	runBoth(r, k, drill, kd, 20)
	_, k = r.newLeader()
	if r.mustRun(k, 20*time.Second, time.Second); r.lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.lacked)
	}
}

func TestADrillElsewhereHidesNoRollbackAndTheDoubtIsAProblem(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	old, later, drill := r.catalog, cluster.Stamp{Reign: 1, Index: 9}, r.clone()
	drill.site, r.stored = 1, later
	_, k := r.newLeader()
	_, kd := drill.newLeader()
	runBoth(r, k, drill, kd, 3)
	r.catalog, r.stored = old, cluster.Stamp{}
	_, k = r.newLeader()
	runBoth(r, k, drill, kd, 1)
	if problems := k.Health().Problems(); !slices.ContainsFunc(problems, func(p cluster.Problem) bool { return cluster.Kinds[p.Kind] == cluster.Failing }) {
		t.Errorf("while reads fail, the problems are %v", problems)
	}
	if runBoth(r, k, drill, kd, 10); r.lacked != later {
		t.Error("the loss is not declared")
	}
}

func TestASecondRollbackHidesNoLossBehindAnIdleHistory(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	old, later := r.catalog, cluster.Stamp{Reign: 1, Index: 9}
	_, k := r.newLeader()
	r.stored = later
	r.mustRun(k, 3*time.Second, time.Second)
	r.awaitedFrom = r.now // The gap keeps the forgotten manifests in the bucket.
	for rollback := range 2 {
		r.catalog, r.stored, r.lacked = old, cluster.Stamp{}, cluster.Stamp{}
		_, k = r.newLeader()
		if _ = r.run(k, 30*time.Second, time.Second); r.lacked != later {
			t.Errorf("after rollback %d the group lacks %v", rollback+1, r.lacked)
		}
	}
}

func TestAGroupWithNoPointsDoesNotTakeADrillThatItNeverSawForItsFuture(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	drill := r.clone()
	r.quietFrom, drill.quietFrom, drill.stored = origin, math.MaxInt64, cluster.Stamp{Reign: 1, Index: 9}
	_, k := r.newLeader()
	r.mustRun(k, time.Second, time.Second)
	_, kd := drill.newLeader()
	drill.mustRun(kd, 20*time.Second, time.Second)
	r.now = drill.now
	_, k = r.newLeader()
	if r.mustRun(k, 20*time.Second, time.Second); r.lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.lacked)
	}
}
