package quarantine

import (
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const (
	salvagePause = 5 * time.Second
	// workDir holds links to the files of the copy that is being salvaged, which its machine may treat as its own.
	workDir = asideDir + "/" + durable.StrayPrefix + "work"
)

// Surplus is the part of a copy that its group may lack.
type Surplus struct {
	Group     timeline.GroupID
	RebuiltAt int64 // the group's, in the history that the copy is of
	// Dir and State are those of the copy's checkpoint, as for OpenMachine.
	Dir   string
	State []byte
	// InCheckpoint is set if the checkpoint itself holds some of the surplus.
	InCheckpoint bool
	Parting      durable.Floors // floors that hold for all of the surplus
	Floor        int64          // the group's, below which its log takes no point
	// These say which points the group is to keep as disputes: those that meet another value, and those whose time is cold.
	DisputeClashes, DisputeCold bool
	// LeaveOut is told of each damaged file that the salvage does without.
	LeaveOut func(*disk.CorruptError)
	// Replay passes on the entries after the checkpoint until apply fails.
	Replay func(apply func(entry []byte, _ Standing) error) error
}

// Standing is what is known of an entry that is replayed.
type Standing struct {
	Surplus bool // the group may lack it
	// Exact is set if State and the entries so far are all that came before it, so that its lines get their original outcomes.
	Exact     bool
	Committed bool // the copy's own history is known to have committed it
}

// Leftover is the times, From up to Until, of the points that salvage could not add. It is empty if there are none.
type Leftover struct{ From, Until int64 }

// Cover extends l over a stretch of time.
func (l *Leftover) Cover(from, until int64) {
	if l.Until == 0 {
		l.From = from
	}
	*l = Leftover{From: min(l.From, from), Until: max(l.Until, until)}
}

// NotYet is the error of a salvage that has done what it can for now. Its value is the time to wait before the next
// attempt.
type NotYet time.Duration

func (NotYet) Error() string {
	return "the group cannot take some of its points until it has sealed their time"
}

// Salvaging is how far the salvage of a copy has come.
type Salvaging struct {
	state salvageState
	into  int64 // the RebuiltAt of the group that took the points
	quiet bool  // the copy was quiet, so only its last entries were offered
	// secondLook is set if a quiet salvage has left points over, which are now to be disputed.
	secondLook bool
	failed     bool // some attempt has failed
	putOff     bool // it has failed through no fault of the copy, so more of it may be taken later
	leftover   Leftover
	reach      uint64 // the group has been offered every entry of the copy's history up to here
	// unread lists the files and log segments that gave a read error, which may be
	// temporary.
	unread []string
}

type salvageState int

const (
	notSalvaged salvageState = iota
	beingSalvaged
	salvageFailed // it is tried again
	salvaged      // the group has taken all but the leftover
)

// salvage offers the copy's surplus to its group. Copies take turns, since each may need as much memory as a replica.
func (c *Copy) salvage(a Account, how Salvaging) {
	k := c.keeper
	k.salvageTurn.Acquire(1, sched.Forever)
	leftover, reach, err := c.offer(a, how)
	k.removeGently(workDir)
	k.salvageTurn.Release(1)
	state := salvaged
	wait, _ := errors.AsType[NotYet](err)
	if err != nil {
		k.Log.Warn("cannot salvage a copy yet", "folder", c.dir, "error", err)
		sched.Sleep(k.Runtime, max(salvagePause, time.Duration(wait)))
		state = salvageFailed
	} else {
		k.Log.Info("salvaged a copy", "folder", c.dir, "whole", leftover.Until == 0 && reach >= c.End)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.salvaging.failed = c.salvaging.failed || err != nil
	c.salvaging.putOff = c.salvaging.putOff || err != nil && !durable.IsDamage(err)
	c.salvaging.state, c.salvaging.leftover, c.salvaging.reach = state, leftover, reach
}

func (c *Copy) leaveOut(damage *disk.CorruptError) {
	if disk.Unreadable(damage) {
		c.noteUnread(path.Base(damage.Path))
	}
}

func (c *Copy) noteUnread(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.salvaging.unread, name) {
		c.salvaging.unread = append(c.salvaging.unread, name)
	}
}

// readsWhole reports whether the device now gives all of a file of the copy, or of a segment of its log.
func (c *Copy) readsWhole(name string) bool {
	if path.Dir(name) == durable.LogDir {
		return wal.Readable(c.keeper.FS, path.Join(c.dir, durable.LogDir), path.Base(name))
	}
	return disk.ReadSealed(c.keeper.FS, path.Join(c.dir, name), io.Discard) == nil
}

// reread reports whether a file that a finished salvage could not read is whole after all. The salvage then begins again.
// Only the task that reviews copies may call it, since no other starts one.
func (c *Copy) reread() bool {
	c.mu.Lock()
	s := c.salvaging
	c.mu.Unlock()
	if s.state != salvaged || !slices.ContainsFunc(s.unread, c.readsWhole) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.salvaging = Salvaging{into: s.into}
	return true
}

// offer passes the copy's surplus to Salvage. It returns what the group could not take, and the index up to which the surplus
// had no hole. A quiet offer does not replay the copy's own state, and leaves it to the group to refuse the lines that were
// refused before.
func (c *Copy) offer(a Account, how Salvaging) (leftover Leftover, reach uint64, err error) {
	k, cp, parting, quiet := c.keeper, c.Replica.Checkpoint, c.parting(a), how.quiet
	surplus := Surplus{Group: c.Replica.Group, RebuiltAt: c.Replica.RebuiltAt, Dir: workDir, Parting: c.partingFloors(a), Floor: a.Floor, LeaveOut: c.leaveOut}
	surplus.DisputeClashes, surplus.DisputeCold = !quiet, how.secondLook
	entries := func(visit func(wal.Entry) error) error { return c.entries(parting, visit) }
	reach, err = parting, errors.Join(k.FS.RemoveAll(workDir), k.FS.MakeDir(workDir))
	var replayed uint64 // the index up to which the machine has had every entry, or 0
	strike := func(e wal.Entry) wal.Entry { return e }
	if err == nil && !quiet {
		strike, err = c.striker() // the replay may lack an entry or a file
	}
	if err == nil && !quiet {
		entries, reach, replayed, surplus.InCheckpoint = c.filledEntries, max(parting, cp.Index), cp.Index, parting < cp.Index
		surplus.State, err = c.stage()
	}
	if corrupt, damaged := errors.AsType[*disk.CorruptError](err); damaged { // the log is all that can be had
		c.leaveOut(corrupt)
		k.Log.Warn("cannot read the checkpoint of a copy", "folder", c.dir, "error", err)
		surplus.State, surplus.InCheckpoint, reach, replayed, err = nil, false, parting, 0, nil
	}
	if err != nil {
		return leftover, 0, err
	}
	surplus.Replay = func(apply func([]byte, Standing) error) error {
		return entries(func(e wal.Entry) error {
			if e.Index == reach+1 {
				reach++
			}
			if e.Index == replayed+1 {
				replayed++
			}
			// After a hole, a line might be stored that had been refused. Only a known loss is worth that risk, so a quiet offer stops
			// there.
			e = strike(e)
			if e.Type != durable.EntryOrdinary || len(e.Data) == 0 || quiet && e.Index > reach {
				return nil
			}
			committed := !quiet && !how.secondLook && e.Index <= c.committed().Index
			return apply(e.Data, Standing{Surplus: e.Index > parting, Exact: e.Index == replayed, Committed: committed})
		})
	}
	leftover, err = k.Salvage(surplus)
	return leftover, reach, err
}

// stage links the copy's files into workDir, and returns the state of its checkpoint.
func (c *Copy) stage() ([]byte, error) {
	cp := c.Replica.Checkpoint
	err := c.keeper.linkFiles(c.dir, workDir)
	if err == nil && c.Tail != nil { // its replica may have moved on while they were linked
		err = cp.RequireFiles(c.keeper.FS, workDir)
	}
	if err != nil {
		return nil, err
	}
	return cp.ReadState(c.keeper.FS, workDir)
}
