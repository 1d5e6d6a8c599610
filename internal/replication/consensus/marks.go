package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// An old copy of a disk has the right identity, but has forgotten votes and entries. Package insync keeps one such disk from doing
// harm. This file detects it, so that it is replaced: every message carries its sender's mark, peers remember the highest, and a node
// that starts asks them. It waits a little for their answers, which makes it less likely that several old disks go on together.

const (
	// clearTimeout is how long a starting node waits for peers that do not answer.
	clearTimeout = 4 * time.Second
	// controlTimeout replaces clearTimeout for control members that share no group with the node, since reads must go
	// on while control is down.
	controlTimeout = 300 * time.Millisecond
	markAskTimeout = time.Second
	markAskPause   = 100 * time.Millisecond
	// lateAskPause is the pause between questions once the node runs without a peer's answer.
	lateAskPause = time.Second
	bootsKept    = 256
	// An observer keeps the last marks of so many earlier boots of a disk, since its answers may be lost while the node restarts.
	replacedKept = 8
)

type marks struct {
	mu      sync.Mutex
	earlier []cluster.Mark // where this disk's earlier boots ended
	own     cluster.Mark   // zero until the disk is cleared
	seen    map[uint64]markAnswer
	// unsaved has the disks whose marks have changed. It is true for those whose Replaced has too, which is seldom.
	unsaved map[uint64]bool
	leaving uint64 // the disk that is being given up
	// unasked are the observers that have not answered in this boot or, until the disk is cleared, in the one before. Each has the
	// number of the boot since which it has not.
	unasked  map[string]uint64
	exposure durable.Exposure
}

func (m *marks) load(n *durable.Notes, self durable.Identity, synced uint64) {
	if m.earlier = self.Boots; len(m.earlier) > 0 {
		m.earlier[len(m.earlier)-1].Synced = synced
	}
	m.exposure = self.Exposure
	n.Read(unaskedKey, &m.unasked)
	m.seen, m.unsaved = map[uint64]markAnswer{}, map[uint64]bool{}
	for _, key := range n.Keys(markKey) {
		var seen markAnswer
		n.Read(key, &seen.Mark)
		n.Read(fmt.Sprint(replacedKey, seen.Disk), &seen.Replaced)
		m.seen[seen.Disk] = seen
	}
}

// disk returns the identity that the disk has, cleared or not.
func (m *marks) disk() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return cmp.Or(m.own.Disk, durable.Identity{Boots: m.earlier}.Disk())
}

func (m *marks) advance(synced uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own.Synced = max(m.own.Synced, synced)
}

// Mark returns how far this disk has come. Its Disk is 0 until the disk is cleared.
func (h *Host) Mark() cluster.Mark {
	h.marks.mu.Lock()
	defer h.marks.mu.Unlock()
	return h.marks.own
}

// Disk returns the identity of this disk, or 0 until it is cleared.
func (h *Host) Disk() uint64 { return h.Mark().Disk }

// NoteMark remembers how far another node's disk has come.
func (h *Host) NoteMark(mark cluster.Mark) {
	m := &h.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	// Two boots with one number are two copies of one disk. The first seen stays, to expose the other.
	seen, replaced := m.seen[mark.Disk], m.unsaved[mark.Disk]
	if seen.Disk != 0 && mark.Boot > seen.Boot {
		if seen.Before = seen.Mark; h.view.Load().Format >= cluster.FormatUnchecked {
			seen.Replaced = slices.Concat(seen.Replaced[max(0, len(seen.Replaced)+1-replacedKept):], []cluster.Mark{seen.Mark})
			replaced = true
		}
	}
	if mark.Disk != 0 && (mark.Boot > seen.Boot || mark.Nonce == seen.Nonce && mark.Synced > seen.Synced) {
		seen.Mark = mark
		m.seen[mark.Disk], m.unsaved[mark.Disk] = seen, replaced
	}
}

func (h *Host) saveMarks() {
	m := &h.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	h.wal.Write(nil, m.takeUnsaved(), nil)
}

// writeWithMarks is write, and adds the marks seen so far. So a disk that knows an entry to be committed also knows
// how far the disks had come that committed it.
func (h *Host) writeWithMarks(entries []wal.Entry, notes []wal.Note, done func()) []wal.Position {
	m := &h.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(entries) > 0 {
		notes = append(notes, m.takeUnsaved()...)
	}
	return h.write(entries, notes, done)
}

// takeUnsaved returns a note for each mark that has changed. The caller must write them before it releases the lock.
func (m *marks) takeUnsaved() (notes []wal.Note) {
	for _, id := range slices.Sorted(maps.Keys(m.unsaved)) {
		if m.unsaved[id] {
			notes = append(notes, durable.Note(fmt.Sprint(replacedKey, id), m.seen[id].Replaced))
		}
		notes = append(notes, durable.Note(fmt.Sprint(markKey, id), m.seen[id].Mark))
	}
	clear(m.unsaved)
	return notes
}

