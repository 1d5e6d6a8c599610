package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const restoreAttempts = 10

// Follow starts the replicas that the view binds to this disk, and ends those that it no longer names.
// It may be called only after Start.
func (h *Host) Follow(view *cluster.View) {
	h.roster.Acquire(1, sched.Forever)
	defer h.roster.Release(1)
	h.view.Store(view)
	// An older view than the roster's could end a new replica, or start an ended one with no memory.
	if view.Revision < h.revision || view.Cluster == "" {
		return
	}
	h.revision = view.Revision
	var unnamed []*Replica
	for _, r := range h.Replicas() {
		switch m := h.member(r.Group); {
		case m != nil && m.Inherits == r.ID:
			h.inherit(r, h.group(r.Group), m)
		case m == nil || m.Replica != r.ID:
			unnamed = append(unnamed, r)
		}
	}
	h.dismiss(unnamed, view)
	for i := range view.Groups {
		group := &view.Groups[i]
		if m := h.member(group.ID); m != nil && h.Replica(group.ID) == nil && h.barred[group.ID] != m.Replica {
			h.start(group, m)
		}
	}
	h.removeFolders(view)
}

// member returns the member of a group that the view binds to this disk, or nil.
func (h *Host) member(id timeline.GroupID) *cluster.Member {
	if group := h.group(id); group != nil {
		return group.On(h.Disk())
	}
	return nil
}

// dismiss stops replicas that the view no longer names. It deletes those whose groups are known to hold all their
// entries, and sets the others aside.
func (h *Host) dismiss(replicas []*Replica, view *cluster.View) {
	if len(replicas) == 0 {
		return
	}
	for _, r := range replicas {
		r.stop()
	}
	needed := make([]bool, len(replicas))
	_ = sched.Parallel(h.Runtime, len(replicas), len(replicas), func(i int) error {
		needed[i] = !h.Quarantine.Superfluous(replicas[i].record(quarantine.Doubt{}), view)
		return nil
	})
	var doubtful []*Replica
	for i, r := range replicas {
		if needed[i] {
			doubtful = append(doubtful, r)
		} else {
			h.drop([]*Replica{r})
			h.removeFolders(view) // a full disk needs the room for the rest
		}
	}
	h.setAside(doubtful, quarantine.Doubt{Reason: "its group has gone on without it", Sound: true})
}

// start runs a new member, from the copy that it inherits if there is one.
func (h *Host) start(group *cluster.Group, m *cluster.Member) {
	c := h.Quarantine.Inherited(m)
	if c == nil {
		h.add(group, m)
		return
	}
	for attempt := 0; ; attempt++ {
		err := h.restore(c, group, m)
		if err == nil {
			return
		}
		h.Log.Error("cannot restore a copy that was set aside", "folder", c.Dir(), "error", err)
		if attempt == restoreAttempts {
			return // the next view brings another try
		}
		sched.Sleep(h.Runtime, time.Second)
	}
}

func (h *Host) add(group *cluster.Group, m *cluster.Member) {
	id := m.Replica
	note := durable.Replica{Group: group.ID, ID: id, Stream: h.Runtime.Rand(), RebuiltAt: group.RebuiltAt}
	if slices.Contains(group.Founders, id) {
		// Index 1 is never in the log, so every later member starts from a copy, which names the founders.
		note.Checkpoint = durable.Checkpoint{Index: 1, Term: 1, Conf: durable.Membership{Voters: slices.Sorted(slices.Values(group.Founders))}}
	}
	r, err := h.newReplica(note, durable.HardState{}, nil)
	if err != nil {
		panic(err) // a new replica has nothing that could be wrong
	}
	// A member that control made during this boot has never run, so it cannot have forgotten anything.
	r.prover.proven = m.Boot == h.Mark().Nonce
	h.writeAndWait(note.Note(), durable.Note(rosterKey, h.revision))
	h.launch(r)
}

// inherit turns a replica into the only voter of a rebuilt group. It then commits its whole log.
func (h *Host) inherit(old *Replica, group *cluster.Group, m *cluster.Member) {
	old.stop()
	note, hard := old.note.Inherited(group, m), durable.HardState{Term: old.hard.Term, Commit: old.hard.Commit}
	h.writeAndWait(note.Note(), hard.Note(old.hardKey), durable.Note(rosterKey, h.revision))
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
	// Until a replica has taken in its committed changes of membership, it would tell of voters that are long gone.
	for _, r := range replicas {
		r.drive(func() {})
	}
	all := slices.Concat(replicas, h.Replicas())
	slices.SortStableFunc(all, func(a, b *Replica) int { return cmp.Compare(a.Group, b.Group) })
	all = slices.CompactFunc(all, func(a, b *Replica) bool { return a.Group == b.Group })
	h.replicas.Store(&all)
	for _, r := range replicas {
		r.locked(func() { r.applier.finished = false })
		h.Runtime.Go(r.applier.run)
		h.Runtime.Go(r.prover.run)
	}
}

// drop stops replicas and deletes their records, in one write with any further notes.
func (h *Host) drop(replicas []*Replica, notes ...wal.Note) {
	for _, r := range replicas {
		r.stop()
		notes = append(notes, wal.Note{Key: fmt.Sprint(durable.ReplicaKey, r.Group)}, wal.Note{Key: r.hardKey})
	}
	if len(notes) > 0 {
		h.writeAndWait(append(notes, durable.Note(rosterKey, h.revision))...)
		kept := slices.DeleteFunc(slices.Clone(h.Replicas()), func(r *Replica) bool { return slices.Contains(replicas, r) })
		h.replicas.Store(&kept)
	}
}

// removeFolders deletes the folders of groups that no longer name this node. A replica that was set aside has its
// own links to its files. These stay until then, since its successor need not copy them again.
func (h *Host) removeFolders(view *cluster.View) {
	groups, err := durable.Groups(h.FS)
	for _, id := range groups {
		if int(id) < len(view.Groups) && h.Replica(id) == nil &&
			!slices.ContainsFunc(view.Groups[id].Members, func(m cluster.Member) bool { return m.Node == h.Name }) {
			err = cmp.Or(h.FS.RemoveAll(durable.GroupDir(id)), err)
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
				return h.addressOfNode(view.Node(m.Node))
			}
		}
	}
	h.learnedMu.Lock()
	defer h.learnedMu.Unlock()
	return h.learned[replica]
}

func (h *Host) addressOfNode(n *cluster.Node) string {
	if moved := h.moved.Load(); moved != nil {
		for _, m := range *moved {
			if m.Name == n.Name && m.Revision == n.Revision {
				return m.Addr
			}
		}
	}
	return n.Addr
}

// Relocate corrects the addresses in some nodes' records, each until the view has a newer one. Control's members
// need that to elect the leader who would record their moves.
func (h *Host) Relocate(nodes []cluster.Node) { h.moved.Store(&nodes) }

// learnAddress lets a replica with an old view answer a member that it has not heard of.
func (h *Host) learnAddress(group timeline.GroupID, replica uint64, addr string) {
	if h.addressOf(group, replica) != addr {
		h.learnedMu.Lock()
		defer h.learnedMu.Unlock()
		h.learned[replica] = addr
	}
}
