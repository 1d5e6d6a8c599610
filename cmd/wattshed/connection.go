package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	defaultRouter = "127.0.0.1:8086"
	// manageRetry rides out an election, and still tells a person soon that nothing is there.
	manageRetry = 5 * time.Second
	// patientRouters bounds that wait where many are listed.
	patientRouters = 6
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

// addCompressionFlags adds two switches that are off by default. They take a write from 96 bytes a point to about 20, but cost both ends
// more time than that saves on a good network. Use --zstd where bytes are dear: see "What binds a small router" in journal/door.md.
func addCompressionFlags(set *pflag.FlagSet, config *client.Config) {
	set.BoolVar(&config.Zstd, "zstd", false, "compress the requests, for slow links and small routers")
	set.BoolVar(&config.Gzip, "gzip", false, "compress them with gzip, which costs a router over twice as much")
}

// configure puts the flags into config.
func (c *connection) configure(config *client.Config) error {
	roots, err := auth.TrustedRoots(c.caFile)
	config.URLs, config.Token, config.TLS = c.urls, c.token, &tls.Config{RootCAs: roots}
	return err
}

// openToManage returns a client that has manageRetry for each router, since one without control takes that long to refuse.
func (c *connection) openToManage() (*client.Client, error) {
	return c.open(client.Config{RetryFor: manageRetry * time.Duration(max(1, min(len(c.urls), patientRouters)))})
}

// open returns a client for the flags, with the rest of its configuration from config.
func (c *connection) open(config client.Config) (*client.Client, error) {
	if err := c.configure(&config); err != nil {
		return nil, err
	}
	api, err := client.New(config)
	if err != nil {
		return nil, usagef("--url: %w", err)
	}
	return api, nil
}

// withClient makes cmd a command that calls a cluster.
func withClient(cmd *cobra.Command, run func(cmd *cobra.Command, api *client.Client, args []string) error) *cobra.Command {
	conn := addConnectionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		api, err := conn.openToManage()
		if err != nil {
			return err
		}
		defer api.Close()
		return run(cmd, api, args)
	}
	return cmd
}

// withHint adds what to try to the errors of reaching a cluster.
func withHint(err error) error {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w\nIs a cluster running there? Start one with `wattshed up`, or give its --url", err)
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return fmt.Errorf("%w\nGive the cluster's ca.crt with --ca, and use a host name that its certificate lists", err)
	}
	return err
}
