package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// wattshed is three stores, a router and a cold store.
type wattshed struct {
	lineProtocol
	bed        *testbed.Testbed
	client     *client.Client
	lateWindow time.Duration
}

func (w *wattshed) start(ctx context.Context, s setup, dir string) (pids []int, err error) {
	w.lateWindow = windowIntervals * s.fleet.Interval
	config := local.Config{Binary: s.binary, Dir: dir, CPUs: s.cpus, Settings: []string{"--late-window=" + w.lateWindow.String()}}
	if w.bed, err = testbed.Start(ctx, config, &s.fleet); err != nil {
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

func (w *wattshed) write(ctx context.Context, body []byte) error {
	result, err := w.client.WriteLines(ctx, body, client.Nanoseconds)
	if err == nil && len(result.Refused) > 0 {
		return errors.New(result.Refused[0].String())
	}
	return err
}

// deferral lets the last points be sealed: the window must pass the end of their block, which spans a third of it.
func (w *wattshed) deferral() time.Duration { return w.lateWindow*4/3 + w.lateWindow/20 }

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

// diskBytes is one store's, since each of the three holds a copy of everything.
func (w *wattshed) diskBytes(context.Context) (float64, error) {
	return folderBytes(filepath.Join(w.bed.WithRole(cluster.Store)[0].Dir(), "groups"))
}
