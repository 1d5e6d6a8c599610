package query

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// MaxPages is how many pages a store serves at once. Each takes a few MiB at most, whatever the data.
	MaxPages = 256
	// A store scans hot data for at most largePages of large answers at once on each core. More would only all be late.
	largePages = 4
	turnWait   = 500 * time.Millisecond
	// A page may hold ownStepMemory of sums. All pages share stepMemory for what they need beyond that.
	ownStepMemory, stepMemory = 512 << 10, 256 << 20
	// A router gives up an attempt after a second or more, and pauses before it repeats the call. So a page that has taken
	// slowPage is kept for keepFor.
	slowPage, keepFor = 900 * time.Millisecond, 600 * time.Millisecond
)

var (
	errFull      = rpc.Errorf(rpc.Overloaded, "the store has too many reads in progress")
	errAbandoned = rpc.Errorf(rpc.Failed, "the query has ended")
)

// Server admits the calls for pages on a store, and stops those that their routers no longer want. It keeps nothing
// between pages, so any replica can serve the next.
type Server struct {
	rt        sched.Runtime
	scheduler *sched.Scheduler
	memory    *sched.Semaphore
	turns     *sched.Semaphore // of large answers
	waiting   atomic.Int64     // for one of those
	// These start as the constants, and tests lower them.
	stretchBytes int64
	maxStretches int

	mu    sync.Mutex
	calls map[uint64]*Call
}

// NewServer returns a Server whose pages run in the scheduler's slices.
func NewServer(rt sched.Runtime, scheduler *sched.Scheduler) *Server {
	return &Server{
		rt: rt, scheduler: scheduler, memory: sched.NewSemaphore(rt, stepMemory), turns: sched.NewSemaphore(rt, int64(largePages*max(2, scheduler.Cores()))),
		stretchBytes: stretchBytes, maxStretches: maxStretches, calls: map[uint64]*Call{},
	}
}

// Call is an admitted request for one page.
type Call struct {
	*Server
	envelope     envelope
	deadline     sched.Deadline
	hasTurn      bool
	abandoned    atomic.Bool
	held, shared atomic.Int64          // bytes of sums, and how many of them came from the Server's memory
	replies      []func([]byte, error) // guarded by the Server's mutex
	page         []byte                // likewise; set while a finished one is kept
}

// Admit takes a message without blocking. If it returns a Call, that must be served and finished. Otherwise the message
// has been answered, or repeats a call that is still running and will share its page.
func (s *Server) Admit(message []byte, reply func([]byte, error)) *Call {
	e, err := decodeEnvelope(message)
	if err != nil {
		reply(nil, err)
		return nil
	}
	s.mu.Lock()
	call, full := s.calls[e.id], len(s.calls) >= MaxPages
	switch {
	case e.abandons():
		s.mu.Unlock()
		if call != nil {
			call.abandoned.Store(true)
		}
		reply(nil, nil)
	case call != nil && call.page != nil:
		s.mu.Unlock()
		reply(call.page, nil)
	case call != nil:
		call.replies = append(call.replies, reply)
		s.mu.Unlock()
	case full:
		s.mu.Unlock()
		reply(nil, errFull)
	default:
		call = &Call{Server: s, envelope: e, deadline: sched.After(s.rt, e.within), replies: []func([]byte, error){reply}}
		s.calls[e.id] = call
		s.mu.Unlock()
		return call
	}
	return nil
}

// Finish answers the call, and frees its place.
func (c *Call) Finish(page []byte, err error) {
	c.dropHeld()
	if err == nil && c.envelope.within-c.deadline.Left() >= slowPage {
		c.mu.Lock()
		c.page = page
		c.mu.Unlock()
		c.rt.Go(func() {
			sched.Sleep(c.rt, keepFor)
			c.forget()
		})
	} else {
		c.forget()
	}
	for _, reply := range c.replies {
		reply(page, err)
	}
}

func (c *Call) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, c.envelope.id)
}

// takeTurn waits a moment for a large answer's turn, and reports whether it came. Few wait at once, so places stay free.
func (c *Call) takeTurn() bool {
	wait := turnWait
	if c.waiting.Add(1) > MaxPages/2 {
		wait = 0
	}
	defer c.waiting.Add(-1)
	c.hasTurn = c.turns.Acquire(1, wait)
	return c.hasTurn
}

func (c *Call) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.turns.Release(1)
	}
}

// hold notes that the page has that many more bytes of sums, and reports whether it may go on adding to them. Any task may call it.
func (c *Call) hold(bytes int) bool {
	if c.held.Add(int64(bytes)) <= ownStepMemory {
		return true
	}
	if !c.memory.Acquire(int64(bytes), 0) {
		return false
	}
	c.shared.Add(int64(bytes))
	return true
}

func (c *Call) dropHeld() {
	c.held.Store(0)
	if shared := c.shared.Swap(0); shared > 0 {
		c.memory.Release(shared)
	}
}

// stopped fails once no one waits for the page. Any task may call it.
func (c *Call) stopped() error {
	if c.abandoned.Load() || c.deadline.Left() <= 0 {
		return errAbandoned
	}
	return nil
}
