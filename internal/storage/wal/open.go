package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// loadBytes is how much of a segment is read at once. The syncs of other nodes on the same disk queue behind one read.
const loadBytes = 1 << 20

// A segment with over maxBadBlocks that cannot be read is on a disk that is failing as a whole, and fails the start.
const maxBadBlocks = 256

// Open opens the log in cfg.Dir, or starts one there, and calls replay for each entry in the order written. An
// entry's Data is valid only during that call, and may be left out if its Type is 0. All that was replayed is durable when Open returns.
//
// A write that a crash tore is dropped. A missing segment is a *disk.CorruptError, and so is any other damage to one that has no outline.
func Open(cfg Config, replay func(Entry, Position)) (*Log, error) {
	cfg.SegmentBytes = cmp.Or(cfg.SegmentBytes, defaultSegmentBytes)
	l := &Log{cfg: cfg, notes: map[string][]byte{}}
	l.wakeWriter, l.wakeJanitor = cfg.Runtime.NewSignal(), cfg.Runtime.NewSignal()
	r := recovery{Log: l, replay: replay}
	if err := r.run(); err != nil {
		l.closeFiles()
		return nil, err
	}
	l.synced.Store(l.writes)
	w := &writer{Log: l, confirmAt: sched.Forever}
	if l.writes > 0 {
		// Starting a new segment soon confirms the last batch, and lets the replayed entries be released.
		l.dirty, l.firstWrite, w.confirmAt = true, cfg.Runtime.Elapsed(), cfg.Runtime.Elapsed()+confirmDelay
	}
	disk.SetDirect(l.last().file, true)
	l.spawn(w.run)
	l.spawn(l.tidy)
	return l, nil
}

// recovery is the state of an Open.
type recovery struct {
	*Log
	replay  func(Entry, Position)
	content []byte
	bad     []int // the offsets of the loaded segment's unreadable blocks
	records []record
	// garbage names the files that are no part of the log.
	garbage []string
}

func (r *recovery) run() error {
	fs := r.cfg.FS
	if err := fs.MakeDir(r.cfg.Dir); err != nil {
		return err
	}
	first, found, err := r.list()
	if err != nil {
		return err
	}
	if first == 1 && len(found) == 0 {
		s := &segment{number: 1, salt: salt(r.cfg.Runtime.Rand())}
		r.segments = []*segment{s}
		s.file, err = fs.Create(r.path(s.name()))
	} else {
		err = r.replayAll(first, found)
	}
	if err != nil {
		return err
	}
	// A process that was killed may have left its last writes, and its last start marker, in the kernel's cache.
	for _, s := range r.segments[max(0, len(r.segments)-2):] {
		err = errors.Join(err, s.file.Sync())
	}
	if err = errors.Join(err, fs.SyncDir(r.cfg.Dir)); err != nil || len(r.garbage) == 0 {
		return err
	}
	for _, name := range r.garbage {
		err = errors.Join(err, fs.Remove(r.path(name)))
	}
	return errors.Join(err, fs.SyncDir(r.cfg.Dir))
}

// list returns the number at which the log starts, and the segments from there on.
func (r *recovery) list() (first uint64, found []*segment, err error) {
	names, err := r.cfg.FS.List(r.cfg.Dir)
	first = 1
	for _, name := range names {
		s := new(segment)
		if _, bad := fmt.Sscanf(name, segmentName, &s.number, &s.salt); bad == nil && s.name() == name {
			found = append(found, s)
		} else if _, bad := fmt.Sscanf(name, startName, &s.number); bad == nil {
			if first > 1 {
				r.garbage = append(r.garbage, fmt.Sprintf(startName, first))
			}
			first = s.number
		}
	}
	for len(found) > 0 && found[0].number < first {
		r.garbage, found = append(r.garbage, found[0].name()), found[1:]
	}
	return first, found, err
}

func (r *recovery) replayAll(first uint64, found []*segment) error {
	for number, continued := first, true; continued; number++ {
		if len(found) == 0 || found[0].number != number {
			return &disk.CorruptError{Path: r.cfg.Dir, Reason: fmt.Sprintf("log segment %x is missing", number)}
		}
		s := found[0]
		r.segments, found = append(r.segments, s), found[1:]
		var outline []byte
		var err error
		if r.outline = nil; len(found) > 0 && found[0].number == number+1 {
			outline = r.outlineIn(found[0])
		}
		if outline != nil {
			err = r.replayOutline(s, outline)
		} else if err = r.loadWhole(s); err == nil {
			continued, err = r.replaySegment(s)
		}
		if err != nil {
			return err
		}
	}
	broken := &disk.CorruptError{Path: r.path(r.last().name()), Offset: int64(r.end), Reason: "a batch before the last is unreadable"}
	if r.hasBatch(r.last(), r.end+disk.BlockBytes) || first > 1 && r.durable == 0 {
		return broken
	}
	// A crash can leave the file of the next segment, with nothing of its own in it yet.
	for _, s := range found {
		err := r.loadWhole(s)
		if s.file != nil {
			_ = s.file.Close()
		}
		if err != nil {
			return err
		}
		if r.hasBatch(s, 0) {
			return broken
		}
		r.garbage = append(r.garbage, s.name())
	}
	return nil
}

