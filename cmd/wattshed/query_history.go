package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
)

var historyColumns = []string{"meter", "time", "end", "edit", "edited", "token", "reason", "field", "old", "new", "old_uncertain"}

func newHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history", Short: "Print each correction of some readings, with the old value and the reason", Args: noArguments,
		Example: "  wattshed query history --meter north/f12/m00345 --from 2027-01-04 --to 2027-01-05",
	}
	q, flags := addMeterFlags(cmd), cmd.Flags()
	flags.Var(new(singleValue), "from", parameterHelp["from"]+" (default the beginning)")
	flags.Var(new(singleValue), "to", parameterHelp["to"]+" (default now)")
	flags.Var(new(singleValue), "tz", "time `zone` of dates, and of the times in a table, such as Europe/Berlin")
	format := flags.String("format", "", "table, csv or json (default from the --output's ending, else table)")
	output := flags.StringP("output", "o", "", "write to this `file`, which appears only if the answer is whole")
	cmd.MarkFlagsOneRequired("meter", "prefix")
	return withClient(cmd, func(cmd *cobra.Command, router *client.Client, _ []string) (err error) {
		if q.From, q.To, err = rangeOf(cmd); err != nil {
			return usageError{err}
		}
		q.From, q.To = cmp.Or(q.From, time.Unix(0, 0)), cmp.Or(q.To, time.Now())
		zone, _ := time.LoadLocation(cmd.Flag("tz").Value.String()) // rangeOf has checked it.
		newPrinter := historyPrinters[formatFor(cmd, *format, *output)]
		if newPrinter == nil {
			return usagef("history is printed as a table, csv or json")
		}
		answer := func(out io.Writer) error { return printHistory(cmd, router, *q, zone, newPrinter(out, zone)) }
		if *output == "" {
			return answer(cmd.OutOrStdout())
		}
		return writeWhole(*output, answer)
	})
}

// A historyPrinter takes one page after another, and then the last call, which says whether they were all, and has their warnings and doubts.
type historyPrinter struct {
	page func([]client.Correction) error
	end  func(complete bool, notes client.HistoryPage) error
}

var historyPrinters = map[string]func(io.Writer, *time.Location) historyPrinter{"table": historyTable, "csv": historyCSV, "json": historyJSON}

func printHistory(cmd *cobra.Command, router *client.Client, q client.Query, zone *time.Location, printer historyPrinter) (err error) {
	var notes client.HistoryPage
	begun := false
	for page, failure := range router.History(cmd.Context(), q) {
		if err = failure; err == nil {
			begun, err = true, printer.page(page.Rows)
		}
		if err != nil {
			break
		}
		for _, warning := range page.Warnings {
			if !slices.Contains(notes.Warnings, warning) {
				notes.Warnings = append(notes.Warnings, warning)
				cmd.PrintErrln("Warning:", warning)
			}
		}
		for _, doubt := range page.Doubts {
			if !slices.Contains(notes.Doubts, doubt) {
				notes.Doubts = append(notes.Doubts, doubt)
				warnOfDoubt(cmd, doubt, zone)
			}
		}
	}
	if !begun {
		return err
	}
	return cmp.Or(err, printer.end(err == nil, notes))
}

func historyJSON(out io.Writer, _ *time.Location) historyPrinter {
	text, separator := []byte(`{"rows":[`), ""
	flush := func() error {
		_, err := out.Write(text)
		text = text[:0]
		return err
	}
	return historyPrinter{func(rows []client.Correction) error {
		for _, row := range rows {
			spelled, err := json.Marshal(row)
			if err != nil {
				return err
			}
			text, separator = append(append(text, separator...), spelled...), ",\n"
		}
		return flush()
	}, func(complete bool, notes client.HistoryPage) error {
		if text = append(text, ']'); len(notes.Warnings) > 0 {
			spelled, _ := json.Marshal(notes.Warnings) // They are strings.
			text = append(append(text, `,"warnings":`...), spelled...)
		}
		if len(notes.Doubts) > 0 {
			spelled, _ := json.Marshal(notes.Doubts) // They were read from JSON.
			text = append(append(text, `,"doubts":`...), spelled...)
		}
		text = fmt.Appendf(text, `,"complete":%v}`+"\n", complete)
		return flush()
	}}
}

func historyCSV(out io.Writer, _ *time.Location) historyPrinter {
	text := appendCSVLine(nil, historyColumns...)
	return historyPrinter{func(rows []client.Correction) error {
		for _, row := range rows {
			for _, cells := range historyCells(row, time.UTC) {
				text = appendCSVLine(text, cells[0])
				text = fmt.Appendf(text[:len(text)-1], ",%s,", strings.Join(cells[1:5], ","))
				text = appendCSVLine(text, cells[5:8]...)
				text = fmt.Appendf(text[:len(text)-1], ",%s\n", strings.Join(cells[8:], ","))
			}
		}
		_, err := out.Write(text)
		text = text[:0]
		return err
	}, func(bool, client.HistoryPage) error { return nil }}
}

func historyTable(out io.Writer, zone *time.Location) historyPrinter {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ToUpper(strings.Join(historyColumns, "\t")))
	return historyPrinter{func(rows []client.Correction) error {
		for _, row := range rows {
			for _, cells := range historyCells(row, zone) {
				for i, cell := range cells {
					cells[i] = cmp.Or(forTerminal(cell), "-")
				}
				fmt.Fprintln(table, strings.Join(cells, "\t"))
			}
		}
		return table.Flush()
	}, func(bool, client.HistoryPage) error { return nil }}
}

// forTerminal quotes a user's text if it has anything that would not show as itself.
func forTerminal(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// historyCells returns a line of historyColumns for each field of a reading, and for each figure of a bucket's fields.
func historyCells(c client.Correction, zone *time.Location) (lines [][]string) {
	spell := func(t time.Time) string { return t.In(zone).Format(time.RFC3339Nano) }
	end, suffixes := "", []string{""}
	if !c.End.IsZero() {
		end, suffixes = spell(c.End), []string{"_count", "_min", "_max", "_sum"}
	}
	for _, field := range slices.Sorted(maps.Keys(c.New)) {
		old, now := figuresOf(c.Old, field), figuresOf(c.New, field)
		for i, suffix := range suffixes {
			lines = append(lines, []string{c.Meter, spell(c.Time), end, fmt.Sprint(c.Edit), spell(c.Edited), c.Token, c.Reason, field + suffix, old[i], now[i], strconv.FormatBool(c.OldUncertain)})
		}
	}
	return lines
}

func figuresOf(values map[string]client.Corrected, field string) (cells [4]string) {
	number := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	switch v, has := values[field]; {
	case !has:
	case v.Count == 0:
		cells[0] = number(v.Value)
	default:
		if cells = [4]string{fmt.Sprint(v.Count), number(v.Min), number(v.Max)}; v.Sum != nil {
			cells[3] = number(*v.Sum)
		}
	}
	return cells
}
