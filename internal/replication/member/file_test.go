package member

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func TestTheViewFileIsReadAsFarAsItIsWhole(t *testing.T) {
	const revisions = maxRecords + 3 // so the file is written anew, and then has three records
	dir := t.TempDir()
	var w viewWriter
	defer w.close()
	view := cluster.EmptyView()
	for view.Cluster = "x"; view.Revision < revisions; {
		view.Revision++
		if err := w.save(disk.OS(dir), view); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(dir, viewFile)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for offset, want := range map[int]uint64{len(whole): revisions, len(whole) - 1: revisions - 1, len(whole) / 2: revisions - 2, 5: 0} {
		damaged := slices.Concat(whole, []byte{0})
		damaged[offset] ^= 0x40
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readView(disk.OS(dir)); err != nil || got.Revision != want {
			t.Errorf("with damage at byte %d, loaded %+v, %v; want revision %d", offset, got, err, want)
		}
	}
}

func TestALongTimelineIsStoredAndLoadedWithoutCopiesOfItsText(t *testing.T) {
	const schemes, reasonBytes = 400, 64 << 10
	view := cluster.EmptyView()
	for i := range timeline.PartitionID(schemes) {
		next := timeline.Scheme{Version: timeline.Version(i + 1), Effective: int64(i) * 1e6, Begins: []timeline.Partition{{ID: i + 1}}, Reason: strings.Repeat("x", reasonBytes)}
		if i > 0 {
			next.Ends = []timeline.PartitionID{i}
		}
		var err error
		if view.Timeline, err = view.Timeline.Append(next); err != nil {
			t.Fatal(err)
		}
	}
	view.Cluster, view.Revision, view.Clock.Version, view.Clock.Hash = "x", 1, schemes, view.Timeline.Hash()
	fsys := &largestAccess{FS: disk.OS(t.TempDir())}
	var w viewWriter
	defer w.close()
	if err := w.save(fsys, view); err != nil {
		t.Fatal(err)
	}
	got, err := readView(fsys)
	if err != nil || !reflect.DeepEqual(got.Timeline.Schemes(), view.Timeline.Schemes()) || fsys.bytes > 4*reasonBytes {
		t.Errorf("it took a buffer of %d bytes, or came back changed: %v", fsys.bytes, err)
	}
}

// largestAccess notes the largest buffer that is read into or written from.
type largestAccess struct {
	disk.FS
	bytes int
}

type notedFile struct {
	disk.File
	largest *int
}

func (l *largestAccess) Open(name string) (disk.File, error) {
	file, err := l.FS.Open(name)
	return notedFile{file, &l.bytes}, err
}

func (l *largestAccess) Create(name string) (disk.File, error) {
	file, err := l.FS.Create(name)
	return notedFile{file, &l.bytes}, err
}

func (f notedFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.largest = max(*f.largest, len(p))
	return f.File.ReadAt(p, offset)
}

func (f notedFile) WriteAt(p []byte, offset int64) (int, error) {
	*f.largest = max(*f.largest, len(p))
	return f.File.WriteAt(p, offset)
}

func TestABequestOutlastsARestart(t *testing.T) {
	old := cluster.EmptyView()
	old.Cluster, old.Revision, old.Revoked = "x", 9, cluster.Revocations{"host": 1}
	recovered := cluster.EmptyView()
	recovered.Cluster, recovered.Revision, recovered.Incarnation = "x", 100, 1
	recovered.Nodes = []cluster.Node{{Revision: 100, Unheard: cluster.Moment{Revision: 5}}}
	joined, err := old.With(recovered.Since(old.Position()))
	if err != nil {
		t.Fatal(err)
	}
	var w viewWriter
	defer w.close()
	fsys := disk.OS(t.TempDir())
	if err := w.save(fsys, joined); err != nil {
		t.Fatal(err)
	}
	if got, err := readView(fsys); err != nil || len(got.Bequests) != 1 || !reflect.DeepEqual(got.Bequests[0].Revoked, old.Revoked) {
		t.Errorf("loaded %+v, %v", got, err)
	}
}
