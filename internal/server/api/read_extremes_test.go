package api

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	suite "github.com/veltra-grid/wattshed/test/breadth"
)

const (
	extremeNanos   = "-9223372036854775808 -1 0 1 1799020800000000000 1799020800000000001 1799024400000000000 1799625600000000000 9223372036854775806 9223372036854775807"
	extremeSeconds = "-9223372037 -1 0 0.001 1799020800 1799024400 1799625600 9223372035 1e300"
	extremeSpans   = "1ns 1ms 7m 1h 2562047h"
)

// extremeValues has some for each parameter of a read. A request gives those that begin with "!" always.
var extremeValues = map[string]string{
	"from": "! " + extremeNanos, "to": "! " + extremeNanos, "since": "! " + extremeNanos, "precision": "! ns", "timeout": "! 1s", "prefix": "! a b",
	"field": "! load", "nominal": "! 1e-300 230 1e308", "min": "! -1e308 0", "max": "0 1e308",
	"step": extremeSpans + " day year", "tz": "Asia/Kolkata", "hold": extremeSpans, "span": extremeSpans, "by": "meter feeder", "with_label": "feeder",
	"label": "feeder:F1", "start_meter": "a", "end_meter": "b", "after": "a 0:a", "contains": "a", "limit": "1 all", "n": "1 10000",
	"format": "csv parquet columns", "ids": "exact", "end_mark": "END", "explain": "true", "rank": "sum", "order": "asc", "overdue": "true", "late": "only",
	"meter": "", "cluster": "",
}

// extremePromValues has those of all Prometheus's calls, each of which ignores some.
var extremePromValues = map[string]string{
	"time": "! " + extremeSeconds, "start": "! " + extremeSeconds, "end": "! " + extremeSeconds, "step": "! 0.001 60 1e6 9e9", "timeout": "! 1",
	"lookback_delta": "0.001 9e9", "limit": "1", "match[]": `! load load{feeder="F1"}`,
	"query": `! load sum(load) sum(sum_over_time(load[292y])) max_over_time(load[1ms]) rate(load[292y:292y]) load@9223372035 load@-9223372035 ` +
		`count(load)by(feeder) topk(9e18,load) avg_over_time(load[100y]@0) last_over_time(load[1h:1m]@9223372035)`,
}

func TestNoExtremeOfAReadsParametersPanicsOrOutlastsItsTimeout(t *testing.T) {
	points := slices.Concat(series("a", monday, 5*time.Minute, 500, 501, 0, 502), series("b", monday, 24*time.Hour, 1, 2, 3))
	for seed := range uint64(suite.Of(4, 8)) {
		rig, rng := newFeederRig(t, seed, []string{"register", "power", "energy_end", "net"}[seed/2], points), rand.New(rand.NewPCG(seed, 1))
		reader, memory := query.NewReader(sched.Real{}, rig), admit.NewMemory(sched.Real{}, 128<<20, false, true)
		reader.Within(memory, nil)
		rig.Stores.Within(admit.NewMemory(sched.Real{}, 128<<20, true, false))
		for _, route := range ReadRoutes(reader) {
			for i := 0; strings.HasPrefix(route.Pattern, http.MethodGet) && i < suite.Of(30, 100); i++ {
				target := pathOf(route.Pattern) + "?" + extremeForm(t, rng, pathOf(route.Pattern)).Encode()
				if trouble := troubleOf(route.Handler, target); trouble != "" || memory.Queries.Used() != 0 {
					t.Fatalf("seed %d: %s has kept %d bytes: %s", seed, target, memory.Queries.Used(), trouble)
				}
			}
		}
	}
}

func extremeForm(t *testing.T, rng *rand.Rand, path string) url.Values {
	form, values, names := url.Values{}, extremeValues, formParameters[path].names()
	if !strings.HasPrefix(path, "/v1/") {
		values, names = extremePromValues, slices.Sorted(maps.Keys(extremePromValues))
	}
	for _, name := range names {
		text, known := values[name]
		if !known {
			t.Fatalf("the parameter %s of %s has no extremes", name, path)
		}
		text, always := strings.CutPrefix(text, "!")
		if choices := strings.Fields(text); len(choices) > 0 && (always || rng.IntN(4) == 0) {
			form.Set(name, choices[rng.IntN(len(choices))])
		}
	}
	return form
}

// troubleOf returns how a request has panicked or run on, or else "".
func troubleOf(handler http.HandlerFunc, target string) string {
	trouble, answer := make(chan string, 1), httptest.NewRecorder()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		err := query.Contain(sched.Real{}, func() error {
			handler(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil))
			return nil
		})
		if text := answer.Body.String(); err != nil && !strings.Contains(err.Error(), http.ErrAbortHandler.Error()) {
			trouble <- err.Error()
		} else if strings.Contains(text, "met a bug") || strings.Contains(text, "unexpected error") {
			trouble <- text
		}
		close(trouble)
	}()
	select {
	case text := <-trouble:
		return text
	case <-time.After(time.Minute):
		return "it still runs"
	}
}
