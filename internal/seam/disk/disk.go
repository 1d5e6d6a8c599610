// Package disk is a node's view of its file system, narrow enough for a simulated disk to stand in for it.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/timing"
)

// FS is a tree of files. Paths are relative to the node's folder and use slashes. Creating, renaming and
// removing survive a crash only after SyncDir of the folder; a file's bytes only after its Sync. An open
// file stays readable after it is removed.
type FS interface {
	// Create makes an empty file, in place of any file of that name.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	Remove(path string) error
	RemoveAll(path string) error
	Rename(from, to string) error
	// Link gives a file a second name, which must be free. Its bytes stay until both are removed.
	Link(from, to string) error
	// MakeDir creates a folder and its parents durably, if they are missing.
	MakeDir(path string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Space returns the bytes still free, and the size of the disk.
	Space() (free, total int64, err error)
}

// File is an open file. ReadAt may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Size() (int64, error)
}

// CorruptError reports stored bytes that fail their checksum, make no sense or are missing.
type CorruptError struct {
	Path   string
	Offset int64
	Reason string
	Cause  error // the device's, if the bytes could not be read at all. That may pass.
}

func (e *CorruptError) Unwrap() error { return e.Cause }

func (e *CorruptError) Error() string {
	return fmt.Sprintf("%s is damaged at byte %d: %s", e.Path, e.Offset, e.Reason)
}

// UnlessCorrupt returns nil for a CorruptError, and any other error as it is.
func UnlessCorrupt(err error) error {
	if _, corrupt := errors.AsType[*CorruptError](err); corrupt {
		return nil
	}
	return err
}

// Unreadable reports whether an error means that the device or the file system cannot give some
// stored bytes.
func Unreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN}, errno)
}

// Exhausted reports whether an error only says that the process has no descriptor or memory to spare now.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// OS is the FS rooted at a real folder.
type OS string

func (o OS) abs(path string) string { return filepath.Join(string(o), path) }

func (o OS) open(path string, flag int) (File, error) {
	f, err := os.OpenFile(o.abs(path), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Create implements FS.
func (o OS) Create(path string) (File, error) {
	// Truncating would pull the bytes from under a reader of the old file.
	if err := o.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return o.open(path, os.O_CREATE|os.O_EXCL)
}

// Open implements FS.
func (o OS) Open(path string) (File, error) { return o.open(path, 0) }

// Remove implements FS.
func (o OS) Remove(path string) error { return os.Remove(o.abs(path)) }

// RemoveAll implements FS.
func (o OS) RemoveAll(path string) error { return os.RemoveAll(o.abs(path)) }

// Rename implements FS.
func (o OS) Rename(from, to string) error { return os.Rename(o.abs(from), o.abs(to)) }

// Link implements FS.
func (o OS) Link(from, to string) error { return os.Link(o.abs(from), o.abs(to)) }

// MakeDir implements FS.
func (o OS) MakeDir(path string) error {
	err := os.MkdirAll(o.abs(path), 0o700)
	for err == nil && path != "." {
		path = filepath.Dir(path)
		err = o.SyncDir(path)
	}
	return err
}

// List implements FS.
func (o OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(o.abs(dir))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDir implements FS.
func (o OS) SyncDir(dir string) error {
	f, err := os.Open(o.abs(dir))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Space implements FS.
func (o OS) Space() (free, total int64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(string(o), &stat)
	return freeBytes(&stat), int64(stat.Blocks) * stat.Bsize, err
}

// freeBytes returns the free space. It counts a disk as nearly full if it has inodes for only a few
// more files. A file system with no such limit reports zero inodes.
func freeBytes(stat *syscall.Statfs_t) int64 {
	const fewFiles, fileBytes = 4096, 64 << 10
	free := int64(stat.Bavail) * stat.Bsize
	if stat.Files > 0 && stat.Ffree < fewFiles {
		return min(free, int64(stat.Ffree)*fileBytes)
	}
	return free
}

type osFile struct{ *os.File }

// Syncs has the durations of this process's syncs of real files.
var Syncs timing.Histogram

// Sync retries after a signal, as the os package's calls do, since the runtime sends signals to its
// own threads.
func (f osFile) Sync() error {
	defer func(began time.Time) { Syncs.Add(time.Since(began)) }(time.Now())
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
