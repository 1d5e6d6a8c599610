package main

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke [HOST...]",
		Short: "Shut out hosts whose keys have leaked, and the tokens that an intruder may have made",
		Long: "Revoke ends every certificate issued so far to each HOST, which is the first name given to\n" +
			"`wattshed credentials`. Their nodes are cut off, and their replicas are rebuilt elsewhere if they can be.\n" +
			"Run it on the machine that issues the certificates: a later one counts, by that machine's clock.",
		GroupID: groupManage,
		Args:    positional(0, math.MaxInt, "the names of hosts"),
		Example: "  wattshed revoke db2.example.net --tokens-since 3d",
	}
	since := cmd.Flags().String("tokens-since", "", "also revoke the tokens created since this `time`, date or age")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, hosts []string) (err error) {
		request := cluster.RevokeRequest{Hosts: hosts, IssuedBefore: time.Now()}
		if *since != "" {
			request.TokensSince, err = parseWhen(*since, time.Now(), time.UTC)
			if err != nil {
				return usageError{err}
			}
		} else if len(hosts) == 0 {
			return usagef("name a host, or give --tokens-since")
		}
		var done cluster.Revoked
		if err := c.Call(cmd.Context(), http.MethodPost, "/v1/revoke", request, &done); err != nil {
			return err
		}
		return show(done, func(out io.Writer) { describeRevoked(out, request, done) })
	})
}

func describeRevoked(out io.Writer, request cluster.RevokeRequest, done cluster.Revoked) {
	for _, name := range done.Tokens {
		fmt.Fprintf(out, "Token %s is revoked.\n", name)
	}
	if !request.TokensSince.IsZero() && len(done.Tokens) == 0 {
		fmt.Fprintln(out, "No token was created since then.")
	}
	for _, name := range done.Nodes {
		if slices.Contains(done.Retiring, name) {
			fmt.Fprintf(out, "Node %s is cut off, and retiring. Keep its folder until `wattshed status` shows it retired; it can then return with a new certificate, an empty folder and `wattshed retire --undo`.\n", name)
		} else {
			fmt.Fprintf(out, "Node %s is cut off. Keep its folder, which may hold a last copy. Give it a new certificate, or replace it and retire it.\n", name)
		}
	}
	for _, host := range done.Unmatched {
		fmt.Fprintf(out, "The certificates of %s are revoked, but no node has joined with one. A host's name is that of its folder in hosts/.\n", host)
	}
}
