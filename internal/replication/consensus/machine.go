package consensus

import "github.com/veltra-grid/wattshed/internal/replication/durable"

// This file is the contract between a replica and its state machine.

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

// floorsOf returns a machine's present floors, which are 0 if it has none.
func floorsOf(m Machine) durable.Floors {
	if floored, ok := m.(interface{ Floors() durable.Floors }); ok {
		return floored.Floors()
	}
	return durable.Floors{}
}

// Frozen is a machine's state on its way to becoming a checkpoint.
type Frozen interface {
	// Write returns the state, and the sealed files in the machine's folder that it needs. It runs beside
	// Apply, and is called again after an error.
	Write() (state []byte, files []string, err error)
	// Commit tells the machine that the checkpoint is durable, so that it may remove older files.
	Commit()
}

// Reopen has the machine closed, its damaged files checked anew, and the machine opened again. A checkpoint comes first, which
// leaves little to replay.
func (r *Replica) Reopen() {
	r.locked(func() {
		r.applier.reopenAt = r.applied
		r.checkpointer.want(r.applied)
	})
}

// Deviate reports whether the entry being applied may have an outcome that a replay would not repeat. That is allowed
// if its proposer is waiting on this replica, since the entry was then never answered before. After true, no later
// entry is applied until a checkpoint covers this one. Only the machine's Apply may call it.
func (r *Replica) Deviate() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	index := r.applied + 1
	if !r.acks.IsNext(index) {
		return false
	}
	r.applier.deviated = index
	r.checkpointer.want(index)
	return true
}

// Applying returns the index of the entry that the machine has been given. Only its Apply may ask.
func (r *Replica) Applying() uint64 { return r.applied + 1 }
