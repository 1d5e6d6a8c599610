package main

import (
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func newSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "split PARTITION",
		Short:   "Split a partition, from a threshold that the cluster picks",
		Args:    positional(1, 1, "one partition id (`wattshed partitions` lists them)"),
		Example: "  wattshed split 7\n  wattshed split 7 --at north/ --at south/",
	}
	at := cmd.Flags().StringArray("at", nil, "meter `id` that begins a new partition; repeat for more cuts (default: halve the load)")
	return withChange(cmd, func(ids []client.PartitionID) client.Change { return client.Change{Split: ids[0], At: *at} })
}

func newMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge PARTITION PARTITION...",
		Short:   "Merge neighbouring partitions",
		Args:    positional(2, math.MaxInt, "the ids of two or more neighbouring partitions"),
		Example: "  wattshed merge 8 9",
	}
	return withChange(cmd, func(ids []client.PartitionID) client.Change { return client.Change{Merge: ids} })
}

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move PARTITION",
		Short:   "Send a partition's future points to other stores",
		Args:    positional(1, 1, "one partition id, and the store as --to"),
		Example: "  wattshed move 10 --to s4",
	}
	to := cmd.Flags().String("to", "", "`store` that must hold a replica (default: less loaded stores)")
	return withChange(cmd, func(ids []client.PartitionID) client.Change { return client.Change{Move: ids[0], To: *to} })
}

// withChange makes cmd a command that takes partition ids and asks for one scheme.
func withChange(cmd *cobra.Command, change func([]client.PartitionID) client.Change) *cobra.Command {
	cmd.GroupID = groupManage
	requestID := cmd.Flags().String("request-id", "", "repeating a request with the same id changes nothing more (default: a random one)")
	hold := cluster.DefaultHold
	cmd.Flags().Var((*duration)(&hold), "hold", "the autopilot does not undo the change for this long")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		ids := make([]client.PartitionID, len(args))
		for i, arg := range args {
			id, err := strconv.ParseUint(arg, 10, 32)
			if err != nil || id == 0 {
				return usagef("%q is not a partition id; `wattshed partitions` lists them", arg)
			}
			ids[i] = client.PartitionID(id)
		}
		scheme, err := api.ChangeAndHold(cmd.Context(), *requestID, hold, change(ids))
		if err != nil {
			return err
		}
		return show(scheme, func(out io.Writer) {
			fmt.Fprintf(out, "Scheme %d places the points stamped from %s on.\n", scheme.Version, formatInstant(scheme.Effective))
		})
	})
}
