package rpc

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Waking a node costs more than handling the points that it is woken for. So a busy cluster does
// each step of its writes at one phase of a common beat. The beat only saves work: no answer
// depends on it.
const (
	BeatLength = 40 * time.Millisecond
	// Routers send at phase 0. Leaders propose what they have at the phase passOn, and later calls a whole number of steps after it.
	// Stores sync at the phases step and 2*step.
	passOn, step = 5 * time.Millisecond, 10 * time.Millisecond
)

// Strike says whether the sender of a frame, or some other node, is sending
// writes on the present beat.
type Strike uint8

// The values of a Strike.
const (
	NotStruck Strike = iota
	Heard            // some other node is sending writes on the beat
	Struck           // the frame's sender is sending writes on the beat
)

// Beat is a node's copy of the cluster's beat. It runs on the monotonic clock, and jumps forward whenever a frame
// shows that a peer's is ahead. A frame that is delayed only makes its sender look behind, so all the nodes follow
// the one that is furthest ahead, within the time that the quickest frame takes.
type Beat struct {
	rt     sched.Runtime
	offset atomic.Int64
	// struck is the end of the last beat on which this node sent, and heard that of the last on which
	// any node is known to have.
	struck, heard atomic.Int64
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

// UntilStep returns the time until the next step begins, given a length that divides the beat's or is a multiple of it.
func (b *Beat) UntilStep(length time.Duration) time.Duration { return length - b.now()%length }

// Number returns the number of the present beat, which is the same on all nodes that follow it.
func (b *Beat) Number() int64 { return int64(b.now() / BeatLength) }

// Strike records that this node is sending writes on the present beat. Every node that hears of it then times its syncs
// by that beat's phases.
func (b *Beat) Strike() {
	now := b.now()
	extend(&b.struck, now)
	extend(&b.heard, now)
}

// IsStriking reports whether this node is sending writes on the present beat.
func (b *Beat) IsStriking() bool { return int64(b.now()) < b.struck.Load() }

// extend raises end to the end of the beat that contains moment.
func extend(end *atomic.Int64, moment time.Duration) {
	if next := int64(moment - moment%BeatLength + BeatLength); next > end.Load() {
		end.Store(next)
	}
}

// PassOnDelay returns how long a leader should hold a call that was sent on the beat. One that is crowded skips the first phase.
//
// A request waits for the last of its calls, and among many calls one is nearly always late. So a leader that has time for further
// entries does not hold such a call for a whole beat. See journal/stragglers.md.
func (b *Beat) PassOnDelay(crowded, hasTime bool) time.Duration {
	delay := b.Until(passOn + step)
	if !crowded {
		delay = min(delay, b.Until(passOn))
	}
	if hasTime {
		delay = min(delay, b.Until(passOn+2*step), b.Until(passOn+3*step))
	}
	return delay
}

// SyncDelay returns how long a sync should wait for the other writes of the present beat.
func (b *Beat) SyncDelay() time.Duration {
	now := b.now()
	if rival.Knob("nosync") == 1 {
		return 0
	}
	if phase := now % BeatLength; phase < 2*step && int64(now) < b.heard.Load() {
		return step - phase%step
	}
	return 0
}

func (b *Beat) stamp(header *Header) {
	header.Beat = b.now()
	switch {
	case int64(header.Beat) < b.struck.Load():
		header.Strike = Struck
	case int64(header.Beat) < b.heard.Load():
		header.Strike = Heard
	}
}

func (b *Beat) follow(header Header) {
	// Of two readers that race here, one may leave the lower offset. The next frame mends that.
	if offset := int64(header.Beat - b.rt.Elapsed()); offset > b.offset.Load() {
		b.offset.Store(offset)
	}
	if header.Strike != NotStruck {
		extend(&b.heard, header.Beat)
	}
}

// Age returns how long ago the request was sent, less the time that the quickest frame takes. That includes its time in queues
// on the way, which this node's own clock could not show.
func (r *Request) Age() time.Duration { return r.endpoint.beat.now() - r.header.Beat }

// OnBeat reports whether the request's sender was sending on the beat.
func (r *Request) OnBeat() bool { return r.header.Strike == Struck }
