package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func newUpCommand() *cobra.Command {
	var config local.Config
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine, one process for each node",
		Long: "Up starts the nodes and a cold store, forms the cluster, and runs until it is interrupted.\n" +
			"It restarts a process that dies, and all end with it. A cluster that is already in the folder resumes.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed up\n  wattshed up --dir /tmp/grid --stores 5 --hot-retention 1d",
	}
	settings, flags := addClusterFlags(cmd), cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "wattshed-data", "`folder` for every process's data and log")
	flags.IntVar(&config.Stores, "stores", 0, "store nodes, of which the first three also form the control group (default 3)")
	flags.IntVar(&config.Routers, "routers", 0, "router nodes (default 1)")
	flags.StringVar(&config.RouterAddress, "http", defaultRouter, "loopback `HOST:PORT` of the first router")
	flags.StringVar(&config.RestoreFrom, "restore-from", "", "`URL` of a backup, or a lost cluster's cold URL, to form the new cluster from")
	flags.StringVar(&config.SourceCA, "ca", "", "`file` with the authority of that URL's service, such as its cluster's ca.crt")
	flags.Uint64("site", 0, "`number` of the copy to restore, if several have written to that URL")
	flags.String("as-of", "", "`time` of the backup or history to restore, in RFC 3339")
	flags.Bool("without-loan", false, withoutLoanHelp)
	flags.BoolVar(&config.Secure, "secure", false, "issue credentials, and require TLS and tokens")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if (flags.Changed("stores") && config.Stores < 1) || (flags.Changed("routers") && config.Routers < 1) {
			return usagef("a cluster needs at least one store and one router")
		}
		if err := checkAddress("http", config.RouterAddress); err != nil {
			return err
		}
		config.Settings, config.Check = settings.arguments(config.RestoreFrom != ""), settings.checkLocal
		if config.RestoreFrom != "" {
			config.Check, config.Said = nil, cmd.OutOrStdout()
		}
		for _, name := range []string{"site", "as-of", "without-loan"} {
			if flags.Changed(name) && config.RestoreFrom == "" {
				return usagef("--%s needs --restore-from", name)
			}
			if flags.Changed(name) {
				config.Settings = append(config.Settings, "--"+name+"="+cmd.Flag(name).Value.String())
			}
		}
		running, err := local.Start(cmd.Context(), config)
		if err != nil {
			return err
		}
		defer running.Close()
		describeLocal(cmd.OutOrStdout(), running, config.Dir)
		running.KeepUp(cmd.Context(), cmd.ErrOrStderr())
		return nil
	}
	return cmd
}

// checkLocal finds the mistakes that init would, given what a local cluster adds to the settings.
func (f *clusterFlags) checkLocal(stores int) error {
	given := *f
	given.settings.ColdURL = cmp.Or(f.settings.ColdURL, local.ColdStore)
	if !f.set.Changed("replicas") {
		given.settings.Replicas = min(f.settings.Replicas, stores)
	}
	_, err := given.request(stores)
	return err
}

func describeLocal(out io.Writer, running *local.Cluster, dir string) {
	urls := running.RouterURLs()
	fmt.Fprintf(out, "Wattshed is up at %s (open it in a browser for the console).\n", strings.Join(urls, " and "))
	fmt.Fprintf(out, "Data and logs are in %s. Stop with Ctrl-C; the same command resumes.\n", dir)
	if running.ClientConfig().TLS != nil {
		fmt.Fprintf(out, "For the other commands:\n  export WATTSHED_URL=%s WATTSHED_CA=%s WATTSHED_TOKEN=$(cat %s)\n", urls[0],
			filepath.Join(running.CredentialsDir(), auth.AuthorityFile), filepath.Join(running.CredentialsDir(), auth.AdminTokenFile))
	}
}
