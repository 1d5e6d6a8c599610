package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/export"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A question is a reading endpoint. Its parameters become flags, and the router checks them.
type question struct {
	name, short, example string
	parameters           []string
	// from is the default start of the range. Without one, the router chooses.
	from string
}

var questions = []question{
	{"readings", "Print the readings of meters; cold data comes as summaries", "--meter north/f12/m00345 --from 2h", nil, "1h"},
	{"aggregate", "Print the count, minimum, maximum and sum of each field", "--prefix north/ --from 1d --step 15m", []string{"step", "tz", "by"}, "1h"},
	{"latest", "Print each meter's newest reading", "--prefix north/f12/", []string{"limit", "after"}, ""},
	{"silent", "Print the last reading of meters that have stopped reporting", "--prefix north/ --since 10m", []string{"since", "limit", "after"}, ""},
	{"meters", "List meter ids", "--prefix north/ --limit 20", []string{"limit", "after"}, ""},
	{"band", "Print the meters whose values left a band", "--prefix north/ --field voltage --min 207 --max 253", []string{"field", "min", "max", "step", "tz"}, "1h"},
	{"top", "Rank meters by a field", "--prefix north/ --field load --rank max --n 5", []string{"field", "rank", "order", "n"}, "1h"},
}

var parameterHelp = map[string]string{
	"from":    "start of the range: a `time` in RFC 3339, a date, or an age such as 2h",
	"to":      "end of the range, which is left out; a `time` like --from",
	"since":   "a meter is silent if it has no reading from this `time` on",
	"timeout": "longest `duration` that the router spends on the answer",
	"step":    "one row for each `step`: a duration such as 15m, or day or month",
	"tz":      "time `zone` of days and months, such as Europe/Berlin",
	"by":      "`meter` keeps the meters apart",
	"limit":   "most meters to print, a `number`",
	"after":   "start after this `id`",
	"field":   "`name` of the field",
	"min":     "lowest `value` inside the band",
	"max":     "highest `value` inside the band",
	"rank":    "`statistic` to rank by: mean (the default), min, max, sum or count",
	"order":   "`direction`: desc (the default) or asc",
	"n":       "`number` of meters to print (default 10)",
}

var queryFormats = []string{"table", "csv", "json", "parquet"}

func newQueryCommand() *cobra.Command {
	cmd := newQuestionCommand(questions[0])
	cmd.Use, cmd.GroupID = "query", groupData
	cmd.Short = "Print readings, aggregates and other answers as a table, CSV, JSON or Parquet"
	cmd.Example = "  wattshed query --meter north/f12/m00345 --from 2h\n" +
		"  wattshed query aggregate --prefix north/ --from 1d --step 15m --output north.csv"
	for _, q := range questions {
		cmd.AddCommand(newQuestionCommand(q))
	}
	return cmd
}

func newQuestionCommand(q question) *cobra.Command {
	cmd := &cobra.Command{Use: q.name, Short: q.short, Args: noArguments, Example: "  wattshed query " + q.name + " " + q.example}
	flags := cmd.Flags()
	flags.StringArray("meter", nil, "`id` of a meter; may be repeated")
	flags.String("prefix", "", "choose the meters whose ids start with this `text`; '' chooses all")
	flags.String("from", q.from, parameterHelp["from"])
	for _, name := range append([]string{"to", "timeout"}, q.parameters...) {
		flags.String(name, "", parameterHelp[name])
	}
	format := flags.String("format", "", "table, csv, json or parquet (default from the --output's ending, else table)")
	output := flags.StringP("output", "o", "", "write to this `file`, which appears only if the answer is whole")
	flags.Bool("exact-ids", false, `in CSV, leave ids such as 007 as they are; by default they are written ="007" for spreadsheets`)
	commandLineOnly(flags, append([]string{"meter", "prefix", "from", "to", "timeout", "output"}, q.parameters...)...)
	cmd.MarkFlagsOneRequired("meter", "prefix")
	cmd.MarkFlagsMutuallyExclusive("meter", "prefix")
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		if ending := strings.TrimPrefix(strings.ToLower(filepath.Ext(*output)), "."); slices.Contains(queryFormats, ending) {
			*format = cmp.Or(*format, ending)
		}
		if *format = cmp.Or(*format, "table"); !slices.Contains(queryFormats, *format) {
			return usagef("--format %q is not one of %s", *format, strings.Join(queryFormats, ", "))
		}
		parameters, err := q.read(cmd, *format == "csv" || *format == "json")
		if err != nil {
			return usageError{err}
		}
		answer := func(out io.Writer) error { return q.answer(cmd, api, parameters, *format, out) }
		if *output == "" {
			return answer(cmd.OutOrStdout())
		}
		return writeWhole(*output, answer)
	})
}

