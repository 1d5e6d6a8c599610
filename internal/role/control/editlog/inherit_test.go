package editlog

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestALostDeleteIsCarriedOutOnceUnlessValuesMayHaveFollowedIt(t *testing.T) {
	other := deletion("other", 0, hour, "b")
	imported, replaced := cluster.EditRequest{RequestID: "i", Kind: cluster.EditImport}, cluster.EditRequest{RequestID: "r", Kind: cluster.EditReplace}
	for name, c := range map[string]struct {
		before, lostAfter, since []cluster.EditRequest
		runs, fails              bool
	}{
		"a delete since":         {since: []cluster.EditRequest{other}},
		"an import since":        {since: []cluster.EditRequest{imported}, fails: true},
		"an import that ran on":  {before: []cluster.EditRequest{imported}, since: []cluster.EditRequest{other}, runs: true, fails: true},
		"an import before":       {before: []cluster.EditRequest{imported}, since: []cluster.EditRequest{other}},
		"a replace before":       {before: []cluster.EditRequest{replaced}, since: []cluster.EditRequest{other}},
		"a replace since":        {since: []cluster.EditRequest{replaced}, fails: true},
		"a lost replace after":   {lostAfter: []cluster.EditRequest{replaced}, since: []cluster.EditRequest{other}, fails: true},
		"its request id is used": {since: []cluster.EditRequest{deletion("lost", 0, hour, "b")}},
	} {
		for _, sameNumber := range []bool{false, true} {
			r := newRig(t)
			begin := func(requests ...cluster.EditRequest) {
				for _, req := range requests {
					r.must(req)
				}
			}
			begin(c.before...)
			if len(c.before) > 0 && !c.runs {
				r.view.Edits.Records[0].State = cluster.EditDone
			}
			old := r.view.Edits
			if sameNumber {
				r.view.Incarnation = cluster.Incarnation(0).Next(0)
			}
			begin(slices.Concat([]cluster.EditRequest{deletion("lost", 0, hour, "a")}, c.lostAfter)...)
			lost := r.view.Edits
			r.view.Edits, r.view.Incarnation = old, cluster.Incarnation(0).Next(1<<40)
			begin(c.since...)
			taken := r.view.Edits.Last
			for range 2 {
				r.view.Edits = r.view.Edits.With(Inherit(r.view, lost))
			}
			carried := 0
			for e := range r.view.Edits.Deletes(taken) {
				if slices.Contains(e.Meters, "a") && e.Number <= r.view.Edits.LastDelete {
					carried++
				}
			}
			failed := slices.ContainsFunc(r.view.Edits.Records, func(e cluster.Edit) bool { return e.RequestID == "lost" && e.State == cluster.EditFailed })
			if failed != c.fails || failed != (carried == 0) || carried > 1 {
				t.Errorf("%s, with one number for two edits: %v: the record is %+v", name, sameNumber, r.view.Edits)
			}
		}
	}
}

func TestALostDeleteIsDoneOnlyWithItsSuccessor(t *testing.T) {
	r := newRig(t)
	r.must(deletion("lost", 0, hour, "a"))
	lost := r.view.Edits
	r.view.Edits, r.view.Incarnation = cluster.Edits{}, r.view.Incarnation.Next(0)
	r.must(deletion("other", 0, hour, "b"))
	r.view.Edits = r.view.Edits.With(Inherit(r.view, lost))
	for _, want := range []cluster.EditState{cluster.EditPurging, cluster.EditDone} {
		changes, _ := NewRound(r.view, 800*hour).Conclude(nil)
		if r.view.Edits = r.view.Edits.With(changes); r.view.Edits.Find(1).State != want {
			t.Errorf("the record is %+v, want the lost delete %s", r.view.Edits, want)
		}
	}
}

// This is expected to fail. Nothing shows which meters a replace has set, so it may have stored values that the delete must spare.
func TestALostDeleteIsCarriedOutAfterAReplace(t *testing.T) {
	r := newRig(t)
	r.must(deletion("lost", 0, hour, "a"))
	lost := r.view.Edits
	r.view.Edits, r.view.Incarnation = cluster.Edits{}, r.view.Incarnation.Next(0)
	r.must(cluster.EditRequest{RequestID: "r", Kind: cluster.EditReplace})
	if found := Inherit(r.view, lost).Records[0]; found.State == cluster.EditFailed {
		t.Skipf("a known issue: %s", found.Reason)
	}
	t.Error("the known issue is gone, so let this test require that")
}
