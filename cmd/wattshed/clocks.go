package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
)

func newAcceptClocksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-clocks",
		Short: "Have cluster time follow a jump of the clocks now",
		Long: "Cluster time follows no large jump of the clocks by itself, and a long stop of all nodes looks like one.\n" +
			"This sets it by control's clocks. Check their time in `wattshed status` first: data goes cold and expires by it, for good.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed accept-clocks",
	}
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		if err := api.Call(cmd.Context(), http.MethodPost, "/v1/clocks/accept", nil, nil); err != nil {
			return err
		}
		status, err := api.Status(cmd.Context())
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Cluster time is %s.\n", formatInstant(status.Time))
		}
		return err
	})
}
