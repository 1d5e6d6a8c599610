package rpc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Endpoint is a node's end of the network. It has no tasks of its own, and any task may use it.
type Endpoint struct {
	rt         sched.Runtime
	net        Network
	beat       *Beat
	handlers   [1 << 8]atomic.Pointer[func(*Request)]
	cluster    atomic.Uint64
	identity   atomic.Pointer[identity]
	called     atomic.Uint64
	checkOrder func(*Request, string) error
	times      [1 << 8]*CallTimes

	mu         sync.Mutex
	lastCall   uint64
	pending    map[uint64]*call
	answeredAt map[connection]time.Duration
	onBroken   []func(peer string)
}

type connection struct {
	peer string
	bulk bool
}

// call is a Question that waits for its Answer. Whoever takes it out of pending sets its outcome.
type call struct {
	peer     string
	kind     Kind
	carried  bool
	named    bool
	answered sched.Signal
	body     []byte
	err      error
}

// NewEndpoint attaches an Endpoint to net.
func NewEndpoint(rt sched.Runtime, net Network) *Endpoint {
	// Call numbers start at random, so that a late answer to this node's previous process matches no
	// call of this one.
	e := &Endpoint{rt: rt, net: net, beat: NewBeat(rt), lastCall: rt.Rand(), pending: map[uint64]*call{}, answeredAt: map[connection]time.Duration{}}
	for kind := range TimedKinds {
		e.times[kind] = new(CallTimes)
	}
	net.Attach((*receiver)(e))
	return e
}

// Addr is the address at which other nodes reach this one.
func (e *Endpoint) Addr() string { return e.net.Addr() }

// Join makes the endpoint part of a cluster, whose id must not be 0. From then on it refuses the
// messages of any other cluster. From a node with no cluster it takes only the kinds of message
// that are needed to join one.
func (e *Endpoint) Join(cluster uint64) { e.cluster.Store(cluster) }

// refusal returns why a message may not reach its handler, or nil.
func (e *Endpoint) refusal(header Header) error {
	switch own := e.cluster.Load(); {
	case !header.Sender.Has(rules[header.Kind].callers):
		return Errorf(Denied, "the roles in the certificate of %s do not allow this request", header.Sender.Host)
	case own == 0 || header.Cluster == own || header.Kind == KindSite || header.Cluster == 0 && header.Kind.openToNewcomers():
		return nil
	case header.Cluster == 0:
		return Errorf(Unavailable, "this node has not joined the cluster of %s", e.Addr())
	}
	return Errorf(Unavailable, "%s belongs to another cluster, or to another copy of this one", e.Addr())
}

// FromStranger reports whether a call was refused by a node that has joined another cluster.
func FromStranger(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.stranger
}

// Answered reports whether an error is the other node's own answer.
func Answered(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.answered
}

// NoListener reports whether a call failed because the machine at its address said that nothing listens there. An answer that
// tells of another refused connection does not count, since its sender has got the call.
func NoListener(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.noListener
}

func (k Kind) openToNewcomers() bool {
	return k == KindView || k == KindTimeline || k == KindMark || k == KindFound || k == KindBegin || k == KindInit || k == KindBucket || k == KindRecover
}

// Beat returns the node's copy of the cluster's beat.
func (e *Endpoint) Beat() *Beat { return e.beat }

// Stats counts the traffic with other nodes.
func (e *Endpoint) Stats() Stats { return e.net.Stats() }

// Congested returns the total time so far during which slow frames were arriving from
// any peer.
func (e *Endpoint) Congested() time.Duration { return e.net.Congested() }

// Called returns how many calls for a leader have come from other nodes. It grows while callers can reach this node.
func (e *Endpoint) Called() uint64 { return e.called.Load() }

// AnsweredAt returns the elapsed time at which a peer's last answer came on its main connection, or 0. Even one that came too late
// for its call shows that the peer is only slow.
func (e *Endpoint) AnsweredAt(addr string) time.Duration {
	return e.lastAnswer(connection{addr, false})
}

// BulkAnsweredAt is AnsweredAt for the bulk connection.
func (e *Endpoint) BulkAnsweredAt(addr string) time.Duration {
	return e.lastAnswer(connection{addr, true})
}

func (e *Endpoint) lastAnswer(on connection) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.answeredAt[on]
}

// Handle sets the handler for a kind. The handler runs on the connection's reader, or on the caller's task if
// the node calls itself, and must not block. Calls of a kind that has no handler fail as Unavailable.
func (e *Endpoint) Handle(kind Kind, handler func(*Request)) {
	if rules[kind].order {
		panic("only HandleBlocking checks the token of an order")
	}
	e.handlers[kind].Store(&handler)
}

