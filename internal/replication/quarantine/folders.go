package quarantine

import (
	"errors"
	"io/fs"
	"path"
)

// Folders returns the folders in which the node keeps files of replicas that it does not run, whatever has become of them.
func (k *Keeper) Folders() ([]string, error) {
	folders := k.Unreadable()
	names, err := k.FS.List(asideDir)
	for _, name := range names {
		if files, err := k.FS.List(path.Join(asideDir, name)); len(files) > 0 || err != nil {
			folders = append(folders, path.Join(asideDir, name))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return folders, err
}
