package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	// The meters are scattered over so many feeders, as those of one store are in a full fleet.
	feeders = 20_000
	// hold is the longest that one reading of the load lasts.
	hold = 15 * time.Minute
)

func feederOf(meter []byte) string { return fmt.Sprint("F", maphash.Bytes(hashSeed, meter)%feeders) }

type feederCell struct {
	feeder string
	start  int64 // in milliseconds
}

// feederTruth is each meter's feeder as CSV, and for each feeder and step the sum of the readings and the mean load.
type feederTruth struct {
	table       []byte
	sums, loads map[feederCell]float64
}

func feederTruthOf(f *fleet.Fleet) feederTruth {
	t, roster := feederTruth{[]byte("meter,feeder\n"), map[feederCell]float64{}, map[feederCell]float64{}}, f.Roster(fleet.Whole, 1)
	from, to := f.Span()
	step, unit := (stepIntervals[0] * f.Config().Interval).Nanoseconds(), math.Pow10(fleet.Decimals[loadField])
	for i := range roster.Len() {
		meter := roster.Meter(i).AppendID(nil)
		feeder, since, load := feederOf(meter), int64(0), 0.0
		t.table = fmt.Appendf(t.table, "%s,%s\n", meter, feeder)
		holdUntil := func(end int64) {
			end = min(end, since+hold.Nanoseconds())
			for at := since; since > 0 && at < end; at += step - at%step {
				t.loads[feederCell{feeder, (at - at%step) / 1e6}] += load * float64(min(end-at, step-at%step)) / float64(step)
			}
		}
		for report := range roster.Meter(i).Reports(from.UnixNano(), to.UnixNano()) {
			holdUntil(report.Stamp())
			since, load = report.Stamp(), float64(report.Scaled()[loadField])/unit
			t.sums[feederCell{feeder, (since - since%step) / 1e6}] += load
		}
		holdUntil(to.UnixNano())
	}
	return t
}

// askByFeeder times the sums by feeder, and the load by feeder if the system can hold each reading until the next.
func (r *result) askByFeeder(ctx context.Context, f *fleet.Fleet, under system, pids []int) error {
	want := feederTruthOf(f)
	from, to := f.Span()
	err := under.label(ctx, want.table)
	ask := func(question func(context.Context, time.Time, time.Time, time.Duration, io.Writer) error, column string, cells map[feederCell]float64) (cost, error) {
		return measure(pids, func() (text *bytes.Buffer, _ error) {
			text = new(bytes.Buffer)
			return text, question(ctx, from, to, stepIntervals[0]*f.Config().Interval, text)
		}, func(text *bytes.Buffer) error { return checkByFeeder(text, column, cells) })
	}
	if err == nil {
		r.feederSums, err = ask(under.sumByFeeder, "load.sum", want.sums)
	}
	if w, holds := under.(*wattshed); holds && err == nil {
		r.feederLoads, err = ask(w.loadByFeeder, "value", want.loads)
	}
	return err
}

// checkByFeeder holds one column of a table against the truth. The first two are the feeder and the time.
func checkByFeeder(text io.Reader, column string, want map[feederCell]float64) error {
	rows, err := csv.NewReader(text).ReadAll()
	if err != nil || len(rows) != 1+len(want) {
		return errors.Join(err, fmt.Errorf("the answer by feeder has %d rows, not %d", len(rows)-1, len(want)))
	}
	at := slices.Index(rows[0], column)
	for _, row := range rows[1:] {
		if due := want[feederCell{row[0], int64(number([]byte(row[1])))}]; math.Abs(number([]byte(row[at]))-due) > 1e-9*due {
			return fmt.Errorf("the row %q should have %v", row, due)
		}
	}
	return nil
}

func (w *wattshed) label(ctx context.Context, table []byte) error {
	_, err := w.client.ImportLabels(ctx, bytes.NewReader(table), int64(len(table)), client.LabelOptions{})
	kinds := map[string]any{"field_kinds": map[string]string{fleet.Fields[loadField]: "power"}}
	return cmp.Or(err, w.client.Call(ctx, http.MethodPatch, "/v1/settings", kinds, nil))
}

func (w *wattshed) sumByFeeder(ctx context.Context, from, to time.Time, step time.Duration, out io.Writer) error {
	return w.byFeeder(ctx, "aggregate", from, to, step, out)
}

func (w *wattshed) loadByFeeder(ctx context.Context, from, to time.Time, step time.Duration, out io.Writer) error {
	return w.byFeeder(ctx, "total", from, to, step, out)
}

func (w *wattshed) byFeeder(ctx context.Context, question string, from, to time.Time, step time.Duration, out io.Writer) error {
	values := client.Query{Step: step, By: []string{"feeder"}, Fields: []string{fleet.Fields[loadField]}}.Values()
	maps.Copy(values, url.Values{"format": {"csv"}, "precision": {"ms"}, "from": {fmt.Sprint(from.UnixMilli())}, "to": {fmt.Sprint(to.UnixMilli())}})
	return w.client.Export(ctx, out, question, values)
}

// label loads a dictionary, and asks it once so that no timed question waits for that.
func (c *clickHouse) label(ctx context.Context, table []byte) error {
	for _, sql := range []string{
		"CREATE TABLE network (meter String, feeder String) ENGINE = MergeTree ORDER BY meter",
		"INSERT INTO network FORMAT CSVWithNames\n" + string(table),
		"CREATE DICTIONARY feeders (meter String, feeder String) PRIMARY KEY meter SOURCE(CLICKHOUSE(TABLE 'network')) LAYOUT(COMPLEX_KEY_HASHED()) LIFETIME(0)",
		"SELECT dictGet('feeders', 'feeder', '')",
	} {
		if _, err := c.query(ctx, "CSV", sql); err != nil {
			return err
		}
	}
	return nil
}

func (c *clickHouse) sumByFeeder(ctx context.Context, from, to time.Time, step time.Duration, out io.Writer) error {
	sql := fmt.Sprintf("SELECT dictGet('feeders', 'feeder', id) AS feeder, ts - ts %% %d AS step, sum(load) AS `load.sum` "+
		"FROM readings WHERE ts >= %d AND ts < %d GROUP BY feeder, step", step.Milliseconds(), from.UnixMilli(), to.UnixMilli())
	return c.call(ctx, http.MethodPost, "/query?format=CSVWithNames", []byte(sql), out)
}
