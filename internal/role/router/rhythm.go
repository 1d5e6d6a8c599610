package router

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A call costs far more than a small request, so a busy router gathers requests for a step and sends them together. That costs
// senders with a schedule a little time. But senders that wait for each answer would lose most of their rate, so they get a step
// that they can bear, or none. A headcount tells the two apart.

const (
	// A router gathers requests once they overlap and it makes busyCalls calls per beat.
	busyCalls = 6
	// It stops when none have overlapped for calmBeats.
	calmBeats = 12
	// idleBeats with no request end the router's task.
	idleBeats = 25
	// The rates of traffic are means over about memoryBeats, and the first is known after firstBeats.
	memoryBeats, firstBeats = 8, 4

	// A connection that has been idle for restedAfter was not waiting for its last answer. One that comes back sooner proves
	// nothing, since a pool always takes the connection that was answered last.
	restedAfter = 4 * rpc.BeatLength
	// No headcount is needed while at most one in returnedShare of the requests comes sooner.
	returnedShare = 5

	// The step is longStep while all but one in smallShare of the requests have at most smallBytes, and come on known
	// connections. See journal/collectors.md.
	longStep               = 2 * rpc.BeatLength
	smallShare, smallBytes = 32, 64 << 10
	// Among many routers, only their size counts once requests wait for longWait on average. Slow answers make senders open connections
	// and run out of them, and a shorter step would then double the messages just when the leaders are short of time.
	longWait = 3 * rpc.BeatLength

	// A step that is a part of the beat is at least shortestStep, and must gather fewRequests or more.
	shortestStep, fewRequests = rpc.BeatLength / 8, 2
)

// rhythm chooses the step: the time from one sending to the next, or 0 if each request goes as it comes.
type rhythm struct {
	mu      sync.Mutex
	running bool // the router's task is running
	open    int  // how many requests have no answer yet
	calm    int  // beats since two requests were open at once, or two connections took turns
	idle    int  // beats since a request was open
	step    time.Duration

	lastSender *Sender // of the last request whose connection had not rested

	beat, recent traffic // of the present beat, and a fading sum of the earlier ones
	count        headcount
}

// traffic counts what happened in some beats.
type traffic struct {
	beats, calls, arrivals float64
	returned               float64 // arrivals on connections that had not rested
	small, smallAndKnown   float64 // arrivals of at most smallBytes, and those of them on known connections
	open                   float64 // requests with no answer at the end of each beat
}

// fadeInto returns the fading sum t, one beat later.
func (t traffic) fadeInto(last traffic) traffic {
	const kept = 1 - 1.0/memoryBeats
	return traffic{
		beats:         kept*t.beats + 1,
		calls:         kept*t.calls + last.calls,
		arrivals:      kept*t.arrivals + last.arrivals,
		returned:      kept*t.returned + last.returned,
		small:         kept*t.small + last.small,
		smallAndKnown: kept*t.smallAndKnown + last.smallAndKnown,
		open:          kept*t.open + last.open,
	}
}

// arrivalsIn returns how many requests usually come in some time.
func (t traffic) arrivalsIn(length time.Duration) float64 {
	return t.arrivals / t.beats * float64(length) / float64(rpc.BeatLength)
}

func (t traffic) mostlyRested() bool { return returnedShare*t.returned <= t.arrivals }

// longestStep returns the step for senders that keep a schedule. One that waits for each answer beside them still gets every beat.
func (t traffic) longestStep() time.Duration {
	someoneWaits := t.mostlyRested() && 3*t.returned > t.beats
	if someoneWaits {
		return rpc.BeatLength
	}
	return t.stepIfSmall(t.smallAndKnown)
}

// stepIfSmall returns longStep if a count of small arrivals is nearly all of them, and otherwise the beat.
func (t traffic) stepIfSmall(small float64) time.Duration {
	if smallShare*(t.arrivals-small) >= t.arrivals {
		return rpc.BeatLength
	}
	return longStep
}

// waitsLong reports whether requests are open for so long that a shorter step would gain their senders little.
func (t traffic) waitsLong() bool { return t.open/t.beats > t.arrivalsIn(longWait) }

// arrive counts a request of some size as open. It reports whether the router's task has to be started.
func (h *rhythm) arrive(from *Sender, bytes int64, now time.Duration) (start bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	start = !h.running
	if start {
		h.running, h.calm, h.lastSender = true, calmBeats, nil
		h.beat, h.recent = traffic{}, traffic{}
	}
	if h.open > 0 {
		h.calm = 0
	}
	h.open++
	h.idle = 0
	h.beat.arrivals++
	idle := from.idleFor(now)
	if bytes <= smallBytes {
		h.beat.small++
	}
	if bytes <= smallBytes && idle >= 0 {
		h.beat.smallAndKnown++
	}
	if idle >= 0 && idle < restedAfter {
		h.beat.returned++
		if from != h.lastSender && h.lastSender != nil {
			h.calm = 0
		}
		h.lastSender = from
	}
	return start
}

