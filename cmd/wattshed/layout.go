package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

func newSchemesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "schemes",
		Short:   "List the scheme changes, each with its reason",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed schemes --last 0\n  wattshed schemes --plan",
	}
	last := cmd.Flags().Uint("last", 50, "how many of the newest schemes to list; 0 lists all")
	plan := cmd.Flags().Bool("plan", false, "show what the autopilot would do now, and change nothing")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		if *plan {
			var next api.Plan
			if err := cluster.Call(cmd.Context(), http.MethodGet, "/v1/plan", nil, &next); err != nil {
				return err
			}
			return show(next, func(out io.Writer) { describePlan(out, next) })
		}
		var history client.Timeline
		if err := cluster.Call(cmd.Context(), http.MethodGet, fmt.Sprint("/v1/schemes?last=", *last), nil, &history); err != nil {
			return err
		}
		return show(history, func(out io.Writer) { describeSchemes(out, history) })
	})
}

func describeSchemes(out io.Writer, history client.Timeline) {
	fmt.Fprintln(out, "VERSION\tEFFECTIVE\tENDS\tBEGINS\tREASON")
	for _, s := range history.Schemes {
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%s\n", s.Version, formatInstant(s.Effective), formatIDs(s.Ends), formatIDs(s.Begins), s.Reason)
	}
	fmt.Fprintf(out, "The timeline is final below %s.\n", formatInstant(history.Horizon))
}

func describePlan(out io.Writer, plan api.Plan) {
	if len(plan.Ends) == 0 {
		fmt.Fprintln(out, "The autopilot would change nothing now.")
		return
	}
	fmt.Fprintf(out, "%s\nThe autopilot would end partitions %s and begin these:\nMETERS\tREPLICAS\n", plan.Reason, formatIDs(plan.Ends))
	for _, p := range plan.Begins {
		fmt.Fprintf(out, "%s\t%s\n", formatKeys(p.Start, p.End), strings.Join(p.Replicas, ","))
	}
}

func newPartitionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "partitions",
		Short:   "List the open partitions, with their stores and load",
		GroupID: groupManage,
		Args:    noArguments,
	}
	all := cmd.Flags().Bool("all", false, "also list the partitions that have an end")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		var from time.Time
		if !*all {
			from = time.Unix(0, math.MaxInt64-1) // so that no folded partition is needed, which only control has
		}
		partitions, err := cluster.Partitions(cmd.Context(), from, time.Time{})
		if err != nil {
			return err
		}
		slices.SortStableFunc(partitions, func(a, b client.Partition) int { return strings.Compare(a.Start, b.Start) })
		return show(map[string]any{"partitions": partitions}, func(out io.Writer) { describePartitions(out, partitions) })
	})
}

func describePartitions(out io.Writer, partitions []client.Partition) {
	fmt.Fprintln(out, "ID\tMETERS\tFROM\tUNTIL\tREPLICAS\tLEADER\tPOINTS/S")
	for _, p := range partitions {
		until := "open"
		if p.Until != nil {
			until = formatInstant(*p.Until)
		}
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%s\t%s\t%.0f\n", p.ID, formatKeys(p.Start, p.End), formatInstant(p.From), until,
			strings.Join(p.Replicas, ","), cmp.Or(p.Leader, "-"), p.Rate)
	}
}
