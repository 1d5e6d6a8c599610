package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// metric adds up a metric, named by the end of its name, over the stores.
func (s *served) metric(ctx context.Context, name string) (sum float64, err error) {
	for _, store := range s.cluster.WithRole(cluster.Store) {
		body, err := s.api.Node(store.HTTP).Get(ctx, "/metrics")
		if err != nil {
			return 0, err
		}
		value, lines := 0.0, bufio.NewScanner(body)
		err = fmt.Errorf("%s has no metric %s", store.Name, name)
		for lines.Scan() {
			if key, text, _ := strings.Cut(lines.Text(), " "); strings.HasSuffix(key, name) {
				value, err = strconv.ParseFloat(text, 64)
			}
		}
		if err := errors.Join(err, lines.Err(), body.Close()); err != nil {
			return 0, err
		}
		sum += value
	}
	return sum, nil
}

// describe prints what the cluster holds.
func (s *served) describe(ctx context.Context) error {
	line, err := s.api.Schemes(ctx, time.Time{}, time.Time{})
	if err != nil {
		return err
	}
	fmt.Printf("%d meters, %d days, %d schemes\n", s.Meters, s.Days, len(line.Schemes))
	for _, name := range []string{
		"points_applied_total", "hot_points", "hot_bytes", "hot_written_bytes_total", "cold_bytes", "cold_written_bytes_total",
		"process_resident_memory_bytes", "process_open_fds",
	} {
		sum, err := s.metric(ctx, name)
		if err != nil {
			return err
		}
		fmt.Printf("all stores: %s %.0f\n", name, sum)
	}
	var settings cluster.Settings
	if err := s.api.Call(ctx, http.MethodGet, "/v1/settings", nil, &settings); err != nil {
		return err
	}
	objects, err := bucket.OpenS3(settings.ColdURL, nil)
	if err != nil {
		return err
	}
	reports, err := backup.NewArchive(sched.Real{}, objects).Check(false)
	var segments, points, rows, bytes, unlisted int64
	for _, r := range reports {
		segments, points, rows, bytes, unlisted = segments+r.Segments, points+r.Points, rows+r.Rows, bytes+r.SummaryBytes, unlisted+r.Unlisted
		if len(r.Problems) > 0 {
			err = errors.Join(err, errors.New(strings.Join(r.Problems, "\n")))
		}
	}
	fmt.Printf("cold: %d groups, %d segments, %d points in %d summaries of %.2f bytes, %d bytes not yet swept\n",
		len(reports), segments, points, rows, float64(bytes)/float64(rows), unlisted)
	return err
}
