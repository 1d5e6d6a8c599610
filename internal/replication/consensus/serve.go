package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// This file serves a replica's checkpoint to its peers.

type imageRequest struct {
	transfer.Caller
	MinIndex uint64
	Lend     bool `json:",omitempty"` // the caller has no checkpoint to go on from, and needs all the files
}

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
	if req.Lend {
		h.fileServer.Lend(req.Caller, r.dir, cp.Files)
	}
	return cp, nil
}
