package hot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func TestAnAnnexWithTheBytesOfAnotherIsDamaged(t *testing.T) {
	for _, points := range []int64{1, 5000} {
		g := newLateTrio(t)
		g.now = 9000e9
		g.raiseFloor(8000e9)
		for _, meter := range []string{"a", "b"} {
			var rows []row
			for random, second := rand.New(rand.NewPCG(1, 1)), int64(1); second <= points; second++ {
				rows = append(rows, reading(meter, second, float64(random.Int32())))
			}
			g.send(rows)
		}
		g.leader.save()
		annexes := g.leader.Catalog().Annexes
		stale, err := os.ReadFile(filepath.Join(g.leader.dir, annexes[0].Name))
		if check(err); annexes[0].Bytes != annexes[1].Bytes {
			t.Fatalf("the annexes differ in size: %v", annexes)
		}
		check(os.WriteFile(filepath.Join(g.leader.dir, annexes[1].Name), stale, 0o600))

		var damage *disk.CorruptError
		snapshot := g.leader.Snapshot()
		if rows, err := readAll(snapshot.Scan(everything)); !errors.As(err, &damage) {
			t.Errorf("a scan gives %v and %v", rows, err)
		}
		snapshot.Release()
		g.raiseFloor(10000e9)
		if _, err := g.leader.MergeFreshAnnexes(); !errors.As(err, &damage) || len(g.leader.Catalog().Annexes) != 2 {
			t.Errorf("with %d points, a merge gives %v", points, err)
		}
	}
}

// Every page of a twin's file passes its checksum in the place of the leader's own.
func TestNoOutputReplacesAFileWithTheBytesOfAnother(t *testing.T) {
	drain := func(step func() (bool, error)) (err error) {
		for more := true; more && err == nil; {
			more, err = step()
		}
		return err
	}
	read := func(m *member) error {
		_, err := m.read(everything)
		return err
	}
	for name, c := range map[string]struct {
		files string
		work  func(*member) error
	}{
		"a read of a run":   {"run*", read},
		"a read of a block": {"block-*", read},
		"a seal":            {"run*", func(m *member) error { return drain(m.Seal) }},
		"a merge":           {"block-*", func(m *member) error { return drain(m.Merge) }},
		"a handover": {"block-*", func(m *member) error {
			snapshot := m.SealedSnapshot()
			defer snapshot.Release()
			return snapshot.Prove(0, 30e9, nil)
		}},
	} {
		var g *lateTrio
		var files []string
		for twin := range 2 {
			g = newLateTrio(t)
			var rows []row
			for random, i := rand.New(rand.NewPCG(1, 1)), 0; i < 6000; i++ {
				rows = append(rows, reading(fmt.Sprint("m", i%500), int64(1+i/500), float64(1<<22+twin+random.IntN(1<<16))))
			}
			g.send(rows)
			g.raiseFloor(30e9)
			if g.each((*member).save); c.files != "run*" {
				check(drain(g.leader.Seal))
			}
			found, err := filepath.Glob(filepath.Join(g.leader.dir, c.files))
			check(err)
			files = append(files, found[0])
		}
		stale, err := os.ReadFile(files[0])
		check(errors.Join(err, os.WriteFile(files[1], stale, 0o600)))
		if damage, ok := errors.AsType[*disk.CorruptError](c.work(g.leader)); !ok || damage.Path != filepath.Base(files[1]) {
			t.Errorf("%s finds %v", name, damage)
		}
	}
}

func TestASmallBlockWithTheBytesOfAnotherIsNotRead(t *testing.T) {
	g := newLateTrio(t)
	g.send([]row{reading("a", 2, 202), reading("a", 3, 203)})
	g.raiseFloor(4e9)
	g.each((*member).save)
	for len(g.leader.Catalog().Blocks) < 2 {
		if worked, err := g.leader.Seal(); !worked {
			t.Fatalf("nothing is sealed: %v", err)
		}
	}
	blocks := g.leader.Catalog().Blocks
	stale, err := os.ReadFile(filepath.Join(g.leader.dir, blocks[0].Name))
	check(errors.Join(err, os.WriteFile(filepath.Join(g.leader.dir, blocks[1].Name), stale, 0o600)))
	var damage *disk.CorruptError
	if rows, err := g.leader.read(everything); !errors.As(err, &damage) {
		t.Errorf("a scan gives %v and %v", rows, err)
	}
}
