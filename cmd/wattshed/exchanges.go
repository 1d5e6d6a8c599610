package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func newExchangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "exchanges", Short: "Import or show when registers were exchanged, reset or wrapped", GroupID: groupData, Args: noArguments,
		Example: "  wattshed exchanges import exchanges.csv\n  wattshed exchanges show --meter 3002",
		RunE:    func(*cobra.Command, []string) error { return usagef("give import or show") },
	}
	cmd.AddCommand(newExchangesImportCommand(), newExchangesShowCommand())
	return cmd
}

func newExchangesImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Import exchanges from CSV with the header meter,field,at,final,initial",
		Long: "Each row says that a register ended at final, and went on from initial. A row with neither number withdraws the\n" +
			"exchange of its meter, field and time. Either all the rows take effect, or none does. - reads standard input.",
		Example: "  wattshed exchanges import exchanges.csv --tz Europe/Berlin",
	}
	file := addTableFlags(cmd, "other names of the columns, as `meter=Serial,at=Date`", "drop all present exchanges, so that only the file's remain")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, args []string) error {
		version, err := sendTable(cmd, file, args[0], csvimport.CopyExchanges, router.ImportExchanges)
		if err != nil {
			return err
		}
		return show(version, func(out io.Writer) {
			fmt.Fprintf(out, "The exchanges are now at version %d. Declared: %s. Withdrawn: %s.\n",
				version.Version, humanize.Comma(version.Declared), humanize.Comma(version.Withdrawn))
			if version.Unmatched > 0 {
				fmt.Fprintf(out, "Rows with neither number that matched no exchange: %s. A withdrawal needs the very time that `wattshed exchanges show` gives.\n",
					humanize.Comma(version.Unmatched))
			}
		})
	})
}

func newExchangesShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show", Short: "Print meters' exchanges, as CSV that can be imported again", Args: noArguments,
		Example: "  wattshed exchanges show --meter 3002",
	}
	q := addMeterFlags(cmd)
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, _ []string) error {
		const flushBytes = 64 << 10
		number := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
		text := appendCSVLine(nil, labels.ExchangeColumns...)
		for e, err := range router.Exchanges(cmd.Context(), *q) {
			if err != nil {
				return err
			}
			text = appendCSVLine(text, e.Meter, e.Field)
			text = fmt.Appendf(text[:len(text)-1], ",%s,%s,%s\n", e.At.Format(time.RFC3339Nano), number(e.Final), number(e.Initial))
			if len(text) < flushBytes {
				continue
			}
			if _, err := cmd.OutOrStdout().Write(text); err != nil {
				return err
			}
			text = text[:0]
		}
		_, err := cmd.OutOrStdout().Write(text)
		return err
	})
}

// noteOnExchanges names the meters that have exchanges in the time of a delete. Those have readings too, and outlast it, so that
// history which is deleted and imported again is still counted rightly. A delete does not depend on this read.
func noteOnExchanges(ctx context.Context, c *client.Client, d client.Deletion) (note string) {
	last := ""
	for e, err := range c.Exchanges(ctx, client.Query{Meters: d.Meters}) {
		if err != nil {
			return fmt.Sprintf("\nNote: it is not known whether they have exchanges, which would stay: %v", err)
		}
		if within := !e.At.Before(d.From) && (d.To.IsZero() || e.At.Before(d.To)); within && e.Meter != last {
			note += fmt.Sprintf("\nNote: %q has exchanges in that time, which stay. Withdraw them with `wattshed exchanges import` if they too should go.", e.Meter)
			last = e.Meter
		}
	}
	return note
}
