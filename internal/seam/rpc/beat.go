package rpc

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Waking a node costs more than the points that it is woken for. So a busy cluster does each step of its writes
// at one phase of a common beat. The beat only saves work: no answer depends on it.
const (
	BeatLength = 40 * time.Millisecond
	// Routers send at phase 0, leaders pass on what they have been sent at PassOnPhase, and stores sync at SyncPhase.
	PassOnPhase, SyncPhase = 5 * time.Millisecond, 10 * time.Millisecond
)

// Beat is a node's copy of the cluster's beat. It runs on the monotonic clock, and jumps forward whenever a frame
// shows that a peer's is ahead. A frame that is delayed only makes its sender look behind, so all the nodes follow
// the one that is furthest ahead, within the time that the quickest frame takes.
type Beat struct {
	rt     sched.Runtime
	offset atomic.Int64
	struck atomic.Int64 // the end of the last beat that was struck
}

// NewBeat returns a Beat that has heard no peer.
func NewBeat(rt sched.Runtime) *Beat {
	b := &Beat{rt: rt}
	b.offset.Store(-int64(rt.Elapsed()))
	return b
}

func (b *Beat) now() time.Duration { return b.rt.Elapsed() + time.Duration(b.offset.Load()) }

// Until returns the time until a phase next comes, which is positive and at most BeatLength.
func (b *Beat) Until(phase time.Duration) time.Duration {
	return BeatLength - (b.now()+BeatLength-phase)%BeatLength
}

// Strike says that this node is sending on the present beat. Every node that hears of it keeps that beat's phases.
func (b *Beat) Strike() { b.strike(b.now()) }

func (b *Beat) strike(at time.Duration) {
	if end := int64(at - at%BeatLength + BeatLength); end > b.struck.Load() {
		b.struck.Store(end)
	}
}

// Phase returns how far the present beat has gone, and whether it was struck.
func (b *Beat) Phase() (phase time.Duration, struck bool) {
	now := b.now()
	return now % BeatLength, int64(now) < b.struck.Load()
}

// SyncDelay returns how long a sync should wait for the other writes of the present beat.
func (b *Beat) SyncDelay() time.Duration {
	if phase, struck := b.Phase(); struck && phase < SyncPhase {
		return SyncPhase - phase
	}
	return 0
}

func (b *Beat) stamp(header *Header) {
	header.Beat = b.now()
	header.Struck = int64(header.Beat) < b.struck.Load()
}

func (b *Beat) follow(header Header) {
	// Of two readers that race here, one may leave the lower offset. The next frame mends that.
	if offset := int64(header.Beat - b.rt.Elapsed()); offset > b.offset.Load() {
		b.offset.Store(offset)
	}
	if header.Struck {
		b.strike(header.Beat)
	}
}
