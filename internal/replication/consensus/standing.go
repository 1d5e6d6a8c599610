package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// A replica lags if it has more than caughtUpEntries committed entries to go, or one that it learned of lagTicks ago.
const (
	caughtUpEntries = 256
	lagTicks        = 20
)

// A machine that has spent dwellTicks in one entry may hang, as when its disk answers no reads.
const dwellTicks = 2

// standing says how soon a replica could serve if it came to lead.
type standing uint64

const (
	unfit   standing = iota // its machine is closed, damaged or resting, or its node is draining, stuck or overfull
	behind                  // it applies entries, but has many to go or a slow disk
	current                 // it could serve at once
)

// remark is the status that a replica attaches to each Raft message. Some fields are set only by a leader, and some
// only by a follower.
type remark struct {
	standing standing
	delay    time.Duration // how long callers would wait if the sender led
	// cover, from a leader, is the standing that a majority has without the receiver.
	cover standing
	// coverSilent, from a leader, says that a majority is current without the receiver only if its silent members count.
	coverSilent bool
	room        room     // from a follower, how full its disk is
	stuck       bool     // from a follower, its log takes no writes
	crowding    Crowding // how short of memory its node is
	sought      bool     // from a follower, a caller has just asked it who leads
	willing     bool     // from a follower, it would take the lead, if only to pass it on
	shaky       bool     // with a vote, see prover.shaky
	isolated    bool     // from a leader, it has not heard a majority lately
	bulk        uint64   // from a leader, the size of its machine
	saved       uint64   // the index of the sender's checkpoint
	tally       uint64   // the sender's tally, which a resting replica takes as its own
	round       uint64   // the round of the leader's gate; a follower repeats the last that it has heard
	// following is the id of the last leadership that the sender led or vetted. A leader adds its lineage where needed.
	following uint64
	lineage   durable.Lineage
	// queued is how long the receiver's last message was held up on its way, rounded up to a millisecond. It is 0 if that has been said already.
	queued      time.Duration
	needsRelief bool // from a leader, it wants to pass the group on; see relief.go
	starved     bool // from a leader; see starvedDelay
	bid         bid  // from a follower
	spare       spare
}

// disabled reports whether the replica could not serve even after a replay.
func (r *Replica) disabled() bool {
	return r.health.condition == unable || r.peers.isOverfull(r.ID) || r.machine == nil || r.Files.folder.HasDamage() || r.capacity.footing.outgrown
}

func (r *Replica) standing() standing {
	switch {
	case r.disabled() || r.resting():
		return unfit
	case r.lags(r.applied) || r.health.condition != able || r.applier.dwelt >= dwellTicks:
		return behind
	case r.applied+caughtUpEntries < r.lineage.Newest().First:
		// It would have to replay as a leader, even if it knows none of those entries to be committed.
		return behind
	}
	return current
}

// commitHistory is what the replica knew the group's commit index to be at each of the last ticks.
type commitHistory [lagTicks + 1]uint64

func (h *commitHistory) record(now, commit uint64) { h[now%uint64(len(h))] = commit }

// ago returns the index that was recorded some ticks, at most lagTicks, before now.
func (h *commitHistory) ago(now, ticks uint64) uint64 {
	return h[(now+uint64(len(h))-ticks)%uint64(len(h))]
}

// age returns for how many ticks, up to lagTicks, the commit index has been above index.
func (h *commitHistory) age(now, index uint64) (ticks int) {
	for ticks < lagTicks && h.ago(now, uint64(ticks)) > index {
		ticks++
	}
	return ticks
}

// lags reports whether an index is far below what the group has committed.
func (r *Replica) lags(index uint64) bool {
	return index+caughtUpEntries < r.groupCommit() || index < r.commits.ago(r.ticks, lagTicks)
}

// groupCommit returns the highest index that the replica knows to be committed.
func (r *Replica) groupCommit() uint64 { return max(r.hard.Commit, r.leaderCommit) }

// caughtUp reports whether the replica is a healthy, proven voter that keeps up with its leader. A replica that is
// excused from applying need only keep up in its log.
func (r *Replica) caughtUp() bool {
	switch {
	case r.leader == 0 || r.applier.unopened || r.Files.folder.HasDamage() || !r.isVoter(r.ID) || r.host.stuck.Load() || r.peers.isOverfull(r.ID):
		return false
	case r.leading && r.peers.paralysed(r.conf()) || !r.prover.whole():
		return false
	case r.rester.duty != applying && r.rester.excused(r.peers.said(r.leader)):
		return !r.lags(r.committed)
	}
	return r.machine != nil && !r.resting() && !r.lags(r.applied)
}

func (r *Replica) isVoter(id uint64) bool { return slices.Contains(r.conf().Voting(), id) }

// remarkFor returns what to send with a message to a peer.
func (r *Replica) remarkFor(m *pb.Message) remark {
	a := remark{standing: r.standing(), saved: r.note.Checkpoint.Index, tally: r.tally, following: r.following, lineage: r.lineageFor(m)}
	a.round, a.delay = r.recorder.roundFor(m), max(r.health.expected, r.delay)
	a.queued, a.spare = r.peers.takeQueued(m.GetTo()), r.health.spare
	if machine, ok := r.machine.(bulky); ok {
		if a.crowding = machine.Crowding(); r.leading {
			a.bulk = uint64(machine.Bulk() / bulkUnit)
		}
	}
	if !r.leading {
		a.room, a.stuck, a.sought = r.host.room(), r.host.stuck.Load(), r.placer.sought()
		a.willing = !r.disabled() && !r.placer.shunned(r.ticks)
		a.shaky = m.GetType() == pb.MsgVoteResp && r.prover.shaky()
		a.bid = r.placer.bid()
		return a
	}
	a.needsRelief, a.starved = r.placer.relief.lasts(), r.health.starved
	a.isolated = r.peers.isolated(r.conf())
	a.cover, a.coverSilent = r.peers.cover(r.conf().Voters, m.GetTo(), a.standing)
	return a
}
