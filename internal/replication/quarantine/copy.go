package quarantine

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const (
	asideDir      = "aside"
	recordLabel   = "record"
	unfinishedDir = asideDir + "/unfinished"
)

// Doubt is why a replica is set aside.
type Doubt struct {
	Reason   string
	Sound    bool // it has neither lost nor forgotten an entry that it acknowledged
	Unusable bool `json:",omitempty"` // its state cannot be opened
}

// Record describes a replica that was set aside. It is stored in the copy's folder.
type Record struct {
	Doubt
	ID      uint64
	Disk    uint64
	Replica durable.Replica
	Hard    durable.HardState
	Lineage durable.Lineage
	// The log has every entry up to Reach, whose term is ReachTerm. Past damage, it has others up to End.
	Reach, ReachTerm, End uint64
	Whole                 bool   // the replica is Sound, and was a voter
	HoleEnd               uint64 // as in cluster.AsideReport
	// Unanswered is the index from which the replica made all its entries itself, as the leader, and answered none. It is 0 if that is not
	// known.
	Unanswered uint64 `json:",omitempty"`
	// Tail is set if the replica was not set aside, and only had its last entries replaced by a new leader. The record holds those
	// entries, all above Hard.Commit, because the log that the copy links to no longer does.
	Tail []wal.Entry `json:",omitempty"`
}

// Copy is what remains of a replica that was set aside. Its Record never changes.
type Copy struct {
	Record
	keeper *Keeper
	dir    string
	// sifted is set once keepRest has read the log. refused has the segments that the device did not give then.
	sifted  bool
	refused []string

	mu        sync.Mutex
	verdict   Verdict // of the last review
	judgedBy  uint64  // the leadership whose Account that had
	salvaging Salvaging
}

// Keep makes the folder of a copy, which appears whole or not at all. The caller must hold the
// Roster, and must have stopped the replica unless the record is a tail.
func (k *Keeper) Keep(record Record) error {
	return k.keepFrom(durable.GroupDir(record.Replica.Group), durable.LogDir, record)
}

func (k *Keeper) keepFrom(files, log string, record Record) error {
	record.ID = k.Runtime.Rand() | 1
	c := &Copy{Record: record, keeper: k, dir: cluster.AsideFolder(record.Replica.Group, record.ID)}
	err := errors.Join(k.FS.RemoveAll(unfinishedDir), k.linkFiles(files, unfinishedDir))
	// A tail has its own entries, so it can do without a log that is on another file system.
	if unlinked := k.linkFiles(log, path.Join(unfinishedDir, durable.LogDir)); record.Tail == nil || !errors.Is(unlinked, syscall.EXDEV) {
		err = errors.Join(err, unlinked)
	}
	if err == nil {
		_, err = durable.WriteSealed(k.FS, unfinishedDir, recordLabel, durable.Encode(record))
	}
	if err == nil {
		err = k.FS.Rename(unfinishedDir, c.dir)
	}
	if err == nil {
		err = k.FS.SyncDir(asideDir)
	}
	if err != nil {
		// Its links would keep files on the disk, and deletes purging, until the next start.
		return errors.Join(err, k.FS.RemoveAll(unfinishedDir))
	}
	if record.Tail == nil {
		k.Log.Warn("set a replica aside", "group", record.Replica.Group, "reason", record.Reason, "folder", c.dir)
	} else {
		k.Log.Info("kept the entries that a new leader replaces", "group", record.Replica.Group, "folder", c.dir)
	}
	k.aside.Store(new(slices.Concat(k.copies(), []*Copy{c})))
	k.copyKept.Notify()
	return nil
}

// Dir returns the copy's folder.
func (c *Copy) Dir() string { return c.dir }

// LinkFiles durably gives a folder those of the copy's files that it lacks.
func (c *Copy) LinkFiles(to string) error { return c.keeper.linkFiles(c.dir, to) }

// linkFiles durably gives a folder those finished files of another that it lacks.
func (k *Keeper) linkFiles(from, to string) error {
	if err := errors.Join(k.FS.MakeDir(from), k.FS.MakeDir(to)); err != nil {
		return err
	}
	names, err := k.FS.List(from)
	for _, name := range names {
		label := disk.LabelOf(name)
		if label == "" || label == durable.ListLabel || label == recordLabel || name == durable.LogDir || strings.HasPrefix(name, durable.StrayPrefix) {
			continue
		}
		// A running log may remove a segment that nothing needs.
		if failure := k.FS.Link(path.Join(from, name), path.Join(to, name)); !errors.Is(failure, fs.ErrExist) && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, k.FS.SyncDir(to))
}

func (c *Copy) report() *cluster.AsideReport {
	report := &cluster.AsideReport{
		ID: c.ID, Group: c.Replica.Group, Replica: c.Replica.ID, Disk: c.Disk, Reason: c.Reason, Sound: c.Sound, Whole: c.Whole,
		Surplus: c.verdict.Loss, Settled: c.verdict.Settled, Closes: c.verdict.Closes,
	}
	// Control rebuilds a group only from a copy whose report describes a log.
	if c.Tail == nil && !c.Unusable && !c.superseded() {
		report.LastTerm, report.LastIndex, report.Commit, report.Floor = c.ReachTerm, c.Reach, min(c.Hard.Commit, c.Reach), c.Replica.Checkpoint.Floor
		report.Final = c.Replica.Checkpoint.Final
		report.Leadership, report.HoleEnd, report.End = c.Lineage.Stamp(c.Reach).Leadership, c.HoleEnd, c.End
		if later := c.Lineage[len(c.Lineage.UpTo(c.Reach)):]; len(later) > 0 {
			report.End = later[0].First - 1
		}
	}
	return report
}

// superseded reports whether the group has been rebuilt since the copy, and may have left another
// history in the cold store. Going on from the copy would then lose the cold points of one history
// or the other. So the group takes up the later history, and the copy is salvaged into it.
func (c *Copy) superseded() bool {
	group := c.keeper.group(c.Replica.Group)
	return group != nil && group.RebuiltAt > c.Replica.RebuiltAt && c.keeper.View().Settings.ColdURL != ""
}
