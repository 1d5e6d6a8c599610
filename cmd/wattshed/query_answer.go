package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/export"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

// queryRequest is a question as the flags put it.
type queryRequest struct {
	question, format string
	parameters       url.Values
	// times are the parameters that are instants.
	times map[string]time.Time
	zone  *time.Location
}

// stepsNeedZone reports whether the zone bears on where steps begin. The router then obeys it, or says that it cannot.
func (r *queryRequest) stepsNeedZone() bool {
	step, err := api.ParseSpan(r.parameters.Get("step"))
	if err != nil || step <= 0 {
		return r.parameters.Get("step") != ""
	}
	shifts := func(t time.Time) bool {
		_, offset := t.In(r.zone).Zone()
		return time.Duration(offset)*time.Second%step != 0
	}
	for t := r.times["from"]; !t.IsZero() && t.Before(r.times["to"]); {
		if shifts(t) {
			return true
		}
		_, end := t.In(r.zone).ZoneBounds()
		if !end.IsZero() && !end.After(t) {
			// Beyond a zone's listed changes, Go ends a leap year a day early.
			end = t.Add(time.Hour)
		}
		t = end
	}
	return shifts(r.times["to"])
}

// cutsSteps reports whether an answer's range has only a part of its first or last step.
func (r *queryRequest) cutsSteps(extent client.Extent) bool {
	steps := plan.Group{Period: plan.Periods[r.parameters.Get("step")], Zone: r.zone}
	if width, err := api.ParseSpan(r.parameters.Get("step")); err == nil {
		steps.Step = width
	}
	return query.CutsSteps(steps, extent.From.UnixNano(), extent.To.UnixNano())
}

// answer writes the answer, and says on standard error how it differs from what was asked.
func (r *queryRequest) answer(cmd *cobra.Command, router *client.Client, out io.Writer) error {
	write := r.export
	if r.format == "table" || r.format == "xlsx" {
		write = r.spell
	}
	extent, err := write(cmd.Context(), router, out)
	if lost, ok := errors.AsType[*client.LossError](err); ok {
		r.warn(cmd, lost.Extent)
	}
	if err != nil {
		return err
	}
	r.warn(cmd, extent)
	local := func(t time.Time) string { return t.In(r.zone).Format(instantLayout) }
	if from, to := r.times["from"], r.times["to"]; extent.From.Before(from) || !to.IsZero() && extent.To.After(to) {
		cmd.PrintErrf("The answer covers %s to %s, which is more than was asked: old data comes in whole buckets.\n", local(extent.From), local(extent.To))
	}
	if !extent.RetainedFrom.IsZero() {
		cmd.PrintErrf("History before %s has expired: it is past the cold retention.\n", local(extent.RetainedFrom))
	}
	if !extent.Since.IsZero() {
		cmd.PrintErrf("These meters have been silent since %s, which is earlier than was asked: old data comes in whole buckets.\n", local(extent.Since))
	}
	if !extent.LookedBackTo.IsZero() {
		cmd.PrintErrf("Looked back to %s, the start of the hot retention. Give --from to include meters that were last heard earlier.\n", local(extent.LookedBackTo))
	}
	if first := extent.FirstStep; !first.IsZero() {
		cmd.PrintErrf("Steps of %s are counted from 1970, so the first begins on %s %s. --step week begins on Monday, month on the 1st, and year on 1 January.\n",
			r.parameters.Get("step"), first.In(r.zone).Weekday(), local(first))
	}
	for _, changed := range extent.Reread() {
		from, to := changed.From.In(r.zone).Format(time.RFC3339Nano), changed.To.In(r.zone).Format(time.RFC3339Nano)
		if changed.Erased {
			cmd.PrintErrf("A delete has erased the meter %q from %s to %s, so drop that before you store these rows.\n", changed.Start, from, to)
		} else {
			cmd.PrintErrf("An edit has changed the meters %s, so read them afresh with --from %s --to %s\n", formatKeys(changed.Start, changed.End), from, to)
		}
	}
	if extent.Cluster != "" {
		cmd.PrintErrf("That is all that was posted before %[1]s; continue with --from %[1]s --cluster %[2]s\n", extent.To.In(r.zone).Format(time.RFC3339Nano), extent.Cluster)
	}
	if extent.Unplaced != 0 {
		cmd.PrintErrf("The rows leave out %v of energy: registers rose by that over gaps longer than --hold. Raise --hold or --step to include it.\n", extent.Unplaced)
	}
	if r.question == "total" && r.cutsSteps(extent) {
		cmd.PrintErrln("The range has only a part of its first or last step, so that step's load and meters are lower in proportion.")
	}
	if extent.Estimated {
		cmd.PrintErrln("Some of this is estimated, since a total has a break, cold summaries cannot follow the field's kind or facts, or time around the range could not be searched. `wattshed query breaks` lists any breaks to settle.")
	}
	if extent.Next != "" {
		cmd.PrintErrf("There are more meters; continue with --after %q.\n", extent.Next)
	}
	return nil
}

