package member

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
		if got, err := loadView(disk.OS(dir)); err != nil || got.Revision != want {
			t.Errorf("with damage at byte %d, loaded %+v, %v; want revision %d", offset, got, err, want)
		}
	}
}
