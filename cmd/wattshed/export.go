package main

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export URL",
		Short: "Have the stores write a range to a bucket, as Parquet files",
		Long: "Export has all the stores write readings or aggregates under URL/day=YYYY-MM-DD/. Once the files hold\n" +
			"each row exactly once, it lists them in URL/_SUCCESS. The URL must hold nothing else. An export\n" +
			"stops when this command does, and a command with the same range and flags resumes it.",
		GroupID: groupData,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return usagef("give one URL: that of the bucket, with a prefix if it is shared")
			}
			return nil
		},
		Example: "  wattshed export https://s3.example.net/lake/grid/2027-01-04 --from 2027-01-04 --to 2027-01-05 --step 15m",
	}
	flags := cmd.Flags()
	for name, help := range map[string]string{
		"from": parameterHelp["from"] + " (required)", "to": parameterHelp["to"] + " (required)",
		"prefix": "choose the meters whose ids start with this `text` (default all)",
		"step":   "in place of readings, each meter's aggregate for each `step`: a duration such as 15m, or the local day, week, month or year",
		"tz":     "time `zone` of dates and local steps, such as Europe/Berlin",
	} {
		flags.Var(new(singleValue), name, help)
	}
	flags.StringSlice("field", nil, "`name` of a field to export; may be repeated (default all)")
	precision := flags.String("precision", "ns", "`unit` of the files' times: ns, or us for microseconds, which Spark needs")
	patience := flags.Duration("patience", time.Minute, "give up once it has failed for this long without progress")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("to")))
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		q, err := exportQuery(cmd)
		if err != nil {
			return usageError{err}
		}
		notices, shown := cmd.ErrOrStderr(), time.Now()
		fmt.Fprintf(notices, "Exporting --from %s --to %s.\n", q.From.UTC().Format(time.RFC3339Nano), q.To.UTC().Format(time.RFC3339Nano))
		options := client.ExportOptions{Patience: *patience, Precision: client.Precision(*precision), Progress: func(p client.ExportProgress) {
			if time.Since(shown) > progressEvery {
				shown = time.Now()
				fmt.Fprintf(notices, "%d of %d parts are done, with %s rows so far. %s\n", p.PartsDone, p.Parts, humanize.Comma(p.Rows), p.Trouble)
			}
		}}
		end, err := c.ExportTo(cmd.Context(), args[0], q, options)
		if err != nil {
			return err
		}
		for _, warning := range end.Warnings {
			fmt.Fprintln(notices, "Note:", warning)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The export is whole. Rows: %s. Files: %d, with %s.\n", humanize.Comma(end.Rows), end.Files, humanize.IBytes(uint64(end.Bytes)))
		return nil
	})
}

// exportQuery reads the flags. The router checks the step, so any text passes for a period here.
func exportQuery(cmd *cobra.Command) (q client.Query, err error) {
	text := func(name string) string { return cmd.Flag(name).Value.String() }
	q.Prefix, q.Period = text("prefix"), client.Period(text("step"))
	q.Fields, _ = cmd.Flags().GetStringSlice("field")
	if q.From, q.To, err = rangeOf(cmd); err != nil {
		return q, err
	}
	r := queryRequest{parameters: url.Values{"step": {text("step")}}, times: map[string]time.Time{"from": q.From, "to": q.To}}
	if r.zone, err = time.LoadLocation(text("tz")); err == nil && r.stepsNeedZone() {
		q.Zone = text("tz")
	}
	return q, err
}
