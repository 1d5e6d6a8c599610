package control

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/member"
)

// After a stop of all nodes, each asks for a confirmed view at once. A refusal would bring it back again and again, and each request would
// cost a round of Raft. So a new leader holds the requests until it may answer, and a crowd of them shares its rounds.

const (
	// assuranceHold is within the caller's timeout.
	assuranceHold = 2 * time.Second
	// More than crowdSize requests in a crowdTime are a crowd.
	crowdSize, crowdTime = 8, 100 * time.Millisecond
)

// crowd counts the requests since some time.
type crowd struct {
	mu       sync.Mutex
	since    time.Duration
	requests int
}

// join counts a request, and reports whether it is part of a crowd.
func (c *crowd) join(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.since > crowdTime {
		c.since, c.requests = now, 0
	}
	c.requests++
	return c.requests > crowdSize
}

func (s *Service) serveFreshView(_ string, req member.FreshRequest) (*member.Delivery, error) {
	l, err := s.leading()
	if err != nil {
		return nil, err
	}
	l.assured.Await(l.rt, assuranceHold, func() bool { return l.assurance() == assured || !l.leads() })
	if l.askers.join(l.rt.Elapsed()) {
		l.replica.ShareRounds()
	}
	m, err := l.replica.Read(commitTimeout)
	if err != nil {
		return nil, err
	}
	if err := l.mayIssue(); err != nil {
		return nil, err
	}
	view := m.(*machine).view.Load()
	l.bear(req.Borne)
	confirmed := member.Deliver(view, req.Position)
	confirmed.Present = l.present(view)
	return &confirmed, nil
}
