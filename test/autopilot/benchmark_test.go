package autopilot

import (
	"fmt"
	"testing"
	"time"
)

const (
	benchmarkMeters = 1_000_000
	// glance is the span over which a time is measured. A longer one would hide the start of an imbalance.
	glance = 5 * time.Second
)

// secondsUntil returns how long after from a condition on a glance at the load came to hold for good, up to end.
func secondsUntil(from, end time.Duration, holds func(at time.Duration) bool) float64 {
	at := end - glance
	for at >= from && holds(at) {
		at -= time.Second / 2
	}
	return (at + time.Second/2 - from).Seconds()
}

// report gives the figures of a span that begins with a change of load.
func (t *trial) report(b *testing.B, name string, from, end time.Duration) {
	worst := 0.0
	for at := from; at+glance <= end; at += time.Second {
		worst = max(worst, t.busiest(at, glance))
	}
	b.ReportMetric(worst, name+"-worst/mean")
	b.ReportMetric(t.busiest(end-period, period), name+"-final/mean")
	b.ReportMetric(secondsUntil(from, end, func(at time.Duration) bool { return t.busiest(at, glance) <= even }), name+"-s")
	b.ReportMetric(float64(t.schemesIn(from, end)), name+"-schemes")
}

func BenchmarkHeatwave(b *testing.B) {
	for name, h := range map[string]heatwave{
		"OnePartition":    {stores: 12, partitions: 12, share: 0.08},
		"TwoPartitions":   {stores: 12, partitions: 8, share: 0.25},
		"AutopilotOff":    {stores: 12, partitions: 8, share: 0.25, off: true},
		"DealtPartitions": {stores: 12, partitions: 48, share: 0.25},
		"ScatteredIDs":    {stores: 12, partitions: 12, share: 0.25, scattered: true},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				trial := h.play(b, benchmarkMeters)
				trial.report(b, "heat", eventAt, heatEnds)
				trial.report(b, "calm", heatEnds, trial.fleet.Duration)
				b.ReportMetric(float64(trial.partitionsAt(heatEnds)), "heat-partitions")
				b.ReportMetric(float64(trial.partitionsAt(trial.fleet.Duration)), "calm-partitions")
			}
		})
	}
}

func BenchmarkGrowth(b *testing.B) {
	for _, stores := range []int{3, 9} {
		b.Run(fmt.Sprint(stores, "Stores"), func(b *testing.B) {
			for b.Loop() {
				trial, added := growth(b, benchmarkMeters, stores)
				trial.report(b, "spread", time.Second, eventAt)
				trial.report(b, "added", eventAt, trial.fleet.Duration)
				working := func(at time.Duration) bool { return trial.shares(at, glance)[added] >= 0.7 }
				b.ReportMetric(secondsUntil(eventAt, trial.fleet.Duration, working), "working-s")
			}
		})
	}
}

func BenchmarkRollout(b *testing.B) {
	for b.Loop() {
		trial := rollout(b, benchmarkMeters)
		trial.report(b, "rollout", eventAt, trial.fleet.Duration)
	}
}

func BenchmarkRunaway(b *testing.B) {
	for b.Loop() {
		trial := runaway(b, benchmarkMeters)
		trial.report(b, "runaway", eventAt, trial.fleet.Duration)
	}
}
