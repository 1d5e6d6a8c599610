package groupcall

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Silence tells whether any data group answers this node. Moments are Elapsed times.
type Silence struct {
	answeredAt atomic.Int64
	servedAt   atomic.Int64 // the same for calls other than queries
	missedAt   atomic.Int64 // when an attempt was last seen to have failed, or to have waited for askLeaderAfter
}

// Silence returns what the node's calls have shown so far.
func (c *Caller) Silence() *Silence { return &c.silence }

func (s *Silence) noteAnswer(kind rpc.Kind, now time.Duration) {
	if s.answeredAt.Store(int64(now)); kind != rpc.KindQuery {
		s.servedAt.Store(int64(now))
	}
}

// UnservedSince is Since without the answers to queries. A store needs no majority to say that a page is pending or dropped.
func (s *Silence) UnservedSince(moment time.Duration) bool { return s.servedAt.Load() < int64(moment) }

// Since reports whether no call has been answered since a moment.
func (s *Silence) Since(moment time.Duration) bool { return s.answeredAt.Load() < int64(moment) }

// HoldsUpCalls reports whether a call is waiting or has failed, and no other has been answered for a while.
func (s *Silence) HoldsUpCalls() bool {
	return s.Since(time.Duration(s.missedAt.Load()) - askLeaderAfter/2)
}
