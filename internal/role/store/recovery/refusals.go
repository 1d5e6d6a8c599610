package recovery

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A line's outcome follows from all the entries before it, and a replay that lacks one might store a line that was refused. So the
// log itself says which lines of an entry were refused, before their senders are told. Such a replay leaves those out.

const refusalTimeout = 3 * time.Second

// IsRefusal reports whether an outcome of Apply is one that the log has to record before the sender hears of it.
func IsRefusal(outcome byte) bool {
	return point.Outcome(outcome) == point.Conflict || point.Outcome(outcome) == point.TooOld
}

// refusalsOf lists those points of the entry at an index that were refused.
func refusalsOf(index uint64, data, outcomes []byte) entry.Refusals {
	list := entry.Refusals{Index: index, Hash: xxhash.Sum64(data)}
	for i, outcome := range outcomes {
		if IsRefusal(outcome) {
			list.Places = append(list.Places, uint64(i))
		}
	}
	return list
}

// RecordRefusals has the group log the refusals of the entry that it has applied at an index, and tells then whether it has. Any
// leader will do, since the entry is committed.
func (m *Replica) RecordRefusals(index uint64, data, outcomes []byte, then func(recorded bool)) {
	list := refusalsOf(index, data, outcomes).Encode()
	m.rt.Go(func() {
		// This store most likely leads, while a call would first try the leader that it last called.
		deadline := sched.After(m.rt, refusalTimeout)
		_, err := m.replica.Commit(list, refusalTimeout)
		if err != nil {
			_, err = m.callSalvage(m.replica.Group, deadline.Left(), salvageRequest(fromLog, point.Version{}, list))
		}
		then(err == nil)
	})
}

// refusals implements quarantine.Refusals. It has the lists by the index of the entry that they are about.
type refusals struct {
	lists map[uint64]entry.Refusals
}

func (r refusals) Note(data []byte) {
	e, _ := entry.Decode(data) // the replay itself reports an entry that is malformed
	if list, ok := e.(entry.Refusals); ok {
		r.lists[list.Index] = list
	}
}

func (r refusals) Strike(index uint64, data []byte) []byte {
	list, listed := r.lists[index]
	// A list may have reached a group that went on from another history.
	if !listed || list.Hash != xxhash.Sum64(data) {
		return data
	}
	var points batch.Points
	e, _ := entry.Decode(data)
	if offered, ok := e.(entry.Points); !ok || offered.Spread(&points) != nil {
		return data
	}
	kept := batch.Points{Fields: points.Fields}
	for i := range points.Len() {
		if _, refused := slices.BinarySearch(list.Places, uint64(i)); !refused {
			kept.Add(points.Partitions[i], points.Meter(i), points.Times[i], points.ValuesOf(i))
		}
	}
	if kept.Len() == 0 {
		return nil
	}
	if struck, err := entry.EncodePoints(&kept); err == nil {
		return struck
	}
	return data
}
