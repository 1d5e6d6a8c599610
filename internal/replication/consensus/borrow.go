package consensus

import (
	"bytes"
	"path"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A follower's machine may copy a file from the leader, if that costs less than making it. Nothing here is
// promised, so the machine must be able to make each such file itself.

const borrowTimeout = time.Second

// stretch is the entries above Since and up to Index, which one checkpoint added to the one before it.
type stretch struct{ Since, Index uint64 }

func stretchOf(cp durable.Checkpoint) stretch { return stretch{cp.Since, cp.Index} }

type stateRequest struct {
	transfer.Caller
	stretch
}

// LeadersState returns the state of the leader's checkpoint if that covers exactly the same new entries as the frozen
// state, and otherwise nil. It waits, for at most patience, while the leader may still take such a checkpoint. Only
// Frozen.Write may call it.
func (f *Files) LeadersState(patience time.Duration) []byte {
	r := f.r
	request := stateRequest{Caller: f.caller()}
	r.locked(func() { request.stretch = r.checkpointer.cut })
	for deadline := sched.After(r.host.Runtime, patience); deadline.Left() > 0 && r.Machine() != nil; {
		addr := rpc.LeaderOf(r.Redirect())
		if addr == "" {
			break
		}
		state, err := rpc.CallJSON[[]byte](r.host.Endpoint, addr, rpc.KindState, borrowTimeout, request)
		if err != nil || state != nil {
			return state
		}
	}
	return nil
}

// serveState answers LeadersState. It returns no state and no error if the checkpoint may still come, so that the caller asks
// again.
func (h *Host) serveState(_ string, req stateRequest) ([]byte, error) {
	r, err := h.replicaFor(req.Caller)
	if err != nil {
		return nil, err
	}
	var cp durable.Checkpoint
	if !r.await(borrowTimeout/4, func() bool {
		cp = r.note.Checkpoint
		return cp.Index >= req.Index || r.applied > req.Index && r.checkpointer.cut != req.stretch
	}) {
		return nil, nil
	}
	if stretchOf(cp) != req.stretch {
		return nil, rpc.Errorf(rpc.NotFound, "%s has no checkpoint of just those entries", h.Name)
	}
	var state bytes.Buffer
	err = disk.ReadSealed(h.FS, path.Join(r.dir, cp.State), &state)
	return state.Bytes(), err
}
