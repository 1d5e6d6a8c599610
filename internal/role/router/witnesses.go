package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// A point that is older than timelyFor may be part of a backlog, and says nothing of the present.
	timelyFor = time.Minute
	// The meters bear the clocks out if most are timely, and under one in fastShare is ahead.
	fastShare = 8
)

// witnesses is a sample of the meters that have lately sent points, however often each did. After all machines were off, only the
// meters' clocks can show that the nodes' are slow.
type witnesses struct {
	// vouched is set for good once the meters have long borne the clocks out.
	vouched atomic.Bool

	mu sync.Mutex
	// judgeAt is when the meters are next judged. They vouch at vouchAt if they pass until then, since a replayed backlog passes briefly.
	judgeAt, vouchAt time.Duration
	// Each seat goes to the lowest hash that maps to it.
	seats [512]witness
}

// A witness keeps its seat, counts as timely, and counts as ahead of the cluster, each until an Elapsed time.
type witness struct {
	hash                           uint64
	until, timelyUntil, aheadUntil time.Duration
}

// needed reports whether the clocks still need witnesses.
func (w *witnesses) needed(c *cluster.Clock) bool { return c.Guessed && !w.vouched.Load() }

// meet notes the meters of the staged points for a while.
func (w *witnesses) meet(stage *batch.Stage, view *cluster.View, now time.Duration) {
	keep, from, upTo := view.Settings.AgePatience(), view.Clock.Now()-int64(min(timelyFor, view.Settings.LateWindow)), view.Newest()
	w.mu.Lock()
	defer w.mu.Unlock()
	if now >= w.judgeAt {
		met, timely, ahead := w.count(now)
		w.judgeAt = now + time.Second
		if timely <= met/2 || ahead*fastShare >= met {
			w.vouchAt = now + keep
		} else if now >= w.vouchAt {
			w.vouched.Store(true)
		}
	}
	for i := range stage.Len() {
		record := stage.At(i)
		if seat := w.seat(record, now); seat != nil {
			if seat.until = now + keep; record.Time() >= from && record.Time() <= upTo {
				seat.timelyUntil = seat.until
			}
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

// mostAhead reports whether most of the meters have been ahead.
func (w *witnesses) mostAhead(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	met, _, ahead := w.count(now)
	return ahead > met/2
}

func (w *witnesses) count(now time.Duration) (met, timely, ahead int) {
	for _, seat := range &w.seats {
		if seat.until > now {
			met++
		}
		if seat.timelyUntil > now {
			timely++
		}
		if seat.aheadUntil > now {
			ahead++
		}
	}
	return met, timely, ahead
}
