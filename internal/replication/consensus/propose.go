package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// maxPendingBytes bounds what a leader has proposed and not yet applied.
	maxPendingBytes = 16 << 20
	// A leader takes no proposal while one that is committed has waited behindTicks to be applied. Its caller
	// would give up and send it again, and the work for both would be in vain.
	behindTicks = 10
)

var (
	errBusy      = rpc.Errorf(rpc.Overloaded, "the group's log is not keeping up")
	errUncertain = rpc.Errorf(rpc.Unavailable, "the leader changed before the write's outcome was known")
	errTimeout   = rpc.Errorf(rpc.Unavailable, "the group did not answer in time")
)

type proposal struct {
	index, term uint64
	size        int64
	took        int // ticks until it was committed
	waited      int // ticks since it was committed
	done        func(result []byte, err error)
}

type proposals struct {
	pending      []proposal // in order of index
	pendingBytes int64
	ackedAt      map[uint64]uint64 // by follower, the tick in which it last acknowledged entries
}

// Propose copies data into the log. Unless it returns an error, done is called once: with the machine's
// result, or with an error that leaves open whether the entry is committed. done must neither block nor call
// the replica.
func (r *Replica) Propose(data []byte, done func(result []byte, err error)) error {
	err := error(&rpc.Error{Code: rpc.NotLeader})
	r.drive(func() {
		size := int64(len(data)) + slotBytes
		switch {
		case !r.leading:
			err = r.notLeader()
		case r.machine == nil || r.replaying():
			// The answer would wait for the whole replay, even if another member led long before that.
		case len(r.pending) > 0 && (r.pendingBytes+size > maxPendingBytes || r.pending[0].waited >= behindTicks):
			err = errBusy
		case r.logProposal(data): // it fails while leadership is being handed over
			r.pending = append(r.pending, proposal{r.log.last() + 1, r.hard.Term, size, 0, 0, done})
			r.pendingBytes += size
			err = nil
			r.askWanted()
		}
	})
	r.host.flush()
	return err
}

// Commit proposes data and waits for the machine's result.
func (r *Replica) Commit(data []byte, timeout time.Duration) ([]byte, error) {
	var result []byte
	var failure error
	applied := r.host.Runtime.NewSignal()
	err := r.Propose(data, func(value []byte, err error) {
		result, failure = value, err
		applied.Notify()
	})
	if err != nil {
		return nil, err
	}
	if !applied.Wait(timeout) {
		return nil, errTimeout
	}
	return result, failure
}

func (r *Replica) noteAck(follower uint64) {
	if r.ackedAt == nil {
		r.ackedAt = map[uint64]uint64{}
	}
	r.ackedAt[follower] = r.ticks
}

// needless reports whether a message only asks after a data group's follower that has just acknowledged entries, which
// showed each side that the other is there. That is a heartbeat that confirms no read, or the empty append that the library
// sends for each answer to a heartbeat while entries are on their way.
func (r *Replica) needless(m *pb.Message) bool {
	asking := m.GetType() == pb.MsgHeartbeat && len(m.Context) == 0 || m.GetType() == pb.MsgApp && len(m.Entries) == 0
	at, ever := r.ackedAt[m.GetTo()]
	return asking && r.Group != cluster.ControlGroup && ever && at+1 >= r.ticks
}

func (r *Replica) ageProposals() {
	for i := range r.pending {
		if p := &r.pending[i]; p.index <= r.committed {
			p.waited++
		} else {
			p.took++
		}
	}
}

// failProposals answers the proposals above an index, whose fate this replica may never learn.
func (r *Replica) failProposals(above uint64) {
	r.pending = slices.DeleteFunc(r.pending, func(p proposal) bool {
		if p.index > above {
			r.pendingBytes -= p.size
			p.done(nil, errUncertain)
		}
		return p.index > above
	})
}

// answerProposal passes the result of an applied entry to whoever proposed it here.
func (r *Replica) answerProposal(index, term uint64, result []byte) {
	for len(r.pending) > 0 && r.pending[0].index <= index {
		p := r.pending[0]
		r.pending[0], r.pending = proposal{}, r.pending[1:]
		r.pendingBytes -= p.size
		if p.index == index && p.term == term {
			r.belated = p.took > belatedTicks
			p.done(result, nil)
		} else {
			p.done(nil, errUncertain)
		}
	}
}
