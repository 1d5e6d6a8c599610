package block

import (
	"errors"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// Reader reads one file. It keeps only the root of the index, needs no closing, and is safe for concurrent
// use. Damage is reported as a *disk.CorruptError, and a failed read as the source's own error.
type Reader[T Piece] struct{ file }

// file is the part of a Reader that is the same for all kinds of piece.
type file struct {
	source io.ReaderAt
	name   string
	info   Info
	// columns is how many the file has, which is more than info.Fields in a Reader from Narrowed.
	columns int
	overlap Overlap // nil unless sums must leave something out
	// unsummed are the meters that sums leave out.
	unsummed point.KeyRanges
	version  uint16
	linked   bool
	// The root of a guide is nil, and is read like any other index page.
	root          *indexPage
	rootAt        span
	salt          int64 // of the checksums of the pages of chunks
	ownSalt       int64 // of all checksums; see Salted
	meters        int64 // 0 if not known
	roster, lasts guideRoot
	levels        int
	totals        span // of their list; empty if the file keeps none
	cache         *Cache
	id            uint64
	ahead         ReadAhead
}

// Open reads the end of a file of the given size, in one read. The name is for errors.
func Open[T Piece](source io.ReaderAt, size int64, name string, cache *Cache) (*Reader[T], error) {
	r := &Reader[T]{file{source: source, name: name, cache: cache, id: cache.files.Add(1), ahead: diskReadAhead, ownSalt: SaltOf(source)}}
	tail := make([]byte, min(size, tailBytes))
	start := size - int64(len(tail))
	if err := r.read(tail, start); err != nil {
		return nil, err
	}
	f, err := parseTail(tail, size, r.ownSalt)
	if err != nil {
		return nil, r.damaged(size, err)
	}
	if f.Kind != shapeOf[T]().kind() {
		return nil, r.damaged(size, errors.New("it holds another kind of row"))
	}
	root := f.root
	if r.linked = f.anchor != nil; r.linked {
		if err := f.anchor.Prove(source, root.end(), tail[root.end()-start:]); err != nil {
			return nil, err
		}
	}
	r.root, err = r.parseIndexPage(slices.Clone(tail[root.offset-start:][:root.size]), root)
	if err != nil {
		return nil, r.damaged(root.offset, err)
	}
	r.info, r.levels = Info{size, int(f.Fields), f.Rows, f.From, f.To}, int(f.Levels)
	r.totals, r.columns, r.version = f.totals, int(f.Fields), f.version
	r.meters, r.roster, r.lasts = f.Meters, f.roster, f.lasts
	return r, nil
}

// Info describes the file.
func (f *file) Info() Info { return f.info }

// Meters returns how many meters the file has, or 0 if it does not say.
func (f *file) Meters() int64 { return f.meters }

// Linked reports whether each page that is read is checked against the hash in the file's name.
func (f *file) Linked() bool { return f.linked }

// Memory returns about how many bytes the Reader holds.
func (f *file) Memory() int64 { return f.root.bytes() + 256 }

// WithReadAhead returns a Reader of the same file whose scans fetch pages as ahead says.
func (r *Reader[T]) WithReadAhead(ahead ReadAhead) *Reader[T] {
	tuned := *r
	tuned.ahead = ahead
	return &tuned
}

// Narrowed returns a Reader to which the file has only so many of its fields.
func (r *Reader[T]) Narrowed(fields int) *Reader[T] {
	narrowed := *r
	narrowed.info.Fields = min(fields, r.info.Fields)
	return &narrowed
}

// Scan returns the selected rows. It reads nothing until the first call of Next.
func (r *Reader[T]) Scan(sel point.Selector) point.Cursor[T] { return newScan(r, sel) }

func (f *file) read(p []byte, offset int64) error { return ReadFull(f.source, f.name, p, offset) }

// ReadFull fills p from a named file. One that ends too soon is damaged.
func ReadFull(source io.ReaderAt, name string, p []byte, offset int64) error {
	n, err := source.ReadAt(p, offset)
	if n == len(p) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return &disk.CorruptError{Path: name, Offset: offset + int64(n), Reason: "it is cut short"}
	}
	return err
}

func (f *file) damaged(offset int64, reason error) error {
	return &disk.CorruptError{Path: f.name, Offset: offset, Reason: reason.Error()}
}

// errNotYet says that a read has been begun, in place of waiting for it.
var errNotYet = errors.New("the page is on its way")

// indexPage returns an index page. If it is told not to wait, it may fail with errNotYet.
func (f *file) indexPage(at span, wait bool) (*indexPage, error) {
	return f.cache.pages.Get(pageID{f.id, at.offset}, func() (*indexPage, int64, error) {
		page := make([]byte, at.size)
		if wait {
			if err := f.read(page, at.offset); err != nil {
				return nil, 0, err
			}
		} else if !disk.TryReadAt(f.source, page, at.offset) {
			return nil, 0, errNotYet
		}
		index, err := f.parseIndexPage(page, at)
		if err != nil {
			return nil, 0, f.damaged(at.offset, err)
		}
		return index, index.bytes(), nil
	})
}