// read turns the flags into parameters, with times in RFC 3339 or else in nanoseconds.
func (q question) read(cmd *cobra.Command, rfc3339 bool) (url.Values, error) {
	flags, parameters, now := cmd.Flags(), url.Values{}, time.Now().Truncate(time.Millisecond)
	parameters["meter"], _ = flags.GetStringArray("meter")
	for _, name := range append([]string{"prefix", "from", "to", "timeout"}, q.parameters...) {
		if value, _ := flags.GetString(name); value != "" || flags.Changed(name) {
			parameters.Set(name, value)
		}
	}
	if q.from != "" && !parameters.Has("to") {
		parameters.Set("to", "now")
	}
	if exact, _ := flags.GetBool("exact-ids"); exact {
		parameters.Set("ids", "exact")
	}
	zone, err := time.LoadLocation(parameters.Get("tz"))
	if err != nil {
		return nil, fmt.Errorf("--tz: %w", err)
	}
	for _, name := range []string{"from", "to", "since"} {
		if !parameters.Has(name) {
			continue
		}
		t, err := parseWhen(parameters.Get(name), now, zone)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", name, err)
		}
		if parameters.Set(name, t.Format(time.RFC3339Nano)); !rfc3339 {
			parameters.Set(name, strconv.FormatInt(t.UnixNano(), 10))
		}
	}
	return parameters, nil
}

// parseWhen reads "now", an age, a date in the zone, or RFC 3339.
func parseWhen(text string, now time.Time, zone *time.Location) (time.Time, error) {
	var age duration
	if text == "now" || age.Set(strings.TrimPrefix(text, "-")) == nil {
		return now.Add(-time.Duration(age)), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.ParseInLocation(layout, text, zone); err == nil && time.Unix(0, t.UnixNano()).Equal(t) {
			return t, nil
		}
	}
	return now, fmt.Errorf("%q is not a time from 1678 to 2262 such as 2027-01-05T12:00:00Z or 2027-01-05, an age such as 2h or 7d, or now", text)
}

func (q question) answer(cmd *cobra.Command, api *client.Client, parameters url.Values, format string, out io.Writer) error {
	ctx := cmd.Context()
	if format == "csv" || format == "json" {
		parameters.Set("format", format)
		return api.Export(ctx, out, q.name, parameters)
	}
	columns, err := q.columns(ctx, api)
	if err != nil {
		return err
	}
	rows, err := api.Ask(ctx, q.name, parameters)
	if err != nil {
		return err
	}
	defer rows.Close()
	write := export.Table
	if format == "parquet" {
		write = export.Parquet
	}
	if err := write(out, rows, columns); err != nil {
		return err
	}
	if from := rows.Extent().RetainedFrom; !from.IsZero() {
		cmd.PrintErrf("History before %s is past the cold retention.\n", formatInstant(from))
	}
	if next := rows.Extent().Next; next != "" {
		cmd.PrintErrf("There are more meters; continue with --after %q.\n", next)
	}
	return nil
}

// columns returns the fields that the answer has, which is none in a listing of ids.
func (q question) columns(ctx context.Context, api *client.Client) ([]string, error) {
	if q.name == "meters" {
		return nil, nil
	}
	settings, err := clusterSettings(ctx, api)
	return settings.Fields, err
}

func clusterSettings(ctx context.Context, api *client.Client) (settings cluster.Settings, err error) {
	err = api.Call(ctx, http.MethodGet, "/v1/settings", nil, &settings)
	return settings, err
}

// writeWhole gives a file its name only once write has succeeded.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return usagef("--output %s is not a plain file; leave the flag out and redirect instead", path)
	}
	partial, err := os.OpenFile(fmt.Sprintf("%s.%d.partial", path, os.Getpid()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err := errors.Join(write(partial), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}
