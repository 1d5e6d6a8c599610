package api

import (
	"cmp"
	"context"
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

// question reads its parameters from the form and opens the answer.
type question func(*query.Reader, *readForm) (*query.Answer, error)

// ReadRoutes returns a router's endpoints for reading.
func ReadRoutes(reader *query.Reader) []Route {
	forms, printers := newFormGate(reader.View), newPrintJobs(reader.Cores())
	routes := prometheusRoutes(reader, forms)
	for path, ask := range map[string]question{
		"/v1/readings": askReadings, "/v1/aggregate": askAggregate, "/v1/latest": askLatest,
		"/v1/silent": askSilent, "/v1/meters": askMeters, "/v1/band": askBand, "/v1/top": askTop, "/v1/changes": askChanges,
		"/v1/energy": askEnergy(false), "/v1/total": askEnergy(true), "/v1/breaks": askBreaks, "/v1/voltage": askVoltage,
	} {
		routes = append(routes, forms.routes(path, writeReadError, func(w http.ResponseWriter, r *http.Request) {
			form := newReadForm(r, reader.View().Settings.Fields)
			form.printers = printers
			answer, err := ask(reader, form)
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

func readStatus(err error) int {
	if _, cold := errors.AsType[*query.ColdError](err); cold {
		return http.StatusGone
	}
	return cmp.Or(statusOfCode[rpc.CodeOf(err)], http.StatusServiceUnavailable)
}

func writeReadError(w http.ResponseWriter, err error) { writeError(w, readStatus(err), err.Error()) }

func askReadings(reader *query.Reader, f *readForm) (*query.Answer, error) {
	q := f.query(f.time("from"), f.time("to"))
	if f.err != nil {
		return nil, f.err
	}
	rest, some := query.StartingAt(q.Selector, f.text("start_meter"))
	if end := f.text("end_meter"); end != "" && some {
		rest, some = query.EndingAt(rest, end)
	}
	q.Selector, q.NoMeters = rest, !some
	return reader.Readings(f.ctx, q)
}

func askAggregate(reader *query.Reader, f *readForm) (*query.Answer, error) {
	return aggregate(reader, f, false, f.skippedFields())
}

func aggregate(reader *query.Reader, f *readForm, byMeter bool, skip point.FieldSet) (*query.Answer, error) {
	q, grouping := f.query(f.time("from"), f.time("to")), f.groupedBy()
	q.Skip, grouping.ByMeter = skip, grouping.ByMeter || byMeter
	if f.err != nil {
		return nil, f.err
	}
	return reader.Aggregate(f.ctx, q, grouping)
}

func askBand(reader *query.Reader, f *readForm) (*query.Answer, error) {
	field, low, high := f.field(f.text("field")), f.number("min", math.Inf(-1)), f.number("max", math.Inf(1))
	if low > high || math.IsInf(low, 0) && math.IsInf(high, 0) {
		f.fail("the band needs min, max or both, and min must not be above max")
	}
	answer, err := aggregate(reader, f, true, 0)
	if err == nil {
		answer.KeepOutside(field, low, high)
	}
	return answer, err
}

func askTop(reader *query.Reader, f *readForm) (*query.Answer, error) {
	n, ranking := f.count("n", defaultTop, maxTop), query.Ranking{
		Field: f.field(f.text("field")), By: query.Statistics[f.choice("rank", "mean", "min", "max", "sum", "count")],
		Ascending: f.choice("order", "desc", "asc") == "asc",
	}
	answer, err := aggregate(reader, f, true, 0)
	if err != nil {
		return nil, err
	}
	if err := answer.KeepTop(n, ranking); err != nil {
		answer.Close()
		return nil, err
	}
	return answer, nil
}

func askLatest(reader *query.Reader, f *readForm) (*query.Answer, error) {
	return latest(reader, f, math.MaxInt, reader.Latest)
}

func askMeters(reader *query.Reader, f *readForm) (*query.Answer, error) {
	f.idsOnly = true
	limit := defaultMeterPage
	if f.format != "json" {
		// A table has no way to say that there are more, so it is cut only where the caller asks.
		limit = math.MaxInt
	}
	return latest(reader, f, limit, reader.Meters)
}

func askSilent(reader *query.Reader, f *readForm) (*query.Answer, error) {
	since := f.time("since")
	if f.text("from") == "" && since <= reader.HotFrom() {
		f.fail("since is older than the hot retention, so give from too: how far back to look for meters")
	}
	by := f.groupedBy().By
	if len(by) > 0 && f.text("limit")+f.text("after") != "" {
		f.fail("limit and after apply to meters, so they cannot go with by")
	}
	overdue := f.choice("overdue", "false", "true") == "true"
	if overdue && len(by) == 0 {
		f.fail("overdue applies to counts of silent meters, so it needs by")
	}
	return latest(reader, f, math.MaxInt, func(ctx context.Context, q query.Query) (*query.Answer, error) {
		if q.Wanted = 0; len(by) > 0 {
			return reader.Census(ctx, q, since, by, overdue)
		}
		return reader.Silent(ctx, q, since)
	})
}

// latest answers with the rows that read gives of each meter's last one, a page at a time.
func latest(reader *query.Reader, f *readForm, limit int, read func(context.Context, query.Query) (*query.Answer, error)) (*query.Answer, error) {
	q := f.query(f.timeOr("from", reader.HotFrom()), f.timeOr("to", math.MaxInt64))
	f.defaultFrom = f.text("from") == ""
	if f.defaultFrom && q.To < q.From {
		f.fail("to is older than the hot retention, so give from too: how far back to look for meters")
	}
	if f.text("limit") == "all" {
		limit = math.MaxInt
	} else {
		limit = f.count("limit", limit, maxMeterPage)
	}
	if f.err != nil {
		return nil, f.err
	}
	if after := f.text("after"); after != "" {
		rest, some := query.StartingAt(q.Selector, after+"\x00")
		q.Selector, q.NoMeters = rest, !some
	}
	if q.Contains == "" && len(q.Labels) == 0 && limit <= maxMeterPage {
		q.Wanted = limit + 1
	}
	answer, err := read(f.ctx, q)
	if err != nil {
		return nil, err
	}
	answer.Limit(limit)
	return answer, nil
}

// ReplicaRoutes returns a store's endpoint for auditing placement. Scan yields all the points that the store
// holds under a partition.
func ReplicaRoutes(
	scan func(timeline.PartitionID, time.Duration) (point.Cursor[point.Series], error), view func() *cluster.View,
) []Route {
	return newFormGate(view).routes("/v1/replicas/{partition}/readings", writeReadError, func(w http.ResponseWriter, r *http.Request) {
		form := newReadForm(r, nil)
		id, err := strconv.ParseUint(r.PathValue("partition"), 10, 32)
		if err != nil {
			form.fail(fmt.Sprintf("partition %.20q is not a number", r.PathValue("partition")))
		}
		if form.format == "parquet" {
			form.fail("a store answers in JSON or CSV, and only a router in Parquet")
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
