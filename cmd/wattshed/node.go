package main

import (
	"cmp"
	"math"
	"net"
	"os"
	"regexp"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/daemon"
)

var (
	nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)
	allRoles        = []cluster.Role{cluster.Control, cluster.Store, cluster.Router}
)

func newNodeCommand() *cobra.Command {
	var config daemon.NodeConfig
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: "The same command line starts a node for the first time, restarts it, and brings it back on an\n" +
			"empty or old disk. On SIGTERM it finishes its requests and hands over its leadership.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed node --name n1 --roles control,store,router --dir data/n1 \\\n" +
			"    --listen 127.0.0.1:7086 --http 127.0.0.1:8086 --control 127.0.0.1:7086",
	}
	options, flags := addProcessFlags(cmd), cmd.Flags()
	roles := flags.StringSlice("roles", nil, "any of control, store and router (required)")
	flags.StringVar(&config.Name, "name", "", "the node's name, unique in the cluster (required)")
	flags.StringVar(&config.Zone, "zone", "", "the node's failure domain; replicas go to distinct zones where there are enough")
	flags.StringVar(&config.Listen, "listen", "", "`HOST:PORT` for other nodes (required)")
	flags.StringVar(&config.Advertise, "advertise", "", "`HOST:PORT` at which other nodes reach this one (default: --listen, with the host name for a wildcard)")
	flags.StringVar(&config.HTTP, "http", "", "`HOST:PORT` for clients, health checks and metrics (required)")
	flags.StringSliceVar(&config.Control, "control", nil, "node-to-node addresses of the control members (required)")
	flags.DurationVar(&config.ClockOffset, "clock-offset", 0, "shift this process's wall clock, for fault tests")
	flags.StringVar(&config.Drill, "drill", "", "run copies of a cluster's disks as the drill of this `name`, which changes buckets only under drills/NAME")
	flags.StringVar(&config.AccessLog, "access-log", "", "add a line of JSON to this `file` for each read, and refuse reads while that fails")
	reserve := flags.String("reserve-memory", "0", "`size` of the memory that a store allocates at its start for new meters, such as 2GiB")
	for _, name := range []string{"name", "roles", "listen", "http", "control"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var rolesErr, reserveErr error
		config.Options, err = options()
		config.Roles, rolesErr = parseRoles(*roles)
		config.ReserveBytes, reserveErr = parseSize("reserve-memory", *reserve)
		config.Advertise = cmp.Or(config.Advertise, reachable(config.Listen))
		if err = cmp.Or(err, rolesErr, reserveErr, checkDrill(cmd, config.Drill), checkNode(&config)); err != nil {
			return err
		}
		defer config.LogEnd.Flush()
		return daemon.RunNode(cmd.Context(), config)
	}
	return cmd
}

var drillName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

// checkDrill refuses an empty name too, since an unset variable would otherwise let a drill loose on the bucket.
func checkDrill(cmd *cobra.Command, name string) error {
	if cmd.Flags().Changed("drill") && !drillName.MatchString(name) {
		return usagef("--drill needs a name of up to 64 letters, digits, hyphens and underscores")
	}
	return nil
}

// reachable puts the machine's name in place of a wildcard host. checkNode refuses what it cannot mend.
func reachable(listen string) string {
	host, port, err := net.SplitHostPort(listen)
	if err != nil || !daemon.IsWildcard(host) {
		return listen
	}
	host, _ = os.Hostname()
	return net.JoinHostPort(host, port)
}

// parseRoles returns each named role once, in a fixed order.
func parseRoles(names []string) ([]cluster.Role, error) {
	for _, name := range names {
		if !slices.Contains(allRoles, cluster.Role(name)) {
			return nil, usagef("--roles takes control, store and router, not %q", name)
		}
	}
	if len(names) == 0 {
		return nil, usagef("--roles is empty")
	}
	return slices.DeleteFunc(slices.Clone(allRoles), func(role cluster.Role) bool { return !slices.Contains(names, string(role)) }), nil
}

func parseSize(flag, size string) (int64, error) {
	bytes, err := humanize.ParseBytes(size)
	if err != nil || bytes > math.MaxInt64 {
		return 0, usagef("--%s takes a size such as 2GiB, not %q", flag, size)
	}
	return int64(bytes), nil
}

func checkNode(config *daemon.NodeConfig) error {
	err := cmp.Or(checkAddress("listen", config.Listen), checkAddress("advertise", config.Advertise), checkAddress("http", config.HTTP))
	for _, address := range config.Control {
		err = cmp.Or(err, checkAddress("control", address))
	}
	host, _, _ := net.SplitHostPort(config.Advertise)
	switch {
	case err != nil:
		return err
	case !nodeNamePattern.MatchString(config.Name):
		return usagef("--name is up to 128 letters, digits and _.-, and starts with a letter or a digit")
	case daemon.IsWildcard(host):
		return usagef("other nodes cannot dial %s; say where they reach this one with --advertise HOST:PORT", config.Advertise)
	case config.Listen == config.HTTP:
		return usagef("--listen, for nodes, and --http, for clients, need different ports")
	case slices.Contains(config.Control, config.HTTP):
		return usagef("--control lists the members' --listen addresses, and %s is an --http address", config.HTTP)
	}
	return nil
}
