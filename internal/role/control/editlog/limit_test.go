package editlog

import (
	"fmt"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// This is expected to fail. The record of a delete that is done stays in the view, and so counts against the limit.
func TestDeletesThatAreDoneLeaveRoomForMore(t *testing.T) {
	const meters, idBytes = 1000, 33
	r := newRig(t)
	for n := range 2 * MaxDeleteBytes / (meters * idBytes) {
		req := deletion(fmt.Sprint(n), 0, hour)
		for i := range meters {
			req.Meters = append(req.Meters, fmt.Sprintf("%0*d", idBytes, n*meters+i))
		}
		number, err := r.begin(req)
		if rpc.CodeOf(err) == rpc.Conflict {
			t.Skipf("a known issue: %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
		r.view.Edits.Find(number).State = cluster.EditDone
	}
	t.Error("the known issue is gone, so let this test require that")
}

func TestFortyThousandCustomersCanBeErasedOneByOne(t *testing.T) {
	r := newRig(t)
	r.view.Edits.Last = 40_000
	for n := range r.view.Edits.Last {
		id := fmt.Sprintf("%033d", n)
		r.view.Edits.Records = append(r.view.Edits.Records, cluster.Edit{EditRequest: deletion(id, 0, hour, id), Number: n + 1})
	}
	r.must(deletion("next", 0, hour, "a"))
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
