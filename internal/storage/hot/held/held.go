// Package held counts the holders of the hot tier's files and memory, so that a reader keeps what it began with
// while the tier moves on.
package held

import (
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Count calls Free when its last holder lets go.
type Count struct {
	holders atomic.Int32
	Free    func()
}

// Retain adds a holder.
func (c *Count) Retain() { c.holders.Add(1) }

// Release removes one.
func (c *Count) Release() {
	if c.holders.Add(-1) == 0 {
		c.Free()
	}
}

// File is an open sealed file. Its holders can read it even after it has been removed.
type File struct {
	Count
	Name   string
	Size   int64
	Index  int64 // the bytes of memory that its reader holds
	Source disk.File
	linked bool // see Reader
}

// Unlinked returns those of some files whose pages prove nothing as they are read. Only earlier releases wrote such files.
func Unlinked(files []*File) []*File { return Keep(files, func(f *File) bool { return !f.linked }) }

// Prove reads some files of a folder whole, and fails unless each is the file of its name. A page's checksum does not say whose page it
// is, so work whose output will replace every replica's inputs calls this first.
func Prove(dir string, pause disk.Pausing, files ...*File) error {
	for _, f := range files {
		if err := disk.CopySealed(pause, f.Source, f.Size, path.Join(dir, f.Name)); err != nil {
			return err
		}
	}
	return nil
}

// Opener opens the sealed files of a folder, and holds them until it is released.
type Opener struct {
	FS  disk.FS
	Dir string
	// Damaged is set to get at the sound pages of files that may not match their names.
	Damaged bool
	held    []*File
}

// Release lets go of the files that were opened.
func (o *Opener) Release() {
	for _, f := range o.held {
		f.Release()
	}
}

// Reader is what reads a File.
type Reader interface {
	Memory() int64
	// Linked reports whether it checks each page that it reads against the hash in the file's name.
	Linked() bool
}

// Open opens a file, and reads none of it.
func (o *Opener) Open(name string) (*File, error) {
	open := disk.OpenPaged
	if o.Damaged {
		open = disk.OpenSealed
	}
	source, err := open(o.FS, path.Join(o.Dir, name))
	if err != nil {
		return nil, err
	}
	disk.StopReadAhead(source)
	f := &File{Source: source, Name: name, Count: Count{Free: func() { _ = source.Close() }}}
	f.Retain()
	o.held = append(o.held, f)
	f.Size, err = source.Size()
	return f, err
}

// Open opens a file, and reads its index. That is given the file, its size and its path.
func Open[R Reader](o *Opener, name string, index func(io.ReaderAt, int64, string) (R, error)) (f *File, reader R, err error) {
	if f, err = o.Open(name); err == nil {
		reader, err = index(f.Source, f.Size, path.Join(o.Dir, name))
	}
	if err == nil {
		f.Index, f.linked = reader.Memory(), reader.Linked()
	}
	return f, reader, err
}

// Names lists the files that their owner may remove. The zero Names is ready for use.
type Names struct {
	mu    sync.Mutex
	names map[string]bool
}

// Add lists some files.
func (n *Names) Add(names ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.names == nil {
		n.names = map[string]bool{}
	}
	for _, name := range names {
		n.names[name] = true
	}
}

// Sweep removes the files that were listed when it began, but for those that needed then returns. A file that cannot be
// removed stays listed.
func (n *Names) Sweep(rt sched.Runtime, fsys disk.FS, dir string, needed func() []string) {
	n.mu.Lock()
	names := slices.Sorted(maps.Keys(n.names))
	n.mu.Unlock()
	kept := needed()
	for _, name := range names {
		if !slices.Contains(kept, name) && disk.RemoveGently(rt, fsys, path.Join(dir, name)) == nil {
			n.mu.Lock()
			delete(n.names, name)
			n.mu.Unlock()
		}
	}
}

// Keep returns a new slice of the items that pass. A list that a reader may hold is never changed in place.
func Keep[T any](items []T, pass func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !pass(item) })
}
