package cold

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// withUnsaltedFiles returns a group whose segments and labels are as cluster format 3 wrote them.
func withUnsaltedFiles(t *testing.T) *coldtest.Rig {
	r := coldtest.New(t, time.Second)
	l, k := newLeader(r)
	r.MustRun(k, 150*time.Second, time.Second)
	work := labels.Import{Batches: []*labels.File{oneLabel(t)}, Bucket: second, Pause: func() error { return nil }}
	if _, _, err := k.tier.Relabel(l, k.editor, nil, work, false); err != nil {
		t.Fatal(err)
	}
	r.Config.HotRetention, r.Config.ColdRetention = r.Config.HotRetention+day, r.Config.ColdRetention+day
	old, labour := *r.Applied, &objstore.Labour{Store: k.tier.Store}
	old.Segments, old.Labels = nil, nil
	for _, salted := range catalog.FilesOf(r.Applied) {
		s := salted
		s.Salt = 0
		err := labour.PutFile(objstore.FileOf[point.Summaries](s), func() error { return nil }, func(out io.Writer) error {
			if s.LabelVersion > 0 {
				_, err := work.Write(out)
				return err
			}
			w := summary.NewWriter(out, summary.Window{From: s.From, To: s.To, Bucket: int64(r.Config.ColdBucket)})
			err := block.Each(k.tier.Summaries(r.Applied, selectorOf(s)), w.Add)
			info, failure := w.Close()
			s.SummaryBytes, s.Rows = info.Size, info.Rows
			return errors.Join(err, failure)
		})
		if err != nil {
			t.Fatal(err)
		}
		catalog.AddFile(&old, s)
	}
	r.Applied = &old
	audit(r, r.Applied)
	return r
}

func TestAnUnsaltedSegmentWithTheBytesOfAnotherIsDamaged(t *testing.T) {
	r := withUnsaltedFiles(t)
	segments := r.Applied.Segments
	for i, s := range segments {
		twin := slices.IndexFunc(segments[:i], func(e segment) bool { return e.SummaryBytes == s.SummaryBytes && e.Rows == s.Rows && e.From != s.From })
		if twin < 0 {
			continue
		}
		s.Name = segments[twin].Name
		if _, err := objstore.OpenTiled(r.Objects, s, summary.NewCache(1<<20)); !errors.Is(err, objstore.ErrDamaged) {
			t.Errorf("opening it gives %v", err)
		}
		return
	}
	t.Fatal("no two files are alike")
}

func TestUnsaltedFilesAreRewritten(t *testing.T) {
	r := withUnsaltedFiles(t)
	_, k := newLeader(r)
	settle(r, k)
	if i := slices.IndexFunc(catalog.FilesOf(r.Applied), func(s segment) bool { return s.Salt == 0 }); i >= 0 {
		t.Fatalf("%+v is left", catalog.FilesOf(r.Applied)[i])
	}
	audit(r, r.Applied)
	file, err := objstore.OpenLabels(r.Objects, catalog.LabelsOf(r.Applied))
	if err != nil {
		t.Fatal(err)
	}
	if rows := file.ScanAll(); !rows.Next() || string(rows.Meter) != "a" || string(rows.Rows[0].Values[0]) != "F1" {
		t.Errorf("the labels have %+v: %v", rows.Rows, rows.Err)
	}
}
