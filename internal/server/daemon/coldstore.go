package daemon

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

// coldGrace is how long a caller of a crowded cold store has to show its key.
const coldGrace = 2 * time.Second

// ColdStoreConfig describes a cold store's process.
type ColdStoreConfig struct {
	Options
	Listen string
	Delay  time.Duration
}

// RunColdStore serves a folder as object storage until the context ends.
func RunColdStore(ctx context.Context, config ColdStoreConfig) error {
	var key coldstore.Key
	if config.CredentialsDir != "" {
		key = coldstore.Key{ID: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY")}
		if key.ID == "" || key.Secret == "" {
			return errors.New("with --credentials, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the key that nodes sign with; " + auth.ColdKeyFile + " in that folder holds one")
		}
	}
	p, err := openProcess(config.Options, config.Listen)
	if err != nil {
		return err
	}
	defer p.lock.Close()
	if p.guard.Credentials != nil {
		fits := func(holder auth.Holder) error { return holder.Allows(auth.ColdStoreRole) }
		if err := fits(p.guard.Credentials.Holder()); err != nil {
			return err
		}
		go p.followCredentials(ctx, fits)
	}
	store, err := coldstore.Open(coldstore.Config{Dir: config.Dir, Key: key, Delay: config.Delay, Log: config.Log, Admitted: front.Trust})
	if err != nil {
		return err
	}
	defer store.Close()
	// The store checks S3 signatures itself, so its route asks for no token.
	objects := api.Route{Pattern: "/", Scope: auth.Public, Handler: store.ServeHTTP}
	routes := append(api.ProcessRoutes(func() error { return nil }, p.registry), objects)
	server, err := p.coldPort(ctx, api.NewHandler(routes, &p.guard, p.registry))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	return p.serve(ctx, server, listener)
}

// coldPort accepts only as many connections as the cold store has open files for. Further callers
// displace those that have shown no key, or else wait in the system's queue.
func (p *process) coldPort(ctx context.Context, handler http.Handler) (server *front.Server, err error) {
	places, err := coldstore.ConnectionLimit()
	if err != nil {
		return nil, err
	}
	sharing := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Idle connections never take more than half of the places.
		if taken, _ := server.Connections(); 2*taken > places {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return front.New(front.Config{HTTP: p.httpServer(sharing), TLS: p.serverTLS(), Places: places, Grace: coldGrace, Stop: ctx})
}
