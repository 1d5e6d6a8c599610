package consensus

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
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A replica that may be stale, damaged or of another history is set aside: it never runs again, and a folder of its
// own keeps its files, the node's log and a record. Those are hard links, so they take no time and no room, and the
// replica's successor finds the files where they were. release.go decides when a copy may go.

const (
	asideDir      = "aside"
	recordLabel   = "record"
	unfinishedDir = asideDir + "/unfinished"
)

// doubt is why a replica is set aside.
type doubt struct {
	Reason   string
	Sound    bool // it has neither lost nor forgotten an entry that it acknowledged
	Unusable bool `json:",omitempty"` // its state cannot be opened
}

// copyRecord describes a copy that is set aside.
type copyRecord struct {
	doubt
	ID      uint64
	Disk    uint64
	Replica durable.Replica
	Hard    durable.HardState
	Lineage durable.Lineage
	// The log has every entry up to Reach, whose term is ReachTerm. Past damage, it has others up to End.
	Reach, ReachTerm, End uint64
	Whole                 bool   // it is sound, and voted
	HoleEnd               uint64 // as in cluster.AsideReport
	// Tail is set if the replica went on, and replaced these entries above Hard.Commit in the log that the copy shares.
	Tail []wal.Entry `json:",omitempty"`
}

// Copy is what remains of a replica that was set aside.
type Copy struct {
	copyRecord
	host *Host
	dir  string
	// sifted is set once keepRest has read the log, but for the refused segments.
	sifted  bool
	refused []string

	mu sync.Mutex
	verdict
	salvaging salvaging
}

func (h *Host) copies() []*Copy { return *h.aside.Load() }

// sharesSegments reports whether a copy may have links to the log's segments, which must then not be written again.
func (h *Host) sharesSegments() bool { return h.unreadCopy || len(h.copies()) > 0 }

// standAside has the replica set aside soon. It may be called with the lock held.
func (r *Replica) standAside(why doubt) {
	if r.leaving.Swap(true) {
		return
	}
	h := r.host
	h.Runtime.Go(func() {
		h.roster.Acquire(1, sched.Forever)
		defer h.roster.Release(1)
		if h.Replica(r.Group) == r {
			// Until the view stops naming the replica, it must not start again with no memory.
			h.barred[r.Group] = r.ID
			h.setAside([]*Replica{r}, why, durable.Note(barredKey, h.barred))
		}
	})
}

// setAside stops replicas and keeps a copy of each. It then drops them, in one write with any further notes.
func (h *Host) setAside(replicas []*Replica, why doubt, notes ...wal.Note) {
	for _, r := range replicas {
		r.stop()
	}
	h.writeAndWait()
	for _, r := range replicas {
		record := r.record(why)
		for attempt := 0; ; attempt++ {
			err := h.keep(record)
			if err == nil {
				break
			}
			if attempt%50 == 0 {
				r.logger.Error("cannot set the replica aside yet", "error", err)
			}
			sched.Sleep(h.Runtime, retryPause)
		}
	}
	h.drop(replicas, notes...)
}

func (r *Replica) record(why doubt) copyRecord {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.log.last()
	term, _ := r.log.term(last)
	return copyRecord{
		doubt: why, Disk: r.host.marks.disk(), Replica: r.note, Hard: r.hard, Lineage: r.lineage, Reach: last, ReachTerm: term, End: last,
		Whole: why.Sound && r.isVoter(r.ID),
	}
}

// keep makes the folder of a copy, which appears whole or not at all.
func (h *Host) keep(record copyRecord) error {
	return h.keepFrom(durable.GroupDir(record.Replica.Group), durable.LogDir, record)
}

