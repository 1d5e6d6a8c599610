package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	// A load balancer that deals connections can give a new or restarted router its share only as others end. So
	// a router ends a connection with its first answer after a life that is drawn from this range. Connections that
	// began together would otherwise repeat their handshakes together.
	shortestLife, longestLife = 10 * time.Second, 20 * time.Second
	// A router that is told to stop serves on until no write has come for quietFor, and for noticeFor at most.
	// That is the time that load balancers and clients have to turn elsewhere.
	quietFor, noticeFor = time.Second, 5 * time.Second
	// stoppingHeader is on the answers during that time.
	stoppingHeader = "Wattshed-Stopping"
)

var errStopping = errors.New("the node is stopping")

// A door sends a router's clients away between two requests, so that none of them fails.
type door struct {
	stop      context.Context // ends when the process is told to stop
	lastWrite atomic.Pointer[time.Time]
}

type lifeKey struct{}

// drawLife lets a new connection's requests know when its life ends.
func drawLife(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, lifeKey{}, time.Now().Add(shortestLife+rand.N(longestLife-shortestLife)))
}

// keep puts the routes behind the door.
func (d *door) keep(routes []api.Route) []api.Route {
	for i, route := range routes {
		routes[i].Handler = func(w http.ResponseWriter, r *http.Request) {
			now, stopping := time.Now(), d.stop.Err() != nil
			if route.Scope == auth.Write {
				d.lastWrite.Store(&now)
			}
			if stopping {
				w.Header().Set(stoppingHeader, "true")
			}
			if end, _ := r.Context().Value(lifeKey{}).(time.Time); stopping || now.After(end) {
				w.Header().Set("Connection", "close")
			}
			route.Handler(w, r)
		}
	}
	return routes
}

func (d *door) ready() error {
	if d.stop.Err() != nil {
		return errStopping
	}
	return nil
}

// closing returns a context that ends when the port should close.
func (d *door) closing() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(d.stop, func() {
		defer cancel()
		for end := time.Now().Add(noticeFor); ; {
			last := d.lastWrite.Load()
			if last == nil || time.Since(*last) >= quietFor || time.Until(end) <= 0 {
				return
			}
			time.Sleep(min(quietFor-time.Since(*last), time.Until(end)))
		}
	})
	return ctx
}
