package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// victoriaMetrics keeps a point as three samples of three series.
type victoriaMetrics struct {
	peer
	lineProtocol
}

func (v *victoriaMetrics) start(ctx context.Context, s setup, dir string) (_ []int, err error) {
	if v.address, err = freeAddress(); err != nil {
		return nil, err
	}
	return v.launch(ctx, s, dir, nil, "victoria-metrics", "-httpListenAddr="+v.address, "-storageDataPath=data", "-influxSkipMeasurement")
}

func (v *victoriaMetrics) write(ctx context.Context, body []byte) error {
	_, err := v.call(ctx, http.MethodPost, "/write?precision=ns", body)
	return err
}

func (v *victoriaMetrics) read(ctx context.Context, meter string, from, to time.Time) (all []reading, err error) {
	path := fmt.Sprintf("/api/v1/export?start=%d&end=%d&match[]=%s", from.Unix(), to.Unix()+1, url.QueryEscape(`{meter="`+meter+`"}`))
	answer, err := v.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	points := map[int64][3]float64{}
	for line := range bytes.Lines(answer) {
		var series struct {
			Metric     map[string]string
			Values     []float64
			Timestamps []int64
		}
		if err := json.Unmarshal(line, &series); err != nil {
			return nil, err
		}
		for i, stamp := range series.Timestamps {
			values := points[stamp]
			// Adding makes a doubled sample show as a wrong value.
			values[slices.Index(fleet.Fields[:], series.Metric["__name__"])] += series.Values[i]
			points[stamp] = values
		}
	}
	for _, stamp := range slices.Sorted(maps.Keys(points)) {
		all = append(all, newReading(stamp, points[stamp]))
	}
	return all, nil
}
