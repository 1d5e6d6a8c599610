package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// copyTicks is the least time between two checkpoints that a resting replica takes.
const copyTicks = 10

// reviewDuty decides, at each tick, what a data replica does with its log.
func (r *Replica) reviewDuty(group *cluster.Group) {
	if r.Group == cluster.ControlGroup {
		return
	}
	in := situation{
		now: r.ticks, leading: r.leading, voter: r.isVoter(r.ID), open: r.machine != nil, lagging: r.lags(r.applied),
		applied: r.applied, committed: r.committed, groupCommit: r.groupCommit(), saved: r.note.Checkpoint.Index, savedAt: r.savedAt,
		leader: r.peers.said(r.leader), leaderFit: r.leader != r.ID && r.peers.standing(r.leader) != unfit,
	}
	if r.leader == 0 {
		in.leader.bereaved = true // an election is no reason to wake
	}
	in.spare, in.full = group != nil && r.spare(group), r.host.full()
	in.called = (group != nil && group.Leader == r.host.Name || r.peers.said(r.leader).sought) && r.leader != 0 && !r.peers.silent(r.leader)
	if m, ok := r.machine.(interface{ Borrows() bool }); ok {
		in.borrows = m.Borrows()
	}
	r.assume(r.next(in))
	if r.resting() && r.copyDue() {
		r.wake.Notify()
	}
}

// spare reports whether the replica is a spare of a group whose members all vote.
func (r *Replica) spare(group *cluster.Group) bool {
	changing := slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Leaving || !r.isVoter(m.Replica) })
	return !changing && group.Spare(r.host.Name)
}

// rouse makes the replica apply its log.
func (r *Replica) rouse() { r.assume(r.roused(r.ticks, r.committed)) }

func (r *Replica) assume(next rester) {
	changed := next.duty != r.duty
	r.rester = next
	if changed {
		r.wake.Notify()
		r.changed.Changed()
	}
}

func (r *Replica) resting() bool { return r.duty == logOnly }

// copyDue lets a replica that skips fill its log first, since its group lacks a member until then.
func (r *Replica) copyDue() bool {
	return (r.skipTo == 0 || !r.lags(r.committed)) &&
		r.peers.said(r.leader).saved > r.note.Checkpoint.Index && r.ticks-r.savedAt >= copyTicks
}

// rest returns once the replica is roused or in trouble, or has copied a newer checkpoint. The machine must not
// have applied anything. If files were copied, it has to be opened again, which removes those of no use.
func (r *Replica) rest() (newer *durable.Checkpoint, copied bool) {
	over := func() bool { return !r.resting() || r.troubled() }
	for {
		r.mu.Lock()
		done, due, index := over(), r.copyDue(), r.peers.said(r.leader).saved
		addr := r.host.addressOf(r.Group, r.leader)
		wanted := r.Files.wanted
		r.copying, r.Files.wanted = r.copying || (due || wanted != nil) && !done, nil
		copied = r.copying
		r.mu.Unlock()
		if done {
			return nil, copied
		}
		if wanted != nil {
			// The next copy of a checkpoint discards these unless it names them. It then still has their inputs.
			_ = r.Files.folder.Complete(wanted, r.Files.until(over, leastReserve), r.Files.peer(addr)) // the leader asks again
			r.host.noteObtained()
			// The leader has to find them here before such a copy.
			r.await(2*holdingWait, over)
		}
		if !due {
			r.wake.Wait(sched.Forever)
			continue
		}
		if cp, err := r.copyCheckpoint(addr, imageRequest{Caller: r.Files.caller(), MinIndex: index}, over); err == nil && r.awaitLogged(cp) {
			return &cp, true
		}
		r.await(retryPause, over)
	}
}

// takeCopy makes a copied checkpoint the replica's own. The machine must be closed.
func (r *Replica) takeCopy(cp durable.Checkpoint) {
	if lacking, err := r.Files.folder.Lacking(cp.Files); err == nil && len(lacking) == 0 {
		r.adopt(cp)
		r.locked(func() { r.savedAt, r.unsavedBytes, r.awakeTicks = r.ticks, 0, 0 })
	}
}
