package member

import (
	"maps"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A pledge is true whoever passes it on. So the routers of a large cluster divide the stores among
// themselves: each asks its own share, and asks the other routers for the pledges of theirs. A
// router whose pledge from some store is about to run out asks that store itself.

const (
	// sharedFrom is the number of stores from which routers share out the asking.
	sharedFrom = 64
	// A router asks a store outside its share once that store's pledge covers fewer than this many
	// more pulses.
	lastPulses = 3
	// Of such stores that have left its last request unanswered, it asks silentAsked in a round. A router that is cut off reaches none.
	silentAsked = 32
)

// pledgeCache holds the pledges that a router has lately gathered, and its unanswered requests for more.
type pledgeCache struct {
	mu      sync.Mutex
	share   map[string]cluster.Pledge // the pledges of its own share of the stores, for the other routers
	arrived map[string]cluster.Pledge // not yet used to extend the view
	asking  map[string]bool           // the calls that are open
	silent  map[string]bool           // the stores whose last answer gave no pledge
	turn    int                       // the place among the stores from which silent ones are asked next; only the rounds use it
	changed sched.Watch
}

// sharers returns the routers that share out the stores, and this node's place among them. There are none
// unless sharing saves messages.
func (a *Agent) sharers(view *cluster.View, stores int) (addrs []string, self int) {
	for _, node := range view.Routers() {
		if !node.Down {
			addrs = append(addrs, node.Addr)
		}
	}
	self = slices.Index(addrs, a.Endpoint.Addr())
	if self < 0 || len(addrs) < 2 || stores < max(sharedFrom, 2*len(addrs)) {
		return nil, 0
	}
	return addrs, self
}

// gatherShared makes one round of asking, and returns the pledges that have come by the deadline. Those that
// come later count for the next round, so a silent node holds nothing up.
func (a *Agent) gatherShared(view *cluster.View, stores, routers []string, self int, deadline sched.Deadline) map[string]cluster.Pledge {
	h, wanted := &a.pledgeCache, a.wantedPledge()
	runsOut := wanted - int64(view.Settings.Reach()-lastPulses*view.Settings.Pulse())
	first, retries := h.turn, 0
	for step := range stores {
		i := (first + step) % len(stores)
		name, own, addr := stores[i], i%len(routers) == self, view.Node(stores[i]).Addr
		if !own && a.sureOf(name) >= runsOut {
			continue
		}
		// Even one that is down is asked, since without control no view says that it is back.
		if !own && h.isSilent(name) {
			if retries++; retries > silentAsked {
				continue
			}
			h.turn = i + 1
		}
		h.ask(a.Runtime, addr, own, func() map[string]cluster.Pledge {
			pledge := a.askPledge(addr, wanted, pledgeTimeout(view))
			h.noteSilence(name, pledge.Disk == 0)
			return map[string]cluster.Pledge{name: pledge}
		})
	}
	for _, addr := range slices.Delete(routers, self, self+1) {
		h.ask(a.Runtime, "share of "+addr, false, func() map[string]cluster.Pledge { return a.askShare(addr, view) })
	}
	h.changed.Await(a.Runtime, deadline.Left(), func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return len(h.asking) == 0
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	arrived := h.arrived
	h.arrived = map[string]cluster.Pledge{}
	return arrived
}

// sureOf returns the time below which a store can end no partition that this node does not know of.
func (a *Agent) sureOf(store string) int64 {
	return max(a.View().Clock.Horizon, a.HeldPledge(store).Below)
}

func (h *pledgeCache) isSilent(store string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.silent[store]
}

func (h *pledgeCache) noteSilence(store string, silent bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.silent == nil {
		h.silent = map[string]bool{}
	}
	h.silent[store] = silent
}

// ask makes a call in the background, unless the last one with the same key is still open.
func (h *pledgeCache) ask(rt sched.Runtime, key string, own bool, call func() map[string]cluster.Pledge) {
	h.mu.Lock()
	open := h.asking[key]
	h.asking[key] = true
	h.mu.Unlock()
	if open {
		return
	}
	rt.Go(func() {
		pledges := call()
		h.mu.Lock()
		addPledges(h.arrived, pledges)
		if own {
			addPledges(h.share, pledges)
		}
		delete(h.asking, key)
		h.mu.Unlock()
		h.changed.Changed()
	})
}

// askShare returns another router's share of the pledges, and catches up with it if they need a newer view.
func (a *Agent) askShare(addr string, view *cluster.View) map[string]cluster.Pledge {
	deadline := sched.After(a.Runtime, pledgeTimeout(view))
	pledges, _ := rpc.CallJSON[map[string]cluster.Pledge](a.Endpoint, addr, rpc.KindPledges, deadline.Left(), struct{}{})
	var newest uint64
	for _, pledge := range pledges {
		newest = max(newest, pledge.Revision)
	}
	a.catchUp(addr, newest, deadline)
	return pledges
}

func (h *pledgeCache) serveShare(string, struct{}) (map[string]cluster.Pledge, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.share), nil
}

// forget drops the share, since the stores may be divided differently next
// time.
func (h *pledgeCache) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	clear(h.share)
	clear(h.silent)
}
