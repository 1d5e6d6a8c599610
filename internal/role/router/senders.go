package router

import (
	"sync"
	"time"
)

// A sender earns one spare point for each spareEvery live ones, while it has fewer than two requests' worth.
const spareEvery = 4

// A record is what the router remembers of a sender from one request to the next.
type record struct {
	sender     uint64
	answeredAt time.Duration
	// spare is how many old points it may send as live ones. So a retry or a stray late batch of a sender that is
	// up to date does not wait behind the backlogs of others.
	spare int
}

// senders is a fixed-size table of the senders' records. Two senders that map to one slot replace each other's record.
type senders struct {
	mu      sync.Mutex
	records [1 << 13]record
}

// find returns the record of a sender, if there is one.
func (s *senders) find(sender uint64) (record, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.records[sender%uint64(len(s.records))]; r.sender == sender && r.answeredAt != 0 {
		return r, true
	}
	return record{}, false
}

// answered records a request of which live points were fresh, and that left spare ones unspent.
func (s *senders) answered(sender uint64, live, spare int, now time.Duration) {
	if spare < 2*live {
		spare += (live + spareEvery - 1) / spareEvery
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[sender%uint64(len(s.records))] = record{sender, now, spare}
}
