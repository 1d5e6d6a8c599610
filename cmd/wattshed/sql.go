package main

import (
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/sqlserver"
)

func newSQLCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sql",
		Short: "Serve SQL to PostgreSQL's clients",
		Long: "SQL runs a private PostgreSQL whose tables read the cluster. It needs PostgreSQL's server, and the extension that postgres/build\n" +
			"installs. The database is wattshed, the user is anything, and the password is a token with which that connection reads.",
		GroupID: groupData,
		Args:    noArguments,
		Example: "  wattshed sql --listen 127.0.0.1:5433 --dir sql\n  psql -h 127.0.0.1 -p 5433 wattshed",
	}
	var config sqlserver.Config
	flags, timeout := cmd.Flags(), duration(10*time.Minute)
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:5433", "`address` for PostgreSQL's clients")
	flags.StringVar(&config.Dir, "dir", "", "`folder` for PostgreSQL's scratch files and the server's own certificate (required)")
	flags.StringVar(&config.CertFile, "tls-cert", "", "PEM `file` of the certificate for clients, such as a host's node.crt (default: one that it signs itself)")
	flags.StringVar(&config.KeyFile, "tls-key", "", "PEM `file` of that certificate's key")
	flags.BoolVar(&config.Insecure, "insecure", false, "let other machines connect without TLS, and to a cluster that has no tokens")
	flags.StringVar(&config.User, "user", "nobody", "`account` that runs PostgreSQL, if this command runs as root")
	flags.Var(&timeout, "timeout", "longest that a statement may take")
	flags.Int64Var(&config.Rows, "max-rows", 100_000_000, "most rows that a statement may read from the cluster; 0 is no limit")
	memory := flags.String("memory", "2GiB", "`size` of the memory that each connection may take")
	flags.IntVar(&config.Connections, "connections", 64, "most connections at once")
	conn, logFormat := addConnectionFlags(cmd), addLogFlags(cmd)
	cobra.CheckErr(flags.MarkHidden("token")) // Each connection brings its own.
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Timeout, config.CAFile = time.Duration(timeout), conn.caFile
		if config.Memory, err = parseSize("memory", *memory); err != nil {
			return err
		}
		if err := checkSQLFlags(&config); err != nil {
			return err
		}
		if err := conn.configure(&config.Cluster); err != nil {
			return err
		}
		if _, err := client.New(config.Cluster); err != nil {
			return usagef("--url: %w", err)
		}
		handler, err := logFormat()
		if err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE) // A server outlives the reader of its log.
		config.Log = slog.New(handler(cmd.ErrOrStderr()))
		return sqlserver.Run(cmd.Context(), config)
	}
	return cmd
}

func checkSQLFlags(config *sqlserver.Config) error {
	const leastMemory, mostMemory, mostConnections, mostRows = 256 << 20, 128 << 30, 1000, 1e15
	switch {
	case config.Dir == "":
		return usagef("--dir is missing")
	case config.Timeout < time.Millisecond || config.Timeout > day:
		return usagef("--timeout must be from 1ms to 1d")
	case config.Rows < 0 || config.Rows > mostRows:
		return usagef("--max-rows must be from 0 to %d", int64(mostRows))
	case config.Memory < leastMemory || config.Memory > mostMemory:
		return usagef("--memory must be from 256MiB to 128GiB")
	case config.Connections < 1 || config.Connections > mostConnections:
		return usagef("--connections must be from 1 to %d", mostConnections)
	}
	return checkAddress("listen", config.Listen)
}
