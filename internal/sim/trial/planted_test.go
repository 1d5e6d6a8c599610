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
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var plant = flag.Bool("planted", false, "build each planted bug, and require some seed to catch it")

// plantedSeeds is how many seeds a planted bug may survive.
const plantedSeeds = 1000

// edit replaces the one occurrence of a text in a file under internal.
type edit struct{ file, old, replacement string }

func (e edit) path() string { return filepath.Join("../..", e.file) }

// apply returns the edited source.
func (e edit) apply(t *testing.T) []byte {
	return e.applyTo(t, e.path())
}

// applyTo is apply for a copy of the source, which other edits may have changed.
func (e edit) applyTo(t *testing.T, path string) []byte {
	source, err := os.ReadFile(path)
	if n := bytes.Count(source, []byte(e.old)); n != 1 {
		t.Fatalf("%s has %q %d times, so the planted bug needs an update (%v)", e.file, e.old, n, err)
	}
	return bytes.Replace(source, []byte(e.old), []byte(e.replacement), 1)
}

// plantedBugs show that the trials can fail. Each is built into a copy of the sources that only the compiler
// sees, so the product has no hooks for them.
var plantedBugs = map[string][]edit{
	"acknowledge before the sync": {
		{"storage/wal/writer.go", "if !written || !w.survive(file.Sync()) {", "if w.cfg.Runtime.Go(func() { _ = file.Sync() }); !written {"},
	},
	"carry on after a failed sync": {
		{"storage/wal/writer.go", "if syncErr != nil {", "if syncErr = nil; syncErr != nil {"},
	},
	"checkpoint files are not synced": {
		{"seam/disk/sealed.go", "errors.Join(w.Flush(), w.sink.file.Sync())", "w.Flush()"},
	},
	"threshold below the horizon": {
		{"role/control/schemes.go", "max(view.Clock.Horizon,", "max(view.Clock.Time,"},
		{"role/control/machine.go", "scheme.Effective < view.Clock.Horizon", "false"},
	},
	"guess past the horizon": {
		{"data/cluster/pledge.go", "int64 {\n\tif v.extension == nil {\n\t\treturn v.Clock.Horizon\n\t}\n\tbound",
			"int64 {\n\tif v.extension == nil {\n\t\treturn math.MaxInt64\n\t}\n\tbound"},
	},
	"end a partition with no fence": {
		{"role/control/fence.go", "if needed == earliest {", "if needed >= earliest {"},
	},
	"trust the pledges of some members": {
		{"data/cluster/pledge.go", "pledge.Revision > v.Revision {\n\t\t\treturn", "pledge.Revision > v.Revision {\n\t\t\tcontinue"},
	},
	"read from a stale timeline": {
		{"replication/member/fresh.go", "view.Formed() && sel.To <= view.Horizon()", "view.Formed()"},
	},
	"acknowledge before the commit": {
		{"role/store/gather.go", "if err := g.propose(joinEntries(calls), answer); err != nil {\n\t\tanswer(nil, err)\n\t}",
			"answer(nil, g.propose(joinEntries(calls), func([]byte, error) {}))"},
	},
	"an old copy of a disk votes": {
		{"replication/consensus/marks.go", "if seen.Boot < m.earlier[0].Boot ||", "if true ||"},
	},
	"an emptied disk keeps its identity": {
		{"replication/consensus/marks.go", "Disk: h.Runtime.Rand() | 1,", "Disk: uint64(h.Name[len(h.Name)-1]) | uint64(len(h.Name))<<8,"},
	},
	"drop before the cold commit": {
		{"storage/catalog/edit.go", "c.Intents = append(c.Intents,", "c.raiseBelow(e.To)\nc.Intents = append(c.Intents,"},
	},
	"hand over time that is still open": {
		{"storage/cold/upload.go", "k.ripe(k.settings.HotRetention, min(c.Sealed, k.group.AwaitedFrom()))", "k.ripe(k.settings.HotRetention/2, 1<<62)"},
		{"storage/catalog/edit.go", "c.Blocks, c.Below = slices.Concat(cut,", "c.Sealed = max(c.Sealed, e.To)\nc.Blocks, c.Below = slices.Concat(cut,"},
	},
	"sweep an upload in progress": {
		{"storage/cold/sweep.go", "if !c.Committed(o.Stamp) {\n\t\treturn o.until < c.RetainedFrom\n\t}\n\treturn !c.Uploads(o.Revision) &&", "return"},
	},
	"adopt a manifest that the log did not commit": {
		{"role/store/cold.go", "return m.group().RebuiltAt", "return m.store.rt.Now() - int64(m.store.rt.Elapsed())"},
	},
	"delete while a rival runs": {
		{"storage/cold/sweep.go", "return v.contested || ", "return "},
	},
	"delete inherited objects without a wait": {
		{"storage/cold/sweep.go", " || !v.settled && !v.tier.signed(o.Writer)", ""},
	},
	"write to a bucket without the mark": {
		{"storage/cold/mark.go", "marked || state == cluster.BucketUnused", "true"},
	},
	"sweep a bucket that lacks the replacement": {
		{"storage/cold/sweep.go", "replaced := o.Revision > v.unsoundFrom", "replaced := true"},
	},
	"a backup lacks the open window": {
		{"storage/cold/backup.go", "point.Selector{From: sealed, To: math.MaxInt64}", "point.Selector{From: sealed, To: min(sealed, math.MaxInt64)}"},
	},
	"a merge drops every block that overlaps it": {
		{"storage/hot/sealed/plan.go", "return s.mergeOf(v, from, from+span, rest[:within])", "b := s.mergeOf(v, from, from+span, rest[:within])\n" +
			"if b != nil && within < len(rest) && rest[within].From < b.to {\nb.edit.Inputs = append(b.edit.Inputs, rest[within].Name)\n}\nreturn b"},
		{"storage/catalog/edit.go", "merged.Points < least || ", ""},
		{"storage/hot/sealed/follow.go", "ready && !st.accounted(c.Below)", "false"},
	},
	"drop the window before the block is here": {
		{"storage/hot/sealed/follow.go", "max(sealed, st.from)", "max(sealed, c.Sealed)"},
	},
	"drop a merge's inputs before its output is here": {
		{"storage/hot/sealed/follow.go", "case st.to <= sealed:\n\t\t\tblocks = append(blocks, st.own...)", "case st.to <= sealed:"},
	},
	"seal time that is still open": {
		{"storage/hot/sealed/plan.go", "s.cfg.Window.Floor()-limits.delay(0, s.cfg.Turn)", "s.cfg.Window.Floor()+limits.Spans[0]"},
		{"storage/catalog/edit.go", "if e.To > floor {", "if false {"},
	},
	"store a resent point again": {
		{"storage/hot/window/load.go", "w.blindBelow = v.runsBelow", "if v != nil {\nreturn\n}"},
	},
	"copy the runs of other entries": {
		{"replication/consensus/borrow.go", "if cp.stretch() != req.stretch {", "if cp.Index != req.Index {"},
	},
	"a thinned table forgets its meters' times": {
		{"storage/hot/window/meters/thin.go", "*t.next.states.At(heir) = *s", "if s != nil {\n*t.next.states.At(heir) = state{until: 1}\ncontinue\n}"},
	},
	"a late point leaves its gap open": {
		{"storage/hot/window/meters/history.go", "\t*word &^= bit\n", ""},
	},
	"serve a block that fails its checksum": {
		{"storage/block/format.go", " || binary.LittleEndian.Uint32(page[size:]) != checksum(page[:size], offset)", ""},
	},
	"ask a group once for each partition": {
		{"role/query/open.go", "return slices.Compact(groups)", "return groups"},
	},
	"file a point under its neighbour's partition": {
		{"role/store/machine.go", "m.outcomes = slices.Grow(",
			"m.points.Partitions[0] = m.points.Partitions[m.points.Len()-1]\nm.outcomes = slices.Grow("},
	},
	"send one flood of messages": {
		{"replication/consensus/host.go", "sleep.Wait(tickInterval)",
			"sleep.Wait(tickInterval)\nfor i := 0; n == 400 && i < 6000; i++ {\nh.Endpoint.Send(\"nowhere\", rpc.KindRaft)\n}"},
	},
	"follow the fastest clock": {
		{"role/control/clock.go", "c.Aged = min(c.Time, floorMilli(agreed))", "c.Aged = floorMilli(slices.Max(members.readings))"},
	},
	"judge the future by a stale time": {
		{"data/cluster/view.go", "max(v.Present, ", "max("},
	},
}

