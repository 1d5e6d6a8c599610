package router

import (
	"math"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// A router tries sending on the beat once its requests overlap and it makes busyCalls calls per beat.
	busyCalls = 6
	// It stops when none have overlapped for calmBeats.
	calmBeats = 12
	// idleBeats with no request end the router's task.
	idleBeats = 25

	// A sender is hurried if it rests for less than hurriedRest between an answer and its next request. The beat would
	// slow such a sender, since it waits for each answer.
	hurriedRest = 4 * rpc.BeatLength
	// Senders that rest for less than leastRest on the beat have their next request ready, and fall behind.
	leastRest = rpc.BeatLength / 3
	// A proxy's connections are hurried too, and only the rate of requests tells them from senders that rest for longer.
	// It is measured for at least measureBeats off the beat, and then watched for trialBeats.
	measureBeats, trialBeats = 5, 12
	// The result of a trial stands for leastVerdict beats, and four times as long each time that it is repeated, up to
	// mostVerdict. So a wrong result that a stall has caused costs little.
	leastVerdict, mostVerdict = 12, 750

	// A sender is leisurely if it sends at most leisurelyBytes after a rest of leisurelyRest. While all but one in leisurelyShare
	// of the requests of the last leisureBeats came from such senders, the router sends only once in a longStep. Their calls cost
	// far more than their points, and they do not notice the wait. See journal/collectors.md.
	longStep                      = 2 * rpc.BeatLength
	leisurelyRest, leisurelyBytes = 4 * longStep, 64 << 10
	leisurelyShare, leisureBeats  = 32, 12

	// For hurried senders the step is a fraction of the beat, and at least shortestStep. It must gather fewRequests or
	// more. A step that gathers manyRequests saves enough to be longer.
	shortestStep, fewRequests, manyRequests = rpc.BeatLength / 8, 2, 8
)

// A tempo is when a router sends.
type tempo uint8

const (
	offBeat tempo = iota // at once, or in steps that hurried senders can bear
	onTrial              // on the beat, unless that slows the senders
	onBeat
)

// rhythm chooses the step: the time from one sending to the next, or 0 if each request goes as it comes.
type rhythm struct {
	mu      sync.Mutex
	running bool // the router's task is running
	tempo   tempo
	open    int     // how many requests have no answer yet
	calm    int     // beats since two requests were open at once
	idle    int     // beats since a request was open
	pause   int     // the beats to wait before the next trial, if the last one failed
	keep    int     // the beats to stay on the beat, if the last trial passed
	usual   float64 // arrivals in a beat before the trial

	beat, span traffic // in the present beat, and in the whole ones at this tempo
	recent     traffic // since atLeisure was last decided
	atLeisure  bool
}

// traffic counts the requests and calls of some beats.
type traffic struct {
	beats, calls, arrivals int
	hurries                int           // arrivals of hurried senders
	rested                 time.Duration // the sum of the hurried senders' rests
	leisurely              int           // arrivals of leisurely senders
	prompt                 int           // arrivals of senders that rested for under a longStep
}

func (t traffic) plus(u traffic) traffic {
	return traffic{t.beats + u.beats, t.calls + u.calls, t.arrivals + u.arrivals, t.hurries + u.hurries, t.rested + u.rested, t.leisurely + u.leisurely, t.prompt + u.prompt}
}

func (t traffic) hurried() bool { return 5*t.hurries > t.arrivals }

func (t traffic) meanRest() time.Duration { return t.rested / time.Duration(max(t.hurries, 1)) }

func (t traffic) restless() bool { return 2*t.hurries > t.arrivals && t.meanRest() < leastRest }

// atLeisure reports whether the senders can bear a longStep. A single one that waits for each answer cannot.
func (t traffic) atLeisure() bool {
	return leisurelyShare*(t.arrivals-t.leisurely) < t.arrivals && t.prompt < t.beats/3
}

// step returns the longest part of a beat that the senders can bear, or 0 if that would gather too little. They wait for
// half a step on average, which must be well within their rest.
func (t traffic) step() time.Duration {
	if !t.hurried() {
		return 0
	}
	return max(t.stepWithin(t.meanRest()*3/2, manyRequests), t.stepWithin(t.meanRest()*3/4, fewRequests))
}

