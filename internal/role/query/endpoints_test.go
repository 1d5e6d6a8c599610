package query_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

const (
	day = 24 * time.Hour
	// sealedAge is an age at which the default settings have sealed every point.
	sealedAge = 25 * time.Minute
)

// feed writes a report every 15 s for the meters under a prefix, over the span that ends at now. Values have
// the usual decimals and extra ones.
func feed(b *testing.B, c *client.Client, prefix string, extra, meters int, span time.Duration, now time.Time) {
	rng, lines := rand.New(rand.NewPCG(1, 1)), []byte{}
	for at := now.Add(-span); at.Before(now); {
		for meter := range meters {
			lines = fmt.Appendf(lines, "r,meter=%s/m%06d voltage=%.*f,load=%.*f,temperature=%.*f %d\n",
				prefix, meter, 1+extra, 230+2*rng.NormFloat64(), 3+extra, rng.ExpFloat64(), 1+extra, 21+rng.Float64()/4, at.Unix())
		}
		at = at.Add(15 * time.Second)
		if len(lines) > 1<<20 || !at.Before(now) {
			if result, err := c.WriteLines(b.Context(), lines, client.Seconds); err != nil || len(result.Refused) > 0 {
				b.Fatalf("%+v: %v", result, err)
			}
			lines = lines[:0]
		}
	}
}

// agedCluster returns a cluster whose data before end is sealed as it would be in service. It is fed while its
// clocks are a week behind, and then restarted with the right time. The city's points are in the open window.
func agedCluster(b *testing.B, end time.Time) *local.Cluster {
	config := local.Config{
		Dir: b.TempDir(), ClockOffset: -7*day - time.Hour,
		Settings: strings.Fields("--lead 172h --max-future 172h --hot-retention 8d --autopilot=false"),
	}
	behind := localtest.Start(b, config)
	c := localtest.Client(b, behind)
	feed(b, c, "week", 0, 1, 7*day, end)
	feed(b, c, "feeder", 0, 1000, day, end)
	feed(b, c, "floats", 14, 100, day, end)
	behind.Close()
	config.ClockOffset = 0
	aged := localtest.Start(b, config)
	localtest.Must(b, localtest.Client(b, aged).Call(b.Context(), "POST", "/v1/clocks/accept", nil, nil))
	// Sealing and merging are over once the stores' files stop changing.
	for before, files := []string{}, []string{}; len(files) == 0 || !slices.Equal(before, files); {
		time.Sleep(8 * time.Second)
		before = files
		files, _ = filepath.Glob(filepath.Join(config.Dir, "*", "groups", "*", "block-*"))
	}
	feed(b, localtest.Client(b, aged), "city", 0, 100_000, 5*time.Minute, end.Add(sealedAge))
	return aged
}

// BenchmarkEndpoints times each question through each interface on a cluster of real processes, one request at a time.
func BenchmarkEndpoints(b *testing.B) {
	now := time.Now().Truncate(15 * time.Second)
	end := now.Add(-sealedAge)
	cluster := agedCluster(b, end)
	before := func(t time.Time, span time.Duration) string {
		return "&from=" + strconv.FormatInt(t.Add(-span).UnixNano(), 10) + "&to=" + strconv.FormatInt(t.UnixNano(), 10)
	}
	for _, call := range [][2]string{
		{"readings/30m", "meter=feeder/m000500" + before(end, 30*time.Minute)},
		{"readings/week", "meter=week/m000000" + before(end, 7*day)},
		{"readings/floats", "prefix=floats/" + before(end, day)},
		{"readings/city", "prefix=city/" + before(now, day)},
		{"aggregate/week", "meter=week/m000000&step=day&tz=Europe/Berlin" + before(end, 7*day)},
		{"aggregate/floats", "prefix=floats/&step=15m" + before(end, day)},
		{"aggregate/feeder", "prefix=feeder/&step=15m" + before(end, day)},
		{"aggregate/feeder-by-meter", "prefix=feeder/&step=15m&by=meter" + before(end, day)},
		{"aggregate/city", "prefix=city/&step=1m" + before(now, day)},
		{"band/feeder", "prefix=feeder/&field=voltage&min=222" + before(end, day)},
		{"band/city", "prefix=city/&field=voltage&min=222" + before(now, day)},
		{"top/feeder", "prefix=feeder/&field=load" + before(end, day)},
		{"top/city", "prefix=city/&field=load" + before(now, day)},
		{"latest/week", "meter=week/m000000"},
		{"latest/feeder", "prefix=feeder/"},
		{"latest/city", "prefix=city/"},
		{"silent/city", "prefix=city/&since=" + strconv.FormatInt(now.Add(-time.Minute).UnixNano(), 10)},
		{"meters/page", "prefix=&after=city/m050000&limit=1000"},
	} {
		timeInterfaces(b, cluster, call[0], must(url.ParseQuery(call[1])))
	}
	timePrometheus(b, localtest.Client(b, cluster), now, end)
}