// restingBugs are planted in the same way, and left to the restful trials.
var restingBugs = map[string][]edit{
	"skip the entries that were logged at rest": {
		{"replication/consensus/rest.go", "\tr.rester = next\n", "if r.resting() && changed {\nr.applied = r.committed\n}\nr.rester = next\n"},
	},
	"take a copy for all that has been logged": {
		{"replication/consensus/rest.go", "\t\tr.adopt(cp)", "r.locked(func() { cp.Index = r.committed })\nr.adopt(cp)"},
	},
}

// crowdedBugs are judged by crowded trials.
var crowdedBugs = map[string][]edit{
	"a relayed chain loses its later parcels": {relayAlways, smallParcels, forgetLaterParcels},
	"what is not refused counts as accepted": {
		relayAlways, smallParcels, forgetLaterParcels, {"role/router/result.go", "if counted != points {", "if false {"},
	},
	"gathered calls all get the first one's outcomes": {
		{"role/store/gather.go", "outcomes = outcomes[n:]", ""},
	},
	"only the first gathered call hears of a failure": {
		{"role/store/gather.go", "outcomes = outcomes[n:]", "outcomes, err = outcomes[n:], nil"},
	},
	"a gathered entry lacks its last call": {
		{"role/store/gather.go", "entryPoints)\n\tfor _, c := range calls {", "entryPoints)\n\tfor _, c := range calls[:len(calls)-1] {"},
	},
}

