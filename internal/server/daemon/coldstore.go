package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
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
	// IsPart and Parts are as in coldstore.Config.
	IsPart bool
	Parts  []string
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
	scheme, transport := p.wayToParts()
	store, err := coldstore.Open(ctx, coldstore.Config{
		Dir: config.Dir, Key: key, Delay: config.Delay, Log: config.Log, Admitted: front.Trust,
		IsPart: config.IsPart, Parts: config.Parts, PartsScheme: scheme, PartsTransport: transport,
	})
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

// wayToParts uses TLS if this process does, and then calls only hosts that may be a cold store.
func (p *process) wayToParts() (scheme string, _ http.RoundTripper) {
	if p.guard.Credentials == nil {
		return "http", bucket.PartsTransport(nil, nil)
	}
	return "https", bucket.PartsTransport(p.guard.Credentials.Roots, func(certificate *x509.Certificate) error {
		if !p.guard.Credentials.Vouches(certificate) {
			return nil
		}
		return auth.Holder{Certificate: certificate}.Allows(auth.ColdStoreRole)
	})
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
