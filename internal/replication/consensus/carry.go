package consensus

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// The shared log is released from its start, so one old entry keeps every later segment. No checkpoint ends that for an entry
// that is not known to be committed, or that an idle leader keeps for an absent follower. Such entries are carried forward:
// written again, in one write, at the log's end. A start replays them as it does any that replace others.

const (
	// Entries are carried once they lie carrySegments behind, and that frees carryGain times what it writes. So a group keeps
	// at most about that multiple of its own entries. A full disk takes any gain.
	carrySegments = 2
	carryGain     = 16
	// maxCarryBytes bounds one replica's write, and so the memory that carrying takes.
	maxCarryBytes = 64 << 20
)

// hold is a replica's claim on the shared log.
type hold struct {
	replica *Replica
	segment uint64 // the first that it needs
}

// releaseLog releases the segments of the shared log that no replica needs. If a few entries pin many more segments, it
// starts to carry those entries forward.
func (h *Host) releaseLog() {
	needed := h.wal.Segment()
	needed = cmp.Or(h.restoring.Load(), needed)
	var holds []hold
	for _, r := range h.Replicas() {
		holds = append(holds, hold{r, min(needed, r.storage.compactLog())})
	}
	slices.SortStableFunc(holds, func(a, b hold) int { return cmp.Compare(a.segment, b.segment) })
	holds = append(holds, hold{segment: needed})
	h.wal.Release(holds[0].segment)
	if cheap := h.worthCarrying(holds); len(cheap) > 0 && !h.carrying.Swap(true) {
		h.Runtime.Go(func() {
			defer h.carrying.Store(false)
			for _, held := range cheap {
				held.replica.storage.carry()
				h.writeAndWait()
			}
		})
	}
}

// worthCarrying returns the longest prefix of holds whose entries are worth carrying forward. The holds are sorted by
// segment, and the last one stands for the end of the log.
func (h *Host) worthCarrying(holds []hold) (cheap []hold) {
	gain, bytes, end := int64(carryGain), int64(0), holds[len(holds)-1].segment
	if h.full() {
		gain = 2
	}
	for i := 0; holds[i].segment+carrySegments <= end; i++ {
		all, uncovered := holds[i].replica.storage.logBytes()
		if bytes += all; uncovered > maxCarryBytes || bytes > h.free.Load()/2 {
			break
		}
		if h.wal.Span(holds[0].segment, holds[i+1].segment) > gain*bytes {
			cheap = holds[:i+1]
		}
	}
	return cheap
}

// logBytes returns the size of the replica's entries, and of those that its checkpoint does not cover.
func (s *storage) logBytes() (all, uncovered int64) {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, held := range r.log.slots {
		all += int64(held.size) + slotBytes
		if r.log.base+uint64(i) >= r.note.Checkpoint.Index {
			uncovered += int64(held.size) + slotBytes
		}
	}
	return all, uncovered
}

// carry writes all of the replica's entries again. It gives up if it cannot read one, and the next chore tries anew.
func (s *storage) carry() {
	r := s.r
	all, _ := s.logBytes()
	var slots []slot
	r.locked(func() {
		if all > maxCarryBytes {
			r.log.compact(r.note.Checkpoint.Index) // the follower that they were kept for has to copy it
		}
		slots = slices.Clone(r.log.slots)
	})
	loaded := map[wal.Position][]byte{}
	for _, held := range slots {
		data, ok := s.load(held)
		if !ok {
			return
		}
		loaded[held.pos] = data
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	log, first, slots := r.log, r.log.base+1, slices.Clone(r.log.slots)
	entries := make([]wal.Entry, len(slots))
	for i, held := range slots {
		if held.data == nil {
			held.data = loaded[held.pos]
		}
		if r.stopped || len(held.data) != int(held.size) {
			return
		}
		entries[i] = wal.Entry{Stream: r.note.Stream, Index: first + uint64(i), Term: held.term, Type: held.kind, Data: held.data}
	}
	// Until the new places can be read, the old ones serve and stay.
	var places []wal.Position
	places = r.host.write(entries, nil, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for i, e := range entries {
			if e.Index > log.base && e.Index <= log.last() && log.at(e.Index).pos == slots[i].pos {
				log.at(e.Index).pos = places[i]
			}
		}
	})
}

// compactLog forgets the entries that the checkpoint covers and no follower is likely to need, and returns
// the first segment of the shared log that holds one of the rest.
func (s *storage) compactLog() (segment uint64) {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	upTo := r.note.Checkpoint.Index
	if r.leading && len(r.checkpointer.earlier) > 0 {
		for id, p := range r.followers() {
			// An overfull follower has to copy a checkpoint, which lets it drop its outdated files.
			if !r.peers.isOverfull(id) && (!r.host.full() || !r.peers.silent(id)) {
				upTo = min(upTo, max(p.Match, r.checkpointer.earlier[0]))
			}
		}
	}
	if r.log.compact(upTo); len(r.log.slots) == 0 {
		return math.MaxUint64
	}
	return r.log.slots[0].pos.Segment
}
