package client

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"strconv"
	"time"
)

// Report streams an answer whose rows are of a type of their own. Call Next until it returns false, then check Err.
type Report[T any] struct {
	*Rows
	convert func(*Rows) T
}

// Row returns the current row.
func (r Report[T]) Row() T { return r.convert(r.Rows) }

// figure returns a number of the current row, or 0 if it has none of that name.
func (r *Rows) figure(name string) float64 {
	for _, f := range r.row.Fields {
		if f.Name == name {
			return f.Sum
		}
	}
	return 0
}

// Energy is one step's energy, or its mean load.
type Energy struct {
	// Meter is set with ByMeter, and Labels with By.
	Meter     string
	Labels    map[string]string
	Time, End time.Time
	// Meters is the time that readings cover, divided by the step's length.
	Meters float64
	// Value is Import less Export. A number too large for a float64 is NaN.
	Value, Import, Export float64
	// Breaks counts the steps of a total that its kind does not allow. Client.Breaks lists them.
	Breaks int64
	// Estimated is set if some readings went cold before the field had a kind, or a total has an unsettled break nearby.
	Estimated bool
	// EstimatedPart is how much of a total's Import plus Export is then in doubt.
	EstimatedPart float64
}

// Energy returns the energy of the query's one field, which must have a kind.
func (c *Client) Energy(ctx context.Context, q Query) (Report[Energy], error) {
	return c.energy(ctx, "energy", q)
}

// Total is Energy divided by each step's hours, which is the mean load of the meters together.
func (c *Client) Total(ctx context.Context, q Query) (Report[Energy], error) {
	return c.energy(ctx, "total", q)
}

func (c *Client) energy(ctx context.Context, question string, q Query) (Report[Energy], error) {
	rows, err := c.Ask(ctx, question, q.Values())
	return Report[Energy]{rows, func(r *Rows) Energy {
		return Energy{
			r.row.Meter, r.row.Labels, r.row.Time, r.row.End, r.figure("meters"),
			r.figure("value"), r.figure("import"), r.figure("export"), int64(r.figure("breaks")), r.estimated, r.figure("estimated_part"),
		}
	}}, err
}

// VoltageCheck counts one meter's windows of 10 minutes.
type VoltageCheck struct {
	Meter                                          string
	Windows, Missing, Interrupted, Outside, Beyond int64
	// Verdict is "pass", "fail" or "unknown".
	Verdict string
}

// Voltage judges each meter by the voltage variations of EN 50160. The query's one field is voltage by default.
func (c *Client) Voltage(ctx context.Context, q Query, nominal float64) (Report[VoltageCheck], error) {
	values := q.Values()
	values.Set("nominal", strconv.FormatFloat(nominal, 'g', -1, 64))
	rows, err := c.Ask(ctx, "voltage", values)
	return Report[VoltageCheck]{rows, func(r *Rows) VoltageCheck {
		count := func(name string) int64 { return int64(r.figure(name)) }
		return VoltageCheck{r.row.Meter, count("windows"), count("missing"), count("interrupted"), count("outside"), count("beyond"), r.verdict}
	}}, err
}

// Silence counts the meters that have some labels, and those of them that are silent.
type Silence struct {
	Labels         map[string]string
	Meters, Silent int64
	// Share is Silent divided by Meters.
	Share float64
}

// SilentBy counts the meters that have had no reading from a time on, for each combination of the query's By labels.
func (c *Client) SilentBy(ctx context.Context, q Query, since time.Time) (Report[Silence], error) {
	return c.census(ctx, q, since, q.Values())
}

// OverdueBy is SilentBy, but a meter that has an _interval must also have been silent for one and a half of those.
func (c *Client) OverdueBy(ctx context.Context, q Query, since time.Time) (Report[Silence], error) {
	values := q.Values()
	values.Set("overdue", "true")
	return c.census(ctx, q, since, values)
}

func (c *Client) census(ctx context.Context, q Query, since time.Time, values url.Values) (Report[Silence], error) {
	if len(q.By) == 0 {
		return Report[Silence]{}, errors.New("the query names no label in By")
	}
	values.Set("since", strconv.FormatInt(since.UnixNano(), 10))
	rows, err := c.Ask(ctx, "silent", values)
	return Report[Silence]{rows, func(r *Rows) Silence {
		return Silence{r.row.Labels, int64(r.figure("meters")), int64(r.figure("silent")), r.figure("share")}
	}}, err
}

// parseReportKey reads a key that a report has, and that in any other answer names a field.
func (r *Rows) parseReportKey(key []byte) {
	s := &r.scan
	switch s.skipSpace(); {
	case string(key) == "labels" && r.labelled && r.row.Labels == nil:
		r.parseLabels()
	case string(key) == "estimated" && bytes.HasPrefix(s.rest, []byte("true")):
		r.estimated = s.number() != nil
	case string(key) == "verdict" && bytes.HasPrefix(s.rest, []byte(`"`)):
		r.verdict = r.intern(s.text())
	default:
		r.row.Fields = append(r.row.Fields, parseField(s, r.intern(key)))
	}
}

// parseLabels shares one map among consecutive rows that have the same labels.
func (r *Rows) parseLabels() {
	s, start := &r.scan, r.scan.rest
	if rest, same := bytes.CutPrefix(start, r.spelledLabels); same && r.labels != nil {
		s.rest, r.row.Labels = rest, r.labels
		return
	}
	r.labels = map[string]string{}
	s.expect('{')
	for more := true; more && !s.broken; more = s.take(',') {
		name := string(s.key())
		r.labels[name] = string(s.text())
	}
	s.expect('}')
	r.row.Labels, r.spelledLabels = r.labels, append(r.spelledLabels[:0], start[:len(start)-len(s.rest)]...)
}