var forgetLaterParcels = edit{"role/router/relay.go", "|| c.first.next != nil ", ""}

// deposedRead gives a wrong answer only in the moment between a new leader's first write and the old one's stepping
// down. The trials meet that too seldom to be relied on, so a test that sets the moment up has to catch it.
var deposedRead = edit{"replication/consensus/read.go", "confirmed := term == 0", "confirmed := true"}

func TestPlantedBugsStillFitTheSources(t *testing.T) {
	deposedRead.apply(t)
	for _, bugs := range []map[string][]edit{plantedBugs, restingBugs, crowdedBugs} {
		for _, e := range slices.Concat(slices.Collect(maps.Values(bugs))...) {
			e.apply(t)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("it builds the tests once for each bug; ask for it with -planted")
	}
	requireCaught(t, plantedBugs, *firstSeed)
	requireCaught(t, restingBugs, firstRestfulSeed-1+*firstSeed)
	requireCaught(t, crowdedBugs, firstCrowdedSeed-1+*firstSeed)
	t.Run("read from a deposed leader", func(t *testing.T) {
		const judge = "TestALeaderThatIsCutOffConfirmsNoRead"
		program := buildWith(t, "../../replication/consensus", deposedRead)
		if output, _ := exec.Command(program, "-test.run", judge).CombinedOutput(); !bytes.Contains(output, []byte("--- FAIL: "+judge)) {
			t.Errorf("%s missed it:\n%s", judge, output)
		}
	})
}

func requireCaught(t *testing.T, bugs map[string][]edit, first uint64) {
	for _, name := range slices.Sorted(maps.Keys(bugs)) {
		t.Run(name, func(t *testing.T) {
			failed, _ := runSeeds(buildWith(t, ".", bugs[name]...), first, plantedSeeds, 1)
			if len(failed) == 0 {
				t.Fatalf("%d seeds missed it", plantedSeeds)
			}
			reason, _, _ := strings.Cut(failed[0].Failure, "\n")
			t.Logf("seed %d %s", failed[0].Seed, reason)
		})
	}
}

// buildWith compiles the tests of the package in a folder with the edits made, and returns the program.
func buildWith(t *testing.T, folder string, edits ...edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	for i, e := range edits {
		replace[e.path()] = write(fmt.Sprint(i, ".go"), e.applyTo(t, cmp.Or(replace[e.path()], e.path())))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	program := filepath.Join(dir, "trial.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", write("overlay.json", overlay), "-o", program, folder)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}
