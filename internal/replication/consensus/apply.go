package consensus

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	applyBatch = 64
	retryPause = 200 * time.Millisecond
	// catchUpTime is how long a replay runs only on the processor time that live writes leave over.
	catchUpTime = 30 * time.Second
)

// applier is the replica's own task. It opens the machine, applies committed entries to it, and closes it whenever its files have
// to change.
type applier struct {
	r         *Replica
	inEntry   atomic.Bool // the machine's Apply is running
	replay    replayJob   // belongs to the task
	following *admit.Job

	// The replica's lock guards the rest.
	appliedTerm uint64
	credited    uint64 // the highest tally that the node has been credited with
	unopened    bool   // the last attempt to open the machine failed
	deviated    uint64 // the index of the last entry for which Deviate returned true
	reopenAt    uint64 // see Reopen; 0 for never
	finished    bool   // the task has ended, or has not begun
	dweltAt     uint64 // what was applied at the last tick
	dwelt       int    // how many ticks the machine has spent applying its current entry
}

// run returns once the replica has stopped, and its machine is closed.
func (a *applier) run() {
	r := a.r
	for a.revive() {
		var err error
		newer, copied := r.copier.rest()
		if !copied {
			err = a.applyUntilTrouble()
		}
		a.closeMachine()
		if newer != nil {
			r.copier.takeCopy(*newer)
		}
		if err != nil {
			r.Files.Damage(err)
			r.logger.Error("the replica reopens its state", "error", err)
			sched.Sleep(r.host.Runtime, retryPause)
		}
	}
	r.locked(func() { a.finished = true })
	r.changed.Changed()
}

// settling reports whether applying is paused until a checkpoint covers the entry for which Deviate returned true.
func (a *applier) settling() bool {
	return a.r.applied >= a.deviated && a.r.note.Checkpoint.Index < a.deviated
}

// goesOn reports whether the next entry may be applied.
func (a *applier) goesOn() bool {
	r := a.r
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.resting() && !r.copier.copying && !a.settling()
}

// troubled reports whether the machine has to be closed. A lone replica has no peer to mend from, so damage does not close its
// machine.
func (a *applier) troubled() bool {
	r := a.r
	return r.stopped || r.copier.offer != nil || r.Files.folder.HasDamage() && !r.alone() || a.reopenAt != 0 && r.note.Checkpoint.Index >= a.reopenAt
}

// applyUntilTrouble applies committed entries until the machine fails, has to be replaced, or may rest.
func (a *applier) applyUntilTrouble() error {
	r := a.r
	var batch []slot
	replay := &a.replay
	replay.host = r.host
	defer replay.set(false)
	for {
		crowded := r.machine.Crowded()
		r.mu.Lock()
		leave := a.troubled() || r.resting()
		backlog := r.rester.duty == replaying
		batch = batch[:0]
		unhurried := !r.leading && r.readers == 0 && r.Group != cluster.ControlGroup
		// While entries wait here, a leader's proposals reach their bound and it refuses more.
		paused := crowded && r.checkpointer.saving || a.settling()
		paused = paused || backlog && a.putsOffReplay()
		for index := r.applied + 1; !paused && index <= r.committed && len(batch) < applyBatch; index++ {
			batch = append(batch, *r.log.at(index))
		}
		r.mu.Unlock()
		if leave {
			return nil
		}
		if k := time.Duration(rival.Knob("fapply")) * time.Millisecond; k > 0 && unhurried && len(batch) > 0 && len(batch) < 8 {
			if wait := r.host.Endpoint.Beat().Until(k); wait < k-5*time.Millisecond {
				sched.Sleep(r.host.Runtime, wait)
			}
		}
		replay.set(backlog && !a.awaited())
		if class := rival.Knob("fjob"); class > 0 && unhurried && len(batch) > 0 && !replay.running {
			a.following = r.host.Scheduler.Begin(admit.Class(class), 0)
		}
		// The check comes before each entry, since the work is wasted once the replica rests, and the first entries after an opening are
		// slow.
		for i := 0; i < len(batch) && a.goesOn(); i++ {
			a.readAhead(batch[i:])
			if err := a.apply(batch[i]); err != nil {
				return err
			}
			batch[i].data = nil
			r.checkpointer.beginIfDue()
			r.YieldInApply()
			// A batch of entries can take hundreds of megabytes in the machine.
			if crowded = r.machine.Crowded(); crowded {
				break
			}
		}
		a.following.End()
		a.following = nil
		clear(batch)
		if len(batch) == 0 {
			r.checkpointer.beginIfDue()
		}
		if len(batch) == 0 || len(batch) < applyBatch && !crowded {
			replay.job.Aside(func() { r.wake.Wait(sched.Forever) })
		}
	}
}

// putsOffReplay reports whether a backlog should wait, since the node's time is better spent on the groups that it is to lead. Even
// the first entry is dear, as it loads the table of meters. It needs the lock.
func (a *applier) putsOffReplay() bool {
	r := a.r
	group := r.host.group(r.Group)
	switch {
	case !r.leading && r.readers == 0 && (r.ticks == 0 || r.capacity.footing.sizing) && r.Group != cluster.ControlGroup:
		return true // Its machine may not fit.
	case prefers(group, r.ID):
		return false
	case r.leading:
		// It has won because it was the first to start, or had the longest log, and is about to pass the lead on.
		hasHeir := slices.ContainsFunc(r.conf().Voting(), func(id uint64) bool { return prefers(group, id) && !r.peers.silent(id) })
		return hasHeir && r.ticks < r.changes.ledAt+settleTicks
	}
	// Which replays come first is known from the second tick.
	return r.readers == 0 && (r.health.recovering || r.ticks < 2)
}

