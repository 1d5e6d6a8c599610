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

// This is expected to fail. The numbers that a recovery skips depend only on how many recoveries its view has had.
func TestTwoRecoveriesFromOneViewGiveOutDifferentNumbers(t *testing.T) {
	first := func(random uint64) uint64 {
		r := newRig(t)
		r.view.Incarnation = r.view.Incarnation.Next(random)
		return r.must(deletion("a", 0, hour, "m")).Number
	}
	if number := first(1 << 40); number == first(1<<50) {
		t.Skipf("a known issue: both give out %d", number)
	}
	t.Error("the known issue is gone, so let this test require that")
}
