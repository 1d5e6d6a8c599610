package consensus

import (
	"errors"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// A checkpoint is taken at the latest after this many ticks, so that a quiet group does not pin the shared
	// log, or after this many bytes of entries.
	checkpointTicks = 600
	checkpointBytes = 1 << 30
	// The log must not use up a full disk's reserve, or no checkpoint could be written to free it. So segments then
	// end after tightTicks, and a group with less than quietBytes to save takes a checkpoint as often.
	tightTicks = 20
	quietBytes = 1 << 20
	// checkpointsHeld is how many checkpoints back a leader keeps its log for a follower that lags.
	checkpointsHeld = 3
)

type checkpointer struct {
	saving       bool
	cut          stretch // of the checkpoint that was begun last
	savedAt      uint64  // in ticks
	unsavedBytes int64
	wantedIndex  uint64   // a peer waits for a checkpoint at or above this index
	earlier      []uint64 // the indexes of the last few checkpoints, oldest first
	list         string   // the file that lists the checkpoint's files, or ""
	listed       uint64   // the index of that checkpoint
}

func (r *Replica) wantCheckpoint(index uint64) {
	r.wantedIndex = max(r.wantedIndex, index)
	r.rouse()
	r.wake.Notify()
}

func (r *Replica) maybeCheckpoint() {
	r.mu.Lock()
	saved, saving := r.note.Checkpoint.Index, r.saving
	age := r.ticks - r.savedAt
	tight := age >= tightTicks && r.unsavedBytes < quietBytes && r.host.full()
	due := r.applied > saved && (age >= checkpointTicks || tight || r.unsavedBytes >= checkpointBytes ||
		saved < r.wantedIndex && r.applied >= r.wantedIndex)
	r.mu.Unlock()
	if saving || !due && !r.machine.WantsCheckpoint() {
		return
	}
	frozen, floor := r.machine.Freeze(), floorOf(r.machine)
	r.mu.Lock()
	defer r.mu.Unlock()
	cp := durable.Checkpoint{Index: r.applied, Term: r.appliedTerm, Since: saved, Tally: r.tally, Conf: r.confs[r.confIndexAt(r.applied)].conf}
	cp.Floor, cp.Lineage = floor, r.lineage.UpTo(r.applied)
	r.saving, r.cut, r.savedAt, r.unsavedBytes = true, stretchOf(cp), r.ticks, 0
	r.host.Runtime.Go(func() {
		r.save(cp, frozen)
		r.locked(func() { r.saving = false })
		r.wake.Notify()
		r.changed.Changed()
	})
}

// confIndexAt returns where in r.confs the membership as of a log index stands.
func (r *Replica) confIndexAt(index uint64) int {
	i := len(r.confs) - 1
	for r.confs[i].index > index {
		i--
	}
	return i
}

// save makes a frozen state the replica's checkpoint, unless the machine is closed first.
func (r *Replica) save(cp durable.Checkpoint, frozen Frozen) {
	for attempt := 0; ; attempt++ {
		state, files, err := frozen.Write()
		if err == nil {
			cp.State, err = durable.WriteSealed(r.host.FS, r.dir, durable.StateLabel, state)
		}
		if err == nil {
			cp.Files = append([]string{cp.State}, files...)
			break
		}
		if !r.Files.Damage(err) && attempt%50 == 0 {
			r.logger.Error("cannot write a checkpoint", "error", err)
		}
		if sched.Sleep(r.host.Runtime, retryPause); r.Machine() == nil {
			return
		}
	}
	previous := r.adopt(cp)
	frozen.Commit()
	if previous.State != "" && previous.State != cp.State {
		_ = r.host.FS.Remove(path.Join(r.dir, previous.State)) // else the next opening removes it
	}
}

// saveList writes the replica's note beside its files, before any file of the last checkpoint is removed. The log
// is then not the only record of which are live. A disk too full for it must still be able to free space.
func (r *Replica) saveList(note durable.Replica) {
	if r.listed == note.Checkpoint.Index || len(note.Checkpoint.Files) == 0 {
		return
	}
	name, err := durable.WriteSealed(r.host.FS, r.dir, durable.ListLabel, note.Note().Value)
	if r.list != "" && r.list != name {
		_ = r.host.FS.Remove(path.Join(r.dir, r.list)) // else the next opening removes it
	}
	if r.list = name; err == nil {
		r.listed = note.Checkpoint.Index
	}
}

// adopt durably makes cp, whose index is committed in this replica's log, the checkpoint. It returns the
// one before.
func (r *Replica) adopt(cp durable.Checkpoint) (previous durable.Checkpoint) {
	var note durable.Replica
	r.locked(func() { note = r.note })
	previous, note.Checkpoint = note.Checkpoint, cp
	r.host.writeAndWait(note.Note())
	r.saveList(note)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note, r.applied, r.lineage = note, max(r.applied, cp.Index), r.lineage.WithFloors(cp.Lineage...)
	r.confs = r.confs[r.confIndexAt(cp.Index):]
	r.earlier = append(r.earlier[max(0, len(r.earlier)+1-checkpointsHeld):], previous.Index)
	if r.alone() { // Any other finds this out when it reopens.
		r.Files.folder.Clear(func(name string) bool { return !slices.Contains(cp.Files, name) })
	}
	return previous
}

// compactLog forgets the entries that the checkpoint covers and no follower is likely to need, and returns
// the first segment of the shared log that holds one of the rest.
func (r *Replica) compactLog() (segment uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	upTo := r.note.Checkpoint.Index
	if r.leading && len(r.earlier) > 0 {
		for id, p := range r.followers() {
			// One that brims has to copy a checkpoint, which lets it drop its outdated files.
			if !r.peers.brims(id) && (!r.host.full() || !r.peers.silent(id)) {
				upTo = min(upTo, max(p.Match, r.earlier[0]))
			}
		}
	}
	if r.log.compact(upTo); len(r.log.slots) == 0 {
		return math.MaxUint64
	}
	return r.log.slots[0].pos.Segment
}

// discardStrays renames the files that a checkpoint does not name, so that the machine may make them again, and
// removes them in the background. Removing them gently can take seconds, which a roused replica cannot spare.
func (r *Replica) discardStrays(cp durable.Checkpoint) error {
	names, err := r.host.FS.List(r.dir)
	strays := slices.DeleteFunc(names, func(name string) bool { return name == r.list || slices.Contains(cp.Files, name) })
	for i, name := range strays {
		if !strings.HasPrefix(name, durable.StrayPrefix) {
			strays[i] = durable.StrayPrefix + name
			err = errors.Join(err, r.host.FS.Rename(path.Join(r.dir, name), path.Join(r.dir, strays[i])))
		}
	}
	if len(strays) > 0 {
		r.host.Runtime.Go(func() {
			for i := 0; i < len(strays) && !r.await(0, r.isStopped); i++ {
				_ = disk.RemoveGently(r.host.Runtime, r.host.FS, path.Join(r.dir, strays[i])) // else the next opening does
			}
		})
	}
	return err
}

// openMachine opens the machine from the checkpoint's files, and discards all others.
func (r *Replica) openMachine() error {
	var note durable.Replica
	r.locked(func() { note = r.note })
	cp := note.Checkpoint
	if err := cp.RequireFiles(r.host.FS, r.dir); err != nil {
		return err
	}
	r.saveList(note)
	err := r.discardStrays(cp)
	if err != nil {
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
	r.locked(func() { r.machine, r.applied, r.appliedTerm, r.tally = machine, cp.Index, cp.Term, cp.Tally })
	r.changed.Changed()
	return nil
}
