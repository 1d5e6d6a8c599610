package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// forgetLabels has each of some histories import version 2 of the labels. The group forgets them all, and marks that version as missing.
func forgetLabels(r *coldtest.Rig, histories int) (files []segment) {
	relabel := func() {
		l, k := newLeader(r)
		if _, _, err := k.tier.Relabel(l, k.editor, nil, labels.Import{Batches: []*labels.File{oneLabel(r.T)}}, false); err != nil {
			r.T.Fatal(err)
		}
	}
	relabel()
	old, hidden := r.Applied, map[string][]byte{}
	for range histories {
		before := r.Names()
		relabel()
		files, r.Applied = append(files, catalog.LabelsOf(r.Applied)), old
		_ = r.Objects.List("", func(name string, size int64) error { // The next history must not know of this one.
			if !slices.Contains(before, name) && size > 0 && strings.Contains(name, "manifest-") {
				hidden[name] = make([]byte, size)
			}
			return nil
		})
		for name, data := range hidden {
			_, _ = r.Objects.ReadAt(name, data, 0), r.Objects.Delete(name)
		}
	}
	for name, data := range hidden {
		r.PutObject(name, data)
	}
	_, k := newLeader(r)
	edit, _ := LostTables(k.folder, r.Applied, cluster.Tables{Labels: 2})
	if _, err := k.editor.Propose(edit); err != nil {
		r.T.Fatal(err)
	}
	return files
}

func TestTheSweepKeepsWhatMayLeadToAMissingTable(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	file := forgetLabels(r, 1)[0]
	run := func(while time.Duration) {
		l, k := newLeader(r)
		l.Before = func(call string) error {
			if call == "commit" || k.editor.Catalog().Intent(catalog.Labelling) == nil {
				return nil
			}
			return errors.New("the copy fails")
		}
		_ = r.Run(k, while, time.Second)
	}
	for range 2 * catalog.KeptEras {
		run(time.Second)
	}
	ages := agesOf(&r.Config)
	run(r.Config.ColdRetention + 2*ages.wait + 2*ages.sweep)
	if !slices.Contains(r.Names(), objstore.LastObjectOf(file)) || !isMissing(catalog.LabelsOf(r.Applied)) {
		t.Fatalf("the labels are %+v, and the bucket has %v", catalog.LabelsOf(r.Applied), r.Names())
	}
	_, k := newLeader(r)
	r.MustRun(k, ages.sweep, time.Second)
	if got := catalog.LabelsOf(r.Applied); got.Damaged || got.Salt != file.Salt || got.LabelVersion != 3 || !strings.HasPrefix(got.Name, k.folder) {
		t.Errorf("the labels are %+v, and not a copy of %+v", got, file)
	}
}

func TestAMissingTableIsNotGuessedBetweenTwoHistories(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	forgetLabels(r, 2)
	_, k := newLeader(r)
	if r.MustRun(k, k.ages.sweep, time.Second); !isMissing(catalog.LabelsOf(r.Applied)) {
		t.Errorf("the labels are %+v", catalog.LabelsOf(r.Applied))
	}
}
