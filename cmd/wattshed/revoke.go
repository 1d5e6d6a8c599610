package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/api"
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
	conn := addConnectionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, hosts []string) (err error) {
		request := cluster.RevokeRequest{Hosts: hosts, IssuedBefore: time.Now()}
		if *since != "" {
			request.TokensSince, err = parseWhen(*since, time.Now(), time.UTC)
			if err != nil {
				return usageError{err}
			}
		} else if len(hosts) == 0 {
			return usagef("name a host, or give --tokens-since")
		}
		done, err := revoke(cmd, *conn, request)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusConflict {
			// A node cannot carry out the revocation of a host that it shares with control's leader.
			if conn.urls = otherControlURLs(cmd.Context(), *conn, hosts); len(conn.urls) > 0 {
				if done, err = revoke(cmd, *conn, request); err != nil {
					err = fmt.Errorf("%w\nThe other members of control did not do it either: %w", refusal, err)
				}
			}
		}
		if err != nil {
			return err
		}
		return show(done, func(out io.Writer) { describeRevoked(out, request, done) })
	}
	return cmd
}

func revoke(cmd *cobra.Command, conn connection, request cluster.RevokeRequest) (done cluster.Revoked, _ error) {
	c, err := conn.openToManage()
	if err != nil {
		return done, err
	}
	defer c.Close()
	if err = c.Call(cmd.Context(), http.MethodPost, "/v1/revoke", request, &done); err == nil {
		warnOfUnreached(cmd, c, done.Nodes)
	}
	return done, err
}

// otherControlURLs returns those of control's followers whose addresses name none of some hosts, if the connection names one.
func otherControlURLs(ctx context.Context, conn connection, hosts []string) (urls []string) {
	named := func(address string) bool {
		u, err := url.Parse(address)
		return err == nil && slices.Contains(hosts, u.Hostname())
	}
	if !slices.ContainsFunc(conn.urls, named) {
		return nil
	}
	c, err := conn.openToManage()
	if err != nil {
		return nil
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil {
		return nil
	}
	for _, n := range status.Nodes {
		// Hosts have names only with credentials, and so with TLS.
		if address := "https://" + n.HTTP; slices.Contains(n.Roles, string(cluster.Control)) && !n.ControlLeader && !named(address) {
			urls = append(urls, address)
		}
	}
	return urls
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

// warnOfUnreached follows a revocation, and names the nodes that may lack it, but for those that it has cut off.
func warnOfUnreached(cmd *cobra.Command, c *client.Client, cutOff []string) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	var unreached api.Unreached
	if err := c.Call(ctx, http.MethodGet, "/v1/unreached", nil, &unreached); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "The revocation is made, but which nodes it has reached is not known: %v\n", err)
	} else if nodes := slices.DeleteFunc(unreached.Nodes, func(name string) bool { return slices.Contains(cutOff, name) }); len(nodes) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "The revocation may not have reached %s. A node that runs learns of it from control or, through any store, "+
			"from the cold store. Stop one that clients can reach and that reaches neither.\n", strings.Join(nodes, ", "))
	}
}
