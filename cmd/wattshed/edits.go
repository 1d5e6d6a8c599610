package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
)

func newDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete --meter ID...",
		Short: "Erase the readings of some meters",
		Long: "Delete returns once no answer shows the readings. Their values then leave the disks and the cold store,\n" +
			"and `wattshed edits` says when that is done. Earlier backups and exports keep them.\n" +
			"Later readings of the meters are stored as usual.",
		GroupID: groupData,
		Args:    noArguments,
		Example: "  wattshed delete --meter north/a --meter north/b\n  wattshed delete --meter north/a --from 2027-01-04 --to 2027-01-05 --yes",
	}
	flags := cmd.Flags()
	meters := flags.StringArray("meter", nil, "`id` of a meter; may be repeated (required)")
	flags.Var(new(singleValue), "from", parameterHelp["from"]+" (default the beginning)")
	flags.Var(new(singleValue), "to", parameterHelp["to"]+" (default and at most the present)")
	flags.Var(new(singleValue), "tz", "time `zone` of dates, such as Europe/Berlin")
	requestID := flags.String("request-id", "", "`id` under which a repeat of the command makes no second edit")
	reason := flags.String("reason", "", "`text` that says why, for the record of edits")
	yes := flags.Bool("yes", false, "erase without asking")
	cobra.CheckErr(cmd.MarkFlagRequired("meter"))
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) (err error) {
		d := client.Deletion{RequestID: *requestID, Meters: *meters, Reason: *reason}
		if d.From, d.To, err = rangeOf(cmd); err != nil {
			return usageError{err}
		}
		warning := fmt.Sprintf("This erases the readings of %s.", describeDeletion(d))
		if err := confirm(cmd, warning+noteOnEmptyMeters(cmd.Context(), c, d)+noteOnExchanges(cmd.Context(), c, d), *yes); err != nil {
			return err
		}
		number, err := c.Delete(cmd.Context(), d)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Edit %d: the readings are hidden. `wattshed edits` says when their values are purged.\n", number)
		}
		return err
	})
}

// noteOnEmptyMeters names the meters that have nothing to erase, since their ids may be mistyped. A delete does not depend on that
// read, so that it works beside a known loss too.
func noteOnEmptyMeters(ctx context.Context, c *client.Client, d client.Deletion) (note string) {
	q := client.Query{Meters: d.Meters, From: cmp.Or(d.From, time.Unix(0, 0)), To: cmp.Or(d.To, time.Now().Add(time.Minute))}
	rows, err := c.Ask(ctx, "latest", q.Values())
	found := map[string]bool{}
	if err == nil {
		defer rows.Close()
		for rows.Next() {
			found[strings.Clone(rows.Row().Meter)] = true
		}
		err = rows.Err()
	}
	if err != nil {
		return fmt.Sprintf("\nNote: it is not known whether they have any: %v", err)
	}
	for _, meter := range d.Meters {
		if !found[meter] {
			note += fmt.Sprintf("\nNote: %q has no readings in that time, so check the id.", meter)
		}
	}
	return note
}

// rangeOf returns the times of --from and --to, in the zone of --tz. One that is not given is zero.
func rangeOf(cmd *cobra.Command) (from, to time.Time, _ error) {
	zone, err := time.LoadLocation(cmd.Flag("tz").Value.String())
	if err != nil {
		return from, to, fmt.Errorf("--tz: %w; want a name such as UTC or Europe/Paris", err)
	}
	now := time.Now().Truncate(time.Millisecond)
	var bounds [2]time.Time
	for i, name := range []string{"from", "to"} {
		if flag := cmd.Flag(name); flag.Changed {
			if bounds[i], err = parseWhen(flag.Value.String(), now, zone); err != nil {
				return from, to, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return bounds[0], bounds[1], nil
}

func describeDeletion(d client.Deletion) string {
	const shown = 3
	var names []string
	for _, meter := range d.Meters[:min(len(d.Meters), shown)] {
		names = append(names, strconv.Quote(meter))
	}
	text := strings.Join(names, ", ")
	if len(d.Meters) > shown {
		text += fmt.Sprintf(" and %d more", len(d.Meters)-shown)
	}
	return text + describeSpan(d.From, d.To)
}

func describeSpan(from, to time.Time) (text string) {
	if from.After(time.Unix(0, 0)) {
		text = " from " + formatInstant(from)
	}
	if to.IsZero() {
		return text + " up to the present"
	}
	return text + " until " + formatInstant(to)
}

func newEditsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "edits",
		Short:   "List the imports, corrections and deletes",
		Long:    "Edits lists who changed history, and when. A delete is purging, and says why, until its values are on no disk\nand in no object of the cold store.",
		GroupID: groupData,
		Args:    noArguments,
		Example: "  wattshed edits\n  wattshed edits --json",
	}
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		edits, err := c.Edits(cmd.Context())
		if whole, _ := cmd.Flags().GetBool("json"); whole && err == nil {
			err = c.FillMeters(cmd.Context(), edits)
		}
		if err != nil {
			return err
		}
		return show(map[string][]client.Edit{"edits": edits}, func(out io.Writer) { describeEdits(out, edits) })
	})
}

func describeEdits(out io.Writer, edits []client.Edit) {
	fmt.Fprintln(out, "EDIT\tKIND\tTIME\tTOKEN\tSTATE\tDETAILS")
	for _, e := range edits {
		var details []string
		if len(e.Meters) > 0 {
			details = append(details, describeDeletion(client.Deletion{Meters: e.Meters, From: e.From, To: e.To}))
		}
		if e.Shelved {
			details = append(details, "meters that --json lists"+describeSpan(e.From, e.To))
		}
		if e.Reason != e.Detail {
			details = append(details, "reason "+strconv.Quote(e.Reason))
		}
		if e.Detail != "" {
			details = append(details, e.Detail)
		}
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%s\t%s\n", e.Number, e.Kind, formatInstant(e.Time), cmp.Or(e.Token, "-"), e.State, strings.Join(details, ": "))
	}
}
