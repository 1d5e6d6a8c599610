package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/acks"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

var (
	errBusy    = rpc.Errorf(rpc.Overloaded, "the group's log is not keeping up")
	errTimeout = rpc.Errorf(rpc.Unavailable, "the group did not answer in time")
)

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
		case r.acks.Full(size):
			err = errBusy
		case r.logProposal(data): // it fails while leadership is being handed over
			r.acks.Add(acks.Proposal{Index: r.log.last() + 1, Term: r.hard.Term, Size: size, Done: done})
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
