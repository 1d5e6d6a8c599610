package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild a replica group, or control, that has lost its majority for good",
		Long: "Recover gives up on the missing members, and with them on any point that only they had.\n" +
			"If they can still come back, start them instead. --dry-run says what would be lost.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed recover --dry-run\n  wattshed recover --group 3,4\n  wattshed recover --control",
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "list the groups without a majority, and change nothing")
	control := cmd.Flags().Bool("control", false, "rebuild the control group")
	groups := cmd.Flags().UintSlice("group", nil, "rebuild these replica `groups`")
	// A node's settings have a "control" too, and must never start a recovery.
	commandLineOnly(cmd.Flags(), "control", "group")
	cmd.MarkFlagsOneRequired("dry-run", "control", "group")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		request := cluster.RecoverRequest{Groups: []timeline.GroupID{}}
		for _, id := range *groups {
			request.Groups = append(request.Groups, timeline.GroupID(id))
		}
		if *control {
			request.Groups = append(request.Groups, cluster.ControlGroup)
		}
		if *dryRun {
			request.Groups = request.Groups[:0]
		}
		var answer struct {
			Losses []cluster.Loss `json:"losses"`
		}
		if err := api.Call(cmd.Context(), http.MethodPost, "/v1/recover", request, &answer); err != nil {
			return err
		}
		return show(answer, func(out io.Writer) { describeLosses(out, answer.Losses) })
	})
}

func describeLosses(out io.Writer, losses []cluster.Loss) {
	if len(losses) == 0 {
		fmt.Fprintln(out, "Every group has its majority.")
	}
	for _, loss := range losses {
		name, flag := fmt.Sprint("Group ", loss.Group), fmt.Sprint("--group ", loss.Group)
		if loss.Group == cluster.ControlGroup {
			name, flag = "Control", "--control"
		}
		if loss.Recovered {
			fmt.Fprintf(out, "%s is recovered.\n", name)
		} else {
			fmt.Fprintf(out, "%s has no majority. With `wattshed recover %s`:\n", name, flag)
		}
		fmt.Fprintf(out, "  %s\n", loss.Effect)
		if len(loss.Missing) > 0 {
			fmt.Fprintf(out, "  Missing nodes:\t%s\n", strings.Join(loss.Missing, ", "))
		}
		if len(loss.Partitions) > 0 {
			fmt.Fprintf(out, "  Partitions:\t%s\n", formatIDs(loss.Partitions))
		}
	}
}
