package consensus

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// restart boots a node again on the view that it had, after a change to its disk.
func (g *trio) restart(i int, change func(*sim.Disk)) {
	name, view := g.hosts[i].Name, g.hosts[i].view.Load()
	g.processes[i].Kill()
	change(g.machines[i].Disk)
	g.processes[i] = g.machines[i].Boot()
	g.processes[i].Go(func() { g.start(i, name, view) })
	g.w.Sleep(clearTimeout + time.Second)
}

// follow gives a node a newer view, with a change to the group.
func (g *trio) follow(i int, change func(*cluster.Group)) {
	view := *g.hosts[i].view.Load()
	view.Revision, view.Groups = view.Revision+1, slices.Clone(view.Groups)
	change(&view.Groups[1])
	g.processes[i].Go(func() { g.hosts[i].Follow(&view) })
	g.w.Sleep(5 * time.Second)
}

func (g *trio) files(i int, prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.machines[i].Disk.Files())), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func TestOnlyAReadErrorThatLastsSetsAReplicaAside(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		for _, length := range []time.Duration{readErrorPatience / 2, 2 * readErrorPatience} {
			g.write(80 * time.Second)
			// The spare has to read back what it logged at rest.
			spare := g.replica(2)
			spare.locked(func() { spare.log.evict(spare.committed, 0) })
			g.readers[2].failure = syscall.EIO
			g.processes[2].Go(func() { _, _ = spare.Read(time.Second) })
			g.w.Sleep(length)
			g.readers[2].failure = nil
			g.w.Sleep(time.Second)
			if lasting := length > readErrorPatience; lasting != (len(g.hosts[2].Aside()) == 1) || !lasting && g.read(2) != g.acked {
				t.Errorf("after errors for %v, these are set aside: %+v", length, g.hosts[2].Aside())
			}
		}
		// The view still names it, and it has no memory of its votes.
		g.restart(2, func(*sim.Disk) {})
		g.follow(2, func(*cluster.Group) {})
		if g.replica(2) != nil || len(g.hosts[2].Aside()) != 1 {
			t.Error("the replica started again, or its copy went")
		}
	})
}

func TestAReplicaThatIsNoLongerNamedGoesOnlyOnItsLeadersWord(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(70 * time.Second)
		state := g.replica(2).note.Checkpoint.State
		mendA, mendB := g.w.Cut("c", "a"), g.w.Cut("c", "b")
		g.follow(2, func(group *cluster.Group) { group.Members = group.Members[:2] })
		g.restart(2, func(*sim.Disk) {})
		g.w.Sleep(time.Minute)
		kept := strings.Join(g.files(2, "aside"), " ")
		if g.replica(2) != nil || !strings.Contains(kept, state) || !strings.Contains(kept, ".log") {
			t.Errorf("it keeps only %s", kept)
		}
		mendA()
		mendB()
		view := *g.hosts[2].view.Load()
		view.Settings.Replicas = 2
		g.hosts[2].view.Store(&view)
		if g.w.Sleep(5 * time.Second); len(g.files(2, "aside"))+len(g.files(2, durable.GroupsDir)) > 0 {
			t.Errorf("it still keeps %v", g.files(2, ""))
		}
	})
}

func TestAReplicaThatHasJustStartedTellsOfItsPresentVoters(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		for i := range g.hosts {
			g.follow(i, func(group *cluster.Group) { group.Members, group.Revision = group.Members[:2], 2 })
		}
		view := g.hosts[1].view.Load()
		g.processes[1].Kill()
		g.processes[1] = g.machines[1].Boot()
		g.processes[1].Go(func() {
			g.start(1, "b", view)
			if voters := g.replica(1).Report().Voters; !slices.Equal(voters, []uint64{1, 2}) {
				t.Errorf("it tells of the voters %v", voters)
			}
		})
		g.w.Sleep(2 * clearTimeout)
	})
}

