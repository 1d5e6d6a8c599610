package consensus

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// counter counts its entries. Each takes a millisecond or more, so that a long replay takes time.
type counter struct {
	rt      sched.Runtime
	entries uint64
	work    *int // entries applied on its node, by this machine and earlier ones
	drag    *time.Duration
}

func (m *counter) Apply([]byte) ([]byte, int, error) {
	sched.Sleep(m.rt, time.Millisecond+*m.drag)
	m.entries++
	*m.work++
	return nil, 1, nil
}

func (m *counter) WantsCheckpoint() bool { return false }
func (m *counter) Crowded() bool         { return false }
func (m *counter) Freeze() Frozen        { return &counter{entries: m.entries} }
func (m *counter) Commit()               {}
func (m *counter) Close()                {}

func (m *counter) Write() (state []byte, files []string, err error) {
	return binary.AppendUvarint(nil, m.entries), nil, nil
}

// trio is one data group on the nodes a, b and c. Control prefers a as its leader, which makes c the spare.
type trio struct {
	w         *sim.World
	machines  [3]*sim.Machine
	processes [3]*sim.Process
	hosts     [3]*Host
	readers   [3]slowReader
	work      [3]int
	drag      [3]time.Duration
	acked     uint64
	unopened  [3]error // what opening a machine fails with
}

func runTrio(t *testing.T, seed uint64, script func(*trio)) {
	t.Helper()
	err := sim.Run(seed, func(w *sim.World) {
		g := &trio{w: w}
		view := &cluster.View{Cluster: "c", Revision: 1, Groups: []cluster.Group{{}, {ID: 1, Leader: "a", Founders: []uint64{1, 2, 3}}}}
		for i, name := range []string{"a", "b", "c"} {
			g.machines[i] = w.NewMachine(name)
			g.processes[i] = g.machines[i].Boot()
			g.processes[i].Go(func() { g.start(i, name, cluster.EmptyView()) })
			w.Sleep(time.Second)
			view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Name: name, Addr: name, Disk: g.hosts[i].Disk()}})
			view.Groups[1].Members = append(view.Groups[1].Members, cluster.Member{Replica: uint64(i + 1), Node: name, Disk: g.hosts[i].Disk()})
		}
		for i, p := range g.processes {
			p.Go(func() { g.hosts[i].Follow(view) })
		}
		w.Sleep(2 * time.Second)
		script(g)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (g *trio) start(i int, name string, view *cluster.View) {
	p := g.processes[i]
	g.readers[i] = slowReader{rt: p, FS: p.FS()}
	h, err := Open(Config{
		Name: name, Runtime: p, FS: &g.readers[i], Endpoint: rpc.NewEndpoint(p, p.Network()), Log: slog.New(slog.DiscardHandler), Fatal: g.w.Fail,
		NewestView: cluster.EmptyView, ListMembers: neverGrown,
		OpenMachine: func(_ *Replica, _ string, state []byte) (Machine, error) {
			entries, _ := binary.Uvarint(state)
			return &counter{rt: p, entries: entries, work: &g.work[i], drag: &g.drag[i]}, g.unopened[i]
		},
	})
	if err != nil {
		g.w.Fail(err)
	}
	h.Start(view, nil)
	g.hosts[i] = h
}

// addCore gives a node a core, on which each byte that it sends costs some time, and a scheduler.
func (g *trio) addCore(i int, perByte time.Duration) *sim.Core {
	core, p := g.machines[i].AddCore(), g.processes[i]
	core.Frame = func(_ rpc.Kind, size int, sending bool) (own, kernel time.Duration) {
		if sending {
			own = perByte * time.Duration(size)
		}
		return own, 0
	}
	g.hosts[i].Scheduler = admit.NewScheduler(p, admit.Machine{Idle: core.Idle, Used: core.Own, StandBack: p.StandBack})
	return core
}

// keepBusy has live work take a share of a node's core, in beats.
func (g *trio) keepBusy(i int, share *float64) {
	const beat, step = 10 * time.Millisecond, 250 * time.Microsecond
	p := g.processes[i]
	p.Go(func() {
		for due := p.Elapsed(); ; due = max(due+beat, p.Elapsed()) {
			sched.Sleep(p, due-p.Elapsed())
			for left := time.Duration(*share * float64(beat)); left > 0; left -= step {
				p.Charge(step)
				p.StandBack()
			}
		}
	})
}

func (g *trio) replica(i int) *Replica { return g.hosts[i].Replica(1) }

