package consensus

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// claimTicks is how long the preferred leader must have been fit before it asks to lead. The time before it was preferred counts.
	claimTicks = 15
	// givenTicks is how long a replica that has given way does not ask for the lead again.
	givenTicks = 300
	// offerTicks is how often a follower that needs a copy of the checkpoint is told so.
	offerTicks = 5
)

type leadership struct {
	fitTicks       int           // for which it has been ready to lead, and preferred
	readyTicks     int           // likewise, preferred or not
	leaderCommit   uint64        // the highest commit index in a leader's append
	readsRestUntil time.Duration // no entry is read from the disk for a follower before this
	ledAt          uint64        // the tick in which it last came to lead
	claimAt        uint64        // the first tick in which it may ask for the lead
	sparing        bool          // a majority lives without the members that brim
	cramped        atomic.Bool   // the group has no room for points
	voters         int           // how many there were at the last look
	confProposed   uint64        // the index of the last change of membership proposed here
}

// tick advances the replica's clock.
func (r *Replica) tick(host condition) {
	r.drive(func() {
		r.ticks, r.condition = r.ticks+1, host
		r.commits[r.ticks%uint64(len(r.commits))] = r.groupCommit()
		if r.clockRuns() {
			r.node.Tick()
		}
		r.processReady(false)
		r.retryReads()
		r.ageProposals()
		// A checkpoint can fall due with nothing to apply.
		if r.committed > r.applied && !r.resting() || r.ticks%ticksPerChore == 0 {
			r.wake.Notify()
		}
		group := r.host.group(r.Group)
		r.reviewDuty(group)
		r.reviewRoom(group)
		if r.leading {
			r.fitTicks, r.readyTicks = 0, 0
			r.lead(group)
		} else {
			r.claim(group)
			r.succeed(group)
		}
	})
}

// claim asks for the leadership if control prefers this node. The follower asks, and the leader never
// offers, because only the follower knows how far its machine has come.
func (r *Replica) claim(group *cluster.Group) {
	preferred := group != nil && group.Leader == r.host.Name && r.ticks >= r.claimAt
	r.standAtOnce(preferred)
	r.fitTicks, r.readyTicks = r.fitTicks+1, r.readyTicks+1
	if !r.readyToLead() {
		r.fitTicks, r.readyTicks = 0, 0
	} else if !preferred || !staying(group, r.ID) {
		r.fitTicks = 0
	}
	if r.fitTicks > 0 && r.readyTicks >= claimTicks {
		r.fitTicks, r.readyTicks = 0, 0
		r.node.TransferLeader(r.ID)
	}
}

// GiveWay hands the lead to another replica for a while, whichever the group's record prefers.
func (r *Replica) GiveWay(heir uint64) {
	r.drive(func() {
		r.claimAt = r.ticks + givenTicks
		r.node.TransferLeader(heir)
	})
}

// readyToLead reports whether taking the lead would keep no write waiting: the machine has applied all that was
// committed a tick ago, and no other replica of the node is catching up.
func (r *Replica) readyToLead() bool {
	return r.standing() == current && r.caughtUp() && r.applied >= r.commitAgo(1) && r.host.replays.Load() == 0 && !r.host.Hidden.Load()
}

func (r *Replica) lead(group *cluster.Group) {
	if r.ticks%offerTicks == 0 {
		for id, progress := range r.followers() {
			if progress.State == tracker.StateSnapshot {
				r.node.ReportSnapshot(id, raft.SnapshotFailure)
			}
		}
	}
	if !r.handOver(group) {
		r.reconcile(group)
	}
}

// knows reports whether the node's record of the group is as new as the replica's membership.
func (r *Replica) knows(group *cluster.Group) bool {
	return group != nil && group.Revision >= r.conf().Revision
}

// replaying reports whether a leader has much of its log to apply before it can answer anyone, as one has that won
// its election at rest.
func (r *Replica) replaying() bool {
	return r.applied+caughtUpEntries < r.termStart || r.duty != applying
}

// holdsUp reports whether the leader's disk has stalled, and the group could commit without it.
func (r *Replica) holdsUp() bool {
	if r.condition != stalled {
		return false
	}
	others, voters := 0, r.conf().Voters
	for _, id := range voters {
		if id != r.ID && !r.silent(id) && !r.stuck(id) {
			others++
		}
	}
	return 2*others > len(voters)
}

// handOver reports whether the leader should give way, and has a member to give way to.
func (r *Replica) handOver(group *cluster.Group) bool {
	leaving := r.standing() == unfit || r.knows(group) && !staying(group, r.ID)
	if !leaving && !r.replaying() && !r.holdsUp() {
		return false
	}
	heir := r.heir(group)
	if heir == 0 || !leaving && r.standingOf(heir) != current {
		return false
	}
	r.node.TransferLeader(heir)
	return true
}

// followers yields the progress of the other members, in order of id.
func (r *Replica) followers() func(yield func(uint64, tracker.Progress) bool) {
	progress := map[uint64]tracker.Progress{}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { progress[id] = p })
	return func(yield func(uint64, tracker.Progress) bool) {
		for _, id := range r.conf().all() {
			if id != r.ID && !yield(id, progress[id]) {
				return
			}
		}
	}
}

