package main

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// screen takes the output of several tasks at once, as a terminal does.
type screen struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

func TestAShortDemoNarratesASplitAndAuditsEveryPoint(t *testing.T) {
	t.Parallel()
	run := demoRun()
	f := &run.Fleet
	f.Meters, f.BatchPoints, f.Duration, f.HeatAt, f.HeatFor = 3000, 100, 9*time.Second, 3*time.Second, 3*time.Second
	run.ReshapeEvery = 3 * time.Second
	config := local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: demoStores, Routers: 2, Settings: demoSettings}
	bed, err := testbed.Start(t.Context(), config, f)
	localtest.Must(t, err)
	defer bed.Close()

	var out screen
	if err := runDemo(t.Context(), &out, bed, run); err != nil {
		t.Fatalf("%v\n%s", err, &out.text)
	}
	localtest.Must(t, localtest.Contains(out.text.String(), "Watch the console at http://", "scheme 2 splits", "points of backlog arrived"))
}
