package cold

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestAnObjectWithTheBytesOfAnotherIsDamaged(t *testing.T) {
	for kind, fileOf := range map[string]func(segment) objstore.File{"summaries": objstore.FileOf[point.Summaries], "points": objstore.FileOf[point.Series]} {
		r := coldtest.New(t, time.Second)
		r.Config.KeepRaw = true
		_, k := newLeader(r)
		r.MustRun(k, 150*time.Second, time.Second)
		var own, other objstore.File
		for i, s := range r.Applied.Segments {
			if twin := slices.IndexFunc(r.Applied.Segments[:i], func(e segment) bool { return fileOf(e).Size == fileOf(s).Size && e.Points == s.Points }); twin >= 0 {
				own, other = fileOf(s), fileOf(r.Applied.Segments[twin])
			}
		}
		stale := make([]byte, other.Size)
		if err := r.Objects.ReadAt(other.Stripe(0), stale, 0); err != nil {
			t.Fatalf("no two files of %s are alike: %v", kind, err)
		}
		r.PutObject(own.Stripe(0), stale)
		tier := NewTier(r, r.Objects, 1<<20)
		_, summaries := flatten(tier.Summaries(r.Applied, everything))
		_, points := flatten(blocktest.Summarize(tier.Raw(r.Applied, everything), int64(r.Config.ColdBucket)))
		if err := errors.Join(summaries, points); !errors.Is(err, objstore.ErrDamaged) {
			t.Errorf("a read of stale %s gives %v", kind, err)
		}
	}
}

func TestLabelsWithTheBytesOfAnEarlierVersionAreDamaged(t *testing.T) {
	r := newEditRig(t, false)
	relabel := func() objstore.File {
		if _, _, err := r.keeper.tier.Relabel(r.keeper.group, r.keeper.editor, nil, labels.Import{Batches: []*labels.File{oneLabel(t)}}, false); err != nil {
			t.Fatal(err)
		}
		return objstore.FileOf[point.Summaries](catalog.LabelsOf(r.Applied))
	}
	earlier := relabel()
	stale := make([]byte, earlier.Size)
	if err := r.Objects.ReadAt(earlier.Stripe(0), stale, 0); err != nil {
		t.Fatal(err)
	}
	r.PutObject(relabel().Stripe(0), stale)
	if _, err := objstore.OpenLabels(r.Objects, catalog.LabelsOf(r.Applied)); !errors.Is(err, objstore.ErrDamaged) {
		t.Errorf("opening them gives %v", err)
	}
}
