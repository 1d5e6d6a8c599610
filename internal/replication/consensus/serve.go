package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// This file serves a replica's checkpoint to its peers.

// imageRequest asks for the description of a checkpoint at or above an index.
type imageRequest struct {
	transfer.Caller
	MinIndex uint64
	Pin      bool `json:",omitempty"` // the caller needs all the files, so they must outlast the checkpoint
}

// replicaFor returns the node's replica of a group, if the caller is a member of that.
func (h *Host) replicaFor(req transfer.Caller) (*Replica, error) {
	known, r := false, h.Replica(req.Group)
	if r != nil {
		r.locked(func() { known = slices.Contains(r.conf().All(), req.From) })
	}
	if !known {
		return nil, rpc.Errorf(rpc.Unavailable, "%s does not share group %d with the caller", h.Name, req.Group)
	}
	return r, nil
}

func (h *Host) holderFor(caller transfer.Caller) (transfer.Holder, error) {
	r, err := h.replicaFor(caller)
	if err != nil {
		return nil, err
	}
	return r.Files, nil
}

// serveImage has a checkpoint taken if the present one is too old, and waits briefly for it.
func (h *Host) serveImage(_ string, req imageRequest) (cp durable.Checkpoint, err error) {
	r, err := h.replicaFor(req.Caller)
	if err != nil {
		return cp, err
	}
	ready := r.await(transfer.Timeout/2, func() bool {
		if cp = r.note.Checkpoint; cp.Index < req.MinIndex && r.checkpointer.wantedIndex < req.MinIndex {
			r.checkpointer.want(req.MinIndex)
		}
		return cp.Index >= req.MinIndex
	})
	if !ready {
		return cp, rpc.Errorf(rpc.Unavailable, "%s has no checkpoint at index %d yet", h.Name, req.MinIndex)
	}
	if req.Pin {
		h.fileServer.Pin(req.Caller, r.dir, cp.Files)
	}
	return cp, nil
}
