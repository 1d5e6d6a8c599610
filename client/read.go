package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// Query chooses meters and the half-open range [From, To).
type Query struct {
	// Meters lists ids. If it is empty, Prefix chooses the meters, and an empty Prefix chooses all.
	Meters []string
	Prefix string
	// Start and End narrow them to the ids in [Start, End). An empty End is no bound.
	Start, End string
	From, To   time.Time
	// Step makes Aggregate return a row for each step instead of one in all. Steps are counted from the Unix epoch,
	// which was a Thursday.
	Step time.Duration
	// Period, in place of Step, makes it return a row for each local day, week, month or year.
	Period Period
	// Zone is the IANA time zone of those periods, such as Europe/Berlin. The default is UTC.
	Zone string
	// ByMeter makes Aggregate keep the meters apart.
	ByMeter bool
	// By keeps apart each combination of these labels' values. With ByMeter, and in Readings and Latest, it adds them to each meter's rows.
	By []string
	// Fields makes Readings, Latest and Aggregate give only these. Energy, Total and Voltage take one.
	Fields []string
	// Labels narrows the meters to those that have, for each label, one of these values.
	Labels map[string][]string
	// Hold is the longest that Energy and Total let one reading last. The default is 15 minutes.
	Hold time.Duration
}

// Period is a step of the local calendar.
type Period string

// The periods. A Week begins on Monday.
const (
	Day   Period = "day"
	Week  Period = "week"
	Month Period = "month"
	Year  Period = "year"
)

// Values spells the query as the parameters of a request, with times in nanoseconds. A router refuses those that the
// question does not take, such as a Step for "latest".
func (q Query) Values() url.Values {
	values := url.Values{}
	if len(q.Meters) > 0 {
		values["meter"] = q.Meters
	} else {
		values.Set("prefix", q.Prefix)
	}
	for name, id := range map[string]string{"start_meter": q.Start, "end_meter": q.End} {
		if id != "" {
			values.Set(name, id)
		}
	}
	for name, bound := range map[string]time.Time{"from": q.From, "to": q.To} {
		if !bound.IsZero() {
			// Sub saturates, where UnixNano would wrap a bound beyond the year 2262.
			values.Set(name, strconv.FormatInt(int64(bound.Sub(time.Unix(0, 0))), 10))
		}
	}
	if q.Step != 0 {
		values.Set("step", q.Step.String())
	}
	if q.Period != "" {
		values.Add("step", string(q.Period))
	}
	if q.Zone != "" {
		values.Set("tz", q.Zone)
	}
	if len(q.Fields) > 0 {
		values["field"] = q.Fields
	}
	if q.ByMeter {
		values.Set("by", "meter")
	}
	for _, name := range q.By {
		values.Add("by", name)
	}
	for name, alternatives := range q.Labels {
		if len(alternatives) == 0 {
			values.Add("label", name) // A router refuses it, where leaving it out would choose every meter.
		}
		for _, value := range alternatives {
			values.Add("label", name+":"+value)
		}
	}
	if q.Hold != 0 {
		values.Set("hold", q.Hold.String())
	}
	return values
}

// unreduced spells the query for the questions that add nothing up.
func (q Query) unreduced() url.Values {
	values := Query{Meters: q.Meters, Prefix: q.Prefix, Start: q.Start, End: q.End, Labels: q.Labels, From: q.From, To: q.To, Fields: q.Fields}.Values()
	if len(q.By) > 0 {
		values["with_label"] = q.By
	}
	return values
}

// Row is one raw point or, if End is set, a summary of Count points in [Time, End).
type Row struct {
	// Meter is empty in an aggregate over several meters.
	Meter     string
	Time, End time.Time
	// Posted is set in the change feed. It is Time, unless the reading came late.
	Posted time.Time
	// Edit is set there to the number of the import or the replace that stored the reading, if one did.
	Edit uint64
	// Labels is set in an answer by labels. Rows may share it.
	Labels map[string]string
	// Count is 1 in a raw row. It is 0, and Time is zero, for a silent meter that has no reading at all.
	Count  int64
	Fields []Field
}

// IsSummary reports whether the row is a summary rather than a raw point.
func (r *Row) IsSummary() bool { return !r.End.IsZero() }

// Field holds the values of one field in a row. In a raw row Count is 1, and
// Min, Max and Sum all hold the value. A Sum too large for a float64 is NaN.
type Field struct {
	Name          string
	Count         int64
	Min, Max, Sum float64
}

// Mean is the mean of a summary's values, and the value itself in a raw row.
func (f Field) Mean() float64 { return f.Sum / float64(f.Count) }

// Readings returns the chosen points, ordered by meter and then by time. Cold
// data comes as summaries. It ignores the query's steps.
func (c *Client) Readings(ctx context.Context, q Query) (*Rows, error) {
	return c.Ask(ctx, "readings", q.unreduced())
}

