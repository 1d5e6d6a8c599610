package cold

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func TestFirstLabelsThatAreCutShortLookLikeNoLoss(t *testing.T) {
	header, headerErr := labels.ParseHeader([]string{"meter", "feeder"})
	batch := labels.NewBatch(&header)
	batch.Add([]string{"a", "F1"}, 0)
	data, batchErr := batch.Take()
	file, err := labels.Open(bytes.NewReader(data), int64(len(data)), "batch")
	if err := errors.Join(headerErr, batchErr, err); err != nil {
		t.Fatal(err)
	}
	r := newEditRig(t, false)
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
