package consensus

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// This file serves a replica's checkpoint to its peers.

const chunkBytes = 1 << 20

// peerRequest names a group and the member that asks, which keeps the groups of two clusters apart.
type peerRequest struct {
	Group timeline.GroupID
	From  uint64
}

type imageRequest struct {
	peerRequest
	MinIndex uint64
	Lend     bool `json:",omitempty"` // the caller has no checkpoint to go on from, and needs all the files
}

type chunkRequest struct {
	peerRequest
	Name   string
	Offset int64
	Check  bool `json:",omitempty"` // the caller has had a damaged copy of the file, and wants no chunk
}

func (r *Replica) peerRequest() peerRequest { return peerRequest{r.Group, r.ID} }

func (h *Host) replicaFor(req peerRequest) (*Replica, error) {
	known, r := false, h.Replica(req.Group)
	if r != nil {
		r.locked(func() { known = slices.Contains(r.conf().All(), req.From) })
	}
	if !known {
		return nil, rpc.Errorf(rpc.Unavailable, "%s does not share group %d with the caller", h.Name, req.Group)
	}
	return r, nil
}

func (h *Host) serveImage(_ string, req imageRequest) (cp durable.Checkpoint, err error) {
	r, err := h.replicaFor(req.peerRequest)
	if err != nil {
		return cp, err
	}
	ready := r.await(copyTimeout/2, func() bool {
		if cp = r.note.Checkpoint; cp.Index < req.MinIndex && r.wantedIndex < req.MinIndex {
			r.wantCheckpoint(req.MinIndex)
		}
		return cp.Index >= req.MinIndex
	})
	if !ready {
		return cp, rpc.Errorf(rpc.Unavailable, "%s has no checkpoint at index %d yet", h.Name, req.MinIndex)
	}
	if req.Lend {
		h.lend(r, req.peerRequest, cp)
	}
	return cp, nil
}

func (r *Replica) fetchChunk(addr, name string, offset int64) ([]byte, error) {
	request, err := json.Marshal(chunkRequest{peerRequest: r.peerRequest(), Name: name, Offset: offset})
	if err != nil {
		return nil, err
	}
	return r.host.Endpoint.Call(addr, rpc.KindFile, copyTimeout, request)
}

// reportDamage has a peer check a file of which it gave a damaged copy. It would otherwise go on offering that one.
func (r *Replica) reportDamage(addr, name string) {
	request := chunkRequest{peerRequest: r.peerRequest(), Name: name, Check: true}
	_, _ = rpc.CallJSON[struct{}](r.host.Endpoint, addr, rpc.KindFile, copyTimeout, request) // the next bad copy is reported too
}

func (h *Host) serveFile(req *rpc.Request) {
	// A chunk waits for room, but not for so long that the peer would do better to make the file itself.
	const patience, look = 100 * time.Millisecond, 10 * time.Millisecond
	h.Runtime.Go(func() {
		chunk, err := h.readChunk(req.Body)
		for waited := time.Duration(0); len(chunk) == chunkBytes && waited < patience && !h.Scheduler.MaySend(chunkBytes); waited += look {
			sched.Sleep(h.Runtime, look)
		}
		req.Reply(chunk, err)
	})
}

func (h *Host) readChunk(request []byte) ([]byte, error) {
	var req chunkRequest
	if err := json.Unmarshal(request, &req); err != nil || req.Name != path.Base(req.Name) {
		return nil, rpc.Errorf(rpc.Invalid, "a request for a file is malformed")
	}
	r, err := h.replicaFor(req.peerRequest)
	if err != nil {
		return nil, err
	}
	if req.Check {
		r.check(req.Name, io.Discard)
		return nil, nil
	}
	chunk, err := r.readChunk(req)
	if disk.Unreadable(err) {
		r.Damage(&disk.CorruptError{Path: path.Join(r.dir, req.Name), Offset: req.Offset, Reason: err.Error()})
	}
	return chunk, err
}

func (r *Replica) readChunk(req chunkRequest) ([]byte, error) {
	h := r.host
	if lent := h.loans.file(req.peerRequest, req.Name); lent != nil {
		return chunkOf(lent, req.Offset)
	}
	file, err := h.FS.Open(path.Join(r.dir, req.Name))
	if errors.Is(err, fs.ErrNotExist) {
		r.check(req.Name, io.Discard)
		return nil, rpc.Errorf(rpc.NotFound, "%s has no file %s", h.Name, req.Name)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return chunkOf(file, req.Offset)
}

func chunkOf(file disk.File, offset int64) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	chunk := make([]byte, max(0, min(chunkBytes, size-offset)))
	if _, err := file.ReadAt(chunk, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return chunk, nil
}
