package consensus

import (
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Machine is the state that a group replicates. Its methods are called from one task.
type Machine interface {
	// Apply carries out a committed entry, which it must not change or keep. After an error the machine is
	// closed, opened again from its last checkpoint and given the entries since. The count adds to Host.Tally.
	Apply(entry []byte) (result []byte, count int, err error)
	// WantsCheckpoint is asked after every entry, unless a checkpoint is being written.
	WantsCheckpoint() bool
	// Crowded reports whether further entries must wait for the checkpoint that is being written.
	Crowded() bool
	// Freeze captures the state so far. The next call comes only after the result's Commit.
	Freeze() Frozen
	// Close returns once the machine no longer creates or removes files.
	Close()
}

// floorOf returns the time below which a machine's later entries store nothing, if it has a Floor, or else 0.
func floorOf(m Machine) int64 {
	if floored, ok := m.(interface{ Floor() int64 }); ok {
		return floored.Floor()
	}
	return 0
}

// Frozen is a machine's state on its way to becoming a checkpoint.
type Frozen interface {
	// Write returns the state, and the sealed files in the machine's folder that it needs. It runs beside
	// Apply, and is called again after an error.
	Write() (state []byte, files []string, err error)
	// Commit tells the machine that the checkpoint is durable, so that it may remove older files.
	Commit()
}

const (
	applyBatch = 64
	retryPause = 200 * time.Millisecond
	// catchUpTime is how long a replay makes do with the time that live writes leave.
	catchUpTime = 30 * time.Second
)

type applier struct {
	machine     Machine // nil while it is closed
	applied     uint64
	appliedTerm uint64
	tally       uint64 // the sum of the counts of all entries up to applied
	credited    uint64 // the highest tally that the node has been credited with
	unopened    bool   // the last attempt to open the machine failed
	copying     bool   // files have been copied under the open machine, which stays a view until it is opened again
	deviated    uint64 // see Deviate
	reopenAt    uint64 // see Reopen; 0 for never
	finished    bool   // the applying task has ended
	dwelling
	checkpointer
	copier
}

// run is the replica's own task.
func (r *Replica) run() {
	for r.revive() {
		var err error
		newer, copied := r.rest()
		if !copied {
			err = r.applyUntilTrouble()
		}
		r.closeMachine()
		if newer != nil {
			r.takeCopy(*newer)
		}
		if err != nil {
			r.Files.Damage(err)
			r.logger.Error("the replica reopens its state", "error", err)
			sched.Sleep(r.host.Runtime, retryPause)
		}
	}
	r.locked(func() { r.finished = true })
	r.changed.Changed()
}

// Reopen has the machine closed, its damaged files checked anew, and the machine opened again. A checkpoint comes first, which
// leaves little to replay.
func (r *Replica) Reopen() {
	r.locked(func() {
		r.reopenAt = r.applied
		r.wantCheckpoint(r.applied)
	})
}

// Deviate asks whether the entry that is being applied may have an outcome that a replay would not repeat. It may if its
// proposer is waiting, so that it was never answered before. No later entry is then applied until a checkpoint covers it.
func (r *Replica) Deviate() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	index := r.applied + 1
	if !r.acks.IsNext(index) {
		return false
	}
	r.deviated = index
	r.wantCheckpoint(index)
	return true
}

// Applying returns the index of the entry that the machine has been given. Only its Apply may ask.
func (r *Replica) Applying() uint64 { return r.applied + 1 }

// settling reports whether entries wait for that checkpoint.
func (r *Replica) settling() bool {
	return r.applied >= r.deviated && r.note.Checkpoint.Index < r.deviated
}

// goesOn reports whether the next entry may be applied.
func (r *Replica) goesOn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.resting() && !r.copying && !r.settling()
}

// troubled reports whether the machine has to be closed. A lone replica has no one to mend from, so it goes on
// with what is undamaged.
func (r *Replica) troubled() bool {
	return r.stopped || r.offer != nil || r.Files.folder.HasDamage() && !r.alone() || r.reopenAt != 0 && r.note.Checkpoint.Index >= r.reopenAt
}

// applyUntilTrouble applies committed entries until the machine fails, has to be replaced, or may rest.
func (r *Replica) applyUntilTrouble() error {
	var batch []slot
	replay := replayJob{host: r.host}
	defer replay.set(false)
	for {
		crowded := r.machine.Crowded()
		r.mu.Lock()
		leave := r.troubled() || r.resting()
		backlog := r.duty == replaying
		batch = batch[:0]
		// While entries wait here, a leader's proposals reach their bound and it refuses more.
		paused := crowded && r.saving || r.settling()
		for index := r.applied + 1; !paused && index <= r.committed && len(batch) < applyBatch; index++ {
			batch = append(batch, *r.log.at(index))
		}
		r.mu.Unlock()
		if leave {
			return nil
		}
		replay.set(backlog && !r.awaited())
		// Resting drops what was applied, and the first entries after an opening are slow.
		for i := 0; i < len(batch) && r.goesOn(); i++ {
			if err := r.apply(batch[i]); err != nil {
				return err
			}
			r.maybeCheckpoint()
			if replay.running && r.awaited() {
				replay.set(false)
			}
			replay.job.Yield()
		}
		clear(batch)
		if len(batch) == 0 {
			r.maybeCheckpoint()
		}
		if len(batch) < applyBatch {
			replay.job.Aside(func() { r.wake.Wait(sched.Forever) })
		}
	}
}

