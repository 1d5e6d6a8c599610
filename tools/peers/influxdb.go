package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// The limits on series are lifted, and the cache is written out soon after the load ends.
const influxConfig = `reporting-disabled = true
reporting-enabled = false
bind-address = "127.0.0.1:0"
[meta]
dir = "meta"
[data]
dir = "data"
wal-dir = "wal"
query-log-enabled = false
max-series-per-database = 0
max-values-per-tag = 0
cache-max-memory-size = "4g"
cache-snapshot-memory-size = "1g"
cache-snapshot-write-cold-duration = "5s"
[coordinator]
write-timeout = "2m"
[monitor]
store-enabled = false
[http]
bind-address = %q
log-enabled = false
`

type influxDB struct {
	peer
	lineProtocol
}

func (d *influxDB) start(ctx context.Context, s setup, dir string) (pids []int, err error) {
	if d.address, err = freeAddress(); err != nil {
		return nil, err
	}
	files := map[string]string{"influxdb.conf": fmt.Sprintf(influxConfig, d.address)}
	if pids, err = d.launch(ctx, s, dir, files, "influxd", "-config", "influxdb.conf"); err != nil {
		return nil, err
	}
	_, err = d.query(ctx, "CREATE DATABASE grid")
	return pids, err
}

func (d *influxDB) query(ctx context.Context, text string) ([]byte, error) {
	return d.call(ctx, http.MethodPost, "/query?db=grid&epoch=ms&q="+url.QueryEscape(text), nil)
}

func (d *influxDB) write(ctx context.Context, body []byte) error {
	_, err := d.call(ctx, http.MethodPost, "/write?db=grid", body)
	return err
}

func (d *influxDB) read(ctx context.Context, meter string, from, to time.Time) (all []reading, err error) {
	text, err := d.query(ctx, fmt.Sprintf("SELECT voltage, load, temperature FROM reading WHERE meter = '%s' AND time >= %d AND time < %d",
		meter, from.UnixNano(), to.UnixNano()))
	var answer struct {
		Results [1]struct {
			Series [1]struct{ Values [][4]float64 }
		}
	}
	if err := errors.Join(err, json.Unmarshal(text, &answer)); err != nil {
		return nil, err
	}
	for _, row := range answer.Results[0].Series[0].Values {
		all = append(all, newReading(int64(row[0]), [3]float64(row[1:])))
	}
	return all, nil
}
