// Package relay carries many routers' writes to many stores in few messages.
//
// On a small machine a message costs as much as a hundred points. If each of 60 routers calls each leader in each beat, the leaders
// spend most of their time on messages. So the routers form teams, and each member is the team's relay for some of the stores. A router
// sends each relay one frame with its calls for those stores, and the relay sends each leader one frame with the whole team's calls.
// The answers come back the same way.
//
// A relay looks into no call, and holds nothing that the caller does not. Credit, refusals and the search for a leader all stay with
// the caller, so a slow group holds up no other. If a relay fails, the caller sends again by another way. See journal/relays.md.
package relay

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// smallCall is the size below which a call costs more as a message than its bytes cost on a second way.
	smallCall = 24 << 10

	// What is due at once waits linger for whatever comes with it.
	linger = time.Millisecond
	// passPhase is when in the beat a relay passes its team's calls on. Routers send at 0, and leaders propose at 15 ms.
	passPhase = 8 * time.Millisecond
	// A relay holds a caller's answers until it has them all, but for answerHold at most.
	answerHold = 12 * time.Millisecond
	// A relay that has been held up for staleAfter passes nothing on, since its callers have long taken another way.
	staleAfter = time.Second
	// A team is busy for busyFor after a mate's last call.
	busyFor = time.Second
)

// ErrLost ends a call whose way has failed. The store may have got the call, and is not to blame.
var ErrLost = rpc.Errorf(rpc.Unavailable, "the call was lost on its way through another router")

// Relays is one node's part in relaying: as a caller, as a relay, and as a store.
type Relays struct {
	rt       sched.Runtime
	endpoint *rpc.Endpoint
	view     func() *cluster.View
	self     string

	mu      sync.Mutex
	roster  roster
	links   map[string]*link
	busy    []*link // those that have anything to send, or to watch
	tending bool    // a task looks after the busy links
	wake    sched.Signal
	wakeAt  time.Duration
	// lost are this node's own calls that have failed, and are ended once the lock is free.
	lost []awaited

	passed, busyUntil atomic.Int64
	robbed            atomic.Bool
}

// New returns a node's Relays, which serve the other nodes from then on.
func New(rt sched.Runtime, endpoint *rpc.Endpoint, view func() *cluster.View) *Relays {
	r := &Relays{rt: rt, endpoint: endpoint, view: view, self: endpoint.Addr(), links: map[string]*link{}, wake: rt.NewSignal()}
	endpoint.Handle(rpc.KindRelayed, r.receive)
	endpoint.OnBroken(r.broken)
	return r
}

// HasTeam reports whether this router's writes on the beat go through relays.
func (r *Relays) HasTeam() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roster.update(r.view(), r.self)
	return len(r.roster.team) > 0
}

// TeamIsBusy reports whether other routers have lately sent calls through this one, or past it. The leaders then have many callers.
func (r *Relays) TeamIsBusy() bool { return int64(r.rt.Elapsed()) < r.busyUntil.Load() }

// noteBusy notes that a mate is sending until some time. It needs the lock.
func (r *Relays) noteBusy(until time.Duration) {
	r.busyUntil.Store(max(r.busyUntil.Load(), int64(until+busyFor)))
}

// Passed counts the calls that this router has passed on for others.
func (r *Relays) Passed() int64 { return r.passed.Load() }

// SetRobbed says whether this node's host takes much of its time. It then relays for nobody, since its whole team would wait for it.
func (r *Relays) SetRobbed(robbed bool) { r.robbed.Store(robbed) }

