package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// maxQueuedBytes bounds what waits for one connection to one peer. A frame is taken while the queue is under it.
	maxQueuedBytes = 32 << 20
	// frameOverheadBytes is about the memory that a queued frame takes besides its body.
	frameOverheadBytes = 128
	// A frame of up to directBytes is written by its sender if the link has been quiet for directGap, which saves
	// waking a thread. Frames that follow each other more closely gain more from sharing a write.
	directBytes = 16 << 10
	directGap   = 100 * time.Microsecond
)

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// link sends on one route. It has a writer only while frames are queued.
type link struct {
	network *Network
	route   route
	transit transit // of the bulk connection only

	mu sync.Mutex
	// conns holds the connection to write to, and after it another if both nodes dialled at the same moment.
	conns       []*connection
	queue       []frame
	queuedBytes int
	writing     bool
	wroteAt     time.Time
	refusal     error
	refusedAt   time.Time
}

type connection struct {
	net.Conn // the socket, or TLS over it
	socket   *cork
	// from is the address that the peer advertises, which may differ from the one dialled.
	from    string
	sender  *rpc.Sender
	dialled bool
	since   time.Time
}

func (c *connection) secure() bool {
	_, secure := c.Conn.(*tls.Conn)
	return secure
}

func (l *link) send(header rpc.Header, body [][]byte) error {
	size := rpc.BodySize(body)
	if conn := l.takeDirect(header.Role, size); conn != nil {
		l.writeDirect(conn, frame{header, body})
		return nil
	}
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
	l.queuedBytes += frameOverheadBytes + size
	if !l.writing {
		l.writing = true
		go l.drain()
	}
	return nil
}

// takeDirect makes the caller the link's writer for one frame, or returns nil if that should be queued.
func (l *link) takeDirect(role rpc.Role, size int) *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writing || len(l.conns) == 0 {
		return nil
	}
	worthIt := time.Since(l.wroteAt) >= directGap
	if size > directBytes {
		// The caller has nothing else to do, and a queued question would have to be copied.
		worthIt = role == rpc.Question && !l.route.bulk && !l.conns[0].secure()
	}
	if !worthIt {
		return nil
	}
	l.writing = true
	return l.conns[0]
}

// writeDirect never blocks. It leaves to another task whatever the socket does not take at once.
func (l *link) writeDirect(conn *connection, f frame) {
	conn.socket.hold()
	write := conn.socket.offer
	if conn.secure() {
		write = writerTo(conn.Conn)
	}
	err := l.put(write, []frame{f})
	if err != nil || !conn.socket.releaseAtOnce() {
		go func() {
			if err := errors.Join(err, conn.socket.release()); err != nil {
				l.drop(conn, err)
			}
			l.drain()
		}()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing, l.wroteAt = len(l.queue) > 0, time.Now()
	if l.writing {
		go l.drain()
	}
}

// drain writes until the queue is empty, with one system call for all that has gathered.
func (l *link) drain() {
	// Tasks that are ready to run get to add their frames first.
	runtime.Gosched()
	for {
		l.mu.Lock()
		switch {
		case len(l.queue) == 0:
			l.writing, l.wroteAt = false, time.Now()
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
	var err error
	if conn.secure() {
		conn.socket.hold()
		err = errors.Join(l.put(writerTo(conn.Conn), frames), conn.socket.release())
	} else {
		err = l.put(writerTo(conn.socket.Conn), frames)
	}
	for _, f := range frames {
		f.recycle()
	}
	if err != nil {
		l.drop(conn, err)
	}
}

// writerTo returns a function that writes vectors to w, with one system call if w is a bare socket.
func writerTo(w io.Writer) func(net.Buffers) (int64, error) {
	return func(vectors net.Buffers) (int64, error) { return vectors.WriteTo(w) }
}

func (l *link) put(write func(net.Buffers) (int64, error), frames []frame) error {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	for _, f := range frames {
		purpose := f.header.Kind.Purpose()
		l.network.messagesSent[purpose].Add(1)
		l.network.bytesSent[purpose].Add(int64(headerBytes + rpc.BodySize(f.body)))
	}
	_, err := write(e.encode(frames))
	return err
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
	if l.route.bulk {
		d.bodies = &timedReader{Reader: conn.Conn, transit: &l.transit, congestion: &n.congestion}
	}
	for {
		header, body, err := d.next()
		if err != nil {
			l.drop(conn, err)
			return
		}
		n.messagesReceived.Add(1)
		n.bytesReceived.Add(int64(headerBytes + len(body)))
		header.Sender = conn.sender
		n.receiver.Receive(conn.from, header, body)
	}
}