// awaited reports whether a client waits for the machine.
func (r *Replica) awaited() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leading || r.readers > 0
}

// replayJob is a backlog's place with the node's scheduler.
type replayJob struct {
	host    *Host
	running bool
	job     *sched.Job
}

func (j *replayJob) set(running bool) {
	switch {
	case running && !j.running:
		j.host.replays.Add(1)
		j.job = j.host.Scheduler.Begin(sched.CatchUp, catchUpTime)
	case j.running && !running:
		j.host.replays.Add(-1)
		j.job.End()
		j.job = nil
	}
	j.running = running
}

func (r *Replica) apply(entry slot) (err error) {
	var result []byte
	var count int
	if entry.ordinary() && entry.size > 0 {
		data, ok := r.load(entry)
		for ; !ok; data, ok = r.load(entry) {
			if r.await(retryPause, r.troubled) {
				return errors.New("the log cannot be read back")
			}
			r.locked(func() { entry = *r.log.at(r.applied + 1) }) // it may have been carried forward
		}
		r.inEntry.Store(true)
		result, count, err = r.machine.Apply(data)
		r.inEntry.Store(false)
		if err != nil {
			return err
		}
	}
	if entry.kind == durable.EntryLeadership {
		begun := durable.Leadership{Floor: floorOf(r.machine)}
		r.locked(func() {
			begun.ID = r.lineage.Stamp(r.applied + 1).Reign
			r.lineage = r.lineage.WithFloors(begun)
		})
		if awaiting, ok := r.machine.(interface{ AwaitTails(floor int64) }); ok && begun.Floor > 0 && !begun.Seamless() {
			awaiting.AwaitTails(begun.Floor)
		}
	}
	r.mu.Lock()
	r.applied, r.appliedTerm, r.tally = r.applied+1, entry.term, r.tally+uint64(count)
	r.credit(r.tally)
	if count > 0 {
		r.stored.Store(new(r.lineage.Stamp(r.applied)))
	}
	r.unsavedBytes += int64(entry.size) + slotBytes
	r.acks.Answer(r.applied, entry.term, result)
	r.releaseAnswers()
	urgent := r.acks.NeedsNoticeNow()
	r.mu.Unlock()
	r.changed.Changed()
	if urgent {
		r.drive(r.giveNotice)
		r.host.flush()
	}
	return nil
}

// credit adds to the node's tally what the replica has reached, once however often that is replayed.
func (r *Replica) credit(tally uint64) {
	if tally > r.credited {
		r.host.tally.Add(int64(tally - r.credited))
		r.credited = tally
	}
}

func (r *Replica) closeMachine() {
	machine := r.machine
	r.locked(func() {
		r.machine, r.reopenAt = nil, 0
		r.acks.Fail(0)
	})
	r.await(sched.Forever, func() bool { return !r.saving })
	machine.Close()
	r.locked(func() { r.applied, r.copying = r.note.Checkpoint.Index, false })
}

// revive opens the machine, after copying whatever it lacks. It returns false if the replica has stopped.
func (r *Replica) revive() bool {
	for attempt := 0; ; attempt++ {
		r.mu.Lock()
		stopped, offer, cp := r.stopped, r.offer, r.note.Checkpoint
		r.mu.Unlock()
		if stopped {
			return false
		}
		err := r.host.FS.MakeDir(r.dir)
		switch {
		case err != nil:
		case offer != nil:
			err = r.followOffer(offer)
		case cp.Index == 0:
			r.wake.Wait(sched.Forever)
		default:
			if err = r.mend(cp, attempt); err == nil {
				err = r.openMachine()
			}
			r.locked(func() { r.unopened = err != nil })
			if err == nil {
				return true
			}
			if peers := r.Files.peerAddresses(); errors.Is(err, ErrBorrowed) && len(peers) > 0 {
				err = errors.Join(err, r.takePeers(peers[attempt%len(peers)], cp.Index+1))
			}
		}
		if err != nil {
			if !r.Files.Damage(err) && attempt%50 == 10 {
				r.logger.Warn("the replica cannot open its state yet", "error", err)
			}
			sched.Sleep(r.host.Runtime, retryPause)
		}
	}
}
