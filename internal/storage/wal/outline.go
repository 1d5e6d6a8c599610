package wal

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// A busy log has gigabytes, of which a start needs only the entries' heads. So the first batch of a segment has an outline of the
// segment before, and a start reads that in its place. Damage to an outlined segment is found when an entry is read, as it is
// while the node runs.

// A segment is outlined if it has at least leastOutlined bytes, and outlineGain times those of its outline. A smaller one is soon read.
const leastOutlined, outlineGain = 16 << 20, 16

// Entries of directEntryBytes on average are read past the page cache, since each replica wants only its own, once. Smaller ones
// gain more from the kernel's read-ahead.
const directEntryBytes = 32 << 10

// appendOutline appends an entry's line to the outline of its segment. That has the entry's Data unless its Type is 0.
func appendOutline(outline []byte, e Entry, at Position) []byte {
	for _, number := range [...]uint64{e.Stream, e.Index, e.Term, uint64(e.Type), uint64(at.Offset), uint64(at.Size)} {
		outline = binary.AppendUvarint(outline, number)
	}
	if e.Type != 0 {
		outline = append(outline, e.Data...)
	}
	return outline
}

// takeOutline returns that of the last segment, which has just ended, or nil if it is not worth writing. It needs the Log's lock.
func (l *Log) takeOutline() []byte {
	outline := l.outline
	if l.outline = nil; l.end < leastOutlined || l.end < outlineGain*len(outline) {
		return nil
	}
	return outline
}

// outlineIn returns the outline in a segment's first batch, or nil unless that batch is intact and has one.
func (r *recovery) outlineIn(s *segment) []byte {
	file, err := r.cfg.FS.Open(r.path(s.name()))
	if err != nil {
		return nil
	}
	defer file.Close()
	disk.SetDirect(file, true)
	first := disk.AlignedBuffer(disk.BlockBytes)
	n, _ := file.ReadAt(first, 0)
	h, ok := s.salt.headerAt(first[:n], 0)
	if !ok || h.version != formatVersion {
		return nil
	}
	first = disk.AlignedBuffer(h.span())
	n, _ = file.ReadAt(first, 0)
	records, ok := s.salt.parseBatch(nil, first[:max(n, batchHeader)], 0, h)
	for _, record := range records {
		if ok && record.kind == outlineRecord {
			return record.Data
		}
	}
	return nil
}

// replayOutline replays a segment's entries from its outline. It forgets the notes so far, since the batch with the outline has them all.
func (r *recovery) replayOutline(s *segment, outline []byte) error {
	if err := r.open(s); err != nil {
		return err
	}
	entries := 0
	clear(r.notes)
	for d := (varint.Reader{Rest: outline}); len(d.Rest) > 0; entries++ {
		e := Entry{Stream: d.Uint(), Index: d.Uint(), Term: d.Uint(), Type: uint8(d.Uint())}
		at := Position{s.number, uint32(d.Uint()), uint32(d.Uint())}
		if e.Type != 0 {
			e.Data = d.Take(int(at.Size))
		}
		if d.Bad || int64(at.Offset)+entryHeader+int64(at.Size) > s.bytes {
			return &disk.CorruptError{Path: r.path(s.name()), Offset: s.bytes, Reason: "the segment lacks entries that its outline has"}
		}
		r.replay(e, at)
	}
	disk.SetDirect(s.file, s.bytes > int64(entries)*directEntryBytes)
	return nil
}
