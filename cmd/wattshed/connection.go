package main

import (
	"crypto/tls"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/auth"
)

const (
	defaultRouter = "127.0.0.1:8086"
	// idleConnections is how many connections to one router stay open between requests.
	idleConnections = 256
)

// connection holds the flags that say how to reach a cluster over HTTP.
type connection struct {
	urls   []string
	token  string
	caFile string
}

func addConnectionFlags(cmd *cobra.Command) *connection {
	c := new(connection)
	cmd.Flags().StringSliceVar(&c.urls, "url", []string{"http://" + defaultRouter}, "HTTP address of a router; list several to fail over")
	cmd.Flags().StringVar(&c.token, "token", "", "access token; WATTSHED_TOKEN keeps it out of the process list")
	cmd.Flags().StringVar(&c.caFile, "ca", "", "PEM `file` of an authority to trust for HTTPS, such as the cluster's ca.crt")
	return c
}

// httpClient checks the flags and returns a client that trusts the authority that they name.
func (c *connection) httpClient() (*http.Client, error) {
	if len(c.urls) == 0 {
		return nil, usagef("--url is empty")
	}
	for _, address := range c.urls {
		if u, err := url.Parse(address); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, usagef("--url %q should look like http://HOST:PORT or https://HOST:PORT", address)
		}
	}
	roots, err := auth.TrustedRoots(c.caFile)
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, idleConnections
	return &http.Client{Transport: transport}, nil
}
