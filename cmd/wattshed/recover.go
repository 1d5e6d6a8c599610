package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild a replica group, or control, that cannot go on without lost nodes, or accept a loss",
		Long: "Recover gives up on the missing members, and with them on any point that only they had.\n" +
			"If they can still come back, start them instead. --dry-run says what would be lost.\n" +
			"It first asks those stores through the cold store, for 12 s, and refuses if one still works.\n\n" +
			"It also lists the orders that control lacks, such as deletes and revocations. Each needs --take or --drop.\n\n" +
			"Reads that touch points which are known to be missing say so, until --accept-loss.\n" +
			"That also removes the copies that were kept for those points.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed recover --dry-run\n  wattshed recover --without s3\n  wattshed recover --without s2,s3 --take 5be1c07a\n  wattshed recover --group 3,4\n  wattshed recover --control\n  wattshed recover --accept-loss",
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "list the groups that cannot go on and the known losses, and change nothing")
	control := cmd.Flags().Bool("control", false, "rebuild the control group")
	groups := cmd.Flags().UintSlice("group", nil, "rebuild these replica `groups`")
	without := cmd.Flags().StringSlice("without", nil, "rebuild control and every group that waits only for these lost `nodes`")
	accept := cmd.Flags().Bool("accept-loss", false, "give up on the spans that are known to lack points")
	stopped := cmd.Flags().Bool("stopped", false, "you have made sure that the missing stores are stopped; needed if the cold store cannot be asked")
	listing := cmd.Flags().Uint64("listing", 0, "do nothing if the known losses have changed since the --dry-run that printed this `number`")
	take := cmd.Flags().StringSlice("take", nil, "carry out these `orders`, which control lacks")
	drop := cmd.Flags().StringSlice("drop", nil, "do not carry out these `orders`, such as those of a drill")
	cmd.MarkFlagsOneRequired("dry-run", "control", "group", "without", "accept-loss", "take", "drop")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		request := cluster.RecoverRequest{Groups: []timeline.GroupID{}, Without: *without, AcceptLoss: *accept, Stopped: *stopped, Listing: *listing}
		request.Take, request.Drop = *take, *drop
		for _, id := range *groups {
			request.Groups = append(request.Groups, timeline.GroupID(id))
		}
		if *control {
			request.Groups = append(request.Groups, cluster.ControlGroup)
		}
		if *dryRun {
			request = cluster.RecoverRequest{Groups: []timeline.GroupID{}}
		}
		var plan cluster.Recovery
		if err := api.Call(cmd.Context(), http.MethodPost, "/v1/recover", request, &plan); err != nil {
			return err
		}
		return show(plan, func(out io.Writer) {
			describeLosses(out, plan.Losses)
			describeOrders(out, plan.Orders, len(request.Take)+len(request.Drop) > 0)
			describeMissing(out, plan.Lost, request.AcceptLoss)
			describeCopies(out, plan.SetAside)
			if len(plan.Lost) > 0 && plan.Listing != 0 && !request.AcceptLoss {
				fmt.Fprintf(out, "\nTo accept these losses and no later one: wattshed recover --accept-loss --listing %d\n", plan.Listing)
			}
		})
	})
}

func describeOrders(out io.Writer, orders []cluster.LackedOrder, named bool) {
	if len(orders) == 0 {
		if named {
			fmt.Fprintln(out, "Control knows of no order that it lacks, so none was taken or dropped.")
		}
		return
	}
	fmt.Fprintln(out, "\nOrders that control lacked. Each is yours to --take, or a drill's to --drop:\n  NAME\tGIVEN\tOUTCOME\tORDER")
	for _, o := range orders {
		given := "-"
		if !o.Time.IsZero() {
			given = o.Time.Format(time.RFC3339)
		}
		fmt.Fprintf(out, "  %s\t%s\t%s\t%s\n", o.Name, given, cmp.Or(o.Outcome, "open"), o.Effect)
	}
}

func describeMissing(out io.Writer, lost []cluster.Missing, accepted bool) {
	switch {
	case len(lost) == 0 && accepted:
		fmt.Fprintln(out, "No points are known to be missing, so there was no loss to accept. Any store that a recovery gave up can now be retired.")
		return
	case len(lost) == 0:
		return
	case accepted:
		fmt.Fprintln(out, "\nThe loss is accepted. Reads of these spans now count as complete:")
	default:
		fmt.Fprintln(out, "\nThese spans are known to lack points, if that is proven, and otherwise may. Reads of them say so until `wattshed recover --accept-loss`:")
	}
	fmt.Fprintln(out, "  GROUP\tSTART\tEND\tFROM\tUNTIL\tPROVEN")
	for _, m := range lost {
		until := "open"
		if m.Until != nil {
			until = m.Until.Format(time.RFC3339)
		}
		proven := "no"
		if m.Proven {
			proven = "yes"
		}
		if m.MayHoldRefused {
			proven += "; it may hold values that were refused"
		}
		fmt.Fprintf(out, "  %d\t%s\t%s\t%s\t%s\t%s\n", m.Group, cmp.Or(m.Start, "-"), cmp.Or(m.End, "-"), m.From.Format(time.RFC3339), until, proven)
	}
}

func describeCopies(out io.Writer, copies []cluster.SetAside) {
	if len(copies) == 0 {
		return
	}
	fmt.Fprintln(out, "\nThese copies are set aside:\n  NODE\tFOLDER\tSTATE\tREASON")
	for _, c := range copies {
		state := "kept for now"
		if c.Released {
			state = "goes once its group has all that it can take"
		} else if c.Surplus {
			state = "holds more than its group"
		}
		fmt.Fprintf(out, "  %s\t%s\t%s\t%s\n", c.Node, c.Folder, state, c.Reason)
	}
}

func describeLosses(out io.Writer, losses []cluster.GroupRecovery) {
	if len(losses) == 0 {
		fmt.Fprintln(out, "Every group has its majority.")
	}
	for _, loss := range losses {
		name, flag := fmt.Sprint("Group ", loss.Group), fmt.Sprint("--group ", loss.Group)
		if loss.Group == cluster.ControlGroup {
			name, flag = "Control", "--control"
		}
		switch {
		case loss.Recovered:
			fmt.Fprintf(out, "%s is recovered.\n", name)
		case loss.AwaitingProof:
			fmt.Fprintf(out, "%s waits for proof that its members are whole. With `wattshed recover %s`:\n", name, flag)
		default:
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
