package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Query chooses meters and the half-open range [From, To).
type Query struct {
	// Meters lists ids. If it is empty, Prefix chooses the meters, and an empty Prefix chooses all.
	Meters   []string
	Prefix   string
	From, To time.Time
	// Step makes Aggregate return a row for each step instead of one in all.
	Step time.Duration
	// ByMeter makes Aggregate keep the meters apart.
	ByMeter bool
}

// Values spells the query as the parameters of a request, with times in nanoseconds.
func (q Query) Values() url.Values {
	values := url.Values{}
	if len(q.Meters) > 0 {
		values["meter"] = q.Meters
	} else {
		values.Set("prefix", q.Prefix)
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
	if q.ByMeter {
		values.Set("by", "meter")
	}
	return values
}

// Row is one raw point or, if End is set, a summary of Count points in [Time, End).
type Row struct {
	// Meter is empty in an aggregate over several meters.
	Meter     string
	Time, End time.Time
	// Count is 1 in a raw row.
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
// data comes as summaries.
func (c *Client) Readings(ctx context.Context, q Query) (*Rows, error) {
	return c.Ask(ctx, "readings", q.Values())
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
	inNanoseconds := url.Values{}
	maps.Copy(inNanoseconds, parameters)
	inNanoseconds.Set("precision", string(Nanoseconds))
	body, err := c.ask(ctx, question, inNanoseconds)
	if err != nil {
		return nil, err
	}
	return newRows(body), nil
}

// Export copies the router's own spelling of an answer to out: JSON, or CSV with
// the parameter format=csv. After an error, what was written is not the whole answer.
func (c *Client) Export(ctx context.Context, out io.Writer, question string, parameters url.Values) error {
	body, err := c.ask(ctx, question, parameters)
	if err != nil {
		return err
	}
	defer body.Close()
	var last tail
	if _, err := io.Copy(out, io.TeeReader(body, &last)); err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	// A CSV answer that fails breaks its connection instead.
	if parameters.Get("format") != "csv" && !bytes.HasSuffix(bytes.TrimSpace(last), []byte(`"complete":true}`)) {
		return fmt.Errorf("%w: it ends in %s", ErrIncomplete, bytes.TrimSpace(last))
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const kept = 200
	*t = append(*t, p[max(0, len(p)-kept):]...)
	*t = (*t)[max(0, len(*t)-kept):]
	return len(p), nil
}

func (c *Client) ask(ctx context.Context, question string, parameters url.Values) (io.ReadCloser, error) {
	return c.open(ctx, request{
		method: http.MethodPost, path: "/v1/" + question,
		contentType: "application/x-www-form-urlencoded", body: []byte(parameters.Encode()),
	})
}
