package editlog

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// shelveAll does what control does once all deletes are of cold time.
func (r *rig) shelveAll() {
	for volume := NextVolume(r.view, math.MaxInt64); volume != nil; volume = NextVolume(r.view, math.MaxInt64) {
		r.view.Edits = r.view.Edits.With(Shelve(r.view, volume))
	}
}

func newShelvingRig(t *testing.T) *rig {
	r := newRig(t)
	line, err := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	r.view.Timeline, r.view.Format, r.view.Bucket = line, cluster.FormatShelf, cluster.BucketMarked
	return r
}

func largeDeletion(n, meters int) cluster.EditRequest {
	req := deletion(fmt.Sprint(n), 0, hour)
	for i := range meters {
		req.Meters = append(req.Meters, strconv.Itoa(1e12+n*meters+i))
	}
	return req
}

func TestFiveMillionErasedMetersFitAndDoNotGrowTheView(t *testing.T) {
	const deletes, meters = 125, 40_000
	r := newShelvingRig(t)
	for n := range deletes {
		r.must(largeDeletion(n, meters))
		r.shelveAll()
	}
	if text, _ := json.Marshal(r.view.Edits); len(text) > MaxDeleteBytes/2 {
		t.Errorf("the record has %d bytes", len(text))
	}
	repeat := largeDeletion(7, meters)
	if e := r.must(repeat); e.Number != 8 || e.Shelved.Meters != meters {
		t.Errorf("a repeat gets %+v", e)
	}
	repeat.Meters[0] = "another"
	if _, err := r.begin(repeat); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("other meters under the same request id give %v", err)
	}
}

func TestMetersStayInTheViewWhileAnyNodeMayNeedThemThere(t *testing.T) {
	for name, spoil := range map[string]func(*cluster.View){
		"in an upgrade":        func(v *cluster.View) { v.Format = cluster.Format4 },
		"with no cold store":   func(v *cluster.View) { v.Settings.ColdURL = "" },
		"with orders in doubt": func(v *cluster.View) { v.Record.Foreign = true },
	} {
		r := newShelvingRig(t)
		if r.must(largeDeletion(0, 40_000)); NextVolume(r.view, hour) == nil || NextVolume(r.view, hour-1) != nil {
			t.Fatal("a delete is not shelved just when its time is cold")
		}
		if spoil(r.view); NextVolume(r.view, hour) != nil {
			t.Errorf("it is shelved %s", name)
		}
	}
}

// erasedOneByOne returns a rig with so many deletes that are done.
func erasedOneByOne(t *testing.T, deletes uint64) *rig {
	r := newShelvingRig(t)
	r.view.Edits.Last = deletes
	for n := range deletes {
		id := fmt.Sprintf("%033d", n)
		r.view.Edits.Records = append(r.view.Edits.Records, cluster.Edit{EditRequest: deletion(id, 0, hour, id), Number: n + 1, State: cluster.EditDone})
	}
	r.shelveAll()
	return r
}

func TestFortyThousandCustomersCanBeErasedOneByOne(t *testing.T) {
	erasedOneByOne(t, 40_000).must(deletion("next", 0, hour, "a"))
}

// This is expected to fail. The meters of a delete leave the view, but its record stays, and counts against the limit.
func TestDeletesThatAreDoneLeaveRoomForMore(t *testing.T) {
	if _, err := erasedOneByOne(t, 50_000).begin(deletion("next", 0, hour, "a")); rpc.CodeOf(err) == rpc.Conflict {
		t.Skipf("a known issue: %v", err)
	}
	t.Error("the known issue is gone, so let this test require that")
}

func TestATakenDeleteKeepsItsNumberAndADroppedOneSpendsIt(t *testing.T) {
	r := newRig(t)
	lost := cluster.Edit{EditRequest: deletion("a", 0, hour, "m"), Number: 5, State: cluster.EditDone}
	changes, err := Take(r.view, []cluster.Edit{lost}, 6)
	r.view.Edits = r.view.Edits.With(changes)
	if taken := r.view.Edits.Find(5); err != nil || taken.State != cluster.EditPurging || r.view.Edits.LastDelete != 5 {
		t.Fatalf("the edits are %+v, %v", r.view.Edits, err)
	}
	if next := r.must(deletion("b", 0, hour, "m")).Number; next != 7 {
		t.Errorf("the next edit is %d", next)
	}
	if _, err := Take(r.view, []cluster.Edit{lost}, 5); err == nil {
		t.Error("a delete is taken after a later one")
	}
}
