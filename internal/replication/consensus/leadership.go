package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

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
	confirmAt      uint64        // the first index that was logged here after the last removal was committed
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
		r.acks.Tick(r.committed)
		r.giveNotice()
		// A checkpoint can fall due with nothing to apply.
		if r.committed > r.applied && !r.resting() || r.ticks%ticksPerChore == 0 {
			r.wake.Notify()
		}
		group := r.host.group(r.Group)
		r.reviewDwelling()
		r.reviewDuty(group)
		r.reviewRoom(group)
		r.reviewCalls(group)
		if r.leading {
			r.fitTicks, r.readyTicks = 0, 0
			r.lead(group)
		} else {
			r.confProposed, r.confirmAt = 0, 0 // another leader may replace those entries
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
func (r *Replica) GiveWay(heir uint64) { r.drive(func() { r.giveWay(heir) }) }

func (r *Replica) giveWay(heir uint64) {
	r.claimAt = r.ticks + givenTicks
	r.node.TransferLeader(heir)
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

// holdsUp reports whether the leader's disk or its machine has stalled, and the group could commit without it.
func (r *Replica) holdsUp() bool {
	return (r.condition == stalled || r.dwelt >= hangTicks) && r.conf().Majority(func(id uint64) bool { return id != r.ID && r.logs(id) })
}

// handOver reports whether the leader should give way, and has a member to give way to.
func (r *Replica) handOver(group *cluster.Group) bool {
	leaving := r.standing() == unfit || r.outgoing(r.ID) || r.knows(group) && !staying(group, r.ID)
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
		for _, id := range r.conf().All() {
			if id != r.ID && !yield(id, progress[id]) {
				return
			}
		}
	}
}

func (r *Replica) keepsUp(p tracker.Progress) bool {
	return p.State == tracker.StateReplicate && p.RecentActive && p.Match+caughtUpEntries >= r.hard.Commit
}

// heir returns the staying voter of the best standing that is furthest along, or 0 if none is fit and keeps up. A leader that
// an exchange votes out takes a leaving one too, since no other change can follow until another leads.
func (r *Replica) heir(group *cluster.Group) (heir uint64) {
	best, match := behind, uint64(0)
	for id, p := range r.followers() {
		s := r.standingOf(id)
		if !p.IsLearner && !r.outgoing(id) && r.keepsUp(p) && (s > best || s == best && p.Match > match) && (group == nil || staying(group, id) || r.outgoing(r.ID)) {
			heir, best, match = id, s, p.Match
		}
	}
	return heir
}

// hasHeir reports whether the replica leads a group that another member could lead.
func (r *Replica) hasHeir() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leading && len(r.conf().Voters) > 1 || !r.acks.Empty()
}

func staying(group *cluster.Group, replica uint64) bool {
	return slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Replica == replica && !m.Leaving })
}
