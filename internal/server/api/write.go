package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

const jsonWritePath = "/v1/write/json"

// writePaths has the paths that take points, and how each names the unit of its timestamps.
var writePaths = map[string]func(url.Values) (time.Duration, error){
	"/write":           unitOf,
	"/api/v2/write":    unitOf,
	"/api/v3/write_lp": unitOfVersion3,
	jsonWritePath:      unitOfJSON,
}

// WriteRoutes returns the endpoints that InfluxDB's clients write through. They need a front.Server.
// ready returns why the router cannot do its job, or nil.
func WriteRoutes(queue *intake.Queue, ready func() error) []Route {
	routes := []Route{
		{"POST /v1/admit", auth.Write, func(w http.ResponseWriter, r *http.Request) { answerAdmit(queue, w, r) }},
		{"GET /ping", auth.Public, influxPing},
		{"GET /health", auth.Public, influxHealth(ready)},
		{"GET /query", auth.Write, influxQuery},
		{"POST /query", auth.Write, influxQuery},
	}
	for path := range writePaths {
		routes = append(routes, Route{"POST " + path, auth.Write, func(w http.ResponseWriter, r *http.Request) { write(w, r, path) }})
	}
	return routes
}

func write(w http.ResponseWriter, r *http.Request, path string) {
	format, fault := formatOf(r, path)
	if fault != nil {
		front.Discard(r)
		front.ServeOutcome(w, r, intake.Outcome{Fault: fault})
		return
	}
	format.Prefix = accessOf(r).Prefix
	front.ServeWrite(w, r, format)
}

// PlainWrites returns what tells the front's loop which requests it may serve in the handler's place. The guard must
// not block. It may refuse a token that the handler's own guard would take, since the handler then gets the request.
func (h *Handler) PlainWrites(guard *auth.Guard) func(*http.Request) *front.Plain {
	counts := map[string]func(int, time.Duration){}
	for path := range writePaths {
		labels := prometheus.Labels{"route": "POST " + path}
		requests, latency := h.requests.MustCurryWith(labels), h.latency.With(labels)
		stored := requests.WithLabelValues(strconv.Itoa(http.StatusNoContent))
		counts[path] = func(status int, took time.Duration) {
			latency.Observe(took.Seconds())
			if status == http.StatusNoContent {
				stored.Inc()
			} else {
				requests.WithLabelValues(strconv.Itoa(status)).Inc()
			}
		}
	}
	return func(r *http.Request) *front.Plain {
		count := counts[r.URL.EscapedPath()]
		if r.Method != http.MethodPost || count == nil {
			return nil
		}
		format, fault := formatOf(r, r.URL.Path)
		if fault != nil {
			return nil
		}
		plain := &front.Plain{Format: format, Count: count}
		plain.Allowed = keepingLimit(guard.Recheck(r, auth.Write), &plain.Format)
		return plain
	}
}

// keepingLimit returns a check of a write's token that also keeps the format's prefix that of the token.
func keepingLimit(recheck func() (auth.Rights, bool), format *intake.Format) func() bool {
	var last auth.Rights
	known := true
	return func() bool {
		rights, allowed := recheck()
		if allowed && rights != last {
			var limit auth.Limit
			limit, known = rights.Limit()
			last, format.Prefix = rights, limit.Prefix
		}
		return allowed && known
	}
}

// formatOf reads what the head of a write says about its body.
func formatOf(r *http.Request, path string) (intake.Format, *intake.Fault) {
	unit, err := writePaths[path](r.URL.Query())
	encoding := intake.Encoding(strings.ToLower(strings.Join(r.Header["Content-Encoding"], ",")))
	switch {
	case lacksLength(r):
		return intake.Format{}, &intake.Fault{Status: http.StatusLengthRequired, Message: lengthRequired}
	case err != nil:
		return intake.Format{}, &intake.Fault{Status: http.StatusBadRequest, Message: err.Error()}
	case encoding == "identity":
		encoding = intake.Identity
	case encoding != intake.Identity && encoding != intake.Gzip && encoding != intake.Zstd:
		return intake.Format{}, &intake.Fault{Status: http.StatusUnsupportedMediaType, Message: "Content-Encoding must be gzip, zstd or identity"}
	}
	return intake.Format{Unit: unit, Encoding: encoding, JSON: path == jsonWritePath}, nil
}

func unitOf(query url.Values) (time.Duration, error) {
	unit, err := parsePrecision(query.Get("precision"))
	return cmp.Or(time.Duration(unit), time.Nanosecond), err
}

func unitOfJSON(query url.Values) (time.Duration, error) {
	for name := range query {
		if name != "precision" && !slices.Contains(credentials, name) {
			return 0, fmt.Errorf("there is no parameter %.40q; this call takes only precision", name)
		}
	}
	unit, err := parsePrecision(query.Get("precision"))
	return cmp.Or(time.Duration(unit), time.Millisecond), err
}

var unitsOfVersion3 = map[string]time.Duration{
	"": lineproto.AnyUnit, "auto": lineproto.AnyUnit,
	"second": time.Second, "millisecond": time.Millisecond, "microsecond": time.Microsecond, "nanosecond": time.Nanosecond,
}

func unitOfVersion3(query url.Values) (time.Duration, error) {
	if query.Get("accept_partial") == "false" {
		return 0, errors.New("accept_partial=false cannot be kept, since each line has its own outcome; leave it out")
	}
	if unit, named := unitsOfVersion3[query.Get("precision")]; named {
		return unit, nil
	}
	return unitOf(query)
}

// answerAdmit answers as a write would that is refused whole, but before its body is sent. Under overload it waits for room.
func answerAdmit(queue *intake.Queue, w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	bytes, err := strconv.ParseUint(query.Get("bytes"), 10, 32)
	waited, waitedErr := strconv.ParseUint(cmp.Or(query.Get("waited_ms"), "0"), 10, 32)
	if err != nil || waitedErr != nil {
		writeError(w, http.StatusBadRequest, "bytes must be the size of the body that is to be sent, and waited_ms a whole number")
		return
	}
	front.ServeOutcome(w, r, queue.Ask(r.Context(), int(bytes), time.Duration(waited)*time.Millisecond))
}
