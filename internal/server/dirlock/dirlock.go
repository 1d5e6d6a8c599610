// Package dirlock keeps two processes from using one folder.
package dirlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// lockFile cannot be the name of a cold store's bucket.
const lockFile = ".lock"

// Take creates the folder durably if it is missing, and holds it until the lock is closed or the
// process ends, however it ends.
func Take(dir string) (io.Closer, error) {
	if err := disk.MakeFolder(dir); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("another wattshed process is using %s; stop it, or give this one a --dir of its own", dir)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return lock{file}, nil
}

type lock struct{ file *os.File }

// Close unlocks the file first. A child that is being started shares it for a moment, and would keep it locked.
func (l lock) Close() error {
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}
