package reader

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

const (
	// retryFor outlasts a change of leader.
	retryFor = 10 * time.Second
	// schemaLife is how long a schema is used again.
	schemaLife = time.Minute
)

// access says where a cluster is, and who asks.
type access struct {
	URL, Token string
	CAFile     string `json:"ca_file"`
}

// clusters keeps a session's connections from one scan to the next.
type clusters struct {
	mu    sync.Mutex
	known map[access]*cluster
}

type cluster struct {
	api *client.Client

	mu      sync.Mutex
	schema  client.Schema
	fetched time.Time
}

func (c *clusters) get(a access) (*cluster, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known[a] != nil {
		return c.known[a], nil
	}
	api, err := connect(a)
	if err != nil {
		return nil, &failure{badQuestion, err.Error(), "Correct the server's options with ALTER SERVER."}
	}
	if c.known == nil {
		c.known = map[access]*cluster{}
	}
	c.known[a] = &cluster{api: api}
	return c.known[a], nil
}

func connect(a access) (*client.Client, error) {
	config := client.Config{URLs: strings.Fields(strings.ReplaceAll(a.URL, ",", " ")), Token: a.Token, RetryFor: retryFor}
	if a.CAFile != "" {
		authority, err := os.ReadFile(a.CAFile)
		if err != nil {
			return nil, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(authority) {
			return nil, fmt.Errorf("%s holds no certificate", a.CAFile)
		}
	}
	return client.New(config)
}

// freshSchema may lack the labels, since a scan that names none must not wait for them.
func (c *cluster) freshSchema(ctx context.Context) (schema client.Schema, _ error) {
	err := c.api.Call(ctx, http.MethodGet, "/v1/schema?labels=false", nil, &schema)
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status == http.StatusBadRequest {
		schema, err = c.api.Schema(ctx) // That router has yet to be upgraded.
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.schema, c.fetched = schema, time.Now()
	}
	return schema, err
}

// recentSchema is for what never changes: the cold bucket, and the first field.
func (c *cluster) recentSchema(ctx context.Context) (client.Schema, error) {
	c.mu.Lock()
	schema, isRecent := c.schema, time.Since(c.fetched) < schemaLife
	c.mu.Unlock()
	if isRecent {
		return schema, nil
	}
	return c.freshSchema(ctx)
}
