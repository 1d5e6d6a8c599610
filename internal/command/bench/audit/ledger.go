// Package audit holds a cluster's answers against a record of what it acknowledged.
package audit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// A batch's state is one of these, or else the time of its answer in Unix nanoseconds.
const (
	unsent     = 0
	unanswered = 1
)

// Ledger records what was acknowledged and when. It keeps one word for a batch,
// and names points only where a batch was acknowledged in part. It is safe for concurrent use.
type Ledger struct {
	fleet   *fleet.Fleet
	batches []atomic.Int64

	anyRefused atomic.Bool
	// refused maps a BatchID to the sorted keys of its unacknowledged reports.
	refused sync.Map
}

// NewLedger returns a ledger in which nothing has been sent.
func NewLedger(f *fleet.Fleet) *Ledger {
	return &Ledger{fleet: f, batches: make([]atomic.Int64, f.BatchIDs())}
}

// Sending must be called before a batch leaves. From then on its points may be stored.
func (l *Ledger) Sending(batch fleet.BatchID) { l.batches[batch].CompareAndSwap(unsent, unanswered) }

// Acknowledged records that all of a batch is durable but the given lines,
// which count from 1. Call it at most once for a batch.
func (l *Ledger) Acknowledged(batch fleet.BatchID, at time.Time, except []int) {
	if len(except) > 0 {
		slices.Sort(except)
		var keys []uint64
		line := 0
		for report := range l.fleet.Reports(batch) {
			line++
			if _, found := slices.BinarySearch(except, line); found {
				keys = append(keys, report.Key())
			}
		}
		slices.Sort(keys)
		l.refused.Store(batch, keys)
		l.anyRefused.Store(true)
	}
	l.batches[batch].Store(at.UnixNano())
}

// duty is what an answer owes a report.
type duty int

const (
	forbidden duty = iota
	optional
	required
)

// duty requires the reports that were acknowledged by the given time.
func (l *Ledger) duty(report fleet.Report, batch fleet.BatchID, acknowledgedBy int64) duty {
	switch state := l.batches[batch].Load(); {
	case state == unsent:
		return forbidden
	case state == unanswered || state > acknowledgedBy:
		return optional
	case !l.anyRefused.Load():
		return required
	}
	if keys, ok := l.refused.Load(batch); ok {
		if _, found := slices.BinarySearch(keys.([]uint64), report.Key()); found {
			return optional
		}
	}
	return required
}
