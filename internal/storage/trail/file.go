package trail

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// tailBytes is how much of a history's end is read at first. That mostly has the whole index.
const tailBytes = 16 << 10

var decompressor = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*maxPageBytes))
	return d
})

// File is the history at the end of some file. A nil File has no changes. Damage gives a *disk.CorruptError.
type File struct {
	source io.ReaderAt
	where  string
	pages  []page
}

type page struct {
	first        string // the meter with which it begins
	offset, size int64
	checksum     uint64
}

// SizeIn returns the size that the history at the end of a file claims to have, or 0 if there is none.
func SizeIn(file []byte) int64 {
	if len(file) < footerBytes || !bytes.HasSuffix(file, []byte(magic)) {
		return 0
	}
	return int64(min(binary.LittleEndian.Uint64(file[len(file)-footerBytes+8:]), uint64(len(file))))
}

// Open reads the index of the history that takes the last size bytes before end. It returns nil if that size is 0.
func Open(source io.ReaderAt, end, size int64, where string) (*File, error) {
	if size == 0 {
		return nil, nil
	}
	f := &File{source: source, where: where}
	if size < footerBytes || size > end {
		return nil, f.corrupt(end, "its history does not fit")
	}
	tail, err := f.read(end-min(size, tailBytes), min(size, tailBytes))
	if err != nil {
		return nil, err
	}
	footer := tail[len(tail)-footerBytes:]
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(footer[8*i:]) }
	if string(footer[24:]) != magic || word(1) != uint64(size) || word(0) > uint64(size-footerBytes) || word(0) < uint64(linkBytes) {
		return nil, f.corrupt(end-footerBytes, "its history has no footer")
	}
	needed := int64(word(0)) + footerBytes
	if needed > int64(len(tail)) {
		if tail, err = f.read(end-needed, needed); err != nil {
			return nil, err
		}
	}
	index := varint.Reader{Rest: tail[int64(len(tail))-needed : len(tail)-footerBytes]}
	if xxhash.Sum64(index.Rest)+saltOf(source) != word(2) {
		return nil, f.corrupt(end-needed, "the index of its history fails its checksum")
	}
	offset := end - size
	if err := f.prove(offset, end, tail[len(tail)-footerBytes-linkBytes:]); err != nil {
		return nil, err
	}
	index.Rest = index.Rest[:len(index.Rest)-linkBytes]
	for len(index.Rest) > 0 {
		p := page{first: string(index.Bytes()), offset: offset, size: int64(index.Below(2 * maxPageBytes))}
		if checksum := index.Take(8); len(checksum) == 8 {
			p.checksum = binary.LittleEndian.Uint64(checksum)
		}
		f.pages, offset = append(f.pages, p), offset+p.size
	}
	if index.Bad || offset != end-needed {
		return nil, f.corrupt(end-needed, "the index of its history is malformed")
	}
	return f, nil
}

func (f *File) corrupt(offset int64, reason string) error {
	return &disk.CorruptError{Path: f.where, Offset: offset, Reason: reason}
}

func (f *File) read(offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	return data, block.ReadFull(f.source, f.where, data, offset)
}

// Memory returns about how many bytes the open file takes.
func (f *File) Memory() int64 { return int64(len(f.pages)+1) * 80 }

func (f *File) decode(p page) ([]*Change, error) {
	data, err := f.read(p.offset, p.size)
	if err != nil {
		return nil, err
	}
	if xxhash.Sum64(data) != p.checksum {
		return nil, f.corrupt(p.offset, "a page of its history fails its checksum")
	}
	var changes []*Change
	if data, err = decompressor().DecodeAll(data, nil); err == nil {
		changes, err = Decode(data)
	}
	if err != nil {
		return nil, f.corrupt(p.offset, err.Error())
	}
	return changes, nil
}

// Scan yields the changes of the selected meters, whatever their time.
func (f *File) Scan(sel point.Selector) Cursor {
	if f == nil {
		return Of()
	}
	// A meter may begin in the page before the first that begins with it.
	next := max(0, sort.Search(len(f.pages), func(i int) bool { return f.pages[i].first >= sel.Keys.Start })-1)
	var left []*Change
	return Cursor(func() (c *Change, err error) {
		for ; len(left) == 0; next++ {
			if next == len(f.pages) {
				return nil, nil
			}
			if sel.Touches(f.keysOf(next)) {
				if left, err = f.decode(f.pages[next]); err != nil {
					return nil, err
				}
			}
		}
		c, left = left[0], left[1:]
		return c, nil
	}).Where(func(c *Change) bool {
		if len(sel.Meters) == 0 {
			return sel.Keys.Contains([]byte(c.Meter))
		}
		_, listed := slices.BinarySearch(sel.Meters, c.Meter)
		return listed
	})
}

// keysOf returns the ids that a page may have.
func (f *File) keysOf(i int) point.KeyRange {
	keys := point.KeyRange{Start: f.pages[i].first}
	if i+1 < len(f.pages) {
		keys.End = point.MeterRange(f.pages[i+1].first).End
	}
	return keys
}

// Check decodes the pages of some ids.
func (f *File) Check(keys point.KeyRange, pause func()) error {
	return f.Scan(point.Selector{Keys: keys}).Each(func(*Change) error {
		pause()
		return nil
	})
}
