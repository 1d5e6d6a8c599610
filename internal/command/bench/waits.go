package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// Window is the stretch of time over which each p99 is judged.
const Window = 10 * time.Second

// maxSamples bounds the waits that a shard's report keeps of one set. A merged rank is then right to one part in so many.
const maxSamples = 2000

// Percentiles describes a set of waits, in milliseconds.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
	// Samples are the waits themselves, or the longest of each of maxSamples equal parts. Only a shard's report keeps them, for Merge.
	Samples []time.Duration `json:"samples_ns,omitempty"`

	// joined are the samples of several shards.
	joined []sample
}

// sample stands for so many waits.
type sample struct {
	wait  time.Duration
	count int
}

// rank counts from 1.
func rank(quantile float64, count int) int { return int(math.Ceil(quantile * float64(count))) }

// PercentilesOf describes the waits exactly, by nearest rank.
func PercentilesOf(waits []time.Duration) Percentiles {
	if len(waits) == 0 {
		return Percentiles{}
	}
	sorted := slices.Sorted(slices.Values(waits))
	at := func(q float64) float64 { return milliseconds(sorted[rank(q, len(sorted))-1]) }
	p := Percentiles{Count: len(waits), P50: at(0.5), P99: at(0.99), Max: at(1), Samples: make([]time.Duration, min(len(waits), maxSamples))}
	for i := range p.Samples {
		p.Samples[i] = sorted[p.partEnd(i+1)-1]
	}
	return p
}

// partEnd returns how many waits the first n Samples stand for.
func (p Percentiles) partEnd(n int) int { return n * p.Count / len(p.Samples) }

func (p Percentiles) samples() []sample {
	all := slices.Clone(p.joined)
	for i, wait := range p.Samples {
		all = append(all, sample{wait, p.partEnd(i+1) - p.partEnd(i)})
	}
	return all
}

func (p Percentiles) join(q Percentiles) Percentiles {
	all, count := append(p.samples(), q.samples()...), p.Count+q.Count
	slices.SortFunc(all, func(a, b sample) int { return cmp.Compare(a.wait, b.wait) })
	at := func(q float64) float64 {
		left := rank(q, count)
		for _, s := range all {
			left -= s.count
			if left <= 0 {
				return milliseconds(s.wait)
			}
		}
		return 0
	}
	return Percentiles{Count: count, P50: at(0.5), P99: at(0.99), Max: at(1), joined: all}
}

func (p *Percentiles) dropSamples() { p.Samples, p.joined = nil, nil }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Writes describes the load and how it was taken.
type Writes struct {
	Seconds float64 `json:"seconds"`
	// Points counts distinct acknowledged points, and Replayed those acknowledged again.
	Points   int64 `json:"points"`
	Replayed int64 `json:"replayed"`
	// Bytes is the size of the line protocol before any compression.
	Bytes int64 `json:"bytes"`
	// HeatRate is the points a second acknowledged of those due in the heatwave.
	HeatRate float64 `json:"heat_rate"`
	// Retried counts resendings of a point, and Refused the points that were never acknowledged.
	Retried       map[client.Reason]int64 `json:"retried"`
	Refused       map[client.Reason]int64 `json:"refused"`
	FirstRefusal  string                  `json:"first_refusal,omitempty"`
	UnsentBatches int                     `json:"unsent_batches"`

	// Waits run from when a batch was due to its last acknowledgment. Windows start after the warm-up.
	Waits   Percentiles   `json:"waits"`
	Windows []Percentiles `json:"windows"`
	// BacklogWaits are those of the backlog's requests, from when each was sent. Waits and Windows leave them out.
	BacklogWaits Percentiles `json:"backlog_waits"`
	// Backlog is its first delivery, and Resent the second.
	Backlog Delivery `json:"backlog,omitzero"`
	Resent  Delivery `json:"resent,omitzero"`

	GeneratorCores float64 `json:"generator_cores"`
	// GeneratorBusy is the share of its CPUs that the busiest generator used.
	GeneratorBusy float64 `json:"generator_busy"`
}

// Cutover describes the waits of the batches that held meters of a scheme's
// ended partitions, and were due within half a Window of its threshold.
type Cutover struct {
	Version uint64      `json:"version"`
	At      float64     `json:"at_seconds"`
	Ends    int         `json:"ends"`
	Begins  int         `json:"begins"`
	Waits   Percentiles `json:"waits"`
}

// dueFrom is the index of the first batch that is due at or after an offset.
func (l *load) dueFrom(offset time.Duration) int {
	return sort.Search(len(l.schedule), func(i int) bool { return l.schedule[i].Due >= offset })
}

func anyBatch(fleet.Batch) bool { return true }

// waits describes the chosen batches of those due in [from, to).
func (l *load) waits(from, to time.Duration, chosen func(fleet.Batch) bool) Percentiles {
	var waits []time.Duration
	for i, end := l.dueFrom(max(from, l.run.Warmup)), l.dueFrom(to); i < end; i++ {
		if !chosen(l.schedule[i]) {
			continue
		}
		if l.outcomes[i].sent {
			waits = append(waits, l.outcomes[i].wait)
		} else {
			waits = append(waits, giveUpAfter)
		}
	}
	return PercentilesOf(waits)
}

func (l *load) summarize() Writes {
	w, config := l.writes, l.run.Fleet
	w.Points, w.Seconds = l.accepted.Load(), l.end.Sub(l.begin).Seconds()
	w.Waits, w.UnsentBatches = l.waits(0, config.Duration, anyBatch), int(l.unsent.Load())
	l.backlog.summarize(&w)
	for _, o := range l.outcomes {
		if !o.sent {
			w.UnsentBatches++
		}
	}
	if l.run.Saturate {
		return w
	}
	w.Seconds = max(w.Seconds, config.Duration.Seconds())
	for from := l.run.Warmup; from < config.Duration; from += Window {
		w.Windows = append(w.Windows, l.waits(from, from+Window, anyBatch))
	}
	for _, o := range l.outcomes[l.dueFrom(config.HeatAt):l.dueFrom(config.HeatAt+config.HeatFor)] {
		w.HeatRate += float64(o.points) / config.HeatFor.Seconds()
	}
	return w
}

func (l *load) cutovers(ctx context.Context) ([]Cutover, error) {
	start := l.run.Fleet.Start
	timeline, err := l.run.client.Schemes(ctx, start, start.Add(l.run.Fleet.Duration))
	if err != nil {
		return nil, err
	}
	partitions, err := l.run.client.Partitions(ctx, start, time.Time{})
	if err != nil {
		return nil, err
	}
	var cutovers []Cutover
	for _, scheme := range timeline.Schemes {
		if scheme.Effective.Before(start) {
			continue
		}
		ended := slices.DeleteFunc(slices.Clone(partitions), func(p client.Partition) bool { return !slices.Contains(scheme.Ends, p.ID) })
		at := scheme.Effective.Sub(start)
		waits := l.waits(at-Window/2, at+Window/2, func(batch fleet.Batch) bool {
			return slices.ContainsFunc(ended, func(p client.Partition) bool { return l.run.fleet.MayHold(batch.ID, p.Start, p.End) })
		})
		cutovers = append(cutovers, Cutover{scheme.Version, at.Seconds(), len(scheme.Ends), len(scheme.Begins), waits})
	}
	return cutovers, nil
}
