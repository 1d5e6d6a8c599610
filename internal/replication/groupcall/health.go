package groupcall

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// An answer is late if it takes over longWait, and waitRatio times as long as most leaders' do. A leader is slow if its
	// answers are late on average, or a quarter of them are, as when it is stopped for a part of each second.
	longWait, waitRatio = 100 * time.Millisecond, 3
	// A leader is reported as slow only after leastLong long waits. Among many stores each gets few
	// calls, and one lost packet would decide its average.
	leastLong = 3
	// unanswered is the least that a write with no answer counts for.
	unanswered = time.Second
	// A detour is forgotten once no call has taken it for detourFor.
	detourFor = 10 * time.Second
)

// A route is how this node's calls reach a store.
type route uint8

const (
	direct   route = iota
	scouting       // a call went unanswered, and the ways to the store are being tried
	detoured       // the store answers another router and not this one, so that router makes the calls
)

// peer is all that this node knows of one store.
type peer struct {
	route  route
	via    string        // the other router's address, which is set exactly while the route is detoured
	usedAt time.Duration // when a call last wanted a route other than direct
	timing
}

// timing is how a store has answered over its own link.
type timing struct {
	period waitSum       // since the last report
	mean   time.Duration // of its last period with a write
	timed  bool          // it has a mean
	mute   bool          // it has left a probe unanswered, and answered nothing since
	long   int           // its waits over longWait, since its last period that was not slow
}

type waitSum struct {
	total                 time.Duration
	calls, answered, late int
}

// PeerHealth follows how each store answers this node, and by which route. It reads no clock and
// makes no call.
//
// A store cannot see how long a write waited before it was read, so the routers tell control which
// leaders are slow. A route stops being direct only through beginScouting. Its caller reports each
// round with scouted, and no one else makes the route direct again.
type PeerHealth struct {
	mu    sync.Mutex
	peers map[string]*peer // by address
	usual time.Duration    // the median of the means, at the last report
}

func (h *PeerHealth) peer(addr string) *peer {
	p := h.peers[addr]
	if p == nil {
		if p = new(peer); h.peers == nil {
			h.peers = map[string]*peer{}
		}
		h.peers[addr] = p
	}
	return p
}

// detour returns the router that is to make a call to the store, or "" if this node is.
func (h *PeerHealth) detour(addr string, now time.Duration) (via string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	p.usedAt = now
	return p.via
}

// beginScouting notes an unanswered call, and reports whether its caller is the one to try the ways to the store.
func (h *PeerHealth) beginScouting(addr string, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	if p.route != direct {
		return false
	}
	p.route, p.usedAt = scouting, now
	return true
}

// scouted takes the ways by which the store answered in one round, best first, with "" for this node's own link. If there
// are none, the route stays as it is. It returns the router that calls now go through, or "".
func (h *PeerHealth) scouted(addr string, ways []string, now time.Duration) (via string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	if len(ways) > 0 {
		p.via = ways[0]
	}
	if now-p.usedAt > detourFor {
		p.via = ""
	}
	if p.route = detoured; p.via == "" {
		p.route = scouting
	}
	return p.via
}

// endScouting lets the next unanswered call begin again.
func (h *PeerHealth) endScouting(addr string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	p.route, p.via = direct, ""
}

// note records one attempt at a call. A probe counts only if it gets no answer, since it does none
// of a write's work.
func (h *PeerHealth) note(addr string, kind rpc.Kind, waited time.Duration, err error) {
	if kind != rpc.KindWrite && kind != rpc.KindProbe {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	p, silent := h.peer(addr), rpc.CodeOf(err) == rpc.Unavailable
	p.mute = silent && (p.mute || kind == rpc.KindProbe)
	switch {
	case silent:
		waited = max(waited, unanswered)
	case err != nil:
		return
	case kind == rpc.KindProbe:
		// With no traffic, probes give the only times to compare a silent store with.
		if !p.timed || p.mean >= unanswered {
			p.mean, p.timed = waited, true
		}
		return
	default:
		p.period.answered++
	}
	if waited > longWait {
		p.long++
	}
	if waited > h.lateFrom() {
		p.period.late++
	}
	p.period.total, p.period.calls = p.period.total+waited, p.period.calls+1
}

func (h *PeerHealth) lateFrom() time.Duration { return max(longWait, waitRatio*h.usual) }

// keepOnly forgets the waits at addresses where no node is up, which would otherwise pass for what is usual.
func (h *PeerHealth) keepOnly(view *cluster.View) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.peers) == 0 {
		return
	}
	up := make(map[string]bool, len(view.Nodes))
	for _, n := range view.Nodes {
		up[n.Addr] = up[n.Addr] || !n.Down
	}
	maps.DeleteFunc(h.peers, func(addr string, p *peer) bool {
		if !up[addr] {
			p.timing = timing{period: p.period}
		}
		return !up[addr] && p.route == direct && p.period.calls == 0
	})
}

// takeSlow returns the addresses of the stores that have been slow since the last call, in order, and those of them that gave no answer.
func (h *PeerHealth) takeSlow() (slow, silent []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var called []string
	var means []time.Duration
	for addr, p := range h.peers {
		if p.period.calls > 0 {
			p.mean, p.timed, called = p.period.total/time.Duration(p.period.calls), true, append(called, addr)
		}
		if p.timed {
			means = append(means, p.mean)
		}
	}
	if len(called) == 0 {
		return nil, nil
	}
	slices.Sort(called)
	slices.Sort(means)
	before := h.lateFrom()
	h.usual = means[(len(means)-1)/2]
	for _, addr := range called {
		p := h.peers[addr]
		// Most stores may be beyond a network cut. A silent one is still reported, as long as this
		// node reaches some store.
		cut := p.mute && means[0] < unanswered
		// If all have slowed down, the late answers were counted against too low a bound.
		often := 4*p.period.late >= p.period.calls && h.lateFrom() < 2*before
		switch {
		case !cut && !often && p.mean <= h.lateFrom():
			p.long = 0
		case p.period.answered == 0:
			slow, silent = append(slow, addr), append(silent, addr)
		case p.long >= leastLong:
			slow = append(slow, addr)
		}
		p.period = waitSum{}
	}
	return slow, silent
}
