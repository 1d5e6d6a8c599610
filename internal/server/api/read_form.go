package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/parquetfile"
)

const maxReadTimeout = 24 * time.Hour

// readForm holds the parameters of a read. Its methods note the first bad one in err.
type readForm struct {
	ctx    context.Context
	values url.Values
	fields []string
	// hotFrom is where the hot retention begins.
	hotFrom int64
	// unframed is set if only a Content-Length can show that an answer is cut.
	unframed bool
	err      error

	precision precision
	format    string
	endMark   string // if set, it follows the answer, and then comes what a JSON answer ends with
	exactIDs  bool   // leave ids in CSV as they are, even those that a spreadsheet would run
	idsOnly   bool
	explain   bool

	// defaultFrom is set if a question about each meter's last row was given no from.
	defaultFrom bool
	// step is the width of an aggregate's steps, unless they follow the calendar.
	step time.Duration
	// cutsSteps is set if the range has only a part of some step whose mean load is asked for.
	cutsSteps bool

	printers  chan *printJob // nil on a store
	lastMeter []byte         // of the rows so far
	// spill takes the bytes of a long ending so far, and returns those that it has not sent.
	spill func([]byte) []byte
}

// formOf returns the parameters of a request that a formGate has admitted.
func formOf(r *http.Request) *readForm { return &readForm{ctx: r.Context(), values: r.Form} }

// newReadForm also reads the parameters that say how to spell the answer.
func newReadForm(r *http.Request, fields []string) *readForm {
	f := formOf(r)
	f.fields, f.unframed = fields, !r.ProtoAtLeast(1, 1)
	var err error
	f.precision, err = parsePrecision(f.text("precision"))
	if err != nil {
		f.fail(err.Error())
	}
	f.format, f.endMark = f.choice("format", "json", "csv", "parquet", "columns"), f.text("end_mark")
	f.exactIDs = f.choice("ids", "text", "exact") == "exact"
	f.explain = f.choice("explain", "false", "true") == "true"
	if f.explain && f.isTable() && f.endMark == "" {
		f.fail("explain=true needs format=json, or an end_mark after which it can be told")
	}
	return f
}

// isTable reports whether the format has no place for what an answer says of itself.
func (f *readForm) isTable() bool { return f.format == "csv" || f.format == "parquet" }

func (f *readForm) fail(message string) {
	if f.err == nil {
		f.err = &rpc.Error{Code: rpc.Invalid, Detail: message}
	}
}

// text returns a parameter that may be given only once.
func (f *readForm) text(name string) string {
	if differ(f.values[name]) {
		f.fail(givenTwice(name))
	}
	return f.values.Get(name)
}

// choice returns a parameter that must be one of the options. The first is the default.
func (f *readForm) choice(name string, options ...string) string {
	text := f.text(name)
	if text == "" {
		return options[0]
	}
	if !slices.Contains(options, text) {
		f.fail(fmt.Sprintf("%s=%.40q is not one of %q", name, text, options))
	}
	return text
}

func (f *readForm) time(name string) int64 {
	t, err := f.precision.parseTime(name, f.text(name))
	if err != nil {
		f.fail(err.Error())
	}
	return t
}

func (f *readForm) timeOr(name string, fallback int64) int64 {
	if f.text(name) == "" {
		return fallback
	}
	return f.time(name)
}

// ParseSpan reads a duration in Go's spelling or in Prometheus's, which has days and weeks.
func ParseSpan(text string) (time.Duration, error) {
	if d, err := model.ParseDuration(text); err == nil {
		return time.Duration(d), nil
	}
	return time.ParseDuration(text)
}

// duration returns a positive duration, or 0 if the parameter is missing.
func (f *readForm) duration(name, examples string) time.Duration {
	text := f.text(name)
	if text == "" {
		return 0
	}
	d, err := ParseSpan(text)
	if err != nil || d <= 0 {
		f.fail(fmt.Sprintf("%s=%.40q is not a positive duration such as %s", name, text, examples))
	}
	return d
}

func (f *readForm) count(name string, fallback, most int) int {
	text := f.text(name)
	if text == "" {
		return fallback
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		f.fail(fmt.Sprintf("%s=%.40q is not a whole number from 1 to %d", name, text, most))
	}
	return n
}

func (f *readForm) number(name string, fallback float64) float64 {
	text := f.text(name)
	if text == "" {
		return fallback
	}
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(n) {
		f.fail(fmt.Sprintf("%s=%.40q is not a number", name, text))
	}
	return n
}

func (f *readForm) field(name string) int {
	i := slices.Index(f.fields, name)
	if name == "" {
		f.fail("field is required, and must be one of " + strings.Join(f.fields, ", "))
	} else if i < 0 {
		f.fail(fmt.Sprintf("field=%.70q is not one of %s", name, strings.Join(f.fields, ", ")))
	}
	return max(i, 0)
}

// skippedFields returns the fields that are not named, if any is.
func (f *readForm) skippedFields() point.FieldSet {
	var named point.FieldSet
	for _, name := range f.values["field"] {
		named = named.With(f.field(name))
	}
	if named == 0 {
		return 0
	}
	return ^named
}

// chosen returns the plan for the points of the chosen meters over the range.
func (f *readForm) chosen(from, to int64) plan.Plan {
	q := plan.Plan{Terms: plan.Terms{Timeout: f.duration("timeout", "30s")}}
	if f.format == "parquet" {
		q.Memory = parquetfile.UsualMemory
	}
	if q.Timeout > maxReadTimeout {
		f.fail(fmt.Sprintf("timeout is over the limit of %v", model.Duration(maxReadTimeout)))
	}
	q.Meters, q.Keys, q.From, q.To = f.values["meter"], point.PrefixRange(f.text("prefix")), from, to
	q.Tests = f.chosenLabels()
	contains := f.text("contains")
	if contains != "" {
		q.Tests = append(q.Tests, plan.Contains(contains))
	}
	if listed := len(q.Meters) > 0; f.values.Has("prefix") == listed && (listed || len(q.Tests) == 0) {
		f.fail("choose meters either by meter=ID, which may be repeated, or by prefix=P, which may be empty")
	}
	for _, meter := range q.Meters {
		if meter == "" || len(meter) > point.MaxMeterLen || !utf8.ValidString(meter) {
			f.fail(fmt.Sprintf("meter=%.40q is not 1 to %d bytes of UTF-8", meter, point.MaxMeterLen))
		}
	}
	if max(len(f.text("prefix")), len(contains)) > point.MaxMeterLen {
		f.fail(fmt.Sprintf("contains or prefix is longer than any id, which has at most %d bytes", point.MaxMeterLen))
	}
	slices.Sort(q.Meters)
	q.Meters = slices.Compact(q.Meters)
	return q.Within(point.KeyRange{Start: f.text("start_meter"), End: f.text("end_meter")})
}

func (f *readForm) grouping() plan.Group {
	g, zone := plan.Group{Period: plan.Periods[f.text("step")]}, f.text("tz")
	if g.Period == 0 {
		g.Step = f.duration("step", "15m, or day, week, month or year")
		f.step = g.Step
		if zone != "" {
			f.fail("tz applies only to step=day, week, month and year; other steps are aligned to the Unix epoch")
		}
		return g
	}
	var err error
	// Local would give each router its own answer.
	g.Zone, err = time.LoadLocation(zone)
	if err != nil || zone == "Local" {
		f.fail(fmt.Sprintf("tz=%.60q is not an IANA time zone such as Europe/Berlin", zone))
	}
	return g
}
