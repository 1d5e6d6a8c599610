package consensus

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
)

// memberChanges proposes a leader's changes of membership, and applies the committed ones. The replica's lock guards it.
type memberChanges struct {
	r         *Replica
	ledAt     uint64 // the tick in which it last came to lead
	voters    int    // how many there were at the last look
	proposed  uint64 // the index of the last change that it proposed
	confirmAt uint64 // the first index that it logged after the last removal was committed
}

// stopLeading forgets the indexes, since another leader may replace those entries.
func (c *memberChanges) stopLeading() { c.proposed, c.confirmAt = 0, 0 }

// propose proposes the next step toward the membership that control wants.
func (c *memberChanges) propose(group *cluster.Group) {
	r := c.r
	if !r.leading || !describes(group, r.conf()) || r.termStart == 0 || r.committed < max(r.termStart, c.proposed) {
		return
	}
	if len(r.conf().Voters) == 1 && !ordered(r.machine, group) {
		return
	}
	in := memberSituation{
		self: r.ID, view: r.host.view.Load(), group: group, members: r.conf(), peers: &r.peers, followers: r.followers,
		commit: r.hard.Commit, ledFor: r.ticks - c.ledAt, unconfirmed: r.log.last() < c.confirmAt, witnesses: r.recorder.prepare(group.Witnesses),
		mayEndExchange: r.recorder.gate.MayEndExchange(r.conf()),
	}
	if change := in.nextChange(); change != nil && r.node.ProposeConfChange(change) == nil {
		c.proposed = r.log.last() + 1
	}
}

// settledRevision returns the membership's revision, or 0 while most voters may not know that a removal is committed.
// They learn that durably with any later entry, such as a new leader's first.
func (c *memberChanges) settledRevision() uint64 {
	r := c.r
	if r.committed < c.confirmAt || len(r.conf().Former) > 0 {
		return 0
	}
	return r.conf().Revision
}

// withholds reports whether a leader must drop a message, because its receiver could otherwise come to have the longest log and yet stand
// for no election. The others' proofs might demand that log after a power cut, and none of them could then lead. So a learner gets its
// promotion only once that is committed, and a voter is not told that its removal is. An exchange needs no such care for the leaver, since it
// leaves enough voters for a proof to do without that log. The library takes the message for lost.
func (c *memberChanges) withholds(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp && m.GetType() != pb.MsgHeartbeat {
		return false
	}
	for _, e := range m.Entries {
		if change, _ := confChangeOf(e); e.GetIndex() > m.GetCommit() && hasStep(change, pb.ConfChangeAddNode, m.GetTo()) {
			return true
		}
	}
	return c.removes(m.GetTo(), m.GetCommit())
}

// removesLeader reports whether a leader was elected with its own removal in its log. It must then add nothing to that
// log, for the reason given at withholds.
func (c *memberChanges) removesLeader() bool { return c.removes(c.r.ID, c.r.termStart) }

// removes reports whether a pending change up to an index removes a member, other than by an exchange.
func (c *memberChanges) removes(id, upTo uint64) bool {
	for change := range c.pending(upTo) {
		if _, exchange := change.EnterJoint(); !exchange && hasStep(change, pb.ConfChangeRemoveNode, id) {
			return true
		}
	}
	return false
}

func hasStep(change *pb.ConfChangeV2, kind pb.ConfChangeType, id uint64) bool {
	return slices.ContainsFunc(change.GetChanges(), func(c *pb.ConfChangeSingle) bool { return c.GetType() == kind && c.GetNodeId() == id })
}

// pending yields the changes in the log, up to an index, that have yet to take effect here.
func (c *memberChanges) pending(upTo uint64) iter.Seq[*pb.ConfChangeV2] {
	return func(yield func(*pb.ConfChangeV2) bool) {
		log := c.r.log
		for index := max(c.r.committed, log.base) + 1; index <= min(upTo, log.last()); index++ {
			if s := log.at(index); !s.ordinary() {
				if change, _ := confChangeOf(&pb.Entry{Type: pb.EntryType(s.kind).Enum(), Data: s.data}); change != nil && !yield(change) {
					return
				}
			}
		}
	}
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
	return change.AsV2(), err == nil && len(change.AsV2().Context) >= revisionBytes
}

// A change's context is the revision of the group's record. One that changes the witnesses goes on with a witnessList in JSON.
const revisionBytes = 8

type witnessList struct {
	ID    uint64
	Nodes []string
}

// changed returns the membership after a change. It returns false for one from before the group was rebuilt, which is passed over.
func changed(conf durable.Membership, change *pb.ConfChangeV2) (next durable.Membership, ok bool) {
	next = conf
	if next.Revision = binary.LittleEndian.Uint64(change.Context); next.Revision < conf.Revision {
		return conf, false
	}
	if list := (witnessList{}); json.Unmarshal(change.Context[revisionBytes:], &list) == nil {
		next.Witnesses, next.WitnessList = list.Nodes, list.ID
	}
	if _, joint := change.EnterJoint(); joint {
		next.Outgoing = conf.Voters
	} else if change.LeaveJoint() {
		next.Outgoing = nil
	}
	for _, c := range change.Changes {
		if c.GetType() != pb.ConfChangeUpdateNode {
			next.Voters = withOrWithout(next.Voters, c.GetNodeId(), c.GetType() == pb.ConfChangeAddNode)
			next.Learners = withOrWithout(next.Learners, c.GetNodeId(), c.GetType() == pb.ConfChangeAddLearnerNode)
		}
	}
	next.Former = slices.DeleteFunc(slices.Clone(conf.Voting()), func(id uint64) bool { return slices.Contains(next.Voting(), id) })
	return next, true
}

// withOrWithout returns a new set of ids, in order.
func withOrWithout(ids []uint64, id uint64, with bool) []uint64 {
	ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
	if with {
		ids = append(ids, id)
	}
	return slices.Sorted(slices.Values(ids))
}

// memberships returns the membership that is in force here, and those that the rest of the log would bring.
func (r *Replica) memberships() insync.Memberships {
	if len(r.conf().Voters) == 0 {
		return nil
	}
	all := insync.Memberships{r.conf()}
	for change := range r.changes.pending(r.log.last()) {
		if next, ok := changed(all[len(all)-1], change); ok {
			all = append(all, next)
		}
	}
	return all
}

func (c *memberChanges) apply(index uint64, change *pb.ConfChangeV2) {
	r := c.r
	next, ok := changed(r.conf(), change)
	if !ok {
		return
	}
	r.node.ApplyConfChange(change)
	if r.leading && len(next.All()) < len(r.conf().All()) {
		c.confirmAt = r.log.last() + 1
	}
	if next.WitnessList != r.conf().WitnessList {
		r.logger.Info("witnesses changed", "nodes", next.Witnesses)
	} else {
		r.logger.Info("membership changed", "voters", len(next.Voters), "learners", len(next.Learners), "exchanging", next.Exchanging())
	}
	r.confs = append(r.confs, confAt{index, next})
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
