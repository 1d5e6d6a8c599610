package groupcall

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// The ways to a store are no longer tried once no call has wanted it for detourFor.
const detourFor = 10 * time.Second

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
	route     route
	tended    bool          // a task is scouting the routes to the store
	via       string        // the other router's address, which is set exactly while the route is detoured
	usedAt    time.Duration // when a call last wanted a route other than direct
	checkedAt time.Duration // when its connections were last checked
	answering
}

// answering is whether a store has answered over its own link.
type answering struct {
	// These count its calls since the last report. A probe that is answered does not count, since it does none of a write's work.
	answered, unanswered int
	known                bool // it has been called
	reached              bool // it answered in the last period in which it was called, or has since
	mute                 bool // it has left a probe unanswered, and answered nothing since
}

// PeerHealth follows how each store answers this node, and by which route. It reads no clock and
// makes no call.
//
// Routers tell control which leaders are silent, so that it can mend what lasts. A route stops being direct only through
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
	due := !p.tended && (p.checkedAt == 0 || now-p.checkedAt >= pause)
	if due {
		p.checkedAt = now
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

// note records one attempt at a call.
func (h *PeerHealth) note(addr string, kind rpc.Kind, err error) {
	if kind != rpc.KindWrite && kind != rpc.KindProbe {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	p, silent := h.peer(addr), rpc.CodeOf(err) == rpc.Unavailable
	p.mute = silent && (p.mute || kind == rpc.KindProbe)
	switch {
	case silent:
		p.unanswered++
	case err == nil && kind == rpc.KindWrite:
		p.answered++
		fallthrough
	case err == nil:
		p.known, p.reached = true, true
	}
}

// keepOnly forgets the addresses where no node is up, which would otherwise pass for what is usual.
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
			p.answering = answering{answered: p.answered, unanswered: p.unanswered}
		}
		return !up[addr] && !p.tended && p.answered+p.unanswered == 0
	})
}

// takeSilent returns the addresses of the stores that have answered no call since the last report, in order.
func (h *PeerHealth) takeSilent() (silent []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	known, reached := 0, 0
	for addr, p := range h.peers {
		if p.unanswered > 0 && p.answered == 0 {
			p.known, p.reached, silent = true, false, append(silent, addr)
		}
		if p.answered, p.unanswered = 0, 0; p.known {
			known++
		}
		if p.reached {
			reached++
		}
	}
	// Where most stores leave writes unanswered, the fault is this node's or an overload. They may also be beyond a network cut, which
	// a probe shows, as long as this node reaches some store.
	standsOut := 2*reached >= known
	silent = slices.DeleteFunc(silent, func(addr string) bool { return reached == 0 || !standsOut && !h.peers[addr].mute })
	slices.Sort(silent)
	return silent
}
