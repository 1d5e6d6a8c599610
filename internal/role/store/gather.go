package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A router joins its own requests into few calls, but a leader gets the calls of all routers, and each entry costs
// four messages and three syncs. So a leader joins the calls of one beat into one entry.

const (
	// Off the beat, calls wait only while eagerEntries have no answer, and for maxWait at most. On slow disks they would otherwise
	// miss the next sync.
	eagerEntries = 3
	maxWait      = 100 * time.Millisecond
	// A router that gets few requests keeps no beat, and many such routers would cost an entry for each call. So with manyRouters, the
	// calls that follow an entry within a joinStep wait for that to end. See journal/entries-off-the-beat.md.
	manyRouters, joinStep = 8, rpc.BeatLength / 4
	// An entry takes no call that would bring it beyond maxGatheredBytes.
	maxGatheredBytes = 512 << 10
	// Entries for calls that are late take up to 3% of a small machine. A store makes them while it has stragglersSpare, so an
	// overload adds none.
	stragglersSpare = 0.1
)

// A call is a router's points, checked and ready for the log.
type call struct {
	bundles  []byte // all its points, as they came
	unpacked int    // about how many bytes their ids and values have
	entry    []byte
	points   int
	from     string
	hold     time.Duration // how long it should wait for others, if it was sent on the beat
	pace     int           // the pace to put in its answer
	load     int           // likewise
	reply    func(answer []byte, err error)
	came     time.Duration
}

// timeCall sets how long a write's call waits for others, and the pace in its answer.
func (s *Store) timeCall(c *call, w *write) {
	beat, now, relay := s.agent.Beat(), s.rt.Elapsed(), w.request.Carrier()
	if w.request.OnBeat() {
		c.pace = s.pacer.count(now, cmp.Or(relay, c.from), beat.Number())
	}
	crowded := c.pace > 1 || relay != ""
	switch {
	case w.request.OnBeat():
		c.hold = beat.PassOnDelay(crowded, s.host.Scheduler.SpareNow() >= stragglersSpare+float64(rival.Knob("strag"))/100)
	case s.pacer.isCrowded(now): // Of many routers some are always off the beat, and each of their calls would be an entry.
		c.hold = beat.PassOnDelay(true, false)
	}
	if rival.Knob("nohold") == 1 {
		c.hold = 0
	}
	if crowded {
		w.replica.ShareRounds()
	}
}

// gatherer proposes a leader's calls, and answers them.
type gatherer struct {
	rt        sched.Runtime
	scheduler *admit.Scheduler
	propose   func(entry []byte, done func(outcomes []byte, err error)) error
	onPhase   func() // is called first when calls have been held for long enough
	// record is called with the outcomes of an entry in which lines were refused. Their calls are answered once it has called then.
	record func(entry, outcomes []byte, then func(recorded bool))

	mu      sync.Mutex
	calls   []call        // not yet proposed
	bytes   int           // in those
	tended  bool          // a task will propose them
	limited bool          // a task will propose them within maxWait
	entries int           // proposed, with no answer
	tookAt  time.Duration // when it last proposed some
	credit  credit
	round   map[string]bool
	usual   int
}

// offer proposes a call, now or with others, and sees that it is answered.
func (g *gatherer) offer(c call) {
	var ready []call
	c.came = g.rt.Elapsed()
	eagerEntries, joinStep := cmp.Or(rival.Knob("eager"), eagerEntries), cmp.Or(time.Duration(rival.Knob("join"))*time.Millisecond, joinStep)
	g.mu.Lock()
	if g.bytes+len(c.entry) > maxGatheredBytes {
		ready = g.take()
	}
	g.calls, g.bytes = append(g.calls, c), g.bytes+len(c.entry)
	if g.round == nil || g.round[c.from] {
		g.usual, g.round = len(g.round), map[string]bool{}
	}
	g.round[c.from] = true
	if burst := rival.Knob("burst"); burst > 0 {
		c.hold = time.Duration(burst) * time.Millisecond
		if len(g.round) >= g.usual {
			c.hold = 0
		}
	} else if c.hold == 0 && g.entries < eagerEntries && len(g.credit.byRouter) >= manyRouters {
		c.hold = max(0, g.tookAt+joinStep-g.rt.Elapsed())
	}
	var own []call
	switch {
	case c.hold > 0 && rival.Knob("count") > 0 && len(g.calls) >= len(g.credit.byRouter):
		own = g.take()
	case c.hold > 0 && !g.tended:
		g.tend(c.hold)
	case c.hold == 0 && g.entries < eagerEntries:
		own = g.take()
	case c.hold == 0 && !g.limited:
		g.limited = true
		g.rt.Go(g.passOnLater)
	}
	g.mu.Unlock()
	g.commit(ready)
	g.commit(own)
}

