package csvimport

import (
	"context"
	"time"
)

// Replay moves a recording to another time, and plays it as that time comes.
type Replay struct {
	// Start is the new time of what was recorded at First. Without a First, that is the first point.
	First, Start time.Time
	// Speed divides the time between points.
	Speed float64
}

// Shift returns a recorded time's new one.
func (r *Replay) Shift(recorded time.Time) time.Time {
	if r.First.IsZero() {
		r.First = recorded
	}
	gap := recorded.Sub(r.First)
	if r.Speed != 1 {
		gap = time.Duration(float64(gap) / r.Speed)
	}
	return r.Start.Add(gap)
}

// Await returns once a time is no longer in the future, where a cluster would refuse it.
func Await(ctx context.Context, t time.Time) error {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
