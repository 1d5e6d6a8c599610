package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Any majority that survives a fault shares a member with any other majority. So only one majority of a data
// group has to keep its machines current, and the other members may rest. A resting replica logs, syncs and votes
// like any other, but applies nothing: it copies the leader's checkpoints. Roused, it replays its log from the last.
//
// A follower rests for one of three reasons:
//   - It is a spare, and the others are current.
//   - It has restarted behind, and skips to the leader's next checkpoint.
//   - It is outrun: it applies more slowly than the leader does.

const (
	// A spare rests again only after restTicks of being current and unneeded.
	restTicks = 100
	// A spare rests on for absentTicks while the others have no majority that applies, and for laggingTicks
	// while they have none that is current.
	absentTicks, laggingTicks = 20, 300
	// A resting replica takes a checkpoint at most once in copyTicks. If it gets none in overdueTicks, it
	// goes back to making its own, which bounds its log.
	copyTicks    = 10
	overdueTicks = 3 * checkpointTicks
	// It then stays awake, twice as long each time up to maxAwakeTicks, since a file that is too large to copy
	// in time also takes long to make.
	maxAwakeTicks = 64 * overdueTicks
	// A replica that has restarted can begin to skip only in its first startTicks.
	startTicks = 50
)

type rester struct {
	resting  bool
	stirring bool // roused, and not yet current
	copying  bool // files have been copied under the open machine, which stays a view until it is opened again

	// These decide when a spare rests.
	restAt     uint64 // the first tick at which it may
	awakeTicks uint64 // how long it stayed awake after the last copy, if that was overdue
	// rousedIndex is what it had logged when roused, which a checkpoint must cover before it rests again. Resting
	// drops what was applied since the last one, so it could otherwise replay an ever longer log and never save any.
	rousedIndex uint64
	// The last ticks at which the leader said that a majority applies without it, and that one is current.
	coveredAt, relievedAt uint64

	// These decide when it skips.
	restarted bool   // the replica was read from the disk
	skipTo    uint64 // the index that a copied checkpoint has to cover, or 0

	// It is outrun if it takes too long to reach target, a checkpoint of the leader's first heard of at targetAt.
	target, targetAt uint64
}

// restOrRouse decides, at each tick, whether the replica applies its log.
func (r *Replica) restOrRouse(group *cluster.Group) {
	r.stirring = r.stirring && (r.machine == nil || r.lags(r.applied))
	r.reviewSkip()
	mustCopy := r.skipTo != 0 || r.outrun()
	switch {
	case r.copyOverdue():
		r.awakeTicks = min(max(2*r.awakeTicks, overdueTicks), maxAwakeTicks)
		r.restAt = r.ticks + r.awakeTicks
		r.rouse()
	case r.leading || !mustCopy && r.needed(group):
		r.rouse()
	case r.resting:
		if r.copyDue() {
			r.wake.Notify()
		}
	case mustCopy || r.mayRest():
		r.resting = true
		r.wake.Notify()
	}
}

// needed reports whether the group wants this replica's machine to be current.
func (r *Replica) needed(group *cluster.Group) bool {
	return r.stirring || r.uncovered() || r.ticks-r.relievedAt > laggingTicks || !r.spare(group)
}

// uncovered reports whether the others have long had no majority that applies.
func (r *Replica) uncovered() bool { return r.ticks-r.coveredAt > absentTicks }

// mayRest reports whether a spare that is awake and not needed can rest now.
func (r *Replica) mayRest() bool {
	return r.ticks >= r.restAt && r.note.Checkpoint.Index >= r.rousedIndex && r.heard[r.leader].cover == current
}

