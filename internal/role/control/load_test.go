package control

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// loadRig is one node that routes, and leads a group with two partitions.
type loadRig struct {
	loadLog
	last cluster.Report
}

func (r *loadRig) run(seconds int, stored, offered1, offered2 int64) {
	for range seconds {
		next := r.last
		next.Roles = []cluster.Role{cluster.Router}
		next.Clock, next.Lines.Stored = next.Clock+int64(time.Second), next.Lines.Stored+stored
		load := &cluster.Load{Period: time.Second, Points: map[timeline.PartitionID]int64{1: offered1, 2: offered2}}
		next.Replicas = []cluster.ReplicaReport{{Group: 1, Leads: true, Tally: uint64(next.Lines.Stored), Load: load}}
		r.note(next.Clock, &next, &r.last)
		r.last = next
	}
}

func TestLoadIsWhatWasStored(t *testing.T) {
	var r loadRig
	for stored, want := range map[int64][]float64{400: {100, 300}, 200: {50, 150}, 0: {0, 0}} {
		r.run(10, stored, 100, 300)
		_, latest := r.slots(r.last.Clock, r.last.Clock, time.Minute)
		if step := latest.step(); step.Stored != float64(stored) || !slices.Equal(step.Rates, want) {
			t.Errorf("with %d stored: %+v", stored, step)
		}
	}
}

func TestTheLatestLoadIsSteadyThoughMetersReportInStep(t *testing.T) {
	var r loadRig
	for second := range 100 {
		burst := int64(1500 * (1 - min(1, second%15)))
		r.run(1, burst, burst, 0)
		if _, latest := r.slots(r.last.Clock, 0, time.Minute); second > 40 && (latest.step().Stored < 90 || latest.step().Stored > 150) {
			t.Fatalf("after %d s at a mean of 100: %+v", second, latest.step())
		}
	}
}

func TestLoadHistoryIsBoundedAndHasAHoleForASilence(t *testing.T) {
	var r loadRig
	r.run(30*3600, 4, 1, 3)
	silent := r.last.Clock
	r.last.Clock += int64(30 * time.Second)
	if _, latest := r.slots(r.last.Clock, r.last.Clock, time.Minute); latest != nil {
		t.Errorf("an old load is given as the latest: %+v", latest)
	}
	r.run(10, 4, 1, 3)
	for i, span := range loadSpans {
		slots, _ := r.slots(r.last.Clock, r.last.Clock, span)
		if len(r.rings[i]) > loadSteps+1 || time.Duration(r.last.Clock-slots[0].from) < span*9/10 {
			t.Errorf("%v: %d slots reach back to %d", span, len(r.rings[i]), slots[0].from)
		}
		for _, s := range slots {
			if s.to > silent && s.from < silent+int64(30*time.Second) || s.step().Stored != 4 {
				t.Errorf("%v: %+v", span, s.step())
			}
		}
	}
}
