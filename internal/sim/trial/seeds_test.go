package trial

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sim/plant"
	"github.com/veltra-grid/wattshed/test/breadth"
)

var (
	seedCount   = flag.Int("seeds", breadth.Of(plainSeeds, fullSeeds), "how many seeds to run")
	firstSeed   = flag.Uint64("first", 1, "the first seed")
	replaySeed  = flag.Uint64("replay", 0, "run only this seed, and print its faults and the nodes' logs")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
	shard       = flag.Bool("shard", false, "print each seed's outcome as JSON, for the process that started this one")
)

const (
	// The other kinds of trial have their numbers for fullSeeds, and keep that proportion.
	plainSeeds, fullSeeds = 10, 200
	// The seeds that are left would make shardsPerCore processes for each core. Few waste less on warming up, and many share better.
	shardsPerCore = 4
	maxShardSeeds = 16
	// stuckAfter ends a run whose one running task never yields, as on a mutex that a waiting task holds. A run
	// takes a few seconds, or many times that on a busy machine.
	stuckAfter = 10 * time.Minute
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	flag.Parse()
	debug.SetGCPercent(300) // A simulation makes much garbage and keeps little.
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

// cores has a token for each process of trials that is running, whichever test started it.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// program is a build of these tests, with the bug that acts in it and the faults that it aims at, if any.
type program struct {
	path, bug string
	faults    []string
}

func thisProgram() program { return program{path: os.Args[0], faults: aim} }

// runShard runs seeds in a process of their own. Runs cannot share one, since each takes over crypto/rand.
func (p program) runShard(ctx context.Context, first uint64, count int) (results []outcome) {
	cores <- struct{}{}
	defer func() { <-cores }()
	command := exec.CommandContext(ctx, p.path, "-shard", fmt.Sprint("-first=", first), fmt.Sprint("-seeds=", count),
		"-faults="+strings.Join(p.faults, ";"))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOTRACEBACK=all", plant.Switch(p.bug))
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

// outcomes shares seeds out over the cores, and yields their outcomes as they come. It starts with one seed and
// widens as seeds end, so a caller that stops early has wasted few.
func (p program) outcomes(first uint64, count int) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		shards := make(chan []outcome, cap(cores))
		started, running := 0, 0
		for ended := 0; started < count || running > 0; ended++ {
			for ; started < count && running < min(1+ended, cap(cores)); running++ {
				from, size := first+uint64(started), 1+min(started, count-started)/(shardsPerCore*cap(cores))
				size = min(size, maxShardSeeds)
				started += size
				go func() { shards <- p.runShard(ctx, from, size) }()
			}
			for _, result := range <-shards {
				if !yield(result) {
					return
				}
			}
			running--
		}
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) { requirePromises(t, *firstSeed, *seedCount) }

// requirePromises runs seeds, reports those that fail, and returns the sums of the runs' counts.
func requirePromises(t *testing.T, first uint64, count int) map[string]int {
	t.Parallel()
	return thisProgram().requirePromises(t, first, count)
}

func (p program) requirePromises(t *testing.T, first uint64, count int) map[string]int {
	totals, failures := map[string]int{}, 0
	for result := range p.outcomes(first, count) {
		totals["seeds"]++
		for name, n := range result.Counts {
			totals[name] += n
		}
		if result.Failure != "" {
			t.Errorf("seed %d: %s", result.Seed, result.Failure)
			failures++
		}
		if failures == *maxFailures {
			break
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if failures > 0 {
		t.Log("to see a seed's faults and logs: go test ./internal/sim/trial -v -replay SEED")
	}
	return totals
}

// Each seed runs in two processes and at two places in a process's life, so that nothing but the seed can count.
func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	count := breadth.Of(2, 6)
	shared := thisProgram().runShard(t.Context(), *firstSeed, count)
	for i, want := range shared {
		if got := thisProgram().runShard(t.Context(), want.Seed, 1)[0]; got.Fingerprint != want.Fingerprint {
			t.Errorf("seed %d took another course the second time; the runs failed with %q and %q", want.Seed, want.Failure, got.Failure)
		}
		if i > 0 && want.Fingerprint == shared[0].Fingerprint {
			t.Errorf("seeds %d and %d took the same course", want.Seed, shared[0].Seed)
		}
	}
}
