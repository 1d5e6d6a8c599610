package main

import (
	"io"
	"log/slog"
	"net"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/server/daemon"
)

// addProcessFlags adds the flags that every server has. The function that it returns reads them.
func addProcessFlags(cmd *cobra.Command) func() (daemon.Options, error) {
	options := daemon.Options{Version: version()}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "`folder` of this process's data (required)")
	flags.StringVar(&options.CredentialsDir, "credentials", "", "this host's `folder` from \"wattshed credentials\"; turns on TLS and tokens")
	flags.BoolVar(&options.Insecure, "insecure", false, "listen beyond loopback without credentials, and let anyone in")
	flags.StringSliceVar(&options.BrowserHosts, "browser-host", nil, "with --insecure, the domain `names`, with no port, under which a browser may open this process")
	logFormat := addLogFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("credentials", "insecure")
	return func() (daemon.Options, error) {
		handler, err := logFormat()
		if err != nil {
			return options, err
		}
		if options.Dir == "" {
			return options, usagef("--dir is missing")
		}
		// A server outlives the reader of its log.
		signal.Ignore(syscall.SIGPIPE)
		options.Log, options.LogEnd = daemon.NewLog(cmd.ErrOrStderr(), handler)
		slog.SetDefault(options.Log)
		cmd.Root().SetErr(options.LogEnd)
		return options, nil
	}
}

// addLogFlags returns what makes a log's handler once the flags are parsed.
func addLogFlags(cmd *cobra.Command) func() (func(io.Writer) slog.Handler, error) {
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	format := cmd.Flags().String("log-format", "text", "text (key=value) or json")
	return func() (func(io.Writer) slog.Handler, error) {
		switch handling := (&slog.HandlerOptions{Level: level}); *format {
		case "text":
			return func(out io.Writer) slog.Handler { return slog.NewTextHandler(out, handling) }, nil
		case "json":
			return func(out io.Writer) slog.Handler { return slog.NewJSONHandler(out, handling) }, nil
		}
		return nil, usagef("--log-format %q is neither text nor json", *format)
	}
}

func checkAddress(flag, address string) error {
	if address == "" {
		return usagef("--%s is missing; give it as HOST:PORT", flag)
	}
	_, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return usagef("--%s %q should be HOST:PORT, such as 127.0.0.1:7086, with no http://", flag, address)
	}
	return nil
}
