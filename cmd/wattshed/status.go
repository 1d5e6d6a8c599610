package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const statusPause = 250 * time.Millisecond

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the health of the cluster and its nodes",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed status\n  wattshed status --wait 5m --json",
	}
	wait := cmd.Flags().Duration("wait", 0, "wait up to this long until the cluster is settled with every node up, and fail if it is not")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		status, err := awaitStatus(cmd.Context(), api, *wait, healthy)
		if err == nil {
			err = show(status, func(out io.Writer) { describeStatus(out, status) })
		}
		if err == nil && *wait > 0 && !healthy(status) {
			err = fmt.Errorf("the cluster is not settled with every node up after %v", *wait)
		}
		return err
	})
}

// healthy holds when any one node may stop. Settled alone says nothing of control members and routers.
func healthy(status client.Status) bool {
	return status.Settled && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
		return n.State != string(cluster.Up) && n.State != string(cluster.Retired)
	})
}

// awaitStatus asks until done holds or the wait is over, and returns the last answer.
func awaitStatus(ctx context.Context, api *client.Client, wait time.Duration, done func(client.Status) bool) (client.Status, error) {
	for deadline := time.Now().Add(wait); ; time.Sleep(statusPause) {
		status, err := api.Status(ctx)
		if (err == nil && done(status)) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return status, err
		}
	}
}

// hasReserves reports whether the live points go to some of the stores only.
func hasReserves(status client.Status) bool {
	inReserve := func(n client.NodeStatus) bool {
		_, inFront := slices.BinarySearch(status.Front.Stores, n.Name)
		return n.Leads > 0 && !inFront
	}
	return status.Front.Groups > 0 && slices.ContainsFunc(status.Nodes, inReserve)
}

func describeStatus(out io.Writer, status client.Status) {
	fmt.Fprintln(out, "NODE\tSTATE\tROLES\tZONE\tHTTP\tPOINTS APPLIED")
	narrow := hasReserves(status)
	for _, n := range status.Nodes {
		roles := strings.Join(n.Roles, ",")
		if n.ControlLeader {
			roles += " (leads control)"
		}
		if _, inFront := slices.BinarySearch(status.Front.Stores, n.Name); inFront && narrow {
			roles += " (in the front)"
		}
		state := n.State
		if !n.MaintenanceUntil.IsZero() {
			state += ", in maintenance until " + formatInstant(n.MaintenanceUntil)
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%d\n", n.Name, state, roles, cmp.Or(n.Zone, "-"), n.HTTP, n.PointsApplied)
	}
	if status.Settled {
		fmt.Fprintln(out, "Settled: every partition has all its replicas, caught up.")
	} else {
		fmt.Fprintln(out, "Not settled: some partition lacks a replica, or one is catching up.")
	}
	if status.Benched > 0 {
		fmt.Fprintf(out, "Groups that keep a replica out of sync, since it often falls late: %d. A power cut that kills another of their stores would need recover.\n", status.Benched)
	}
	if narrow {
		fmt.Fprintf(out, "Front: %d of %d groups take live points, on %d stores.\n", status.Front.Groups, status.Front.AllGroups, len(status.Front.Stores))
	}
	describeHeadroom(out, status)
	fmt.Fprintf(out, "Health: %s\n", status.Health)
	for _, problem := range status.Problems {
		fmt.Fprintf(out, "  %s: %s\n", problem.Kind, problem.Message)
	}
	describeDropping(out, status.Dropping)
}

func describeHeadroom(out io.Writer, status client.Status) {
	h := status.Headroom
	if h == nil {
		return
	}
	need := func(o client.Outlook) string {
		if o.Borne {
			return fmt.Sprintf("%s would need %.0f%%", o.Node, 100*o.Busy)
		}
		return fmt.Sprintf("%s would need %.0f%%, which is too much", o.Node, 100*o.Busy)
	}
	fmt.Fprintf(out, "Headroom: the busiest node, %s, needs %.0f%% of its cores.\n", h.Now.Node, 100*h.Now.Busy)
	if i := slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == h.Now.Node }); i >= 0 {
		fmt.Fprintf(out, "  Its work: %s.\n", describeWork(status.Nodes[i].Work))
	}
	if h.Fragility != "" {
		fmt.Fprintf(out, "  %s\n", h.Fragility)
	}
	if h.ZoneLost != nil {
		fmt.Fprintf(out, "  If a zone were lost, %s.\n", need(*h.ZoneLost))
	}
	fmt.Fprintf(out, "  If a quarter of the fleet tripled its rate, %s.\n", need(h.Heatwave))
}

// describeWork lists the kinds of work that take a hundredth of a node's cores or more, the largest first.
func describeWork(work map[string]float64) string {
	var parts []string
	for _, kind := range slices.SortedFunc(maps.Keys(work), func(a, b string) int { return cmp.Or(cmp.Compare(work[b], work[a]), cmp.Compare(a, b)) }) {
		if work[kind] >= 0.01 {
			parts = append(parts, fmt.Sprintf("%s %.0f%%", kind, 100*work[kind]))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "next to none")
}
