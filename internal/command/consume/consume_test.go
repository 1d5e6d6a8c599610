package consume

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyLinesWithNoOutcomeAreSentAgain(t *testing.T) {
	var bodies []string
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if bodies = append(bodies, string(must(io.ReadAll(r.Body)))); len(bodies) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"accepted":1,"refused":[{"reason":"invalid","lines":[3],"detail":"line 3: bad"},{"reason":"unavailable","retryable":true,"lines":[4]}]}`)
			return
		}
		w.WriteHeader(http.StatusUnprocessableEntity)
		fmt.Fprint(w, `{"accepted":0,"refused":[{"reason":"conflict","lines":[4]}]}`)
	}))
	defer router.Close()
	c := &consumer{Config: Config{API: must(client.New(client.Config{URLs: []string{router.URL}, RetryFor: -1}))}, progress: newProgress(nil)}
	b := batch{precision: client.Seconds}
	b.fill([]*kgo.Record{kgo.StringRecord("stored\nbad"), kgo.StringRecord("waits")})
	_, first := c.store(t.Context(), &b)
	if _, second := c.store(t.Context(), &b); first == nil || second != nil || strings.TrimSpace(bodies[1]) != "waits" {
		t.Fatalf("the requests were %q", bodies)
	}
	var got []string
	for _, l := range b.letters() {
		got = append(got, fmt.Sprintf("%s %d %s %s", l.reason, l.number, l.text, l.detail))
	}
	if want := "invalid 2 bad bad|conflict 1 waits "; strings.Join(got, "|") != want || c.stored.Load() != 1 {
		t.Errorf("%d were stored, and the letters are %q", c.stored.Load(), got)
	}
}

// BenchmarkConsume reads a topic of 8 partitions for a router that drops what it gets. The broker and that router share its processors.
func BenchmarkConsume(b *testing.B) {
	const points = 2_000_000
	for format, spelling := range map[string]string{
		"line": "reading,meter=north/f%03d/m%06d voltage=23%d.1,load=1.%d,temperature=21.5 1798761600000\n",
		"json": `{"meter":"north/f%03d/m%06d","time":1798761600000,"voltage":23%d.1,"load":1.%d,"temperature":21.5}`,
	} {
		for _, perRecord := range []int{1, 100} {
			b.Run(fmt.Sprintf("%s/%d", format, perRecord), func(b *testing.B) {
				broker := must(kfake.NewCluster(kfake.SeedTopics(8, "meters")))
				defer broker.Close()
				brokers := []kgo.Opt{kgo.SeedBrokers(broker.ListenAddrs()...)}
				producer := must(kgo.NewClient(brokers...))
				for i := 0; i < points; {
					r := &kgo.Record{Topic: "meters"}
					for end := i + perRecord; i < end; i++ {
						r.Value = fmt.Appendf(r.Value, spelling, i%997, i, i%7, i%89)
					}
					producer.Produce(b.Context(), r, nil)
				}
				must(0, producer.Flush(b.Context()))
				producer.Close()
				for b.Loop() {
					consumeAll(b, points, Config{Brokers: brokers, JSON: format == "json"})
				}
				b.ReportMetric(float64(b.N)*points/b.Elapsed().Seconds(), "points/s")
			})
		}
	}
}

func consumeAll(b *testing.B, points int64, config Config) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var got atomic.Int64
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"meter_tag":"meter"}`)
			return
		}
		body := make([]byte, r.ContentLength)
		must(io.ReadFull(r.Body, body))
		w.WriteHeader(http.StatusNoContent)
		if got.Add(int64(bytes.Count(body, []byte("\n"))-1)) >= points {
			stop()
		}
	}))
	defer router.Close()
	config.API, config.Log = must(client.New(client.Config{URLs: []string{router.URL}})), slog.New(slog.DiscardHandler)
	config.Topic, config.Group, config.Precision, config.Parallel = "meters", time.Now().String(), client.Milliseconds, 8
	must(0, Run(ctx, config))
}
