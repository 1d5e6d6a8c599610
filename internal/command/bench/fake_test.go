package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

type stored struct {
	meter   string
	stamp   int64
	values  [3]float64
	arrived time.Time
}

// fake is a correct one-node cluster with two partitions, into which a test plants a fault.
type fake struct {
	// tamper changes the points behind each answer to the final audit. The path tells the endpoints apart.
	// The queries beside the load are spared, since they would rightly report the same change as another fault.
	tamper func(path string, points []stored) []stored
	// lagging hides a new point from the probes that wait for it.
	lagging bool
	// cold makes /v1/readings answer in summaries.
	cold bool
	// refuseLine, unless it is zero, is refused in every batch.
	refuseLine int

	// auditing is set by the first read of a replica, with which the final audit begins.
	auditing atomic.Bool

	mu     sync.Mutex
	meters map[string]map[int64]stored
}

const fakeBucket = 200 * time.Millisecond

var fakePartitions = []client.Partition{
	{ID: 1, End: "r05", From: time.Unix(0, 0), Replicas: []string{"s1"}},
	{ID: 2, Start: "r05", From: time.Unix(0, 0), Replicas: []string{"s1"}},
}

func (f *fake) serve(t *testing.T) string {
	f.meters = map[string]map[int64]stored{}
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	for path, answer := range map[string]any{
		"/v1/settings":   settings{time.Minute, time.Hour, fakeBucket, time.Hour, 0},
		"/v1/status":     client.Status{Settled: true, Nodes: []client.NodeStatus{{Name: "s1", HTTP: server.Listener.Addr().String()}}},
		"/v1/partitions": map[string]any{"partitions": fakePartitions},
		"/v1/schemes":    client.Timeline{},
	} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "# HELP x y\nwattshed_hot_bytes{group=\"a b\"} 4\nwattshed_hot_bytes{group=\"c\"} 2\nwattshed_hot_points 3\n")
	})
	mux.HandleFunc("/api/v2/write", f.write)
	mux.HandleFunc("/v1/readings", f.read)
	mux.HandleFunc("/v1/aggregate", f.read)
	mux.HandleFunc("/v1/replicas/{id}/readings", f.read)
	return server.URL
}

func (f *fake) write(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	f.mu.Lock()
	defer f.mu.Unlock()
	lines := slices.Collect(strings.Lines(string(body)))
	for i, line := range lines {
		p := stored{arrived: time.Now()}
		_, _ = fmt.Sscanf(line, "reading,meter=%s voltage=%f,load=%f,temperature=%f %d", &p.meter, &p.values[0], &p.values[1], &p.values[2], &p.stamp)
		if f.meters[p.meter] == nil {
			f.meters[p.meter] = map[int64]stored{}
		}
		if i+1 != f.refuseLine {
			f.meters[p.meter][p.stamp] = p
		}
	}
	if f.refuseLine == 0 || f.refuseLine > len(lines) {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.WriteHeader(http.StatusUnprocessableEntity)
	fmt.Fprintf(w, `{"accepted":%d,"refused":[{"reason":"too_old","lines":[%d]}]}`, len(lines)-1, f.refuseLine)
}

func (f *fake) choose(r *http.Request, from, to int64) (points []stored) {
	f.mu.Lock()
	defer f.mu.Unlock()
	partition, _ := strconv.Atoi(r.PathValue("id"))
	for _, meter := range slices.Sorted(maps.Keys(f.meters)) {
		if slices.Contains(r.Form["meter"], meter) || r.Form.Has("prefix") && strings.HasPrefix(meter, r.FormValue("prefix")) ||
			partition > 0 && fakePartitions[partition-1].Holds(meter, time.Now()) {
			for _, stamp := range slices.Sorted(maps.Keys(f.meters[meter])) {
				if stamp >= from && stamp < to {
					points = append(points, f.meters[meter][stamp])
				}
			}
		}
	}
	return points
}

func (f *fake) read(w http.ResponseWriter, r *http.Request) {
	const bucket = int64(fakeBucket)
	from, _ := strconv.ParseInt(r.FormValue("from"), 10, 64)
	to, _ := strconv.ParseInt(r.FormValue("to"), 10, 64)
	cold := f.cold && r.URL.Path == "/v1/readings"
	if r.PathValue("id") != "" {
		to = math.MaxInt64
		f.auditing.Store(true)
	} else if cold {
		from, to = from/bucket*bucket, (to+bucket-1)/bucket*bucket
	}
	points := f.choose(r, from, to)
	if f.tamper != nil && f.auditing.Load() {
		points = f.tamper(r.URL.Path, points)
	}
	if f.lagging && len(points) == 1 && r.URL.Path == "/v1/readings" && time.Since(points[0].arrived) < 2*audit.FreshWithin {
		points = nil
	}
	var rows []map[string]any
	for _, p := range points {
		switch {
		case cold || r.Form.Has("step"):
			rows = summarize(rows, p, p.meter, p.stamp/bucket*bucket, p.stamp/bucket*bucket+bucket)
		case r.URL.Path == "/v1/aggregate":
			rows = summarize(rows, p, "", from, to)
		default:
			rows = append(rows, map[string]any{"meter": p.meter, "time": p.stamp, "voltage": p.values[0], "load": p.values[1], "temperature": p.values[2]})
		}
	}
	text, _ := json.Marshal(append([]map[string]any{}, rows...))
	fmt.Fprintf(w, `{"rows":%s,"from":%d,"to":%d,"complete":true}`, text, from, to)
}

func summarize(rows []map[string]any, p stored, meter string, from, to int64) []map[string]any {
	if n := len(rows); n == 0 || rows[n-1]["meter"] != meter || rows[n-1]["time"] != from {
		rows = append(rows, map[string]any{"meter": meter, "time": from, "end": to, "count": 0})
	}
	row := rows[len(rows)-1]
	row["count"] = row["count"].(int) + 1
	for i, name := range fleet.Fields {
		v := p.values[i]
		field := map[string]float64{"count": 1, "min": v, "max": v, "sum": v}
		if old, ok := row[name].(map[string]float64); ok {
			field = map[string]float64{"count": old["count"] + 1, "min": min(old["min"], v), "max": max(old["max"], v), "sum": old["sum"] + v}
		}
		row[name] = field
	}
	return rows
}
