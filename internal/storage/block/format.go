// Package block is the one file format of both tiers: an immutable, checksummed run of raw points or of
// summaries, sorted by meter and then time. It also merges such runs and adds up summaries.
// docs/formats/blocks.md draws the layout.
package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const (
	magic = "WSBK"
	// Version 1 has no totals and no packed chunks, and is read as it is. Only a file with parts of buckets needs version 4.
	// Version 3 differs from that only in that no Rest is cut into pieces.
	plainVersion, partedVersion = 2, 4

	checksumBytes = 4
	// trailerBytes is the footer's length, the version and the magic.
	trailerBytes   = 2 + 2 + len(magic)
	indexPageBytes = 32 << 10
	// tailBytes covers the root index page, the footer and the trailer, so that one read opens a file.
	tailBytes = indexPageBytes + 1<<10
	// maxPageBytes is above a full page plus the largest chunk.
	maxPageBytes = 2 << 20
	maxLevels    = 8
)

// Info describes a file.
type Info struct {
	Size     int64 // in bytes
	Fields   int
	Rows     int64
	From, To int64 // every row is stamped in [From, To); both are 0 in a file without rows
}

// footer is the fixed-size record before the trailer.
type footer struct {
	Kind, Fields, Levels uint8
	Rows, From, To       int64
	RootSize             uint32
	TotalsAt, TotalsSize int64
}

// key is a place in the order of a file.
type key struct {
	meter []byte
	time  int64
}

func (k key) compare(other key) int {
	if order := bytes.Compare(k.meter, other.meter); order != 0 {
		return order
	}
	return cmp.Compare(k.time, other.time)
}

func (k *key) set(other key) { k.meter, k.time = append(k.meter[:0], other.meter...), other.time }

// span is where a page lies, its checksum included.
type span struct{ offset, size int64 }

func (s span) end() int64 { return s.offset + s.size }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum starts from the page's offset, so that a sound page in the wrong place fails too.
func checksum(payload []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset)+1, castagnoli, payload)
}

var (
	errChecksum  = errors.New("a page fails its checksum")
	errMalformed = errors.New("a page is malformed")
)

func checkedPayload(page []byte, offset int64) ([]byte, error) {
	size := len(page) - checksumBytes
	if size < 0 || binary.LittleEndian.Uint32(page[size:]) != checksum(page[:size], offset) {
		return nil, errChecksum
	}
	return page[:size], nil
}

func appendTrailer(dst []byte, footerBytes int, version uint16) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(footerBytes))
	return append(binary.LittleEndian.AppendUint16(dst, version), magic...)
}

// parseTail reads the footer from the last bytes of a file, and returns where the root index page lies.
func parseTail(tail []byte, fileSize int64) (f footer, root span, err error) {
	end := len(tail) - trailerBytes
	if end < 0 || !bytes.HasSuffix(tail, []byte(magic)) {
		return f, root, errors.New("it does not end as a block does")
	}
	if found := binary.LittleEndian.Uint16(tail[end+2:]); found < 1 || found > partedVersion {
		return f, root, fmt.Errorf("it has format version %d, and this program reads versions 1 to %d", found, partedVersion)
	}
	start := end - int(binary.LittleEndian.Uint16(tail[end:]))
	if start < 0 {
		return f, root, errMalformed
	}
	offset := fileSize - int64(len(tail)-start)
	payload, err := checkedPayload(tail[start:end], offset)
	if err != nil {
		return f, root, err
	}
	// The footer of version 1 ends before the totals.
	_, err = binary.Decode(slices.Concat(payload, make([]byte, 16)), binary.LittleEndian, &f)
	if err != nil || int64(f.RootSize) > int64(start) || f.Fields > column.MaxColumns || f.Levels > maxLevels {
		return f, root, errMalformed
	}
	return f, span{offset - int64(f.RootSize), int64(f.RootSize)}, nil
}