// write offers 100 entries a second to the live nodes, and returns the longest time without an acknowledgment.
func (g *trio) write(length time.Duration) (longest time.Duration) {
	last := g.w.Elapsed()
	for end := last + length; g.w.Elapsed() < end; g.w.Sleep(10 * time.Millisecond) {
		longest = max(longest, g.w.Elapsed()-last)
		for i, p := range g.processes {
			if p.Alive() {
				_ = g.replica(i).Propose([]byte("entry"), func(_ []byte, err error) {
					if err == nil {
						g.acked, last = g.acked+1, g.w.Elapsed()
					}
				})
			}
		}
	}
	g.w.Sleep(time.Second)
	return longest
}

// read returns the count that a node's replica shows, or 0 if it cannot be read.
func (g *trio) read(i int) (entries uint64) {
	done := g.w.NewSignal()
	g.processes[i].Go(func() {
		if m, err := g.replica(i).Read(time.Minute); err == nil {
			entries = m.(*counter).entries
		}
		done.Notify()
	})
	done.Wait(sched.Forever)
	return entries
}

func TestTheSpareAppliesNothingYetHoldsEverything(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(150 * time.Second)
		if c := g.replica(2); g.work[2] != 0 || !c.Resting() || !c.Report().CaughtUp || len(c.log.slots) > 7000 {
			t.Errorf("the spare applied %d entries and keeps %d in its log: %+v", g.work[2], len(c.log.slots), c.Report())
		}
		for i, h := range g.hosts {
			if tally, shown := h.Tally(), g.read(i); shown != g.acked || tally != int64(g.acked) || h.Tally() != tally {
				t.Errorf("of %d entries, node %d counted %d, showed %d, and then counted %d", g.acked, i, tally, shown, h.Tally())
			}
		}
		if g.write(70 * time.Second); !g.replica(2).Resting() || g.replica(1).Resting() {
			t.Error("after a read, the spare alone should rest again")
		}
	})
}

func TestALostLeaderCostsNoReplayAndRousesNoSpare(t *testing.T) {
	for seed := range breadth.Of[uint64](2, 8) {
		runTrio(t, seed, func(g *trio) {
			g.write(55 * time.Second) // 5.5 s of replay for the spare
			g.processes[0].Kill()
			if longest := g.write(100 * time.Second); longest > 2*time.Second {
				t.Errorf("seed %d: writes stopped for %v", seed, longest)
			}
			if c := g.replica(2); g.work[2] > caughtUpEntries || !c.Resting() || !c.Report().CaughtUp || g.read(2) < g.acked {
				t.Errorf("seed %d: the spare applied %d entries, and reports %+v", seed, g.work[2], c.Report())
			}
		})
	}
}

func TestASpareHoldsTheLeadersNewFilesWhileAMemberIsDead(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(5 * time.Second)
		g.processes[1].Kill()
		g.write(5 * time.Second)
		leader, held := g.replica(0), false
		g.processes[0].Go(func() {
			name, _ := durable.WriteSealed(leader.host.FS, leader.dir, "block", make([]byte, 3*transfer.ChunkBytes))
			for i := 0; i < 5 && !held; i++ {
				held = leader.Files.HeldByMajority([]string{name})
			}
		})
		if g.write(5 * time.Second); !held || g.work[2] > 0 {
			t.Errorf("a majority holds the file: %v; the spare applied %d entries", held, g.work[2])
		}
	})
}

func TestADrainingLeaderHandsOverToTheMemberThatApplies(t *testing.T) {
	for seed := range breadth.Of[uint64](1, 4) {
		runTrio(t, seed, func(g *trio) {
			g.write(55 * time.Second)
			g.processes[0].Go(func() { g.hosts[0].Drain(5 * time.Second) })
			if longest := g.write(time.Second); longest > 300*time.Millisecond || g.replica(1).Leads() == 0 {
				t.Errorf("seed %d: writes stopped for %v, and b leads in term %d", seed, longest, g.replica(1).Leads())
			}
		})
	}
}

func TestASpareThatGetsNoCheckpointMakesItsOwn(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.hosts[0].Endpoint.Handle(rpc.KindFile, func(req *rpc.Request) { req.Reply(nil, rpc.Errorf(rpc.Failed, "unreadable")) })
		g.write(6 * time.Minute)
		if held := len(g.replica(2).log.slots); held > 30_000 || g.read(2) != g.acked {
			t.Errorf("the spare keeps %d entries in its log, and shows %d of %d", held, g.read(2), g.acked)
		}
	})
}

