package autopilot

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// Every scenario is calm until eventAt.
const (
	eventAt  = 35 * time.Second
	heatEnds = eventAt + 50*time.Second
)

type heatwave struct {
	stores, partitions int
	share              float64
	scattered, off     bool
}

func (h heatwave) play(t testing.TB, meters int) *trial {
	config := newFleet(meters, heatEnds+45*time.Second)
	config.HeatShare, config.HeatAt, config.HeatFor, config.Scattered = h.share, eventAt, heatEnds-eventAt, h.scattered
	trial := start(t, h.stores, h.partitions, config, fmt.Sprint("--autopilot=", !h.off))
	trial.run()
	return trial
}

// growth starts a cluster with no sample of ids, and later adds a store to it.
func growth(t testing.TB, meters, stores int) (_ *trial, added string) {
	trial := start(t, stores, 1, newFleet(meters, eventAt+40*time.Second))
	trial.at(eventAt, func(ctx context.Context) error {
		_, err := trial.bed.AddStore(ctx)
		return err
	})
	trial.run()
	return trial, fmt.Sprint("s", stores+1)
}

// rollout adds half as many meters again, in waves, each with ids above all the earlier ones.
func rollout(t testing.TB, meters int) *trial {
	const waves, apart = 5, 5 * time.Second
	trial := start(t, 6, 12, newFleet(meters, eventAt+waves*apart+50*time.Second))
	for i := range waves {
		offset := eventAt + time.Duration(i)*apart
		wave := newFleet(meters/2/waves, trial.fleet.Duration-offset)
		wave.Start, wave.IDPrefix, wave.BatchPoints = trial.fleet.Start.Add(offset), fmt.Sprintf("n%d/", i), trial.fleet.BatchPoints
		trial.send(wave)
	}
	trial.run()
	return trial
}

const runawayID = "m/r05/runaway"

// runaway has one meter send as much as half the fleet, just after an operator has moved the first partition.
func runaway(t testing.TB, meters int) *trial {
	trial := start(t, 6, 12, newFleet(meters, eventAt+70*time.Second))
	trial.at(eventAt, func(ctx context.Context) error {
		if _, err := trial.client.Change(ctx, "", client.Change{Move: 1}); err != nil {
			return err
		}
		const every = 100 * time.Millisecond
		count := meters / 2 / int(period/every)
		// No write waits for the one before it, or slow answers would make the load fall and rise.
		for due := time.Since(trial.fleet.Start); due < trial.fleet.Duration; due += every {
			trial.at(due, func(ctx context.Context) error {
				var lines []byte
				for i := range int64(count) {
					lines = fmt.Appendf(lines, "reading,meter=%s load=1 %d\n", runawayID, trial.fleet.Start.Add(due).UnixNano()-i)
				}
				_, err := trial.client.WriteLines(ctx, lines, client.Nanoseconds)
				return err
			})
		}
		return nil
	})
	trial.run()
	return trial
}
