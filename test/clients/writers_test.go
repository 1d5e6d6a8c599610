package clients

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"
	"time"

	influx2 "github.com/influxdata/influxdb-client-go/v2"
	influx1 "github.com/influxdata/influxdb1-client/v2"
)

// Each writer starts a client, which sends the rounds to the router at url until the test ends. Only the
// clients' intervals and batch sizes are scaled down from their defaults, to keep the test short.
var writers = map[string]func(t *testing.T, url string, rounds <-chan []reading){
	"go1": startGo1, "go2": startGo2, "javascript": startJavaScript,
	"telegraf1": telegrafWith("outputs.influxdb_v2", "outputs.influxdb", "token =", "password =", "organization =", "username =", "bucket =", "database ="),
	"telegraf2": telegrafWith(),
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

// telegrafWith runs Telegraf on the example configuration, in which each old text is replaced by the new one after it.
func telegrafWith(oldNew ...string) func(*testing.T, string, <-chan []reading) {
	return func(t *testing.T, url string, rounds <-chan []reading) {
		g := newTelegraf(t, oldNew...)
		g.start(url, "none")
		// If the program has ended, the audit says so.
		consume(t, rounds, func(round []reading) { _ = g.post(inJSON(round)) })
	}
}
