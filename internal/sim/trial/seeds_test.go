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
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sched"
)

var (
	seedCount   = flag.Int("seeds", 200, "how many seeds to run")
	firstSeed   = flag.Uint64("first", 1, "the first seed")
	replaySeed  = flag.Uint64("replay", 0, "run only this seed, and print its faults and the nodes' logs")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
	shard       = flag.Bool("shard", false, "print each seed's outcome as JSON, for the process that started this one")
)

const (
	seedsPerShard = 4
	// shardTimeout ends a shard whose one running task never waits, as on a mutex that a waiting task holds.
	shardTimeout = 5 * time.Minute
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
		time.AfterFunc(shardTimeout, func() { panic("the shard is stuck") })
		for i := range uint64(*seedCount) {
			_ = json.NewEncoder(os.Stdout).Encode(runTrial(*firstSeed+i, nil))
		}
	default:
		os.Exit(m.Run())
	}
}

// runShard runs seeds in a process of their own. Runs cannot share one, since each takes over crypto/rand.
func runShard(first uint64, count int) (results []outcome) {
	command := exec.Command(os.Args[0], "-shard", fmt.Sprint("-first=", first), fmt.Sprint("-seeds=", count))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GOTRACEBACK=all")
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

func TestPromisesHoldUnderFaults(t *testing.T) {
	var mu sync.Mutex
	totals, failures := map[string]int{}, 0
	_ = sched.Parallel(sched.Real{}, (*seedCount+seedsPerShard-1)/seedsPerShard, runtime.GOMAXPROCS(0), func(i int) error {
		mu.Lock()
		defer mu.Unlock()
		if failures >= *maxFailures {
			return nil
		}
		mu.Unlock()
		results := runShard(*firstSeed+uint64(i*seedsPerShard), min(seedsPerShard, *seedCount-i*seedsPerShard))
		mu.Lock()
		for _, result := range results {
			if totals["seeds"]++; result.Failure != "" {
				failures++
				t.Errorf("seed %d: %s", result.Seed, result.Failure)
			}
			for name, n := range result.Counts {
				totals[name] += n
			}
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if failures > 0 {
		t.Log("to see a seed's faults and logs: go test ./internal/sim/trial -v -replay SEED")
	}
}

// Each seed runs in two processes and at two places in a process's life, so that nothing but the seed can count.
func TestASeedReplaysExactly(t *testing.T) {
	const count = 6
	shared := runShard(*firstSeed, count)
	for i, want := range shared {
		if got := runShard(want.Seed, 1)[0]; got.Fingerprint != want.Fingerprint {
			t.Errorf("seed %d took another course the second time", want.Seed)
		}
		if i > 0 && want.Fingerprint == shared[0].Fingerprint {
			t.Errorf("seeds %d and %d took the same course", want.Seed, shared[0].Seed)
		}
	}
}
