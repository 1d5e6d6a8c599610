package relay

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A late answer does not show whether a store is slow or the way to it has failed, and a call that is sent again to a slow store only
// adds to its work. So a node that owes answers sends a frame now and then, even an empty one. Only a way that has fallen silent is given up.

const (
	// receiptAfter is the longest time between two frames to a peer that waits for answers.
	receiptAfter = 80 * time.Millisecond
	// A relay may be silent for relayPatience, and a store for storePatience, by when its group has chosen another leader.
	relayPatience, storePatience = 200 * time.Millisecond, 700 * time.Millisecond
	// Silence must last for secondLook more, in which a node that was itself held up reads its connections.
	secondLook = 20 * time.Millisecond
	// A peer that has been given up is left out until it is heard, and is asked for a receipt once in greetingPause. A relay stays out for
	// leftOutFor at least, since it may stall again. A store does not: all routers would call it themselves, just when it is short of time.
	leftOutFor, greetingPause = 5 * time.Second, time.Second
	// forgetAfter outlasts any write's call.
	forgetAfter = 5 * time.Second
)

// awaited names a call that has gone over a link, and has no answer yet.
type awaited struct {
	id            uint64
	caller, store string
}

// A link is what a node knows of one peer. The lock of its Relays guards it.
type link struct {
	addr   string
	isBusy bool

	outbox []byte // the next frame's items
	due    time.Duration
	greets bool // the next frame asks for a receipt
	sentAt time.Duration

	// awaited are the calls that the peer is to answer, oldest first, and askedAt is when each was queued.
	awaited []awaited
	askedAt []time.Duration
	heardAt time.Duration
	// verdictAt is the end of a second look, or 0.
	verdictAt time.Duration

	// owed counts the peer's calls that this node is to answer, and owedAt is when the last came.
	owed   int
	owedAt time.Duration

	silent, robbed       bool
	outUntil, greetingAt time.Duration
	// blockedUntil has the stores that the peer, as a relay, could not reach.
	blockedUntil map[string]time.Duration
}

func (r *Relays) link(addr string) *link {
	l := r.links[addr]
	if l == nil {
		l = &link{addr: addr, due: sched.Forever, blockedUntil: map[string]time.Duration{}}
		r.links[addr] = l
	}
	return l
}

func (l *link) await(call awaited, now time.Duration) {
	if len(l.awaited) == 0 {
		l.verdictAt = 0
	}
	l.awaited, l.askedAt = append(l.awaited, call), append(l.askedAt, now)
}

// take stops waiting for a call, and reports whether it was awaited.
func (l *link) take(call awaited) bool {
	i := slices.Index(l.awaited, call)
	if i >= 0 {
		l.awaited, l.askedAt = slices.Delete(l.awaited, i, i+1), slices.Delete(l.askedAt, i, i+1)
	}
	return i >= 0
}

func (l *link) owe(now time.Duration) {
	if l.owed == 0 {
		l.sentAt = now // The peer's patience begins only now.
	}
	l.owed, l.owedAt = l.owed+1, now
}

func (l *link) settle() { l.owed = max(0, l.owed-1) }

func (l *link) hear(now time.Duration) { l.heardAt, l.verdictAt, l.silent = now, 0, false }

func (l *link) block(store string, now time.Duration) { l.blockedUntil[store] = now + greetingPause }

// silentAt returns when the peer will have been silent for too long.
func (l *link) silentAt() time.Duration {
	if len(l.awaited) == 0 {
		return sched.Forever
	}
	patience := relayPatience
	if l.awaited[0].store == l.addr {
		patience = storePatience
	}
	return max(l.verdictAt, max(l.heardAt, l.askedAt[0])+patience)
}

// receiptAt returns when the peer is next to get a frame for the answers that it waits for.
func (l *link) receiptAt() time.Duration {
	if l.owed == 0 {
		return sched.Forever
	}
	return l.sentAt + receiptAfter
}

// usable reports whether calls may go over a link. It greets a peer that is left out.
func (r *Relays) usable(l *link, now time.Duration) bool {
	isOut := l.silent || now < l.outUntil
	if isOut {
		r.greet(l, now)
	}
	return !isOut
}