func TestALogThatHasLostACheckpointIsNotBelieved(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(70 * time.Second)
		// Only the log goes back, and no witness can say so.
		fs := g.hosts[1].FS
		segments, err := fs.List(durable.LogDir)
		err = errors.Join(err, fs.MakeDir("old"))
		for _, name := range segments {
			if disk.LabelOf(name) != "" {
				err = errors.Join(err, fs.Link(path.Join(durable.LogDir, name), path.Join("old", name)))
			}
		}
		if err := errors.Join(err, fs.SyncDir("old")); err != nil {
			t.Fatal(err)
		}
		g.write(70 * time.Second)
		state := g.replica(1).note.Checkpoint.State
		g.processes[0].Kill()
		g.processes[2].Kill()
		g.restart(1, func(*sim.Disk) {
			p := g.machines[1].Boot()
			_ = p.FS().RemoveAll(durable.LogDir)
			_ = p.FS().Rename("old", durable.LogDir)
			p.Kill()
		})
		if kept := strings.Join(g.files(1, "aside"), " "); g.replica(1) != nil || !strings.Contains(kept, state) {
			t.Errorf("it runs on the old log, or keeps only %s", kept)
		}
	})
}

func TestALogThatWasCutShortDoesNotCountAsSound(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(5 * time.Second)
		// The log goes back to a state with no visible damage, and only the list of files shows that it went further.
		earlier := g.machines[1].Disk.Copy()
		g.write(70 * time.Second)
		list := g.replica(1).note.Note().Value
		g.processes[0].Kill()
		g.processes[2].Kill()
		g.restart(1, func(d *sim.Disk) {
			d.Restore(earlier)
			p := g.machines[1].Boot()
			if _, err := durable.WriteSealed(p.FS(), durable.GroupDir(1), durable.ListLabel, list); err != nil {
				t.Error(err)
			}
			p.Kill()
		})
		if copies := g.hosts[1].Aside(); len(copies) != 1 || copies[0].Sound || copies[0].Whole {
			t.Errorf("these are set aside: %+v", copies)
		}
	})
}

func TestNoFileIsDiscardedWhileTheCheckpointLacksOne(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(70 * time.Second)
		state := "groups/1/" + g.replica(1).note.Checkpoint.State
		if err := g.hosts[1].FS.Rename(state, "groups/1/older.1"); err != nil {
			t.Fatal(err)
		}
		g.follow(1, func(group *cluster.Group) {
			group.Members = []cluster.Member{{Replica: 9, Inherits: 2, Node: "b", Disk: g.hosts[1].Disk()}}
		})
		// Replica 9 tries to open for some seconds, finds that no peer has the file, and stands aside with all that it has.
		copies := g.hosts[1].Aside()
		if len(copies) != 1 || copies[0].Replica != 9 {
			t.Fatalf("these are set aside: %+v", copies)
		}
		for _, dir := range []string{durable.GroupDir(1), cluster.AsideFolder(1, copies[0].ID)} {
			if !slices.Contains(g.files(1, dir), dir+"/older.1") {
				t.Errorf("%s keeps only %v", dir, g.files(1, dir))
			}
		}
	})
}

func TestALogThatTakesNoWriteIsReportedUntilItDoes(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		for _, full := range []bool{true, false} {
			g.machines[1].Disk.Full = full
			g.write(2 * stuckAfter)
			if problems := g.hosts[1].Problems(); (len(problems) == 1) != full || g.replica(1).Report().CaughtUp == full {
				t.Errorf("with a full disk (%v), it reports %v and %+v", full, problems, g.replica(1).Report())
			}
		}
	})
}

func TestACopyWithAHoleClosesNoGapButThatOfTheRebuilding(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		h, last := g.hosts[1], cluster.Stamp{Leadership: 77, Index: 50}
		h.Quarantine.Salvage = func(s quarantine.Surplus) (quarantine.Leftover, error) {
			return quarantine.Leftover{}, s.Replay(func([]byte, quarantine.Standing) error { return nil })
		}
		holed := quarantine.Record{Replica: durable.Replica{Group: 1, ID: 9}, Lineage: durable.Lineage{{ID: last.Leadership, Term: 2, First: 2}}, Reach: 10, HoleEnd: 12, End: last.Index}
		holed.Hard.Commit, holed.Replica.Checkpoint.Index = last.Index, holed.Reach
		if err := h.Quarantine.Keep(holed); err != nil {
			t.Fatal(err)
		}
		const rebuilding, other = 101, 103
		own := h.Aside()[0].ID
		g.follow(1, func(group *cluster.Group) {
			group.Losses = []cluster.KnownLoss{{ID: rebuilding, Needed: 2, Awaits: []uint64{own, other}}, {ID: own, Shown: last}, {ID: other, Shown: last}}
		})
		if report := h.Aside()[0]; !slices.Equal(report.Closes, []uint64{rebuilding}) || report.Surplus.ID != own {
			t.Errorf("it closes %v, and shows %+v", report.Closes, report.Surplus)
		}
	})
}
