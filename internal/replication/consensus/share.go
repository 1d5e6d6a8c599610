package consensus

import (
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A machine may name sealed files in its log's entries. The leader asks first whether a majority has them, and
// the others fetch them by name.

// holdingWait is how long a replica that is asked for files waits for them to arrive.
const holdingWait = borrowTimeout / 4

type holdingRequest struct {
	transfer.Caller
	Names []string
}

// HeldByMajority reports whether a majority of the voters, counting this one, have some sealed files. It returns as
// soon as they do, and otherwise within about a second.
func (f *Files) HeldByMajority(names []string) bool {
	r := f.r
	var members durable.Membership
	r.locked(func() { members = r.conf() })
	voters := members.Voting()
	holders := make([]atomic.Bool, len(voters))
	var open atomic.Int64
	var answered sched.Watch
	for i, id := range voters {
		if id == r.ID {
			holders[i].Store(true)
			continue
		}
		voter, known := r.host.calleeOfReplica(r.Group, id)
		if !known {
			continue
		}
		open.Add(1)
		request := holdingRequest{f.caller(), names}
		r.host.Runtime.Go(func() {
			if holds, err := rpc.AskJSON[bool](r.host.Endpoint, voter, rpc.KindHolding, borrowTimeout, request); err == nil && holds {
				holders[i].Store(true)
			}
			open.Add(-1)
			answered.Changed()
		})
	}
	enough := func() bool {
		return members.Majority(func(id uint64) bool { return holders[slices.Index(voters, id)].Load() })
	}
	answered.Await(r.host.Runtime, sched.Forever, func() bool { return enough() || open.Load() == 0 })
	return enough()
}

func (h *Host) serveHolding(_ string, req holdingRequest) (holds bool, err error) {
	r, err := h.replicaFor(req.Caller)
	if err != nil {
		return false, err
	}
	r.locked(func() {
		// A resting replica never applies the entry that asks for the files. If its peers are too few, it has to be told.
		if r.resting() && r.peers.said(r.leader).cover != current {
			r.Files.wanted = req.Names
			r.wake.Notify()
		}
	})
	for deadline := sched.After(h.Runtime, holdingWait); ; {
		obtained := h.obtained.Load()
		present, err := h.FS.List(r.dir)
		holds = !slices.ContainsFunc(req.Names, func(name string) bool { return !slices.Contains(present, name) })
		if holds || err != nil || !h.obtaining.Await(h.Runtime, deadline.Left(), func() bool { return h.obtained.Load() != obtained }) {
			return holds, err
		}
	}
}

func (s *sharer) noteObtained() {
	s.obtained.Add(1)
	s.obtaining.Changed()
}

// sharer counts the files that a host's replicas have obtained.
type sharer struct {
	obtained  atomic.Int64
	obtaining sched.Watch
}
