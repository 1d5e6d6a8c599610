package query

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// MaxPages is how many pages a store serves at once. Each takes a few MiB at most, whatever the data.
	MaxPages = 256
	// A page may hold ownStepMemory of sums. All pages share stepMemory for what they need beyond that.
	ownStepMemory, stepMemory = 512 << 10, 256 << 20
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
	// These start as the constants, and tests lower them.
	stretchBytes int64
	maxStretches int

	mu    sync.Mutex
	calls map[uint64]*Call
}

// NewServer returns a Server whose pages run in the scheduler's slices.
func NewServer(rt sched.Runtime, scheduler *sched.Scheduler) *Server {
	return &Server{
		rt: rt, scheduler: scheduler, memory: sched.NewSemaphore(rt, stepMemory),
		stretchBytes: stretchBytes, maxStretches: maxStretches, calls: map[uint64]*Call{},
	}
}

// Call is an admitted request for one page.
type Call struct {
	*Server
	envelope     envelope
	deadline     sched.Deadline
	abandoned    atomic.Bool
	held, shared atomic.Int64          // bytes of sums, and how many of them came from the Server's memory
	replies      []func([]byte, error) // guarded by the Server's mutex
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
	c.mu.Lock()
	delete(c.calls, c.envelope.id)
	c.mu.Unlock()
	for _, reply := range c.replies {
		reply(page, err)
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
