package coldstore

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStartNeedsNoRoomOnTheDisk(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, uploadsDir), 0o700); err != nil {
		t.Fatal(err)
	}
	d, err := openDirectory(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer d.root.Close()
	if made, err := os.ReadDir(dir); err != nil || len(made) > 0 {
		t.Errorf("the start has made %v: %v", made, err)
	}
}
