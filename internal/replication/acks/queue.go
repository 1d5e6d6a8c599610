// Package acks keeps the proposals of one replica that wait for an answer, and decides when each may have it.
// A proposal is answered with its result when its entry is applied.
//
// A Queue reads no clock and takes no lock. Its owner calls every method, and so runs every callback, under one lock.
package acks

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// MaxPendingBytes bounds what a leader has proposed and not yet applied.
	MaxPendingBytes = 16 << 20
	// BehindTicks is how long a committed proposal may wait to be applied before the queue takes no more. The callers of
	// later ones would give up and send them again, and the work for both would be in vain.
	BehindTicks = 10
)

// ErrUncertain answers a proposal whose entry may or may not be committed.
var ErrUncertain = rpc.Errorf(rpc.Unavailable, "the leader changed before the write's outcome was known")

// Proposal is an entry that this replica has logged as the leader.
type Proposal struct {
	Index, Term uint64
	Size        int64
	// Done is called exactly once, with the entry's result or with ErrUncertain.
	Done func(result []byte, err error)
}

type pending struct {
	Proposal
	age    int // ticks since it was proposed
	waited int // ticks since it was committed
}

// Queue is the unanswered proposals of one replica. The zero Queue is empty.
type Queue struct {
	pending      []pending // in order of index
	pendingBytes int64
}

// Full reports whether a proposal of the given size must be refused. An empty queue accepts any size.
func (q *Queue) Full(size int64) bool {
	return len(q.pending) > 0 && (q.pendingBytes+size > MaxPendingBytes || q.pending[0].waited >= BehindTicks)
}

// Add queues a proposal, whose index must be above all the others'.
func (q *Queue) Add(p Proposal) {
	q.pending = append(q.pending, pending{Proposal: p})
	q.pendingBytes += p.Size
}

// Empty reports whether no one waits for an answer.
func (q *Queue) Empty() bool { return len(q.pending) == 0 }

// IsNext reports whether the oldest unanswered proposal has an index.
func (q *Queue) IsNext(index uint64) bool { return len(q.pending) > 0 && q.pending[0].Index == index }

// Oldest returns how many ticks the oldest unanswered proposal has seen, or 0. It passes over those whose indexes are excused.
func (q *Queue) Oldest(excused func(index uint64) bool) int {
	for _, p := range q.pending {
		if !excused(p.Index) {
			return p.age
		}
	}
	return 0
}

// Tick ages the proposals, of which those up to an index are committed.
func (q *Queue) Tick(committed uint64) {
	for i := range q.pending {
		p := &q.pending[i]
		if p.age++; p.Index <= committed {
			p.waited++
		}
	}
}

// Fail answers the proposals above an index with ErrUncertain.
func (q *Queue) Fail(above uint64) {
	q.pending = slices.DeleteFunc(q.pending, func(p pending) bool {
		if p.Index > above {
			q.pendingBytes -= p.Size
			p.Done(nil, ErrUncertain)
		}
		return p.Index > above
	})
}

// Answer passes the result of an applied entry to its proposal, if it has one here. Proposals that the entry has
// replaced or passed over get ErrUncertain.
func (q *Queue) Answer(index, term uint64, result []byte) {
	for len(q.pending) > 0 && q.pending[0].Index <= index {
		p := q.pending[0]
		q.pending[0], q.pending = pending{}, q.pending[1:]
		q.pendingBytes -= p.Size
		if p.Index == index && p.Term == term {
			p.Done(result, nil)
		} else {
			p.Done(nil, ErrUncertain)
		}
	}
}
