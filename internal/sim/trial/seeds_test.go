package trial

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

var (
	seedCount   = flag.Int("seeds", defaultSeeds, "how many seeds to run")
	firstSeed   = flag.Uint64("first", 1, "the first seed")
	replaySeed  = flag.Uint64("replay", 0, "run only this seed, and print its faults and the nodes' logs")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
	shard       = flag.Bool("shard", false, "print each seed's outcome as JSON, for the process that started this one")
)

const (
	defaultSeeds = 200
	// Each core gets about shardsPerCore processes in turn. Few waste less on warming up, and many share better.
	shardsPerCore = 8
	maxShardSeeds = 16
	// stuckAfter ends a run whose one running task never yields, as on a mutex that a waiting task holds. A run
	// takes about a second.
	stuckAfter = 2 * time.Minute
)

func TestMain(m *testing.M) {
	flag.Parse()
	switch {
	case *replaySeed != 0:
		if result := runTrial(*replaySeed, os.Stdout); result.Failure != "" {
			fmt.Println(result.Failure)
			os.Exit(1)
		}
	case *shard:
		for i := range uint64(*seedCount) {
			watchdog := time.AfterFunc(stuckAfter, func() { panic("the run is stuck") })
			_ = json.NewEncoder(os.Stdout).Encode(runTrial(*firstSeed+i, nil))
			watchdog.Stop()
		}
	default:
		os.Exit(m.Run())
	}
}

// runShard runs seeds in a process of their own. Runs cannot share one, since each takes over crypto/rand.
func runShard(program string, first uint64, count int) (results []outcome) {
	command := exec.Command(program, "-shard", fmt.Sprint("-first=", first), fmt.Sprint("-seeds=", count))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300", "GOTRACEBACK=all")
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, err := command.Output()
	for line := range bytes.Lines(output) {
		var result outcome
		err = cmp.Or(err, json.Unmarshal(line, &result))
		results = append(results, result)
	}
	if err != nil {
		results = append(results, outcome{Seed: first + uint64(len(results)), Failure: fmt.Sprintf("%v\n%.8000s", err, &complaints)})
	}
	return results
}

// runSeeds shares seeds out over the cores, until all have run or enough have failed. It returns the failures in
// order of seed, and the sums of the runs' counts.
func runSeeds(program string, first uint64, count, enough int) (failed []outcome, totals map[string]int) {
	var mu sync.Mutex
	var stop atomic.Bool
	totals = map[string]int{}
	cores := runtime.GOMAXPROCS(0)
	perShard := min(1+count/(cores*shardsPerCore), maxShardSeeds, 4*enough)
	_ = sched.Parallel(sched.Real{}, (count+perShard-1)/perShard, cores, func(i int) error {
		if stop.Load() {
			return nil
		}
		results := runShard(program, first+uint64(i*perShard), min(perShard, count-i*perShard))
		mu.Lock()
		defer mu.Unlock()
		for _, result := range results {
			if totals["seeds"]++; result.Failure != "" {
				failed = append(failed, result)
			}
			for name, n := range result.Counts {
				totals[name] += n
			}
		}
		stop.Store(len(failed) >= enough)
		return nil
	})
	slices.SortFunc(failed, func(a, b outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	return failed, totals
}

func TestPromisesHoldUnderFaults(t *testing.T) { requirePromises(t, *firstSeed, *seedCount) }

// requirePromises runs seeds, reports those that fail, and returns the sums of the runs' counts.
func requirePromises(t *testing.T, first uint64, count int) map[string]int {
	failed, totals := runSeeds(os.Args[0], first, count, *maxFailures)
	for _, result := range failed {
		t.Errorf("seed %d: %s", result.Seed, result.Failure)
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if len(failed) > 0 {
		t.Log("to see a seed's faults and logs: go test ./internal/sim/trial -v -replay SEED")
	}
	return totals
}

// Each seed runs in two processes and at two places in a process's life, so that nothing but the seed can count.
func TestASeedReplaysExactly(t *testing.T) {
	const count = 6
	shared := runShard(os.Args[0], *firstSeed, count)
	for i, want := range shared {
		if got := runShard(os.Args[0], want.Seed, 1)[0]; got.Fingerprint != want.Fingerprint {
			t.Errorf("seed %d took another course the second time", want.Seed)
		}
		if i > 0 && want.Fingerprint == shared[0].Fingerprint {
			t.Errorf("seeds %d and %d took the same course", want.Seed, shared[0].Seed)
		}
	}
}
