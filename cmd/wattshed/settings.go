package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

const minFrontHelp = "the fewest `groups` that take live points in a large cluster; 0 means 16"

func newSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "settings",
		Short:   "Show the cluster's settings, or change some of them",
		Long:    "With no setting given, this shows them all. A shorter retention deletes data, so the command\nsays what would go and asks first.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed settings\n  wattshed settings --hot-retention 14d --autopilot=false",
	}
	flags := cmd.Flags()
	var lead, future, age, hot, cold time.Duration
	flags.Var((*duration)(&lead), "lead", leadHelp)
	flags.Var((*duration)(&future), "max-future", maxFutureHelp)
	flags.Var((*duration)(&age), "max-age", maxAgeHelp)
	flags.Var((*duration)(&hot), "hot-retention", "keep full resolution at least this long")
	flags.Var((*duration)(&cold), "cold-retention", "keep history at least this long")
	coldURL := flags.String("cold-url", "", "add a cold store, or give the `URL` that its bucket has moved to")
	autopilot := flags.Bool("autopilot", false, "split, merge and move partitions as load shifts")
	minFront := flags.Int("min-front", 0, minFrontHelp)
	addFields := flags.StringSlice("add-fields", nil, "names of more values that a meter may report; a field can never be removed")
	kinds := cluster.FieldKinds{}
	flags.Var(kindsFlag{kinds}, "field-kind", "declare or change what a field measures: `FIELD=KIND`, with power, power_end, energy, energy_end, "+
		"register[:rate=100,slack=1,modulus=M], net[:rate=100,slack=1] or counter[:rate=100,slack=1]; may be repeated")
	var series cluster.Series
	addSeriesFlags(flags, &series)
	yes := flags.Bool("yes", false, "shorten a retention without asking, and take a --max-age that reaches into cold time")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		change := api.SettingsChange{
			Lead:          ifGiven(cmd, "lead", &lead),
			MaxFuture:     ifGiven(cmd, "max-future", &future),
			MaxAge:        ifGiven(cmd, "max-age", &age),
			HotRetention:  ifGiven(cmd, "hot-retention", &hot),
			ColdRetention: ifGiven(cmd, "cold-retention", &cold),
			ColdURL:       ifGiven(cmd, "cold-url", coldURL),
			Autopilot:     ifGiven(cmd, "autopilot", autopilot),
			MinFront:      ifGiven(cmd, "min-front", minFront),
			FieldKinds:    ifGiven(cmd, "field-kind", &kinds),
			IgnoreTags:    ifGiven(cmd, "ignore-tags", &series.IgnoreTags),
			FieldTags:     ifGiven(cmd, "field-tags", &series.FieldTags),
			Measurements:  ifGiven(cmd, "measurements", &series.Measurements),
		}
		var settings cluster.Settings
		err := c.Call(cmd.Context(), http.MethodGet, "/v1/settings", nil, &settings)
		change.Fields = ifGiven(cmd, "add-fields", new(withAdded(settings.Fields, *addFields)))
		if err == nil && change != (api.SettingsChange{}) {
			change.AllowLoss, err = approve(cmd, change, settings, *yes)
			change.AllowCold = *yes && change.MaxAge != nil
			if err == nil {
				err = c.Call(cmd.Context(), http.MethodPatch, "/v1/settings", change, &settings)
			}
		}
		if err != nil {
			return err
		}
		if settings.ColdURL != "" {
			tellOfEarlyCold(cmd, c, &settings)
		}
		return show(settings, func(out io.Writer) { describeSettings(out, settings) })
	})
}

func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// kindsFlag collects the values of --field-kind.
type kindsFlag struct{ cluster.FieldKinds }

func (kindsFlag) Type() string { return "string" }

func (f kindsFlag) Set(text string) (err error) {
	name, kind, found := strings.Cut(text, "=")
	if _, repeated := f.FieldKinds[name]; !found || repeated {
		return errors.New("give each field once, as in load=power")
	}
	f.FieldKinds[name], err = point.ParseFieldKind(kind)
	return err
}

// withAdded returns the fields, and after them those of the names that they lack.
func withAdded(fields, names []string) []string {
	return slices.Concat(fields, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(fields, name) }))
}

// approve reports whether the change loses data with the operator's consent.
func approve(cmd *cobra.Command, change api.SettingsChange, old cluster.Settings, yes bool) (bool, error) {
	next := change.Apply(old)
	if err := next.Validate(); err != nil {
		return false, usageError{err}
	}
	losses := change.Losses(old, time.Now())
	if len(losses) == 0 {
		return false, nil
	}
	err := confirm(cmd, strings.Join(losses, "\n"), yes)
	return err == nil, err
}

func describeSettings(out io.Writer, s cluster.Settings) {
	span := func(d time.Duration) string { return (*duration)(&d).String() }
	fmt.Fprintf(out, "replicas\t%d\nlead\t%s\nlate-window\t%s\nmax-future\t%s\n", s.Replicas, span(s.Lead), span(s.LateWindow), span(s.FutureLimit()))
	fmt.Fprintf(out, "max-age\t%s\n", span(s.AgeLimit()))
	fmt.Fprintf(out, "hot-retention\t%s\ncold-bucket\t%s\ncold-retention\t%s\n", span(s.HotRetention), span(s.ColdBucket), span(s.ColdRetention))
	fmt.Fprintf(out, "keep-raw\t%t\ncold-url\t%s\n", s.KeepRaw, cmp.Or(s.ColdURL, "none; data stays hot and is never dropped"))
	fmt.Fprintf(out, "fields\t%s\nmeter-tag\t%s\nautopilot\t%t\nmin-front\t%d\n", strings.Join(s.Fields, ","), s.MeterTag, s.Autopilot, s.LeastFront())
	fmt.Fprintf(out, "field-kind\t%s\n", cmp.Or(s.FieldKinds.String(), "none"))
	describeSeries(out, s.Series)
}
