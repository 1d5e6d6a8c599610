package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// checkRequestID asks for another change under the id that made a scheme. That must be refused, or get that scheme's answer if
// its release kept no digest of the request.
func checkRequestID(h *host, scheme timeline.Scheme) error {
	current := h.reader.View().Timeline.Current()[0].ID
	result, err := h.node.Agent.Change(cluster.ChangeRequest{RequestID: scheme.RequestID, Changes: []cluster.Change{{Move: current}}})
	if rpc.CodeOf(err) == rpc.Conflict || scheme.Request == 0 && result.Version == scheme.Version {
		return nil
	}
	return errors.Join(err, fmt.Errorf("the id %q of scheme %d gets %+v", scheme.RequestID, scheme.Version, result))
}

func TestARequestIDOutlivesAFoldAndControlsDisks(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		moveRequest := func(id string) cluster.ChangeRequest {
			current := t.routersView().Timeline.Place([]byte(t.meters[0]), timeline.Open-1)
			return cluster.ChangeRequest{RequestID: id, Changes: []cluster.Change{{Move: current.ID}}}
		}
		send := func(request cluster.ChangeRequest) (result cluster.ChangeResult, err error) {
			err = t.ask(router, func() (err error) {
				result, err = router.node.Agent.Change(request)
				return err
			})
			return result, err
		}
		request := moveRequest("first")
		answer, err := send(request)
		t.check("control", err)
		requireRemembered := func(when string) {
			if again, err := send(request); again != answer || err != nil {
				t.Fail(fmt.Errorf("%s, a repeat gets %+v in place of %+v: %w", when, again, answer, err))
			}
			if made, err := send(moveRequest("first")); rpc.CodeOf(err) != rpc.Conflict {
				t.Fail(fmt.Errorf("%s, another request with the id gets %+v: %w", when, made, err))
			}
		}
		for t.routersView().Timeline.Past().Version < 2*timeline.FoldStep {
			_ = t.move(router, t.meters[0])
		}
		requireRemembered("after a fold")

		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
			h.machine.Disk.Wipe()
			h.keptDown--
		}
		t.Sleep(8 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.await("moving again", recoveryLimit, func() error { return t.move(router, t.meters[0]) })
		requireRemembered("after control has lost its disks")
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.Autopilot = 5*time.Second, 5*time.Second, false
	})
}
