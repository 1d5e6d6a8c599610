package health

import (
	"errors"
	"time"
)

// Writes counts the lines that a router has accepted, and the lines or whole requests that it has asked the sender to retry.
type Writes struct{ Accepted, Deferred int64 }

var errAll, errSome = errors.New("all"), errors.New("some")

// refusals is the trouble of a router that keeps asking senders to retry.
type refusals struct {
	trouble
	counted   Writes
	countedAt time.Duration
}

// count takes the router's totals. A round may follow the last at once, and so short a lull does not show that the trouble is over.
func (r *refusals) count(totals Writes, now time.Duration) {
	const lull = roundPause * 5 / 6 // Rounds that begin on time may end a little closer.
	var err error
	switch {
	case totals.Deferred == r.counted.Deferred && now-r.countedAt < lull:
		return
	case totals.Deferred == r.counted.Deferred:
	case totals.Accepted == r.counted.Accepted:
		err = errAll
	default:
		err = errSome
	}
	r.note(err, now, now)
	r.counted, r.countedAt = totals, now
}
