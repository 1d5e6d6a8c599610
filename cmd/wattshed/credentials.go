package main

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func newCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credentials HOST[,ALIAS...]...",
		Short: "Issue the certificates and secrets that a cluster needs beyond loopback",
		Long: "Credentials writes one folder for each host, to be copied there and given as --credentials.\n" +
			"List every name and address by which others reach a host, its load balancer's too.\nThe first run also creates the " +
			"cluster's authority, an admin token, a monitor token and a key\n" +
			"for cold-store. Run it again on the same --out to add a host or renew a certificate.",
		GroupID: groupRun,
		Args:    positional(1, math.MaxInt, "the names of one or more hosts"),
		Example: "  wattshed credentials --out secrets --roles control,store db1.example.net,10.0.0.1 db2.example.net\n" +
			"  wattshed credentials --out secrets --roles router in1.example.net,balancer.example.net",
	}
	dir := cmd.Flags().String("out", "wattshed-credentials", "the operator's `folder`, which stays off the cluster's hosts")
	roles := cmd.Flags().StringSlice("roles", nil, "what the hosts may be: any of "+strings.Join(auth.Roles, ", ")+" (default: as before; a new host needs them)")
	cmd.RunE = func(cmd *cobra.Command, hosts []string) error {
		for _, host := range hosts {
			hostDir, err := auth.Issue(*dir, strings.Split(host, ","), *roles...)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), hostDir)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Copy each of those folders to its host, and keep the rest of %s private. To manage the cluster:\n"+
			"  export WATTSHED_CA=%s WATTSHED_TOKEN=$(cat %s)\n", *dir, filepath.Join(*dir, auth.AuthorityFile), filepath.Join(*dir, auth.AdminTokenFile))
		return nil
	}
	return cmd
}
