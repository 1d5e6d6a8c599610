package query

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// A call takes little until its turn, so a store holds maxCalls of each class. Only maxFirstPages may begin large answers.
	maxCalls, maxFirstPages = 2048, 256
	// A store makes at most smallPages small pages of each class at once, and half as many cold ones.
	smallPages = 256
	// A store makes at most largePages pages of each class of large answers at once on each core, and as many of hot lists. A cold
	// list mostly waits for the bucket, so it makes coldLists of those.
	largePages, coldLists = 4, 8
	// The queue of large answers favours those that have cost least. For each fourfold rise of its answer's work beyond smallWork, a page
	// lets a whole queue of later ones pass, but at most mostRounds.
	mostRounds = 2
	// A list does the same for each doubling of its request beyond shortList bytes, which names about ten meters.
	shortList, mostListRounds = 256, 4
	// workTime is about what a unit of work takes.
	workTime = 25 * time.Nanosecond
	// A page may hold ownStepMemory of sums. What it needs beyond that comes from the memory that all pages share.
	ownStepMemory = 512 << 10
)

var (
	errFull      = rpc.Errorf(rpc.Overloaded, "the store has too many reads in progress; ask again")
	errColdFull  = rpc.Errorf(rpc.Overloaded, "the store has too many reads of cold data in progress; ask again")
	errColdHangs = rpc.Errorf(rpc.Failed, "the store has too many reads of cold data in progress, and the cold store is answering none")
	errAbandoned = rpc.Errorf(rpc.Failed, "the query has ended")
)

// Server admits and queues the calls for pages on a store. A request says all that its page needs, so any replica can serve it.
type Server struct {
	// BucketProgress returns a count that grows while the cold store answers reads. It may be set before the first call.
	BucketProgress func() int64
	labelStore

	rt        sched.Runtime
	scheduler *admit.Scheduler
	sums      *admit.Budget
	coldScans coldScans
	waits     waitTotals
	// These start at the values of their constants, and tests lower them.
	stretchBytes int64
	maxStretches int
	maxChosen    int

	mu      sync.Mutex
	calls   []*Call       // those that a router may still ask about
	running map[class]int // the calls that have not been finished
	// turns bounds the pages that have begun. Each class has its own, since the cold store may hang.
	turns    map[class]*turns
	arrivals int64
	watching bool
}

// NewServer returns a Server whose pages run in the scheduler's slices.
func NewServer(rt sched.Runtime, scheduler *admit.Scheduler) *Server {
	s := &Server{
		BucketProgress: func() int64 { return 0 }, rt: rt, scheduler: scheduler,
		stretchBytes: stretchBytes, maxStretches: maxStretches, maxChosen: maxChosen,
		running: map[class]int{}, turns: map[class]*turns{},
	}
	s.Within(admit.NewMemory(rt, 0, true, false))
	return s
}

// Within has the Server take its memory from that of a process. It must be called before the first call.
func (s *Server) Within(memory *admit.Memory) {
	s.sums = memory.Pages.Part("sums", 0, 0.4)
	ahead := memory.Pages.Part("read_ahead", memory.Pages.FloorShare(), 0.6)
	s.coldScans.few.budget = ahead.Part("few", ahead.FloorShare()/4, 1)
	s.coldScans.many.budget = ahead.Part("many", 0, 0.75)
	s.coldScans.few.poll, s.coldScans.many.poll = tick, tick
	s.labelStore = newLabelStore(s.rt, memory.Caches)
}

// Call is an admitted request for one page.
type Call struct {
	*Server
	envelope     envelope
	admitted     time.Duration
	place        int64  // its rank in any queue; the lowest goes first
	turns        *turns // of its class
	askedWork    int    // what its request allows, before fairWork
	hasTurn      bool
	abandoned    atomic.Bool
	fetching     atomic.Int64 // the processor time of its reads from the cold store
	held, shared atomic.Int64 // bytes of sums, and how many of them came from the Server's memory
	beyondMemory atomic.Bool  // all of that memory is too little
	liveness

	// The Server's mutex guards these.
	replies []func([]byte, error) // of the attempts that wait
	done    bool
	page    []byte
	err     error
}

// Admit takes a message without blocking. If it returns a Call, that must be served and finished. Otherwise the message
// has been answered, or repeats a call that is still running. Any task may call reply.
func (s *Server) Admit(message []byte, reply func([]byte, error)) *Call {
	e, err := decodeEnvelope(message)
	if err != nil {
		reply(nil, err)
		return nil
	}
	s.mu.Lock()
	var known *Call
	if i := slices.IndexFunc(s.calls, func(c *Call) bool { return c.envelope.id == e.id }); i >= 0 {
		known = s.calls[i]
	}
	switch {
	case e.abandons():
		s.forget(known)
		s.mu.Unlock()
		reply(nil, nil)
	case known != nil && known.done:
		s.forget(known)
		s.mu.Unlock()
		reply(known.page, known.err)
	case known != nil:
		known.replies, known.askedAt = append(known.replies, reply), s.rt.Elapsed()
		s.mu.Unlock()
	case s.running[e.class] >= e.mostCalls():
		err = s.refusal(e.class)
		s.mu.Unlock()
		reply(nil, err)
	default:
		defer s.mu.Unlock()
		return s.newCall(e, reply)
	}
	return nil
}

func (s priority) mostCalls() int {
	if s.large && s.spent == 0 {
		return maxFirstPages
	}
	return maxCalls
}

