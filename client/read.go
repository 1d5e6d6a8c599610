package client

import (
	"context"
	"fmt"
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
	values := url.Values{"precision": {string(Nanoseconds)}}
	if len(q.Meters) > 0 {
		values["meter"] = q.Meters
	} else {
		values.Set("prefix", q.Prefix)
	}
	for name, bound := range map[string]time.Time{"from": q.From, "to": q.To} {
		if !bound.IsZero() {
			values.Set(name, strconv.FormatInt(bound.UnixNano(), 10))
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
	return c.rows(ctx, "/v1/readings", q)
}

// Aggregate returns summaries of the chosen points.
func (c *Client) Aggregate(ctx context.Context, q Query) (*Rows, error) {
	return c.rows(ctx, "/v1/aggregate", q)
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

func formRequest(path string, values url.Values) request {
	return request{
		method: http.MethodPost, path: path,
		contentType: "application/x-www-form-urlencoded", body: []byte(values.Encode()),
	}
}

func (c *Client) rows(ctx context.Context, path string, q Query) (*Rows, error) {
	body, err := c.open(ctx, formRequest(path, q.Values()))
	if err != nil {
		return nil, err
	}
	return newRows(body), nil
}
