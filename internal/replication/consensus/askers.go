package consensus

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Callers that ask again and again who leads cost a group most just when it has no time. So a member holds a question until it
// has news, and the caller hears of an election's end at once, by one message.

// mostAskers bounds the questions that a replica holds. Each node has one at most.
const mostAskers = 4096

// askers are the questions that a replica holds. They have a lock of their own, so that no connection waits for the replica's.
type askers struct {
	mu   sync.Mutex
	held []asker // oldest first
}

type asker struct {
	*rpc.Request
	since time.Duration
	// doubted is the leader that the caller knows of already, or 0.
	doubted uint64
}

// serveLeader answers a caller that asks who leads a group.
func (h *Host) serveLeader(req *rpc.Request) {
	var r *Replica
	q, ok := groupcall.ReadQuestion(req.Body)
	if ok {
		r = h.Replica(q.Group)
	}
	switch {
	case r == nil:
		req.Reply(nil, &rpc.Error{Code: rpc.NotLeader})
	case q.Waits:
		r.placer.askers.hold(r, req, q.Doubted)
	default:
		now := r.glance.Load()
		if q.Seeks && !now.leading {
			r.placer.asked.Store(true)
		}
		req.Reply(nil, r.whoLeads(now))
	}
}

// serves reports whether the replica may confirm that it leads: it hears a majority, and has no log to replay.
func (p *posture) serves() bool { return p.leading && !p.isolated && !p.replaying }

// whoLeads returns nil if the replica serves, and otherwise names any other leader.
func (r *Replica) whoLeads(now *glance) error {
	if now.serves() {
		return nil
	}
	return r.redirectTo(now.leader)
}

// hold answers a question at once if the replica knows of another leader than the one at an address, and otherwise keeps it.
func (a *askers) hold(r *Replica, req *rpc.Request, doubted string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, q := r.glance.Load(), asker{Request: req, since: r.host.Runtime.Elapsed()}
	if now.leader != 0 && r.host.addressOf(r.Group, now.leader) == doubted {
		q.doubted = now.leader
	}
	switch {
	case q.tell(r, now):
	case len(a.held) == mostAskers:
		req.Reply(nil, r.whoLeads(now))
	default:
		a.held = append(a.held, q)
	}
}

// tell answers a question if there is news, and reports whether it did.
func (q *asker) tell(r *Replica, now *glance) bool {
	if now.leader != q.doubted {
		q.doubted = 0 // If that member leads again, it has won another election.
	}
	var leader string
	switch {
	case now.serves():
		leader = r.host.Endpoint.Addr()
	case !now.leading && now.leader != q.doubted:
		leader = r.host.addressOf(r.Group, now.leader)
	}
	if leader != "" {
		q.Reply([]byte(leader), nil)
	}
	return leader != ""
}

// review answers the questions for which there is news, and those that have waited for long enough.
func (a *askers) review(r *Replica) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.held) == 0 {
		return
	}
	now, tooOld := r.glance.Load(), r.host.Runtime.Elapsed()-groupcall.HoldFor
	for i := range a.held {
		switch q := &a.held[i]; {
		case q.tell(r, now):
			q.Request = nil
		case q.since <= tooOld:
			q.Reply(nil, &rpc.Error{Code: rpc.NotLeader})
			q.Request = nil
		}
	}
	a.held = slices.DeleteFunc(a.held, func(q asker) bool { return q.Request == nil })
}
