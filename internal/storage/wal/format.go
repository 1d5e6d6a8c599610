package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// docs/formats/log.md draws these bytes. A segment is a series of batches. Each batch starts on a block
// boundary and is synced before the next is written, so a crash can tear only the last, and no write touches a
// block that holds synced bytes.
const (
	magic         = "WLOG"
	formatVersion = 1
	batchHeader   = 32
	recordHeader  = 9
	entryHeader   = recordHeader + 25
	noteHeader    = recordHeader + 4

	segmentName = "%016x-%08x.log"
	startName   = "%016x.start"
)

// The kinds of record.
const (
	entryRecord = iota + 1
	noteRecord
	deletionRecord
	outlineRecord
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// salt is a segment's random number, which is part of its name. Every checksum starts from it, so that neither
// what a reused file held before nor anything inside an entry can pass for a batch or a record.
type salt uint32

func (s salt) sum(b []byte) uint32 { return crc32.Update(uint32(s), castagnoli, b) }

// header describes a batch.
type header struct {
	version uint8
	// final marks the last batch of a segment. The next segment's file exists by then.
	final bool
	// size is the length of the records.
	size uint32
	// digest folds in the checksum of each record, so records of two attempts at a batch cannot mix.
	digest uint32
	// writes counts the log's writes up to the end of the batch.
	writes uint64
}

func (h header) span() int { return disk.WholeBlocks(batchHeader + int(h.size)) }

func fold(digest, sum uint32) uint32 { return digest*0x9e3779b1 + sum }

func (s salt) putHeader(b []byte, offset int, h header) {
	copy(b, magic)
	b[4], b[5], b[6], b[7] = formatVersion, 0, 0, 0
	if h.final {
		b[5] = 1
	}
	order.PutUint32(b[8:], h.size)
	order.PutUint32(b[12:], h.digest)
	order.PutUint64(b[16:], h.writes)
	order.PutUint32(b[24:], uint32(offset))
	order.PutUint32(b[28:], s.sum(b[:28]))
}

// headerAt returns the header at an offset of a segment, if there is an intact one.
func (s salt) headerAt(segment []byte, offset int) (header, bool) {
	if offset+batchHeader > len(segment) {
		return header{}, false
	}
	b := segment[offset:]
	if string(b[:4]) != magic || int(order.Uint32(b[24:])) != offset || order.Uint32(b[28:]) != s.sum(b[:28]) {
		return header{}, false
	}
	return header{b[4], b[5] == 1, order.Uint32(b[8:]), order.Uint32(b[12:]), order.Uint64(b[16:])}, true
}

// record is an entry, a note or an outline.
type record struct {
	kind uint8
	// Data is also a note's value, or an outline.
	Entry
	key string
}

func noteAsRecord(n Note) record {
	if n.Value == nil {
		return record{kind: deletionRecord, key: n.Key}
	}
	return record{kind: noteRecord, key: n.Key, Entry: Entry{Data: n.Value}}
}

func (r *record) size() int {
	if r.kind == entryRecord {
		return entryHeader + len(r.Data)
	}
	return noteHeader + len(r.key) + len(r.Data)
}

// putRecord encodes r at the start of b, and returns its checksum.
func (s salt) putRecord(b []byte, r *record) uint32 {
	size := r.size()
	order.PutUint32(b[4:], uint32(size))
	b[8] = r.kind
	if r.kind == entryRecord {
		order.PutUint64(b[9:], r.Stream)
		order.PutUint64(b[17:], r.Index)
		order.PutUint64(b[25:], r.Term)
		b[33] = r.Type
	} else {
		order.PutUint32(b[9:], uint32(len(r.key)))
		copy(b[noteHeader:], r.key)
	}
	copy(b[size-len(r.Data):], r.Data)
	sum := s.sum(b[4:size])
	order.PutUint32(b, sum)
	return sum
}

// parseRecord decodes the record at the start of b, if there is an intact one. Its Data is part of b.
func (s salt) parseRecord(b []byte) (record, bool) {
	if len(b) < noteHeader {
		return record{}, false
	}
	size := int(order.Uint32(b[4:]))
	if size < noteHeader || size > len(b) || order.Uint32(b) != s.sum(b[4:size]) {
		return record{}, false
	}
	kind, keyEnd := b[8], noteHeader+int(order.Uint32(b[9:]))
	switch {
	case kind == entryRecord && size >= entryHeader:
		entry := Entry{order.Uint64(b[9:]), order.Uint64(b[17:]), order.Uint64(b[25:]), b[33], b[entryHeader:size:size]}
		return record{kind: kind, Entry: entry}, true
	case kind >= noteRecord && kind <= outlineRecord && keyEnd <= size:
		return record{kind: kind, key: string(b[noteHeader:keyEnd]), Entry: Entry{Data: b[keyEnd:size:size]}}, true
	}
	return record{}, false
}

// parseBatch appends the records of the batch at an offset to dst, and reports whether all are intact.
func (s salt) parseBatch(dst []record, segment []byte, offset int, h header) ([]record, bool) {
	b := segment[offset+batchHeader:]
	if int(h.size) > len(b) {
		return dst, false
	}
	var digest uint32
	for b = b[:h.size]; len(b) > 0; {
		r, ok := s.parseRecord(b)
		if !ok {
			return dst, false
		}
		dst, digest, b = append(dst, r), fold(digest, order.Uint32(b)), b[r.size():]
	}
	return dst, digest == h.digest
}

// segment is one file of the log.
type segment struct {
	number uint64
	salt   salt
	// file is nil until the log's task has made it.
	file  disk.File
	bytes int64
	// origin is the first segment whose bytes its file may have. It is 0 if that is not known.
	origin uint64
	// full is set if the segment ended because of its size.
	full bool
	// abandoned is set if the log closed or failed while the file was being made in the background.
	abandoned bool
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.number, s.salt) }
