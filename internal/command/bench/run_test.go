package bench

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

func smallRun(url string) Config {
	f := fleet.Defaults()
	f.Meters, f.BatchPoints, f.Interval, f.Duration = 300, 20, 150*time.Millisecond, 600*time.Millisecond
	f.HeatAt, f.HeatFor, f.LateShare, f.MaxDelay, f.ReplayShare = f.Interval, 2*f.Interval, 0.1, time.Second, 0.1
	return Config{Client: client.Config{URLs: []string{url}}, Fleet: f, Shard: fleet.Whole, Connections: 4, QueryRate: 100, AuditShare: 1}
}

func mustRun(t *testing.T, config Config) *Report {
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// plant changes one point of the longer answers of one endpoint.
func plant(endpoint string, change func(stored) []stored) func(string, []stored) []stored {
	return func(path string, points []stored) []stored {
		if path != endpoint || len(points) < 50 {
			return points
		}
		return slices.Concat(points[:30], change(points[30]), points[31:])
	}
}

func drop(stored) []stored     { return nil }
func double(p stored) []stored { return []stored{p, p} }

func nudge(p stored) []stored {
	p.values[1] = math.Nextafter(p.values[1], 0)
	return []stored{p}
}

func alter(p stored) []stored {
	p.values[2] += 0.001
	return []stored{p}
}

func invent(p stored) []stored {
	later := p
	later.stamp++
	return []stored{p, later}
}

func stray(p stored) []stored { return []stored{p, {meter: "r09/other", stamp: p.stamp}} }

func TestTheAuditFindsEachPlantedFaultAndNoOther(t *testing.T) {
	const readings, replica = "/v1/readings", "/v1/replicas/1/readings"
	for name, c := range map[string]struct {
		cluster *fake
		want    []audit.Fault
	}{
		"none":                 {&fake{}, nil},
		"none, cold":           {&fake{cold: true}, nil},
		"none, with refusals":  {&fake{refuseLine: 3}, nil},
		"lost":                 {&fake{tamper: plant(readings, drop)}, []audit.Fault{audit.Lost}},
		"lost beside refusals": {&fake{tamper: plant(readings, drop), refuseLine: 3}, []audit.Fault{audit.Lost}},
		"lost when cold":       {&fake{tamper: plant(readings, drop), cold: true}, []audit.Fault{audit.Lost}},
		"lost on a replica":    {&fake{tamper: plant(replica, drop)}, []audit.Fault{audit.Lost}},
		"doubled":              {&fake{tamper: plant(readings, double)}, []audit.Fault{audit.Doubled}},
		"doubled when cold":    {&fake{tamper: plant(readings, double), cold: true}, []audit.Fault{audit.Doubled}},
		"misplaced":            {&fake{tamper: plant(replica, stray)}, []audit.Fault{audit.Misplaced}},
		"last bit wrong":       {&fake{tamper: plant(readings, nudge)}, []audit.Fault{audit.WrongValue}},
		"wrong when cold":      {&fake{tamper: plant(readings, alter), cold: true}, []audit.Fault{audit.WrongValue}},
		"invented":             {&fake{tamper: plant(readings, invent)}, []audit.Fault{audit.Invented}},
		"stale":                {&fake{lagging: true}, []audit.Fault{audit.Stale}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := mustRun(t, smallRun(c.cluster.serve(t)))
			found := report.Findings()
			if got := slices.Sorted(maps.Keys(found.Faults)); !slices.Equal(got, c.want) || len(report.Broken) != len(c.want) {
				t.Errorf("found %v, want %v: %q %q", got, c.want, report.Broken, found.Examples)
			}
			if read := report.Audit.Queries; c.want == nil && (read.RawPoints+read.SummarizedPoints != report.Writes.Points || report.Writes.Points < 1000) {
				t.Errorf("%+v read of %d points", read, report.Writes.Points)
			}
			if report.Queries.Failed > 0 || (c.cluster.refuseLine > 0) != (len(report.Writes.Refused) > 0) || report.HotBytesPerPoint != 2 || len(report.Servers.Unreported) != 3 {
				t.Errorf("%+v", report)
			}
		})
	}
}

func TestAnAuditCanBeMadeAgainFromTheReport(t *testing.T) {
	for name, c := range map[string]struct {
		cluster *fake
		lost    bool
	}{"whole": {&fake{}, false}, "lost": {&fake{tamper: plant("/v1/readings", drop)}, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, report := smallRun(c.cluster.serve(t)), new(Report)
			text, _ := json.Marshal(mustRun(t, config))
			_ = json.Unmarshal(text, report)
			report.Audit, report.Queries.Findings, report.AuditError = audit.Report{}, audit.Findings{}, "no answer"
			if err := AuditAgain(t.Context(), config.Client, report, nil); err != nil {
				t.Fatal(err)
			}
			if lost := report.Findings().Faults[audit.Lost] > 0; lost != c.lost || !lost && (len(report.Broken) > 0 || report.Audit.Queries.RawPoints != report.Writes.Points) {
				t.Errorf("%q, and %+v read of %d points", report.Broken, report.Audit.Queries, report.Writes.Points)
			}
			report.Writes.UnsentBatches = 1
			if AuditAgain(t.Context(), config.Client, report, nil) == nil {
				t.Error("a run with unsent batches was audited as if all were acknowledged")
			}
		})
	}
}

