package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// unloggedPaths have the scope read, but show no meter's data, and are polled.
var unloggedPaths = strings.Fields(`/v1/status /v1/load /v1/settings /v1/schemes /v1/partitions /v1/schema /v1/access
	/v1/cold /v1/cold/{group} /v1/cold/{group}/read-back`)

var errUnlogged = rpc.Errorf(rpc.Unavailable, "this node cannot write its access log, and answers no read that is not in it")

// An AccessLog is a file with a line of JSON for each read. A line is written before its read begins, so no crash can leave one out.
type AccessLog struct {
	path string
	log  *slog.Logger

	mu sync.Mutex
	// failing is set if the last line could not be written, and torn if the file may end within a line.
	failing, torn bool
}

// OpenAccessLog makes sure that the file can be written. With no path it returns nil, which logs nothing.
func OpenAccessLog(path string, log *slog.Logger) (*AccessLog, error) {
	if path == "" {
		return nil, nil
	}
	l := &AccessLog{path: path, log: log}
	return l, l.append(nil)
}

// append opens the file for each line, so that it can be rotated by renaming it.
func (l *AccessLog) append(line []byte) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if l.torn {
		line = append([]byte{'\n'}, line...)
	}
	written, err := file.Write(line)
	if written > 0 {
		l.torn = err != nil
	}
	return errors.Join(err, file.Close())
}

// A loggedRead is one line. It has the parameters that say which meters and which time were asked for.
type loggedRead struct {
	Time       time.Time `json:"time"`
	Token      string    `json:"token"`
	Client     string    `json:"client"`
	Call       string    `json:"call"`
	Meters     []string  `json:"meters,omitempty"`
	Prefix     *string   `json:"prefix,omitempty"`
	StartMeter string    `json:"start_meter,omitempty"`
	EndMeter   string    `json:"end_meter,omitempty"`
	Contains   string    `json:"contains,omitempty"`
	Labels     []string  `json:"labels,omitempty"`
	// Expressions and Lookback are PromQL's.
	Expressions []string `json:"expressions,omitempty"`
	Lookback    string   `json:"lookback_delta,omitempty"`
	From        string   `json:"from,omitempty"`
	To          string   `json:"to,omitempty"`
}

// obeyedBy returns those of a request's parameters that its call obeys. A call under /v1 refuses any other, and so reads nothing.
func obeyedBy(path string, given url.Values) url.Values {
	names := "match[] start end"
	switch {
	case strings.HasPrefix(path, "/v1/"):
		return given
	case path == "/api/v1/query":
		names = "query time lookback_delta"
	case path == "/api/v1/query_range":
		names = "query start end lookback_delta"
	case path == "/federate":
		names = "match[] time lookback_delta"
	}
	obeyed := url.Values{}
	for name := range strings.FieldsSeq(names) {
		obeyed[name] = given[name]
	}
	return obeyed
}

func describeRead(r *http.Request, given url.Values) loggedRead {
	given = obeyedBy(r.URL.Path, given)
	read := loggedRead{
		Time: time.Now().UTC(), Token: callerOf(r).Name, Client: r.RemoteAddr, Call: r.URL.Path,
		Meters: given["meter"], StartMeter: given.Get("start_meter"), EndMeter: given.Get("end_meter"), Contains: given.Get("contains"),
		Labels: given["label"], Expressions: slices.Concat(given["query"], given["match[]"]), Lookback: given.Get("lookback_delta"),
	}
	if given.Has("prefix") {
		read.Prefix = new(given.Get("prefix"))
	}
	// A time is given in RFC 3339 whatever its unit was, unless it is not one.
	unit, _ := parsePrecision(given.Get("precision"))
	spell := func(name string) string {
		f := &readForm{values: given, precision: unit}
		var at time.Time
		if name == "from" || name == "to" {
			at = time.Unix(0, f.time(name))
		} else {
			at = f.promTime(name, time.Time{})
		}
		if f.err != nil {
			return given.Get(name)
		}
		return at.UTC().Format(time.RFC3339Nano)
	}
	if strings.HasPrefix(r.URL.Path, "/v1/") {
		read.From, read.To = spell("from"), spell("to")
	} else {
		read.From, read.To = cmp.Or(spell("start"), spell("time")), cmp.Or(spell("end"), spell("time"))
	}
	return read
}

func (l *AccessLog) write(read loggedRead) error {
	line, err := json.Marshal(read)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err = cmp.Or(err, l.append(append(line, '\n'))); err != nil && !l.failing {
		l.log.Error("the access log cannot be written, so reads are refused", "error", err)
	}
	if l.failing = err != nil; l.failing {
		return errUnlogged
	}
	return nil
}

type accessLogKey struct{}

// Cover has the routes' reads logged. A formGate does that once it has read the form, and any other route is logged by its URL.
func (l *AccessLog) Cover(routes []Route) []Route {
	for i, route := range routes {
		path := pathOf(route.Pattern)
		if l == nil || route.Scope != auth.Read || slices.Contains(unloggedPaths, path) {
			continue
		}
		hasForm := formParameters[path] != nil || !strings.HasPrefix(path, "/v1/")
		routes[i].Handler = func(w http.ResponseWriter, r *http.Request) {
			if hasForm {
				r = r.WithContext(context.WithValue(r.Context(), accessLogKey{}, l))
			} else if err := l.write(describeRead(r, r.URL.Query())); err != nil {
				writeReadError(w, err)
				return
			}
			route.Handler(w, r)
		}
	}
	return routes
}

// logForm logs a read whose form has been parsed, if its route is covered.
func logForm(r *http.Request) error {
	if l, covered := r.Context().Value(accessLogKey{}).(*AccessLog); covered {
		return l.write(describeRead(r, r.Form))
	}
	return nil
}
