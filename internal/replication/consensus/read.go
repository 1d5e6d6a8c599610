package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// readRetryTicks is how long to wait for a read index, since the library drops requests without notice.
const readRetryTicks = 2

// reads batches linearizable reads into rounds, one at a time. A read is served by any round that starts
// after it arrives.
type reads struct {
	readWanted, readAsked, readDone uint64 // numbers of rounds
	readIndex                       uint64 // from round readDone
	readAskedAt                     uint64 // in ticks
	// readBase starts the rounds' numbers on the wire, so that an answer to an earlier boot matches none.
	readBase uint64
}

// Read returns the machine once it has applied all that was acknowledged before the call.
func (r *Replica) Read(timeout time.Duration) (Machine, error) {
	deadline := sched.After(r.host.Runtime, timeout)
	var round, index uint64
	r.drive(func() {
		r.rouse()
		round = r.readAsked + 1
		r.readWanted = round
		if r.readDone == r.readAsked {
			r.askReadIndex()
		}
	})
	r.host.flush()
	var machine Machine
	r.await(deadline.Left(), func() bool {
		if index == 0 && round != 0 && r.readDone >= round {
			index = r.readIndex
		}
		if index != 0 && r.applied >= index {
			machine = r.machine
		}
		return machine != nil || r.stopped
	})
	if machine == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "group %d has no majority, or this replica is catching up", r.Group)
	}
	return machine, nil
}

func (r *Replica) askReadIndex() {
	if r.readBase == 0 {
		r.readBase = r.host.Runtime.Rand()
	}
	r.readAsked++
	r.readAskedAt = r.ticks
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.readBase+r.readAsked))
}

func (r *Replica) finishReads(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 8 {
			continue
		}
		round := binary.LittleEndian.Uint64(state.RequestCtx) - r.readBase
		if round <= r.readDone || round > r.readAsked {
			continue
		}
		r.readDone, r.readIndex = round, state.Index
		if r.leading {
			// A lone voter answers without having committed an entry in its term.
			r.readIndex = max(r.readIndex, r.termStart)
		}
		r.changed.Changed()
		if r.readWanted > r.readAsked {
			r.askReadIndex()
		}
	}
}

func (r *Replica) retryReads() {
	if r.readDone < r.readWanted && r.ticks-r.readAskedAt >= readRetryTicks {
		r.askReadIndex()
	}
}
