package autopilot

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

const testMeters = 60_000

func TestAHeatwaveIsSpreadAndMergedBack(t *testing.T) {
	t.Parallel()
	trial := heatwave{stores: 9, partitions: 3, share: 0.25}.play(t, testMeters)
	trial.wantBalanceBefore(heatEnds)
	trial.wantBalanceBefore(trial.fleet.Duration)
	if hot, after := trial.partitionsAt(heatEnds), trial.partitionsAt(trial.fleet.Duration); after >= hot {
		t.Errorf("%d partitions in the heat and %d after it", hot, after)
	}
	if count := trial.schemesIn(heatEnds-period, heatEnds); count > 0 {
		t.Errorf("%d schemes under a steady load", count)
	}
}

func TestAClusterSpreadsAndUsesANewStore(t *testing.T) {
	t.Parallel()
	trial, added := growth(t, testMeters, 4)
	trial.wantBalanceBefore(eventAt)
	trial.wantBalanceBefore(trial.fleet.Duration)
	if share := trial.shares(trial.fleet.Duration-period, period)[added]; share < 0.7 {
		t.Errorf("the new store has %.2f of the mean", share)
	}
}

func TestNewIDsAtTheTopAreFollowed(t *testing.T) {
	t.Parallel()
	trial := rollout(t, testMeters)
	trial.wantBalanceBefore(trial.fleet.Duration)
}

func TestARunawayMeterAndAnOperatorAreLeftAlone(t *testing.T) {
	t.Parallel()
	trial := runaway(t, testMeters)
	trial.wantBalanceBefore(trial.fleet.Duration)
	if count := trial.schemesIn(trial.fleet.Duration-period, time.Hour); count > 0 {
		t.Errorf("%d schemes under a steady load", count)
	}
	requested := slices.IndexFunc(trial.schemes, func(s client.Scheme) bool { return strings.HasPrefix(s.Reason, "requested") })
	for _, s := range trial.schemes {
		if s.Reason == "" || slices.Contains(s.Ends, trial.schemes[requested].Begins[0]) {
			t.Errorf("scheme %+v", s)
		}
	}
}
