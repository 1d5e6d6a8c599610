package bench

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

func TestABacklogsWaitsAreReportedApartFromLiveOnes(t *testing.T) {
	config := smallRun("")
	config.Fleet.HeatFor = 0
	l := &load{
		run:      &run{Config: config},
		schedule: []fleet.Batch{{}},
		outcomes: []outcome{{wait: time.Millisecond, sent: true}},
	}
	l.backlog = &backlog{load: l, waits: []time.Duration{time.Second, time.Second}}
	l.unsent.Add(1)
	w := l.summarize()
	if w.Waits.Count != 1 || w.Windows[0].Max != 1 || w.BacklogWaits.Count != 2 || w.BacklogWaits.P50 != 1000 || w.UnsentBatches != 1 {
		t.Errorf("got %+v", w)
	}
}
