package cold

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// changeLeaders gives the group more leaders than its lineage has to remember, each for a second, and returns the last.
func changeLeaders(r *coldtest.Rig) (k *Keeper) {
	_, first := newLeader(r)
	for range 3 * catalog.KeptEras {
		l, _ := newLeader(r)
		k = first.tier.NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
		r.MustRun(k, time.Second, time.Second)
	}
	return k
}

// requireResumed rebuilds the group from a catalog, and requires it to take up the one that it has now.
func requireResumed(r *coldtest.Rig, survived *catalog.Catalog) {
	r.T.Helper()
	lost := r.Applied
	r.Applied, r.Rebuilt = survived, r.Clock
	_, k := newLeader(r)
	for r.Applied.SurvivedAt(r.Rebuilt) != nil {
		if r.MustRun(k, time.Second, time.Second); k.Health().Undecided {
			r.T.Fatalf("the group cannot choose among %v", k.Histories(""))
		}
	}
	if !r.Applied.Committed(lost.Receipt.Announced) {
		r.T.Fatalf("the group goes on from revision %d, and not from %d", r.Applied.Revision, lost.Revision)
	}
	audit(r, r.Applied)
}

// steadyRig has leaders that last long enough to sweep.
func steadyRig(t *testing.T) *coldtest.Rig {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 40*time.Second, time.Second)
	return r
}

func outlastEras(r *coldtest.Rig) {
	k := changeLeaders(r)
	r.MustRun(k, 300*time.Second, time.Second)
}

func TestASurvivorWhoseEraIsForgottenTakesUpItsHistory(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	survived := r.Applied
	if outlastEras(r); r.Applied.Committed(survived.Stamp()) {
		t.Fatal("the era is still remembered")
	}
	requireResumed(r, survived)
}

func TestTheLineageKeepsTheWritersOfManifestsThatASweepSpares(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	r.Config.ColdRetention, r.Awaited = 640*time.Second, r.Clock
	outlastEras(r)
	for _, name := range r.Names() {
		if o, _ := objstore.ParseName(name); !r.Applied.Committed(o.Stamp) {
			t.Fatalf("%s passes for a rival's", name)
		}
	}
	requireResumed(r, &catalog.Catalog{})
}

func TestADrillElsewhereDoesNotKeepAGroupFromItsOwnHistory(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	drill := r.Clone()
	drill.Site = 1
	_, k := newLeader(r)
	_, kd := newLeader(drill)
	coldtest.RunBoth(r, k, drill, kd, 10)
	requireResumed(r, &catalog.Catalog{})
}

func TestAGroupWithTwoHistoriesAtItsAddressesWaitsForTheOperatorsChoice(t *testing.T) {
	t.Parallel()
	for _, longer := range []string{"own", "drill", "neither"} {
		for _, takesOwn := range []bool{true, false} {
			r := steadyRig(t)
			survived, drill := r.Applied, r.Clone()
			_, k := newLeader(r)
			_, kd := newLeader(drill)
			coldtest.RunBoth(r, k, drill, kd, 10)
			switch longer {
			case "own":
				r.MustRun(k, 20*time.Second, time.Second)
			case "drill":
				drill.MustRun(kd, 20*time.Second, time.Second)
			}
			own := r.Applied.Receipt.Announced
			r.Clock = max(r.Clock, drill.Clock)
			r.Applied, r.Rebuilt = survived, r.Clock
			_, k = newLeader(r)
			r.MustRun(k, 10*time.Second, time.Second)
			k.Histories("1-1") // No history has that.
			r.MustRun(k, 10*time.Second, time.Second)
			if r.Applied.SurvivedAt(r.Rebuilt) == nil || len(k.Histories("")) != 2 || !k.Health().Undecided {
				t.Fatalf("when %s ran longer, the group has chosen by itself, or offers %v", longer, k.Histories(""))
			}
			k.Histories(map[bool]string{true: idOf(own), false: cluster.NoHistory}[takesOwn])
			r.MustRun(k, 2*time.Second, time.Second)
			if r.Applied.Committed(own) != takesOwn || r.Applied.Committed(drill.Applied.Receipt.Announced) || k.Health().Undecided {
				t.Errorf("when %s ran longer, the group has not obeyed the choice", longer)
			}
			audit(r, r.Applied)
		}
	}
}

func TestARehearsalOfRecoveryOnACopyIsNotTakenUp(t *testing.T) {
	t.Parallel()
	for _, current := range []bool{false, true} {
		r := steadyRig(t)
		drill, survived := r.Clone(), &catalog.Catalog{}
		if drill.Site = 1; current {
			survived = r.Applied
		}
		requireResumed(drill, survived)
		_, kd := newLeader(drill)
		drill.MustRun(kd, 5*time.Second, time.Second)
		r.Clock = drill.Clock
		if requireResumed(r, survived); r.Applied.Committed(drill.Applied.Receipt.Announced) {
			t.Error("the group has taken up the copy's history")
		}
	}
}

func TestAManifestOfAForgottenHistoryHasItsLossDeclared(t *testing.T) {
	t.Parallel()
	for _, lasted := range []time.Duration{3 * time.Second, 30 * time.Second} {
		r := steadyRig(t)
		old, later := r.Applied, cluster.Stamp{Leadership: 1, Index: 9}
		_, k := newLeader(r)
		r.Stored = later
		r.MustRun(k, lasted, time.Second)
		r.Stored = cluster.Stamp{} // as in a leader that has stored nothing itself
		r.MustRun(k, 2*time.Second, time.Second)
		r.Applied = old
		for range 2 {
			_, k = newLeader(r)
			if _ = r.Run(k, time.Second, time.Second); r.Lacked != later && !k.Health().Doubts {
				t.Errorf("after %v were forgotten, reads may pass for whole", lasted)
			}
		}
		if _ = r.Run(k, 20*time.Second, time.Second); r.Lacked != later || k.Health().Rival != "" {
			t.Errorf("after %v were forgotten the group lacks %v, and reports %+v", lasted, r.Lacked, k.Health())
		}
	}
}

