package quarantine

import (
	"bytes"
	"cmp"
	"errors"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file turns a log that is damaged or gone into copies of its replicas.

// fragment is the readable entries of one stream, in order of index.
type fragment struct {
	indexes []uint64
	slots   []slot
	cut     bool // the log has damage after the last of them
}

// slot is an entry and its place in the log. An ordinary entry's Data is left out.
type slot struct {
	wal.Entry
	pos wal.Position
}

// replacedBefore reports whether next shows that a leader had replaced the entry just before it. A term begins with its leadership's entry.
func (s slot) replacedBefore(next wal.Entry) bool {
	return s.Index+1 == next.Index && s.Term < next.Term && next.Type != durable.EntryLeadership && len(next.Data) > 0
}

func slotOf(e wal.Entry, pos wal.Position) slot {
	if e.Type == durable.EntryOrdinary {
		e.Data = nil
	}
	e.Data = bytes.Clone(e.Data)
	return slot{e, pos}
}

// remains is what can be read of a log.
type remains struct {
	streams map[uint64]*fragment
	notes   *durable.Notes
	marred  bool // the bytes of the log show damage
}

// cutAll notes that any stream may have had more entries than those read so far.
func (r *remains) cutAll() {
	r.marred = true
	for _, f := range r.streams {
		f.cut = true
	}
}

func (k *Keeper) siftLog(dir string, refused func(segment string)) (*remains, error) {
	streams := map[uint64]*fragment{}
	r := &remains{streams: streams}
	values, err := wal.Sift(k.FS, dir, func(e wal.Entry, pos wal.Position) {
		f := cmp.Or(streams[e.Stream], &fragment{})
		kept, _ := slices.BinarySearch(f.indexes, e.Index)
		if f.cut && kept > 0 && f.slots[kept-1].replacedBefore(e) {
			kept--
		}
		f.indexes, f.slots, f.cut = append(f.indexes[:kept], e.Index), append(f.slots[:kept], slotOf(e, pos)), false
		streams[e.Stream] = f
	}, r.cutAll, refused)
	r.notes = &durable.Notes{Values: values}
	return r, err
}

// record describes what the fragment adds to a replica's checkpoint. A nil fragment adds nothing.
func (f *fragment) record(note durable.Replica, hard durable.HardState, reason string) Record {
	cp := note.Checkpoint
	c := Record{Replica: note, Hard: hard, Lineage: cp.Lineage, Reach: cp.Index, ReachTerm: cp.Term, End: cp.Index}
	c.Reason, c.Hard.Commit = reason, max(hard.Commit, cp.Index)
	if f == nil {
		return c
	}
	holeEnd, endTerm := uint64(0), cp.Term
	for i, index := range f.indexes {
		if index == c.Reach+1 {
			c.Reach, c.ReachTerm = index, f.slots[i].Term
		}
		if index > c.End+1 {
			holeEnd = index - 1
		}
		if index > cp.Index {
			c.End, endTerm, c.Lineage = index, f.slots[i].Term, c.Lineage.PutPast(c.End, endTerm, f.slots[i].Entry)
		}
	}
	ended, voted := !f.cut && c.Hard.Commit <= c.End, slices.Contains(cp.Conf.Voters, note.ID)
	c.Sound = ended && holeEnd == 0
	c.Whole = c.Sound && voted
	if ended && voted {
		c.HoleEnd = holeEnd
	}
	return c
}

// KeepDamagedLog keeps all that a damaged log still holds, and then removes it.
func (k *Keeper) KeepDamagedLog(damage error) error {
	log, err := k.siftLog(durable.LogDir, func(string) {})
	if err != nil {
		return err
	}
	streams, n := log.streams, log.notes
	// A log that has lost its end shows no damage in its bytes. Then any stream may have had more entries.
	if !log.marred || k.outlived(streams) {
		log.cutAll()
	}
	var self durable.Identity
	n.Read(durable.SelfKey, &self)
	for _, key := range n.Keys(durable.ReplicaKey) {
		note, hard := n.ReadReplica(key)
		// The damage may have hit the newest note, and the files of the one before may be gone.
		if listed, newer := note.NewerList(k.FS); newer {
			note = listed
		}
		record := streams[note.Stream].record(note, hard, damage.Error())
		record.Disk = self.Disk()
		if err := cmp.Or(n.Err, k.Keep(record)); err != nil {
			return err
		}
	}
	if err := k.keepOrphans(streams, nil, true, damage.Error()); err != nil {
		return err
	}
	// The log goes in one step, since a part of it could pass for a whole one.
	const discarded = durable.LogDir + ".damaged"
	if err := errors.Join(k.FS.RemoveAll(discarded), k.FS.Rename(durable.LogDir, discarded), k.FS.SyncDir(".")); err != nil {
		return err
	}
	return errors.Join(k.FS.RemoveAll(discarded), k.FS.MakeDir(durable.LogDir))
}

// outlived reports whether a checkpoint covers entries beyond the apparent end of its stream,
// which shows that the log has lost its end.
func (k *Keeper) outlived(streams map[uint64]*fragment) bool {
	groups, _ := durable.Groups(k.FS) // keepOrphans reports the error
	return slices.ContainsFunc(groups, func(group timeline.GroupID) bool {
		note, listed := durable.ReadList(k.FS, group)
		f := streams[note.Stream]
		return listed && f != nil && !f.cut && f.indexes[len(f.indexes)-1] < note.Checkpoint.Index
	})
}

// KeepOrphans sets aside the folders that belong neither to the replica of a logged group nor to a copy. A folder with no
// list counts only if the log was lost: otherwise its replica was dropped.
func (k *Keeper) KeepOrphans(logged []timeline.GroupID, logLost bool) error {
	return k.keepOrphans(nil, logged, logLost, "the log has no record of it")
}

func (k *Keeper) keepOrphans(streams map[uint64]*fragment, logged []timeline.GroupID, logLost bool, reason string) error {
	groups, err := durable.Groups(k.FS)
	for _, group := range groups {
		note, listed := durable.ReadList(k.FS, group)
		names, _ := k.FS.List(durable.GroupDir(group))
		running := slices.Contains(logged, group)
		kept := slices.ContainsFunc(k.copies(), func(c *Copy) bool {
			return c.Replica.Group == group && c.Tail == nil && (!listed || c.Replica.ID == note.ID && c.End >= note.Checkpoint.Index)
		})
		if note.Group = group; !running && !kept && (listed || logLost && len(names) > 0) {
			err = errors.Join(err, k.Keep(streams[note.Stream].record(note, durable.HardState{}, reason)))
		}
	}
	return err
}

// keepRest checks whether the log of a copy goes on past its record, as it does once a read error
// at its end has passed. If the group was rebuilt without those entries, they become a further
// copy. It returns false if the copy must stay for another attempt. Only the task that reviews
// copies may call it.
func (c *Copy) keepRest(group *cluster.Group) bool {
	if c.Sound || c.Tail != nil || group.ID == cluster.ControlGroup || group.RebuiltAt == c.Replica.RebuiltAt ||
		c.sifted && !slices.ContainsFunc(c.refused, c.readsWhole) {
		return true
	}
	k, dir := c.keeper, path.Join(c.dir, durable.LogDir)
	var refused []string
	log, err := k.siftLog(dir, func(segment string) { refused = append(refused, path.Join(durable.LogDir, segment)) })
	if err != nil {
		return !disk.Exhausted(err)
	}
	log.cutAll() // The further copy cannot be sure of its end either.
	record := log.streams[c.Replica.Stream].record(c.Replica, c.Hard, c.Reason)
	record.Disk = c.Disk
	if !slices.ContainsFunc(k.copies(), func(other *Copy) bool {
		return other.Tail == nil && other.Replica.Stream == c.Replica.Stream && other.End >= record.End
	}) {
		k.Roster.Acquire(1, sched.Forever)
		err = k.keepFrom(c.dir, dir, record)
		k.Roster.Release(1)
	}
	if err != nil {
		return false
	}
	c.sifted, c.refused = true, refused
	return true
}
