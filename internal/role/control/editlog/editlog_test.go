package editlog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const hour = int64(time.Hour)

// rig commits changes to a view as control does.
type rig struct {
	*testing.T
	view *cluster.View
}

func newRig(t *testing.T) *rig {
	view := cluster.EmptyView()
	view.Settings.ColdURL, view.Clock = "s3://cold", cluster.Clock{Time: 1000 * hour, Aged: 1000 * hour, Horizon: 1000*hour + 7}
	return &rig{t, view}
}

func (r *rig) begin(req cluster.EditRequest) (uint64, error) {
	number, changes, err := Begin(r.view, req, 0)
	r.view.Edits = r.view.Edits.With(changes)
	return number, err
}

func (r *rig) must(req cluster.EditRequest) *cluster.Edit {
	r.Helper()
	number, err := r.begin(req)
	if err != nil {
		r.Fatal(err)
	}
	return r.view.Edits.Find(number)
}

func deletion(id string, from, to int64, meters ...string) cluster.EditRequest {
	return cluster.EditRequest{RequestID: id, Kind: cluster.EditDelete, Meters: meters, From: from, To: to}
}

func TestARepeatGetsTheSameEdit(t *testing.T) {
	r := newRig(t)
	first := r.must(deletion("x", 0, math.MaxInt64, "b", "a", "b"))
	if first.To != r.view.Clock.Horizon || !slices.Equal(first.Meters, []string{"a", "b"}) || first.State != cluster.EditPurging {
		t.Errorf("the record is %+v", first)
	}
	r.view.Clock.Horizon += hour
	if again := r.must(deletion("x", 0, math.MaxInt64, "a", "b")); again.Number != first.Number || len(r.view.Edits.Records) != 1 {
		t.Errorf("the repeat made edit %d", again.Number)
	}
	if _, err := r.begin(deletion("x", 0, math.MaxInt64, "a")); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("another request with that id got %v", err)
	}
}