// timeInterfaces asks one question as JSON, as CSV, through the Go client's rows, and through the command.
func timeInterfaces(b *testing.B, cluster *local.Cluster, name string, parameters url.Values) {
	c, question, text := localtest.Client(b, cluster), path.Dir(name), maps.Clone(parameters)
	arguments := []string{"query", question, "--url", cluster.ClientConfig().URLs[0]}
	for key := range text {
		if nanos, err := strconv.ParseInt(text.Get(key), 10, 64); err == nil && nanos > 1e18 {
			text.Set(key, time.Unix(0, nanos).UTC().Format(time.RFC3339Nano))
		}
		arguments = append(arguments, "--"+key+"="+text.Get(key))
	}
	for _, format := range []string{"json", "csv"} {
		text.Set("format", format)
		timeCall(b, name+"/"+format, func(out io.Writer) error { return c.Export(b.Context(), out, question, text) })
	}
	timeCall(b, name+"/client", func(io.Writer) error {
		rows, err := c.Ask(b.Context(), question, parameters)
		if err != nil {
			return err
		}
		for rows.Next() {
			_ = rows.Row()
		}
		return rows.Err()
	})
	for _, format := range []string{"table", "parquet"} {
		timeCall(b, name+"/"+format, func(out io.Writer) error {
			command := exec.Command(localtest.Binary(b), append(arguments, "--format", format)...)
			command.Stdout = out
			return command.Run()
		})
	}
}

func timePrometheus(b *testing.B, c *client.Client, now, end time.Time) {
	over := func(step, span time.Duration, expr string) string {
		return fmt.Sprintf("query_range?step=%v&start=%d&end=%d&query=%s", step.Seconds(), end.Add(-span).Unix(), end.Unix(), url.QueryEscape(expr))
	}
	at := func(t time.Time, expr string) string {
		return fmt.Sprintf("query?time=%d&query=%s", t.Unix(), url.QueryEscape(expr))
	}
	for _, call := range [][2]string{
		{"readings/30m", at(end, `voltage{meter="feeder/m000500"}[30m]`)},
		{"readings/week", at(end, `voltage{meter="week/m000000"}[7d]`)},
		{"aggregate/week", over(10*time.Minute, 7*day, `avg_over_time(voltage{meter="week/m000000"}[10m])`)},
		{"aggregate/feeder", over(15*time.Minute, day, `sum(avg_over_time(load{meter=~"feeder/.*"}[15m]))`)},
		{"chart/feeder", over(15*time.Minute, day, `sum(load{meter=~"feeder/.*"})`)},
		{"band/feeder", at(end, `min_over_time(voltage{meter=~"feeder/.*"}[1d]) < 222`)},
		{"top/feeder", at(end, `topk(10, avg_over_time(load{meter=~"feeder/.*"}[1d]))`)},
		{"latest/week", at(end, `voltage{meter="week/m000000"}`)},
		{"latest/city", at(now, `voltage{meter=~"city/.*"}`)},
		{"meters/page", "label/meter/values?limit=1000"},
	} {
		timeCall(b, call[0]+"/promql", func(out io.Writer) error {
			body, err := c.Get(b.Context(), "/api/v1/"+call[1])
			if err != nil {
				return err
			}
			defer body.Close()
			_, err = io.Copy(out, body)
			return err
		})
	}
}

func timeCall(b *testing.B, name string, call func(out io.Writer) error) {
	b.Run(name, func(b *testing.B) {
		var took []time.Duration
		var size byteCount
		for b.Loop() {
			began := time.Now()
			localtest.Must(b, call(&size))
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
		b.ReportMetric(float64(size)/float64(len(took)), "bytes")
	})
}

type byteCount int

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}
