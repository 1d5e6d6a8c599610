package sim_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func run(t *testing.T, seed uint64, script func(*sim.World)) {
	t.Helper()
	if err := sim.Run(seed, script); err != nil {
		t.Fatal(err)
	}
}

func TestTheSeedAloneOrdersTasks(t *testing.T) {
	order := func(seed uint64) (ran []int) {
		run(t, seed, func(w *sim.World) {
			for i := range 20 {
				w.Go(func() { ran = append(ran, i) })
			}
			w.Sleep(time.Second)
		})
		return ran
	}
	if first := order(1); !slices.Equal(first, order(1)) || slices.Equal(first, order(2)) {
		t.Errorf("seed 1 gave %v and %v, and seed 2 gave %v", first, order(1), order(2))
	}
}

func TestBrokenRunsAreReported(t *testing.T) {
	for want, script := range map[string]func(*sim.World){
		"waits for ever": func(w *sim.World) { w.Sleep(sched.Forever) },
		"panicked: boom": func(*sim.World) { panic("boom") },
		"too many bytes": func(w *sim.World) {
			w.MaxBytesSent = 100
			rpc.NewEndpoint(w, w.Network()).Send("b", rpc.KindRaft, make([]byte, 101))
		},
		"a handler blocked": func(w *sim.World) {
			p := w.NewMachine("b").Boot()
			rpc.NewEndpoint(p, p.Network()).Handle(rpc.KindRaft, func(*rpc.Request) { w.Sleep(time.Second) })
			rpc.NewEndpoint(w, w.Network()).Send("b", rpc.KindRaft)
			w.Sleep(time.Second)
		},
		"changed the body": func(w *sim.World) {
			body := []byte{1}
			rpc.NewEndpoint(w, w.Network()).Send("b", rpc.KindRaft, body)
			body[0]++
			w.Sleep(time.Second)
		},
	} {
		if err := sim.Run(1, script); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPausedAndKilledProcessesDoNotRun(t *testing.T) {
	run(t, 1, func(w *sim.World) {
		p, ticks := w.NewMachine("a").Boot(), 0
		p.Go(func() {
			for ; ; ticks++ {
				sched.Sleep(p, time.Second)
			}
		})
		var seen []int
		for _, act := range []func(){func() {}, p.Pause, p.Resume, p.Kill} {
			act()
			w.Sleep(2500 * time.Millisecond)
			seen = append(seen, ticks)
		}
		if !slices.Equal(seen, []int{2, 2, 5, 5}) {
			t.Errorf("the counts were %v", seen)
		}
	})
}

func TestACutWorksOneWay(t *testing.T) {
	run(t, 1, func(w *sim.World) {
		heard, endpoints := "", map[string]*rpc.Endpoint{}
		for _, addr := range []string{"a", "b"} {
			p := w.NewMachine(addr).Boot()
			endpoints[addr] = rpc.NewEndpoint(p, p.Network())
			endpoints[addr].Handle(rpc.KindRaft, func(r *rpc.Request) { heard += r.From })
		}
		w.Cut("a", "b")
		endpoints["a"].Send("b", rpc.KindRaft)
		endpoints["b"].Send("a", rpc.KindRaft)
		w.Sleep(time.Second)
		if heard != "b" {
			t.Errorf("heard %q", heard)
		}
	})
}

// afterPowerCut writes a synced and an unsynced half to a file, renames it without a sync, and cuts the power.
func afterPowerCut(t *testing.T, seed uint64, half []byte) (name string, content []byte) {
	run(t, seed, func(w *sim.World) {
		m := w.NewMachine("a")
		fs := m.Boot().FS()
		file, _ := fs.Create("old")
		_, first := file.WriteAt(half, 0)
		synced := errors.Join(file.Sync(), fs.SyncDir("."))
		_, second := file.WriteAt(half, int64(len(half)))
		renamed := fs.Rename("old", "new")
		m.CutPower()

		fs = m.Boot().FS()
		names, listed := fs.List(".")
		if err := errors.Join(first, synced, second, renamed, listed); err != nil || len(names) != 1 {
			t.Fatalf("the disk has %v: %v", names, err)
		}
		file, _ = fs.Open(names[0])
		name = names[0]
		content, _ = io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	})
	return name, content
}

func TestAPowerCutKeepsWhatWasSyncedAndAnyPartOfTheRest(t *testing.T) {
	half, seen := bytes.Repeat([]byte{1}, disk.BlockBytes), map[string]bool{}
	for seed := range uint64(50) {
		name, content := afterPowerCut(t, seed, half)
		rest, kept := bytes.CutPrefix(content, half)
		seen[name] = true
		switch {
		case !kept:
			t.Fatalf("seed %d lost synced bytes", seed)
		case len(rest) == 0:
			seen["dropped"] = true
		case bytes.Equal(rest, half):
			seen["kept"] = true
		case bytes.Contains(rest, []byte{0, 1}):
			seen["holed"] = true
		}
	}
	if len(seen) != 5 {
		t.Errorf("the outcomes were only %v", seen)
	}
}
