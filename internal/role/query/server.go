package query

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// MaxPages is how many pages a store serves at once. Each takes a few MiB at most, whatever the data.
const MaxPages = 256

var (
	errFull      = rpc.Errorf(rpc.Overloaded, "the store has too many reads in progress")
	errAbandoned = rpc.Errorf(rpc.Failed, "the query has ended")
)

// Server admits the calls for pages on a store, and stops those that their routers no longer want. It keeps nothing
// between pages, so any replica can serve the next.
type Server struct {
	rt        sched.Runtime
	scheduler *sched.Scheduler

	mu    sync.Mutex
	calls map[uint64]*Call
}

// NewServer returns a Server whose pages run in the scheduler's slices.
func NewServer(rt sched.Runtime, scheduler *sched.Scheduler) *Server {
	return &Server{rt: rt, scheduler: scheduler, calls: map[uint64]*Call{}}
}

// Call is an admitted request for one page.
type Call struct {
	*Server
	envelope  envelope
	deadline  sched.Deadline
	abandoned atomic.Bool
	replies   []func([]byte, error) // guarded by the Server's mutex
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
	c.mu.Lock()
	delete(c.calls, c.envelope.id)
	c.mu.Unlock()
	for _, reply := range c.replies {
		reply(page, err)
	}
}

// stopped fails once no one waits for the page. Any task may call it.
func (c *Call) stopped() error {
	if c.abandoned.Load() || c.deadline.Left() <= 0 {
		return errAbandoned
	}
	return nil
}
