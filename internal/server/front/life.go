package front

import (
	"context"
	"math/rand/v2"
	"time"
)

// A load balancer that deals connections can give a new or restarted router its share only as other connections end.
// So a router ends each of its own once after it has heard of such a router, between two requests. Each connection has
// its own moment, or all would repeat their handshakes together.

const (
	// Connections end from redealFrom after the news, which gives the balancer time to notice too, until redealUntil.
	redealFrom, redealUntil = 5 * time.Second, 20 * time.Second
	// They also end at an age in this range, for a balancer that is slower than that.
	shortestLife, longestLife = 5 * time.Minute, 10 * time.Minute

	// A router that is told to stop serves on until no write has come for quietFor, and for noticeFor at most.
	// That is the time that load balancers and clients have to turn elsewhere.
	quietFor, noticeFor = time.Second, 5 * time.Second
	// StoppingHeader is on the answers during that time.
	StoppingHeader = "Wattshed-Stopping"
	// UnreadyHeader is on the answers of a node that fails /ready.
	UnreadyHeader = "Wattshed-Unready"
	// TimeHeader is on the answers of a router that is short of time. It says "robbed" if its host takes much of that, and otherwise "busy".
	TimeHeader = "Wattshed-Time"
	// GroupsFullHeader is on a refusal that any other router would give too.
	GroupsFullHeader = "Wattshed-Groups-Full"
)

// life decides when a connection ends.
type life struct {
	opened time.Duration
	lot    float64 // where in each range its moment lies
}

func newLife(now time.Duration) life { return life{now, rand.Float64()} }

func (l life) within(from, until time.Duration) time.Duration {
	return from + time.Duration(l.lot*float64(until-from))
}

// over reports whether the connection's time is up. news is when the last router came, or 0.
func (l life) over(now, news time.Duration) bool {
	return now > l.opened+l.within(shortestLife, longestLife) ||
		news != 0 && l.opened < news+redealFrom && now > news+l.within(redealFrom, redealUntil)
}

// ends reports whether the answer that is being made should be the connection's last.
func (s *Server) ends(c *conn, now time.Duration) bool {
	return s.stopping.Load() || c.life.over(now, time.Duration(s.news.Load()))
}

// SetReady tells the server whether its node is ready.
func (s *Server) SetReady(ready bool) { s.unready.Store(!ready) }

// SetPlight tells the server whether its node is robbed, or busy.
func (s *Server) SetPlight(robbed, busy bool) {
	s.robbed.Store(robbed)
	s.busy.Store(busy)
}

// plight returns the value of TimeHeader, or "".
func (s *Server) plight() string {
	switch {
	case s.robbed.Load():
		return "robbed"
	case s.busy.Load():
		return "busy"
	}
	return ""
}

// Redeal tells the server that another router has become ready. One that has had no write has nothing to give up.
func (s *Server) Redeal() {
	if s.lastWrite.Load() != 0 {
		s.news.Store(int64(elapsed()))
	}
}

// wrote records a write, roughly, so that processors seldom contend for the record.
func (s *Server) wrote(now time.Duration) {
	if last := time.Duration(s.lastWrite.Load()); last == 0 || now-last > time.Millisecond {
		s.lastWrite.Store(int64(now))
	}
}

// Closing returns a context that ends when the port should close, which is some time after Stop has ended.
func (s *Server) Closing() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(s.Stop, func() {
		defer cancel()
		s.stopping.Store(true)
		for end := elapsed() + noticeFor; s.lastWrite.Load() != 0; {
			left := min(time.Duration(s.lastWrite.Load())+quietFor, end) - elapsed()
			if left <= 0 {
				return
			}
			time.Sleep(left)
		}
	})
	return ctx
}
