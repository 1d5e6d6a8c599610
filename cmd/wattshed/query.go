package main

import (
	"cmp"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/role/query"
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
	{"aggregate", "Print the count, minimum, maximum and sum of each field", "--prefix north/ --from 1d --step 15m", []string{"step", "by", "field"}, "1h"},
	{"energy", "Print the energy of a power or a register", "--prefix '' --field load --by feeder --from 2027-01-04 --step day", []string{"field", "step", "by", "hold"}, "1h"},
	{"total", "Print the mean load of meters together", "--label feeder:F1 --field load --from 2027-01-04 --step 15m", []string{"field", "step", "by", "hold"}, "1h"},
	{"breaks", "Print the steps of a register that need an exchange or an edit", "--prefix north/ --field kwh --from 30d", []string{"field"}, "1d"},
	{"voltage", "Judge each meter's voltage by EN 50160", "--label feeder:F1 --from 2027-01-04 --to 2027-01-11", []string{"field", "nominal"}, "7d"},
	{"latest", "Print each meter's newest reading", "--prefix north/f12/", []string{"limit", "after"}, ""},
	{"silent", "Print the last reading of meters that have stopped reporting", "--prefix north/ --since 10m", []string{"since", "by", "overdue", "limit", "after"}, ""},
	{"meters", "List meter ids", "--prefix north/ --limit 20", []string{"contains", "limit", "after"}, ""},
	{"band", "Print the meters whose values left a band", "--prefix north/ --field voltage --min 207 --max 253", []string{"field", "min", "max", "step"}, "1h"},
	{"top", "Rank meters by a field", "--prefix north/ --field load --rank max --n 5", []string{"field", "rank", "order", "n", "step"}, "1h"},
	{"changes", "Print the readings that were posted from a time on, late ones included", "--prefix north/ --from 2h --format csv", []string{"cluster", "late", "span"}, "1h"},
}

var parameterHelp = map[string]string{
	"from":     "start of the range: a `time` in RFC 3339, a date, or an age such as 2h",
	"to":       "end of the range, which is left out; a `time` like --from",
	"since":    "a meter is silent if it has no reading from this `time` on",
	"timeout":  "longest `duration` that the router spends on the answer",
	"step":     "one row for each `step`: a duration such as 15m, or the local day, week, month or year",
	"tz":       "time `zone` of dates and local steps, and of the times in a table or workbook, such as Europe/Berlin",
	"by":       "`name` of a label whose values are kept apart, or meter, or both; may be repeated",
	"hold":     "longest `duration` for which one reading counts (default 15m, or 1.5 times a meter's _interval)",
	"overdue":  "with --by, `true` counts a meter that has an _interval only after one and a half of those",
	"nominal":  "nominal `voltage` (default 230)",
	"contains": "choose the meters whose ids have this `text`",
	"limit":    "most meters to print, a `number`",
	"after":    "start after this `id`",
	"field":    "`name` of the field; an aggregate takes several, and has all by default",
	"min":      "lowest `value` inside the band",
	"max":      "highest `value` inside the band",
	"rank":     "`statistic` to rank by: mean (the default), min, max, sum or count",
	"order":    "`direction`: desc (the default) or asc",
	"cluster":  "`id` that the last answer gave; another cluster refuses it",
	"late":     "`only` leaves out the readings that came on time",
	"span":     "end at the next multiple of this `duration`, if that comes before the newest final time",
	"n":        "`number` of meters to print (default 10)",
}

var queryFormats = []string{"table", "csv", "json", "parquet", "xlsx"}

// singleValue is a string flag that refuses a second value, where pflag's own would keep only the last.
type singleValue struct {
	text  string
	given bool
}

func (v *singleValue) Type() string   { return "string" }
func (v *singleValue) String() string { return v.text }

func (v *singleValue) Set(text string) error {
	if v.given && text != v.text {
		return fmt.Errorf("it takes one value, and was already given %q", v.text)
	}
	v.text, v.given = text, true
	return nil
}

func newQueryCommand() *cobra.Command {
	cmd := newQuestionCommand(questions[0])
	cmd.Use, cmd.GroupID = "query", groupData
	cmd.Short = "Print readings, aggregates and other answers as a table, CSV, JSON, Parquet or a workbook"
	cmd.Example = "  wattshed query --meter north/f12/m00345 --from 2h\n" +
		"  wattshed query aggregate --prefix north/ --from 1d --step 15m --output north.csv"
	for _, q := range questions {
		cmd.AddCommand(newQuestionCommand(q))
	}
	cmd.AddCommand(newHistoryCommand())
	return cmd
}

// formatFor returns the format that the command line names, or else the one that the output's ending does.
func formatFor(cmd *cobra.Command, format, output string) string {
	if ending := strings.TrimPrefix(strings.ToLower(filepath.Ext(output)), "."); slices.Contains(queryFormats, ending) && !onCommandLine(cmd.Flag("format")) {
		return ending
	}
	return cmp.Or(format, "table")
}

