package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

// roleLabel marks each sample with the role of its process.
const roleLabel = "role"

// usage is what the servers used in some time.
type usage struct {
	profile *profile.Profile
	// The kernel counts these, in nanoseconds and bytes.
	processor, written, read float64
	// filed has the bytes of the new files of each kind.
	filed map[string]float64
	sent  traffic
}

// sample profiles every process for a time.
func sample(ctx context.Context, bed *testbed.Testbed, length time.Duration) (usage, error) {
	processes := bed.Processes()
	before, err := counted(processes)
	if err != nil {
		return usage{}, err
	}
	sentBefore, err := sentByStores(ctx, processes)
	if err != nil {
		return usage{}, err
	}
	profiles := make([]*profile.Profile, len(processes))
	var fetching errgroup.Group
	var filed map[string]float64
	fetching.Go(func() error {
		sampling, cancel := context.WithTimeout(ctx, length)
		defer cancel()
		filed = newFileBytes(sampling, bed)
		return nil
	})
	for i, p := range processes {
		fetching.Go(func() (err error) {
			profiles[i], err = fetchProfile(ctx, p, length)
			return err
		})
	}
	if err := fetching.Wait(); err != nil {
		return usage{}, err
	}
	after, err := counted(processes)
	if err != nil {
		return usage{}, err
	}
	sent, err := sentByStores(ctx, processes)
	if err != nil {
		return usage{}, err
	}
	merged, err := profile.Merge(profiles)
	return usage{merged, after.processor - before.processor, after.written - before.written, after.read - before.read, filed, sent.since(sentBefore)}, err
}

func fetchProfile(ctx context.Context, p *local.Process, length time.Duration) (*profile.Profile, error) {
	node, err := client.New(client.Config{URLs: []string{p.URL()}})
	if err != nil {
		return nil, err
	}
	defer node.Close()
	body, err := node.Get(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()))
	if err != nil {
		return nil, fmt.Errorf("profiling %s: %w", p.Name, err)
	}
	defer body.Close()
	parsed, err := profile.Parse(body)
	if err == nil {
		parsed.SetLabel(roleLabel, []string{string(p.Roles[len(p.Roles)-1])})
	}
	return parsed, err
}

// counted returns what the processes have used since they began.
func counted(processes []*local.Process) (u usage, _ error) {
	for _, p := range processes {
		proc, err := procfs.NewProc(p.PID())
		if err != nil {
			return usage{}, err
		}
		stat, statErr := proc.Stat()
		traffic, trafficErr := proc.IO()
		if err := errors.Join(statErr, trafficErr); err != nil {
			return usage{}, err
		}
		u.processor += stat.CPUTime() * float64(time.Second)
		u.written += float64(traffic.WriteBytes)
		u.read += float64(traffic.ReadBytes)
	}
	return u, nil
}

// byStage shares the processor time out by the samples, which miss a little of it. A fast run makes and removes files so many
// times as often as a real one, so that work is divided by its speed.
func (u usage) byStage(speed float64) map[string]float64 {
	samples, all := map[string]float64{}, 0.0
	for _, s := range u.profile.Sample {
		count := float64(s.Value[0])
		if all += count; calls(s, perFile) {
			count /= speed
		}
		samples[stageOf(s)] += count
	}
	for stage := range samples {
		samples[stage] *= u.processor / all
	}
	return samples
}

// save writes the profile, with each sample's stage as a label for `go tool pprof -tagfocus`.
func (u usage) save(path string) error {
	for _, s := range u.profile.Sample {
		s.Label["stage"] = []string{stageOf(s)}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(u.profile.Write(file), file.Close())
}
