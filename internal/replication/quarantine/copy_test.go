package quarantine

import (
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// fullDisk can link and remove files, and create none.
type fullDisk struct{ disk.FS }

func (fullDisk) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

func TestACopyThatFailsKeepsNoFileOnTheDisk(t *testing.T) {
	files, dir := disk.OS(t.TempDir()), durable.GroupDir(1)
	err := errors.Join(files.MakeDir(path.Dir(dir)), files.MakeDir(dir))
	if _, unwritten := durable.WriteSealed(files, dir, "block", []byte("points")); err != nil || unwritten != nil {
		t.Fatal(err, unwritten)
	}
	k := &Keeper{Config: Config{Runtime: sched.Real{}, FS: fullDisk{files}}}
	k.aside.Store(new([]*Copy))
	if err := k.Keep(Record{Replica: durable.Replica{Group: 1}}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("keeping the copy gives %v", err)
	}
	if folders, err := k.Folders(); len(folders) > 0 || err != nil {
		t.Errorf("it has left %v: %v", folders, err)
	}
}