// reviewSkip begins or ends a skip. A replica that has restarted behind rests until it has copied a fresh checkpoint
// of the leader's, as it may while a majority applies without it. That leaves it seconds to replay, and the groups
// of a store come to it one by one.
func (r *Replica) reviewSkip() {
	leader, reached := r.heard[r.leader], max(r.applied, r.note.Checkpoint.Index)
	starting := r.restarted && r.ticks < startTicks && !r.stirring
	switch {
	case r.skipTo != 0:
		if !r.resting || r.note.Checkpoint.Index >= r.skipTo || r.uncovered() {
			r.skipTo = 0
		}
	case !starting || leader.cover == unfit || r.Group == cluster.ControlGroup || !r.isVoter(r.ID):
	case r.lags(max(reached, leader.saved)):
		r.skipTo = max(r.hard.Commit, r.leaderCommit)
	case reached < leader.saved:
		r.skipTo = leader.saved
	}
}

// excused reports whether the replica may count as caught up with a machine that is not. One that has restarted
// may only once the group can afford to lose its leader, which may be next.
func (r *Replica) excused() bool {
	return (!r.restarted || r.relievedAt > 0) && (r.skipTo == 0 || r.heard[r.leader].cover == current)
}

// outrun moves the target on, and reports whether the machine still lacks entries which the leader saved a
// checkpoint's period ago. Any follower then rests until it has copied that checkpoint, or its log would grow
// without bound.
func (r *Replica) outrun() bool {
	if r.applied >= r.target || r.machine == nil && !r.resting || r.standingOf(r.leader) == unfit {
		r.target, r.targetAt = r.heard[r.leader].saved, r.ticks
	}
	return r.ticks-r.targetAt > checkpointTicks && r.Group != cluster.ControlGroup
}

// spare reports whether the replica is a spare of a group whose members all vote.
func (r *Replica) spare(group *cluster.Group) bool {
	if r.Group == cluster.ControlGroup || group == nil ||
		slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Leaving || !r.isVoter(m.Replica) }) {
		return false
	}
	// A copy needs room beside the files that it replaces.
	return group.Spare(r.host.Name) && !r.host.view.Load().Node(r.host.Name).Full
}

// rouse makes the replica apply its log, for at least restTicks.
func (r *Replica) rouse() {
	r.restAt = max(r.restAt, r.ticks+restTicks)
	if r.resting {
		r.resting, r.stirring, r.rousedIndex, r.targetAt = false, true, r.committed, r.ticks
		r.wake.Notify()
		r.changed.Changed()
	}
}

// copyDue lets a replica that skips fill its log first, since its group lacks a member until then.
func (r *Replica) copyDue() bool {
	return (r.skipTo == 0 || !r.lags(r.committed)) &&
		r.heard[r.leader].saved > r.note.Checkpoint.Index && r.ticks-r.savedAt >= copyTicks
}

func (r *Replica) copyOverdue() bool {
	return r.resting && r.committed > r.applied && r.ticks-r.savedAt > overdueTicks
}

// rest returns once the replica is roused or in trouble, or has copied a newer checkpoint. The machine must not
// have applied anything. If files were copied, it has to be opened again, which removes those of no use.
func (r *Replica) rest() (newer *checkpoint, copied bool) {
	over := func() bool { return !r.resting || r.troubled() }
	for {
		r.mu.Lock()
		done, due, index := over(), r.copyDue(), r.heard[r.leader].saved
		addr := r.host.addressOf(r.Group, r.leader)
		r.copying = r.copying || due && !done
		copied = r.copying
		r.mu.Unlock()
		switch {
		case done:
			return nil, copied
		case !due:
			r.wake.Wait(sched.Forever)
			continue
		}
		if cp, err := r.copyCheckpoint(addr, index, over); err == nil && r.awaitLogged(cp) {
			return &cp, true
		}
		r.await(retryPause, over)
	}
}

// takeCopy makes a copied checkpoint the replica's own. The machine must be closed.
func (r *Replica) takeCopy(cp checkpoint) {
	if lacking, err := r.lacking(cp); err == nil && len(lacking) == 0 {
		r.adopt(cp)
		r.locked(func() { r.savedAt, r.unsavedBytes, r.awakeTicks = r.ticks, 0, 0 })
	}
}
