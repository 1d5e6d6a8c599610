package consensus

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// memberChanges is a leader's memory of its changes of membership.
type memberChanges struct {
	ledAt     uint64 // the tick in which it last came to lead
	voters    int    // how many there were at the last look
	proposed  uint64 // the index of the last change that it proposed
	confirmAt uint64 // the first index that it logged after the last removal was committed
}

// stopLeading forgets the indexes, since another leader may replace those entries.
func (c *memberChanges) stopLeading() { c.proposed, c.confirmAt = 0, 0 }

// reconcile proposes the next step toward the membership that control wants.
func (r *Replica) reconcile(group *cluster.Group) {
	if !r.leading || !describes(group, r.conf()) || r.termStart == 0 || r.committed < max(r.termStart, r.changes.proposed) {
		return
	}
	in := memberSituation{
		self: r.ID, view: r.host.view.Load(), group: group, members: r.conf(), peers: &r.peers, followers: r.followers,
		commit: r.hard.Commit, ledFor: r.ticks - r.changes.ledAt, unconfirmed: r.log.last() < r.changes.confirmAt,
	}
	if change := in.nextChange(); change != nil && r.node.ProposeConfChange(change) == nil {
		r.changes.proposed = r.log.last() + 1
	}
}

// settledRevision returns the membership's revision, or 0 while most voters may not know that a removal is committed. They learn
// that for good with any later entry, such as a new leader's first.
func (r *Replica) settledRevision() uint64 {
	if r.committed < r.changes.confirmAt {
		return 0
	}
	return r.conf().Revision
}

// confChangeOf decodes an entry that changes the membership. It returns nil for any other, and false for one that is malformed.
func confChangeOf(e *pb.Entry) (_ *pb.ConfChangeV2, ok bool) {
	var change interface {
		proto.Message
		pb.ConfChangeI
	}
	switch e.GetType() {
	case pb.EntryConfChange:
		change = &pb.ConfChange{}
	case pb.EntryConfChangeV2:
		change = &pb.ConfChangeV2{}
	default:
		return nil, true
	}
	err := proto.Unmarshal(e.Data, change)
	return change.AsV2(), err == nil && len(change.AsV2().Context) == 8
}

func (r *Replica) changeConf(index uint64, change *pb.ConfChangeV2) {
	revision := binary.LittleEndian.Uint64(change.Context)
	if revision < r.conf().Revision {
		return // it is from before the group was rebuilt
	}
	state := r.node.ApplyConfChange(change)
	next := durable.Membership{Voters: state.Voters, Learners: state.Learners, Outgoing: state.VotersOutgoing, Revision: revision}
	if r.leading && len(next.All()) < len(r.conf().All()) {
		r.changes.confirmAt = r.log.last() + 1
	}
	r.confs = append(r.confs, confAt{index, next})
	r.logger.Info("membership changed", "voters", len(next.Voters), "learners", len(next.Learners), "exchanging", next.Exchanging())
}

// confAt is a membership, and the index from which it holds.
type confAt struct {
	index uint64
	conf  durable.Membership
}

// confHistory is the membership at the checkpoint, and each change since.
type confHistory []confAt

// from returns the history that begins with the membership as of an index.
func (h confHistory) from(index uint64) confHistory {
	i := len(h) - 1
	for h[i].index > index {
		i--
	}
	return h[i:]
}
