package coldstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// uploadsDir holds objects until they are whole. No bucket can have this name.
const uploadsDir = ".uploads"

// syncsAtOnce bounds the folders that one request syncs at a time.
const syncsAtOnce = 4

// largeSyncsAtOnce bounds the large uploads that are being synced. Two keep a disk busy. More would only lengthen its queue, in which
// reads wait, and so does the log of a store that shares the disk.
const largeSyncsAtOnce = 2

// directory keeps each object as the file BUCKET/KEY. It reaches files only through an os.Root, so
// no name or symbolic link leads outside it.
type directory struct {
	root *os.Root
	// uploads is uploadsDir, or a longer name if the disk cannot read that folder.
	uploads string
	// naming is held alone to remove empty folders or to take a name that must be new, and shared to put any other file.
	naming  sync.RWMutex
	folders folderCache
	// largeSyncs has an element for each large upload that is being synced.
	largeSyncs chan struct{}
}

// openDirectory discards the uploads that a crash cut short. It creates nothing, since the disk may be full.
func openDirectory(dir string) (*directory, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	uploads := uploadsDir
	for err = root.RemoveAll(uploads); disk.Unreadable(err); err = root.RemoveAll(uploads) {
		uploads += "+"
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &directory{root: root, uploads: uploads, largeSyncs: make(chan struct{}, largeSyncsAtOnce)}, nil
}

// isMissing also covers a path that leads through a file.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func (d *directory) createBucket(bucket string) error {
	if err := d.root.MkdirAll(bucket, 0o700); err != nil {
		return err
	}
	return d.syncParents(bucket)
}

func (d *directory) checkBucket(bucket string) error {
	_, err := d.root.Stat(bucket)
	if isMissing(err) {
		return errNoSuchBucket
	}
	return err
}

// put makes the object appear whole and durable, if its content reads to the end without an error. With onlyNew it
// replaces no object.
func (d *directory) put(name string, content io.Reader, onlyNew bool) error {
	upload := path.Join(d.uploads, rand.Text())
	err := d.root.MkdirAll(d.uploads, 0o700)
	if err == nil {
		err = d.writeSynced(upload, content)
	}
	if err == nil {
		err = d.publish(upload, name, onlyNew)
	}
	if err != nil {
		// An upload that stays behind goes at the next start.
		_ = d.root.Remove(upload)
	}
	return err
}

func (d *directory) writeSynced(name string, content io.Reader) error {
	file, err := d.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := io.Copy(file, content)
	if err != nil {
		return err
	}
	if size >= bucket.LargeUpload {
		d.largeSyncs <- struct{}{}
		defer func() { <-d.largeSyncs }()
	}
	return file.Sync()
}

// publish syncs outside the lock, since nearly every upload must be new. A name that is taken is synced too, because the refused
// sender may find its own bytes there, and take them to be durable.
func (d *directory) publish(upload, name string, onlyNew bool) error {
	err := d.rename(upload, name, onlyNew)
	if err != nil && !errors.Is(err, errExists) {
		return err
	}
	return cmp.Or(d.syncParents(name), err)
}

func (d *directory) rename(upload, name string, onlyNew bool) error {
	if onlyNew {
		d.naming.Lock()
		defer d.naming.Unlock()
		if info, err := d.root.Stat(name); err == nil && !info.IsDir() {
			return errExists
		} else if err != nil && !isMissing(err) {
			return err
		}
	} else {
		d.naming.RLock()
		defer d.naming.RUnlock()
	}
	err := d.root.MkdirAll(path.Dir(name), 0o700)
	if err == nil {
		err = d.root.Rename(upload, name)
	}
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) || errors.Is(err, fs.ErrExist) {
		return errKeyClash
	}
	return err
}

// syncParents syncs every folder above the name. One that existed already needs it too, because a
// concurrent request may have made it and not yet synced it. They are synced side by side, so a slow disk is waited for once.
func (d *directory) syncParents(name string) error {
	var folders []string
	for name != "." {
		name = path.Dir(name)
		folders = append(folders, name)
	}
	return sched.Parallel(sched.Real{}, len(folders), syncsAtOnce, func(i int) error {
		folder, err := d.root.Open(folders[i])
		if isMissing(err) {
			return nil
		}
		if err != nil {
			return err
		}
		return errors.Join(folder.Sync(), folder.Close())
	})
}

func (d *directory) open(name string) (*os.File, fs.FileInfo, error) {
	file, err := d.root.Open(name)
	if isMissing(err) {
		return nil, nil, errNoSuchKey
	}
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = errNoSuchKey
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

// remove deletes the object durably, with the folders that it leaves empty.
func (d *directory) remove(name string) error {
	d.naming.Lock()
	err := d.root.Remove(name)
	for folder := path.Dir(name); err == nil && strings.Contains(folder, "/"); folder = path.Dir(folder) {
		err = d.root.Remove(folder)
	}
	d.naming.Unlock()
	if err != nil && !isMissing(err) && !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return d.syncParents(name)
}
