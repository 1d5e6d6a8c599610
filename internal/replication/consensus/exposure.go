package consensus

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A disk that is exposed only after it has run tells control in which boots, since a replica may have been copied from it meanwhile.
// Those are the boots since the observer that exposes it last answered.

// Unchecked reports whether some observer has yet to say how far it had seen the disk get.
func (h *Host) Unchecked() bool {
	h.marks.mu.Lock()
	defer h.marks.mu.Unlock()
	return len(h.marks.unasked) > 0 || h.marks.leaving == h.marks.own.Disk
}

// Exposure returns the last one of a disk that had run as an old copy.
func (h *Host) Exposure() durable.Exposure {
	h.marks.mu.Lock()
	defer h.marks.mu.Unlock()
	return h.marks.exposure
}

// noteUnasked records the observers that have not answered in a boot, also for the next.
func (h *Host) noteUnasked(names []string, boot uint64) {
	m, next := &h.marks, map[string]uint64{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range names {
		if next[name] = m.unasked[name]; next[name] == 0 {
			next[name] = boot
		}
	}
	if !maps.Equal(m.unasked, next) {
		m.unasked = next
		h.wal.Write(nil, []wal.Note{durable.Note(unaskedKey, next)}, nil)
	}
}

// noteExposure records that an observer has exposed a disk. For "" it is a leader, which speaks only of the present boot.
func (m *marks) noteExposure(disk uint64, observer string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	since, unasked := m.unasked[observer]
	if observer == "" {
		since, unasked = m.own.Boot, len(m.unasked) > 0
	}
	var old []uint64
	for _, boot := range append(slices.Clip(m.earlier), m.own) {
		if unasked && boot.Disk == disk && boot.Boot >= since {
			old = append(old, boot.Nonce)
		}
	}
	if len(old) > 0 && (m.exposure.RanOld != disk || len(old) > len(m.exposure.OldBoots)) {
		m.exposure = durable.Exposure{RanOld: disk, OldBoots: old}
	}
}

// furthest returns the mark in an answer of control by which to judge the disk. The later ones may be of boots that ran unexposed.
func (m *marks) furthest(seen markAnswer) cluster.Mark {
	for _, mark := range append(slices.Clip(seen.Replaced), seen.Before) {
		if !m.remembers(mark) {
			return mark
		}
	}
	return seen.Mark
}
