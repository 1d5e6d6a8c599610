package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A line's outcome follows from all the entries before it, and a replay that lacks one might store a line that was refused. So the
// log itself says which lines of an entry were refused, before their senders are told. Such a replay leaves those out.

const (
	refusalTimeout = 3 * time.Second
	// refusalHead is the kind of an entry of refusals, and the index and the hash of the entry that it is about.
	refusalHead = 1 + 8 + 8
)

func refusedForGood(outcome byte) bool {
	return point.Outcome(outcome) == point.Conflict || point.Outcome(outcome) == point.TooOld
}

// refusalsOf returns the entry that lists the places of those lines of another that were refused, each as a step from the last.
func refusalsOf(index uint64, entry, outcomes []byte) []byte {
	list, last := binary.LittleEndian.AppendUint64([]byte{entryRefusals}, index), 0
	list = binary.LittleEndian.AppendUint64(list, xxhash.Sum64(entry))
	for i, outcome := range outcomes {
		if refusedForGood(outcome) {
			list, last = binary.AppendUvarint(list, uint64(i-last)), i
		}
	}
	return list
}

// recordRefusals has the group log the refusals of the entry that has just been applied, and tells then whether it has. Any
// leader will do, since the entry is committed.
func (m *machine) recordRefusals(entry, outcomes []byte, then func(recorded bool)) {
	if m.Format() < cluster.Format2 {
		then(true)
		return
	}
	list := refusalsOf(m.refusedAt, entry, outcomes)
	m.store.rt.Go(func() {
		// This store most likely leads, while a call would first try the leader that it last called.
		deadline := sched.After(m.store.rt, refusalTimeout)
		_, err := m.replica.Commit(list, refusalTimeout)
		if err != nil {
			_, err = m.store.callSalvage(m.replica.Group, deadline.Left(), append([]byte{fromOwnGroup}, list...))
		}
		then(err == nil)
	})
}

// refusals implements consensus.Refusals. It has the lists by the index of the entry that they are about.
type refusals struct {
	fields int
	lists  map[uint64][]byte
}

func (r refusals) Note(entry []byte) {
	if len(entry) > refusalHead && entry[0] == entryRefusals {
		r.lists[binary.LittleEndian.Uint64(entry[1:])] = slices.Clone(entry)
	}
}

func (r refusals) Strike(index uint64, entry []byte) []byte {
	var points batch.Points
	list := r.lists[index]
	// A list may have reached a group that went on from another history.
	if list == nil || binary.LittleEndian.Uint64(list[9:]) != xxhash.Sum64(entry) || points.Decode(entry[1:], r.fields) != nil {
		return entry
	}
	refused := map[uint64]bool{}
	for rest, place := list[refusalHead:], uint64(0); len(rest) > 0; {
		step, n := binary.Uvarint(rest)
		if n <= 0 {
			return entry
		}
		rest, place = rest[n:], place+step
		refused[place] = true
	}
	kept := batch.Points{Fields: r.fields}
	for i := range points.Len() {
		if !refused[uint64(i)] {
			kept.Add(points.Partitions[i], points.Meter(i), points.Times[i], points.ValuesOf(i))
		}
	}
	if kept.Len() == 0 {
		return nil
	}
	return kept.Encode([]byte{entryPoints})
}