// greet asks a peer for a frame, at most once in greetingPause.
func (r *Relays) greet(l *link, now time.Duration) {
	if now >= l.greetingAt {
		l.greets, l.greetingAt = true, now+greetingPause
		r.schedule(l, now)
	}
}

// flagsFor returns those of a link's next frame.
func (r *Relays) flagsFor(l *link) (f flags) {
	if l.greets {
		f |= wantsReceipt
	}
	if r.robbed.Load() {
		f |= isRobbed
	}
	return f
}

// giveUp leaves a peer out, and bounces the calls that it was to answer.
func (r *Relays) giveUp(l *link, now time.Duration) {
	calls := l.awaited
	l.awaited, l.askedAt, l.verdictAt = nil, nil, 0
	l.silent, l.greetingAt = true, now+greetingPause
	if !r.roster.isStore(l.addr) {
		l.outUntil = now + leftOutFor
	}
	for _, call := range calls {
		r.bounce(call, now)
	}
}

// queue adds an item to a link's next frame, which is then due by some time.
func (r *Relays) queue(l *link, it item, due time.Duration) {
	l.outbox = it.appendTo(l.outbox)
	r.schedule(l, due)
}

func (r *Relays) schedule(l *link, due time.Duration) {
	l.due = min(l.due, due)
	r.watch(l, due)
}

// watch has the node's task look at a link by some time.
func (r *Relays) watch(l *link, by time.Duration) {
	if !l.isBusy {
		l.isBusy, r.busy = true, append(r.busy, l)
	}
	switch {
	case !r.tending:
		r.tending, r.wakeAt = true, 0
		r.rt.Go(r.tend)
	case by < r.wakeAt:
		r.wakeAt = by
		r.wake.Notify()
	}
}

// A frame is ready to be sent.
type frame struct {
	to          *link
	head, items []byte
}

// tend is the node's one task, which runs while any link is busy.
func (r *Relays) tend() {
	var frames []frame
	for tending := true; tending; {
		var wakeAt time.Duration
		r.change(func(now time.Duration) {
			frames = r.review(frames[:0], now)
			r.tending = len(r.busy) > 0 || len(frames) > 0 // A second task could overtake these frames.
			tending, wakeAt = r.tending, r.wakeAt
		})
		for _, f := range frames {
			if r.endpoint.TrySend(f.to.addr, rpc.KindRelayed, f.head, f.items) != nil {
				r.broken(f.to.addr)
			}
		}
		if wakeAt != sched.Forever {
			r.wake.Wait(wakeAt - r.rt.Elapsed())
		}
	}
}

// review does what is due on each busy link, appends the frames to send, and sets when to look again.
func (r *Relays) review(frames []frame, now time.Duration) []frame {
	for i := 0; i < len(r.busy); i++ { // A bounce may make further links busy.
		r.judge(r.busy[i], now)
	}
	r.wakeAt = sched.Forever
	r.busy = slices.DeleteFunc(r.busy, func(l *link) bool {
		if now >= min(l.due, l.receiptAt()) {
			frames = append(frames, frame{l, headOf(r.flagsFor(l)), l.outbox})
			l.outbox, l.due, l.greets, l.sentAt = make([]byte, 0, len(l.outbox)), sched.Forever, false, now
		}
		next := min(l.due, l.receiptAt(), l.silentAt())
		r.wakeAt, l.isBusy = min(r.wakeAt, next), next != sched.Forever
		return !l.isBusy
	})
	return frames
}

// judge forgets the calls that nobody waits for any more, and gives up a peer that stays silent.
func (r *Relays) judge(l *link, now time.Duration) {
	if now-l.owedAt > forgetAfter {
		l.owed = 0
	}
	for len(l.awaited) > 0 && now-l.askedAt[0] > forgetAfter {
		call := l.awaited[0]
		l.take(call)
		r.bounce(call, now)
	}
	switch {
	case now < l.silentAt():
	case l.verdictAt == 0:
		l.verdictAt = now + secondLook
	default:
		r.giveUp(l, now)
	}
}