func (r *Replica) keepsUp(p tracker.Progress) bool {
	return p.State == tracker.StateReplicate && p.RecentActive && p.Match+caughtUpEntries >= r.hard.Commit
}

// heir returns the staying voter of the best standing that is furthest along, or 0 if none is fit and keeps up.
func (r *Replica) heir(group *cluster.Group) (heir uint64) {
	best, match := behind, uint64(0)
	for id, p := range r.followers() {
		s := r.standingOf(id)
		if !p.IsLearner && r.keepsUp(p) && (s > best || s == best && p.Match > match) && (group == nil || staying(group, id)) {
			heir, best, match = id, s, p.Match
		}
	}
	return heir
}

// hasHeir reports whether the replica leads a group that another member could lead.
func (r *Replica) hasHeir() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leading && len(r.conf().Voters) > 1 || len(r.pending) > 0
}

func staying(group *cluster.Group, replica uint64) bool {
	return slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Replica == replica && !m.Leaving })
}

// reconcile proposes the next step toward the membership that control wants.
func (r *Replica) reconcile(group *cluster.Group) {
	if !r.leading || !r.knows(group) || r.termStart == 0 || r.committed < max(r.termStart, r.confProposed) {
		return
	}
	kind, id, ok := r.nextConfChange(group)
	if !ok {
		return
	}
	change := &pb.ConfChange{Type: kind.Enum(), NodeId: new(id), Context: binary.LittleEndian.AppendUint64(nil, group.Revision)}
	if r.node.ProposeConfChange(change) == nil {
		r.confProposed = r.log.last() + 1
	}
}

// nextConfChange adds a member as a learner, promotes it once it keeps up, and only then removes a voter that lives.
func (r *Replica) nextConfChange(group *cluster.Group) (kind pb.ConfChangeType, id uint64, ok bool) {
	conf, allVote := r.conf(), true
	for _, m := range group.Members {
		if !m.Leaving && !slices.Contains(conf.Voters, m.Replica) {
			allVote = false
			if !slices.Contains(conf.Learners, m.Replica) {
				return pb.ConfChangeAddLearnerNode, m.Replica, true
			}
		}
	}
	if allVote && len(conf.Voters)+len(conf.Learners) == len(group.Members) && len(group.Staying()) == len(group.Members) {
		return 0, 0, false
	}
	for id, p := range r.followers() {
		switch wanted := staying(group, id); {
		case wanted && p.IsLearner && r.keepsUp(p):
			return r.promotion(group, id)
		case !wanted && (p.IsLearner || allVote):
			return pb.ConfChangeRemoveNode, id, true
		}
	}
	// Control forgets a leaving member only when no leader could add it again, which takes the new revision.
	return pb.ConfChangeUpdateNode, r.ID, conf.Revision < group.Revision
}

// promotion returns the next step toward a vote for a learner that keeps up. A leaving voter that cannot do its part goes
// first. Counting it in a larger majority would leave the group stuck for good if the newcomer were lost too.
func (r *Replica) promotion(group *cluster.Group, learner uint64) (kind pb.ConfChangeType, id uint64, ok bool) {
	view := r.host.view.Load()
	newcomer := group.Members[slices.IndexFunc(group.Members, func(m cluster.Member) bool { return m.Replica == learner })]
	for _, m := range group.Members {
		switch {
		case !m.Leaving || m.Replica == r.ID || !r.isVoter(m.Replica):
		case !view.Intact(m) || m.Node == newcomer.Node:
			return pb.ConfChangeRemoveNode, m.Replica, true
		case r.silent(m.Replica) || r.stuck(m.Replica):
			// A new leader may not have had its answer yet. And it may return, and help to commit a removal that leaves no majority.
			return pb.ConfChangeRemoveNode, m.Replica, r.ticks-r.ledAt > electionTicks && r.managesWithout(m.Replica)
		case r.brims(m.Replica) && r.managesWithout(m.Replica):
			return pb.ConfChangeRemoveNode, m.Replica, true
		}
	}
	return pb.ConfChangeAddNode, learner, true
}

// managesWithout reports whether most of the other voters have just been heard, and can log.
func (r *Replica) managesWithout(leaver uint64) bool {
	working, voters := 0, r.conf().Voters
	for _, id := range voters {
		if id != leaver && !r.stuck(id) && (id == r.ID || r.ticks-r.heard[id].at <= silentTicks) {
			working++
		}
	}
	return 2*working > len(voters)-1
}

func (r *Replica) changeConf(e *pb.Entry) {
	change := &pb.ConfChange{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(err) // the entry is checksummed, and reconcile made it
	}
	revision := binary.LittleEndian.Uint64(change.Context)
	if revision < r.conf().Revision {
		return // it is from before the group was rebuilt
	}
	state := r.node.ApplyConfChange(change)
	next := conf{state.Voters, state.Learners, revision}
	r.confs = append(r.confs, confAt{e.GetIndex(), next})
	r.logger.Info("membership changed", "voters", len(next.Voters), "learners", len(next.Learners))
}
