package member

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A leader that only some routers miss keeps its lead until control has heard of that, which takes longer than a call may wait, and control hears nothing of reads.
// Meanwhile such a router has another make its attempts. It takes that detour only to a store that answers the other and not itself,
// so one that is dead or merely slow gets no more calls than before.

const (
	// scoutTime is how long a store gets to answer by each way. It ends just before a call comes back to a silent store.
	scoutTime = shunFor - 20*time.Millisecond
	// scouts is how many other routers are asked at a time.
	scouts = 3
	// A detour is forgotten once no call has taken it for detourFor.
	detourFor = 10 * time.Second
	// maxPassingBytes bounds the writes that a router holds for others, and maxPassingPages the pages, of a megabyte at most.
	maxPassingBytes, maxPassingPages = 64 << 20, 64

	detourVersion = 1
	detourHead    = 11
)

// detours has an entry for each store, by address, whose ways are being tried.
type detours struct {
	mu    sync.Mutex
	ways  map[string]*detour
	turn  int // the place among the other routers of the next to ask
	spare *sched.Semaphore
	pages *sched.Semaphore
}

type detour struct {
	via    string // a router's address, or ""
	usedAt time.Duration
}

func (a *Agent) startDetours() {
	a.detours.ways, a.detours.spare = map[string]*detour{}, sched.NewSemaphore(a.Runtime, maxPassingBytes)
	a.detours.pages = sched.NewSemaphore(a.Runtime, maxPassingPages)
	a.Endpoint.HandleBlocking(rpc.KindDetour, func(req *rpc.Request) ([]byte, error) {
		return a.serveDetour(req.Body, rpc.KindWrite, a.detours.spare, int64(len(req.Body)))
	})
	a.Endpoint.HandleBlocking(rpc.KindReadDetour, func(req *rpc.Request) ([]byte, error) {
		return a.serveDetour(req.Body, rpc.KindQuery, a.detours.pages, 1)
	})
	a.Endpoint.HandleBlocking(rpc.KindPledgeDetour, func(req *rpc.Request) ([]byte, error) {
		return a.serveDetour(req.Body, rpc.KindPledge, a.detours.spare, int64(len(req.Body)))
	})
}

// detourOf returns the kind in which another router passes on a call, if one does.
func detourOf(kind rpc.Kind) (_ rpc.Kind, ok bool) {
	if kind == rpc.KindQuery {
		return rpc.KindReadDetour, true
	}
	return rpc.KindDetour, kind == rpc.KindWrite
}

// callStore makes one attempt at a call to a group, and notes how the store's own link served it.
func (a *Agent) callStore(addr string, kind rpc.Kind, timeout time.Duration, more func() time.Duration, request [][]byte) ([]byte, error) {
	sent := a.Runtime.Elapsed()
	passed, passable := detourOf(kind)
	if passable {
		if via := a.detours.take(addr, sent); via != "" {
			a.waits.note(addr, kind, 0, errBypassed)
			return a.callVia(via, addr, passed, timeout, request...)
		}
	}
	reply, err := a.Endpoint.CallLonger(addr, kind, timeout, more, request...)
	a.waits.note(addr, kind, a.Runtime.Elapsed()-sent, err)
	if passable && rpc.CodeOf(err) == rpc.Unavailable {
		a.seekDetour(addr)
	}
	return reply, err
}

// askPledgeAnyWay is askPledge for a read, which needs no higher pledge than the store has.
func (a *Agent) askPledgeAnyWay(addr string, wanted int64, timeout time.Duration) (pledge cluster.Pledge) {
	if via := a.detours.take(addr, a.Runtime.Elapsed()); via != "" {
		if answer, err := a.callVia(via, addr, rpc.KindPledgeDetour, timeout, []byte("0")); err != nil || json.Unmarshal(answer, &pledge) != nil {
			return cluster.Pledge{}
		}
	} else if pledge = a.askPledge(addr, wanted, timeout); pledge.Disk == 0 {
		a.seekDetour(addr)
	}
	return pledge
}

var errBypassed = rpc.Errorf(rpc.Unavailable, "the store does not answer this router")

