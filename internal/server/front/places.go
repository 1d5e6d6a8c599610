package front

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// usualGrace is the default of Config.Grace.
	usualGrace = 200 * time.Millisecond
	// candidates is how many connections are compared to find one to close.
	candidates = 32
)

// places bounds the port's connections. When all are taken, a new connection gets that of one that is not being
// served and has long been quiet, for its idle factor.
type places struct {
	limit int
	grace time.Duration

	mu    sync.Mutex
	conns []*conn
}

// A connection's idle factor says how much longer it may be quiet than one that has had no answer yet.
const stranger, answered, writer = 1, 4, 32

// A place is what decides whether a connection may stay.
type place struct {
	index      int          // in places.conns, which guards it
	since      atomic.Int64 // its last request or answer, in elapsed time
	idleFactor atomic.Int64
	working    atomic.Bool // it waits for this process
	writing    atomic.Bool // this process waits for it to read
	trusted    atomic.Bool // it cannot be displaced
}

func (p *place) beginWriting() {
	p.since.Store(int64(elapsed()))
	p.writing.Store(true)
}

// unread reports whether the peer has left an answer unread for too long.
func (p *place) unread(now time.Duration) bool {
	return p.writing.Load() && now-time.Duration(p.since.Load()) > IdleTimeout
}

func (p *place) wrote() {
	p.writing.Store(false)
	p.since.Store(int64(elapsed()))
}

func (p *place) quiet(now time.Duration) time.Duration {
	if p.trusted.Load() || p.working.Load() && !p.writing.Load() {
		return 0
	}
	return now - time.Duration(p.since.Load())
}

// raise never lowers the idle factor. Only the connection's own requests call it.
func (p *place) raise(idleFactor int64) { p.idleFactor.Store(max(p.idleFactor.Load(), idleFactor)) }

// enter reports whether the connection got a place. If not, try again shortly.
func (p *places) enter(c *conn) bool {
	if idlest := p.idlest(); idlest != nil {
		idlest.abort()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns) >= p.limit {
		return false
	}
	c.index, p.conns = len(p.conns), append(p.conns, c)
	c.since.Store(int64(elapsed()))
	c.raise(stranger)
	return true
}

// idlest returns a connection to close if all places are taken, or nil.
func (p *places) idlest() (idlest *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns) < p.limit {
		return nil
	}
	now, most := elapsed(), time.Duration(0)
	for range candidates {
		c := p.conns[rand.IntN(len(p.conns))]
		quiet := c.quiet(now)
		if idleness := (quiet + p.grace) / time.Duration(c.idleFactor.Load()); quiet > 0 && idleness > most {
			idlest, most = c, idleness
		}
	}
	if idlest == nil || idlest.quiet(now) < p.grace {
		return nil
	}
	return idlest
}

func (p *places) leave(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.conns) - 1
	p.conns[c.index] = p.conns[last]
	p.conns[c.index].index = c.index
	p.conns[last], p.conns = nil, p.conns[:last]
}

func (p *places) all() []*conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.conns)
}

func (p *places) taken() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.conns)
}
