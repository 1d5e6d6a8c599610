package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
)

func newLabelsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "labels", Short: "Import or show what each meter belongs to, such as its feeder", GroupID: groupData, Args: noArguments,
		Example: "  wattshed labels import network.csv\n  wattshed labels show --meter 3002",
		RunE:    func(*cobra.Command, []string) error { return usagef("give import or show") },
	}
	cmd.AddCommand(newLabelsImportCommand(), newLabelsShowCommand())
	return cmd
}

func newLabelsImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Import labels from CSV with a header such as meter,from,feeder,region",
		Long: "Each row gives a meter's labels from a time on, or for all time if its from is empty. A meter's rows replace\n" +
			"its history from the earliest of them. Either all the rows take effect, or none does. - reads standard input.\n" +
			"The columns _interval, such as 30m, and _rate are facts, which say how the meter's energy is counted.",
		Example: "  wattshed labels import network.csv --tz Europe/Berlin",
	}
	file := addTableFlags(cmd, "other names of the columns meter and from, as `meter=Serial,from=Since`",
		"drop all present labels and facts with their history, so that only the file's remain; exchanges stay")
	cmd.Flags().StringSliceVar(&file.csv.options.Labels, "label", nil, "`names` of columns that are labels, although they hold dates")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, args []string) error {
		version, err := sendTable(cmd, file, args[0], csvimport.CopyLabels, router.ImportLabels)
		if err != nil {
			return err
		}
		return show(version, func(out io.Writer) {
			fmt.Fprintf(out, "The labels are now at version %d. Meters in the file: %s.\n", version.Version, humanize.Comma(version.Meters))
		})
	})
}

func newLabelsShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show", Short: "Print meters' labels and their dates, as CSV that can be imported again", Args: noArguments,
		Example: "  wattshed labels show --meter 3002",
	}
	q := addMeterFlags(cmd)
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, _ []string) error {
		var text []byte
		for page, err := range router.Labels(cmd.Context(), *q) {
			if err != nil {
				return err
			}
			if text == nil {
				text = appendCSVLine(text, append([]string{"meter", "from"}, page.Names...)...)
			}
			for _, row := range page.Rows {
				cells := []string{row.Meter, ""}
				if !row.From.IsZero() {
					cells[1] = row.From.Format(time.RFC3339Nano)
				}
				for _, name := range page.Names {
					cells = append(cells, row.Labels[name])
				}
				text = appendCSVLine(text, cells...)
			}
			if _, err := cmd.OutOrStdout().Write(text); err != nil {
				return err
			}
			text = text[:0]
		}
		return nil
	})
}
