package bench

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
)

const (
	sampleEvery     = 5 * time.Second
	scrapeTimeout   = 2 * time.Second
	parallelScrapes = 64
)

const (
	cpuMetric       = "process_cpu_seconds_total"
	residentMetric  = "process_resident_memory_bytes"
	hotBytesMetric  = "wattshed_hot_bytes"
	hotPointsMetric = "wattshed_hot_points"
	backlogMetric   = "wattshed_backlog_entries"
	arrearsMetric   = "wattshed_work_arrears_seconds"
)

// Servers is what the servers' metrics showed, summed over all their processes.
type Servers struct {
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakCores and PeakResident are the highest of the samples.
	PeakCores    float64 `json:"peak_cores"`
	PeakResident float64 `json:"peak_resident_bytes"`
	// HotBytes and HotPoints count every replica, at the end.
	HotBytes  float64 `json:"hot_bytes"`
	HotPoints float64 `json:"hot_points"`
	// Backlog is the committed log entries that were waiting to be applied when the writes ended.
	Backlog float64 `json:"backlog_entries"`
	// Arrears is how far the background work of the latest store was overdue at the end, in seconds, and PeakArrears at any sample.
	Arrears       float64 `json:"arrears_seconds"`
	PeakArrears   float64 `json:"peak_arrears_seconds"`
	FailedScrapes int     `json:"failed_scrapes"`
	// Unreported lists the metrics that no process had, whose gates therefore could not fail.
	Unreported []string `json:"unreported,omitempty"`
	// CPUSecondsBy splits CPUSeconds by process.
	CPUSecondsBy map[string]float64 `json:"cpu_seconds_by_process"`
}

// servers samples every process's /metrics. Only the first shard does.
type servers struct {
	run *run
	// sampling is held for a whole sample, and guards names, cpu and sampled.
	sampling sync.Mutex
	names    map[string]string
	cpu      map[string]float64
	sampled  time.Time

	mu              sync.Mutex
	usage           Servers
	cores, resident float64
}

func newServers(r *run) *servers {
	s := &servers{run: r, names: map[string]string{}, cpu: map[string]float64{}}
	s.usage.CPUSecondsBy = map[string]float64{}
	if r.Shard.Index == 0 {
		s.usage.Unreported = []string{cpuMetric, residentMetric, hotBytesMetric, hotPointsMetric, backlogMetric}
	}
	maps.Copy(s.names, r.OtherProcesses)
	return s
}

func (s *servers) watch(ctx context.Context) {
	for Sleep(ctx, sampleEvery) {
		s.sample(context.WithoutCancel(ctx))
	}
}

// waitingWork returns the work that waits now.
func (s *servers) waitingWork(ctx context.Context) (backlog, arrears float64) {
	s.sample(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage.Backlog, s.usage.Arrears
}

// cpuSeconds returns what the servers have used up to now.
func (s *servers) cpuSeconds(ctx context.Context) float64 {
	s.sample(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage.CPUSeconds
}

func (s *servers) sample(ctx context.Context) {
	if s.run.Shard.Index > 0 {
		return
	}
	s.sampling.Lock()
	defer s.sampling.Unlock()
	s.discover(ctx)
	addresses := slices.Collect(maps.Keys(s.names))
	scraped := make([]map[string]float64, len(addresses))
	var scrapes errgroup.Group
	scrapes.SetLimit(parallelScrapes)
	for i, address := range addresses {
		scrapes.Go(func() error {
			scraped[i] = s.scrape(ctx, address)
			return nil
		})
	}
	_ = scrapes.Wait()
	s.add(addresses, scraped)
}

// discover adds the nodes that have joined. Those already known serve while control is away.
func (s *servers) discover(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	status, _ := s.run.client.Status(ctx)
	for _, node := range status.Nodes {
		s.names[node.HTTP] = node.Name
	}
}

// scrape sums each metric over its labels, but takes the highest of the arrears. It returns nil if the process does not answer.
func (s *servers) scrape(ctx context.Context, address string) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, err := s.run.client.Node(address).Get(ctx, "/metrics")
	if err != nil {
		return nil
	}
	defer body.Close()
	metrics := map[string]float64{}
	for lines := bufio.NewScanner(body); lines.Scan(); {
		line := lines.Text()
		if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err == nil {
			name := line[:max(0, strings.IndexAny(line, "{ "))]
			if name == arrearsMetric {
				metrics[name] = max(metrics[name], value)
			} else {
				metrics[name] += value
			}
		}
	}
	return metrics
}

func (s *servers) add(addresses []string, scraped []map[string]float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u, before := &s.usage, s.usage.CPUSeconds
	u.Processes, u.HotBytes, u.HotPoints, u.Backlog, u.Arrears, s.resident = len(addresses), 0, 0, 0, 0, 0
	for i, metrics := range scraped {
		if metrics == nil {
			u.FailedScrapes++
			continue
		}
		u.Unreported = slices.DeleteFunc(u.Unreported, func(name string) bool {
			_, reported := metrics[name]
			return reported
		})
		total := metrics[cpuMetric]
		used := total - s.cpu[addresses[i]]
		if used < 0 {
			// The process has restarted.
			used = total
		}
		if s.cpu[addresses[i]] = total; !s.sampled.IsZero() {
			u.CPUSeconds += used
			u.CPUSecondsBy[s.names[addresses[i]]] += used
		}
		s.resident += metrics[residentMetric]
		u.HotBytes += metrics[hotBytesMetric]
		u.HotPoints += metrics[hotPointsMetric]
		u.Backlog += metrics[backlogMetric]
		u.Arrears, u.PeakArrears = max(u.Arrears, metrics[arrearsMetric]), max(u.PeakArrears, metrics[arrearsMetric])
	}
	// CPU time comes in coarse ticks, so a short gap says little about the rate.
	if gap := time.Since(s.sampled); gap > sampleEvery/2 {
		s.cores = (u.CPUSeconds - before) / gap.Seconds()
	}
	s.sampled, u.PeakCores, u.PeakResident = time.Now(), max(u.PeakCores, s.cores), max(u.PeakResident, s.resident)
}

func (s *servers) describe() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.resident == 0 {
		return ""
	}
	text := fmt.Sprintf("  servers %5.2f cores, %s", s.cores, humanize.IBytes(uint64(s.resident)))
	if s.usage.Arrears >= 1 {
		text += fmt.Sprintf(", %.0f s in arrears", s.usage.Arrears)
	}
	return text
}

// cpuTime is what this process has used.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
