package front

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// state says who has a connection, and what it waits for.
type state uint8

const (
	lent      state = iota // net/http has it, as it has every new connection
	lending                // net/http gets it once its next request has begun
	idle                   // the loop waits for a request
	receiving              // the loop waits for the rest of a body
	storing                // the loop waits for a write's outcome
	closed
)

// A write that cannot have lain unread for promptRead is not worth asking the kernel about.
const promptRead = 100 * time.Millisecond

// A conn is one connection to the port.
type conn struct {
	server *Server
	socket socket
	stream net.Conn // the socket, or TLS over it
	sender router.Sender
	life   life
	place
	longHead longHead

	// The loop takes a connection after keepAfter writes in a row under net/http.
	lentWrites, keepAfter int

	mu       sync.Mutex
	state    state
	deadline atomic.Int64 // in elapsed time, or 0 if the loop waits for nothing from the peer
	revisit  bool         // the next round has it already
	// unreadFrom is the earliest time at which the bytes that wait in the socket may have come.
	unreadFrom time.Duration
	head       head
	began      time.Duration // when the request's head arrived
	length     int           // of its body, or chunked
	upload     intake.Upload
	write      intake.Write
	answer     []byte // the last 204
	served     bool   // the loop has had a write of it since it was last lent
}

func drained(err error) bool { return err == errDrained || errors.Is(err, errDrained) } //nolint:errorlint // the usual case, made cheap

// read takes what has arrived. events is 0 for a connection that the last round asked to see again.
func (c *conn) read(r *reader, events uint32, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if events == 0 {
		c.revisit = false
	}
	if c.state == lent || c.state == lending || c.state == closed {
		return
	}
	if events != 0 && !c.revisit {
		c.unreadFrom = r.newsFrom
	}
	if events != 0 {
		c.socket.readable = true
		c.socket.hungUp = c.socket.hungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	}
	for c.state == idle {
		n, err := c.stream.Read(r.scratch[:])
		switch {
		case n > 0:
			c.begin(r.scratch[:n], now)
		case drained(err):
			return
		default:
			c.closeLocked()
		}
	}
	if c.state == receiving && !c.revisit {
		c.receive(r, now)
	}
}

// begin starts on a request, or lends the connection if that is not a plain write.
func (c *conn) begin(text []byte, now time.Duration) {
	length, start, ok := c.head.match(text)
	if !ok {
		c.head = learn(text, c.server.Recognise)
		length, start, ok = c.head.match(text)
	}
	if !ok || length != chunked && len(text) > start+length || !c.head.plain.Allowed() {
		c.lendLocked(text)
		return
	}
	limit := length
	if length == chunked {
		limit = intake.SmallBytes
	}
	c.upload = c.server.Uploads.Begin(limit, c.breakOff)
	c.upload.Start(text[start:])
	c.state, c.began, c.length = receiving, now, length
	c.deadline.Store(int64(now + transferTimeout))
	c.since.Store(int64(now))
}

// receive reads on in a body, and hands the write to the reader once it is whole.
func (c *conn) receive(r *reader, now time.Duration) {
	for read := 0; ; {
		switch c.framing() {
		case whole:
			c.submit(r)
			return
		case unusual:
			body := c.upload.End()
			c.lendLocked(c.head.before, body.Bytes)
			body.Release()
			return
		}
		large, quota := c.length > intake.SmallBytes, roundBytes
		if now-c.unreadFrom > overdueAfter {
			quota = overdueBytes
		}
		if large && r.bulk >= quota {
			r.streaming = true
			c.upload.Excuse(now)
			r.putOff(c)
			return
		}
		space := c.upload.Space()
		if len(space) == 0 {
			r.putOff(c)
			return
		}
		n, err := c.stream.Read(space[:min(len(space), roundBytes)])
		c.upload.Filled(n)
		read += n
		if large {
			r.bulk += n
		}
		switch {
		case n > 0:
		case drained(err):
			r.streaming = r.streaming || read >= firstRead
			return
		default:
			c.breakOffLocked()
			return
		}
	}
}

// putOff leaves a connection for the next round.
func (r *reader) putOff(c *conn) {
	c.revisit, r.again = true, append(r.again, visit{conn: c})
}

func (c *conn) framing() framing {
	got := c.upload.Bytes
	switch {
	case len(got) == c.length:
		return whole
	case c.length != chunked:
		return partial
	case len(got) == intake.SmallBytes:
		return unusual
	}
	return scanChunks(got, func([]byte) {})
}