// refusal returns the error for a call that cannot be admitted. A router keeps a query waiting after rpc.Overloaded, so
// a hanging cold store gets rpc.Failed instead. The caller must hold the mutex.
func (s *Server) refusal(c class) error {
	switch oldest := slices.IndexFunc(s.calls, func(call *Call) bool { return call.envelope.class == c && !call.done }); {
	case c.needsBucket() && oldest >= 0 && s.calls[oldest].stillTicks >= hungTicks:
		return errColdHangs
	case !c.cold:
		return errFull
	}
	return errColdFull
}

// newCall registers an admitted call. The caller must hold the mutex.
func (s *Server) newCall(e envelope, reply func([]byte, error)) *Call {
	call := &Call{Server: s, envelope: e, admitted: s.rt.Elapsed(), replies: []func([]byte, error){reply}}
	s.arrivals++
	call.turns, call.place, call.askedAt = s.turnsOf(e.class), s.arrivals+int64(e.rounds()*s.running[e.class]), call.admitted
	s.calls = append(s.calls, call)
	s.running[e.class]++
	if !s.watching {
		s.watching = true
		s.rt.Go(s.watch)
	}
	return call
}

// rounds returns how many whole queues of later calls may pass this one.
func (e envelope) rounds() int {
	switch {
	case e.large:
		return min(bits.Len64(uint64(e.spent/smallWork))/2, mostRounds)
	case e.list:
		return min(bits.Len(uint(len(e.body)/shortList)), mostListRounds)
	}
	return 0
}

// readsMany reports whether such a page is of many meters. Only a few of those are made at once, since many that shared the
// processor would all end late, and hold their buffers meanwhile.
func (c class) readsMany() bool { return c.large || c.list }

func (c class) mostAtOnce(cores int) int {
	switch {
	case c.list && c.needsBucket() && !c.large:
		return coldLists * max(2, cores)
	case c.readsMany():
		return largePages * max(2, cores)
	case c.cold:
		return smallPages / 2
	}
	return smallPages
}

// turnsOf needs the mutex.
func (s *Server) turnsOf(c class) *turns {
	if s.turns[c] == nil {
		s.turns[c] = newTurns(c.mostAtOnce(s.scheduler.Cores()))
	}
	return s.turns[c]
}

// forget stops a call, which may be nil. A message with its id would begin another. It needs the mutex.
func (s *Server) forget(c *Call) {
	if i := slices.Index(s.calls, c); i >= 0 {
		s.calls = slices.Delete(s.calls, i, i+1)
		if c.abandoned.Store(true); !c.done {
			c.turns.dismiss()
			s.coldScans.few.dismiss()
			s.coldScans.many.dismiss()
		}
	}
}

// AwaitTurn returns once the call may be served. Its snapshot should be taken only then. The turn lasts until Serve returns, so any wait
// for peers belongs before or after.
func (c *Call) AwaitTurn() error {
	if c.hasTurn {
		return nil
	}
	c.queued.Store(true)
	err := c.Await(ForTurn, func() error { return c.turns.await(c.rt, c.place, c.turns.take, c.unwanted) })
	c.queued.Store(false)
	c.hasTurn = err == nil
	return err
}

func (c *Call) endTurn() {
	if c.dropHeld(); c.hasTurn {
		c.hasTurn = false
		c.turns.give()
	}
}

// crowded reports whether other pages wait for a turn like this call's.
func (c *Call) crowded() bool { return c.turns.length() > 0 }

// fairWork returns the most work that a large page may do. Pages shrink as their queue grows, and as other work takes the store's time,
// so that each answer's next one comes about as soon however busy the store is.
func (c *Call) fairWork() int {
	waiting := c.turns.length()
	if waiting == 0 {
		return largeWork
	}
	return max(leastWork, min(largeWork/4, c.turns.workIn(roundTime, c.rt.Elapsed())/waiting))
}

// Finish answers the call, and frees its place. If no attempt is waiting, the answer is kept for the next.
func (c *Call) Finish(page []byte, err error) {
	c.endTurn()
	c.mu.Lock()
	replies := c.replies
	c.replies, c.done, c.page, c.err = nil, true, page, err
	c.running[c.envelope.class]--
	if len(replies) > 0 {
		c.forget(c)
	}
	c.mu.Unlock()
	for _, reply := range replies {
		reply(page, err)
	}
}

// hold notes that the page has that many more bytes of sums, and reports whether it may go on adding to them. Any task may call it.
func (c *Call) hold(bytes int) bool {
	if c.held.Add(int64(bytes)) <= ownStepMemory {
		return true
	}
	if !c.sums.Try(int64(bytes)) {
		c.beyondMemory.Store(c.shared.Load()+int64(bytes) > c.sums.Ceiling())
		return false
	}
	c.shared.Add(int64(bytes))
	return true
}

// starvation returns the error of a page that cannot go on after hold has failed. It is tooLarge if the page would not fit alone either.
func (c *Call) starvation(tooLarge error) error {
	if c.beyondMemory.Load() {
		return tooLarge
	}
	return errFull
}

func (c *Call) dropHeld() {
	c.held.Store(0)
	if shared := c.shared.Swap(0); shared > 0 {
		c.sums.Give(admit.Nobody, shared)
	}
}

// stopped notes that the page has made progress, and fails if no one waits for it any more. Any task may call it.
func (c *Call) stopped() error {
	c.progress.Add(1)
	c.turns.progress.Add(1)
	return c.unwanted()
}

func (c *Call) unwanted() error {
	if c.abandoned.Load() {
		return errAbandoned
	}
	return nil
}
