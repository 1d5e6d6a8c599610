package fleet

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func build(t testing.TB, change func(*Config)) *Fleet {
	config := Defaults()
	config.Start, config.Meters, config.BatchPoints = time.Unix(1_800_000_000, 0), 6000, 50
	change(&config)
	f, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

var shapes = map[string]func(*Config){
	"heatwave":  func(c *Config) { c.HeatAt, c.HeatFor, c.SurgeAt = 20*time.Second, 30*time.Second, 80*time.Second },
	"scattered": func(c *Config) { c.Scattered, c.IDBytes, c.Jitter, c.Shuffle = true, 96, 400*time.Millisecond, true },
	"aligned":   func(c *Config) { c.AlignedShare, c.BatchPoints = 0.5, 0 },
	"short ids": func(c *Config) { c.IDBytes, c.IDPrefix, c.BatchPoints, c.LongDecimals = 10, "x/", 1, true },
	"collectors": func(c *Config) {
		c.Meters, c.BatchPoints, c.HeatAt, c.HeatFor = 20_000, 0, 20*time.Second, 30*time.Second
	},
	"resent": func(c *Config) {
		c.Backlog, c.BacklogAt, c.BacklogDrain, c.BacklogResent = 30*time.Second, 40*time.Second, 10*time.Second, true
	},
	"by meter": func(c *Config) {
		c.Backlog, c.BacklogAt, c.BacklogByMeter, c.HeatFor = time.Hour, 30*time.Second, true, time.Minute
	},
	"long and resent": func(c *Config) {
		c.Meters, c.BatchPoints, c.Backlog, c.BacklogAt, c.BacklogResent = 20_000, 0, 5*time.Minute, 30*time.Second, true
	},
	"backlog": func(c *Config) {
		c.Backlog, c.BacklogAt, c.BacklogDrain, c.LateShare = 10*time.Minute, 30*time.Second, time.Minute, 0.3
	},
}

// The audit works points out by meter, while the load sends them by batch. The two must agree.
func TestMetersAndBatchesHoldTheSamePoints(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			f := build(t, shape)
			sent := linesSent(t, f)
			from, to := f.Span()
			roster := f.Roster(Whole, 1)
			for i, id := range roster.IDs() {
				for report, batch := range roster.Meter(i).Reports(from.UnixNano(), to.UnixNano()) {
					line := fmt.Sprint(id, report.Values(), report.Stamp())
					if carrier, ok := sent[line]; !ok || !slices.Contains(carrier, batch) || int(batch) >= f.BatchIDs() || !f.MayHold(batch, id, id+"\x00") {
						t.Fatalf("batch %d does not carry %s", batch, line)
					}
					delete(sent, line)
				}
			}
			if len(sent) > 0 {
				t.Errorf("%d points belong to no meter", len(sent))
			}
		})
	}
}

// linesSent returns each line with the batches of the request that first carries it.
func linesSent(t *testing.T, f *Fleet) map[string][]BatchID {
	sent := map[string][]BatchID{}
	note := func(body []byte, replay bool, batches ...BatchID) {
		for line := range strings.Lines(string(body)) {
			var id string
			var v [3]float64
			var stamp int64
			if _, err := fmt.Sscanf(line, "reading,meter=%s voltage=%f,load=%f,temperature=%f %d", &id, &v[0], &v[1], &v[2], &stamp); err != nil {
				t.Fatal(line, err)
			}
			key := fmt.Sprint(id, v, stamp)
			if _, again := sent[key]; again != replay {
				t.Fatalf("%q sent again: %v, in %v", line, again, batches)
			} else if !again {
				sent[key] = batches
			}
		}
	}
	for _, shard := range []Shard{{0, 2}, {1, 2}} {
		for _, batch := range f.Schedule(shard) {
			note(f.AppendLines(nil, batch.ID), batch.Replay, batch.ID)
		}
		for _, again := range []bool{false, true} {
			for _, requests := range f.Backlogs(shard, again) {
				for request := range requests {
					note(f.AppendRequest(nil, request), again, request.Batches...)
				}
			}
		}
	}
	return sent
}

func TestRosterHasDistinctIdsInOrder(t *testing.T) {
	for name, shape := range shapes {
		f := build(t, shape)
		ids := f.Roster(Whole, 1).IDs()
		if !slices.IsSorted(ids) || len(slices.Compact(ids)) != f.config.Meters || len(ids[7]) != len(f.config.IDPrefix)+f.config.IDBytes {
			t.Errorf("%s: bad ids, such as %q", name, ids[:3])
		}
	}
}