func TestBadRequestsLeaveNoRecord(t *testing.T) {
	for name, req := range map[string]cluster.EditRequest{
		"no kind":              {RequestID: "x"},
		"an import of meters":  {RequestID: "x", Kind: cluster.EditImport, Meters: []string{"a"}},
		"a long id":            deletion(strings.Repeat("x", maxRequestID+1), 0, hour, "a"),
		"no meter":             deletion("x", 0, hour),
		"an empty meter":       deletion("x", 0, hour, ""),
		"no time":              deletion("x", hour, hour, "a"),
		"the future":           deletion("x", 1001*hour, 1002*hour, "a"),
		"from inside a bucket": deletion("x", 1, math.MaxInt64, "a"),
		"to inside a bucket":   deletion("x", 0, hour+1, "a"),
	} {
		r := newRig(t)
		if _, err := r.begin(req); rpc.CodeOf(err) != rpc.Invalid || r.view.Edits.Last != 0 {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestABoundMayCutOnlyAHotBucket(t *testing.T) {
	r, req := newRig(t), deletion("x", 999*hour+1, 999*hour+2, "a")
	if _, _, err := Begin(r.view, req, 1000*hour); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("after a longer retention, got %v", err)
	}
	r.must(req)
}

func TestAReplaceEndsTheOneBefore(t *testing.T) {
	r := newRig(t)
	for i, kind := range []cluster.EditKind{cluster.EditImport, cluster.EditReplace, cluster.EditImport, cluster.EditReplace} {
		r.must(cluster.EditRequest{RequestID: fmt.Sprint(i), Kind: kind})
	}
	for i, want := range []rpc.Code{0, rpc.Conflict, 0, 0, rpc.NotFound} {
		for range 2 {
			changes, err := Finish(r.view, uint64(i+1))
			if r.view.Edits = r.view.Edits.With(changes); rpc.CodeOf(err) != want {
				t.Errorf("finishing edit %d got %v", i+1, err)
			}
		}
	}
}

func TestTheRecordIsBounded(t *testing.T) {
	r, meters := newRig(t), make([]string, 50_000)
	for i := range meters {
		meters[i] = fmt.Sprintf("meter-%07d", i)
	}
	r.must(deletion("a", 0, hour, meters...))
	r.must(deletion("b", 0, hour, meters...))
	if _, err := r.begin(deletion("c", 0, hour, meters...)); rpc.CodeOf(err) != rpc.Conflict {
		t.Fatalf("a delete past the limit got %v", err)
	}
	for i := range KeptOthers + 5 {
		r.must(cluster.EditRequest{RequestID: fmt.Sprint(i), Kind: cluster.EditImport})
		r.view.Edits.Records[len(r.view.Edits.Records)-1].State = cluster.EditDone
	}
	if edits := r.view.Edits; len(edits.Records) != 2+KeptOthers || edits.Find(1) == nil || edits.Find(7) != nil || edits.Find(8) == nil {
		t.Errorf("there are %d records", len(edits.Records))
	}

	r.view.Edits.Records[0].State = cluster.EditDone
	if changes := Expire(r.view); changes.DeletesDropped != 0 {
		t.Error("a delete was dropped before its time had expired")
	}
	r.view.Clock.Aged += int64(r.view.Settings.ColdRetention) + hour
	if r.view.Edits = r.view.Edits.With(Expire(r.view)); r.view.Edits.Find(1) != nil || r.view.Edits.Find(2) == nil {
		t.Error("only the delete that is done should have been dropped")
	}
	r.must(deletion("c", 0, hour, meters...))
}

func TestARebuiltControlUsesNoNumberAgain(t *testing.T) {
	r := newRig(t)
	before := r.view.Edits
	lost := r.must(deletion("a", 0, hour, "a"))
	r.view.Edits, r.view.Incarnation = before, r.view.Incarnation.Next(1)
	if next := r.must(deletion("b", 0, hour, "b")); next.Number <= lost.Number {
		t.Errorf("edit %d follows the lost edit %d", next.Number, lost.Number)
	}
}

func TestARunningImportStaysOnRecord(t *testing.T) {
	r, follower := newRig(t), cluster.Edits{}
	commit := func(changes cluster.Edits, err error) {
		if err != nil {
			t.Fatal(err)
		}
		r.view.Revision++
		changes.Records[0].Revision = r.view.Revision
		r.view.Edits = r.view.Edits.With(changes)
	}
	others := func(count int) {
		for range count {
			commit(Finish(r.view, r.must(cluster.EditRequest{RequestID: fmt.Sprint(r.view.Edits.Last), Kind: cluster.EditImport}).Number))
		}
	}
	long := r.must(cluster.EditRequest{RequestID: "long", Kind: cluster.EditImport}).Number
	others(KeptOthers + 50)
	follower = follower.With(r.view.Edits)
	commit(Finish(r.view, long))
	if others(50); r.view.Edits.Find(long) == nil || len(follower.Records) != KeptOthers+1 {
		t.Fatalf("its sender cannot learn that it is done, or a follower has %d records", len(follower.Records))
	}
	others(KeptOthers / 2)
	if follower = follower.With(r.view.Edits); len(r.view.Edits.Records) != KeptOthers || len(follower.Records) != KeptOthers {
		t.Errorf("%d records stay, and %d on a follower", len(r.view.Edits.Records), len(follower.Records))
	}
}

func TestAReplaceThatKeptNoHistoryIsNeverForgotten(t *testing.T) {
	r := newRig(t)
	r.view.Format = cluster.Format4
	r.must(cluster.EditRequest{RequestID: "old", Kind: cluster.EditReplace})
	if until := r.view.Edits.UnrecordedUntil(); until != math.MaxInt64 {
		t.Errorf("while it runs, its changes are said to end at %d", until)
	}
	r.view.Format = cluster.FormatHistory
	ended := r.view.Clock.Horizon
	for i := range KeptOthers + 10 {
		if !r.must(cluster.EditRequest{RequestID: fmt.Sprint(i), Kind: cluster.EditReplace}).KeepsHistory {
			t.Fatal("a new replace keeps no history")
		}
		r.view.Revision++
		r.view.Clock.Horizon++
		if until := r.view.Edits.UnrecordedUntil(); until < ended || until == math.MaxInt64 || i < KeptOthers-1 && until != ended {
			t.Fatalf("after %d more, its changes are said to end at %d, and not %d", i+1, until, ended)
		}
	}
}

func TestAReasonIsPartOfItsRequest(t *testing.T) {
	r := newRig(t)
	request := cluster.EditRequest{RequestID: "x", Kind: cluster.EditReplace, Motive: "stuck display"}
	r.must(request)
	for motive, want := range map[string]rpc.Code{"another": rpc.Conflict, strings.Repeat("x", maxMotive+1): rpc.Invalid} {
		request.Motive = motive
		if _, err := r.begin(request); rpc.CodeOf(err) != want {
			t.Errorf("the reason %.10q gave %v", motive, err)
		}
	}
}