func TestADrillsPointsAreNoLossOfTheOriginals(t *testing.T) {
	t.Parallel()
	for site, headStart := range []time.Duration{3 * time.Second, 30 * time.Second} {
		r := steadyRig(t)
		drill := r.Clone()
		drill.Site, drill.Stored = uint64(site), cluster.Stamp{Leadership: 1, Index: 9}
		_, kd := newLeader(drill)
		drill.MustRun(kd, headStart, time.Second)
		r.Clock = drill.Clock
		for range 2 {
			_, k := newLeader(r)
			coldtest.RunBoth(r, k, drill, kd, 10)
		}
		if r.Lacked.Index != 0 {
			t.Errorf("a drill at site %d has cost the original %v", site, r.Lacked)
		}
	}
}

func TestAFullBucketKeepsWhatItsLastManifestNames(t *testing.T) {
	t.Parallel()
	for fullAfter := range 60 {
		r := steadyRig(t)
		l, k := newLeader(r)
		r.MustRun(k, k.ages.wait+time.Minute, time.Second)
		puts := 0
		l.Before = func(call string) error {
			if call == "put" {
				l.Full, puts = puts == fullAfter, puts+1
			}
			return nil
		}
		_ = r.Run(k, 60*time.Second, time.Second) // Uploads fail.
		manifests, _ := k.tier.ListManifests(k.folder)
		last, err := k.tier.ReadManifest(manifests[len(manifests)-1])
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range last.Segments {
			if s.To > r.Applied.RetainedFrom && !slices.Contains(r.Names(), s.Name+".sum.000000") {
				t.Fatalf("%s is gone, and %s names it", s.Name, manifests[len(manifests)-1].Name)
			}
		}
	}
}

func TestAGroupWithNoPointsRemembersThatItRanBesideADrill(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	drill := r.Clone()
	r.QuietFrom, drill.QuietFrom, drill.Stored = coldtest.Origin, math.MaxInt64, cluster.Stamp{Leadership: 1, Index: 9}
	_, k := newLeader(r)
	_, kd := newLeader(drill)
	coldtest.RunBoth(r, k, drill, kd, 20)
	_, k = newLeader(r)
	if r.MustRun(k, 20*time.Second, time.Second); r.Lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.Lacked)
	}
}

func TestADrillElsewhereHidesNoRollbackAndTheDoubtIsAProblem(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	old, later, drill := r.Applied, cluster.Stamp{Leadership: 1, Index: 9}, r.Clone()
	drill.Site, r.Stored = 1, later
	_, k := newLeader(r)
	_, kd := newLeader(drill)
	coldtest.RunBoth(r, k, drill, kd, 3)
	r.Applied, r.Stored = old, cluster.Stamp{}
	_, k = newLeader(r)
	coldtest.RunBoth(r, k, drill, kd, 1)
	if problems := k.Health().Problems(); !slices.ContainsFunc(problems, func(p cluster.Problem) bool { return cluster.Kinds[p.Kind] == cluster.Failing }) {
		t.Errorf("while reads fail, the problems are %v", problems)
	}
	if coldtest.RunBoth(r, k, drill, kd, 10); r.Lacked != later {
		t.Error("the loss is not declared")
	}
}

func TestASecondRollbackHidesNoLossBehindAnIdleHistory(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	old, later := r.Applied, cluster.Stamp{Leadership: 1, Index: 9}
	_, k := newLeader(r)
	r.Stored = later
	r.MustRun(k, 3*time.Second, time.Second)
	r.Awaited = r.Clock // The gap keeps the forgotten manifests in the bucket.
	for rollback := range 2 {
		r.Applied, r.Stored, r.Lacked = old, cluster.Stamp{}, cluster.Stamp{}
		_, k = newLeader(r)
		if _ = r.Run(k, 30*time.Second, time.Second); r.Lacked != later {
			t.Errorf("after rollback %d the group lacks %v", rollback+1, r.Lacked)
		}
	}
}

func TestAGroupWithNoPointsDoesNotTakeADrillThatItNeverSawForItsFuture(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	drill := r.Clone()
	r.QuietFrom, drill.QuietFrom, drill.Stored = coldtest.Origin, math.MaxInt64, cluster.Stamp{Leadership: 1, Index: 9}
	_, k := newLeader(r)
	r.MustRun(k, time.Second, time.Second)
	_, kd := newLeader(drill)
	drill.MustRun(kd, 20*time.Second, time.Second)
	r.Clock = drill.Clock
	_, k = newLeader(r)
	if r.MustRun(k, 20*time.Second, time.Second); r.Lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.Lacked)
	}
}

func TestASurvivorWithEditsThatWereNeverCommittedTakesUpItsHistory(t *testing.T) {
	t.Parallel()
	for _, newLeadership := range []bool{false, true} {
		r := steadyRig(t)
		cutOff := r.Clone()
		editor := catalog.NewEditor(cutOff.Lead(), r.Applied.Stamp().Writer)
		if newLeadership {
			editor.Writer += 2
		}
		if _, err := editor.Propose(catalog.Edit{Kind: catalog.Intend, Task: catalog.Uploading}); err != nil {
			t.Fatal(err)
		}
		_, k := newLeader(r)
		r.MustRun(k, 20*time.Second, time.Second)
		requireResumed(r, cutOff.Applied)
	}
}
