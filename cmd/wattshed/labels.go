package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/server/api"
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
			"its history from the earliest of them. Either all the rows take effect, or none does. - reads standard input.",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return usagef("give one file, or - for standard input")
			}
			return nil
		},
		Example: "  wattshed labels import network.csv --tz Europe/Berlin",
	}
	input := upload{csv: new(csvFlags)}
	var zone string
	options, table, flags := client.LabelOptions{Gzipped: true}, &input.csv.options, cmd.Flags()
	flags.StringVar(&zone, "tz", "", "`zone` of times that have no offset, such as UTC or Europe/Paris")
	flags.StringVar((*string)(&table.DateOrder), "date-order", "", "dmy, mdy or ymd, if no date in the file shows which")
	flags.Var(&table.TimeFormat, "time-format", "a layout such as %Y%m%d%H, or what the times count: unix, excel and so on")
	flags.StringToStringVar(&table.Columns, "column", nil, "other names of the columns meter and from, as `meter=Serial,from=Since`")
	flags.StringVar(&input.encoding, "encoding", "utf-8", "`name` of the file's encoding, such as windows-1252 or utf-16le")
	flags.BoolVar(&options.Replace, "replace", false, "drop all present labels and their history, so that only the file's remain")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, args []string) (err error) {
		if zone != "" {
			if table.Zone, err = time.LoadLocation(zone); err != nil {
				return usagef("--tz: %v; want a name such as UTC or Europe/Paris", err)
			}
		}
		if !slices.Contains([]csvimport.DateOrder{"", csvimport.DayFirst, csvimport.MonthFirst, csvimport.YearFirst}, table.DateOrder) {
			return usagef("--date-order %q is not dmy, mdy or ymd", table.DateOrder)
		}
		if err := input.chooseDecoder(); err != nil {
			return usageError{err}
		}
		version, err := importLabels(cmd, router, &input, args[0], options)
		if err != nil {
			return err
		}
		return show(version, func(out io.Writer) {
			fmt.Fprintf(out, "The labels are now at version %d. Meters in the file: %s.\n", version.Version, humanize.Comma(version.Meters))
		})
	})
}

// importLabels checks the whole file first, and keeps it as plain CSV in a temporary file, which can be sent more than once.
func importLabels(cmd *cobra.Command, router *client.Client, input *upload, path string, options client.LabelOptions) (v client.LabelVersion, _ error) {
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return v, err
		}
		defer file.Close()
		in = file
	}
	spool, err := os.CreateTemp("", "wattshed-labels-")
	if err != nil {
		return v, err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return v, err
	}
	packed, _ := gzip.NewWriterLevel(spool, gzip.BestSpeed) // The level is valid.
	input.csv.options.Stream = isStream(in)
	raw, err := input.unpack(&stoppableReader{cmd.Context(), in})
	if err == nil {
		err = csvimport.CopyLabels(packed, input.decode(raw), input.csv.options)
	}
	if err = cmp.Or(err, packed.Close()); err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	size, err := spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return v, err
	}
	return router.ImportLabels(cmd.Context(), spool, size, options)
}

func newLabelsShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show", Short: "Print meters' labels and their dates, as CSV that can be imported again", Args: noArguments,
		Example: "  wattshed labels show --meter 3002",
	}
	var q client.Query
	cmd.Flags().StringArrayVar(&q.Meters, "meter", nil, "`id` of a meter; may be repeated")
	cmd.Flags().StringVar(&q.Prefix, "prefix", "", "choose the meters whose ids start with this `text` (default all)")
	cmd.MarkFlagsMutuallyExclusive("meter", "prefix")
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, _ []string) error {
		var text []byte
		line := func(cells ...string) {
			for _, cell := range cells {
				text = append(api.AppendCSVText(text, []byte(cell), false), ',')
			}
			text[len(text)-1] = '\n'
		}
		for page, err := range router.Labels(cmd.Context(), q) {
			if err != nil {
				return err
			}
			if text == nil {
				line(append([]string{"meter", "from"}, page.Names...)...)
			}
			for _, row := range page.Rows {
				cells := []string{row.Meter, ""}
				if !row.From.IsZero() {
					cells[1] = row.From.Format(time.RFC3339Nano)
				}
				for _, name := range page.Names {
					cells = append(cells, row.Labels[name])
				}
				line(cells...)
			}
			if _, err := cmd.OutOrStdout().Write(text); err != nil {
				return err
			}
			text = text[:0]
		}
		return nil
	})
}