func (d *detours) take(addr string, now time.Duration) (via string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	way := d.ways[addr]
	if way == nil {
		return ""
	}
	way.usedAt = now
	return way.via
}

// seekDetour keeps trying the ways to a store in the background, for as long as calls need another than its own.
func (a *Agent) seekDetour(addr string) {
	d := &a.detours
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ways[addr] != nil {
		return
	}
	way := &detour{usedAt: a.Runtime.Elapsed()}
	d.ways[addr] = way
	a.Runtime.Go(func() {
		for a.scout(addr, way) {
		}
	})
}

// ping returns a call that any store refuses at once, since it does not lead control as a data group.
func ping() []byte {
	call := make([]byte, groupCallHead)
	call[0] = groupCallVersion
	return call
}

// scout tries the ways to a store once, and reports whether the detour goes on.
func (a *Agent) scout(addr string, way *detour) bool {
	d, round := &a.detours, sched.After(a.Runtime, scoutTime)
	routers := append([]string{""}, d.nextScouts(a.View(), a.Endpoint.Addr(), way)...)
	reached := make([]bool, len(routers))
	_ = sched.Parallel(a.Runtime, len(routers), len(routers), func(i int) (err error) {
		if i == 0 {
			_, err = a.Endpoint.Call(addr, rpc.KindProbe, round.Left(), ping())
		} else {
			_, err = a.callVia(routers[i], addr, rpc.KindDetour, round.Left(), ping())
		}
		reached[i] = rpc.CodeOf(err) == rpc.NotLeader
		return nil
	})
	d.mu.Lock()
	if i := slices.Index(reached, true); i >= 0 {
		way.via = routers[i]
	}
	if a.Runtime.Elapsed()-way.usedAt > detourFor {
		way.via = ""
	}
	over := way.via == ""
	d.mu.Unlock()
	// The entry stays for the round, so that calls which fail at once start no more scouts than those that wait.
	sched.Sleep(a.Runtime, round.Left())
	if over {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.ways, addr)
	}
	return !over
}

// nextScouts returns the router that a detour goes through, if any, and then others in their turn.
func (d *detours) nextScouts(view *cluster.View, self string, way *detour) (addrs []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if way.via != "" {
		addrs = append(addrs, way.via)
	}
	routers := view.Routers()
	own := max(0, slices.IndexFunc(routers, func(n *cluster.Node) bool { return n.Addr == self }))
	for left := len(routers); left > 0 && len(addrs) < scouts; left-- {
		d.turn++
		if n := routers[(own+d.turn)%len(routers)]; !n.Down && n.Addr != self && n.Addr != way.via {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// callVia has another router make one attempt at a call.
func (a *Agent) callVia(router, store string, kind rpc.Kind, timeout time.Duration, request ...[]byte) ([]byte, error) {
	head := binary.LittleEndian.AppendUint64([]byte{detourVersion}, uint64(max(timeout, 0)))
	head = append(binary.LittleEndian.AppendUint16(head, uint16(len(store))), store...)
	return a.Endpoint.Call(router, kind, timeout, append([][]byte{head}, request...)...)
}

// serveDetour takes no detour itself, so no call goes round in a circle. The call holds a share of room meanwhile.
func (a *Agent) serveDetour(body []byte, kind rpc.Kind, room *sched.Semaphore, share int64) ([]byte, error) {
	const longest = 10 * time.Second
	if len(body) < detourHead || body[0] != detourVersion {
		return nil, rpc.Errorf(rpc.Unavailable, "the other router runs another version")
	}
	timeout := time.Duration(min(binary.LittleEndian.Uint64(body[1:]), uint64(longest)))
	end := min(detourHead+int(binary.LittleEndian.Uint16(body[9:])), len(body))
	store := string(body[detourHead:end])
	if !slices.ContainsFunc(a.View().Nodes, func(n cluster.Node) bool { return n.Addr == store && n.Has(cluster.Store) }) {
		return nil, rpc.Errorf(rpc.Unavailable, "the other router knows no store at that address")
	}
	if !room.Acquire(share, 0) {
		return nil, rpc.Errorf(rpc.Overloaded, "the other router holds as many calls as it may")
	}
	defer room.Release(share)
	return a.Endpoint.Call(store, kind, timeout, body[end:])
}
