package consensus

import (
	"time"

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
		case r.changes.removesLeader():
		case r.acks.Full(size):
			err = errBusy
		case r.node.Propose(data) == nil: // it fails while leadership is being handed over
			r.acks.Add(acks.Proposal{Index: r.log.last() + 1, Term: r.hard.Term, Size: size, Done: done})
			err = nil
			r.placer.proposed += uint64(size)
			r.rounds.askWanted(r.ticks, r.sharing())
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