// YieldInApply lets live work run, if the replica is replaying a backlog for which no client waits. Only a machine's Apply may call it,
// which it should after each millisecond of work, with no lock held.
func (r *Replica) YieldInApply() {
	replay := &r.applier.replay
	if replay.running && r.applier.awaited() {
		replay.set(false)
	}
	replay.job.Yield()
	if a := &r.applier; a.following != nil && a.awaited() {
		a.following.End()
		a.following = nil
	}
	r.applier.following.Yield()
}

// awaited reports whether a client waits for the machine, or the replica for the end of its entry.
func (a *applier) awaited() bool {
	r := a.r
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leading || r.readers > 0 || r.resting() || a.troubled()
}

// replayJob registers the replay of a backlog with the node's scheduler, as catch-up work.
type replayJob struct {
	host    *Host
	running bool
	job     *admit.Job
}

func (j *replayJob) set(running bool) {
	switch {
	case running && !j.running:
		j.host.replays.Add(1)
		j.job = j.host.Scheduler.Begin(admit.CatchUp, catchUpTime)
	case j.running && !running:
		j.host.replays.Add(-1)
		j.job.End()
		j.job = nil
	}
	j.running = running
}

func (a *applier) apply(entry slot) (err error) {
	r := a.r
	var result []byte
	var count int
	if entry.ordinary() && entry.size > 0 {
		data, ok := r.storage.load(entry)
		for ; !ok; data, ok = r.storage.load(entry) {
			if r.await(retryPause, a.troubled) {
				return errors.New("the log cannot be read back")
			}
			r.locked(func() { entry = *r.log.at(r.applied + 1) }) // it may have been carried forward
		}
		a.inEntry.Store(true)
		began := time.Now()
		result, count, err = r.machine.Apply(data)
		rival.Time("apply", time.Since(began))
		a.inEntry.Store(false)
		if err != nil {
			return err
		}
		if r.host.Applied != nil {
			r.host.Applied(len(data))
		}
	}
	if entry.kind == durable.EntryLeadership {
		begun := durable.Leadership{Floors: floorsOf(r.machine)}
		r.locked(func() {
			begun.ID = r.lineage.Stamp(r.applied + 1).Leadership
			r.lineage = r.lineage.WithFloors(begun)
		})
		if awaiting, ok := r.machine.(interface{ AwaitTails(from int64) }); ok && begun.Floor > 0 && !begun.Seamless() {
			awaiting.AwaitTails(begun.Final)
		}
	}
	r.mu.Lock()
	r.applied, a.appliedTerm, r.tally = r.applied+1, entry.term, r.tally+uint64(count)
	a.credit(r.tally)
	if count > 0 {
		r.lastAcks.stored.Store(new(r.lineage.Stamp(r.applied)))
	}
	r.checkpointer.unsavedBytes += int64(entry.size) + slotBytes
	r.acks.Answer(r.applied, entry.term, result)
	r.mu.Unlock()
	r.changed.Changed()
	return nil
}

// credit raises Host.Tally by the growth of the replica's tally. Entries that are replayed are not counted twice.
func (a *applier) credit(tally uint64) {
	if tally > a.credited {
		a.r.host.tally.Add(int64(tally - a.credited))
		a.credited = tally
	}
}

func (a *applier) closeMachine() {
	r := a.r
	machine := r.machine
	r.locked(func() {
		r.machine, a.reopenAt = nil, 0
		r.acks.Fail(0)
	})
	r.await(sched.Forever, func() bool { return !r.checkpointer.saving })
	machine.Close()
	r.locked(func() { r.applied, r.copier.copying = r.note.Checkpoint.Index, false })
}

// revive opens the machine, after copying whatever it lacks. It returns false if the replica has stopped.
func (a *applier) revive() bool {
	r := a.r
	for attempt := 0; ; attempt++ {
		r.mu.Lock()
		stopped, offer, cp := r.stopped, r.copier.offer, r.note.Checkpoint
		r.mu.Unlock()
		if stopped {
			return false
		}
		err := r.host.FS.MakeDir(r.dir)
		switch {
		case err != nil:
		case offer != nil:
			err = r.copier.followOffer(offer)
		case cp.Index == 0:
			r.wake.Wait(sched.Forever)
		default:
			if err = r.copier.mend(cp, attempt); err == nil {
				err = a.openMachine()
			}
			r.locked(func() { a.unopened = err != nil })
			if err == nil {
				return true
			}
			if peers := r.Files.peerAddresses(); errors.Is(err, ErrBorrowed) && len(peers) > 0 {
				err = errors.Join(err, r.copier.takePeers(peers[attempt%len(peers)], cp.Index+1))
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

// countDwelling counts the ticks for which the machine has been applying the same entry. It is called at each tick.
func (a *applier) countDwelling() {
	if a.dwelt++; a.r.applied != a.dweltAt || !a.inEntry.Load() {
		a.dweltAt, a.dwelt = a.r.applied, 0
	}
}

// openMachine opens the machine from the checkpoint's files, and discards all others.
func (a *applier) openMachine() error {
	r := a.r
	var note durable.Replica
	r.locked(func() { note = r.note })
	cp := note.Checkpoint
	if err := cp.RequireFiles(r.host.FS, r.dir); err != nil {
		return err
	}
	r.checkpointer.saveList(note)
	if err := r.checkpointer.discardStrays(cp); err != nil {
		return err
	}
	state, err := cp.ReadState(r.host.FS, r.dir)
	if err != nil {
		return err
	}
	machine, err := r.host.OpenMachine(r, r.dir, state)
	if err != nil {
		return err
	}
	r.Files.folder.Distrust()
	r.locked(func() { r.machine, r.applied, a.appliedTerm, r.tally = machine, cp.Index, cp.Term, cp.Tally })
	r.changed.Changed()
	return nil
}
