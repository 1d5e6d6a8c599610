package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	// fleetOverrun is how long the fleet writes on after the last fault, so that its audit meets a healed cluster.
	fleetOverrun    = time.Minute
	fleetAuditShare = 0.1
)

// runFleet drives the cluster with `wattshed bench`, and returns the promises that its audit found broken.
// The benchmark's other gates do not count, since faults delay writes and fail queries.
func (b *breaker) runFleet(ctx context.Context) error {
	file := filepath.Join(b.Cluster.Dir, "fleet.json")
	flags := fmt.Sprintf("bench --url %s --batch 5000 --meters %d --duration %v --max-delay %v --heat-for 0s --audit-share %v",
		strings.Join(b.cluster.RouterURLs(), ","), b.Load.Fleet, b.Duration+fleetOverrun, b.Load.Settings.LateWindow/2, fleetAuditShare)
	bench := exec.CommandContext(ctx, b.Cluster.Binary, append(strings.Fields(flags), "--report", file)...)
	bench.Stdout, bench.Stderr = b.Log, b.Log
	exit := bench.Run()
	text, err := os.ReadFile(file)
	if err != nil {
		return fmt.Errorf("the fleet left no report: %w", errors.Join(exit, err))
	}
	var report struct{ Broken []string }
	if err := json.Unmarshal(text, &report); err != nil || len(report.Broken) == 0 {
		return err
	}
	return fmt.Errorf("the fleet's audit found: %s", strings.Join(report.Broken, "; "))
}
