package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"path"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file makes what it can of a log that is damaged or gone, and brings a copy back as a replica.

// restoreBytes is how much of a copy's log may wait in memory to be written.
const restoreBytes = 16 << 20

// fragment is the readable entries of one stream, in order of index.
type fragment struct {
	indexes []uint64
	slots   []slot
	cut     bool // the log has damage after the last of them
}

// remains is what can be read of a log.
type remains struct {
	streams map[uint64]*fragment
	notes   *durable.Notes
	marred  bool // its bytes show damage
}

// cutAll notes that any stream may have had more entries than those read so far.
func (r *remains) cutAll() {
	r.marred = true
	for _, f := range r.streams {
		f.cut = true
	}
}

func (h *Host) siftLog(dir string, refused func(segment string)) (*remains, error) {
	streams := map[uint64]*fragment{}
	r := &remains{streams: streams}
	values, err := wal.Sift(h.FS, dir, func(e wal.Entry, pos wal.Position) {
		f := cmp.Or(streams[e.Stream], &fragment{})
		kept, _ := slices.BinarySearch(f.indexes, e.Index)
		f.indexes, f.slots, f.cut = append(f.indexes[:kept], e.Index), append(f.slots[:kept], storedSlot(e, pos)), false
		streams[e.Stream] = f
	}, r.cutAll, refused)
	r.notes = &durable.Notes{Values: values}
	return r, err
}

// record describes what the fragment adds to a replica's checkpoint. A nil fragment adds nothing.
func (f *fragment) record(note durable.Replica, hard durable.HardState, reason string) copyRecord {
	cp := note.Checkpoint
	c := copyRecord{Replica: note, Hard: hard, Lineage: cp.Lineage, Reach: cp.Index, ReachTerm: cp.Term, End: cp.Index}
	c.Reason, c.Hard.Commit = reason, max(hard.Commit, cp.Index)
	if f == nil {
		return c
	}
	var holeEnd uint64
	for i, index := range f.indexes {
		if index == c.Reach+1 {
			c.Reach, c.ReachTerm = index, f.slots[i].term
		}
		if index > c.End+1 {
			holeEnd = index - 1
		}
		if index > cp.Index {
			c.End, c.Lineage = index, c.Lineage.Put(f.slots[i].entry(index))
		}
	}
	ended, voted := !f.cut && c.Hard.Commit <= c.End, slices.Contains(cp.Conf.Voters, note.ID)
	c.Sound = ended && holeEnd == 0
	c.Whole = c.Sound && voted
	// Within one term no entry is replaced, so a hole hides only its own.
	if ended && voted && f.slots[len(f.slots)-1].term == c.ReachTerm {
		c.HoleEnd = holeEnd
	}
	return c
}

// setAsideLog keeps all that a damaged log still holds, and then removes it.
func (h *Host) setAsideLog(damage error) error {
	log, err := h.siftLog(durable.LogDir, func(string) {})
	if err != nil {
		return err
	}
	streams, n := log.streams, log.notes
	// A log that was cut short looks sound. Only what it lacks gives it away, and then no stream's end is known.
	if !log.marred || h.outlived(streams) {
		log.cutAll()
	}
	var self durable.Identity
	n.Read(durable.SelfKey, &self)
	for _, key := range n.Keys(durable.ReplicaKey) {
		note, hard := n.ReadReplica(key)
		// The damage may have hit the newest note, and the files of the one before may be gone.
		if listed, newer := note.NewerList(h.FS); newer {
			note = listed
		}
		record := streams[note.Stream].record(note, hard, damage.Error())
		record.Disk = self.Disk()
		if err := cmp.Or(n.Err, h.keep(record)); err != nil {
			return err
		}
	}
	if err := h.keepOrphans(streams, true, damage.Error()); err != nil {
		return err
	}
	// The log goes in one step, since a part of it could pass for a whole one.
	const discarded = durable.LogDir + ".damaged"
	if err := errors.Join(h.FS.RemoveAll(discarded), h.FS.Rename(durable.LogDir, discarded), h.FS.SyncDir(".")); err != nil {
		return err
	}
	return errors.Join(h.FS.RemoveAll(discarded), h.FS.MakeDir(durable.LogDir))
}

