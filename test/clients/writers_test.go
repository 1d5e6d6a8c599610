package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	influx2 "github.com/influxdata/influxdb-client-go/v2"
	influx1 "github.com/influxdata/influxdb1-client/v2"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// Each writer starts a client, which sends the rounds to the router at url until the test ends. Only the
// clients' intervals and batch sizes are scaled down from their defaults, to keep the test short.
var writers = map[string]func(t *testing.T, url string, rounds <-chan []reading){
	"go1": startGo1, "go2": startGo2, "javascript": startJavaScript,
	"telegraf1": telegrafWith("influxdb"),
	"telegraf2": telegrafWith("influxdb_v2"),
	"json":      postJSON,
}

// consume passes the rounds to write, until the test ends.
func consume(t *testing.T, rounds <-chan []reading, write func([]reading)) {
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for {
			select {
			case round := <-rounds:
				write(round)
			case <-t.Context().Done():
				return
			}
		}
	}()
}

func (r reading) tags() map[string]string {
	return map[string]string{"meter": r.Meter, "host": "collector"}
}

func (r reading) fields() map[string]any { return map[string]any{"voltage": r.Voltage, "load": r.Load} }

func startGo1(t *testing.T, url string, rounds <-chan []reading) {
	c, err := influx1.NewHTTPClient(influx1.HTTPConfig{Addr: url, WriteEncoding: influx1.GzipEncoding})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.Ping(0); err != nil {
		t.Fatal(err)
	}
	if answer, err := c.Query(influx1.NewQuery("CREATE DATABASE meters", "", "")); err != nil || answer.Error() != nil {
		t.Fatal(answer, err)
	}
	consume(t, rounds, func(round []reading) {
		points, _ := influx1.NewBatchPoints(influx1.BatchPointsConfig{Database: "meters", Precision: "ms"})
		for _, r := range round {
			p, _ := influx1.NewPoint("reading", r.tags(), r.fields(), time.UnixMilli(r.Millis))
			points.AddPoint(p)
		}
		// This client leaves retries to its caller.
		for c.Write(points) != nil && t.Context().Err() == nil {
			time.Sleep(period)
		}
	})
}

func startGo2(t *testing.T, url string, rounds <-chan []reading) {
	c := influx2.NewClientWithOptions(url, "any", influx2.DefaultOptions().SetBatchSize(500).SetFlushInterval(200).SetRetryInterval(500))
	t.Cleanup(c.Close)
	if ok, err := c.Ping(t.Context()); !ok {
		t.Fatal(err)
	}
	if health, err := c.Health(t.Context()); err != nil || health.Status != "pass" {
		t.Fatal(health, err)
	}
	api := c.WriteAPI("veltra", "meters")
	consume(t, rounds, func(round []reading) {
		for _, r := range round {
			api.WritePoint(influx2.NewPoint("reading", r.tags(), r.fields(), time.UnixMilli(r.Millis)))
		}
	})
}

func startJavaScript(t *testing.T, url string, rounds <-chan []reading) {
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("run `npm install` in test/clients first")
	}
	node := exec.CommandContext(t.Context(), "node", "write.js", url)
	node.Stderr = t.Output()
	input, err := node.StdinPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() })
	// If the program has ended, the audit says so.
	consume(t, rounds, func(round []reading) { _ = json.NewEncoder(input).Encode(round) })
}

// telegrafWith runs Telegraf with one of its outputs for InfluxDB.
func telegrafWith(output string) func(*testing.T, string, <-chan []reading) {
	const config = `
[agent]
  flush_interval = "1s"
  metric_buffer_limit = 1000000
  precision = "1ns"
[[inputs.http_listener_v2]]
  service_address = "tcp://127.0.0.1:%d"
  name_override = "_"
  data_format = "json"
  tag_keys = ["meter"]
  json_time_key = "time"
  json_time_format = "unix_ms"
[[outputs.%s]]
  urls = [%q]
`
	return func(t *testing.T, url string, rounds <-chan []reading) {
		need(t, "telegraf")
		port, file := freePort(t), filepath.Join(t.TempDir(), "conf")
		localtest.Must(t, os.WriteFile(file, fmt.Appendf(nil, config, port, output, url), 0o600))
		(&program{t: t, args: []string{"telegraf", "--config", file}}).start()
		post := func(body string) error {
			answer, err := http.Post(fmt.Sprintf("http://127.0.0.1:%d/telegraf", port), "application/json", strings.NewReader(body))
			if err == nil {
				answer.Body.Close()
			}
			return err
		}
		localtest.Eventually(t, func() error { return post("[]") })
		// If the program has ended, the audit says so.
		consume(t, rounds, func(round []reading) { _ = post(inJSON(round)) })
	}
}

func postJSON(t *testing.T, url string, rounds <-chan []reading) {
	api, err := client.New(client.Config{URLs: []string{url}, Gzip: true, RetryFor: time.Hour})
	localtest.Must(t, err)
	// The audit says if one was not stored.
	consume(t, rounds, func(round []reading) { _, _ = api.WriteJSON(t.Context(), []byte(inJSON(round)), client.Milliseconds) })
}

func inJSON(round []reading) string {
	objects := make([]map[string]any, len(round))
	for i, r := range round {
		objects[i] = map[string]any{"meter": r.Meter, "time": r.Millis, "voltage": r.Voltage, "load": r.Load}
	}
	text, _ := json.Marshal(objects)
	return string(text)
}
