package router

import (
	"math"
	"sync"
)

const (
	// A router sends on the beat once its requests overlap, and it makes busyCalls in a beat without.
	busyCalls = 6
	// It stops when none have overlapped for calmBeats.
	calmBeats = 12
	// Senders that wait for each answer would be slowed by the beat. They are hurried: each comes again within hurriedBeats.
	hurriedBeats = 5
	// So does a proxy's connection, and only the rate of requests tells the two apart. While senders are hurried, it is
	// measured for at least measureBeats with no beat, and then watched for trialBeats.
	measureBeats, trialBeats = 5, 12
	// A trial's verdict stands for leastVerdict beats, and twice as long each time that it is repeated. So one that
	// a stall has falsified costs little.
	leastVerdict, mostVerdict = 12, 300
	// idleBeats with no request end the router's task.
	idleBeats = 25
	// callsPerBeat is how many small calls leave a core enough time for the points. If more lanes have parcels they
	// take turns, over at most longestRound beats.
	callsPerBeat, longestRound = 56, 4
)

// A tempo is when a router sends.
type tempo uint8

const (
	atOnce  tempo = iota // each request as it comes
	onTrial              // on the beat, unless that slows the senders
	onBeat
)

// rhythm chooses the tempo.
type rhythm struct {
	mu       sync.Mutex
	running  bool // the router's task
	tempo    tempo
	open     int // requests
	calm     int // beats since two were open at once
	idle     int // beats since one was open
	pause    int // the beats to wait before the next trial, if the last one failed
	keep     int // and to stay on the beat, if it passed
	beats    int // at this tempo, which the three counts below are for
	arrivals int
	hurries  int // arrivals of hurried senders
	calls    int
	usual    float64 // arrivals in a beat before the trial

	clock  uint32         // in beats
	recent [1 << 10]visit // a sender's last, unless another's has taken its place
}

type visit struct{ sender, at uint32 }

// arrive counts a request as open. It reports whether the router's task has to be started.
func (h *rhythm) arrive() (start bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if start = !h.running; start {
		h.running, h.calm, h.pause, h.keep = true, calmBeats, 0, 0
		h.change(atOnce)
	}
	if h.open > 0 {
		h.calm = 0
	}
	h.open, h.idle = h.open+1, 0
	return start
}

// meet counts a request towards the rate. One that another router passes on does not count, since it follows that router's tempo.
func (h *rhythm) meet(sender uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := &h.recent[sender%uint64(len(h.recent))]
	if last.sender == uint32(sender>>32) && h.clock-last.at <= hurriedBeats {
		h.hurries++
	}
	*last, h.arrivals = visit{uint32(sender >> 32), h.clock}, h.arrivals+1
}

func (h *rhythm) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open--
}

// next ends a beat in which the given number of calls were made. It returns the tempo from now on, or false if
// the router's task should end.
func (h *rhythm) next(calls int) (tempo, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.clock, h.beats, h.calls, h.calm = h.clock+1, h.beats+1, h.calls+calls, h.calm+1
	hurried := 5*h.hurries > h.arrivals
	if h.open == 0 {
		h.idle++
	}
	switch {
	case h.calm > calmBeats || h.tempo == onBeat && h.beats >= h.keep && hurried:
		h.change(atOnce)
	case h.tempo == onBeat && !hurried:
		h.change(onBeat)
	case h.tempo == atOnce && h.beats >= max(measureBeats, h.pause):
		h.usual = float64(h.arrivals) / float64(h.beats)
		if h.calls >= busyCalls*h.beats {
			h.change(onTrial)
		} else {
			h.pause = 0
			h.change(atOnce)
		}
	case h.tempo == onTrial && hurried && h.slowed():
		h.pause, h.keep = min(max(2*h.pause, leastVerdict), mostVerdict), 0
		h.change(atOnce)
	case h.tempo == onTrial && h.beats >= trialBeats:
		h.pause, h.keep = 0, min(max(2*h.keep, leastVerdict), mostVerdict)
		h.change(onBeat)
	}
	h.running = h.idle < idleBeats
	return h.tempo, h.running
}

func (h *rhythm) change(to tempo) {
	h.tempo, h.beats, h.arrivals, h.hurries, h.calls = to, 0, 0, 0, 0
}

// slowed reports whether arrivals have fallen by an eighth, and by more than chance explains.
func (h *rhythm) slowed() bool {
	const deviations = 3
	expected, seen := h.usual*float64(h.beats), float64(h.arrivals)
	chance := math.Sqrt(seen + expected*float64(h.beats)/float64(max(measureBeats, h.pause)))
	return expected-seen > max(expected/8, deviations*chance)
}

// keepTime is the router's one task, which runs while it has requests. On each beat it lets the lanes send and
// refuse, so no request needs a timer.
func (r *Router) keepTime() {
	sleep, beat, calls := r.rt.NewSignal(), r.agent.Beat(), r.calls.Load()
	for turn := 0; ; {
		if r.relays.inUse(r.rt.Elapsed()) && beat.Until(relayPhase) < beat.Until(0) {
			sleep.Wait(beat.Until(relayPhase))
			for _, l := range *r.lanes.Load() {
				if l.toRelay {
					l.release()
				}
			}
		}
		sleep.Wait(beat.Until(0))
		made := r.calls.Load() - calls
		calls += made
		tempo, running := r.rhythm.next(int(made))
		if r.beating.Store(tempo != atOnce); !running {
			return
		}
		if tempo != atOnce {
			beat.Strike()
		}
		turn = r.tick(turn)
	}
}

// takeCall reports whether a small call may start before the next beat. With few lanes, eagerCalls is bound enough.
func (r *Router) takeCall() bool {
	return len(*r.lanes.Load()) <= callsPerBeat || r.spareCalls.Add(-1) >= 0
}

// tick lets every lane refuse, and as many send as the router's cores allow. It begins with the lane whose turn it
// is, and returns the next such.
func (r *Router) tick(turn int) (next int) {
	now, lanes, used, waiting := r.rt.Elapsed(), *r.lanes.Load(), 0, 0
	beat := r.agent.Beat().Number()
	for _, l := range lanes {
		if l.sweep(now) {
			used++
		}
		if l.waiting(beat) {
			waiting++
		}
	}
	r.used.Store(int64(used))
	r.relays.noteCrowd(waiting, now)
	spare := max(callsPerBeat*r.cores, (waiting+longestRound-1)/longestRound)
	for i := 0; i < len(lanes) && spare > 0; i++ {
		if l := lanes[(turn+i)%len(lanes)]; l.waiting(beat) {
			l.release()
			spare, next = spare-1, (turn+i+1)%len(lanes)
		}
	}
	r.spareCalls.Store(int64(spare))
	return next
}
