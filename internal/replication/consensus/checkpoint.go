package consensus

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
	// A checkpoint is also taken after this many leaderships, so that it has each before the lineage drops it.
	checkpointLeaderships = 32
)

// checkpointer decides when the machine's state is saved, and removes the files that the checkpoint does not name. The
// replica's lock guards its fields, except that list and listed belong to whichever task is saving a checkpoint or has
// the machine closed.
type checkpointer struct {
	r *Replica

	saving       bool
	cut          stretch // of the checkpoint that was begun last
	savedAt      uint64  // in ticks
	unsavedBytes int64
	wantedIndex  uint64   // a peer waits for a checkpoint at or above this index
	earlier      []uint64 // the indexes of the last few checkpoints, oldest first
	list         string   // the file that lists the checkpoint's files, or ""
	listed       uint64   // the index of that checkpoint
	// stateBytes is the size of the last state that was written. The next is written beside it.
	stateBytes atomic.Int64
}

// want has a checkpoint taken once the machine has reached an index. It needs the lock.
func (c *checkpointer) want(index uint64) {
	c.wantedIndex = max(c.wantedIndex, index)
	c.r.rouse()
	c.r.wake.Notify()
}

// beginIfDue freezes the machine if a checkpoint is due, and saves that in the background. Only the applier may call it.
func (c *checkpointer) beginIfDue() {
	r := c.r
	r.mu.Lock()
	saved, saving := r.note.Checkpoint.Index, c.saving
	age := r.ticks - c.savedAt
	tight := age >= tightTicks && c.unsavedBytes < quietBytes && r.host.full()
	churned := len(r.lineage.UpTo(r.applied))-len(r.lineage.UpTo(saved)) >= checkpointLeaderships
	due := r.applied > saved && (age >= checkpointTicks || tight || churned || c.unsavedBytes >= checkpointBytes ||
		saved < c.wantedIndex && r.applied >= c.wantedIndex)
	r.mu.Unlock()
	if saving || !due && !r.machine.WantsCheckpoint() {
		return
	}
	frozen, floors := r.machine.Freeze(), floorsOf(r.machine)
	r.mu.Lock()
	defer r.mu.Unlock()
	cp := durable.Checkpoint{Index: r.applied, Term: r.applier.appliedTerm, Since: saved, Tally: r.tally, Conf: r.confs.from(r.applied)[0].conf}
	cp.Floors, cp.Lineage = floors, r.lineage.UpTo(r.applied)
	c.saving, c.cut, c.savedAt, c.unsavedBytes = true, stretchOf(cp), r.ticks, 0
	r.host.Runtime.Go(func() {
		c.save(cp, frozen)
		r.locked(func() { c.saving = false })
		r.wake.Notify()
		r.changed.Changed()
	})
}

// save makes a frozen state the replica's checkpoint, unless the machine is closed first.
func (c *checkpointer) save(cp durable.Checkpoint, frozen Frozen) {
	r := c.r
	for attempt := 0; ; attempt++ {
		state, files, err := frozen.Write()
		if err == nil {
			c.stateBytes.Store(int64(len(state)))
			cp.State, err = durable.WriteSealed(r.host.FS, r.dir, durable.StateLabel, state)
		}
		var forebears []string
		if err == nil {
			forebears, err = c.saveForebears(cp.Lineage)
		}
		if err == nil {
			cp.Files = slices.Concat([]string{cp.State}, files, forebears)
			break
		}
		if !r.Files.Damage(err) && attempt%50 == 0 {
			r.logger.Error("cannot write a checkpoint", "error", err)
		}
		if sched.Sleep(r.host.Runtime, retryPause); r.Machine() == nil {
			return
		}
	}
	previous := c.adopt(cp)
	frozen.Commit()
	for _, name := range []string{previous.State, previous.ForebearsFile()} {
		if name != "" && !slices.Contains(cp.Files, name) {
			_ = r.host.FS.Remove(path.Join(r.dir, name)) // else the next opening removes it
		}
	}
}

// saveForebears returns the file, if any, of the leaderships that the next checkpoint's lineage has dropped. Control's copies show no
// loss, so it keeps none.
func (c *checkpointer) saveForebears(lineage durable.Lineage) ([]string, error) {
	r := c.r
	var saved durable.Checkpoint
	r.locked(func() { saved = r.note.Checkpoint })
	if r.Group == cluster.ControlGroup {
		return nil, nil
	}
	name, err := saved.SaveForebears(r.host.FS, r.dir, lineage)
	if durable.IsDamage(err) && r.Alone() {
		return nil, nil // No peer can mend the file, and the replica can do without it.
	}
	if name == "" {
		return nil, err
	}
	return []string{name}, err
}

// saveList writes the replica's record beside its files, so that the log is not the only record of which files are live. It must
// come before any file of the previous checkpoint is removed. A failure is ignored, since a disk that is too full for the list
// must still be able to free space.
func (c *checkpointer) saveList(note durable.Replica) {
	r := c.r
	if c.listed == note.Checkpoint.Index || len(note.Checkpoint.Files) == 0 {
		return
	}
	name, err := durable.WriteSealed(r.host.FS, r.dir, durable.ListLabel, note.Note().Value)
	if c.list != "" && c.list != name {
		_ = r.host.FS.Remove(path.Join(r.dir, c.list)) // else the next opening removes it
	}
	if c.list = name; err == nil {
		c.listed = note.Checkpoint.Index
	}
}

// adopt durably makes cp, whose index is committed in this replica's log, the checkpoint. It returns the
// one before.
func (c *checkpointer) adopt(cp durable.Checkpoint) (previous durable.Checkpoint) {
	r := c.r
	var note durable.Replica
	r.locked(func() { note = r.note })
	previous, note.Checkpoint = note.Checkpoint, cp
	r.host.writeAndWait(note.Note())
	c.saveList(note)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note, r.lineage = note, r.lineage.WithFloors(cp.Lineage...)
	if r.applied < cp.Index { // the machine is closed then; while it is open, the applier reads this without the lock
		r.applied = cp.Index
	}
	r.confs = r.confs.from(cp.Index)
	c.earlier = append(c.earlier[max(0, len(c.earlier)+1-checkpointsHeld):], previous.Index)
	if r.alone() { // A replica with peers clears such reports when it reopens.
		r.Files.folder.Clear(func(name string) bool { return !slices.Contains(cp.Files, name) })
	}
	return previous
}

// discardStrays renames the files that a checkpoint does not name, so that the machine may make them again, and
// removes them in the background. Removing them gently can take seconds, which a roused replica cannot spare.
func (c *checkpointer) discardStrays(cp durable.Checkpoint) error {
	r := c.r
	names, err := r.host.FS.List(r.dir)
	strays := slices.DeleteFunc(names, func(name string) bool { return name == c.list || slices.Contains(cp.Files, name) })
	for i, name := range strays {
		if !strings.HasPrefix(name, durable.StrayPrefix) {
			strays[i] = durable.StrayPrefix + name
			err = errors.Join(err, r.host.FS.Rename(path.Join(r.dir, name), path.Join(r.dir, strays[i])))
		}
	}
	if len(strays) > 0 {
		r.host.Runtime.Go(func() {
			for i := 0; i < len(strays) && !r.await(0, func() bool { return r.stopped }); i++ {
				_ = disk.RemoveGently(r.host.Runtime, r.host.FS, path.Join(r.dir, strays[i])) // else the next opening does
			}
		})
	}
	return err
}