func (r *recovery) open(s *segment) (err error) {
	s.file, err = r.cfg.FS.Open(r.path(s.name()))
	if err != nil {
		return err
	}
	s.bytes, err = s.file.Size()
	s.full = s.bytes >= int64(r.cfg.SegmentBytes)
	return err
}

func (r *recovery) load(s *segment) error {
	if err := r.open(s); err != nil {
		return err
	}
	span := disk.WholeBlocks(int(s.bytes))
	if cap(r.content) < span {
		r.content = disk.AlignedBuffer(span + span/8)
	}
	disk.SetDirect(s.file, true)
	defer disk.SetDirect(s.file, false)
	r.content, r.bad = r.content[:s.bytes], nil
	for from := 0; from < span; from += loadBytes {
		to := min(from+loadBytes, span)
		err := r.read(s, from, to)
		if disk.Unreadable(err) {
			err = r.readAround(s, from, to)
		}
		if err != nil {
			return err
		}
	}
	return r.confirmBad(s)
}

func (r *recovery) read(s *segment, from, to int) error {
	if n, err := s.file.ReadAt(r.content[from:to], int64(from)); from+n < min(to, len(r.content)) {
		return err
	}
	return nil
}

// readAround reads block by block, and notes the blocks that it cannot read.
func (r *recovery) readAround(s *segment, from, to int) error {
	for at := from; at < to; at += disk.BlockBytes {
		if err := r.read(s, at, at+disk.BlockBytes); disk.Unreadable(err) && len(r.bad) < maxBadBlocks {
			r.bad = append(r.bad, at)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// confirmBad tells bad sectors from a disk that fails for a while, whose log may be whole. A sector
// is bad if it stays unreadable while another can be read. It fills the bad ones with zeros.
func (r *recovery) confirmBad(s *segment) error {
	if len(r.bad) == 0 {
		return nil
	}
	good := 0
	for slices.Contains(r.bad, good) && good+disk.BlockBytes < len(r.content) {
		good += disk.BlockBytes
	}
	if err := r.read(s, good, good+disk.BlockBytes); err != nil && len(r.content) > disk.BlockBytes {
		return err
	}
	r.bad = slices.DeleteFunc(r.bad, func(at int) bool { return r.read(s, at, at+disk.BlockBytes) == nil })
	for _, at := range r.bad {
		clear(r.content[at : at+disk.BlockBytes])
	}
	return nil
}

// loadWhole is load for a log that has to be intact. It fails on any bad sector, since one at the
// log's end could not be told from a torn write.
func (r *recovery) loadWhole(s *segment) error {
	err := r.load(s)
	if err == nil && len(r.bad) > 0 {
		return &disk.CorruptError{Path: r.path(s.name()), Offset: int64(r.bad[0]), Reason: "a sector cannot be read"}
	}
	return err
}

// hasBatch reports whether the loaded segment has the header of a batch at or after an offset.
func (r *recovery) hasBatch(s *segment, offset int) bool {
	return r.nextBatch(s, offset) < len(r.content)
}

// nextBatch returns the offset of the first such header, or the length of the segment.
func (r *recovery) nextBatch(s *segment, offset int) int {
	for ; offset < len(r.content); offset += disk.BlockBytes {
		if _, ok := s.salt.headerAt(r.content, offset); ok {
			return offset
		}
	}
	return len(r.content)
}

// replaySegment replays the loaded segment up to its first batch that is not intact, and reports whether it
// ended with a final batch instead.
func (r *recovery) replaySegment(s *segment) (continued bool, err error) {
	for r.end = 0; ; {
		h, ok := s.salt.headerAt(r.content, r.end)
		if ok && h.version != formatVersion {
			return false, fmt.Errorf("%s has format version %d, and this program reads only version %d",
				r.path(s.name()), h.version, formatVersion)
		}
		if ok {
			r.records, ok = s.salt.parseBatch(r.records[:0], r.content, r.end, h)
		}
		if !ok {
			return false, nil
		}
		r.replayBatch(s)
		r.end, r.writes, r.durable = r.end+h.span(), h.writes, s.number
		if h.final {
			return true, nil
		}
	}
}

func (r *recovery) replayBatch(s *segment) {
	offset := r.end + batchHeader
	for _, record := range r.records {
		r.replayRecord(s, offset, record)
		offset += record.size()
	}
}
