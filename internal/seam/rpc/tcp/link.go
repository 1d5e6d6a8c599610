package tcp

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// maxQueuedBytes bounds what waits for one lane to one peer. A frame is taken while the queue is under it.
	maxQueuedBytes = 32 << 20
	// frameOverheadBytes is about the memory that a queued frame takes besides its body.
	frameOverheadBytes = 128
)

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// link is one lane to one peer. It has a writer only while frames are queued.
type link struct {
	network *Network
	route   route

	mu sync.Mutex
	// conns holds the connection to write to, and after it another if both nodes dialled at the same moment.
	conns       []*connection
	queue       []frame
	queuedBytes int
	writing     bool
	refusal     error
	refusedAt   time.Time
}

type connection struct {
	net.Conn
	// from is the address that the peer advertises, which may differ from the one dialled.
	from    string
	dialled bool
	since   time.Time
}

func (l *link) send(header rpc.Header, body [][]byte) error {
	f := newFrame(header, body)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == 0 && time.Since(l.refusedAt) < retryPause {
		return fmt.Errorf("no connection to %s: %w", l.route.peer, l.refusal)
	}
	if l.queuedBytes >= maxQueuedBytes {
		return rpc.Errorf(rpc.Overloaded, "the queue to %s is full", l.route.peer)
	}
	l.queue = append(l.queue, f)
	l.queuedBytes += frameOverheadBytes + rpc.BodySize(body)
	if !l.writing {
		l.writing = true
		go l.drain()
	}
	return nil
}

// drain writes until the queue is empty, with one system call for all that has gathered.
func (l *link) drain() {
	// Tasks that are ready to run get to add their frames first.
	runtime.Gosched()
	for {
		l.mu.Lock()
		switch {
		case len(l.queue) == 0:
			l.writing = false
			l.mu.Unlock()
			return
		case len(l.conns) == 0:
			l.mu.Unlock()
			l.connect()
		default:
			conn, frames := l.conns[0], l.queue
			l.queue, l.queuedBytes = nil, 0
			l.mu.Unlock()
			l.write(conn, frames)
		}
	}
}

func (l *link) write(conn *connection, frames []frame) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	l.network.messagesSent.Add(int64(len(frames)))
	n, err := writeAll(conn.Conn, e.encode(frames))
	l.network.bytesSent.Add(n)
	for _, f := range frames {
		f.recycle()
	}
	if err != nil {
		l.drop(conn, err)
	}
}

func (l *link) connect() {
	conn, err := l.network.dial(l.route)
	if err == nil {
		l.adopt(conn)
		return
	}
	l.mu.Lock()
	unreachable := len(l.conns) == 0
	if unreachable {
		l.queue, l.queuedBytes, l.refusal, l.refusedAt = nil, 0, err, time.Now()
	}
	l.mu.Unlock()
	if unreachable {
		l.network.receiver.Broken(l.route.peer, l.route.bulk, err)
	}
}

// adopt puts a new connection to use. A peer dials only when it has no connection, so one that it dials
// replaces the others, except one that this node has only just dialled itself.
func (l *link) adopt(conn *connection) {
	l.mu.Lock()
	var dead []*connection
	for _, old := range l.conns {
		if crossed := old.dialled && time.Since(old.since) < dialTimeout; !conn.dialled && !crossed {
			dead = append(dead, old)
		}
	}
	l.conns = append(l.conns, conn)
	l.mu.Unlock()
	l.network.connections.Add(1)
	for _, old := range dead {
		l.drop(old, net.ErrClosed)
	}
	go l.read(conn)
}

// drop ends a connection, and with it the calls that wait on this link.
func (l *link) drop(conn *connection, cause error) {
	l.mu.Lock()
	i := slices.Index(l.conns, conn)
	if i >= 0 {
		l.conns = slices.Delete(l.conns, i, i+1)
	}
	l.mu.Unlock()
	if i >= 0 {
		l.network.connections.Add(-1)
		l.network.receiver.Broken(l.route.peer, l.route.bulk, cause)
		// Closing a TLS connection writes to it, which can block.
		go conn.Close()
	}
}

func (l *link) read(conn *connection) {
	n := l.network
	defer context.AfterFunc(n.life, func() { l.drop(conn, net.ErrClosed) })()
	d := decoder{source: conn.Conn}
	for {
		header, body, err := d.next()
		if err != nil {
			l.drop(conn, err)
			return
		}
		n.messagesReceived.Add(1)
		n.bytesReceived.Add(int64(headerBytes + len(body)))
		n.receiver.Receive(conn.from, header, body)
	}
}
