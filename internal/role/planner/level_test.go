package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// fills returns the part of each disk that is in use.
func (f *farm) fills() map[string]float64 {
	fills := map[string]float64{}
	for _, g := range dataGroups(f.view) {
		for _, m := range g.Members {
			fills[m.Node] += fraction(f.bytes[g.ID], f.machines[m.Node].disk)
		}
	}
	return fills
}

// copiesSince counts the replicas of over a gigabyte that were copied after so many changes.
func (f *farm) copiesSince(changes int) (copies int) {
	for _, c := range f.changes[changes:] {
		copies += len(c.Add) * oneIf(!c.New && f.bytes[c.Group] > gigabyte)
	}
	return copies
}

func filledFarm(t *testing.T, stores int, share float64, zones ...string) *farm {
	f := newFarm(newWorld(t, 1, stores, zones...).addCollectors(12, true), 60, 0.3)
	f.fill(100*gigabyte, share)
	f.run(time.Minute)
	return f
}

func (f *farm) addWithDisk(zone string, disk int64) {
	const name = "new"
	f.add(name)
	f.view.Node(name).Zone, f.machines[name].disk = zone, disk
}

func TestANewStoreRelievesTheFullestDisks(t *testing.T) {
	for _, c := range []struct {
		stores, copies int
		zones          []string
	}{{3, 3, []string{""}}, {9, 2, []string{""}}, {15, 2, []string{"a", "b", "c"}}} {
		t.Run(fmt.Sprint(c.stores, " stores"), func(t *testing.T) {
			f := filledFarm(t, c.stores, 0.8, c.zones...)
			fullest, changes, groups := storeName(c.stores-3), len(f.changes), len(f.view.Groups)
			f.machines[fullest].taken = 17 * gigabyte
			f.addWithDisk(c.zones[0], 100*gigabyte)
			f.run(25 * time.Minute)
			fills := f.fills()
			if fills[fullest] > 0.7 || fills["new"] < 0.35 || fills["new"] > 0.6 || slices.Max(slices.Collect(maps.Values(fills))) > 0.81 {
				t.Errorf("the disks are filled to %.2v", fills)
			}
			if copies, added := f.copiesSince(changes), len(f.view.Groups)-groups; copies != c.copies || added > 3 || f.busiest() > storeBand.tooHigh {
				t.Errorf("it took %d copies and %d new groups, and the busiest store has %.2f times the mean load", copies, added, f.busiest())
			}
			for _, g := range dataGroups(f.view) {
				zones := map[string]bool{}
				for _, m := range g.Members {
					zones[f.view.Node(m.Node).Zone] = true
				}
				if len(zones) != len(c.zones) || len(g.Members) != 3 {
					t.Errorf("group %d has the members %v", g.ID, g.Members)
				}
			}
		})
	}
}

func TestStoredBytesStayWhereAMoveGainsLittle(t *testing.T) {
	for what, change := range map[string]func(*farm){
		"all disks are nearly full": func(f *farm) { f.fill(100*gigabyte, 0.93) },
		"the groups differ by half": func(f *farm) {
			for id := range f.bytes {
				f.bytes[id] = f.bytes[id] * int64(16+id) / 20
			}
		},
		"one disk is ten times larger": func(f *farm) { f.machines[storeName(4)].disk *= 10 },
		"a store joins disks that are nearly empty": func(f *farm) {
			f.fill(100*gigabyte, 0.08)
			f.addWithDisk("", 100*gigabyte)
		},
		"a store with a small disk joins": func(f *farm) { f.addWithDisk("", 30*gigabyte) },
		"a store joins with the autopilot off": func(f *farm) {
			f.view.Settings.Autopilot = false
			f.addWithDisk("", 100*gigabyte)
		},
	} {
		f := filledFarm(t, 9, 0.6)
		changes := len(f.changes)
		change(f)
		if f.run(3 * time.Minute); f.copiesSince(changes) > 0 {
			t.Errorf("when %s, it makes %+v", what, f.changes[changes:])
		}
	}
}

func TestASmallDiskThatFillsGivesUpAReplicaOnce(t *testing.T) {
	f := filledFarm(t, 9, 0.3)
	small, changes := storeName(4), len(f.changes)
	f.machines[small].disk = 34 * gigabyte
	f.run(20 * time.Minute)
	if f.copiesSince(changes) != 1 || f.fills()[small] > 0.7 || slices.ContainsFunc(f.view.Nodes, func(n cluster.Node) bool { return n.Full }) {
		t.Errorf("it makes %+v, and the disks are filled to %.2v", f.changes[changes:], f.fills())
	}
}