func (h *Host) keepFrom(files, log string, record copyRecord) error {
	record.ID = h.Runtime.Rand() | 1
	c := &Copy{copyRecord: record, host: h, dir: cluster.AsideFolder(record.Replica.Group, record.ID)}
	err := errors.Join(h.FS.RemoveAll(unfinishedDir), h.linkFiles(files, unfinishedDir))
	// A tail has its own entries, so it can do without a log that is on another file system.
	if unlinked := h.linkFiles(log, path.Join(unfinishedDir, durable.LogDir)); record.Tail == nil || !errors.Is(unlinked, syscall.EXDEV) {
		err = errors.Join(err, unlinked)
	}
	if err == nil {
		_, err = durable.WriteSealed(h.FS, unfinishedDir, recordLabel, durable.Encode(record))
	}
	if err == nil {
		err = h.FS.Rename(unfinishedDir, c.dir)
	}
	if err == nil {
		err = h.FS.SyncDir(asideDir)
	}
	if err != nil {
		return err
	}
	if record.Tail == nil {
		h.Log.Warn("set a replica aside", "group", record.Replica.Group, "reason", record.Reason, "folder", c.dir)
	} else {
		h.Log.Info("kept the entries that a new leader replaces", "group", record.Replica.Group, "folder", c.dir)
	}
	h.aside.Store(new(slices.Concat(h.copies(), []*Copy{c})))
	h.copyKept.Notify()
	return nil
}

// linkFiles durably gives a folder those finished files of another that it lacks.
func (h *Host) linkFiles(from, to string) error {
	if err := errors.Join(h.FS.MakeDir(from), h.FS.MakeDir(to)); err != nil {
		return err
	}
	names, err := h.FS.List(from)
	for _, name := range names {
		label := disk.LabelOf(name)
		if label == "" || label == durable.ListLabel || label == recordLabel || name == durable.LogDir || strings.HasPrefix(name, durable.StrayPrefix) {
			continue
		}
		// A running log may remove a segment that nothing needs.
		if failure := h.FS.Link(path.Join(from, name), path.Join(to, name)); !errors.Is(failure, fs.ErrExist) && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, h.FS.SyncDir(to))
}

// loadCopies finds the copies that earlier boots set aside. One whose record is unreadable is left alone.
func (h *Host) loadCopies() error {
	if err := h.FS.RemoveAll(unfinishedDir); err != nil {
		return err
	}
	names, err := h.FS.List(asideDir)
	var copies []*Copy
	for _, name := range names {
		c := &Copy{host: h, dir: path.Join(asideDir, name)}
		if strings.HasPrefix(name, durable.StrayPrefix) {
			err = errors.Join(err, h.FS.RemoveAll(c.dir))
			continue
		}
		records, failure := durable.ReadLabelled[copyRecord](h.FS, c.dir, recordLabel)
		if len(records) == 0 {
			h.Log.Error("a copy that was set aside has no readable record; remove it by hand if it is not needed", "folder", c.dir, "error", failure)
			h.unreadCopy = true
			continue
		}
		c.copyRecord = records[0]
		copies = append(copies, c)
	}
	h.aside.Store(&copies)
	return err
}

// Aside describes the copies that the node has set aside, but for tails that have no bearing on a gap.
func (h *Host) Aside() (reports []cluster.AsideReport) {
	for _, c := range h.copies() {
		c.mu.Lock()
		if c.Tail == nil || c.surplus.ID != 0 || len(c.closes) > 0 {
			reports = append(reports, *c.report())
		}
		c.mu.Unlock()
	}
	return reports
}

func (c *Copy) report() *cluster.AsideReport {
	report := &cluster.AsideReport{
		ID: c.ID, Group: c.Replica.Group, Replica: c.Replica.ID, Disk: c.Disk, Reason: c.Reason, Sound: c.Sound, Whole: c.Whole,
		Surplus: c.surplus, Closes: c.closes,
	}
	// A group goes on only from a copy that shows a log.
	if c.Tail == nil && !c.Unusable && !c.superseded() {
		report.LastTerm, report.LastIndex, report.Commit, report.Floor = c.ReachTerm, c.Reach, min(c.Hard.Commit, c.Reach), c.Replica.Checkpoint.Floor
		report.Reign, report.HoleEnd, report.End = c.Lineage.Stamp(c.Reach).Reign, c.HoleEnd, c.End
	}
	return report
}

// superseded reports whether the group has been rebuilt since the copy, and may have left another history in the cold store. To go
// on from the copy would then cost the cold points of one or the other, so the group takes up the later and salvages the copy.
func (c *Copy) superseded() bool {
	group := c.host.group(c.Replica.Group)
	return group != nil && group.RebuiltAt > c.Replica.RebuiltAt && c.host.view.Load().Settings.ColdURL != ""
}