func (c *conn) submit(r *reader) {
	c.write.Body, c.write.Format, c.write.BeganAt = c.upload.End(), c.head.plain.Format, c.began
	if c.length == chunked {
		c.write.Bytes = joinChunks(c.write.Bytes)
	}
	if c.write.WholeAt = elapsed(); c.write.WholeAt-c.unreadFrom > promptRead {
		c.write.WholeAt = c.socket.lastArrival()
	}
	c.state, c.served = storing, true
	c.deadline.Store(0)
	c.working.Store(true)
	r.writes, r.bytes = append(r.writes, &c.write), r.bytes+len(c.write.Bytes)
}

// breakOff gives up on a body that is on its way.
func (c *conn) breakOff() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == receiving {
		c.breakOffLocked()
	}
}

func (c *conn) breakOffLocked() {
	body := c.upload.End()
	body.Release()
	c.state = storing
	c.deadline.Store(0)
	go c.refuse(c.server.Queue.Broken(), true)
}

// expire ends what the loop has waited for too long.
func (c *conn) expire(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case now < time.Duration(c.deadline.Load()):
	case c.state == idle:
		c.closeLocked()
	case c.state == receiving:
		c.breakOffLocked()
	}
}

// keep moves a connection from net/http, which has answered a write and let go of it, to the loop.
func (c *conn) keep(unread []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == closed {
		return
	}
	if len(unread) > 0 {
		c.lendLocked(unread)
		return
	}
	if c.socket.leavePoller() != nil {
		c.closeLocked()
		return
	}
	c.state, c.served = idle, false
	if c.server.loop.add(c) != nil {
		c.closeLocked()
		return
	}
	next, ended := c.peek()
	c.resumeLocked(next, ended, elapsed())
}

// peek returns bytes that have come before their turn, for which no event may follow, and whether the peer has ended.
func (c *conn) peek() (next []byte, ended bool) {
	if !c.socket.readable && c.stream == net.Conn(&c.socket) {
		return nil, false
	}
	next = make([]byte, 8)
	n, err := c.stream.Read(next)
	return next[:n], n == 0 && !drained(err)
}

// resumeLocked goes on after an answer.
func (c *conn) resumeLocked(next []byte, ended bool, now time.Duration) {
	c.working.Store(false)
	c.since.Store(int64(now))
	switch {
	case ended:
		c.closeLocked()
	case len(next) > 0 || len(c.socket.unsent) > 0 || c.socket.polled != nil:
		c.lendLocked(next)
	default:
		c.state = idle
		c.deadline.Store(int64(now + IdleTimeout))
	}
}

// blockLocked takes the socket out of the loop, so that its calls block.
func (c *conn) blockLocked() error {
	if c.socket.polled != nil {
		return nil
	}
	c.server.loop.remove(c)
	return c.socket.enterPoller()
}

// lendLocked gives the connection to net/http, with the bytes of its next request that have been read.
func (c *conn) lendLocked(seen ...[]byte) {
	if c.blockLocked() != nil {
		c.closeLocked()
		return
	}
	// A client none of whose writes the loop can take should not pay for the move again and again.
	c.lentWrites, c.keepAfter = 0, min(2*c.keepAfter, lastKeepAfter)
	if c.served {
		c.keepAfter = firstKeepAfter
	}
	c.state, c.head = lending, head{}
	c.deadline.Store(0)
	go c.lend(bytes.Join(seen, nil))
}

// lend does what net/http does between a POST and the next request, since to net/http the connection is new: it waits
// for four bytes, and drops the line ends among them that old clients put after a body.
func (c *conn) lend(seen []byte) {
	const begun = 4
	var err error
	if have := len(seen); have < begun {
		seen = append(seen, make([]byte, begun-have)...)
		_ = c.stream.SetReadDeadline(time.Now().Add(IdleTimeout))
		_, err = io.ReadFull(c.stream, seen[have:])
	}
	seen = seen[begun-len(bytes.TrimLeft(seen[:begun], "\r\n")):]
	c.mu.Lock()
	if err != nil {
		c.closeLocked()
	}
	if c.state == closed {
		c.mu.Unlock()
		return
	}
	c.state = lent
	c.mu.Unlock()
	select {
	case c.server.returns <- &lentConn{Conn: c.stream, owner: c, seen: seen}:
	case <-c.server.closed:
		c.abort()
	}
}

// abort closes the connection, whoever has it.
func (c *conn) abort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked()
}

func (c *conn) closeLocked() {
	if c.state == closed {
		return
	}
	body := c.upload.End()
	body.Release()
	c.state = closed
	c.deadline.Store(0)
	if c.socket.polled == nil {
		c.server.loop.remove(c)
		// TLS says goodbye here, which cannot block outside the poller.
		c.stream.Close()
	}
	c.socket.Close()
}