func newQuestionCommand(q question) *cobra.Command {
	cmd := &cobra.Command{Use: q.name, Short: q.short, Args: noArguments, Example: "  wattshed query " + q.name + " " + q.example}
	flags := cmd.Flags()
	flags.StringArray("meter", nil, "`id` of a meter; may be repeated")
	flags.Var(new(singleValue), "prefix", "choose the meters whose ids start with this `text`; '' chooses all")
	choosers := []string{"meter", "prefix"}
	if q.name != "changes" {
		flags.StringArray("label", nil, "choose the meters that have this `name:value`, such as feeder:F1; may be repeated")
		choosers = append(choosers, "label")
	}
	if slices.Contains(q.parameters, "contains") {
		choosers = append(choosers, "contains")
	}
	flags.Var(&singleValue{text: q.from}, "from", parameterHelp["from"])
	for _, name := range append([]string{"to", "tz", "timeout"}, q.parameters...) {
		if name == "field" || name == "by" {
			flags.StringSlice(name, nil, parameterHelp[name])
		} else {
			flags.Var(new(singleValue), name, parameterHelp[name])
		}
	}
	format := flags.String("format", "", "table, csv, json, parquet or xlsx (default from the --output's ending, else table)")
	output := flags.StringP("output", "o", "", "write to this `file`, which appears only if the answer is whole")
	flags.Bool("exact-ids", false, `in CSV, leave even an id such as =a as it is; by default it is guarded, as a spreadsheet would run it`)
	cmd.MarkFlagsOneRequired(choosers...)
	cmd.MarkFlagsMutuallyExclusive("meter", "prefix")
	return withClient(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		*format = formatFor(cmd, *format, *output)
		if !slices.Contains(queryFormats, *format) {
			return usagef("--format %q is not one of %s", *format, strings.Join(queryFormats, ", "))
		}
		r, err := q.read(cmd, *format)
		if err != nil {
			return usageError{err}
		}
		answer := func(out io.Writer) error { return r.answer(cmd, api, out) }
		if *output == "" {
			return answer(cmd.OutOrStdout())
		}
		return writeWhole(*output, answer)
	})
}

// read turns the flags into a request.
func (q question) read(cmd *cobra.Command, format string) (r queryRequest, err error) {
	flags, parameters, now := cmd.Flags(), url.Values{}, time.Now().Truncate(time.Millisecond)
	if q.name == "voltage" {
		now = now.Truncate(10 * time.Minute) // Ages then fit its windows.
	}
	r = queryRequest{question: q.name, format: format, parameters: parameters, times: map[string]time.Time{}}
	parameters["meter"], _ = flags.GetStringArray("meter")
	parameters["label"], _ = flags.GetStringArray("label")
	parameters["by"], _ = flags.GetStringSlice("by")
	parameters["field"], _ = flags.GetStringSlice("field")
	for _, name := range append([]string{"prefix", "from", "to", "tz", "timeout"}, q.parameters...) {
		if value, err := flags.GetString(name); err == nil && (value != "" || flags.Changed(name)) {
			parameters.Set(name, value)
		}
	}
	if q.from != "" && q.name != "changes" && !parameters.Has("to") {
		parameters.Set("to", "now")
	}
	if q.name == "meters" && !parameters.Has("limit") {
		parameters.Set("limit", "all")
	}
	if exact, _ := flags.GetBool("exact-ids"); exact {
		parameters.Set("ids", "exact")
	}
	r.zone, err = time.LoadLocation(parameters.Get("tz"))
	if err != nil {
		return r, fmt.Errorf("--tz: %w; want a name such as UTC or Europe/Paris", err)
	}
	for _, name := range []string{"from", "to", "since"} {
		if !parameters.Has(name) {
			continue
		}
		r.times[name], err = parseWhen(parameters.Get(name), now, r.zone)
		if err != nil {
			return r, fmt.Errorf("--%s: %w", name, err)
		}
	}
	if !r.stepsNeedZone() {
		parameters.Del("tz")
	}
	return r, nil
}

// parseWhen reads "now", an age, a date in the zone, or RFC 3339.
func parseWhen(text string, now time.Time, zone *time.Location) (time.Time, error) {
	var age duration
	// To the API, a bare 0 is 1970, and as an age it would be now.
	if text == "now" || !strings.Contains(text, "+") && strings.Trim(text, "-0") != "" && age.Set(strings.TrimPrefix(text, "-")) == nil {
		return now.Add(-time.Duration(age)), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if date, dateErr := time.Parse(time.DateOnly, text); dateErr == nil {
		t, err = query.DayStart(date.Year(), date.Month(), date.Day(), zone), nil
	}
	if err == nil && time.Unix(0, t.UnixNano()).Equal(t) {
		return t, nil
	}
	return now, fmt.Errorf("%q is not a time from 1678 to 2262 such as 2027-01-05T12:00:00Z or 2027-01-05, an age such as 2h or 7d, or now", text)
}