func TestShardsAddUpToTheWholeFleet(t *testing.T) {
	t.Parallel()
	whole := smallRun(new(fake).serve(t))
	whole.Saturate = true
	want := mustRun(t, whole).Writes.Points
	if _, err := Run(t.Context(), whole); err == nil || !strings.Contains(err.Error(), "--id-prefix") {
		t.Errorf("a second run on the same meters gave %v", err)
	}

	config := smallRun(new(fake).serve(t))
	config.Fleet.Start = time.Now().Add(time.Second)
	shards := make([]*Report, 3)
	var running sync.WaitGroup
	for i := range shards {
		config := config
		config.Shard = fleet.Shard{Index: i, Count: len(shards)}
		running.Go(func() {
			text, _ := json.Marshal(mustRun(t, config))
			_ = json.Unmarshal(text, &shards[i])
		})
	}
	running.Wait()
	if _, err := Merge(shards[:2]); err == nil {
		t.Error("two of three shards were merged")
	}
	merged, err := Merge(shards)
	if err != nil || merged.Writes.Points != want || merged.Audit.Queries.RawPoints != want || merged.Audit.Replicas.Placed != want || len(merged.Broken) > 0 {
		t.Errorf("want %d points, got %+v, %v", want, merged, err)
	}
}

func TestMergedPercentilesAreThoseOfAllTheWaits(t *testing.T) {
	var shards []*Report
	for i, slow := range []int{2, 0, 0} {
		waits := slices.Concat(slices.Repeat([]time.Duration{time.Second}, slow), slices.Repeat([]time.Duration{time.Millisecond}, 100-slow))
		shards = append(shards, &Report{
			Version: ReportVersion, Config: Config{Shard: fleet.Shard{Index: i, Count: 3}},
			Writes: Writes{Windows: []Percentiles{PercentilesOf(waits)}},
		})
		shards[i].judge()
	}
	merged, err := Merge(shards)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := merged.Writes.Windows[0], (Percentiles{Count: 300, P50: 1, P99: 1, Max: 1000}); !reflect.DeepEqual(got, want) || merged.WorstWindowP99 != 1 {
		t.Errorf("got %v and a worst p99 of %v, want %v with no samples", got, merged.WorstWindowP99, want)
	}
}

func TestShardsWithManyWaitsMergeByTheirCounts(t *testing.T) {
	var many []time.Duration
	for i := range 99_900 {
		many = append(many, time.Duration(i)*time.Microsecond)
	}
	got := PercentilesOf(many).join(PercentilesOf(slices.Repeat([]time.Duration{time.Second}, 100)))
	if got.Count != 100_000 || got.P50 < 49.999 || got.P50 > 50.05 || got.P99 < 98.999 || got.P99 > 99.05 || got.Max != 1000 {
		t.Errorf("got %v", got)
	}
}

func TestGates(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"250 points a second for each of 4 cores": func(*Report) {},
		"window's p99 wait was 250":               func(r *Report) { r.Writes.Windows = []Percentiles{{P99: 1}, {P99: 250}} },
		"cutover's p99":                           func(r *Report) { r.Cutovers = []Cutover{{Waits: Percentiles{P99: 300}}} },
		"waiting to be applied":                   func(r *Report) { r.Servers.Backlog = 1e6 },
		"31 s overdue":                            func(r *Report) { r.Servers.PeakArrears = 31 },
		"over 4 GiB a core":                       func(r *Report) { r.Servers.PeakResident = 17 << 30 },
		"no queries":                              func(r *Report) { r.Config.QueryRate = 0 },
		"no server reported":                      func(r *Report) { r.Servers.Unreported = []string{backlogMetric} },
		"not sent":                                func(r *Report) { r.Writes.UnsentBatches = 1 },
		"did not finish":                          func(r *Report) { r.AuditError = "x" },
	} {
		r := Report{Config: Config{Fleet: fleet.Defaults(), Cores: 4, QueryRate: 1, Shard: fleet.Whole}, Writes: Writes{HeatRate: 1000}}
		spoil(&r)
		r.judge()
		var out bytes.Buffer
		r.Print(&out)
		r.PrintVerdict(&out)
		if !strings.Contains(out.String(), want) || (r.Number > 0) != strings.Contains(want, "cores") {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
}
