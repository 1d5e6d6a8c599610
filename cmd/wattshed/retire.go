package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "retire NODE",
		Short:   "Move every replica off a node, so that its disk can go",
		GroupID: groupManage,
		Args:    positional(1, 1, "the name of one node (`wattshed status` lists them)"),
		Example: "  wattshed retire s4 --wait 12h\n  wattshed retire s4 --undo",
	}
	wait := cmd.Flags().Duration("wait", 0, "wait up to this long for the node to be retired, and fail if it is not")
	undo := cmd.Flags().Bool("undo", false, "let a node that is retiring or retired serve again")
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		name := args[0]
		if *undo {
			err := api.Reinstate(cmd.Context(), name)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s is not retired, and serves whenever it runs.\n", name)
			}
			return err
		}
		if err := api.Retire(cmd.Context(), name); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is retiring. Keep its disk until `wattshed status` shows it as retired.\n", name)
		if *wait == 0 {
			return nil
		}
		retired := func(s client.Status) bool {
			return slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return n.Name == name && n.State == string(cluster.Retired) })
		}
		if status, err := awaitStatus(cmd.Context(), api, *wait, retired); !retired(status) {
			return cmp.Or(err, fmt.Errorf("%s is still retiring after %v%s", name, *wait, lossHint(status)))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is retired, and its disk can go.\n", name)
		return nil
	})
}

// lossHint says why a loss keeps a store from being retired.
func lossHint(status client.Status) string {
	for _, problem := range status.Problems {
		if problem.Kind == "points_lost" {
			return "; its disk may have points that are known to be missing, so start it or see `wattshed recover --dry-run`"
		}
	}
	if status.Settled {
		return "; if `wattshed recover` gave it up, its disk may have points that no other has, so start it on that disk or run `wattshed recover --accept-loss`"
	}
	return "; the cluster is not settled yet, and `wattshed status` says why"
}
