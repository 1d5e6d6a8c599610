package summary

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// tailBytes covers the head of a full-size group's file with short ids, so that one read opens it.
const tailBytes = 32 << 10

// File is an open file. It needs no closing, and is safe for concurrent use. Damage is reported as a *disk.CorruptError, and a failed
// read as the source's own error.
type File struct {
	source io.ReaderAt
	name   string
	size   int64
	footer
	// These are lists of entries: that of the totals' root, and those of the leaves.
	root, leaves []byte
	// nearby has the leaves that came with the head, from the offset nearbyAt on. In a small file that is all of them.
	nearby   []byte
	nearbyAt int64

	cache *Cache
	id    uint64
	salt  int64 // see block.Salted
}

// Source opens a file. It may be called from any task.
type Source func() (*File, error)

// Cache holds lists of entries of any number of files in bounded memory.
type Cache struct {
	lists *block.LRU[pageID, []byte]
	files atomic.Uint64
	// These are set by ShareWithin.
	stretches *block.LRU[pageID, *stretch]
	rt        sched.Runtime
	leastRoom int64 // the constant, which tests lower
}

type pageID struct {
	file   uint64
	offset int64
}

// NewCache returns a Cache that uses about the given number of bytes at most.
func NewCache(bytes int64) *Cache { return &Cache{lists: block.NewLRU[pageID, []byte](bytes)} }

// Within is that of a block.LRU.
func (c *Cache) Within(memory *admit.Budget, name string, share float64) {
	c.lists.Within(memory, name, share)
}

// ShareWithin has lists of meters share the stretches of crowded files, and keeps those in a part of a Budget. It must be called before Open.
func (c *Cache) ShareWithin(rt sched.Runtime, memory *admit.Budget, name string, share float64) {
	c.stretches, c.rt, c.leastRoom = block.NewLRU[pageID, *stretch](0), rt, leastRoom
	c.stretches.Within(memory, name, share)
}

// Open reads the end of a file of the given size. The name is for errors.
func Open(source io.ReaderAt, size int64, name string, cache *Cache) (*File, error) {
	f := &File{source: source, name: name, size: size, cache: cache, id: cache.files.Add(1), salt: block.SaltOf(source)}
	tail, err := f.readTail(min(size, tailBytes))
	if err != nil {
		return nil, err
	}
	if len(tail) < trailerBytes || !bytes.HasSuffix(tail, []byte(magic)) {
		return nil, f.damaged(size, errors.New("it does not end as a file of summaries does"))
	}
	trailer := tail[len(tail)-trailerBytes:]
	found := binary.LittleEndian.Uint16(trailer[4:])
	if found != version && found != unstampedVersion {
		return nil, f.damaged(size, fmt.Errorf("it has format version %d, and this program reads up to version %d", found, version))
	}
	head := span{size: int64(binary.LittleEndian.Uint32(trailer))}
	if head.offset = size - int64(trailerBytes) - head.size; head.offset < 0 {
		return nil, f.damaged(size, errMalformed)
	}
	if size-head.offset > int64(len(tail)) {
		if tail, err = f.readTail(size - head.offset); err != nil {
			return nil, err
		}
	}
	return f, f.parseHead(tail, head)
}

func (f *File) readTail(size int64) ([]byte, error) {
	tail := make([]byte, size)
	return tail, f.read(tail, f.size-size)
}

func (f *File) parseHead(tail []byte, head span) error {
	tailAt := f.size - int64(len(tail))
	payload, err := block.CheckedPayload(tail[head.offset-tailAt:][:head.size], head.offset+f.salt)
	if err != nil {
		return f.damaged(head.offset, err)
	}
	n, err := binary.Decode(payload, binary.LittleEndian, &f.footer)
	r := varint.Reader{Rest: slices.Clone(payload[n:])}
	f.root = r.Bytes()
	if err != nil || r.Bad || min(f.Bucket, f.Slab, f.Cell) <= 0 || min(f.From, f.Hourly, f.Fields) < 0 || f.Fields > point.MaxFields {
		return f.damaged(head.offset, errMalformed)
	}
	f.leaves, f.nearbyAt = r.Rest, head.offset
	err = f.eachEntry(f.leaves, &point.Selector{}, func(_ *entry, leaf *pages) {
		if leaf.tail.offset >= tailAt {
			f.nearbyAt = min(f.nearbyAt, leaf.tail.offset)
		}
	})
	f.nearby = slices.Clone(tail[f.nearbyAt-tailAt : head.offset-tailAt])
	return err
}

// Info describes the file.
func (f *File) Info() Info { return Info{Size: f.size, Rows: f.Rows, Points: f.Points} }

// Memory returns about how many bytes the File holds.
func (f *File) Memory() int64 { return int64(len(f.root) + len(f.leaves) + len(f.nearby) + 512) }

func (f *File) read(p []byte, offset int64) error { return block.ReadFull(f.source, f.name, p, offset) }

func (f *File) damaged(offset int64, reason error) error {
	return &disk.CorruptError{Path: f.name, Offset: offset, Reason: reason.Error()}
}

func (f *File) idOf(page span) pageID { return pageID{f.id, page.offset} }

// keptList returns a list of entries that needs no read, or nil.
func (f *File) keptList(at span) []byte {
	if at.offset >= f.nearbyAt && at.end() <= f.nearbyAt+int64(len(f.nearby)) {
		// One that was garbled on its way is read again.
		if list, err := block.CheckedPayload(f.nearby[at.offset-f.nearbyAt:][:at.size], at.offset+f.salt); err == nil {
			return list
		}
	}
	list, _ := f.cache.lists.Peek(f.idOf(at))
	return list
}

// keepList returns a copy of a list that has been read, and caches it.
func (f *File) keepList(at span, list []byte) []byte {
	const overhead = 128
	list, _ = f.cache.lists.Get(f.idOf(at), func() ([]byte, int64, error) { return slices.Clone(list), at.size + overhead, nil })
	return list
}
