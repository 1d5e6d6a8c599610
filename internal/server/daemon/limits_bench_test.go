package daemon

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// fillRetailers stores two hours of 100,000 meters. R1 has about half of them and R6 about one in 64. One in 50 has changed its retailer.
func fillRetailers(b *testing.B, admin *client.Client, start time.Time) {
	const meters, points, batch = 100_000, 24, 2000
	random, table := rand.New(rand.NewPCG(1, 1)), []byte("meter,from,retailer,feeder\n")
	retailer := func() int { return 1 + int(random.ExpFloat64()/0.693) }
	must(b, admin.Call(b.Context(), "PATCH", "/v1/settings", map[string]any{"field_kinds": map[string]string{"load": "power"}}, nil))
	var lines []byte
	for m := range meters {
		table = fmt.Appendf(table, "m%06d,,R%d,F%d\n", m, retailer(), m/500)
		if random.IntN(50) == 0 {
			table = fmt.Appendf(table, "m%06d,%s,R%d,F%d\n", m, start.Add(time.Hour).Format(time.RFC3339), retailer(), m/500)
		}
		for i := range int64(points) {
			lines = fmt.Appendf(lines, "r,meter=m%06d voltage=%.1f,load=%.3f %d\n", m, 228+4*random.Float64(), random.ExpFloat64(), start.Unix()+300*i)
		}
		if m%batch == batch-1 {
			result, err := admin.WriteLines(b.Context(), lines, client.Seconds)
			if lines = lines[:0]; err != nil || len(result.Refused) > 0 {
				b.Fatalf("%.300v: %v", fmt.Sprint(result.Refused), err)
			}
		}
	}
	_, err := admin.ImportLabels(b.Context(), strings.NewReader(string(table)), int64(len(table)), client.LabelOptions{})
	must(b, err)
}

// BenchmarkLimitedTokens asks each question in turn with a limited token, and with the same filter by hand. It reports the medians.
func BenchmarkLimitedTokens(b *testing.B) {
	c := localtest.Start(b, local.Config{Secure: true})
	admin, start := localtest.Client(b, c), time.Now().Add(-3*time.Hour).Truncate(time.Hour)
	fillRetailers(b, admin, start)
	as := func(name string, limit auth.Limit) *client.Client {
		config := c.ClientConfig()
		config.Token = auth.NewToken()
		must(b, admin.Call(b.Context(), "PUT", "/v1/tokens/"+name, api.TokenGrant{Scope: auth.Read, Limit: limit, SHA256: auth.HashToken(config.Token)}, nil))
		reader, err := client.New(config)
		must(b, err)
		return reader
	}
	whole, end := as("whole", auth.Limit{}), start.Add(2*time.Hour).Format(time.RFC3339)
	span := "&from=" + start.Format(time.RFC3339) + "&to=" + end
	for _, l := range []struct {
		name, filter, matcher string
		limit                 auth.Limit
	}{
		{"R1", "&label=retailer:R1", `{retailer="R1"}`, auth.Limit{Labels: []string{"retailer:R1"}}},
		{"R6", "&label=retailer:R6", `{retailer="R6"}`, auth.Limit{Labels: []string{"retailer:R6"}}},
		{"prefix", "&start_meter=m01&end_meter=m02", `{meter=~"m01.*"}`, auth.Limit{Prefix: "m01"}},
	} {
		limited := as(l.name, l.limit)
		for _, q := range [][2]string{
			{"one meter", "/v1/readings?meter=m010000"}, {"readings", "/v1/readings?format=columns&prefix="}, {"sum", "/v1/aggregate?step=15m&prefix="},
			{"top", "/v1/top?field=load&prefix="}, {"latest", "/v1/latest?prefix="}, {"silent", "/v1/silent?by=feeder&prefix=&since=" + end},
			{"energy", "/v1/energy?field=load&step=1h&by=feeder&prefix="}, {"voltage", "/v1/voltage?prefix="},
			{"PromQL now", "sum(load$)"}, {"PromQL window", "max(max_over_time(load$[2h]))"},
		} {
			targets := [2]string{q[1] + span, q[1] + span + l.filter}
			for i, matcher := range []string{"", l.matcher} {
				if !strings.HasPrefix(q[1], "/") {
					targets[i] = fmt.Sprintf("/api/v1/query?time=%d&query=%s", start.Unix()+7000, url.QueryEscape(strings.Replace(q[1], "$", matcher, 1)))
				}
			}
			b.Run(l.name+"/"+q[0], func(b *testing.B) { compare(b, [2]*client.Client{limited, whole}, targets) })
		}
	}
}

func compare(b *testing.B, readers [2]*client.Client, targets [2]string) {
	var took [2][]time.Duration
	for b.Loop() {
		for _, i := range rand.Perm(len(readers)) {
			began := time.Now()
			body, err := readers[i].Get(b.Context(), targets[i])
			must(b, err)
			_, err = io.Copy(io.Discard, body)
			must(b, err)
			must(b, body.Close())
			took[i] = append(took[i], time.Since(began))
		}
	}
	median := func(i int) float64 { return slices.Sorted(slices.Values(took[i]))[len(took[i])/2].Seconds() * 1000 }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(0), "limited-ms")
	b.ReportMetric(median(1), "by-hand-ms")
	b.ReportMetric(median(0)/median(1), "ratio")
}
