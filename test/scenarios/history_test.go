package scenarios_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestOldSchemesLeaveMemoryButNotTheRecord(t *testing.T) {
	breadth.FullOnly(t, "it makes 1,300 schemes")
	const moves = 1300 // two folds' worth beyond those that are kept
	r := start(t, local.Config{Stores: 4, Controls: 3}, "--lead=500ms", "--late-window=5s", "--hot-retention=5s", "--cold-url=")
	first, err := r.api.Change(t.Context(), "first", client.Change{Move: 1})
	r.must(err)
	r.write(append(spread(first.Effective.Add(-1)), spread(first.Effective)...))
	for id := client.PartitionID(1); id < moves; id++ {
		if threshold := r.change(client.Change{Move: id + 1}); id%20 == 0 {
			r.write(append(spread(threshold.Add(-1)), spread(threshold)...))
		}
	}
	volumes := func() error {
		names, err := filepath.Glob(filepath.Join(r.Process("c1").Dir(), "groups", "0", "schemes-129.*"))
		if err == nil && len(names) == 0 {
			return os.ErrNotExist
		}
		return err
	}
	localtest.Eventually(t, volumes)

	// These two never see the folded schemes again, except as control's archive.
	r.wipe("r1", "c1")
	r.restart("r1", "c1")
	r.must(r.WaitReady(t.Context()))
	r.must(volumes())
	history, err := r.api.Schemes(t.Context(), time.Time{}, time.Time{})
	r.must(err)
	for i, scheme := range history.Schemes {
		if scheme.Version != uint64(i+1) {
			t.Fatalf("scheme %d is listed in place %d", scheme.Version, i+1)
		}
	}
	if partitions := r.partitions(); len(history.Schemes) != moves+1 || len(partitions) != moves+1 {
		t.Fatalf("%d schemes and %d partitions are listed", len(history.Schemes), len(partitions))
	}
	r.audit()
	if again, err := r.api.Change(t.Context(), "first", client.Change{Move: 1}); err != nil || again.Version != first.Version || !again.Effective.Equal(first.Effective) {
		t.Errorf("the repeat of a request whose scheme is folded got %+v, %v", again, err)
	}
	r.kill("c1", "c2", "c3")
	r.checkReadings()
	for command, rows := range map[string]int{"partitions": 2, "schemes --last 3": 5} {
		if listed := r.command(strings.Fields(command)...); strings.Count(listed, "\n") != rows {
			t.Errorf("without control, %s gives:\n%s", command, listed)
		}
	}
}
