package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Any majority that survives a fault shares a member with any other majority. So only one majority of a data
// group has to keep its machines current, and the other members may rest. A resting replica logs, syncs and votes
// like any other, but applies nothing: it copies the leader's checkpoints. Roused, it replays its log from the last.

const (
	// A replica rests again only after restTicks of being current and unneeded.
	restTicks = 100
	// A replica rests on for absentTicks while the others have no majority that applies, and for laggingTicks
	// while they have none that is current.
	absentTicks, laggingTicks = 20, 300
	// A resting replica takes a checkpoint at most once in copyTicks. If it gets none in overdueTicks, it
	// goes back to making its own, which bounds its log.
	copyTicks    = 10
	overdueTicks = 3 * checkpointTicks
	// It then stays awake, twice as long each time up to maxAwakeTicks, since a file that is too large to copy
	// in time also takes long to make.
	maxAwakeTicks = 64 * overdueTicks
	// A replica has just started for startTicks.
	startTicks = 50
)

type rester struct {
	resting    bool
	stirring   bool   // roused, and not yet current
	copying    bool   // files have been copied under the open machine, which stays a view until it is opened again
	restAt     uint64 // the first tick at which it may rest
	awakeTicks uint64 // how long it stayed awake after the last copy, if that was overdue
	// It rests again only on a checkpoint that covers what it had logged when roused. Resting drops what was
	// applied since the last one, so it could otherwise replay an ever longer log and never save any of it.
	rousedAt uint64
	// The last ticks at which the leader said that a majority applies without it, and that one is current.
	coveredAt, relievedAt uint64
	// target is a checkpoint of the leader's that the machine has yet to reach, first heard of at targetAt.
	target, targetAt uint64
	// skipTo is the index that a replica which has just started wants a copied checkpoint to cover, or 0.
	skipTo    uint64
	restarted bool // the replica was read from the disk
}

// Resting reports whether the machine is only a view of the checkpoint, and should leave its files alone.
func (r *Replica) Resting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.resting || r.copying
}

// restOrRouse decides, at each tick, whether the replica is needed.
func (r *Replica) restOrRouse(group *cluster.Group) {
	r.stirring = r.stirring && (r.machine == nil || r.lags(r.applied))
	overdue := r.resting && r.committed > r.applied && r.ticks-r.savedAt > overdueTicks
	needed := r.stirring || r.ticks-r.coveredAt > absentTicks || r.ticks-r.relievedAt > laggingTicks || !r.spare(group)
	switch outrun := r.skips() || r.outrun(); {
	case overdue:
		r.awakeTicks = min(max(2*r.awakeTicks, overdueTicks), maxAwakeTicks)
		r.restAt = r.ticks + r.awakeTicks
		r.rouse()
	case r.leading || needed && !outrun:
		r.rouse()
	case r.resting:
		if r.copyDue() {
			r.wake.Notify()
		}
	case outrun || r.ticks >= r.restAt && r.note.Checkpoint.Index >= r.rousedAt && r.heard[r.leader].cover == current:
		r.resting = true
		r.wake.Notify()
	}
}

// skips reports whether a replica that has restarted behind should rest until it has copied a fresh checkpoint of the
// leader's, as it may while a majority applies without it. That leaves it seconds to replay, and the groups of a
// store come to it one by one.
func (r *Replica) skips() bool {
	leader, reached := r.heard[r.leader], max(r.applied, r.note.Checkpoint.Index)
	switch {
	case r.skipTo != 0:
		if !r.resting || r.note.Checkpoint.Index >= r.skipTo || r.ticks-r.coveredAt > absentTicks {
			r.skipTo = 0
		}
	case !r.restarted || r.ticks >= startTicks || r.stirring || leader.cover == unfit || r.Group == cluster.ControlGroup:
	case !slices.Contains(r.conf().Voters, r.ID):
	case r.lags(max(reached, leader.saved)):
		r.skipTo = max(r.hard.Commit, r.leaderCommit)
	case reached < leader.saved:
		r.skipTo = leader.saved
	}
	return r.skipTo != 0
}

// outrun reports whether the machine is so slow that it still lacks entries which the leader saved a checkpoint's
// period ago. Any follower then rests until it has copied that checkpoint, or its log would grow without bound.
func (r *Replica) outrun() bool {
	if r.applied >= r.target || r.machine == nil && !r.resting || r.standingOf(r.leader) == unfit {
		r.target, r.targetAt = r.heard[r.leader].saved, r.ticks
	}
	return r.ticks-r.targetAt > checkpointTicks && r.Group != cluster.ControlGroup
}

// spare reports whether the replica is outside the majority that starts at the preferred leader and goes on in
// order of name. That spreads the resting replicas about as evenly as the leaders.
func (r *Replica) spare(group *cluster.Group) bool {
	if r.Group == cluster.ControlGroup || group == nil {
		return false
	}
	var names []string
	for _, m := range group.Members {
		if m.Leaving || !slices.Contains(r.conf().Voters, m.Replica) {
			return false
		}
		names = append(names, m.Node)
	}
	slices.Sort(names)
	leader, own, n := slices.Index(names, group.Leader), slices.Index(names, r.host.Name), len(names)
	// A copy needs room beside the files that it replaces.
	return min(leader, own) >= 0 && (own-leader+n)%n > n/2 && !r.host.view.Load().Node(r.host.Name).Full
}

// rouse makes the replica apply its log, for at least restTicks.
func (r *Replica) rouse() {
	r.restAt = max(r.restAt, r.ticks+restTicks)
	if r.resting {
		r.resting, r.stirring, r.rousedAt, r.targetAt = false, true, r.committed, r.ticks
		r.wake.Notify()
		r.changed.Changed()
	}
}

func (r *Replica) copyDue() bool {
	return r.heard[r.leader].saved > r.note.Checkpoint.Index && r.ticks-r.savedAt >= copyTicks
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
