package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

// tableFile says how to read and import a file of labels or of exchanges.
type tableFile struct {
	upload
	replace bool
}

// addTableFlags makes a command take one such file.
func addTableFlags(cmd *cobra.Command, columnHelp, replaceHelp string) *tableFile {
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			return usagef("give one file, or - for standard input")
		}
		return nil
	}
	f := &tableFile{upload: upload{csv: new(csvFlags)}}
	table, flags := &f.csv.options, cmd.Flags()
	flags.StringVar(&f.csv.zone, "tz", "", "`zone` of times that have no offset, such as UTC or Europe/Paris")
	flags.StringVar((*string)(&table.DateOrder), "date-order", "", "dmy, mdy or ymd, if no date in the file shows which")
	flags.StringVar((*string)(&table.Dash), "dash", "", "period or offset, if no time in the file shows which 04:00-05:00 is")
	flags.Var(&table.TimeFormat, "time-format", "a layout such as %Y%m%d%H, or what the times count: unix, excel and so on")
	flags.StringVar(&f.csv.decimal, "decimal", "", "the decimal `mark`, . or , if no number in the file shows which")
	flags.StringToStringVar(&table.Columns, "column", nil, columnHelp)
	flags.StringSliceVar(&table.Ignore, "ignore", nil, "`names` or positions of columns to leave out")
	flags.StringVar((*string)(&table.IDSpaces), "id-spaces", "", "keep or drop, if an id has spaces inside its quotes")
	flags.StringVar(&f.encoding, "encoding", "utf-8", "`name` of the file's encoding, such as windows-1252 or utf-16le")
	flags.BoolVar(&f.replace, "replace", false, replaceHelp)
	return f
}

// sendTable checks the whole file first, and keeps it as plain CSV in a temporary file, which can be sent more than once.
func sendTable[Version any](
	cmd *cobra.Command, f *tableFile, path string,
	copyPlain func(io.Writer, io.Reader, csvimport.Options) error,
	send func(context.Context, io.ReaderAt, int64, client.LabelOptions) (Version, error),
) (v Version, _ error) {
	if err := cmp.Or(f.csv.checkSpelling(), f.chooseDecoder()); err != nil {
		return v, usageError{err}
	}
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return v, err
		}
		defer file.Close()
		in = file
	}
	spool, err := os.CreateTemp("", "wattshed-table-")
	if err != nil {
		return v, err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return v, err
	}
	packed, _ := gzip.NewWriterLevel(spool, gzip.BestSpeed) // The level is valid.
	f.csv.options.Stream = isStream(in)
	raw, err := f.unpack(&stoppableReader{cmd.Context(), in})
	if err == nil {
		err = copyPlain(packed, f.decode(raw), f.csv.options)
	}
	if err = cmp.Or(err, packed.Close()); err != nil {
		return v, withAnswers(cmd, fmt.Errorf("%s: %w", path, err))
	}
	size, err := spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return v, err
	}
	return send(cmd.Context(), spool, size, client.LabelOptions{Replace: f.replace, Gzipped: true})
}

// addMeterFlags makes a command show a table for some meters.
func addMeterFlags(cmd *cobra.Command) *client.Query {
	q := new(client.Query)
	cmd.Flags().StringArrayVar(&q.Meters, "meter", nil, "`id` of a meter; may be repeated")
	cmd.Flags().StringVar(&q.Prefix, "prefix", "", "choose the meters whose ids start with this `text` (default all)")
	cmd.MarkFlagsMutuallyExclusive("meter", "prefix")
	return q
}

// appendCSVLine appends some cells of text, so that a spreadsheet takes none for a formula.
func appendCSVLine(text []byte, cells ...string) []byte {
	for _, cell := range cells {
		text = append(api.AppendCSVText(text, []byte(cell), false), ',')
	}
	text[len(text)-1] = '\n'
	return text
}
