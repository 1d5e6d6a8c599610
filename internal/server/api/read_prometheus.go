package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/promql"
)

const (
	// maxRangeSteps is Prometheus's own bound, which Grafana keeps to.
	maxRangeSteps = 11_000
	// maxListed is the most that a listing returns, whatever its limit.
	maxListed = 100_000
	// maxPromSeconds keeps a time within what nanoseconds in an int64 can hold.
	maxPromSeconds = math.MaxInt64/int64(time.Second) - 1
)

// promAPI serves the part of Prometheus's HTTP API that queries.
type promAPI struct {
	reader *query.Reader
	engine *promql.Engine
	forms  *formGate
}

// promAnswer is the envelope of all of Prometheus's answers.
type promAnswer struct {
	Status    string   `json:"status"`
	Data      any      `json:"data,omitempty"`
	ErrorType string   `json:"errorType,omitempty"`
	Error     string   `json:"error,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
}

func prometheusRoutes(reader *query.Reader, forms *formGate) []Route {
	p := &promAPI{reader, promql.NewEngine(reader), forms}
	return slices.Concat(
		p.route("query", p.instant), p.route("query_range", p.overRange),
		p.route("series", p.series), p.route("labels", p.labelNames), p.route("label/{name}/values", p.labelValues),
		p.route("metadata", p.metadata), p.routeAt("/federate", p.federate),
		// Grafana probes these two. The cluster has no rules and no exemplars.
		p.route("rules", constantData(map[string][]string{"groups": {}})), p.route("query_exemplars", constantData([]string{})),
	)
}

// promHandler answers a request unless it returns an error.
type promHandler func(w http.ResponseWriter, r *http.Request, f *readForm) error

func (p *promAPI) route(path string, handle promHandler) []Route {
	return p.routeAt("/api/v1/"+path, handle)
}

func (p *promAPI) routeAt(path string, handle promHandler) []Route {
	return p.forms.routes(path, writePromError, func(w http.ResponseWriter, r *http.Request) {
		form := formOf(r)
		var cancel context.CancelFunc
		form.ctx, cancel = context.WithTimeout(query.WithInstant(form.ctx), form.promDuration("timeout", promql.Timeout))
		defer cancel()
		if err := handle(w, r, form); err != nil {
			writePromError(w, err)
		}
	})
}

func writePromError(w http.ResponseWriter, err error) {
	status, kind := promFailure(err)
	writeJSON(w, status, promAnswer{Status: "error", ErrorType: kind, Error: err.Error()})
}

func promFailure(err error) (status int, kind string) {
	switch _, inExecution := errors.AsType[promql.ExecutionError](err); {
	case inExecution:
		return http.StatusUnprocessableEntity, "execution"
	case errors.Is(err, context.DeadlineExceeded):
		return http.StatusServiceUnavailable, "timeout"
	case rpc.CodeOf(err) == rpc.Invalid:
		return http.StatusBadRequest, "bad_data"
	case rpc.CodeOf(err) == rpc.Denied:
		return http.StatusForbidden, "forbidden"
	}
	return http.StatusServiceUnavailable, "unavailable"
}

func constantData(data any) promHandler {
	return func(w http.ResponseWriter, _ *http.Request, _ *readForm) error {
		writeJSON(w, http.StatusOK, promAnswer{Status: "success", Data: data})
		return nil
	}
}

// promTime reads seconds since the Unix epoch, or RFC 3339, to the millisecond.
func (f *readForm) promTime(name string, fallback time.Time) time.Time {
	text := f.text(name)
	if text == "" && !fallback.IsZero() {
		return fallback
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err == nil && !math.IsNaN(seconds) {
		return time.UnixMilli(int64(math.Round(1000 * min(max(seconds, -float64(maxPromSeconds)), float64(maxPromSeconds)))))
	}
	nanos, err := parseRFC3339(name, text)
	if err != nil {
		f.fail(fmt.Sprintf("%s=%.40q is neither seconds since the Unix epoch nor an RFC 3339 time", name, text))
	}
	return time.Unix(0, nanos).Truncate(time.Millisecond)
}

// promDuration reads seconds or a duration, of at least a millisecond.
func (f *readForm) promDuration(name string, fallback time.Duration) time.Duration {
	text := f.text(name)
	if text == "" && fallback != 0 {
		return fallback
	}
	d, _ := ParseSpan(text)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < float64(maxPromSeconds) {
		d = time.Duration(math.Round(seconds*1000)) * time.Millisecond
	}
	if d < time.Millisecond {
		f.fail(fmt.Sprintf("%s=%.40q is not a duration of at least 1ms, such as 15 or 5m", name, text))
	}
	return max(d, time.Millisecond)
}

func (p *promAPI) instant(w http.ResponseWriter, _ *http.Request, f *readForm) error {
	at, warnings := p.timeOf(f)
	return p.evaluate(w, f, promql.Request{End: at}, warnings...)
}

const clockWarning = "this router's clock and the cluster's disagree, and the present is taken from the cluster's; see `wattshed status`"

// timeOf returns the time of an instant query, which is the present by default.
func (p *promAPI) timeOf(f *readForm) (_ time.Time, warnings []string) {
	if f.text("time") != "" {
		return f.promTime("time", time.Time{}), nil
	}
	present, agreed, err := p.reader.Present(f.ctx)
	if f.err = cmp.Or(f.err, err); !agreed {
		warnings = []string{clockWarning}
	}
	return present, warnings
}

func (p *promAPI) overRange(w http.ResponseWriter, _ *http.Request, f *readForm) error {
	r := promql.Request{Start: f.promTime("start", time.Time{}), End: f.promTime("end", time.Time{}), Step: f.promDuration("step", 0)}
	if r.End.Before(r.Start) {
		f.fail("end must not be before start")
	} else if (r.End.UnixMilli()-r.Start.UnixMilli())/r.Step.Milliseconds() > maxRangeSteps {
		f.fail(fmt.Sprintf("the range has more than %d steps; choose a longer step", maxRangeSteps))
	}
	return p.evaluate(w, f, r)
}

func (p *promAPI) evaluate(w http.ResponseWriter, f *readForm, r promql.Request, warnings ...string) error {
	limit := f.promLimit(math.MaxInt)
	r.Expr, r.Lookback = f.text("query"), f.promLookback()
	if f.err != nil {
		return f.err
	}
	return p.engine.Evaluate(f.ctx, r, func(result parser.Value, notes promql.Notes) {
		notes.Warnings = slices.Concat(warnings, notes.Warnings)
		sendPromResult(f.ctx, w, result, notes, limit)
	})
}

// promLookback reads lookback_delta. As in Prometheus, 0 stands for the default.
func (f *readForm) promLookback() time.Duration {
	if text := f.text("lookback_delta"); text == "" || text == "0" || text == "0s" {
		return 0
	}
	return f.promDuration("lookback_delta", 0)
}

// promLimit reads limit, for which 0 means none.
func (f *readForm) promLimit(most int) int {
	if f.text("limit") == "0" {
		return most
	}
	return min(most, f.count("limit", most, math.MaxInt))
}

func (p *promAPI) listing(f *readForm) promql.Listing {
	from, last := f.promTime("start", time.Unix(0, p.reader.HotFrom())), f.promTime("end", time.Unix(maxPromSeconds, 0))
	if !f.values.Has("start") && last.Before(from) {
		from = last.Add(-p.reader.View().Settings.HotRetention)
	}
	return promql.Listing{Selectors: f.values["match[]"], From: from.UnixNano(), To: last.UnixNano() + 1, Limit: f.promLimit(maxListed)}
}

const truncatedWarning = "results truncated due to limit"

// sendListing answers with what list returns for the form. A listing of meters says how far back it looked, unless start said so.
func sendListing[T any](p *promAPI, w http.ResponseWriter, f *readForm, ofMeters bool, list func(context.Context, promql.Listing) ([]T, error)) error {
	listing := p.listing(f)
	if f.err != nil {
		return f.err
	}
	return p.reader.Afford(f.ctx, func(ctx context.Context) error {
		listing.Notes = new(promql.Notes)
		items, err := list(ctx, listing)
		return sendItems(w, listing, ofMeters && f.text("start") == "", items, err)
	})
}

func sendItems[T any](w http.ResponseWriter, listing promql.Listing, lookedBack bool, items []T, err error) error {
	answer := promAnswer{Status: "success", Data: items, Warnings: listing.Notes.Warnings}
	if lost, ok := errors.AsType[*query.LostError](err); ok {
		answer.Warnings = append(answer.Warnings, promql.LostWarning(lost))
	} else if err != nil {
		return err
	}
	if lookedBack {
		answer.Warnings = append(answer.Warnings, lookedBackWarning(listing.From, "start"))
	}
	if len(items) > listing.Limit {
		answer.Data, answer.Warnings = items[:listing.Limit], append(answer.Warnings, truncatedWarning)
	}
	writeJSON(w, http.StatusOK, answer)
	return nil
}

func (p *promAPI) series(w http.ResponseWriter, _ *http.Request, f *readForm) error {
	if !f.values.Has("match[]") {
		f.fail("match[] is missing")
	}
	return sendListing(p, w, f, true, p.engine.Series)
}

func (p *promAPI) labelNames(w http.ResponseWriter, _ *http.Request, f *readForm) error {
	return sendListing(p, w, f, false, p.engine.Labels)
}

func (p *promAPI) labelValues(w http.ResponseWriter, r *http.Request, f *readForm) error {
	name := r.PathValue("name")
	if strings.HasPrefix(name, "U__") { // Clients escape a name that has other signs than letters, digits and underscores.
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	switch {
	case p.engine.IsMeter(name):
		return sendListing(p, w, f, true, p.engine.Meters)
	case name == model.MetricNameLabel:
		return sendListing(p, w, f, false, p.engine.Fields)
	}
	return sendListing(p, w, f, false, func(ctx context.Context, l promql.Listing) ([]string, error) { return p.engine.Values(ctx, l, name) })
}

func (p *promAPI) metadata(w http.ResponseWriter, r *http.Request, f *readForm) error {
	metrics := map[string][]map[string]string{}
	for _, name := range p.reader.View().Settings.Fields {
		if asked := f.text("metric"); asked == "" || asked == name {
			metrics[name] = []map[string]string{{"type": "gauge", "help": "The " + name + " that each meter reports.", "unit": ""}}
		}
	}
	return constantData(metrics)(w, r, f)
}
