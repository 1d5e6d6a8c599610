package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// annexAt returns a single posting with one row, whose timestamp is given.
func annexAt(posted, stamp int64, amends bool) Annex {
	a := Annex{Block: Block{From: stamp, To: stamp + 1, Points: 1}, PostedFrom: posted, PostedTo: posted + 1}
	if a.Name = a.Label(); amends {
		a.Points, a.Amends = 0, 1
	}
	return a
}

func copiesOf(annexes ...Annex) (copies []AnnexCopy) {
	for _, a := range annexes {
		copies = append(copies, AnnexCopy{a, "copy of " + a.Name})
	}
	return copies
}

func TestCopiesOfAnnexesLeaveOutNoPosting(t *testing.T) {
	log, ed := newGroup(t)
	a, b, c := annexAt(floor, 30, false), annexAt(floor+1, 31, false), annexAt(floor+2, 32, false)
	log.catalog.Annexes = []Annex{a, b, c}
	merged := Merged([]Annex{a, b})
	merged.Name = merged.Label()
	mirror := func(from int64, annexes ...Annex) error {
		return ed.make(MirroringLate, Edit{Kind: MirrorAnnexes, From: from, AnnexCopies: copiesOf(annexes...)})
	}
	propose := func(e Edit) error {
		_, err := ed.Propose(e)
		return err
	}
	requireAfter := func(step string, err, wantErr error, copied, unmirrored, mergedSince []Annex) {
		t.Helper()
		if got := log.catalog; !errors.Is(err, wantErr) || !slices.Equal(got.AnnexCopies, copiesOf(copied...)) ||
			!slices.Equal(got.UnmirroredAnnexes(), unmirrored) || !slices.Equal(got.MergedSinceMirrored(), mergedSince) {
			t.Fatalf("%s gives %v, with the copies %v", step, err, got.AnnexCopies)
		}
	}
	intent, err := ed.Propose(Edit{Kind: Intend, Task: MirroringLate})
	if err != nil || !log.catalog.Uploads(intent) {
		t.Fatalf("the intent gives %v, or does not keep its objects", err)
	}
	err = propose(Edit{Kind: MirrorAnnexes, Task: MirroringLate, Intent: intent - 1, AnnexCopies: copiesOf(a)})
	requireAfter("a fallen intent", err, ErrOvertaken, nil, []Annex{a, b, c}, nil)
	err = errors.Join(propose(Edit{Kind: MergeAnnexes, Inputs: []string{a.Name, b.Name}, Annex: &merged}), mirror(0, a))
	requireAfter("copying one that was merged meanwhile", err, nil, []Annex{a}, []Annex{merged, c}, nil)
	requireAfter("copying the rest", mirror(a.PostedTo, b, c), nil, []Annex{a, b, c}, nil, []Annex{merged})
	requireAfter("copying the merged one", mirror(merged.PostedFrom, merged), nil, []Annex{merged, c}, nil, nil)
	requireAfter("copying one of its inputs", mirror(a.PostedTo, b), nil, []Annex{merged, c}, nil, nil)
	requireAfter("damage", propose(Edit{Kind: Damaged, Inputs: []string{"copy of " + merged.Name}}), nil, nil, []Annex{merged, c}, nil)
	requireAfter("copying past the damage", mirror(merged.PostedTo, c), ErrOvertaken, nil, []Annex{merged, c}, nil)
}

func TestARestoreAdoptsOnlyTheAnnexesWhoseCountsStayTrue(t *testing.T) {
	blockCopy := func(from, to int64) Copy { return Copy{Block: blockOf(from, to, 1), Object: blockOf(from, to, 1).Name} }
	cases := []struct {
		name           string
		annex          Annex
		change         func(*Manifest, *cluster.Origin)
		adopted, again int
	}{
		{name: "it amends a mirrored block", annex: annexAt(floor, 25, true), adopted: 1},
		{name: "it has new points of unmirrored time", annex: annexAt(floor, 45, false), adopted: 1},
		{name: "it amends unmirrored time", annex: annexAt(floor, 45, true), again: 1},
		{"it amends the tail", annexAt(floor, 45, true), func(m *Manifest, _ *cluster.Origin) { m.Backup = &Backup{Tail: new(blockCopy(40, 50))} }, 1, 0},
		{"it amends a missing tail", annexAt(floor, 45, true), func(m *Manifest, o *cluster.Origin) {
			m.Backup, o.Without = &Backup{Tail: new(blockCopy(40, 50))}, []string{"40-50"}
		}, 0, 1},
		{"it amends a missing block", annexAt(floor, 25, true), func(_ *Manifest, o *cluster.Origin) { o.Without = []string{"10-30"} }, 0, 1},
		{"it amends the cold part of one", annexAt(floor, 15, true), func(_ *Manifest, o *cluster.Origin) { o.Without = []string{"10-30"} }, 1, 0},
		{"a stranded block may have its points", annexAt(floor, 35, false), func(m *Manifest, _ *cluster.Origin) { m.Stranded = []Copy{blockCopy(30, 40)} }, 0, 1},
		{"it is stranded", annexAt(floor, 25, false), func(m *Manifest, _ *cluster.Origin) { m.Stranded, m.AnnexCopies = filesOf(m.AnnexCopies), nil }, 0, 1},
		{"it is missing", annexAt(floor, 25, false), func(m *Manifest, o *cluster.Origin) { o.Without = []string{m.AnnexCopies[0].Object} }, 0, 0},
	}
	for _, c := range cases {
		m := &Manifest{Catalog: Catalog{Below: 20, Shut: 30, Sealed: 40, Mirrored: 40, Copies: []Copy{blockCopy(10, 30)}, AnnexCopies: copiesOf(c.annex)}}
		origin := &cluster.Origin{URL: "source", Sealed: 40, Reclaims: true}
		if c.change != nil {
			c.change(m, origin)
		}
		first, err := m.Restored(origin)
		if err != nil || len(first.Annexes) != c.adopted || len(m.Adopted(origin)) != c.adopted || len(first.Stranded) != c.again ||
			first.BorrowsStranded() != (c.again > 0) || first.PostableFrom() != m.Below {
			t.Errorf("when %s, the restore gives %v and %+v", c.name, err, first)
		}
	}
}
