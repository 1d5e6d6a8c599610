package trial

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/veltra-grid/wattshed/internal/sim/plant"
)

var withPlanted = flag.Bool("planted", false, "build the planted bugs and the small thresholds, and run trials on them")

const (
	// plantedSeeds is how many seeds a planted bug may survive. A bug that one seed in 50 catches survives them with a
	// chance of 2 in a billion, so give a rarer one the faults that bring it out, or a directed test.
	plantedSeeds = 1000
	// The files and folders named here lie under sourceRoot.
	sourceRoot, trialFolder = "../..", "sim/trial"
)

// bug is a few edits, within the bodies of functions, that break one rule. It shows that its judge can fail.
type bug struct {
	name  string
	judge judge
	edits []edit
}

// edit replaces the one occurrence of a text in a file.
type edit struct{ file, old, replacement string }

// judge is what has to catch a bug: a directed test, or else trials.
type judge struct {
	folder, test string

	firstSeed uint64
	faults    []string
	// small trials are built with smallThresholds.
	small bool
}

var (
	ordinary  = judge{folder: trialFolder, firstSeed: 1}
	restful   = judge{folder: trialFolder, firstSeed: firstRestfulSeed}
	forgetful = judge{folder: trialFolder, firstSeed: firstForgetfulSeed}
	crowded   = judge{folder: trialFolder, firstSeed: firstCrowdedSeed}
	ruinous   = judge{folder: trialFolder, firstSeed: firstRuinousSeed}
	late      = judge{folder: trialFolder, firstSeed: firstLateSeed}
	relayed   = judge{folder: trialFolder, firstSeed: firstCrowdedSeed, small: true}
)

// directed names a test that sets up a moment which trials seldom meet.
func directed(folder, test string) judge { return judge{folder: folder, test: test} }

// under aims the trials at some faults, as the flag -faults does.
func (j judge) under(faults ...string) judge {
	j.faults = faults
	return j
}

var bugs = slices.Concat(replicationBugs, insyncBugs, rollCallBugs, doubtBugs, forgettingBugs, storageBugs, coldBugs, annexCopyBugs, editBugs, orderBugs, energyBugs, timelineBugs, askingBugs, requestBugs)

func exported(edits []edit) (out []plant.Edit) {
	for _, e := range edits {
		out = append(out, plant.Edit{File: e.file, Old: e.old, New: e.replacement})
	}
	return out
}

// plantAll returns the sources with every bug whose judge has the small thresholds, or the usual ones. It also
// returns the folders of those judges.
func plantAll(t *testing.T, small bool) (tree *plant.Tree, folders []string) {
	var always []edit
	if small {
		always = smallThresholds
	}
	tree, err := plant.NewTree(sourceRoot, exported(always))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if b.judge.small != small {
			continue
		}
		if err := tree.Plant(b.name, exported(b.edits)); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
		folders = append(folders, b.judge.folder)
	}
	return tree, slices.Compact(slices.Sorted(slices.Values(folders)))
}

// builder returns a function that compiles what plantAll returns on its first call, and gives the folder of the programs.
func builder(t *testing.T, small bool) func(*testing.T) string {
	tree, folders := plantAll(t, small)
	dir := t.TempDir()
	build := sync.OnceValue(func() error { return tree.Build(dir, folders...) })
	return func(t *testing.T) string {
		if err := build(); err != nil {
			t.Fatal(err)
		}
		return dir
	}
}

func TestPlantedEditsStillFitTheSources(t *testing.T) {
	plantAll(t, false)
	plantAll(t, true)
	for _, b := range bugs {
		if err := checkFaults(b.judge.faults); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*withPlanted {
		t.Skip("it builds the tests again; ask for it with -planted")
	}
	t.Parallel()
	built := map[bool]func(*testing.T) string{false: builder(t, false), true: builder(t, true)}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(built[b.judge.small](t), path.Base(b.judge.folder)+".test")
			if b.judge.test != "" {
				requireTestCatches(t, b, binary)
			} else {
				requireTrialsCatch(t, b, program{path: binary, faults: b.judge.faults})
			}
		})
	}
}

func requireTestCatches(t *testing.T, b bug, binary string) {
	cores <- struct{}{}
	defer func() { <-cores }()
	run := exec.Command(binary, "-test.run", b.judge.test, "-test.failfast")
	run.Dir, run.Env = filepath.Join(sourceRoot, b.judge.folder), append(os.Environ(), plant.Switch(b.name))
	output, _ := run.CombinedOutput() // It should fail, and the output says whether the test did.
	test, _, _ := strings.Cut(b.judge.test, "/")
	if !bytes.Contains(output, []byte("--- FAIL: "+test)) {
		t.Errorf("%s missed it:\n%s", b.judge.test, output)
	}
}

// requireTrialsCatch looks for a seed that fails with the bug, and passes without it.
func requireTrialsCatch(t *testing.T, b bug, sound program) {
	broken := sound
	broken.bug = b.name
	tried := 0
	for result := range broken.outcomes(b.judge.firstSeed-1+*firstSeed, plantedSeeds) {
		tried++
		if result.Failure == "" {
			continue
		}
		without := sound.runShard(context.Background(), result.Seed, 1)[0]
		if without.Failure != "" {
			t.Fatalf("seed %d fails without the bug, under the faults %q: %s", result.Seed, sound.faults, without.Failure)
		}
		reason, _, _ := strings.Cut(result.Failure, "\n")
		t.Logf("after %d seeds, seed %d %.200s", tried, result.Seed, reason)
		return
	}
	t.Errorf("%d seeds missed it", tried)
}