// stepWithin returns the longest step up to a limit, if that would gather so many requests, and otherwise 0.
func (t traffic) stepWithin(limit time.Duration, requests int) time.Duration {
	step := rpc.BeatLength / 2
	for step >= shortestStep && step > limit {
		step /= 2
	}
	if step < shortestStep || t.arrivals < t.beats*requests*int(rpc.BeatLength/step) {
		return 0
	}
	return step
}

// arrive counts a request as open. It reports whether the router's task has to be started.
func (h *rhythm) arrive() (start bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	start = !h.running
	if start {
		h.running, h.calm, h.pause, h.keep = true, calmBeats, 0, 0
		h.change(offBeat)
	}
	if h.open > 0 {
		h.calm = 0
	}
	h.open, h.idle = h.open+1, 0
	return start
}

// meet counts a request of some size, and how long its sender has rested. One that another router passes on does not count, since it
// follows that router's tempo.
func (h *rhythm) meet(bytes int, rest time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.beat.arrivals++
	if rest < hurriedRest {
		h.beat.hurries++
		h.beat.rested += rest
	}
	if rest < longStep {
		h.beat.prompt++
	}
	if rest >= leisurelyRest && rest != sched.Forever && bytes <= leisurelyBytes {
		h.beat.leisurely++
	}
}

func (h *rhythm) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open--
}

// next ends a beat in which the given number of calls were made. It returns the step from now on, or false if
// the router's task should end.
func (h *rhythm) next(calls int) (step time.Duration, running bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.beat.plus(traffic{beats: 1, calls: calls})
	h.beat, h.span, h.calm = traffic{}, h.span.plus(last), h.calm+1
	if h.open == 0 {
		h.idle++
	}
	h.review(last)
	if h.recent = h.recent.plus(last); h.recent.beats == leisureBeats {
		h.atLeisure = h.recent.atLeisure()
		h.recent = traffic{}
	}
	h.running = h.idle < idleBeats
	switch {
	case h.tempo == offBeat:
		return last.step(), h.running
	case h.tempo == onBeat && h.atLeisure:
		return longStep, h.running
	}
	return rpc.BeatLength, h.running
}

// review changes the tempo, given the last beat.
func (h *rhythm) review(last traffic) {
	span := h.span
	switch {
	case h.calm > calmBeats:
		h.change(offBeat)
	case h.tempo == offBeat:
		h.considerTrial()
	case h.tempo == onBeat && !span.hurried():
		h.change(onBeat)
	case h.tempo == onBeat && (span.beats >= h.keep || last.restless()):
		h.change(offBeat)
	case h.tempo == onTrial && span.hurried() && (h.slowed() || span.beats > 1 && last.restless()):
		h.pause, h.keep = longer(h.pause), 0
		h.change(offBeat)
	case h.tempo == onTrial && span.beats >= trialBeats:
		h.pause, h.keep = 0, longer(h.keep)
		h.change(onBeat)
	}
}

// considerTrial begins a trial of the beat if the router is busy, and the beat might not slow its senders.
func (h *rhythm) considerTrial() {
	span := h.span
	if span.beats < measureBeats || span.beats < h.pause && span.hurried() {
		return
	}
	// A proxy's connections rest for only half of any step. Senders that rest for longer have told what they can bear.
	told := span.step() > 0 && span.meanRest() < rpc.BeatLength
	if told || span.calls < busyCalls*span.beats && span.step() == 0 {
		h.pause = 0
		h.change(offBeat)
		return
	}
	h.usual = float64(span.arrivals) / float64(span.beats)
	h.change(onTrial)
}

func longer(verdict int) int { return min(max(4*verdict, leastVerdict), mostVerdict) }

func (h *rhythm) change(to tempo) { h.tempo, h.span = to, traffic{} }

// slowed reports whether arrivals have fallen by an eighth, and by more than chance explains.
func (h *rhythm) slowed() bool {
	const deviations = 3
	expected, seen := h.usual*float64(h.span.beats), float64(h.span.arrivals)
	chance := math.Sqrt(seen + expected*float64(h.span.beats)/float64(max(measureBeats, h.pause)))
	return expected-seen > max(expected/8, deviations*chance)
}
