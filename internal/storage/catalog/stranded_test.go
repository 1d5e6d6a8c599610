package catalog

import (
	"errors"
	"slices"
	"testing"
)

func TestAGroupThatIsMadeAgainReclaimsTheMirroredTimeThatItLacks(t *testing.T) {
	log, ed := newGroup(t)
	for next := log.catalog.NextToMirror(); next != nil; next = log.catalog.NextToMirror() {
		if err := ed.make(Mirroring, Edit{Kind: Mirror, Copy: &Copy{Block: *next, Object: "copy of " + next.Name}}); err != nil {
			t.Fatal(err)
		}
	}
	lost := log.catalog
	log.catalog, log.rebuiltAt = new(Catalog), 1
	ed = NewEditor(log, 4)
	if _, err := ed.Propose(Edit{Kind: Resume, Lost: lost}); err != nil {
		t.Fatal(err)
	}
	reclaim := func(b Block) error { return ed.make(Merging, Edit{Kind: Reclaim, Blocks: []Block{b}}) }
	if err := reclaim(lost.Blocks[0]); !errors.Is(err, ErrOvertaken) || !log.catalog.InBucket("copy of 20-30") {
		t.Fatalf("time that is not sealed gave %v, in %+v", err, log.catalog)
	}
	own := blockOf(42, 44, 1)
	if err := ed.make(Sealing, Edit{Kind: Seal, From: 20, To: 50, Blocks: []Block{own}}); err != nil {
		t.Fatal(err)
	}
	first, second, again, clashing := reclaim(lost.Blocks[1]), reclaim(lost.Blocks[0]), reclaim(lost.Blocks[0]), reclaim(lost.Blocks[2])
	if first != nil || second != nil || !errors.Is(again, ErrOvertaken) || !errors.Is(clashing, ErrOvertaken) {
		t.Fatalf("the edits gave %v, %v, %v and %v", first, second, again, clashing)
	}
	if c := log.catalog; !slices.Equal(Names(c.Blocks), []string{"20-30", "30-40", "42-44"}) || *c.NextToMirror() != own {
		t.Fatalf("the catalog is %+v", c)
	}
	if !log.catalog.InBucket("copy of 40-50") {
		t.Fatalf("a block of one point has displaced a copy of ten in %+v", log.catalog)
	}
	if _, err := ed.Propose(Edit{Kind: Absorb, Inputs: []string{"copy of 40-50"}}); err != nil || len(log.catalog.Stranded) > 0 {
		t.Fatalf("absorbing it gave %v, in %+v", err, log.catalog)
	}
}

func TestASurvivorKeepsTheLostHistorysCopiesOfItsBlocksInOrder(t *testing.T) {
	for merged, want := range map[int]int{-1: 3, 0: 0, 1: 1} {
		log, ed := newGroup(t)
		survivor := log.catalog
		for next := log.catalog.NextToMirror(); next != nil; next = log.catalog.NextToMirror() {
			if err := ed.make(Mirroring, Edit{Kind: Mirror, Copy: &Copy{Block: *next, Object: "copy of " + next.Name}}); err != nil {
				t.Fatal(err)
			}
		}
		lost := log.catalog
		if merged >= 0 {
			lost.Copies[merged].Name = "another"
		}
		log.catalog, log.rebuiltAt = survivor, 1
		if _, err := NewEditor(log, 4).Propose(Edit{Kind: Resume, Lost: lost}); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(log.catalog.Copies, lost.Copies[:want]) {
			t.Errorf("with another block in place %d, the copies are %+v", merged, log.catalog.Copies)
		}
	}
}
