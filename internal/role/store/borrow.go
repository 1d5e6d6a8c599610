package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A restored replica opens before it has its blocks and annexes. This file calls both blocks. The engine gets a file system in which they
// seem to be there, and which reads each from the source bucket until it has been downloaded. A checkpoint lists as files only those that
// are on the disk.

// borrowing is the part of a checkpoint that names the blocks which are only in the source.
type borrowing struct {
	URL    string
	Copies []catalog.Copy // the blocks in order of time, and then the annexes
}

// borrower is the file system that shows a restored replica's borrowed blocks as files.
type borrower struct {
	disk.FS
	url    string
	source cold.Source
	blocks []*borrowedBlock

	mu    sync.Mutex // guards owing, and the blocks
	owing bool       // whether the last durable checkpoint borrows any block
}

type borrowedBlock struct {
	catalog.Copy
	readers    int
	downloaded bool
	local      disk.File // open once it is downloaded, for as long as it has readers
}

func (s *Store) newBorrower(saved borrowing) *borrower {
	b := &borrower{FS: s.host.FS, url: saved.URL, source: s.tier.Source(saved.URL), owing: len(saved.Copies) > 0}
	for _, copied := range saved.Copies {
		b.blocks = append(b.blocks, &borrowedBlock{Copy: copied})
	}
	return b
}

// absent returns a block that is only in the source, or nil. It is called with mu held.
func (b *borrower) absent(name string) *borrowedBlock {
	if i := slices.IndexFunc(b.blocks, func(block *borrowedBlock) bool { return block.Name == name && !block.downloaded }); i >= 0 {
		return b.blocks[i]
	}
	return nil
}

// Open implements disk.FS.
func (b *borrower) Open(file string) (disk.File, error) {
	f, err := b.FS.Open(file)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	block := b.absent(path.Base(file))
	if block == nil {
		return nil, err
	}
	block.readers++
	return &borrowedFile{borrower: b, block: block, remote: b.source.Reader(block.Copy)}, nil
}

// borrowedFile can only be read.
type borrowedFile struct {
	disk.File
	borrower *borrower
	block    *borrowedBlock
	remote   io.ReaderAt
}

// Remote implements disk.Remote.
func (*borrowedFile) Remote() {}

func (f *borrowedFile) Size() (int64, error) { return f.block.Bytes, nil }

func (f *borrowedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.borrower.mu.Lock()
	local := f.block.local
	f.borrower.mu.Unlock()
	if local != nil {
		return local.ReadAt(p, offset)
	}
	return f.remote.ReadAt(p, offset)
}

func (f *borrowedFile) Close() error {
	var last disk.File
	f.borrower.mu.Lock()
	f.block.readers--
	if f.block.readers == 0 {
		last, f.block.local = f.block.local, nil
	}
	f.borrower.mu.Unlock()
	if last == nil {
		return nil
	}
	return last.Close()
}

// next returns the newest block that is in use and not downloaded, or nil. After a failure it goes on with the blocks older than the
// failed one, and so tries that one last.
func (b *borrower) next(failed *borrowedBlock) *borrowedBlock {
	b.mu.Lock()
	defer b.mu.Unlock()
	at := max(0, slices.Index(b.blocks, failed))
	for _, block := range slices.Backward(slices.Concat(b.blocks[at:], b.blocks[:at])) {
		if block.readers > 0 && !block.downloaded {
			return block
		}
	}
	return nil
}

// arrive switches a block's readers to its downloaded file. It removes the file if the block has no readers left.
func (b *borrower) arrive(block *borrowedBlock, dir string) error {
	file := path.Join(dir, block.Name)
	local, err := b.FS.Open(file)
	if err != nil {
		return err
	}
	disk.StopReadAhead(local)
	b.mu.Lock()
	wanted := block.readers > 0
	if wanted {
		block.downloaded, block.local = true, local
	}
	b.mu.Unlock()
	if wanted {
		return nil
	}
	return errors.Join(local.Close(), b.Remove(file))
}

// split divides the files that a checkpoint needs into those on the disk, and the rest.
func (b *borrower) split(files []string) (here []string, rest borrowing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, block := range b.blocks {
		if !block.downloaded && slices.Contains(files, block.Name) {
			rest.URL, rest.Copies = b.url, append(rest.Copies, block.Copy)
		}
	}
	return slices.DeleteFunc(files, func(name string) bool { return b.absent(name) != nil }), rest
}

func (b *borrower) commit(saved borrowing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owing = len(saved.Copies) > 0
}

// owes reports whether the replica would need the source to open again.
func (b *borrower) owes() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.owing
}

// downloader is a machine's chore of getting the blocks that it borrows.
type downloader struct {
	*machine
	failed *borrowedBlock
}

// step downloads one block, from a peer if one has it, and otherwise from the source.
func (d *downloader) step() (more bool, err error) {
	d.downloading.Acquire(1, sched.Forever)
	defer d.downloading.Release(1)
	if d.closed.Load() || !d.borrower.owes() {
		return false, nil
	}
	block := d.borrower.next(d.failed)
	if block == nil {
		d.store.noteSource(d.replica.Group, nil)
		d.downloaded.Store(true)
		if d.Leading() {
			d.proposeFlush()
		}
		return false, nil
	}
	if err = d.roomFor(block.Bytes); err == nil {
		stopped := func() error { return cmp.Or(d.stopped(), d.roomFor(0)) } // other groups fill the disk meanwhile
		err = d.replica.Files.Obtain(block.Name, stopped, d.borrower.source.Download(block.Copy))
	}
	d.store.noteSource(d.replica.Group, err)
	if err == nil {
		err = d.borrower.arrive(block, d.dir)
	}
	if err != nil {
		d.failed = block
	}
	return true, err
}

// roomFor fails if downloading so many more bytes would use the disk's reserve.
func (d *downloader) roomFor(bytes int64) error {
	var whole int64
	for _, block := range d.borrower.blocks {
		whole += block.Bytes
	}
	if !d.replica.Files.Fits(bytes, whole) {
		return syscall.ENOSPC
	}
	return nil
}

func (m *machine) stopped() error {
	if m.closed.Load() {
		return hot.ErrClosed
	}
	return nil
}

// Borrows reports whether the replica needs its source, as far as it knows. A follower reports that too, since the group may have no
// leader. That also keeps the follower from resting, in which it would wait a minute for a checkpoint of an idle leader's. A segment that
// the source could not give does not count, and is reported as damaged instead.
func (m *machine) Borrows() bool {
	c := m.Catalog()
	return m.borrower.owes() || c.BorrowsStranded() || slices.ContainsFunc(catalog.FilesOf(c), func(s catalog.Segment) bool { return s.Source != "" && !s.Damaged })
}
