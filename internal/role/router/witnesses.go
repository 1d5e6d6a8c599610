package router

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

// witnesses is a sample of the meters that have lately sent points, however often each did. After all machines were off, only the
// meters' clocks can show that the nodes' are slow.
type witnesses struct {
	mu sync.Mutex
	// Each seat goes to the lowest hash that maps to it.
	seats [512]witness
}

// A witness keeps its seat until one Elapsed time, and counts as ahead of the cluster until another.
type witness struct {
	hash              uint64
	until, aheadUntil time.Duration
}

// meet notes the meters of the staged points for a while.
func (w *witnesses) meet(stage *batch.Stage, now, keep time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range stage.Len() {
		if seat := w.seat(stage.At(i), now); seat != nil {
			seat.until = now + keep
		}
	}
}

// meetAhead notes for a while the meters of the points that are stamped after one time, and up to another.
func (w *witnesses) meetAhead(held heldPoints, after, upTo int64, now, keep time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, stamp := range held.times {
		record := batch.First(held.records)
		if held.records = held.records[len(record):]; stamp <= after || stamp > upTo {
			continue
		}
		if seat := w.seat(record, now); seat != nil {
			seat.until, seat.aheadUntil = now+keep, now+keep
		}
	}
}

// seat returns the place of a point's meter, or nil if it is not in the sample.
func (w *witnesses) seat(record batch.Record, now time.Duration) *witness {
	hash := xxhash.Sum64(record.Meter())
	seat := &w.seats[hash%uint64(len(w.seats))]
	switch {
	case hash < seat.hash || seat.until <= now:
		*seat = witness{hash: hash}
	case hash > seat.hash:
		return nil
	}
	return seat
}

// mostAhead reports whether most of the meters have been ahead. One alone proves nothing.
func (w *witnesses) mostAhead(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	met, ahead := 0, 0
	for i := range w.seats {
		if w.seats[i].until > now {
			met++
		}
		if w.seats[i].aheadUntil > now {
			ahead++
		}
	}
	return ahead > max(1, met/2)
}