func TestHeatwaveAddsHalfToTheLoad(t *testing.T) {
	f := build(t, func(c *Config) { c.HeatAt, c.HeatFor = 45*time.Second, 45*time.Second })
	var points [2]float64
	for _, batch := range f.Schedule(Whole) {
		for range f.Reports(batch.ID) {
			points[batch.Due/f.config.HeatAt]++
		}
	}
	if ratio := points[1] / points[0]; math.Abs(ratio-1.5) > 0.05 {
		t.Errorf("the load grows %.2f times", ratio)
	}
}

func TestCollectorsFlushAboutAHundredPointsEverySecond(t *testing.T) {
	f := build(t, func(c *Config) { c.Meters, c.BatchPoints, c.Duration, c.ReplayShare = 600_000, 0, 15*time.Second, 0 })
	schedule, last := f.Schedule(Whole), map[*collector]time.Duration{}
	if !slices.IsSortedFunc(schedule, func(a, b Batch) int { return int(a.Due - b.Due) }) {
		t.Error("the schedule is out of order")
	}
	for _, batch := range schedule {
		s, _ := f.locate(batch.ID)
		if gap := batch.Due - last[s.collector]; gap > 1400*time.Millisecond && s.size == s.batch*slotsPerInterval {
			t.Fatalf("a collector sent nothing for %v", gap)
		}
		last[s.collector] = batch.Due
	}
	if mean := f.config.Meters / len(schedule); mean < 90 || mean > 110 || len(last) != f.Collectors() {
		t.Errorf("%d of %d collectors sent %d points a request", len(last), f.Collectors(), mean)
	}
}

// The bounds are those of real recordings. A generator below them would flatter compression.
func TestStepsMatchRealMeters(t *testing.T) {
	f := build(t, func(c *Config) { c.Meters, c.Duration, c.LateShare = 300, 2*time.Hour, 0 })
	steps := [3]map[int64]float64{{}, {}, {}}
	var total float64
	roster := f.Roster(Whole, 1)
	for i := range roster.Len() {
		var previous [3]uint64
		for report := range roster.Meter(i).Reports(0, math.MaxInt64) {
			scaled := report.Scaled()
			if previous[0] != 0 {
				total++
				for field := range steps {
					steps[field][int64(scaled[field]-previous[field])]++
				}
			}
			previous = scaled
		}
	}
	for field, want := range [3]struct{ bits, repeats [2]float64 }{
		{[2]float64{4.2, 4.8}, [2]float64{0.07, 0.12}},
		{[2]float64{5, 7}, [2]float64{0.1, 0.3}},
		{[2]float64{0.8, 1}, [2]float64{0.78, 0.84}},
	} {
		var bits float64
		for _, n := range steps[field] {
			bits -= n / total * math.Log2(n/total)
		}
		repeats := steps[field][0] / total
		t.Logf("%s: %.2f bits, %.0f%% repeats", Fields[field], bits, 100*repeats)
		if bits < want.bits[0] || bits > want.bits[1] || repeats < want.repeats[0] || repeats > want.repeats[1] {
			t.Errorf("%s is outside %v", Fields[field], want)
		}
	}
}

func BenchmarkLine(b *testing.B) {
	f := build(b, func(c *Config) { c.Meters, c.BatchPoints = 40_000_000, 5000 })
	schedule := f.Schedule(Whole)
	var body []byte
	b.ResetTimer()
	for i := 0; i*5000 < b.N; i++ {
		body = f.AppendLines(body[:0], schedule[i%len(schedule)].ID)
	}
}

func TestShardsDivideASampleOfNeighbours(t *testing.T) {
	f := build(t, func(c *Config) { c.Meters = 2_000_000 })
	const share, shards = 0.05, 3
	whole, inShards, runs := f.Neighbours(Whole, share), 0, 0
	for i := range shards {
		inShards += f.Neighbours(Shard{Index: i, Count: shards}, share).Len()
	}
	chosen := map[int]bool{}
	for i := range whole.Len() {
		chosen[whole.Meter(i).number] = true
	}
	for number := range chosen {
		if !chosen[number-1] {
			runs++
		}
	}
	if n := whole.Len(); n != inShards || n < 90_000 || n > 110_000 || runs < 3000 || runs > 6000 {
		t.Errorf("%d meters in %d runs, and %d in the shards", n, runs, inShards)
	}
}
