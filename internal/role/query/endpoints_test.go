package query_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const (
	day = 24 * time.Hour
	// sealedAge is an age at which the default settings have sealed every point.
	sealedAge = 25 * time.Minute
)

// feed writes a report every 15 s for the meters under a prefix, over the span that ends at now.
func feed(b *testing.B, c *client.Client, prefix string, meters int, span time.Duration, now time.Time) {
	rng, lines := rand.New(rand.NewPCG(1, 1)), []byte{}
	for at := now.Add(-span); at.Before(now); {
		for meter := range meters {
			lines = fmt.Appendf(lines, "r,meter=%s/m%06d voltage=%.1f,load=%.3f,temperature=%.1f %d\n",
				prefix, meter, 230+2*rng.NormFloat64(), rng.ExpFloat64(), 21+rng.Float64()/4, at.Unix())
		}
		if at = at.Add(15 * time.Second); len(lines) > 1<<20 || !at.Before(now) {
			if result, err := c.WriteLines(b.Context(), lines, client.Seconds); err != nil || len(result.Refused) > 0 {
				b.Fatalf("%+v: %v", result, err)
			}
			lines = lines[:0]
		}
	}
}

// agedCluster returns a cluster whose data before end is sealed as it would be in service. It is fed while its
// clocks are a week behind, and then restarted with the right time. The city's points are in the open window.
func agedCluster(b *testing.B, end time.Time) *client.Client {
	config := local.Config{
		Dir: b.TempDir(), ClockOffset: -7*day - time.Hour,
		Settings: strings.Fields("--lead 172h --max-future 172h --hot-retention 8d --autopilot=false"),
	}
	behind := localtest.Start(b, config)
	c := localtest.Client(b, behind)
	feed(b, c, "week", 1, 7*day, end)
	feed(b, c, "feeder", 1000, day, end)
	behind.Close()
	config.ClockOffset = 0
	c = localtest.Client(b, localtest.Start(b, config))
	// Sealing and merging are over once the stores' files stop changing.
	for before, files := []string{}, []string{}; len(files) == 0 || !slices.Equal(before, files); {
		time.Sleep(8 * time.Second)
		before = files
		files, _ = filepath.Glob(filepath.Join(config.Dir, "*", "groups", "*", "block-*"))
	}
	feed(b, c, "city", 100_000, 5*time.Minute, end.Add(sealedAge))
	return c
}

// BenchmarkEndpoints times each endpoint over HTTP on a cluster of real processes, one request at a time.
func BenchmarkEndpoints(b *testing.B) {
	now := time.Now().Truncate(15 * time.Second)
	end := now.Add(-sealedAge)
	c := agedCluster(b, end)
	before := func(t time.Time, span time.Duration) string {
		from, to := t.Add(-span).UTC().Format(time.RFC3339), t.UTC().Format(time.RFC3339)
		return fmt.Sprintf("&from=%s&to=%s&start=%[1]s&end=%[2]s&time=%[2]s", from, to)
	}
	for _, call := range [][2]string{
		{"ready", "/ready"},
		{"readings/30m", "/v1/readings?meter=feeder/m000500" + before(end, 30*time.Minute)},
		{"readings/week", "/v1/readings?meter=week/m000000" + before(end, 7*day)},
		{"readings/feeder", "/v1/readings?prefix=feeder/" + before(end, day)},
		{"readings/city", "/v1/readings?prefix=city/" + before(now, day)},
		{"csv/week", "/v1/readings?format=csv&meter=week/m000000" + before(end, 7*day)},
		{"csv/feeder", "/v1/readings?format=csv&prefix=feeder/" + before(end, day)},
		{"aggregate/week", "/v1/aggregate?meter=week/m000000&step=day&tz=Europe/Berlin" + before(end, 7*day)},
		{"aggregate/feeder", "/v1/aggregate?prefix=feeder/&step=15m" + before(end, day)},
		{"aggregate/feeder-by-meter", "/v1/aggregate?prefix=feeder/&step=15m&by=meter" + before(end, day)},
		{"band/feeder", "/v1/band?prefix=feeder/&field=voltage&min=222" + before(end, day)},
		{"band/city", "/v1/band?prefix=city/&field=voltage&min=222" + before(now, day)},
		{"top/feeder", "/v1/top?prefix=feeder/&field=load" + before(end, day)},
		{"top/city", "/v1/top?prefix=city/&field=load" + before(now, day)},
		{"latest/one", "/v1/latest?meter=week/m000000"},
		{"latest/feeder", "/v1/latest?prefix=feeder/"},
		{"latest/city", "/v1/latest?prefix=city/"},
		{"silent/city", "/v1/silent?prefix=city/&since=" + now.Add(-time.Minute).UTC().Format(time.RFC3339)},
		{"meters/page", "/v1/meters?prefix=&after=city/m050000"},
		{"promql/instant", "/api/v1/query?query=" + url.QueryEscape(`voltage{meter="week/m000000"}`) + before(end, 0)},
		{"promql/week", "/api/v1/query_range?step=10m&query=" + url.QueryEscape(`avg_over_time(voltage{meter="week/m000000"}[10m])`) + before(end, 7*day)},
		{"promql/feeder", "/api/v1/query_range?step=15m&query=" + url.QueryEscape(`sum(avg_over_time(load{meter=~"feeder/.*"}[15m]))`) + before(end, day)},
		{"promql/labels", "/api/v1/label/meter/values?limit=40000"},
	} {
		b.Run(call[0], func(b *testing.B) { timeCall(b, c, call[1]) })
	}
}

func timeCall(b *testing.B, c *client.Client, path string) {
	var took []time.Duration
	var answer tail
	for b.Loop() {
		began := time.Now()
		body, err := c.Get(b.Context(), path)
		if err != nil {
			b.Fatal(err)
		}
		answer.size = 0
		if _, err = io.Copy(&answer, body); err != nil || body.Close() != nil || bytes.Contains(answer.last, []byte(`"error"`)) {
			b.Fatalf("the answer ends with %s: %v", answer.last, err)
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
	b.ReportMetric(float64(answer.size), "bytes")
}

// tail counts what is written to it, and keeps the end.
type tail struct {
	size int
	last []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.size, t.last = t.size+len(p), append(t.last[:0], p[max(0, len(p)-200):]...)
	return len(p), nil
}