// markAnswer is what an observer has seen of a disk.
type markAnswer struct {
	cluster.Mark
	// Before is the mark of an earlier boot. A node that has started without this observer's answer may
	// send it a new mark before it asks again.
	Before cluster.Mark `json:",omitzero"`
	// Replaced has that and the ones before it, oldest first, from FormatUnchecked on. Unlike Before, it is stored.
	Replaced []cluster.Mark `json:",omitempty"`
}

func (h *Host) serveMark(_ string, id uint64) (markAnswer, error) { return h.marks.answer(id), nil }

func (m *marks) answer(id uint64) markAnswer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seen[id]
}

// remembers reports whether the disk still holds all that it held when a peer recorded the mark seen.
func (m *marks) remembers(seen cluster.Mark) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seen.Boot < m.earlier[0].Boot || seen.Nonce == m.own.Nonce {
		return true
	}
	return slices.ContainsFunc(m.earlier, func(end cluster.Mark) bool { return end.Nonce == seen.Nonce && end.Synced >= seen.Synced })
}

// clearDisk compares the disk with the marks that its observers have seen, and then starts a new boot: of the same disk if it
// has forgotten nothing, and otherwise of a new one.
func (h *Host) clearDisk(view *cluster.View, control []string) {
	earlier := h.marks.earlier
	if len(earlier) == 0 {
		h.forget(0, "")
		return
	}
	last := earlier[len(earlier)-1]
	var mu sync.Mutex
	var answered sched.Watch
	var observers []string
	all := h.observers(view, control)
	for _, o := range all {
		observers = append(observers, o.String())
	}
	waiting, behind, cleared := slices.Clone(observers), "", false
	for _, o := range all {
		h.Runtime.Go(func() {
			name, seen := o.String(), h.askMark(o, last.Disk)
			mu.Lock()
			defer mu.Unlock()
			waiting = slices.DeleteFunc(waiting, func(other string) bool { return other == name })
			if !h.marks.remembers(seen) {
				behind = name + " has seen this disk further along, so it is an old copy"
				h.marks.noteExposure(last.Disk, name)
				if cleared && h.Disk() == last.Disk {
					h.forgetSoon(behind)
				}
			} else if cleared && behind == "" && h.Disk() == last.Disk {
				h.noteUnasked(waiting, last.Boot+1)
			}
			answered.Changed()
		})
	}
	await := func(timeout time.Duration, names []string) {
		answered.Await(h.Runtime, timeout, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return behind != "" || !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(waiting, name) })
		})
	}
	await(controlTimeout, observers)
	if peers := h.peersIn(view); len(peers) > 0 {
		observers = peers
	}
	await(clearTimeout-controlTimeout, observers)
	boot := cluster.Mark{Disk: last.Disk, Boot: last.Boot + 1, Nonce: h.Runtime.Rand()}
	boots := slices.Concat(earlier[max(0, len(earlier)-bootsKept):], []cluster.Mark{boot})
	h.writeAndWait(durable.Note(durable.SelfKey, durable.Identity{Name: h.Name, Boots: boots, Exposure: h.Exposure()}))
	mu.Lock()
	reason := behind
	if cleared = true; reason == "" {
		h.noteUnasked(waiting, boot.Boot) // The log is in order, so this is on the disk before anything that the boot acknowledges.
		h.marks.begin(boot)
	}
	mu.Unlock()
	if reason != "" {
		h.forget(0, reason)
	}
}

func (m *marks) giveUp(disk uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leaving = disk
}

// gone reports whether the node is known not to be on a disk, or to be giving it up.
func (m *marks) gone(disk uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leaving != 0 && (m.own.Disk == 0 || disk == m.leaving) || m.own.Disk != 0 && disk != m.own.Disk
}

func (m *marks) begin(boot cluster.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own = boot
}

// forgetSoon gives up the running disk from a caller that cannot wait.
func (h *Host) forgetSoon(reason string) {
	m := &h.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	if id := m.own.Disk; id != m.leaving {
		m.leaving = id
		h.Runtime.Go(func() { h.forget(id, reason) })
	}
}

// forget sets every replica aside and takes a new identity. Control then adds the node to its groups anew.
func (h *Host) forget(id uint64, reason string) {
	h.roster.Acquire(1, sched.Forever)
	defer h.roster.Release(1)
	if h.Disk() != id {
		return
	}
	if reason != "" {
		h.Log.Warn("this disk cannot be trusted; the node rejoins with a new identity", "reason", reason)
	}
	h.marks.giveUp(h.marks.disk())
	boot := cluster.Mark{Disk: h.Runtime.Rand() | 1, Boot: 1, Nonce: h.Runtime.Rand()}
	self := durable.Identity{Name: h.Name, Boots: []cluster.Mark{boot}, Exposure: h.Exposure()}
	h.setAside(slices.Concat(h.stored, h.Replicas()), quarantine.Doubt{Reason: reason}, durable.Note(durable.SelfKey, self))
	h.stored = nil
	h.noteUnasked(nil, 0)
	h.marks.begin(boot)
}