// outlived reports whether a checkpoint covers entries beyond the apparent end of its stream.
func (h *Host) outlived(streams map[uint64]*fragment) bool {
	groups, _ := durable.Groups(h.FS) // keepOrphans reports the error
	return slices.ContainsFunc(groups, func(group timeline.GroupID) bool {
		note, listed := durable.ReadList(h.FS, group)
		f := streams[note.Stream]
		return listed && f != nil && !f.cut && f.indexes[len(f.indexes)-1] < note.Checkpoint.Index
	})
}

// keepOrphans sets aside the folders of replicas that neither the log nor a copy accounts for. A folder with no
// list counts only if the log was lost: otherwise its replica was dropped.
func (h *Host) keepOrphans(streams map[uint64]*fragment, logLost bool, reason string) error {
	groups, err := durable.Groups(h.FS)
	for _, group := range groups {
		note, listed := durable.ReadList(h.FS, group)
		names, _ := h.FS.List(durable.GroupDir(group))
		running := slices.ContainsFunc(h.stored, func(r *Replica) bool { return r.Group == group })
		kept := slices.ContainsFunc(h.copies(), func(c *Copy) bool {
			return c.Replica.Group == group && c.Tail == nil && (!listed || c.Replica.ID == note.ID && c.End >= note.Checkpoint.Index)
		})
		if note.Group = group; !running && !kept && (listed || logLost && len(names) > 0) {
			err = errors.Join(err, h.keep(streams[note.Stream].record(note, durable.HardState{}, reason)))
		}
	}
	return err
}

// entries passes on the readable entries of the copy's log above an index, in order, until visit fails. An
// entry's Data is valid only during the call.
func (c *Copy) entries(above uint64, visit func(wal.Entry) error) error {
	if c.Tail != nil {
		return c.tailEntries(above, visit)
	}
	return c.logged(above, math.MaxUint64, visit)
}

// logged is entries for those in the copy's segments of the log, up to an index.
func (c *Copy) logged(above, last uint64, visit func(wal.Entry) error) error {
	dir := path.Join(c.dir, durable.LogDir)
	refused := func(segment string) { c.noteUnread(path.Join(durable.LogDir, segment)) }
	log, err := c.host.siftLog(dir, refused)
	f := log.streams[c.Replica.Stream]
	if err != nil || f == nil {
		return err
	}
	var failure error
	_, err = wal.Sift(c.host.FS, dir, func(e wal.Entry, pos wal.Position) {
		i, found := slices.BinarySearch(f.indexes, e.Index)
		if failure == nil && e.Stream == c.Replica.Stream && e.Index > above && e.Index <= last && found && f.slots[i].pos == pos {
			failure = visit(e)
		}
	}, func() {}, refused)
	return cmp.Or(failure, err)
}

// keepRest looks whether the log of a copy goes on past its record, as it does once a read error at its end has passed. If its
// group was rebuilt without those entries, they make a further copy. It reports false if the copy must stay for another attempt.
// Only the task that reviews copies may call it.
func (c *Copy) keepRest(group *cluster.Group) bool {
	if c.Sound || c.Tail != nil || group.ID == cluster.ControlGroup || group.RebuiltAt == c.Replica.RebuiltAt ||
		c.sifted && !slices.ContainsFunc(c.refused, c.readsWhole) {
		return true
	}
	h, dir := c.host, path.Join(c.dir, durable.LogDir)
	var refused []string
	log, err := h.siftLog(dir, func(segment string) { refused = append(refused, path.Join(durable.LogDir, segment)) })
	if err != nil {
		return !disk.Exhausted(err)
	}
	log.cutAll() // It stays in doubt.
	record := log.streams[c.Replica.Stream].record(c.Replica, c.Hard, c.Reason)
	record.Disk = c.Disk
	if !slices.ContainsFunc(h.copies(), func(other *Copy) bool {
		return other.Tail == nil && other.Replica.Stream == c.Replica.Stream && other.End >= record.End
	}) {
		h.roster.Acquire(1, sched.Forever)
		err = h.keepFrom(c.dir, dir, record)
		h.roster.Release(1)
	}
	if err != nil {
		return false
	}
	c.sifted, c.refused = true, refused
	return true
}

