package witness

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// rig is a witness and a node that calls it.
type rig struct {
	*sim.World
	machine  *sim.Machine
	process  *sim.Process
	register *Register
	caller   *rpc.Endpoint
}

func play(t *testing.T, seed uint64, script func(*rig)) {
	t.Helper()
	err := sim.Run(seed, func(w *sim.World) {
		p := w.NewMachine("caller").Boot()
		r := &rig{World: w, machine: w.NewMachine("w"), caller: rpc.NewEndpoint(p, p.Network())}
		r.boot()
		script(r)
	})
	if err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}

func (r *rig) boot() {
	r.process = r.machine.Boot()
	r.register = Serve(r.process, r.process.FS(), rpc.NewEndpoint(r.process, r.process.Network()), "w")
	r.Sleep(10 * time.Second) // for the caller to notice that its connection has ended
	_, _ = r.exchange(0, State{})
}

func (r *rig) exchange(group timeline.GroupID, offer State) (State, error) {
	return Exchange(r.caller, "w", "w", group, offer, 2*time.Second)
}

func (r *rig) require(group timeline.GroupID, offer, want State) {
	got, err := r.exchange(group, offer)
	if got.Restart = 0; err != nil || !reflect.DeepEqual(got, want) {
		r.Fail(fmt.Errorf("group %d has %+v (%w), want %+v", group, got, err, want))
	}
}

func record(term, seq uint64, inSync ...uint64) State {
	return State{Term: term, Record: Record{Term: term, Seq: seq, InSync: inSync}}
}

func TestMergeKeepsTheHighestTermAndTheNewestRecord(t *testing.T) {
	for name, c := range map[string]struct{ held, offer, want State }{
		"a read":           {record(2, 1, 7), State{}, record(2, 1, 7)},
		"a candidate":      {record(2, 1, 7), State{Term: 5}, State{Term: 5, Record: record(2, 1, 7).Record}},
		"the next record":  {record(2, 1, 7), record(2, 2, 8), record(2, 2, 8)},
		"a later term's":   {record(2, 9, 7), State{Record: record(3, 1, 8).Record}, record(3, 1, 8)},
		"an earlier one's": {record(3, 1, 7), record(2, 9, 8), record(3, 1, 7)},
		"the same stamp":   {record(2, 1, 7), record(2, 1, 8), record(2, 1, 7)},
	} {
		if got := c.held.Merge(c.offer); !reflect.DeepEqual(got, c.want) || !got.covers(c.offer) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestWhatWasAnsweredOutlastsKillsAndPowerCuts(t *testing.T) {
	for seed := range uint64(200) {
		play(t, seed, func(r *rig) {
			answered := make([]State, 40)
			for round := range uint64(4) {
				for g := range answered {
					r.Go(func() {
						r.Sleep(r.Between(0, 5*time.Millisecond))
						if state, err := r.exchange(timeline.GroupID(g), record(1, round+1, r.Rand(), r.Rand())); err == nil {
							answered[g] = answered[g].Merge(state)
						}
					})
				}
				r.Sleep(r.Between(0, 8*time.Millisecond))
				if r.Chance(0.5) { // the next process reads what this one had not synced
					r.process.Kill()
					r.boot()
					state, _ := r.exchange(0, State{})
					answered[0] = answered[0].Merge(state)
				}
				r.machine.CutPower()
				r.boot()
				for g, want := range answered {
					if got, err := r.exchange(timeline.GroupID(g), State{}); err != nil || !got.covers(want) {
						r.Fail(fmt.Errorf("group %d has %+v (%w) after it answered %+v", g, got, err, want))
					}
				}
			}
		})
	}
}

func TestGroupsShareASyncAndReadsWaitForNone(t *testing.T) {
	const sync = 100 * time.Millisecond
	play(t, 1, func(r *rig) {
		r.require(0, record(1, 1), record(1, 1))
		r.machine.Disk.MinSync, r.machine.Disk.MaxSync = sync, sync
		began, done := r.Elapsed(), 0
		for g := range timeline.GroupID(300) {
			r.Go(func() {
				r.require(g+1, record(1, 1), record(1, 1))
				done++
			})
		}
		r.Sleep(sync / 4)
		r.require(0, record(1, 1), record(1, 1))
		if r.Elapsed()-began > sync/2 {
			t.Error("an offer that changed nothing waited for a sync")
		}
		if r.Sleep(2 * sync); done < 300 {
			t.Errorf("two syncs stored %d of 300 groups", done)
		}
	})
}

func TestADamagedRegisterStartsEmpty(t *testing.T) {
	play(t, 1, func(r *rig) {
		r.require(1, record(1, 1), record(1, 1))
		r.require(1, record(1, 2), record(1, 2))
		r.machine.CutPower()
		r.machine.Disk.FlipBit(fileNames[0], 20)
		r.machine.Disk.SpoilSector(fileNames[1], 0)
		r.boot()
		r.require(1, State{}, State{})
		r.require(1, record(1, 3), record(1, 3))
	})
}

func TestAFailingDiskConfirmsNothingAndIsReported(t *testing.T) {
	play(t, 1, func(r *rig) {
		r.machine.Disk.Full = true
		if _, err := r.exchange(1, record(1, 1)); err == nil {
			t.Error("a full disk confirmed a record")
		}
		r.require(1, State{}, State{})
		if r.Sleep(syncPatience); len(r.register.Problems()) == 0 {
			t.Error("the full disk is not reported")
		}
		r.machine.Disk.Full = false
		if r.Sleep(time.Second); len(r.register.Problems()) > 0 {
			t.Error("the mended disk is still reported")
		}
		r.require(1, record(1, 1), record(1, 1))
	})
}

func TestADeadDiskIsReportedThoughRecordsAreOnlyRepeated(t *testing.T) {
	play(t, 1, func(r *rig) {
		r.require(1, record(1, 1), record(1, 1))
		r.machine.Disk.Stall(time.Hour)
		for range 3 {
			r.Sleep(syncPatience)
			r.require(1, record(1, 1), record(1, 1))
		}
		if len(r.register.Problems()) == 0 {
			t.Error("the dead disk is not reported")
		}
	})
}

func TestANodeWithAnotherNameRefuses(t *testing.T) {
	play(t, 1, func(r *rig) {
		if _, err := Exchange(r.caller, "w", "other", 1, record(1, 1), time.Second); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("got %v", err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(image{fileVersion, 1, states{1: record(1, 1, 7)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if found, err := decode(data); err == nil && found.Serial > 0 {
			if again, err := decode(encode(found)); err != nil || again.Serial != found.Serial {
				t.Fatalf("%+v does not survive encoding: %v", found, err)
			}
		}
	})
}
