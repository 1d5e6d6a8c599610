package store

import (
	"bytes"
	"errors"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// Apply applies one entry of the log, also during a replica's replay, and returns how many points it stored. For an entry of points, the
// result is empty if all were accepted, and otherwise has each one's outcome.
func (m *machine) Apply(data []byte) (result []byte, stored int, err error) {
	m.atFlush = false
	if m.downloaded.Load() {
		m.downloaded.Store(false)
		m.unsaved = true
	}
	a := applier{m: m}
	e, err := entry.Decode(data)
	if err != nil {
		err = a.refuse(err)
	} else {
		err = e.Visit(&a)
	}
	return a.result, a.stored, err
}

// applier is the entry.Handler that applies one entry to a machine, and keeps the result for its proposer.
type applier struct {
	m      *machine
	result []byte
	stored int
}

func (a *applier) Points(e entry.Points) error {
	m, began := a.m, a.m.store.rt.Elapsed()
	defer func() { m.load.applying.Add(int64(m.store.rt.Elapsed() - began)) }()
	if err := m.points.Decode(e.Sheets); err != nil {
		return a.refuse(err)
	}
	m.outcomes = slices.Grow(m.outcomes[:0], m.points.Len())[:m.points.Len()]
	err := m.engine.ApplySheets(&m.points, m.outcomes)
	if err != nil && !m.bears(err) {
		return err
	}
	if err != nil || m.unread.any.Load() {
		m.unread.note(&m.points, m.outcomes, m.store.rt.Elapsed())
	}
	m.mu.Lock()
	m.extents.cover(m.points.Partitions, m.points.Times, m.engine.Novel())
	m.extents.reach(&m.points)
	m.mu.Unlock()
	outcomes := unsafe.Slice((*byte)(unsafe.SliceData(m.outcomes)), len(m.outcomes))
	a.stored = bytes.Count(outcomes, []byte{byte(point.Stored)})
	if a.stored == len(outcomes) || allAccepted(outcomes) {
		return nil
	}
	m.refusedAt, a.result = m.replica.Applying(), bytes.Clone(outcomes)
	return nil
}

func (a *applier) Floor(e entry.Floor) error {
	a.m.engine.RaiseFloor(e.Time)
	return nil
}

func (a *applier) Edit(e entry.Edit) (err error) {
	a.result, err = a.m.applyEdit(e.Encoded)
	if err != nil && !errors.Is(err, hot.ErrClosed) {
		return a.refuse(err)
	}
	return err
}

func (a *applier) Flush(e entry.Flush) error {
	a.m.atFlush = true
	if e.Cut != nil {
		a.m.engine.Cut(*e.Cut)
	}
	return nil
}

// Refusals does nothing, since a replica that applies every entry has reached those outcomes by itself.
func (a *applier) Refusals(entry.Refusals) error { return nil }

// Posting leaves a result only if the entry is void.
func (a *applier) Posting(e entry.Posting) error {
	switch taken, err := a.m.engine.Post(e); {
	case errors.Is(err, hot.ErrClosed):
		return err
	case err != nil:
		return a.refuse(err)
	case taken:
		a.stored = int(e.Points + e.Amends)
		return a.m.settleReplaced(e)
	default:
		a.result = []byte(voidPosting)
	}
	return nil
}

// voidPosting is the result of a posting that something has overtaken.
const voidPosting = "void"

func (m *machine) applyEdit(edit []byte) (answer []byte, err error) {
	before := m.engine.Catalog()
	answer, err = m.engine.Edit(edit)
	if below := m.engine.Catalog().Below; below > before.Below {
		m.mu.Lock()
		m.extents.dropBelow(below)
		m.mu.Unlock()
	}
	if err == nil && m.engine.Catalog() != before {
		m.keepDoubts(m.doubts.Load())
		err = m.coverAdded(edit)
	}
	m.changed.Changed()
	return answer, err
}

// coverAdded widens the extents by the points that an edit has added to sealed time.
func (m *machine) coverAdded(edit []byte) error {
	points, err := m.engine.AddedBy(edit)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range points.Len() {
		m.extents.cover(points.Partitions[i:], points.Times[i:], slices.All([][]byte{points.Meter(i)}))
	}
	return nil
}

// recordRefusals has the group log the refusals of the entry that has just been applied.
func (m *machine) recordRefusals(data, outcomes []byte, then func(recorded bool)) {
	m.recovery.RecordRefusals(m.refusedAt, data, outcomes, then)
}