// Choose returns the relay for a write of some size to a store, which may be this node. It returns "" if the write is to go by itself.
func (r *Relays) Choose(store string, size int, group ...int) (via string) {
	if size >= smallCall || store == r.self || !r.endpoint.Beat().IsStriking() {
		return ""
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roster.update(r.view(), r.self)
	now := r.rt.Elapsed()
	for mate := range r.roster.relaysOf(store, group...) {
		switch l := r.link(mate); {
		case r.isExcused(mate, now):
		case mate == r.self && r.usable(r.link(store), now):
			return mate
		case mate != r.self && r.usable(l, now) && now >= l.blockedUntil[store]:
			return mate
		}
	}
	return ""
}

// isExcused reports whether a member is to relay nothing because it is robbed. At most half of a team are, or the rest would have too much.
func (r *Relays) isExcused(member string, now time.Duration) bool {
	if !r.isRobbed(member) {
		return false
	}
	if member != r.self {
		r.greet(r.link(member), now) // It may send no frame otherwise, and so never say that it is well again.
	}
	before := 0
	for _, mate := range r.roster.team[:slices.Index(r.roster.team, member)] {
		if r.isRobbed(mate) {
			before++
		}
	}
	return before < len(r.roster.team)/2
}

func (r *Relays) isRobbed(member string) bool {
	if member == r.self {
		return r.robbed.Load()
	}
	return r.link(member).robbed
}

// Call makes a write through a relay, as rpc.Endpoint.CallWhile does without one.
func (r *Relays) Call(via, store string, timeout time.Duration, review rpc.Review, body ...[]byte) ([]byte, error) {
	first, leg := via, toRelay
	if via == r.self {
		first, leg = store, toStore
	}
	call := awaited{caller: r.self, store: store}
	defer r.change(func(time.Duration) { r.link(first).take(call) })
	return r.endpoint.CallCarried(store, rpc.KindWrite, timeout, review, func(id uint64) {
		call.id = id
		r.change(func(now time.Duration) { r.ask(r.link(first), leg, call, body, now) })
	})
}

// ask queues a call for the next node on its way.
func (r *Relays) ask(l *link, leg leg, call awaited, body [][]byte, now time.Duration) {
	other, due := call.store, now+linger
	if leg == toStore {
		other = call.caller
		passPhase := cmp.Or(time.Duration(rival.Knob("pass"))*time.Millisecond, passPhase)
		if until := r.endpoint.Beat().Until(passPhase); until <= passPhase {
			due = max(due, now+until)
		}
	}
	l.await(call, now)
	r.queue(l, item{leg: leg, id: call.id, other: other, body: body}, due)
}

// receive takes a frame from any node. It runs on the connection's reader.
func (r *Relays) receive(frame *rpc.Request) {
	flags, items, err := readFrame(frame.Body)
	if err != nil {
		return
	}
	isStale := frame.Age() > staleAfter
	var own []item // which this node has to answer, or has waited for
	r.change(func(now time.Duration) {
		r.roster.update(r.view(), r.self)
		l := r.link(frame.From)
		l.hear(now)
		l.robbed = flags&isRobbed != 0
		if flags&wantsReceipt != 0 {
			r.schedule(l, now)
			// A router that its mates leave out gets no calls. If it took them for idle, it would leave the beat and call every leader itself.
			r.noteBusy(now + greetingPause)
		}
		for _, it := range items {
			if frame.Sender().Has(senders[it.leg]) && r.route(l, it, isStale, now) {
				own = append(own, it)
			}
		}
	})
	for _, it := range own {
		switch it.leg {
		case toStore:
			r.serve(frame, it)
		case fromStore:
			r.endpoint.EndCarried(it.id, frame.From, it.body[0], it.err())
		default:
			r.endpoint.EndCarried(it.id, it.other, it.body[0], it.err())
		}
	}
}

// route passes an item on, and reports whether it is for this node instead.
func (r *Relays) route(from *link, it item, isStale bool, now time.Duration) (own bool) {
	switch it.leg {
	case toRelay:
		call := awaited{id: it.id, caller: from.addr, store: it.other}
		from.owe(now)
		r.watch(from, now+receiptAfter)
		mayPass := !isStale && r.roster.isRouter(r.self) && r.roster.isStore(call.store)
		if mayPass && r.usable(r.link(call.store), now) {
			r.passed.Add(1)
			r.noteBusy(now)
			r.ask(r.link(call.store), toStore, call, it.body, now)
		} else {
			r.bounce(call, now)
		}
	case toStore:
		from.owe(now)
		r.watch(from, now+receiptAfter)
		return true
	case fromStore:
		call := awaited{id: it.id, caller: it.other, store: from.addr}
		if own = from.take(call); own && call.caller != r.self {
			r.passAnswer(call, it, now)
			return false
		}
	case fromRelay:
		if own = from.take(awaited{id: it.id, caller: r.self, store: it.other}); own && it.code == bounced {
			from.block(it.other, now)
		}
	}
	return own
}

// passAnswer queues a store's answer for its caller.
func (r *Relays) passAnswer(call awaited, answer item, now time.Duration) {
	l, due := r.link(call.caller), now+cmp.Or(time.Duration(rival.Knob("ahold"))*time.Millisecond, answerHold)
	if l.settle(); l.owed == 0 {
		due = now
	}
	answer.leg, answer.other = fromRelay, call.store
	r.queue(l, answer, due)
}

// bounce tells a call's caller that it will get no answer by this way.
func (r *Relays) bounce(call awaited, now time.Duration) {
	if call.caller == r.self {
		r.lost = append(r.lost, call)
	} else {
		r.passAnswer(call, item{id: call.id, code: bounced}, now)
	}
}

// serve hands a call to this node's store.
func (r *Relays) serve(frame *rpc.Request, call item) {
	r.mu.Lock()
	caller := frame.From // A store may call a write's sender, so it takes no relay's word for an unknown one.
	if r.roster.isRouter(call.other) {
		caller = call.other
	}
	r.mu.Unlock()
	frame.Unpack(caller, rpc.KindWrite, call.body[0], func(code rpc.Code, body []byte) {
		r.change(func(now time.Duration) {
			l := r.link(frame.From)
			l.settle()
			r.queue(l, item{leg: fromStore, id: call.id, other: call.other, code: code, body: [][]byte{body}}, now+linger)
		})
	})
}

// broken gives up the calls that have gone over a connection which has ended.
func (r *Relays) broken(peer string) {
	r.change(func(now time.Duration) {
		if l := r.links[peer]; l != nil && len(l.awaited) > 0 {
			r.giveUp(l, now)
		}
	})
}

// change runs an edit under the lock, and then ends the calls that it has lost.
func (r *Relays) change(edit func(now time.Duration)) {
	r.mu.Lock()
	edit(r.rt.Elapsed())
	lost := r.lost
	r.lost = nil
	r.mu.Unlock()
	for _, call := range lost {
		r.endpoint.EndCarried(call.id, call.store, nil, ErrLost)
	}
}
