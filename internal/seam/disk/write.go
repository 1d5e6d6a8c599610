package disk

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// WriteFile gives a small file new bytes durably. After a crash it has all of those, or is as it was.
func WriteFile(fsys FS, name string, data []byte) error {
	draft := name + ".new"
	file, err := fsys.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = fsys.Rename(draft, name)
	}
	if err != nil {
		_ = fsys.Remove(draft) // else the next write replaces it
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

// MakeFolder creates a real folder durably, if it is missing. It syncs only the parents that it adds to, since it may not
// be allowed to read the others.
func MakeFolder(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := MakeFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	return OS(filepath.Dir(dir)).MakeDir(filepath.Base(dir))
}
