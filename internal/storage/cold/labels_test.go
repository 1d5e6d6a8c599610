package cold

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func oneLabel(t *testing.T) *labels.File {
	header, headerErr := labels.ParseHeader([]string{"meter", "feeder"})
	batch := labels.NewBatch(&header)
	batch.Add([]string{"a", "F1"}, 0)
	data, batchErr := batch.Take()
	file, err := labels.Open(bytes.NewReader(data), int64(len(data)), "batch")
	if err := errors.Join(headerErr, batchErr, err); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestLabelsAreAcknowledgedOnlyOnceAManifestNamesThem(t *testing.T) {
	r, named := newEditRig(t, false), false
	r.keeper.tier.Bucket.Bucket = checkedPuts{r.leader, func(name string) {
		named = named || strings.Contains(name, "manifest-") && catalog.LabelsOf(r.Applied).LabelVersion == 1
	}}
	_, _, err := r.keeper.tier.Relabel(r.keeper.group, r.keeper.editor, nil, labels.Import{Batches: []*labels.File{oneLabel(t)}}, false)
	if err != nil || !named {
		t.Fatalf("no manifest names the labels (%v)", err)
	}
}

func TestFirstLabelsThatAreCutShortLookLikeNoLoss(t *testing.T) {
	r, file := newEditRig(t, false), oneLabel(t)
	r.keeper.tier.Bucket.Bucket = checkedPuts{r.leader, func(name string) {
		reports, err := backup.NewArchive(r, r.Objects).Check(false)
		if err != nil || slices.ContainsFunc(reports, func(g backup.GroupReport) bool { return len(g.Problems) > 0 }) {
			t.Errorf("after %s was put, the check gives %+v: %v", name, reports, err)
		}
	}}
	work := labels.Import{Batches: []*labels.File{file}}
	if version, _, err := r.keeper.tier.Relabel(r.keeper.group, r.keeper.editor, nil, work, false); version != 1 || err != nil {
		t.Fatalf("the import made version %d: %v", version, err)
	}
}
