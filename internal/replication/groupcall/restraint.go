package groupcall

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// When a group falls quiet, all routers look for its leader at once. On small machines their messages alone could keep it quiet.
// So each router takes only its share of what a store can bear.

const (
	// searchRate is how many messages of each kind a store gets in a second, from all routers together.
	searchRate = 150
	// A router may send searchBurst at once, or its share of two seconds if that is more. That lasts for one election.
	searchBurst = 8
	// No client waits for a probe of health, so a router may send only its share of probeBurst at once.
	probeBurst = time.Second
	// With more than manyRouters, questions are twice as far apart, so that a burst lasts as long.
	manyRouters = 16
)

// A probeKind is a kind of message that only looks for a leader.
type probeKind uint8

const (
	question     probeKind = iota
	blindAttempt           // a call to a group in which no member is known to lead
	blindProbe
	probeKinds
)

// restraint limits the rate at which this router sends each kind of probe to each store. It reads no clock.
type restraint struct {
	mu       sync.Mutex
	revision uint64
	routers  int
	turns    map[string]*[probeKinds]sched.Pacer // by address
}

// routersIn returns how many routers are up, and at least 1.
func (r *restraint) routersIn(view *cluster.View) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.revision != view.Revision {
		r.revision, r.routers = view.Revision, len(slices.DeleteFunc(view.Routers(), func(n *cluster.Node) bool { return n.Down }))
	}
	return max(r.routers, 1)
}

// spacing returns the time from one message to the next that keeps to this router's share.
func (r *restraint) spacing(view *cluster.View) time.Duration {
	return time.Duration(r.routersIn(view)) * time.Second / searchRate
}

// allows reports whether a message may go to a store now, and then counts it.
func (r *restraint) allows(view *cluster.View, addr string, kind probeKind, now time.Duration) bool {
	spacing := r.spacing(view)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turns == nil {
		r.turns = map[string]*[probeKinds]sched.Pacer{}
	}
	if r.turns[addr] == nil {
		r.turns[addr] = new([probeKinds]sched.Pacer)
	}
	burst := max(searchBurst*spacing, 2*time.Second)
	if kind == blindProbe {
		burst = probeBurst
	}
	_, booked := r.turns[addr][kind].Book(now, spacing, burst)
	return booked
}

// awaitTurn returns nil once an attempt may go to the member at addr. If the group's last refusal is newer than its
// last confirmed leader, attempts are rationed. Those that wait get NotLeader when another leader is found or the
// deadline passes.
func (c *Caller) awaitTurn(group timeline.GroupID, addr string, kind probeKind, deadline sched.Deadline) error {
	for began := c.rt.Elapsed(); ; sched.Sleep(c.rt, min(reviewPause, deadline.Left())) {
		switch known := c.groups.get(group); {
		case known.ledByAnother(addr, began):
			return &rpc.Error{Code: rpc.NotLeader, Detail: known.confirmed}
		case deadline.Left() <= 0:
			return &rpc.Error{Code: rpc.NotLeader}
		case known.refusedAt <= known.confirmedAt || c.restraint.allows(c.view.View(), addr, kind, c.rt.Elapsed()):
			return nil
		case kind == blindProbe: // no client waits for it, so it asks nothing that could move a lead
			continue
		}
		for _, member := range c.candidates(group) {
			c.ask(group, member, addr)
		}
	}
}
