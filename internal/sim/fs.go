package sim

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

var errDead = errors.New("the process is dead")

// FS returns the process's view of its machine's disk.
func (p *Process) FS() disk.FS { return fileSystem{p.machine.Disk, p} }

type fileSystem struct {
	*Disk
	process *Process
}

func (d *Disk) find(name string) *inode {
	n := d.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "." && n != nil {
			n = n.children[part]
		}
	}
	return n
}

// entry looks up a name. Its folder must exist, and so must the name itself if that is wanted.
func (f fileSystem) entry(op, name string, mustExist bool) (dirEntry, error) {
	e := dirEntry{f.find(path.Dir(name)), path.Base(name), f.find(name)}
	switch {
	case f.process.dead:
		return e, errDead
	case e.dir != nil && e.dir.spoilt || op == "list" && e.node != nil && e.node.spoilt && e.node.children != nil:
		return e, &fs.PathError{Op: op, Path: name, Err: syscall.EIO}
	case e.dir == nil || e.dir.children == nil || mustExist && e.node == nil:
		return e, &fs.PathError{Op: op, Path: name, Err: syscall.ENOENT}
	}
	return e, nil
}

func (f fileSystem) Create(name string) (disk.File, error) {
	e, err := f.entry("create", name, false)
	if err != nil {
		return nil, err
	}
	e.node = new(inode)
	f.change(e)
	return &file{fileSystem: f, name: name, node: e.node}, nil
}

func (f fileSystem) Open(name string) (disk.File, error) {
	e, err := f.entry("open", name, true)
	if err != nil {
		return nil, err
	}
	return &file{fileSystem: f, name: name, node: e.node}, nil
}

func (f fileSystem) Remove(name string) error {
	e, err := f.entry("remove", name, true)
	if err != nil {
		return err
	}
	if _, err := f.entry("list", name, true); err != nil {
		return err // A folder must be read to be found empty.
	}
	if len(e.node.children) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	f.change(dirEntry{e.dir, e.name, nil})
	return nil
}

func (f fileSystem) RemoveAll(name string) error {
	children, err := f.List(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, child := range children {
		err = errors.Join(err, f.RemoveAll(path.Join(name, child)))
	}
	return errors.Join(err, f.Remove(name))
}

func (f fileSystem) Rename(from, to string) error {
	source, sourceErr := f.entry("rename", from, true)
	target, targetErr := f.entry("rename", to, false)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	source.node, target.node = nil, source.node
	f.change(source, target)
	return nil
}

func (f fileSystem) Link(from, to string) error {
	if path.Dir(from) == f.Mounted {
		return syscall.EXDEV
	}
	source, sourceErr := f.entry("link", from, true)
	target, targetErr := f.entry("link", to, false)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	if target.node != nil {
		return &fs.PathError{Op: "link", Path: to, Err: syscall.EEXIST}
	}
	target.node = source.node
	f.change(target)
	return nil
}

func (f fileSystem) MakeDir(name string) error {
	name = path.Clean(name)
	if name == "." {
		return nil
	}
	if err := f.MakeDir(path.Dir(name)); err != nil {
		return err
	}
	e, err := f.entry("mkdir", name, false)
	if err != nil {
		return err
	}
	if e.node == nil {
		e.node = newFolder()
		f.change(e)
	}
	return f.SyncDir(path.Dir(name))
}

func (f fileSystem) List(dir string) ([]string, error) {
	e, err := f.entry("list", dir, true)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(e.node.children)), nil
}

func (f fileSystem) SyncDir(dir string) error {
	e, err := f.entry("sync", dir, true)
	if err != nil {
		return err
	}
	covered := slices.Clone(f.unsynced)
	if err := f.awaitSync(); err != nil {
		return err
	}
	f.unsynced = slices.DeleteFunc(f.unsynced, func(c *dirChange) bool {
		here := slices.ContainsFunc(c.names, func(name dirEntry) bool { return name.dir == e.node })
		here = here && slices.Contains(covered, c)
		if here {
			c.persist()
		}
		return here
	})
	return nil
}

func (f fileSystem) awaitSync() error {
	w := f.world
	w.Sleep(w.Between(f.MinSync, f.MaxSync))
	f.stallChanged.Await(w, sched.Forever, func() bool { return w.now >= f.stalledUntil })
	if f.process.dead {
		return errDead
	}
	return nil
}

func (f fileSystem) Space() (free, total int64, err error) {
	return int64(f.room()), int64(cmp.Or(f.Capacity, diskBytes)), nil
}

type file struct {
	fileSystem
	name   string // as it was opened
	node   *inode
	closed bool
}

func (f *file) usable() error {
	if f.closed || f.process.dead {
		return fs.ErrClosed
	}
	return nil
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.usable(); err != nil {
		return 0, err
	}
	if f.FailReads || f.node.spoilt || slices.ContainsFunc(f.node.bad, func(at int) bool { return at >= int(offset) && at < int(offset)+len(p) }) {
		return 0, syscall.EIO
	}
	n := copy(p, f.node.data[min(int(offset), len(f.node.data)):])
	f.process.chargeFile(f.name, n, false)
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	err := f.usable()
	if err != nil {
		return 0, err
	}
	n, at := f.node, int(offset)
	size := len(n.data)
	if at+len(p) > size+f.room() {
		p, err = p[:max(0, size-at)], syscall.ENOSPC
	}
	if len(p) == 0 {
		return 0, err
	}
	f.process.chargeFile(f.name, len(p), true)
	n.undo = append(n.undo, write{at, len(p), slices.Clone(n.data[min(at, size):min(at+len(p), size)]), size})
	if end := at + len(p); end > cap(n.data) {
		n.data = append(make([]byte, 0, max(end, 2*size)), n.data...)
	}
	n.data = n.data[:max(size, at+len(p))]
	clear(n.data[size:max(size, at)])
	return copy(n.data[at:], p), err
}

func (f *file) Sync() error {
	n := f.node
	covered := n.synced + len(n.undo)
	f.awaitStoring(n.undo)
	if err := errors.Join(f.usable(), f.awaitSync()); err != nil {
		return err
	}
	if f.FailSync {
		f.FailSync = false
		f.tear(n, 0.5)
		return syscall.EIO
	}
	if covered > n.synced {
		n.undo, n.synced = slices.Delete(n.undo, 0, covered-n.synced), covered
	}
	return nil
}

func (f *file) Size() (int64, error) { return int64(len(f.node.data)), f.usable() }

func (f *file) Close() error {
	err := f.usable()
	f.closed = true
	return err
}
