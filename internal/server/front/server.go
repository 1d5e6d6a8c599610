// Package front is the HTTP port of a node or a cold store. It bounds the connections, and says when each ends.
//
// net/http serves every new connection. One that sends plain writes then moves to a loop, which reads all that are
// ready in rounds and has no goroutine for any of them. Whenever the loop meets anything else, it lends the connection
// back to net/http with the bytes that it has read.
package front

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

const (
	// IdleTimeout outlasts the 90 s after which Go's clients drop a connection, so that they close first.
	IdleTimeout = 2 * time.Minute
	// transferTimeout bounds the time that a client may take to send a body, or to read a refusal.
	transferTimeout = 30 * time.Second
	// sweepEvery is how often the loop's deadlines are checked, and retryEvery how often a wait for a place or for the
	// last connection looks again.
	sweepEvery, retryEvery = time.Second, 5 * time.Millisecond
	// handshakesAtOnce take a few milliseconds.
	handshakesAtOnce = 8
	// The range of conn.keepAfter once the loop has lent a connection. A move costs about as much as a request, so it
	// is not made for writes that alternate with other requests.
	firstKeepAfter, lastKeepAfter = 2, 256

	usualMemory = 1 << 30
	// The port's parts of the memory for writes. The router has the others.
	uploadsFloor, uploadsCeiling, headsCeiling = 0.1, 0.375, 0.125
)

func elapsed() time.Duration { return sched.Real{}.Elapsed() }

// Plain describes the writes that have one head. Its functions must not block.
type Plain struct {
	Format intake.Format
	// Allowed reports whether the request's credentials are known to be good now.
	Allowed func() bool
	// Count records an answer, and the time since the request's head.
	Count func(status int, took time.Duration)
}

// Config is what a Server is given.
type Config struct {
	// HTTP serves all but the plain writes. The Server takes it over, wraps its Handler and ConnContext, and sets its ConnState.
	HTTP *http.Server
	TLS  *tls.Config // or nil
	// Places bounds the connections.
	Places int
	// Memory is that for writes, of which the Server takes parts. If it is nil, they are parts of usualMemory.
	Memory *admit.Budget
	// Grace is how long after its opening, its last request or its last answer a connection is sure of its place.
	Grace time.Duration
	// Stop ends when the process is told to stop.
	Stop context.Context

	// The rest is for a node that takes writes, whose handlers call ServeWrite.
	Queue *intake.Queue
	Cores int
	// Recognise returns nil unless the request is a write that the handler would pass to ServeWrite. Without it,
	// net/http keeps every connection.
	Recognise func(*http.Request) *Plain
	// Explain returns the status and the JSON for an outcome that is not Stored. body may be called twice.
	Explain func(intake.Outcome) (status int, body func(*bufio.Writer))
}

// Server serves one port.
type Server struct {
	Config
	// Uploads is for bodies and answers. Heads have their own, since anyone can send one.
	Uploads, Heads *intake.Memory

	places  places
	loop    loop
	returns chan net.Conn // from the loop to net/http
	closed  chan struct{} // ends the accepting
	close   func()
	accepts int // only the one goroutine that accepts uses it

	stopping        atomic.Bool
	unready         atomic.Bool
	robbed, busy    atomic.Bool
	lastWrite, news atomic.Int64 // in elapsed time, or 0
}

type connKey struct{}

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

// Trust keeps others from displacing the request's connection. The handler must then bound what it holds.
func Trust(r *http.Request) { connOf(r).trusted.Store(true) }

// New returns a Server that is ready for Serve.
func New(config Config) (*Server, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	s := &Server{Config: config, returns: make(chan net.Conn), closed: make(chan struct{})}
	memory := cmp.Or(config.Memory, admit.NewBudget(sched.Real{}, "writes", usualMemory))
	s.Uploads = intake.NewMemory(memory.Part("uploads", uploadsFloor, uploadsCeiling))
	s.Heads = intake.NewMemory(memory.Part("heads", 0, headsCeiling))
	s.places.limit, s.close = config.Places, sync.OnceFunc(func() { close(s.closed) })
	s.places.grace = cmp.Or(config.Grace, usualGrace)
	s.loop.server, s.loop.poller, s.loop.conns = s, poller, map[int32]*conn{}
	handler, connContext := s.HTTP.Handler, s.HTTP.ConnContext
	s.HTTP.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveLent(handler, w, r) })
	s.HTTP.ConnContext = func(ctx context.Context, stream net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, stream)
		}
		ctx = context.WithValue(ctx, earlyKey{}, &stream.(*lentConn).early)
		ctx = context.WithValue(ctx, lentKey{}, stream)
		return context.WithValue(ctx, connKey{}, stream.(*lentConn).owner)
	}
	s.HTTP.ConnState = func(stream net.Conn, state http.ConnState) {
		switch head := &stream.(*lentConn).owner.longHead; state {
		case http.StateActive: // before net/http reads on in the background, where it may meet the stream's end
			head.finish()
			stream.(*lentConn).early.reset()
		case http.StateIdle, http.StateHijacked:
			head.end()
		}
	}
	// Every request goes to the handler, which sets its deadlines.
	s.HTTP.DisableGeneralOptionsHandler = true
	return s, nil
}

