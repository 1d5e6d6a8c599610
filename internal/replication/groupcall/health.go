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
	// A leader is slow if its answers take over longWait on average, and waitRatio times as long as most leaders' do.
	longWait, waitRatio = 100 * time.Millisecond, 3
	// A leader is reported as slow only after leastLong long waits. Among many stores each gets few
	// calls, and one lost packet would decide its average.
	leastLong = 3
	// unanswered is the least wait that is recorded for a write with no answer.
	unanswered = time.Second
	// The ways to a store are no longer tried once no call has wanted it for detourFor.
	detourFor = 10 * time.Second
)

// A route is how this node's calls reach a store.
type route uint8

const (
	direct   route = iota
	scouting       // a call went unanswered, and the ways to the store are being tried
	lost           // the store answered by no way in the last round
	narrow         // it answers on the main connection only, as when a firewall admits no new connection, so reads take that connection too
	detoured       // the store answers another router and not this one, so that router makes the calls
)

// peer is all that this node knows of one store.
type peer struct {
	route   route
	tended  bool          // a task is scouting the routes to the store
	via     string        // the other router's address, which is set exactly while the route is detoured
	usedAt  time.Duration // when a call last wanted a route other than direct
	checkAt time.Duration // when its connections may next be checked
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
	total           time.Duration
	calls, answered int
}

// PeerHealth follows how each store answers this node, and by which route. It reads no clock and
// makes no call.
//
// Routers tell control which leaders are slow or silent, so that it can mend what lasts. A route stops being direct only through
// beginScouting. Its caller reports each round with scouted, and no one else makes the route direct again.
type PeerHealth struct {
	mu    sync.Mutex
	peers map[string]*peer // by address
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

// take returns the route of a call to the store, and the router that is to make the call, or "" if this node is.
func (h *PeerHealth) take(addr string, now time.Duration) (_ route, via string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	p.usedAt = now
	return p.route, p.via
}

// beginScouting notes an unanswered call, and reports whether its caller is the one to try the ways to the store.
func (h *PeerHealth) beginScouting(addr string, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	if p.tended {
		return false
	}
	p.route, p.tended, p.usedAt = scouting, true, now
	return true
}

// beginCheck reports whether a check of the connections to a store is due, and then puts the next one off.
func (h *PeerHealth) beginCheck(addr string, now, pause time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	due := !p.tended && now >= p.checkAt
	if due {
		p.checkAt = now + pause
	}
	return due
}

// ways lists the routes by which a store has answered in one round of scouting.
type ways struct {
	main    bool     // this node's own main connection
	noBulk  bool     // its bulk connection is cut, as far as can be told
	routers []string // best first
}

// scouted records the outcome of a round, and returns the route and the router that calls now go through, or "". If the
// store answered by no route, an existing detour is kept.
func (h *PeerHealth) scouted(addr string, by ways, now time.Duration) (_ route, via string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	switch {
	case now-p.usedAt > detourFor || by.main && !by.noBulk:
		p.route, p.via = direct, ""
	case by.main:
		p.route, p.via = narrow, ""
	case len(by.routers) > 0:
		p.route, p.via = detoured, by.routers[0]
	case p.route != detoured:
		p.route = lost
	}
	return p.route, p.via
}

// endsDoubt makes the route direct with no round of scouting, and reports true, if the store answers again or no call wants it.
func (h *PeerHealth) endsDoubt(addr string, answers bool, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peer(addr)
	ends := answers && p.isSought() || now-p.usedAt > detourFor
	if ends {
		p.route, p.via = direct, ""
	}
	return ends
}

// isSought reports whether no way to the store is known.
func (p *peer) isSought() bool { return p.route == scouting || p.route == lost }

// endScouting lets the next unanswered call begin again. The route must be direct.
func (h *PeerHealth) endScouting(addr string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.peer(addr).tended = false
}

// unheard reports whether the store has left a call unanswered, and has not been reached since by any way.
func (h *PeerHealth) unheard(addr string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.peers[addr]
	return p != nil && p.isSought()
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
	p.period.total, p.period.calls = p.period.total+waited, p.period.calls+1
}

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
		return !up[addr] && !p.tended && p.period.calls == 0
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
	slowFrom := max(longWait, waitRatio*means[(len(means)-1)/2])
	for _, addr := range called {
		p := h.peers[addr]
		// Most stores may be beyond a network cut. A silent one is still reported, as long as this
		// node reaches some store.
		cut := p.mute && means[0] < unanswered
		switch {
		case !cut && p.mean <= slowFrom:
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
