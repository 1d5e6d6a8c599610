package scenarios_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	influx "github.com/influxdata/influxdb-client-go/v2"
	influxhttp "github.com/influxdata/influxdb-client-go/v2/api/http"
	influxlog "github.com/influxdata/influxdb-client-go/v2/log"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// fate sends points stamped so far ahead, once, and returns why they were refused, or "".
func (r *rig) fate(router string, ahead time.Duration) string {
	r.Helper()
	keys := spread(time.Now().Add(ahead))
	result, err := r.via(router).WriteLines(r.Context(), lines(keys), client.Nanoseconds)
	if len(result.Refused) > 0 {
		r.must(localtest.Contains(fmt.Sprint(result.Refused[0]), "cluster time is 2"))
		return string(result.Refused[0].Reason)
	}
	r.must(err)
	r.write(keys)
	return ""
}

func TestAFastClockIsStoredOrRefusedForGood(t *testing.T) {
	r := start(t, local.Config{Routers: 2})
	for ahead := time.Duration(0); ahead < 14*time.Second; ahead += 250 * time.Millisecond {
		if fate := r.fate("r1", ahead); fate != "" && (ahead <= 3*time.Second || fate != "future") {
			t.Errorf("points %v ahead were refused as %s", ahead, fate)
		}
	}

	// InfluxDB's client backs off after any 503, and drops points once its buffer is full.
	influxlog.Log = nil
	stock := influx.NewClient(r.RouterURLs()[0], "")
	writer := stock.WriteAPI("org", "bucket")
	var retries atomic.Int64
	writer.SetWriteFailedCallback(func(string, influxhttp.Error, uint) bool { return retries.Add(1) > 0 })
	for round := range 30 {
		writer.WriteRecord(fmt.Sprintf("reading,meter=fast voltage=1 %d", time.Now().Add(time.Minute/time.Duration(round%3+5)).UnixNano()))
		for _, k := range spread(time.Now()) {
			writer.WriteRecord(strings.TrimSpace(string(lines([]key{k}))))
			r.acked[k] = true
		}
		writer.Flush()
	}
	stock.Close()
	if retries.Load() > 0 {
		t.Errorf("the client had to retry %d batches", retries.Load())
	}
	r.checkReadings()

	for _, step := range []struct {
		flags           string
		stored, refused time.Duration
	}{
		{"--max-future=20s", 19 * time.Second, 40 * time.Second},
		{"--lead=1m --max-future=0s", 29 * time.Second, 50 * time.Second},
		{"--lead=1s", 3 * time.Second, 20 * time.Second},
	} {
		r.command(append([]string{"settings"}, strings.Fields(step.flags)...)...)
		if stored, refused := r.fate("r2", step.stored), r.fate("r2", step.refused); stored != "" || refused != "future" {
			t.Errorf("after %s, points %v ahead got %q and points %v ahead %q", step.flags, step.stored, stored, step.refused, refused)
		}
		r.split(string('d' + rune(step.stored/time.Second)%20))
	}
	r.audit()
}

func (r *rig) setClocks(offset string, names ...string) {
	r.Helper()
	r.kill(names...)
	for _, name := range names {
		r.must(r.Process(name).Start("--clock-offset", offset))
	}
}

func (r *rig) awaitStatus(part string) {
	r.Helper()
	localtest.Eventually(r.T, func() error {
		var status map[string]any
		if err := r.api.Call(r.Context(), "GET", "/v1/status", nil, &status); err != nil {
			return err
		}
		return localtest.Contains(fmt.Sprint(status), part)
	})
}

func TestSecondsOfWrongTimeOnMostOfControlCostNothing(t *testing.T) {
	r := start(t, local.Config{Controls: 3}, "--late-window=1m", "--hot-retention=5m", "--cold-retention=10m")
	stop := r.load(r.via("r1"))
	r.setClocks("24h", "c1", "c2")
	r.awaitStatus("ahead of it")
	r.setClocks("-24h", "c1", "c2")
	r.awaitStatus("behind it")
	r.setClocks("0s", "c1", "c2")
	r.awaitStatus("problems:[]")
	if threshold := r.split("m"); time.Until(threshold) > 15*time.Second {
		t.Errorf("a split takes effect at %v", threshold)
	}
	stop()
	r.audit()
}

func TestDataGoesColdInAClusterThatWasFormedADayBehind(t *testing.T) {
	r := start(t, local.Config{ClockOffset: -24 * time.Hour}, "--late-window=2s", "--hot-retention=4s", "--cold-bucket=1s")
	r.Close()
	r.config.ClockOffset = 0
	r.resume()
	at := time.Now()
	r.must(r.send(r.via("r1"), spread(at))) // a router that is ready takes it at once
	r.awaitStatus("wattshed accept-clocks")
	r.command("accept-clocks")
	localtest.Eventually(t, func() error {
		rows, err := r.api.Readings(t.Context(), client.Query{Meters: []string{"a"}, From: at.Add(-time.Minute), To: at.Add(time.Minute)})
		if err != nil {
			return err
		}
		defer rows.Close()
		if !rows.Next() || !rows.Row().IsSummary() {
			return fmt.Errorf("the point is not cold (%w)", rows.Err())
		}
		return nil
	})
}

// The clocks show the same after a stop as after a step. Only the machine's own count of time tells them apart.
func TestStepsOfTheClocksDoNotPassForStopsOfAllNodes(t *testing.T) {
	breadth.FullOnly(t, "it waits for the clocks to be steady three times")
	const step = 6 * time.Second // two are more than cluster time follows
	r := start(t, local.Config{}, "--late-window=2s", "--hot-retention=4s", "--cold-bucket=1s")
	ahead := func() time.Duration {
		var status struct{ Time time.Time }
		r.must(r.api.Call(r.Context(), "GET", "/v1/status", nil, &status))
		return time.Until(status.Time)
	}
	for i := range time.Duration(3) {
		r.Close()
		r.config.ClockOffset = (i + 1) * step
		r.resume()
		if time.Sleep(10 * time.Second); ahead() > 11*time.Second {
			t.Fatalf("after %d steps, cluster time is %v ahead", i+1, ahead())
		}
	}
}