// Latest returns each chosen meter's last row, with the labels that it has at the end of the range.
func (c *Client) Latest(ctx context.Context, q Query) (*Rows, error) {
	return c.Ask(ctx, "latest", q.unreduced())
}

// Aggregate returns summaries of the chosen points.
func (c *Client) Aggregate(ctx context.Context, q Query) (*Rows, error) {
	return c.Ask(ctx, "aggregate", q.Values())
}

// ReplicaReadings returns all the raw points that one store holds under a
// partition. Call it on the client that Node returns for that store.
func (c *Client) ReplicaReadings(ctx context.Context, partition PartitionID) (*Rows, error) {
	body, err := c.Get(ctx, fmt.Sprintf("/v1/replicas/%d/readings?precision=ns", partition))
	if err != nil {
		return nil, err
	}
	return newRows(body), nil
}

// Ask puts any question whose answer is rows, such as "latest" for /v1/latest.
// Times among the parameters are in nanoseconds, as Query.Values gives them.
func (c *Client) Ask(ctx context.Context, question string, parameters url.Values) (*Rows, error) {
	body, err := c.ask(ctx, question, parameters, "precision", string(Nanoseconds))
	if err != nil {
		return nil, err
	}
	rows := newRows(body)
	rows.feed, rows.silent = question == "changes", question == "silent"
	rows.labelled = parameters.Has("with_label") || slices.ContainsFunc(parameters["by"], func(by string) bool { return by != "" && by != "meter" })
	return rows, nil
}

// Export copies the router's own spelling of an answer to out: JSON, or with the parameter
// format CSV or Parquet. After an error, what was written is not the whole answer.
func (c *Client) Export(ctx context.Context, out io.Writer, question string, parameters url.Values) error {
	_, err := c.ExportWithExtent(ctx, out, question, parameters)
	return err
}

// ExportWithExtent is Export, and returns what the answer says about itself.
func (c *Client) ExportWithExtent(ctx context.Context, out io.Writer, question string, parameters url.Values) (Extent, error) {
	// A proxy may end a cut answer as it would a whole one, so the router is asked to mark the end.
	mark := rand.Text()
	body, err := c.ask(ctx, question, parameters, "end_mark", mark)
	if err != nil {
		return Extent{}, err
	}
	defer body.Close()
	ending, err := copyUpTo(out, body, []byte(mark))
	if err != nil {
		return Extent{}, err
	}
	return readEnding(ending, Precision(parameters.Get("precision")))
}

// copyUpTo copies what comes before the mark, and returns what follows it.
func copyUpTo(out io.Writer, in io.Reader, mark []byte) (io.Reader, error) {
	window := windows.Get().(*[windowBytes]byte)
	defer windows.Put(window)
	for held := 0; ; {
		n, readErr := in.Read(window[held:])
		text := window[:held+n]
		before, after, found := bytes.Cut(text, mark)
		if !found && readErr == nil {
			// The end may be the start of the mark.
			before = text[:max(0, len(text)-len(mark))]
		}
		if _, err := out.Write(before); err != nil {
			return nil, err
		}
		switch {
		case found:
			return io.MultiReader(bytes.NewReader(bytes.Clone(after)), in), nil
		case readErr != nil:
			return nil, fmt.Errorf("%w: it breaks off: %w", ErrIncomplete, readErr)
		}
		held = copy(window[:], text[len(before):])
	}
}

// ask puts a question with one parameter added. If the caller gave that another value, the router refuses the pair.
func (c *Client) ask(ctx context.Context, question string, parameters url.Values, name, value string) (io.ReadCloser, error) {
	form := withValue(parameters, name, value)
	resp, err := c.open(ctx, request{
		method: http.MethodPost, path: "/v1/" + question,
		contentType: "application/x-www-form-urlencoded", body: []byte(form.Encode()), patience: patienceFor(form.Get("timeout")),
	})
	if err != nil {
		return nil, err
	}
	if isPage(resp) {
		resp.Body.Close()
		return nil, notARouter(resp.StatusCode)
	}
	return resp.Body, nil
}

// withValue returns a copy of some parameters that has one more.
func withValue(parameters url.Values, name, value string) url.Values {
	form := url.Values{}
	maps.Copy(form, parameters)
	form[name] = append(slices.Clip(form[name]), value)
	return form
}

// These are a router's.
const defaultReadTimeout, maxReadTimeout = 10 * time.Minute, 24 * time.Hour

// patienceFor outlasts the timeout of a read, by which a running router ends it. Behind a balancer, nothing else shows
// that the router has stopped.
func patienceFor(timeout string) time.Duration {
	const slack = 5 * time.Second
	limit, err := time.ParseDuration(cmp.Or(timeout, defaultReadTimeout.String()))
	if err != nil || limit <= 0 {
		limit = maxReadTimeout
	}
	return min(limit, maxReadTimeout) + slack
}
