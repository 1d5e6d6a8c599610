package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	defaultMeterPage = 1000
	maxMeterPage     = 1_000_000
	defaultTop       = 10
	maxTop           = 10_000
	// replicaTimeout is how long a replica may take to catch up with its leader before it is read. One that
	// was resting replays up to a minute of its log.
	replicaTimeout = 30 * time.Second
)

// question makes a plan of the form's parameters. It notes a bad one in the form.
type question func(*readForm) plan.Plan

// ReadRoutes returns a router's endpoints for reading.
func ReadRoutes(reader *query.Reader) []Route {
	forms, printers := newFormGate(reader.Memory, reader.View, reader.Progress), newPrintJobs(reader.Cores())
	routes := append(prometheusRoutes(reader, forms), schemaRoute(reader))
	routes = append(routes, forms.routes("/v1/history", writeReadError, serveHistory(reader))...)
	for path, ask := range map[string]question{
		"/v1/readings": askReadings, "/v1/aggregate": askAggregate, "/v1/latest": askLatest,
		"/v1/silent": askSilent, "/v1/meters": askMeters, "/v1/band": askBand, "/v1/top": askTop, "/v1/changes": askChanges,
		"/v1/energy": askEnergy(false), "/v1/total": askEnergy(true), "/v1/breaks": askBreaks, "/v1/voltage": askVoltage,
	} {
		routes = append(routes, forms.routes(path, writeReadError, func(w http.ResponseWriter, r *http.Request) {
			fields, err := reader.FieldsFor(r.Context(), r.Form["field"])
			if err != nil {
				writeReadError(w, err)
				return
			}
			form := newReadForm(r, fields)
			if version, err := strconv.ParseUint(r.Header.Get("Wattshed-Version-Of-Labels"), 10, 64); err == nil {
				form.ctx = query.AtVersion(form.ctx, version)
			}
			form.printers, form.hotFrom = printers, reader.HotFrom()
			answer, err := form.open(reader, ask)
			if err != nil {
				writeReadError(w, err)
				return
			}
			defer answer.Close()
			form.send(w, answer)
		})...)
	}
	return routes
}

// open answers a question, unless a parameter is bad.
func (f *readForm) open(reader *query.Reader, ask question) (*query.Answer, error) {
	p := ask(f)
	if f.checkColumns(&p); f.err != nil {
		return nil, f.err
	}
	if f.explain && query.AccessOf(f.ctx).IsLimited() {
		return nil, rpc.Errorf(rpc.Denied, "explain counts the rows of all meters, and the token is limited to some")
	}
	answer, err := reader.Run(f.ctx, p)
	if err != nil {
		return nil, err
	}
	switch reduce := p.Reduce.(type) {
	case plan.Changes:
		answer.Fields = apartFromFeedKeys(answer.Fields)
	case plan.Energy:
		f.cutsSteps = reduce.PerHour && query.CutsSteps(p.Group, answer.From, answer.To)
	}
	return answer, nil
}

func readStatus(err error) int {
	if _, cold := errors.AsType[*query.ColdError](err); cold {
		return http.StatusGone
	}
	return cmp.Or(statusOfCode[rpc.CodeOf(err)], http.StatusServiceUnavailable)
}

func writeReadError(w http.ResponseWriter, err error) { writeError(w, readStatus(err), err.Error()) }

func askReadings(f *readForm) plan.Plan {
	p := f.chosen(f.time("from"), f.time("to"))
	p.Skip, p.ByMeter, p.By = f.skippedFields(), true, f.values["with_label"]
	return p
}

func askAggregate(f *readForm) plan.Plan {
	skip := f.skippedFields()
	p := f.chosen(f.time("from"), f.time("to")).Grouped(f.groupedBy(), plan.Summary{})
	p.Skip = skip
	return p
}

func summaryByMeter(f *readForm) plan.Plan {
	p := f.chosen(f.time("from"), f.time("to")).Grouped(f.grouping(), plan.Summary{})
	p.ByMeter = true
	return p
}

