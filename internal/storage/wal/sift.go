package wal

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// Sift reads every intact record of the log in dir, which may be damaged, and changes nothing. It
// calls replay as Open does, damage at each place where records may be missing, and refused for
// each segment with an unreadable sector. It returns the newest readable notes.
func Sift(fs disk.FS, dir string, replay func(Entry, Position), damage func(), refused func(segment string)) (map[string][]byte, error) {
	r := recovery{Log: &Log{cfg: Config{FS: fs, Dir: dir}, notes: map[string][]byte{}}, replay: replay}
	_, found, err := r.list()
	if err != nil {
		return nil, err
	}
	begun := len(found)
	if begun > 1 && r.isUnused(found[begun-1]) && found[begun-1].number == found[begun-2].number+1 {
		begun--
	}
	for i, s := range found {
		if err := r.loadAndClose(s); err != nil {
			return nil, err
		}
		if len(r.bad) > 0 {
			refused(s.name())
		}
		last := i == len(found)-1
		if continued := r.sift(s, i >= begun-1, damage); continued && (last || found[i+1].number != s.number+1) {
			damage()
		}
	}
	return r.notes, nil
}

// isUnused reports whether a segment's file can be read, and has no batch. A log makes that file before it has finished the segment before.
func (r *recovery) isUnused(s *segment) bool {
	return r.loadAndClose(s) == nil && len(r.bad) == 0 && !r.hasBatch(s, 0)
}

// Readable reports whether every sector of a segment can be read, in the way that Sift reads
// it.
func Readable(fs disk.FS, dir, name string) bool {
	r := recovery{Log: &Log{cfg: Config{FS: fs, Dir: dir}}}
	_, found, _ := r.list()
	return slices.ContainsFunc(found, func(s *segment) bool { return s.name() == name && r.loadAndClose(s) == nil && len(r.bad) == 0 })
}

func (r *recovery) loadAndClose(s *segment) error {
	err := r.load(s)
	if s.file != nil {
		_ = s.file.Close()
	}
	return err
}

// sift replays the loaded segment, and reports whether it ended with a final batch. What follows the last batch of
// the last segment is a torn write or nothing.
func (r *recovery) sift(s *segment, last bool, damage func()) (continued bool) {
	for r.end = 0; r.end < len(r.content); {
		h, ok := s.salt.headerAt(r.content, r.end)
		if ok {
			r.records, ok = s.salt.parseBatch(r.records[:0], r.content, r.end, h)
		}
		if ok {
			r.replayBatch(s)
			if h.final {
				return true
			}
			r.end += h.span()
			continue
		}
		next := r.nextBatch(s, r.end+disk.BlockBytes)
		if last && next == len(r.content) && !slices.ContainsFunc(r.bad, func(at int) bool { return at >= r.end }) {
			return false
		}
		r.siftRecords(s, next)
		damage()
		r.end = next
	}
	if !last {
		damage()
	}
	return false
}

// siftRecords replays the intact records from r.end up to an offset. Each has a checksum of its own.
func (r *recovery) siftRecords(s *segment, end int) {
	for offset := r.end + batchHeader; offset+noteHeader <= end; {
		size := 1
		if kind := r.content[offset+recordHeader-1]; kind >= entryRecord && kind <= deletionRecord {
			if record, ok := s.salt.parseRecord(r.content[offset:end]); ok {
				r.replayRecord(s, offset, record)
				size = record.size()
			}
		}
		offset += size
	}
}

func (r *recovery) replayRecord(s *segment, offset int, record record) {
	switch record.kind {
	case entryRecord:
		at := Position{s.number, uint32(offset), uint32(len(record.Data))}
		r.outline = appendOutline(r.outline, record.Entry, at)
		r.replay(record.Entry, at)
	case noteRecord:
		r.keep(Note{record.key, bytes.Clone(record.Data)})
	case deletionRecord:
		r.keep(Note{Key: record.key})
	}
}