// OnBroken adds a function that is called when a peer's main connection, as opposed to its bulk one, ends or cannot be
// made. Like a handler, it must not block.
func (e *Endpoint) OnBroken(notice func(peer string)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.onBroken = append(e.onBroken, notice)
}

// Send sends a one-way message. It never blocks, and drops the message if the peer's queue is full. The parts
// of the body must never change afterwards.
func (e *Endpoint) Send(addr string, kind Kind, body ...[]byte) { _ = e.TrySend(addr, kind, body...) }

// TrySend is Send, and says if it has dropped the message.
func (e *Endpoint) TrySend(addr string, kind Kind, body ...[]byte) error {
	return e.send(addr, Header{Kind: kind, Role: Message}, body)
}

// Call sends a request and waits for the reply. Every error is an *Error. The caller may reuse the body once Call has
// returned.
func (e *Endpoint) Call(addr string, kind Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	return e.CallWhile(addr, kind, timeout, nil, body...)
}

// A Review decides whether a call that has waited for some time, at first for 0, is still worth waiting for. It returns how long
// to wait before the next review, or 0 to withdraw the call. It must not block.
type Review func(waited time.Duration) time.Duration

// CallWhile is Call with a review, which may be nil. A call that is withdrawn fails as Unavailable, like one that times out.
func (e *Endpoint) CallWhile(addr string, kind Kind, timeout time.Duration, review Review, body ...[]byte) ([]byte, error) {
	if rules[kind].proof {
		panic("a call that proves something must name its node")
	}
	return e.ask(Callee{Addr: addr}, kind, timeout, review, body)
}

func (e *Endpoint) ask(to Callee, kind Kind, timeout time.Duration, review Review, body [][]byte) ([]byte, error) {
	named := to.Name != ""
	return e.call(&call{peer: to.Addr, kind: kind, named: named}, timeout, review, func(id uint64) {
		parts := body
		if named {
			parts = slices.Insert(parts, 0, to.encode())
		}
		if err := e.send(to.Addr, Header{Kind: kind, Role: Question, Named: named, Call: id}, parts); err != nil {
			e.finish(id, nil, nil, &Error{Code: CodeOf(err), Detail: err.Error(), noListener: errors.Is(err, syscall.ECONNREFUSED)})
		}
	})
}

func (e *Endpoint) call(c *call, timeout time.Duration, review Review, send func(id uint64)) ([]byte, error) {
	c.answered = e.rt.NewSignal()
	if times := e.times[c.kind]; times != nil {
		defer func(began time.Duration) { times.Asked.Add(e.rt.Elapsed() - began) }(e.rt.Elapsed())
	}
	e.mu.Lock()
	e.lastCall++
	id := e.lastCall
	e.pending[id] = c
	e.mu.Unlock()

	send(id)
	if waited, ended := e.await(c, timeout, review); !ended {
		e.finish(id, nil, nil, Errorf(Unavailable, "%s did not answer within %v", c.peer, min(waited, timeout).Round(time.Millisecond)))
	}
	return c.body, c.err
}

// await reports whether a call ends before it times out or is withdrawn, and otherwise how long it has waited. A page that is asked
// for again would only queue behind itself, so the time in which frames from its peer are arriving does not count.
func (e *Endpoint) await(c *call, timeout time.Duration, review Review) (waited time.Duration, ended bool) {
	clock, leastWait := e.rt.Elapsed, time.Duration(0)
	if c.kind.isPage() {
		clock, leastWait = func() time.Duration { return e.rt.Elapsed() - e.net.Transit(c.peer) }, min(timeout, 10*time.Millisecond)
	}
	for began := clock(); ; {
		wait := max(timeout-waited, leastWait)
		if review != nil {
			wait = min(wait, review(waited))
		}
		if c.answered.Wait(wait) {
			return 0, true
		}
		if waited = clock() - began; wait <= 0 || waited >= timeout {
			return waited, false
		}
	}
}

func (e *Endpoint) send(addr string, header Header, body [][]byte) error {
	if size := BodySize(body); size > MaxBodyBytes {
		return Errorf(Invalid, "a message of %d bytes is over the limit of %d", size, MaxBodyBytes)
	}
	header.Cluster = e.cluster.Load()
	e.beat.stamp(&header)
	if addr != e.net.Addr() {
		return e.net.Send(addr, header, body)
	}
	(*receiver)(e).Receive(addr, header, JoinBody(header, body))
	return nil
}

