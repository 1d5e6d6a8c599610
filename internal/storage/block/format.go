// Package block is the file format of raw points in both tiers: an immutable, checksummed run of them,
// sorted by meter and then time. It also merges such runs and adds up summaries.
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

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const (
	magic = "WSBK"
	// Earlier versions are read as they are.
	// From version 5 on, a chunk or a cell of totals may lack some of the file's fields, and a file may have guides.
	wideVersion = 5
	// From version 6 on, whatever points to a page has its checksum, and the footer has links.
	linkedVersion = 6

	checksumBytes = 4
	// trailerBytes is the footer's length, the version and the magic.
	trailerBytes = 2 + 2 + len(magic)
	// Points are read from local disks, where a small page makes one meter's read cheap.
	dataPageBytes  = 4 << 10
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
	Meters               int64
	Roster, Lasts        guidePlace
}

// links end the footer. They have the checksums of the pages that it points to, and so tie every page to the file's name.
type links struct {
	Root, Totals, Roster, Lasts uint32
	Anchor                      disk.Anchor // at the footer's start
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
type span struct {
	offset, size int64
	sum          uint32 // that checksum, if the file has links
}

func (s span) end() int64 { return s.offset + s.size }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is that of a page. It starts from the page's offset, so that a sound page in the wrong place fails too.
func Checksum(payload []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset)+1, castagnoli, payload)
}

// A Salted source or destination has a number of its own, which counts as part of each page's offset in its checksum. A sound page of another
// file then fails too. That suits a file which only one node writes, and whose number is kept with its name.
type Salted interface{ Salt() int64 }

// SaltOf returns that number, or 0.
func SaltOf(file any) int64 {
	if salted, ok := file.(Salted); ok {
		return salted.Salt()
	}
	return 0
}

var (
	errChecksum  = errors.New("a page fails its checksum")
	errForeign   = errors.New("a page belongs to another file")
	errMalformed = errors.New("a page is malformed")
)

// CheckedPayload returns a page without its checksum, if that is right.
func CheckedPayload(page []byte, offset int64) ([]byte, error) {
	size := len(page) - checksumBytes
	if size < 0 || binary.LittleEndian.Uint32(page[size:]) != Checksum(page[:size], offset) {
		return nil, errChecksum
	}
	return page[:size], nil
}

// checked returns a page without its checksum, if it is sound and is the one that the file has there.
func (f *file) checked(page []byte, at span, salt int64) ([]byte, error) {
	payload, err := CheckedPayload(page, at.offset+salt+f.ownSalt)
	if err == nil && f.linked && binary.LittleEndian.Uint32(page[len(payload):]) != at.sum {
		return nil, errForeign
	}
	return payload, err
}

func appendTrailer(dst []byte, footerBytes int, version uint16) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(footerBytes))
	return append(binary.LittleEndian.AppendUint16(dst, version), magic...)
}

// tail is what the last bytes of a file say.
type tail struct {
	footer
	version       uint16
	anchor        *disk.Anchor // nil in an earlier version
	root, totals  span
	roster, lasts guideRoot
}

// parseTail reads the last bytes of a file.
func parseTail(last []byte, fileSize, salt int64) (t tail, err error) {
	end := len(last) - trailerBytes
	if end < 0 || !bytes.HasSuffix(last, []byte(magic)) {
		return t, errors.New("it does not end as a block does")
	}
	t.version = binary.LittleEndian.Uint16(last[end+2:])
	if t.version < 1 || t.version > linkedVersion {
		return t, fmt.Errorf("it has format version %d, and this program reads versions 1 to %d", t.version, linkedVersion)
	}
	start := end - int(binary.LittleEndian.Uint16(last[end:]))
	if start < 0 {
		return t, errMalformed
	}
	offset := fileSize - int64(len(last)-start)
	payload, err := CheckedPayload(last[start:end], offset+salt)
	if err != nil {
		return t, err
	}
	// The footers of earlier versions end sooner.
	_, err = binary.Decode(slices.Concat(payload, make([]byte, binary.Size(t.footer))), binary.LittleEndian, &t.footer)
	if err != nil || int64(t.RootSize) > int64(start) || t.Fields > column.MaxColumns || t.Levels > maxLevels {
		return t, errMalformed
	}
	for _, guide := range []guidePlace{t.Roster, t.Lasts} {
		if guide.At < 0 || guide.At > offset || guide.Size > maxPageBytes || guide.Levels > maxLevels {
			return t, errMalformed
		}
	}
	var sums links
	if rest := payload[min(len(payload), binary.Size(t.footer)):]; len(rest) > 0 || t.version >= linkedVersion {
		if _, err := binary.Decode(rest, binary.LittleEndian, &sums); err != nil || t.version < linkedVersion {
			return t, errMalformed
		}
		t.anchor = &sums.Anchor
	}
	t.root, t.totals = span{offset - int64(t.RootSize), int64(t.RootSize), sums.Root}, span{t.TotalsAt, t.TotalsSize, sums.Totals}
	t.roster, t.lasts = t.Roster.root(sums.Roster), t.Lasts.root(sums.Lasts)
	return t, nil
}
