package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// readRetryTicks is how long to wait for a read index, since the library drops requests without notice.
const readRetryTicks = 2

// shareWait is how long a crowded leader's read waits for company, which spares it two messages.
const shareWait = 15 * time.Millisecond

// reads batches linearizable reads into rounds. A read is served by any round that starts
// after it arrives.
type reads struct {
	readWanted, readAsked, readDone uint64 // numbers of rounds
	readIndex                       uint64 // from round readDone
	ledRound, ledTerm               uint64 // the last round that confirmed this replica as the leader, and in which term
	readers                         int    // that wait for entries to be applied
	readAskedAt                     uint64 // in ticks
	quickest, quickestAt            uint64 // the follower that last ended a round, and in which tick
	sharingUntil                    uint64 // in ticks: till then a leader's rounds wait for company
	// readBase starts the rounds' numbers on the wire, so that an answer to an earlier boot matches none.
	readBase uint64
}

// Read returns the machine once it has applied all that was acknowledged before the call.
func (r *Replica) Read(timeout time.Duration) (Machine, error) {
	machine, confirm, err := r.ReadAhead(timeout)
	if err == nil {
		err = confirm()
	}
	return machine, err
}

// ReadAhead is Read, except that a leader returns while a majority is still being asked whether it leads. The
// caller can use that time, but must drop what it has read unless confirm then succeeds.
func (r *Replica) ReadAhead(timeout time.Duration) (machine Machine, confirm func() error, err error) {
	deadline := sched.After(r.host.Runtime, timeout)
	var round, index, term uint64
	r.drive(func() {
		r.rouse()
		r.readers++
		if r.committed > r.applied {
			r.wake.Notify()
		}
		round = r.readAsked + 1
		r.readWanted = round
		if r.established() {
			index, term = r.hard.Commit, r.hard.Term
		}
		if !r.sharing() {
			r.askWanted()
		}
	})
	r.host.flush()
	r.await(deadline.Left(), func() bool {
		if index == 0 && round != 0 && r.readDone >= round {
			index = r.readIndex
		}
		if index != 0 && r.applied >= index {
			machine = r.machine
		}
		return machine != nil || r.stopped
	})
	r.locked(func() { r.readers-- })
	if machine == nil {
		return nil, nil, r.unreadable()
	}
	return machine, func() error { return r.confirm(round, term, deadline) }, nil
}

// confirm waits for a round to show that the replica still led in a term. A term of 0 needs no proof.
func (r *Replica) confirm(round, term uint64, deadline sched.Deadline) error {
	confirmed := term == 0
	if !confirmed && !r.await(min(deadline.Left(), shareWait), func() bool { return r.readAsked >= round }) {
		r.drive(r.askWanted)
		r.host.flush()
	}
	r.await(deadline.Left(), func() bool {
		confirmed = confirmed || r.ledTerm == term && r.ledRound >= round
		return confirmed || !r.leading || r.hard.Term != term
	})
	if !confirmed {
		return r.unreadable()
	}
	return nil
}

// ShareRounds has the leader's reads wait for up to shareWait for an entry or for other reads, for the next moments.
func (r *Replica) ShareRounds() {
	const ticks = 3
	r.locked(func() { r.sharingUntil = r.ticks + ticks })
}

func (r *Replica) sharing() bool { return r.established() && r.ticks < r.sharingUntil }

// askWanted starts a round if one is wanted. Unless rounds are shared, it waits for the one that is under way.
func (r *Replica) askWanted() {
	if r.readWanted > r.readAsked && (r.readDone == r.readAsked || r.sharing()) {
		r.askReadIndex()
	}
}

// spared reports whether a message asks a second follower to confirm a read. The quickest one makes a majority of three, and
// the others are asked again with the next tick.
func (r *Replica) spared(m *pb.Message) bool {
	return m.GetType() == pb.MsgHeartbeat && len(m.Context) > 0 && r.quickest != 0 && r.quickestAt == r.ticks &&
		m.GetTo() != r.quickest && len(r.conf().Voting()) <= 3
}

func (r *Replica) unreadable() error {
	return rpc.Errorf(rpc.Unavailable, "group %d has no majority, or this replica is catching up", r.Group)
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
			r.readIndex, r.ledRound, r.ledTerm = max(r.readIndex, r.termStart), round, r.hard.Term
		}
		r.changed.Changed()
		if r.readWanted > r.readAsked && !r.sharing() {
			r.askReadIndex()
		}
	}
}

func (r *Replica) retryReads() {
	if r.readDone < r.readWanted && r.ticks-r.readAskedAt >= readRetryTicks {
		r.askReadIndex()
	}
}
