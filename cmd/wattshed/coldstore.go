package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/server/daemon"
)

func newColdStoreCommand() *cobra.Command {
	var config daemon.ColdStoreConfig
	cmd := &cobra.Command{
		Use:     "cold-store",
		Short:   "Serve a folder as object storage for the cold tier",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed cold-store --dir /srv/cold --listen 127.0.0.1:9086",
	}
	options := addProcessFlags(cmd)
	cmd.Flags().StringVar(&config.Listen, "listen", "", "`HOST:PORT` to serve on (required)")
	cmd.Flags().DurationVar(&config.Delay, "delay", 0, "wait this long before each request, to stand in for a distant service")
	cmd.Flags().BoolVar(&config.IsPart, "part", false, "keep a share of the data of another cold store, which lists this one in --parts")
	cmd.Flags().StringSliceVar(&config.Parts, "parts", nil, "spread the data over the processes with --part at these `HOST:PORT,...`; their number and order are fixed at the first start")
	cmd.MarkFlagsMutuallyExclusive("part", "parts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Options, err = options()
		for _, address := range config.Parts {
			err = cmp.Or(err, checkAddress("parts", address))
		}
		if err = cmp.Or(err, checkAddress("listen", config.Listen)); err != nil {
			return err
		}
		defer config.LogEnd.Flush()
		return daemon.RunColdStore(cmd.Context(), config)
	}
	return cmd
}
