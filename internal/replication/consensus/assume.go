package consensus

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// This package relies on some behaviour that the Raft library has, and does not promise. If another version of the library
// changed it, replicas could silently differ. So each reliance is checked here, and a breach ends the node with a panic,
// as the library's own checks do.
//
// One more needs no check. storage.Entries may return no entry for a follower, though the library asks for at least one. The
// library then sends nothing or an empty append, and asks again later. TestALeaderRestsAsLongAsItReadsItsLogForALaggingFollower shows that.

// assume panics with the error of a check.
func assume(err error) {
	if err != nil {
		panic(fmt.Errorf("the Raft library does not behave as this program assumes: %w", err))
	}
}

// checkOutgoing checks the entries that a leader is about to send.
//   - storage.Entries leaves out the data unless it concludes that the entries are for a follower. Those that are sent must have it.
//   - beginLeadership changes the first entry of a term in place, which must reach every message that holds the entry.
func checkOutgoing(entries []*pb.Entry, log *raftLog, newest durable.Leadership) error {
	for _, e := range entries {
		index := e.GetIndex()
		if index == newest.First && (e.GetType() != durable.EntryLeadership || len(e.Data) == 0) {
			return fmt.Errorf("entry %d begins a leadership, and is sent without its id", index)
		}
		if index <= log.base || index > log.last() {
			continue // it has yet to be queued for the disk, so it did not come from storage.Entries
		}
		if held := log.at(index); held.term == e.GetTerm() && int(held.size) != len(e.Data) {
			return fmt.Errorf("entry %d has %d bytes, and is sent with %d", index, held.size, len(e.Data))
		}
	}
	return nil
}

// checkCommitted checks an entry that the library reports as committed, after those up to an index. The applier reads such entries
// from the log by their indexes, so they must come in order, and the log must hold them already.
func checkCommitted(e *pb.Entry, after uint64, log *raftLog) error {
	if e.GetIndex() != after+1 {
		return fmt.Errorf("entry %d is committed next after %d", e.GetIndex(), after)
	}
	if term, err := log.term(e.GetIndex()); err != nil || term != e.GetTerm() {
		return fmt.Errorf("entry %d of term %d is committed, and is not in the log", e.GetIndex(), e.GetTerm())
	}
	return nil
}