// warn prints an answer's doubts, and the warnings for which the command has no words of its own.
func (r *queryRequest) warn(cmd *cobra.Command, extent client.Extent) {
	for _, remark := range extent.Remarks() {
		cmd.PrintErrln("Warning:", remark)
	}
	for _, d := range extent.Doubts() {
		warnOfDoubt(cmd, d, r.zone)
	}
}

func warnOfDoubt(cmd *cobra.Command, d client.Doubt, zone *time.Location) {
	effect := "may lack acknowledged points; see `wattshed status`"
	if d.Kind == client.Disputed {
		effect = "may have the wrong one of two values; see `wattshed disputes`"
	}
	cmd.PrintErrf("Warning: %s: the meters %s from %s to %s %s\n",
		d.Kind, formatKeys(d.Start, d.End), d.From.In(zone).Format(time.RFC3339Nano), d.To.In(zone).Format(time.RFC3339Nano), effect)
}

// export copies a format that the router spells.
func (r *queryRequest) export(ctx context.Context, router *client.Client, out io.Writer) (client.Extent, error) {
	for name, t := range r.times {
		r.parameters.Set(name, t.UTC().Format(time.RFC3339Nano))
	}
	r.parameters.Set("format", r.format)
	return router.ExportWithExtent(ctx, out, r.question, r.parameters)
}

// spell writes a format that is made from rows.
func (r *queryRequest) spell(ctx context.Context, router *client.Client, out io.Writer) (client.Extent, error) {
	for name, t := range r.times {
		r.parameters.Set(name, strconv.FormatInt(t.UnixNano(), 10))
	}
	if report, is := r.report(ctx, router); is && r.format == "xlsx" {
		return report.Workbook(out)
	} else if is {
		return report.Table(out)
	}
	columns, err := r.columns(ctx, router)
	if err != nil {
		return client.Extent{}, err
	}
	rows, err := router.Ask(ctx, r.question, r.parameters)
	if err != nil {
		return client.Extent{}, err
	}
	defer rows.Close()
	write := export.Table
	if r.format == "xlsx" {
		write = export.Workbook
	}
	err = write(out, rows, columns, r.zone)
	return rows.Extent(), err
}

// report returns the answer as a Report, and whether it is one.
func (r *queryRequest) report(ctx context.Context, router *client.Client) (export.Report, bool) {
	by := slices.DeleteFunc(slices.Compact(slices.Clone(r.parameters["by"])), func(name string) bool { return name == "" })
	report := export.Report{Keys: len(by), Zone: r.zone, CSV: func(out io.Writer) (client.Extent, error) {
		maps.Copy(r.parameters, url.Values{"format": {"csv"}, "ids": {"exact"}, "precision": {"ns"}})
		return router.ExportWithExtent(ctx, out, r.question, r.parameters)
	}}
	if r.question == "voltage" || r.question == "breaks" {
		report.Keys = 1
	}
	return report, slices.Contains([]string{"energy", "total", "breaks", "voltage"}, r.question) || len(by) > 1 || len(by) == 1 && by[0] != "meter"
}

// columns returns the fields that the answer has, which is none in a listing of ids.
func (r *queryRequest) columns(ctx context.Context, router *client.Client) ([]string, error) {
	if r.question == "meters" {
		return nil, nil
	}
	settings, err := clusterSettings(ctx, router)
	// The schema is all that a limited token may see. Others do without it, since it waits for the labels.
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status == http.StatusForbidden {
		var schema client.Schema
		schema, err = router.Schema(ctx)
		settings.Fields = schema.Fields
	}
	if chosen := r.parameters["field"]; r.question == "aggregate" && len(chosen) > 0 {
		return slices.DeleteFunc(settings.Fields, func(name string) bool { return !slices.Contains(chosen, name) }), err
	}
	return settings.Fields, err
}

func clusterSettings(ctx context.Context, router *client.Client) (settings cluster.Settings, err error) {
	err = router.Call(ctx, http.MethodGet, "/v1/settings", nil, &settings)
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
	if err := errors.Join(write(partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}
