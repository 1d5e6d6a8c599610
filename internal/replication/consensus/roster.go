package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// Follow starts the replicas that the view binds to this disk, and deletes those that it no longer names.
// It may be called only after Start.
func (h *Host) Follow(view *cluster.View) {
	h.roster.Acquire(1, sched.Forever)
	defer h.roster.Release(1)
	h.view.Store(view)
	// An older view than the roster's could delete a new replica, or start a deleted one with no memory.
	if view.Revision < h.revision || view.Cluster == "" {
		return
	}
	h.revision = view.Revision
	ownDisk := h.Disk()
	for _, r := range h.Replicas() {
		if m := view.Groups[r.Group].On(ownDisk); m != nil && m.Inherits == r.ID {
			h.inherit(r, m)
		}
	}
	h.drop(slices.DeleteFunc(slices.Clone(h.Replicas()), func(r *Replica) bool {
		m := view.Groups[r.Group].On(ownDisk)
		return m != nil && m.Replica == r.ID
	}))
	for i := range view.Groups {
		group := &view.Groups[i]
		if m := group.On(ownDisk); m != nil && h.Replica(group.ID) == nil {
			h.add(group, m.Replica)
		}
	}
	h.removeFolders(view)
}

func (h *Host) add(group *cluster.Group, id uint64) {
	note := replicaNote{Group: group.ID, ID: id, Stream: h.Runtime.Rand()}
	if slices.Contains(group.Founders, id) {
		// Index 1 is never in the log, so every later member starts from a copy, which names the founders.
		note.Checkpoint = checkpoint{Index: 1, Term: 1, Conf: conf{Voters: slices.Sorted(slices.Values(group.Founders))}}
	}
	r, err := h.newReplica(note, hardState{}, nil)
	if err != nil {
		panic(err) // a new replica has nothing that could be wrong
	}
	h.writeAndWait(note.note(), jsonNote(rosterKey, h.revision))
	h.launch(r)
}

// inherit turns a replica into the only voter of a rebuilt group. It then commits its whole log.
func (h *Host) inherit(old *Replica, m *cluster.Member) {
	old.stop()
	note, hard := old.note, hardState{Term: old.hard.Term, Commit: old.hard.Commit}
	note.ID, note.Checkpoint.Conf = m.Replica, conf{Voters: []uint64{m.Replica}, Revision: m.Since}
	h.writeAndWait(note.note(), hard.note(old.hardKey), jsonNote(rosterKey, h.revision))
	var log raftLog
	old.locked(func() { log, log.slots = *old.log, slices.Clone(old.log.slots) })
	r, err := h.newReplica(note, hard, &log)
	if err != nil {
		panic(err) // the same log was whole a moment ago
	}
	h.launch(r)
}

// launch runs replicas, each in place of any other of its group.
func (h *Host) launch(replicas ...*Replica) {
	all := slices.Concat(replicas, h.Replicas())
	slices.SortStableFunc(all, func(a, b *Replica) int { return cmp.Compare(a.Group, b.Group) })
	all = slices.CompactFunc(all, func(a, b *Replica) bool { return a.Group == b.Group })
	h.replicas.Store(&all)
	for _, r := range replicas {
		h.Runtime.Go(r.run)
	}
}

// drop stops replicas and deletes their records, in one write with any further notes.
func (h *Host) drop(replicas []*Replica, notes ...wal.Note) {
	for _, r := range replicas {
		r.stop()
		notes = append(notes, wal.Note{Key: fmt.Sprint(replicaKey, r.Group)}, wal.Note{Key: r.hardKey})
	}
	if len(notes) > 0 {
		h.writeAndWait(append(notes, jsonNote(rosterKey, h.revision))...)
		kept := slices.DeleteFunc(slices.Clone(h.Replicas()), func(r *Replica) bool { return slices.Contains(replicas, r) })
		h.replicas.Store(&kept)
	}
}

// removeFolders deletes the files of groups that no longer name this node. The files of a replica that was
// lost with its log stay until then, since its successor need not copy those again.
func (h *Host) removeFolders(view *cluster.View) {
	names, err := h.FS.List(groupsDir)
	for _, name := range names {
		id, notGroup := strconv.Atoi(name)
		if notGroup == nil && id >= 0 && id < len(view.Groups) && h.Replica(timeline.GroupID(id)) == nil &&
			!slices.ContainsFunc(view.Groups[id].Members, func(m cluster.Member) bool { return m.Node == h.Name }) {
			err = cmp.Or(h.FS.RemoveAll(groupsDir+"/"+name), err)
		}
	}
	if err != nil {
		h.Log.Warn("cannot remove the files of a former group", "error", err)
	}
}

// group returns the newest known record of a group, or nil.
func (h *Host) group(id timeline.GroupID) *cluster.Group {
	if view := h.view.Load(); int(id) < len(view.Groups) {
		return &view.Groups[id]
	}
	return nil
}

// addressOf returns where a replica lives, or "" if that is unknown.
func (h *Host) addressOf(group timeline.GroupID, replica uint64) string {
	if view := h.view.Load(); int(group) < len(view.Groups) {
		for _, m := range view.Groups[group].Members {
			if m.Replica == replica {
				return view.Node(m.Node).Addr
			}
		}
	}
	h.learnedMu.Lock()
	defer h.learnedMu.Unlock()
	return h.learned[replica]
}

// learnAddress lets a replica with an old view answer a member that it has not heard of.
func (h *Host) learnAddress(group timeline.GroupID, replica uint64, addr string) {
	if h.addressOf(group, replica) != addr {
		h.learnedMu.Lock()
		defer h.learnedMu.Unlock()
		h.learned[replica] = addr
	}
}