// Serve takes connections from a TCP listener until Shutdown or Close.
func (s *Server) Serve(tcp net.Listener) error {
	ended := make(chan struct{})
	go func() {
		s.loop.run()
		close(ended)
		unix.Close(s.loop.poller.sockets)
	}()
	go s.sweep(ended)
	go s.HTTP.Serve(returning{tcp, s}) //nolint:errcheck // it fails only when the other does
	return s.HTTP.Serve(accepting{tcp, s})
}

func (s *Server) sweep(ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		case <-time.After(sweepEvery):
		}
		now := elapsed()
		for _, c := range s.places.all() {
			if deadline := time.Duration(c.deadline.Load()); deadline != 0 && now >= deadline {
				c.expire(now)
			}
			if c.unread(now) {
				c.abort()
			}
		}
	}
}

// serveLent runs the handler for a request that net/http has read, and then moves a writer's connection to the loop.
func (s *Server) serveLent(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	c, now := connOf(r), elapsed()
	c.since.Store(int64(now))
	c.working.Store(r.ContentLength == 0)
	defer c.working.Store(false)
	if r.ContentLength != 0 {
		// net/http reads on in a body that the handler has left, and has no deadline for that.
		_ = c.stream.SetReadDeadline(time.Now().Add(transferTimeout))
	}
	if s.ends(c, now) {
		w.Header().Set("Connection", "close")
	}
	if s.stopping.Load() {
		w.Header().Set(StoppingHeader, "true")
	}
	if plight := s.plight(); plight != "" {
		w.Header().Set(TimeHeader, plight)
	}
	if s.unready.Load() {
		w.Header().Set(UnreadyHeader, "true")
	}
	writes := c.lentWrites
	handler.ServeHTTP(w, r)
	c.raise(answered)
	if c.lentWrites == writes {
		c.lentWrites = 0
	}
	if s.Recognise == nil || c.lentWrites < c.keepAfter || r.Close || !r.ProtoAtLeast(1, 1) || w.Header().Get("Connection") != "" {
		return
	}
	c.lentWrites = 0
	controller := http.NewResponseController(w)
	if controller.Flush() != nil {
		return
	}
	if stream, buffered, err := controller.Hijack(); err == nil {
		unread, _ := buffered.Peek(buffered.Reader.Buffered())
		c.keep(append(unread[:len(unread):len(unread)], stream.(*lentConn).seen...))
	}
}

// Shutdown closes the port and the idle connections, and waits for the others until the context ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopping.Store(true)
	lent := make(chan error, 1)
	go func() { lent <- s.HTTP.Shutdown(ctx) }()
	for s.places.taken() > 0 && ctx.Err() == nil {
		for _, c := range s.places.all() {
			c.closeIfIdle()
		}
		time.Sleep(retryEvery)
	}
	if err := errors.Join(<-lent, ctx.Err()); err != nil {
		return err
	}
	return s.Close()
}

func (c *conn) closeIfIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == idle || c.state == lending {
		c.closeLocked()
	}
}

// Close ends every connection at once.
func (s *Server) Close() error {
	err := s.HTTP.Close()
	for _, c := range s.places.all() {
		c.abort()
	}
	s.loop.poller.bell.Close()
	return err
}

// Connections returns how many the port has, and how many of them are in the loop.
func (s *Server) Connections() (all, looped int) {
	s.loop.mu.Lock()
	defer s.loop.mu.Unlock()
	return s.places.taken(), len(s.loop.conns)
}

// accepting gives net/http the new connections, each once it has a place.
type accepting struct {
	net.Listener
	server *Server
}

func (a accepting) Accept() (net.Conn, error) {
	// The last few connections get their handshakes first. Otherwise thousands would be runnable at once, and every
	// step of the writes that are already here would wait behind all of them.
	a.server.accepts++
	if a.server.TLS != nil && a.server.accepts%handshakesAtOnce == 0 {
		runtime.Gosched()
	}
	tcp, err := a.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := a.server
	c := &conn{server: s, life: newLife(elapsed()), keepAfter: 1}
	c.socket = socket{polled: tcp.(*net.TCPConn), local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), owner: c}
	c.stream, c.write.Sender, c.write.Done = &c.socket, &c.sender, c.finish
	if s.TLS != nil {
		c.stream = tls.Server(&c.socket, s.TLS)
	}
	for !s.places.enter(c) {
		select {
		case <-time.After(retryEvery):
		case <-s.closed:
			tcp.Close()
			return nil, net.ErrClosed
		}
	}
	return &lentConn{Conn: c.stream, owner: c}, nil
}

func (a accepting) Close() error {
	a.server.close()
	return a.Listener.Close()
}

// returning gives net/http the connections that the loop lends it.
type returning struct {
	net.Listener // for its address
	server       *Server
}

func (r returning) Accept() (net.Conn, error) {
	select {
	case stream := <-r.server.returns:
		return stream, nil
	case <-r.server.closed:
		return nil, net.ErrClosed
	}
}

func (r returning) Close() error {
	r.server.close()
	return nil
}
