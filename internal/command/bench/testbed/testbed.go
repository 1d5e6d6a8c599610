// Package testbed starts a throwaway local cluster that is cut to suit a simulated fleet.
package testbed

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// sampleSize gives each of a few thousand partitions enough ids to cut it evenly.
	sampleSize = 200_000
	maxCPU     = 1023
	// meterBytes is about what a store takes for a meter beside its id, and two stores hold each.
	meterBytes = 80
)

// Testbed is a running cluster in a folder of its own.
type Testbed struct {
	*local.Cluster
	Dir string
}

// Start makes a new folder under config.Dir, or under the temporary folder if
// that is empty. Given a fleet, the cluster starts with a sample of its ids, and with memory reserved for it.
func Start(ctx context.Context, config local.Config, sampled *fleet.Config) (_ *Testbed, err error) {
	if config.Dir, err = os.MkdirTemp(config.Dir, "wattshed-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			os.RemoveAll(config.Dir)
		}
	}()
	if sampled != nil {
		ids, err := SampleIDs(*sampled)
		if err != nil {
			return nil, err
		}
		path := filepath.Join(config.Dir, "sample-meters.txt")
		if err := os.WriteFile(path, []byte(ids), 0o600); err != nil {
			return nil, err
		}
		config.Settings = append(slices.Clone(config.Settings), "--sample-meters="+path)
		reserve := 2 * sampled.Meters * (meterBytes + len(sampled.IDPrefix) + sampled.IDBytes) / max(cmp.Or(config.Stores, 3), 2)
		config.Environment = append(slices.Clone(config.Environment), fmt.Sprint("WATTSHED_RESERVE_MEMORY=", reserve))
	}
	running, err := local.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Testbed{running, config.Dir}, nil
}

// SampleIDs returns an even sample of a fleet's ids, one a line.
func SampleIDs(config fleet.Config) (string, error) {
	f, err := fleet.New(config)
	if err != nil {
		return "", err
	}
	return strings.Join(f.Roster(fleet.Whole, min(1, sampleSize/float64(config.Meters))).IDs(), "\n") + "\n", nil
}

// Run runs the benchmark against the cluster. A process that exits on the way counts against the run.
func (t *Testbed) Run(ctx context.Context, config bench.Config) (*bench.Report, error) {
	access := t.ClientConfig()
	config.Client.URLs, config.Client.Token, config.Client.TLS = access.URLs, access.Token, access.TLS
	if cold := t.Process(local.ColdStore); cold != nil {
		config.OtherProcesses = map[string]string{cold.HTTP: cold.Name}
	}
	report, err := bench.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	for _, p := range t.Processes() {
		if !p.Running() {
			report.Missed, report.Number = append(report.Missed, p.ExitError().Error()), 0
		}
	}
	return report, nil
}

// Outage returns work for bench.Config.Beside that kills the first store at an
// offset, and starts it again after a while or when the writes end.
func (t *Testbed) Outage(at, length time.Duration, progress io.Writer) func(context.Context) {
	return func(ctx context.Context) {
		if !bench.Sleep(ctx, at) {
			return
		}
		store := t.WithRole(cluster.Store)[0]
		store.Kill()
		fmt.Fprintf(progress, "%5.0f s  %s is killed\n", at.Seconds(), store.Name)
		bench.Sleep(ctx, length)
		restarted := time.Now()
		if err := store.Start(); err != nil {
			fmt.Fprintln(progress, err)
		} else if store.WaitReady(ctx) == nil {
			fmt.Fprintf(progress, "%s is ready %.1f s after its restart\n", store.Name, time.Since(restarted).Seconds())
		}
	}
}

// Remove stops the cluster and deletes its folder.
func (t *Testbed) Remove() error {
	t.Close()
	return os.RemoveAll(t.Dir)
}

// ParseCPUs reads a list such as 0-3,8.
func ParseCPUs(list string) (cpus []int, err error) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPU {
			return nil, fmt.Errorf("%q is not a list of CPUs such as 0-7,16", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}
