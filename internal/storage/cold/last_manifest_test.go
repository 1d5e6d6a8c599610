package cold

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestAGroupWhosePointsAreAllErasedKeepsAManifestOnlyBesideADrills(t *testing.T) {
	for _, drilled := range []bool{false, true} {
		r, at := newEditRig(t, false), coldtest.Origin-100*second
		r.commit(readings{{"a", at}: {point.FromFloat(1), point.Missing}}, 0)
		if drilled {
			drill := r.Clone()
			drill.Site = 1
			_, k := newLeader(drill)
			drill.MustRun(k, time.Second, time.Second)
		}
		r.erase("a", at, at+second)
		r.MustRun(r.keeper, r.keeper.ages.wait+2*r.keeper.ages.sweep, time.Second)
		manifests, err := r.keeper.tier.ListManifests(r.keeper.folder)
		own := slices.ContainsFunc(manifests, func(o objstore.Object) bool { return r.Applied.Committed(o.Stamp) })
		if err != nil || objstore.HoldsData(r.Applied) || own != drilled {
			t.Errorf("after a drill: %v, the folder has %v (%v)", drilled, r.Names(), err)
		}
	}
}

func TestNothingCountsAsExpiredInAGroupThatWasOnlyDisturbed(t *testing.T) {
	for name, disturb := range map[string]func(*coldtest.Rig){
		"a new leader awaits tails": func(r *coldtest.Rig) { r.Awaited = r.Applied.Below },
		"it is rebuilt":             func(r *coldtest.Rig) { r.Rebuilt = r.Clock },
		"it has moved":              func(r *coldtest.Rig) { r.Site = 1 },
		"a drill has run": func(r *coldtest.Rig) {
			drill := r.Clone()
			_, k := newLeader(drill)
			drill.MustRun(k, time.Second, time.Second)
		},
	} {
		r := coldtest.NewMerging(t)
		_, k := newLeader(r)
		r.MustRun(k, 30*time.Second, time.Second)
		disturb(r)
		_, k = newLeader(r)
		if r.MustRun(k, 10*time.Second, time.Second); r.Applied.RetainedFrom != 0 {
			t.Errorf("once %s, time counts as expired", name)
		}
	}
}