func askBand(f *readForm) plan.Plan {
	band := plan.Outside{Field: f.field(f.text("field")), Low: f.number("min", math.Inf(-1)), High: f.number("max", math.Inf(1))}
	if band.Low > band.High || math.IsInf(band.Low, 0) && math.IsInf(band.High, 0) {
		f.fail("the band needs min, max or both, and min must not be above max")
	}
	p := summaryByMeter(f)
	p.Keep = band
	return p
}

func askTop(f *readForm) plan.Plan {
	n, ranking := f.count("n", defaultTop, maxTop), plan.Ranking{
		Field: f.field(f.text("field")), By: plan.Statistics[f.choice("rank", "mean", "min", "max", "sum", "count")],
		Ascending: f.choice("order", "desc", "asc") == "asc",
	}
	p := summaryByMeter(f)
	p.Order, p.Limit = &ranking, n
	return p
}

func askLatest(f *readForm) plan.Plan {
	p := lastRows(f, 0).Grouped(plan.Group{ByMeter: true, By: f.values["with_label"]}, plan.Last{})
	p.Skip = f.skippedFields()
	return p
}

func askMeters(f *readForm) plan.Plan {
	f.idsOnly = true
	limit := defaultMeterPage
	if f.format != "json" {
		// A table has no way to say that there are more, so it is cut only where the caller asks.
		limit = 0
	}
	return lastRows(f, limit).Reduced(plan.IDs{})
}

func askSilent(f *readForm) plan.Plan {
	since := f.time("since")
	if f.text("from") == "" && since <= f.hotFrom {
		f.fail("since is older than the hot retention, so give from too: how far back to look for meters")
	}
	group := f.groupedBy()
	by := group.By
	if group.ByMeter && len(by) > 0 {
		f.fail("by is either meter, or labels")
	}
	if len(by) > 0 && f.text("limit")+f.text("after") != "" {
		f.fail("limit and after apply to meters, so they cannot go with by")
	}
	overdue := f.choice("overdue", "false", "true") == "true"
	if overdue && len(by) == 0 {
		f.fail("overdue applies to counts of silent meters, so it needs by")
	}
	p := lastRows(f, 0)
	if len(by) > 0 {
		return p.Grouped(plan.Group{By: by}, plan.Census{Since: since, Overdue: overdue})
	}
	p.Reduce, p.Keep = plan.Last{Unheard: true}, plan.Before{Since: since}
	return p
}

// lastRows chooses a page of the meters whose last rows are asked for. With a limit of 0, it has all unless the form says otherwise.
func lastRows(f *readForm, limit int) plan.Plan {
	p := f.chosen(f.timeOr("from", f.hotFrom), f.timeOr("to", math.MaxInt64))
	f.defaultFrom = f.text("from") == ""
	if f.defaultFrom && p.To < p.From {
		f.fail("to is older than the hot retention, so give from too: how far back to look for meters")
	}
	if f.text("limit") != "all" {
		p.Limit = f.count("limit", limit, maxMeterPage)
	}
	if after := f.text("after"); after != "" {
		p = p.Within(point.KeyRange{Start: after + "\x00"})
	}
	return p
}

// ReplicaRoutes returns a store's endpoint for auditing placement. Scan yields all the points that the store
// holds under a partition.
func ReplicaRoutes(
	memory *admit.Budget, scan func(timeline.PartitionID, time.Duration) (point.Cursor[point.Series], error), view func() *cluster.View,
) []Route {
	return newFormGate(memory, view, func() int64 { return 0 }).routes("/v1/replicas/{partition}/readings", writeReadError, func(w http.ResponseWriter, r *http.Request) {
		form := newReadForm(r, nil)
		id, err := strconv.ParseUint(r.PathValue("partition"), 10, 32)
		if err != nil {
			form.fail(fmt.Sprintf("partition %.20q is not a number", r.PathValue("partition")))
		}
		if form.format == "parquet" || form.format == "columns" {
			form.fail("a store answers in JSON or CSV, and only a router in Parquet or columns")
		}
		if form.err != nil {
			writeReadError(w, form.err)
			return
		}
		points, err := scan(timeline.PartitionID(id), replicaTimeout)
		if err != nil {
			writeReadError(w, err)
			return
		}
		answer := query.Unbounded(points, view().Settings.Fields)
		defer answer.Close()
		form.send(w, answer)
	})
}
