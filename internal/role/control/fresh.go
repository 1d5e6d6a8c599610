package control

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/member"
)

// After a stop of all nodes, each asks for a confirmed view at once. A refusal would bring it back again and again, and each request would
// cost a round of Raft. So a new leader holds the requests until it may answer, and a crowd of them shares its rounds.

const (
	// assuranceHold is within the caller's timeout.
	assuranceHold = 2 * time.Second
	// More than crowdSize nodes that ask in a crowdTime are a crowd. A node asks for one round at a time, however many queries it has, so
	// its own requests could share none.
	crowdSize, crowdTime = 8, 100 * time.Millisecond
)

// crowd has the first nodes that have asked since some time.
type crowd struct {
	mu    sync.Mutex
	since time.Duration
	nodes []string
}

// join notes a node's request, and reports whether it is part of a crowd.
func (c *crowd) join(node string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.since > crowdTime {
		c.since, c.nodes = now, c.nodes[:0]
	}
	if len(c.nodes) <= crowdSize && !slices.Contains(c.nodes, node) {
		c.nodes = append(c.nodes, node)
	}
	return len(c.nodes) > crowdSize
}

func (s *Service) serveFreshView(from string, req member.FreshRequest) (*member.Delivery, error) {
	l, err := s.leading()
	if err != nil {
		return nil, err
	}
	l.assured.Await(l.rt, assuranceHold, func() bool { return l.assurance() == assured || !l.leads() })
	if l.askers.join(from, l.rt.Elapsed()) {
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