func TestASlowFollowerSkipsAheadAndTheSpareStandsIn(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.drag[1] = 100 * time.Millisecond // a tenth of the speed that it needs
		for range 7 {
			if g.write(time.Minute); len(g.replica(1).log.slots) > 20_000 {
				t.Fatalf("the slow follower keeps %d entries in its log", len(g.replica(1).log.slots))
			}
		}
		if c := g.replica(2); c.Resting() || c.Backlog() > 0 {
			t.Error("no follower is ready to take over")
		}
		if g.drag[1] = 0; g.read(1) != g.acked {
			t.Errorf("the slow follower shows %d entries of %d", g.read(1), g.acked)
		}
	})
}

// A copy that went on would put files under a machine that has begun to make and remove its own.
func TestASpareRousedInMidCopyEndsTheCopyFirst(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		var held *rpc.Request
		g.hosts[0].Endpoint.Handle(rpc.KindFile, func(req *rpc.Request) { held = req })
		for held == nil {
			g.write(100 * time.Millisecond)
		}
		spare := g.replica(2)
		files := func() []string {
			names, _ := spare.host.FS.List(spare.dir)
			return names
		}
		drafts := slices.DeleteFunc(files(), func(name string) bool { return disk.LabelOf(name) != "" })
		if len(drafts) != 1 {
			g.w.Fail(errors.New("the copy has no unfinished file to go by"))
		}
		copying := func() bool { return slices.Contains(files(), drafts[0]) }
		g.processes[2].Go(func() { _, _ = spare.Read(time.Minute) })
		for range 1000 {
			if g.w.Sleep(100 * time.Microsecond); copying() && !spare.Resting() {
				t.Error("the machine may write files while a copy is under way")
			}
		}
		if g.read(2) != g.acked || spare.Resting() {
			t.Error("the spare did not wake")
		}
		before := files()
		g.processes[0].Go(func() { g.hosts[0].fileServer.Serve(held) })
		if g.w.Sleep(100 * time.Millisecond); !slices.Equal(files(), before) {
			t.Errorf("a late chunk has changed the files from %v to %v", before, files())
		}
	})
}

func TestASpareWhoseMachineCannotOpenIsNotCaughtUp(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.unopened[2] = errors.New("the checkpoint has an unknown version")
		for minute := range 5 {
			if g.write(time.Minute + 5*time.Second); g.replica(2).Report().CaughtUp {
				t.Fatalf("it claims to be after %d minutes", minute+1)
			}
		}
		if g.unopened[2] = nil; g.read(2) != g.acked || !g.replica(2).Report().CaughtUp {
			t.Error("it did not recover")
		}
	})
}

// A file may be too large to copy before it is overdue. Resting drops a machine's unfinished work, so the spare
// would then never have that file, unless it stays awake for as long as making it takes.
func TestASpareWhoseCopiesNeverEndStaysAwakeEverLonger(t *testing.T) {
	const needed = 10 * time.Minute
	runTrio(t, 1, func(g *trio) {
		g.hosts[0].Endpoint.Handle(rpc.KindFile, func(*rpc.Request) {})
		for restedAt := g.w.Elapsed(); g.w.Elapsed()-restedAt < needed; g.write(10 * time.Millisecond) {
			if g.replica(2).Resting() {
				restedAt = g.w.Elapsed()
			}
			if g.w.Elapsed() > 4*needed {
				t.Errorf("the spare was never awake for %v", needed)
				return
			}
		}
		g.hosts[0].Endpoint.Handle(rpc.KindFile, g.hosts[0].fileServer.Serve)
		if g.write(10 * time.Millisecond); !g.replica(2).await(needed, func() bool { return g.replica(2).resting() }) {
			t.Error("it did not rest again")
		}
	})
}

func TestAReturningMemberSkipsTheLogThatItMissed(t *testing.T) {
	for seed := range breadth.Of[uint64](1, 4) {
		runTrio(t, seed, func(g *trio) {
			g.write(20 * time.Second)
			view := g.hosts[1].view.Load()
			g.processes[1].Kill()
			g.write(50 * time.Second)
			g.processes[1], g.work[1] = g.machines[1].Boot(), 0
			g.processes[1].Go(func() { g.start(1, "b", view) })
			// It copies the leader's checkpoint, and has the 1.2 s of work since that to replay.
			if g.w.Sleep(3 * time.Second); !g.replica(1).Report().CaughtUp {
				t.Errorf("seed %d: it is not ready: %+v", seed, g.replica(1).Report())
			}
			g.write(10 * time.Second)
			if b := g.replica(1); b.Resting() || b.Backlog() > 0 || !b.Report().CaughtUp || g.work[1] > 3000 || g.read(1) != g.acked {
				t.Errorf("seed %d: it applied %d entries of %d, and is not current", seed, g.work[1], g.acked)
			}
			if g.work[2] > 0 {
				t.Errorf("seed %d: the spare applied %d entries", seed, g.work[2])
			}
		})
	}
}

