package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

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
		go p.followCredentials(ctx, func(auth.Holder) error { return nil })
	}
	store, err := coldstore.Open(coldstore.Config{Dir: config.Dir, Key: key, Delay: config.Delay, Log: config.Log})
	if err != nil {
		return err
	}
	defer store.Close()
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	listener = store.Admit(listener)
	if secure := p.serverTLS(); secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	// The store checks S3 signatures itself, so its route asks for no token.
	objects := api.Route{Pattern: "/", Scope: auth.Public, Handler: store.ServeHTTP}
	routes := append(api.ProcessRoutes(func() error { return nil }, p.registry), objects)
	return p.serve(ctx, p.httpServer(api.NewHandler(routes, &p.guard, p.registry)), listener)
}
