package main

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// wattshed is three stores, a router and a cold store.
type wattshed struct {
	bed        *testbed.Testbed
	client     *client.Client
	lateWindow time.Duration
}

func (w *wattshed) start(ctx context.Context, s setup, dir string) (pids []int, err error) {
	w.lateWindow = windowIntervals * s.fleet.Interval
	config := local.Config{Binary: s.binary, Dir: dir, CPUs: s.cpus, Settings: []string{"--late-window=" + w.lateWindow.String()}}
	w.bed, err = testbed.Start(ctx, config, &s.fleet)
	if err != nil {
		return nil, err
	}
	for _, p := range w.bed.Processes() {
		pids = append(pids, p.PID())
	}
	w.client, err = client.New(w.bed.ClientConfig())
	return pids, err
}

func (w *wattshed) stop() {
	if w.bed != nil {
		w.bed.Close()
	}
}

func (w *wattshed) url() string { return w.bed.RouterURLs()[0] }

func (*wattshed) writePoints() int { return 1 }

func (*wattshed) encode(dst []byte, f *fleet.Fleet, batch fleet.BatchID) []byte {
	return f.AppendLines(dst, batch)
}

func (w *wattshed) write(ctx context.Context, body []byte) error {
	result, err := w.client.WriteLines(ctx, body, client.Nanoseconds)
	if err == nil && len(result.Refused) > 0 {
		return errors.New(result.Refused[0].String())
	}
	return err
}

// deferral lets the last points be sealed: the window must pass the end of their block, which spans a third of it, and
// a group may begin two thirds of a span later.
func (w *wattshed) deferral() time.Duration { return w.lateWindow*14/9 + w.lateWindow/20 }

func (w *wattshed) read(ctx context.Context, meter string, from, to time.Time) (all []reading, err error) {
	rows, err := w.client.Readings(ctx, client.Query{Meters: []string{meter}, From: from, To: to})
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		var values [3]float64
		for i, field := range rows.Row().Fields {
			values[i] = field.Sum
		}
		all = append(all, newReading(rows.Row().Time.UnixMilli(), values))
	}
	return all, rows.Err()
}

func (w *wattshed) total(ctx context.Context, from, to time.Time, step time.Duration) (totals, error) {
	rows, err := w.client.Aggregate(ctx, client.Query{From: from, To: to, Step: step, Fields: []string{fleet.Fields[loadField]}})
	if err != nil {
		return nil, err
	}
	all := totals{}
	for rows.Next() {
		row := rows.Row()
		load := row.Fields[slices.IndexFunc(row.Fields, func(f client.Field) bool { return f.Name == fleet.Fields[loadField] })]
		all[row.Time.UnixMilli()] = total{uint64(row.Count), newReading(0, [3]float64{loadField: load.Sum}).scaled[loadField]}
	}
	return all, rows.Err()
}

func (w *wattshed) latest(ctx context.Context, out io.Writer) (csvLayout, error) {
	table, err := w.client.Get(ctx, "/v1/latest?prefix=&format=csv&ids=exact&precision=ms")
	if err != nil {
		return 0, err
	}
	defer table.Close()
	_, err = io.Copy(out, table)
	return 4, err
}

// diskBytes is one store's, since each of the three holds a copy of everything.
func (w *wattshed) diskBytes(context.Context) (float64, error) {
	return folderBytes(filepath.Join(w.bed.WithRole(cluster.Store)[0].Dir(), "groups"))
}