func TestLeadershipReturnsOnlyToAReplicaThatKeepsNoWriteWaiting(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(5 * time.Second)
		view := g.hosts[0].view.Load()
		g.processes[0].Kill()
		g.write(2 * time.Second)
		g.processes[0], g.drag[0] = g.machines[0].Boot(), 8*time.Millisecond // it gains a tenth of a second each second
		g.processes[0].Go(func() { g.start(0, "a", view) })
		g.w.Sleep(time.Second)
		if longest := g.write(3 * time.Minute); longest > 150*time.Millisecond || g.replica(0).Leads() == 0 {
			t.Errorf("writes stopped for %v, and a leads in term %d", longest, g.replica(0).Leads())
		}
	})
}

// A rolling restart goes on to the leader as soon as both followers say that they have caught up.
func TestAfterBothFollowersRestartOneIsCurrentBeforeBothAreCaughtUp(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(30 * time.Second)
		view := g.hosts[0].view.Load()
		for i, name := range []string{"b", "c"} {
			g.processes[i+1].Kill()
			g.write(5 * time.Second)
			g.drag[1] = 7 * time.Millisecond // it replays little faster than entries come
			g.processes[i+1] = g.machines[i+1].Boot()
			g.processes[i+1].Go(func() { g.start(i+1, name, view) })
			g.w.Sleep(time.Second)
			for !g.replica(1).Report().CaughtUp || !g.replica(2).Report().CaughtUp {
				g.write(5 * time.Second)
			}
			if g.replica(1).standing() != current && g.replica(2).standing() != current {
				t.Errorf("after %s has restarted, neither follower could take over", name)
			}
		}
	})
}

func TestARestartedFollowerWastesNoWorkBeforeItSkips(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		view := g.hosts[0].view.Load()
		g.write(5 * time.Second)
		g.processes[1].Kill()
		g.read(2) // the spare now covers for it
		g.write(5 * time.Second)
		g.drag[1], g.work[1] = 200*time.Millisecond, 0
		g.processes[1] = g.machines[1].Boot()
		g.processes[1].Go(func() { g.start(1, "b", view) })
		g.w.Sleep(10 * time.Second)
		if b := g.replica(1); !b.Resting() || !b.Report().CaughtUp || g.work[1] > 3 {
			t.Errorf("it applied %d entries, and reports %+v", g.work[1], b.Report())
		}
	})
}

func TestACopyThatIsDamagedBeforeItOpensIsMended(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.unopened[2] = errors.New("not yet")
		g.write(70 * time.Second)
		g.machines[2].Disk.FlipBit("groups/1/"+g.replica(2).note.Checkpoint.State, 0)
		g.unopened[2] = nil
		if g.write(5 * time.Second); !g.replica(2).Report().CaughtUp || g.read(2) != g.acked {
			t.Errorf("the spare is not whole again: %+v", g.replica(2).Report())
		}
	})
}

func TestLargeStrayFilesDoNotDelayAReplica(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		c := g.replica(2)
		g.processes[2].Go(func() {
			for _, label := range []string{"a", "b", "c", "d"} {
				w, _ := disk.CreateSealed(c.host.FS, c.dir, label)
				_, _ = w.Write(make([]byte, 3<<20))
				_, _ = w.Seal()
			}
			start := g.w.Elapsed()
			if err := c.checkpointer.discardStrays(c.note.Checkpoint); err != nil || g.w.Elapsed() > start+3*time.Millisecond {
				t.Errorf("discarding took %v: %v", g.w.Elapsed()-start, err)
			}
			sched.Sleep(c.host.Runtime, time.Second)
			if names, _ := c.host.FS.List(c.dir); !slices.Equal(names, c.note.Checkpoint.Files) {
				t.Errorf("the folder has %v, and the checkpoint %v", names, c.note.Checkpoint.Files)
			}
		})
		g.w.Sleep(10 * time.Second)
	})
}