// copyFor returns the copy that a member of a rebuilt group inherits, or nil.
func (h *Host) copyFor(m *cluster.Member) (heir *Copy) {
	for _, c := range h.copies() {
		if c.ID == m.Inherits {
			return c
		}
		if m.Inherits != 0 && c.Replica.ID == m.Inherits {
			heir = c
		}
	}
	return heir
}

// restore makes a copy the only voter of a rebuilt group. The copy itself stays as it is.
func (h *Host) restore(c *Copy, group *cluster.Group, m *cluster.Member) error {
	if err := h.linkFiles(c.dir, durable.GroupDir(group.ID)); err != nil {
		return err
	}
	note := c.Replica.Inherited(group, m)
	note.Stream = h.Runtime.Rand()
	w := logWriter{host: h, source: c, stream: note.Stream, log: raftLog{base: note.Checkpoint.Index}}
	// The new entries must not be released before a replica holds them.
	h.restoring.Store(h.wal.Segment())
	defer h.restoring.Store(0)
	w.term = note.Checkpoint.Term
	if err := c.filledEntries(w.add); err != nil {
		return err
	}
	hard := durable.HardState{Term: max(c.Hard.Term, w.term), Commit: min(c.Hard.Commit, w.log.last())}
	r, err := h.newReplica(note, hard, &w.log)
	if err != nil {
		return err
	}
	h.writeAndWait(note.Note(), hard.Note(r.hardKey), durable.Note(rosterKey, h.revision))
	r.logger.Warn("restored a copy that was set aside", "folder", c.dir, "entries_lost", w.lost)
	h.launch(r)
	return nil
}

// logWriter writes a copy's entries to the running log. It puts empty entries in the place of those that no copy has. From the
// first of those on the history is a new one, so that a copy which does hold them is seen to hold more.
type logWriter struct {
	host          *Host
	source        *Copy
	stream, term  uint64
	log           raftLog
	lost, unsaved int
	strike        func(wal.Entry) wal.Entry // nil before the first of those
}

func (w *logWriter) add(e wal.Entry) (err error) {
	for w.term = max(w.term, e.Term); w.log.last()+1 < e.Index; w.lost++ {
		if w.lost == 0 {
			w.write(durable.EntryLeadership, durable.LeadershipID(w.host.Runtime.Rand(), false))
			if w.strike, err = w.source.striker(); err != nil {
				return err
			}
		} else {
			w.write(uint8(pb.EntryNormal), nil)
		}
	}
	if w.strike != nil {
		e = w.strike(e)
	}
	if w.lost > 0 && e.Type == durable.EntryLeadership {
		w.write(uint8(pb.EntryNormal), nil)
	} else {
		w.write(e.Type, bytes.Clone(e.Data))
	}
	return nil
}

func (w *logWriter) write(kind uint8, data []byte) {
	e := wal.Entry{Stream: w.stream, Index: w.log.last() + 1, Term: w.term, Type: kind, Data: data}
	w.log.put(e.Index, storedSlot(e, w.host.wal.Write([]wal.Entry{e}, nil, nil)[0]))
	if w.unsaved += len(data) + slotBytes; w.unsaved >= restoreBytes {
		w.host.writeAndWait()
		w.unsaved = 0
	}
}