// finish ends a call, unless it has ended already.
func (e *Endpoint) finish(id uint64, answerer *Sender, body []byte, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if c := e.pending[id]; c != nil {
		delete(e.pending, id)
		c.body, c.err = body, err
		// Whoever refuses a named call is not its callee, whose roles are thus unknown.
		if refused := c.named && CodeOf(err) == Unavailable; !refused && !answerer.Has(rules[c.kind].answerers) {
			c.body, c.err = nil, Errorf(Denied, "the roles in the certificate of %s do not allow it to answer this request", answerer.Host)
		}
		c.answered.Notify()
	}
}

// receiver keeps the methods that only the Network calls out of the Endpoint's own.
type receiver Endpoint

func (r *receiver) Receive(from string, header Header, body []byte) {
	e := (*Endpoint)(r)
	e.beat.follow(header)
	if header.Role == Answer && header.Code != Unavailable {
		e.mu.Lock()
		e.answeredAt[connection{from, header.Kind.Bulk()}] = e.rt.Elapsed()
		e.mu.Unlock()
	}
	switch {
	case header.Role != Answer:
		e.deliver(&Request{From: from, Body: body, header: header})
	case header.Code != 0:
		own := e.cluster.Load()
		stranger := own != 0 && header.Cluster != 0 && header.Cluster != own
		e.finish(header.Call, header.Sender, nil, &Error{Code: header.Code, Detail: string(body), answered: true, stranger: stranger})
	default:
		e.finish(header.Call, header.Sender, body, nil)
	}
}

// deliver hands a request to its handler, or refuses it.
func (e *Endpoint) deliver(request *Request) {
	kind := request.header.Kind
	request.endpoint = e
	if e.times[kind] != nil {
		request.arrived = e.rt.Elapsed()
	}
	if err := e.checkCallee(request); err != nil {
		request.Reply(nil, err)
	} else if err := e.refusal(request.header); err != nil {
		request.Reply(nil, err)
	} else if handler := e.handlers[kind].Load(); handler != nil {
		if kind.seeksLeader() && request.From != e.Addr() {
			e.called.Add(1)
		}
		(*handler)(request)
	} else {
		request.Reply(nil, Errorf(Unavailable, "%s is not ready for this request", e.Addr()))
	}
}

func (r *receiver) Broken(peer string, bulk bool, cause error) {
	e := (*Endpoint)(r)
	var lost []uint64
	e.mu.Lock()
	for id, c := range e.pending {
		if c.peer == peer && c.kind.Bulk() == bulk && !c.carried {
			lost = append(lost, id)
		}
	}
	notices := e.onBroken
	e.mu.Unlock()
	slices.Sort(lost)
	for _, id := range lost {
		detail := fmt.Sprintf("no connection to %s: %v", peer, cause)
		e.finish(id, nil, nil, &Error{Code: Unavailable, Detail: detail, noListener: errors.Is(cause, syscall.ECONNREFUSED)})
	}
	for i := 0; i < len(notices) && !bulk; i++ {
		notices[i](peer)
	}
}

// Request is a call or a one-way message that has arrived.
type Request struct {
	From string
	// Body belongs to the handler, which may keep it.
	Body []byte

	endpoint *Endpoint
	header   Header
	arrived  time.Duration // only for one of the TimedKinds
	// A carried request has these.
	carrier string
	reply   func(Code, []byte)
}

// Kind returns what the request is.
func (r *Request) Kind() Kind { return r.header.Kind }

// Sender returns what the caller's certificate proves.
func (r *Request) Sender() *Sender { return r.header.Sender }

// Reply answers the request with body, which must never change afterwards, or with err if that is not nil. Any
// task may call it, once at most. It never blocks, and does nothing for a one-way message.
func (r *Request) Reply(body []byte, err error) {
	if r.header.Role != Question {
		return
	}
	if times := r.endpoint.times[r.header.Kind]; times != nil {
		times.Answered.Add(r.endpoint.rt.Elapsed() - r.arrived)
	}
	header := Header{Kind: r.header.Kind, Role: Answer, Code: CodeOf(err), Call: r.header.Call}
	if e, ok := errors.AsType[*Error](err); ok && e.Code == NotLeader {
		body = []byte(e.Detail)
	} else if err != nil {
		body = []byte(err.Error())
	}
	if r.reply != nil {
		r.reply(header.Code, body)
	} else if dropped := r.endpoint.send(r.From, header, [][]byte{body}); dropped != nil && err == nil {
		// A reply that is too large for the queue becomes a short error, which spares the caller its timeout.
		// The request took effect, so the code must not say that it was refused.
		r.Reply(nil, Errorf(Unavailable, "the reply was dropped: %v", dropped))
	}
}