// tend has the calls proposed after a wait. It needs the lock.
func (g *gatherer) tend(wait time.Duration) {
	g.tended = true
	due := sched.After(g.rt, wait)
	g.rt.Go(func() {
		sched.Sleep(g.rt, due.Left())
		g.mu.Lock()
		g.tended = false
		g.mu.Unlock()
		if wait > 0 {
			g.onPhase()
		}
		g.passOn()
	})
}

func (g *gatherer) passOnLater() {
	sched.Sleep(g.rt, maxWait)
	g.mu.Lock()
	g.limited = false
	g.mu.Unlock()
	g.passOn()
}

// passOn proposes the calls that wait.
func (g *gatherer) passOn() {
	g.mu.Lock()
	calls := g.take()
	g.mu.Unlock()
	g.commit(calls)
}

// passOn proposes the waiting calls of all the store's groups, so that their entries share frames.
func (s *Store) passOn() {
	s.host.Together(func() {
		for _, r := range s.host.Replicas() {
			if m, ok := r.Machine().(*machine); ok {
				m.gatherer.passOn()
			}
		}
	})
}

// take returns the calls that wait, which the caller must commit. It needs the lock.
func (g *gatherer) take() (calls []call) {
	calls, g.calls, g.bytes = g.calls, nil, 0
	if len(calls) > 0 {
		g.entries, g.tookAt = g.entries+1, g.rt.Elapsed()
	}
	return calls
}

// commit proposes calls as one entry.
func (g *gatherer) commit(calls []call) {
	if len(calls) == 0 {
		return
	}
	joined := joinEntries(calls)
	began := g.rt.Elapsed()
	for _, c := range calls {
		rival.Time("hold", began-c.came)
	}
	answer := func(outcomes []byte, err error) {
		rival.Time("commit", g.rt.Elapsed()-began)
		g.answer(calls, joined, outcomes, err)
	}
	if err := g.propose(joined, answer); err != nil {
		answer(nil, err)
	}
}

// answer gives each call its part of an entry's outcomes, and its credit.
func (g *gatherer) answer(calls []call, joined, outcomes []byte, err error) {
	grants, spare := make([]int, len(calls)), g.scheduler.Spare()
	g.mu.Lock()
	for i, now := 0, g.rt.Elapsed(); err == nil && i < len(calls); i++ {
		g.credit.observe(calls[i].from, calls[i].points, now)
	}
	for i, c := range calls {
		grants[i] = g.credit.grant(c.from, spare)
	}
	g.entries--
	if len(g.calls) > 0 && !g.tended {
		g.tend(0) // A new task proposes them, since this one holds the replica's lock.
	}
	g.mu.Unlock()
	var refusing []func()
	rest := outcomes
	for i, c := range calls {
		own := rest[:min(c.points, len(rest))]
		if rest = rest[len(own):]; slices.ContainsFunc(own, recovery.IsRefusal) {
			refusing = append(refusing, func() { c.answer(grants[i], own, err) })
		} else {
			c.answer(grants[i], own, err)
		}
	}
	if refusing == nil {
		return
	}
	g.record(joined, outcomes, func(recorded bool) {
		for i := 0; !recorded && i < len(outcomes); i++ {
			if recovery.IsRefusal(outcomes[i]) {
				outcomes[i] = byte(point.Unavailable)
			}
		}
		for _, reply := range refusing {
			reply()
		}
	})
}

func (c call) answer(credit int, outcomes []byte, err error) {
	answer := batch.Answer{Points: c.points, Credit: credit, Pace: c.pace, Load: c.load, Outcomes: outcomes}
	c.reply(answer.Append(make([]byte, 0, 12+len(outcomes)+cluster.StampBytes)), err)
}

func joinEntries(calls []call) []byte {
	if len(calls) == 1 {
		return calls[0].entry
	}
	size := 0
	for _, c := range calls {
		size += len(c.entry)
	}
	joined := slices.Grow(entry.Points{}.Encode(), size)
	for _, c := range calls {
		joined = append(joined, c.entry[entry.HeadBytes:]...)
	}
	return joined
}