// leave counts a request as answered. If its answer may wait and a headcount is under way, it keeps the answer and returns false.
func (h *rhythm) leave(a answer, mayWait bool) (give bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if mayWait && h.count.underWay() {
		h.count.withheld = append(h.count.withheld, a)
		return false
	}
	h.open--
	return true
}

// A cue is what the router does in the next beat.
type cue struct {
	step    time.Duration
	answers []answer // that a headcount has withheld, and that are now to be given
	busy    bool     // requests overlap
	large   bool     // most are not small, so their points cost far more than their calls
	stop    bool     // the router's task ends
}

// A scene is what bears on the step, beside the router's own traffic.
type scene struct {
	odd     bool // a longStep would not begin now
	pressed bool // requests wait for their groups
	crowded bool // many other routers are sending
	roomy   bool // the stores have time for calls in every beat
	hurried bool // the router itself is short of time
}

// next ends a beat in which so many calls were made.
func (h *rhythm) next(calls int, in scene) (c cue) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.beat
	last.calls, last.open = float64(calls), float64(h.open)
	h.beat = traffic{}
	h.calm++
	if h.open == 0 {
		h.idle++
	}
	if h.count.underWay() {
		c.answers = h.goOnCounting(last)
	} else {
		h.recent = h.recent.fadeInto(last)
		h.review(in)
	}
	h.running = h.idle < idleBeats
	c.step, c.stop = h.step, !h.running
	c.busy, c.large = h.calm <= calmBeats, 2*h.recent.small < h.recent.arrivals
	if h.count.underWay() {
		c.step = min(c.step, rpc.BeatLength) // so that the port reads its connections in each beat
	}
	return c
}

// goOnCounting adds a beat to the headcount, and returns the withheld answers if that ends it.
func (h *rhythm) goOnCounting(last traffic) (answers []answer) {
	found := h.count.add(last.arrivals, h.open)
	if found == nothingYet {
		return nil
	}
	if found == scheduled {
		h.step = min(max(2*h.step, rpc.BeatLength), h.recent.longestStep())
	}
	answers, h.count.withheld = h.count.withheld, nil
	h.open -= len(answers)
	return answers
}

// review chooses the step, and begins a headcount if one is due.
func (h *rhythm) review(in scene) {
	recent := h.recent
	quiet := h.step == 0 && (recent.beats < firstBeats || recent.calls < busyCalls*recent.beats)
	switch {
	case h.calm > calmBeats:
		h.step, h.count = 0, headcount{}
	case quiet:
	case in.crowded && in.hurried:
		h.step = longStep // Its frames are as many in each step, however many points they carry.
	case in.crowded && in.roomy:
		h.step = rpc.BeatLength
	case in.crowded && recent.waitsLong():
		h.step = recent.stepIfSmall(recent.small)
	case recent.mostlyRested():
		h.step = recent.longestStep()
		h.count.takeAsScheduled(recent.arrivalsIn(rpc.BeatLength))
	case in.pressed:
		h.step = max(h.step, rpc.BeatLength) // The groups hold the senders up, whatever the step.
	default:
		if h.count.found == waiting {
			h.step = h.stepFor(h.count.crowd)
		}
		// In the second half of a longStep few answers are due anyway.
		if usual := recent.arrivalsIn(rpc.BeatLength); h.count.due(usual, h.open, h.step) && (in.odd || h.step < longStep) {
			h.count.begin(usual)
		}
	}
}

// stepFor returns the next step for senders that can have only a crowd of so many requests open. It is halved while they run out,
// and doubled while those that are not yet open would last for the added wait.
func (h *rhythm) stepFor(crowd int) time.Duration {
	spare := float64(crowd - h.open)
	step, longer := h.step, max(2*h.step, shortestStep)
	switch {
	case 8*spare <= float64(crowd) || step > rpc.BeatLength:
		step /= 2
	case longer <= rpc.BeatLength && spare >= h.recent.arrivalsIn(longer-step)*5/4:
		step = longer
	}
	if step < shortestStep {
		return 0
	}
	for h.recent.arrivalsIn(step) < fewRequests {
		if step *= 2; step > rpc.BeatLength || h.recent.arrivalsIn(step) > spare {
			return 0
		}
	}
	return step
}
