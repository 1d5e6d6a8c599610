package main

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// handOverWait is how long the maintenance command waits for the nodes to lead nothing.
const handOverWait = 2 * time.Minute

func newMaintenanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintenance NODE...",
		Short: "Let nodes be away for a time without being replaced",
		Long: "The nodes hand over what they lead, and the command returns once they have. Nothing is rebuilt for\n" +
			"their absence during that time. It refuses if a group or control would lose its majority.",
		GroupID: groupManage,
		Args:    positional(0, math.MaxInt, "the names of nodes (`wattshed status` lists them)"),
		Example: "  wattshed maintenance s1 s4 --for 30m\n  wattshed maintenance s1 s4 --for 0",
	}
	length := 30 * time.Minute
	cmd.Flags().Var((*duration)(&length), "for", "how long, from now; 0 ends the maintenance")
	self := cmd.Flags().Bool("self", false, "in place of names: the node at --url")
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, names []string) error {
		if *self == (len(names) > 0) {
			return usagef("give the names of nodes, which `wattshed status` lists, or --self")
		}
		request := cluster.MaintenanceRequest{Nodes: names, For: length}
		if err := api.Call(cmd.Context(), http.MethodPost, "/v1/maintenance", request, &request); err != nil {
			return err
		}
		listed := strings.Join(request.Nodes, ", ")
		if length == 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "Maintenance is over for %s.\n", listed)
			return nil
		}
		handedOver := func(s client.Status) bool {
			return len(s.Nodes) > 0 && !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool {
				return slices.Contains(request.Nodes, n.Name) && (n.Leads > 0 || n.ControlLeader)
			})
		}
		if status, err := awaitStatus(cmd.Context(), api, handOverWait, handedOver); !handedOver(status) {
			return cmp.Or(err, fmt.Errorf("maintenance has begun, but not every leadership has left %s after %v", listed, handOverWait))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s can stop now, and must be back within %s.\n", listed, (*duration)(&length))
		return nil
	})
}
