package router

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// callsPerBeat is how many small calls leave a core enough time for the points. If more lanes have parcels they
// take turns, over at most longestRound beats.
const callsPerBeat, longestRound = 56, 4

// A router is hurried from when it has less than hurriedFrom of its time to spare, until it has hurriedUntil.
const hurriedFrom, hurriedUntil = 0.3, 0.5

// keepTime is the router's one task, which runs while it has requests. On each beat it lets the lanes send their
// parcels, and refuses what has waited for too long, so no request needs a timer.
func (r *Router) keepTime() {
	sleep, beat, calls := r.rt.NewSignal(), r.agent.Beat(), r.calls.Load()
	var round [longestRound]int // the lanes that waited in each of the last beats
	var load storesLoad
	var hurried bool
	for turn, last := 0, r.rt.Elapsed(); ; {
		number := beat.Number()
		for beat.Number() == number {
			sleep.Wait(r.untilSending())
			if beat.Number() == number {
				r.sendEarly()
			}
		}
		now := r.rt.Elapsed()
		spare := r.agent.SpareTime()
		hurried = spare < hurriedFrom || hurried && spare < hurriedUntil
		r.lateness.note(now-last, hurried)
		last = now
		made := r.calls.Load() - calls
		calls += made
		even := beat.Number()%int64(longStep/rpc.BeatLength) == 0
		load = load.next(r.layout.Load().serving, now)
		next := r.rhythm.next(int(made), scene{odd: !even, pressed: r.door.pressed(), crowded: r.agent.Crowded(), roomy: load.roomy, hurried: hurried})
		for _, a := range next.answers {
			a.give(r.rt.Elapsed())
		}
		step := next.step
		// Senders that have run out of connections look as if they waited for each answer. But among many routers, a shorter step
		// would multiply the leaders' messages just when their answers are late, and they would never catch up.
		if next.busy && r.agent.Crowded() {
			step = max(step, rpc.BeatLength)
		}
		if step == rpc.BeatLength && next.large && rival.Knob("old") == 0 && load.ample && !hurried && r.fewLanes() && !r.agent.HasRelays() && !r.agent.Crowded() {
			step /= 2
		}
		if !r.fewLanes() && !r.agent.HasRelays() {
			step = min(step, rpc.BeatLength) // Points already wait for their lane's turn.
		}
		if k := rival.Knob("step"); k != 0 && step != 0 {
			step = time.Duration(k) * time.Millisecond
		}
		r.step.Store(int64(step))
		if next.stop {
			return
		}
		sending := step < longStep || even
		if sending && step >= rpc.BeatLength {
			beat.Strike()
		}
		if waiting := r.sweep(load); sending {
			round[beat.Number()%longestRound] = waiting
			turn = r.sendInTurn(turn, slices.Max(round[:]))
		}
	}
}

// untilSending returns the time until the next step or the beat, whichever comes first.
func (r *Router) untilSending() time.Duration {
	if until, step := r.NextSending(); step > 0 && step < rpc.BeatLength {
		return until
	}
	return r.agent.Beat().Until(0)
}

// sendEarly lets the lanes send between two beats, in a step that is a part of one.
func (r *Router) ordered() []*lane {
	if rival.Knob("order") == 1 {
		return r.layout.Load().serving
	}
	return r.inUse.all()
}

func (r *Router) sendEarly() {
	step, beat := time.Duration(r.step.Load()), r.agent.Beat().Number()
	if step == 0 || step >= rpc.BeatLength {
		return
	}
	for _, l := range r.ordered() {
		if l.waiting(beat) && r.takeCall() {
			l.release()
		}
	}
}

// atOnce reports whether the router sends each request as it comes.
func (r *Router) atOnce() bool { return r.step.Load() == 0 }

// takeCall reports whether a small call may start before the next beat. With few lanes, eagerCalls is bound enough.
func (r *Router) takeCall() bool {
	return r.fewLanes() || r.spareCalls.Add(-1) >= 0
}

func (r *Router) fewLanes() bool { return len(r.layout.Load().serving) <= callsPerBeat }

// sweep ends the waits that have lasted for long enough, and returns how many lanes have parcels to send.
func (r *Router) sweep(load storesLoad) (waiting int) {
	now, beat := r.rt.Elapsed(), r.agent.Beat().Number()
	for _, memory := range [...]*stock{&r.queue.usual.bodies, &r.queue.large.bodies, &r.points, &r.unsure} {
		memory.settle()
	}
	r.door.findLaggards(r.inUse.all(), load.full, now)
	failover := r.door.look(now)
	r.queue.sweep(now, failover && r.door.mostFull(live))
	for _, l := range r.inUse.all() {
		if l.sweep(now); l.waiting(beat) {
			waiting++
		}
	}
	return waiting
}

// sendInTurn lets as many of the waiting lanes send as the router's cores allow. It begins with the lane whose turn it
// is, and returns the next such.
func (r *Router) sendInTurn(turn, waiting int) (next int) {
	lanes, beat := r.ordered(), r.agent.Beat().Number()
	if rival.Knob("order") == 1 {
		turn = 0
	}
	spare := max(callsPerBeat*r.cores, (waiting+longestRound-1)/longestRound)
	if r.agent.HasRelays() { // Their calls share messages.
		spare = max(spare, waiting)
	}
	for i := 0; i < len(lanes) && spare > 0; i++ {
		if l := lanes[(turn+i)%len(lanes)]; l.waiting(beat) {
			l.release()
			spare, next = spare-1, (turn+i+1)%len(lanes)
		}
	}
	r.spareCalls.Store(int64(spare))
	return next
}
