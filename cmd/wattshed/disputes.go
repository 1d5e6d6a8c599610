package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
)

func newDisputesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "disputes [--keep stored|other [ID...]]",
		Short: "List or settle the points that have two values",
		Long: "After several faults at once, a store may bring back a value that the cluster cannot store, and that may have been\n" +
			"acknowledged. Reads of that point say `disputed` until you choose. --keep settles the disputes that you name, or else\n" +
			"all that are listed.",
		GroupID: groupData,
		Example: "  wattshed disputes\n  wattshed disputes --keep other 3-5f0c1e2d9a7b4c68\n  wattshed disputes --meter north/a --keep stored",
	}
	meters := cmd.Flags().StringArray("meter", nil, "`id` of a meter whose disputes are wanted; may be repeated")
	keep := cmd.Flags().String("keep", "", "`value` that is right: stored, or other")
	yes := cmd.Flags().Bool("yes", false, "settle all that are listed without asking")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, ids []string) error {
		choice, settling := client.Choice(*keep), cmd.Flags().Changed("keep") || len(ids) > 0
		switch {
		case settling && (choice != client.KeepStored && choice != client.KeepOther || !onCommandLine(cmd.Flag("keep"))):
			return usagef("to settle disputes, give --keep stored or --keep other")
		case len(ids) > 0 && len(*meters) > 0:
			return usagef("give either --meter or the ids of disputes")
		}
		if len(ids) == 0 {
			listed, count, err := c.Disputes(cmd.Context(), *meters...)
			if err != nil {
				return err
			}
			if count > len(listed) {
				cmd.PrintErrf("These are the first %d of %d disputes.\n", len(listed), count)
			}
			if !settling || count == 0 {
				return show(map[string]any{"disputes": listed, "count": count}, func(out io.Writer) { describeDisputes(out, listed) })
			}
			for _, d := range listed {
				ids = append(ids, d.ID)
			}
			if err := confirm(cmd, fmt.Sprintf("This keeps only the %s value in %s.", choice, english.Plural(len(ids), "dispute", "")), *yes); err != nil {
				return err
			}
		}
		done, err := c.Settle(cmd.Context(), choice, ids...)
		if err == nil {
			err = show(done, func(out io.Writer) { describeSettlement(out, done, len(ids)) })
		}
		if err == nil && len(done.Cold) > 0 {
			return fmt.Errorf("%s of cold time, such as %s, cannot take a single value; correct those buckets with `wattshed import --replace`, and then give --keep stored",
				english.Plural(len(done.Cold), "dispute", ""), done.Cold[0])
		}
		return err
	})
}

func describeDisputes(out io.Writer, disputes []client.Dispute) {
	if len(disputes) == 0 {
		fmt.Fprintln(out, "No point is disputed.")
		return
	}
	fmt.Fprintln(out, "ID\tMETER\tTIME\tSTORED\tOTHER")
	for _, d := range disputes {
		fmt.Fprintf(out, "%s\t%q\t%s\t%s\t%s\n", d.ID, d.Meter, d.Time.Format(time.RFC3339Nano), describeValues(d.Stored, "(cold)"), describeValues(d.Other, "(lost)"))
	}
}

func describeValues(values map[string]float64, none string) string {
	if len(values) == 0 {
		return none
	}
	var pairs []string
	for _, field := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, fmt.Sprintf("%s=%v", field, values[field]))
	}
	return strings.Join(pairs, ",")
}

func describeSettlement(out io.Writer, done client.Settlement, named int) {
	fmt.Fprintf(out, "Settled %s.\n", english.Plural(len(done.Settled), "dispute", ""))
	if others := named - len(done.Settled) - len(done.Cold); others > 0 {
		fmt.Fprintf(out, "Passed over %s of no open dispute.\n", english.Plural(others, "id", ""))
	}
}
